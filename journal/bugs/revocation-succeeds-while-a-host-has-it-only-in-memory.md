# A revocation succeeded, and a power cut undid it on one host

**Found by** the simulator, in seeds 20018559 and 20025199 on 9b65939.

**How it showed.** `token revoke` succeeded. One host had lost power some milliseconds before, and came back without the revocation. Cut
off from the controllers, it would have taken the token for good.

**Cause.** If the call that asks a host to store a revocation failed, even by a lost message, a second one asked it only to hear it. That
answer counted, provided that some other host had it on disk.

**Fix.** Only a host's disk counts. A host that has heard and not stored it is asked again for 3 s, and then named as such.

**Test.** `a_revocation_that_a_host_has_only_in_memory_fails_and_names_it` in the simulator. Every seed now checks each host's disk at the
moment of success. `a_revocation_that_the_disk_never_took_outlives_the_daemon` expected success, and now expects that refusal.

**Cost.** While a host's disk takes no writes, a revocation fails, as it does while a host is silent. Every node that has heard obeys it.
