# Where fencing still harms a living guest

**Found by** the models that built and tested fencing. The first three are stated limits. The last two are **open**, and their tests are expected to fail. In each, the controllers see just what they would see if the host were dead.

| How it shows | Why no fix is known | Test that shows it |
| --- | --- | --- |
| Where cuts are allowed, a living host is cut if no packet passes either way. | It looks like a hung one, which that setting is for. | `a_living_host_that_no_packet_reaches_or_leaves_is_cut` |
| A wrong `--powered-off` runs a guest twice, if neither a switch nor the machine answers. | The word exists for the case that nothing answers. [Guests do not fence themselves](../limit-no-self-fence.md). | `a_wrong_word_on_a_cut_off_host_without_a_switch_runs_its_guest_twice` |
| The same, while a controller that is cut off with the host still hears it. | That controller [looks dead too](../who-hears-a-machine.md). | `a_wrong_word_is_taken_while_only_a_cut_off_controller_hears_the_host` |
| A switch that acts after `lapse` cuts a host that has guests again. | No switch says that it has dropped a command. | `a_switch_that_acts_after_the_lapse_ends_no_new_guest` |
| A clone with all the marks of a cut-off host passes for its reboot. | [Nothing else can be seen of it](../limit-recovery.md). | `a_clone_with_all_the_marks_of_a_cut_off_host_is_not_its_reboot` |

The first three [have become narrower](../warrants.md): one answer since the silence began prevents a cut, and a switch or a knock refutes a word.

## Why no fix is possible

Each row has a twin run in which the deciding controller gets the very same messages at the same times, and must act.

- **Rows 1 to 3.** In the twin, the cut-off machines have hung or lost their power, with their switches in rows 2 and 3. Refusing there means that no hung host is ever cut, and that no guest
  of a burnt rack ever runs again. Asking for a further word about the controller would only be the same word again.
- **Row 4.** In the twin, the switch has dropped the command. Its status says "on" in both, and no agent can list or recall a held command. Finding the host off once proves nothing, since another cut
  or a hand may have done that. So the host would have to stay empty for ever, or until an operator says that the command is gone. `lapse` is that word, given beforehand.
- **Row 5.** In the twin, the host has rebooted. The clone gives the same marks, key and address, and the first machine sends nothing in either run.
