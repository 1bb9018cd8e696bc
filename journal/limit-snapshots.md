# What snapshots cannot promise

| Limit | Why no fix is possible |
| --- | --- |
| A file from before 0.3.0 has no digest, so only its memory is checked. | Nothing recorded what its other bytes were. |
| A digest does not stop someone who can write the file. | The host writes the file, so it would hold any key. Whoever can write its folder can also change its guests. |
| A pipe gets bytes before they are verified. | A pipe cannot take bytes back, and holding a whole file back needs the room that the pipe was to save. `fetch` exits with an error. |
| A retirement does not name a snapshot that was taken while the ledger was out of reach. | Only the dead host knew of it, and backups are promised to work without the ledger. The answer says that there may be more. |

For the last, the host could tell its neighbours instead, and a retirement could ask them. That was worked out, and not built. It does nothing for a host that reaches no node,
and a neighbour that misses a later deletion would name a snapshot that is gone, which turns an answer that admits its gap into a wrong one.
`a_retirement_admits_that_it_may_miss_a_snapshot_that_only_the_dead_host_knew_of` is marked.
