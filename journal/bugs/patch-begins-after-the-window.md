# A patch began after the window, and ran past its turn

**Found by.** The tester of patch nights, a model.

**How it showed.** The answer to `begin` was lost in a controller's crash. The repeat succeeded 3 s after `--until`, and
the command ran on after the host had failed by its timeout.

**Cause.** A repeat got the first answer, and the runner counted the timeout from that answer.

**Fix.** `begin` answers with `patch_left_s`, by the controller's count of the turn. It is 0 for a repeat after the
window. The runner counts it from when it asked, and with none left reports the host as failed and unpatched. Taking the
turn back is not safe: the controller cannot know that the first answer was lost.

**Test.** `cluster::runners::a_repeated_begin_leaves_only_what_remains_of_the_turn_and_nothing_after_the_window`.

**Cost.** Such a host fails, and counts against `--max-failures`. A controller of 0.3.0 does not send the field.
