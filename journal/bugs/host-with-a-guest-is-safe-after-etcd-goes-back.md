# A host with a guest was safe after etcd went back

**Found by** the simulator, and on real processes the tester of histories, on 0.3.0.

**How it showed.** A drained host was uncordoned and got a guest. etcd then lost those writes unnoticed, and for seconds the
drain and the list called the host safe.

**Cause.** The answer came from the ledger alone.

**Fix.** Every answer that would say `safe_to_reboot` or `ready`, and every `begin`, asks the host (`hosts/confirm.rs`). It must
have nothing, and obey the ledger's mark or one since it was found empty. Answers share a word for 0.5 s plus 2 ms a cordoned
host, but never across a lapse in hearing from the ledger, without which it cannot go back unnoticed.

**Test.** The simulator's `a_ledger_that_goes_back_unnoticed_to_an_ended_cordon_calls_no_host_with_a_guest_safe`.

**Cost.** A call for each safe host, up to 500 a second from a controller that is polled. An answer waits up to 1 s for a host
that has just gone down. A controller that cannot reach a host does not call it safe.
