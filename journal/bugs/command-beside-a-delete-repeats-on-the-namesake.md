# A command beside a delete acts again on the next guest of the name

**Found by** a tester, which is a model.

**How it showed.** A suspend came within a millisecond of a delete. Its repeat suspended the next guest of that name.

**Cause.** The host read the guest's last requests before it ordered the deletion, and the guest took commands in between.

**Fix.** It reads them again from the ended process, which takes no more.

**Test.** `a_command_that_races_a_delete_does_not_act_again_on_the_next_guest_of_the_name`.

**Cost.** One more call to the process for each deletion.
