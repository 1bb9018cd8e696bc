# A job that outlived a rotation kept its hold

**Partly open. Found by** the tester of the fixes to keys, a model.

**How it showed.** `guest pause --ttl forever -- CMD` ran through `keys rotate` and `keys finish --drop-tokens`, and its folder kept the old `ca.pem`.
The guest stayed paused after the job.

**Cause.** The job's resume got `unauthorized` over its open connection. It left the withdrawal to a new process, which could not verify the controller's new certificate.
A job of over a minute had closed that connection as idle, too.

**Fix.** A job keeps its connections, and after `unauthorized` it withdraws the pause itself. The process that it leaves behind otherwise reads `ca.pem` again whenever that changes.

**Open.** If the connection has broken too, and the folder never gets the new `ca.pem`, the hold stays. The CLI prints the command that ends it. These were weighed, and not built:

| Option | Verdict |
| --- | --- |
| The old authority signs the new one | Every authority so far forbids intermediates. And nothing would tell a client that it still trusts a dropped key. |
| Withdraw without verifying the server | It gives the token to whoever answers, and the client cannot know that the token has ended. |
| The job fetches the new authority | `finish` can follow `rotate` within a second. |

**Test.** In `testing/system/setup/outliving.rs`: `a_job_whose_folder_keeps_the_old_authority_ends_its_hold_after_a_rotation` and `a_job_that_has_lost_its_connection_ends_its_hold_once_it_gets_the_new_authority`.
`a_job_that_has_lost_its_connection_ends_its_hold_without_the_new_authority` is marked. The client has `an_idle_connection_stays_only_while_it_is_kept`.

**Cost.** A job keeps up to four connections to each controller, and one whose token has ended can take 30 s longer to exit. The first two tests were seen to fail first.
