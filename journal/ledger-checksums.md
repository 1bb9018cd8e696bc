# A value that has rotted in etcd is not read

## The problem

etcd keeps no checksum of a value, and [the search for rot](bugs/rot-in-a-large-store-is-never-found.md) takes an hour at 600,000 keys. A test changed a
value on one member's disk, and a controller read it. The embedded ledger needs nothing: its file is checked whole when it is opened, and reads come from memory.

## Options

Only the last was built.

| Option | Cost | Trouble |
| --- | --- | --- |
| Read everything from a majority | Twice the bytes of a controller's start | A watch that has fallen behind needs it too |
| A second key for each checksum | Twice the operations of each write | 0.4.0 rewrites a value and leaves its checksum, which then looks like rot |
| A prefix of 4 bytes | 4 bytes | 0.4.0 cannot read it |
| A field in the JSON | About 17 bytes | Some values are lists, numbers or maps |
| Tabs, line feeds and returns after the JSON | 20 bytes, for 31.7 bits | None found |

The checksum covers the key too. A read that meets a bad one fails whole, and the next goes to another member. A watch that meets one ends, so the ledger is read again.

## Wrong guess

*Add it and strip it inside the etcd client.* A controller of 0.4.0 would keep the digits, and it signs a value's bytes for the hosts to carry. The two releases would
then give one host's mark two digests, which is what a fork looks like. So the digits are added where a record is encoded, and stay.

## What is left

A value of 0.4.0 has no checksum until it is rewritten, so [another member confirms it](bugs/rotted-value-of-0.4-is-read.md). So it does the number of keys, since no checksum shows one that is gone.

**Tests.** `a_value_that_rots_in_a_large_store_is_not_read_before_it_is_found` and `a_value_that_is_damaged_on_every_member_is_neither_read_nor_watched` in `engine/etcd`.
