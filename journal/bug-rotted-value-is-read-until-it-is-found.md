# A rotten value in a large etcd store is read until it is found (open)

**Found** as what [the search for rot](bug-rot-in-a-large-store-is-never-found.md) leaves open, and shown by a model with a test.

**How it shows.** A value changes on one member's disk, in a store of over 16 MiB. A controller that reads from that member gets it.

**Cause.** etcd keeps no checksum of a value, and a large store is compared slowly, to spare the ledger.

**Weighed, and not built.** No proof says that it cannot be fixed.

| Option | Trouble |
| --- | --- |
| A checksum in each value | A controller of 0.3.0 would write values without one, and could not read those with one. It needs a new format. |
| Reading everything from a majority | It doubles a controller's start, and every read of a watch that has fallen behind would need it too. |

**Test.** `a_value_that_rots_in_a_large_store_is_not_read_before_it_is_found` in `engine/etcd`, which is expected to fail.
