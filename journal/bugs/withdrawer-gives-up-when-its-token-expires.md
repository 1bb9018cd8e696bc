# A withdrawal was given up at another controller's `unauthorized`

**Found by** the tester of etcd and tokens, a model.

**How it showed.** A pause's answer was lost, and its token then expired. The path to another controller returned first, `stillpoint withdraw` ended, and the hold stayed.

**Cause.** Only the server that took the pause excuses the token. The client asked each server, but passed over one that was silent, so the other's final refusal stood.

**Fix.** A silent server makes the refusal a passing one. A server also no longer answers `unauthorized` when the body that might excuse the token was only slow.

**Test.** `reruns::a_withdrawal_outlasts_the_silence_of_the_server_that_took_its_pause` in `engine/http`.

**Cost.** While a listed server is silent, a withdrawal that the others refuse goes on to its usual limit.
