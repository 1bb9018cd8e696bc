# A restart undoes an acknowledged resume, wake or start

**Found by** the tester of the core, a model.

**How it showed.** A host that was cut off answered each with a plain success. After its fence, the stops were back.

**Cause.** The daemon waited for the copy of an ended stop, and threw the result away.

**Fix.** The answer says `durable: false`, the CLI warns, and a repeat asks again. A refusal would have left a guest on a cut-off host with
no way to be resumed.

**Test.** `the_end_of_a_stop_says_so_until_it_has_been_copied`.

**Cost.** The answer has a new key, `durable`. It adds no wait, since the daemon already waited for the copy.
