# How two releases understand each other

## The problem

Guest processes and page streams spoke postcard, which knows a field only by its position, and both
ends demanded equal versions. So any new field cut off every running guest, and a guest hung up on a
call that it lacked. A guest runs the build that started it until it moves, so a restart cannot cure that.

## The encoding

Encoding and decoding one message, best of 20 runs of 2,000, on a busy 32-core virtual machine:

| | A pause command | A lane's list of 256 pages |
| --- | --- | --- |
| postcard | 99 B, 320 ns | 772 B, 2,145 ns |
| **MessagePack with names** (`rmp-serde`) | 188 B, 533 ns | 1,303 B, 1,715 ns |
| CBOR (`ciborium`) | 188 B, 1,615 ns | 1,303 B, 6,998 ns |

Protocol Buffers was not tried, since every type would need a twin and a conversion for good. Calls
between nodes were JSON already, and stay so.

Two kinds of list are too long for names. A word of the dirty log is a pair. The three usual receipts
are tuples under a one-letter tag, and take under 45 bytes; any other goes whole, with its names.

## Processes of release 0.2

`process/src/v1` and `guest/src/saved/v1.rs` are copies of that release's types. The plain way to
join them to the live types is a `From` for each, but then every new field would need an edit there.
They are converted through the tagged encoding instead, so the old process is treated as any adjacent
release is. The price is a second encoding of each message, and that a renamed field fails a test
instead of the build. The release itself wrote the bytes that those tests read.

The driver learns the version from the hello: it offers 2, and dials again with 1 if that is the
answer. An eighth argument on the command line would have told it without asking, even of a frozen
process. But a 0.2 daemon passes over such a command line, so after a rollback it would have called
those guests lost. As it is, it finds them and says which version they speak.

## A broken connection

The driver dials again for as long as the process lives and the daemon has its lock. Calls in flight
fail only once the guest has taken the new connection, since only then can they no longer act. The
first version dialled again without asking about the lock, which would have let a driver that was
being replaced take its guests back.
