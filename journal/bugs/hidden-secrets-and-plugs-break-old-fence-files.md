# Two fixes broke fence files that had worked on 0.5.0

**Found by** the tester of those fixes, a model. Neither was released.

**How it showed.** After the upgrade the switches were broken, and a dead host's guest stayed down.

| File | Cause | Fix |
| --- | --- | --- |
| It has `port`, and a program that reads that line | The [check for `plug`](plug-option-cuts-another-machine.md) renamed the option. `passwd_script` was renamed too. | Both keep their names, and either name is looked for. |
| It has SNMP version 1 or 2c, and a short password that nothing uses | [Every secret](snmp-agent-puts-its-password-on-a-command-line.md) went into `snmp.conf`, where the tools refuse a password of under 8 characters. | Only those that the agent passes to its tool go there. |

**Test.** `a_program_gets_the_options_under_the_names_that_0_5_gave_it` and `an_snmp_agents_secrets_reach_its_tool_and_no_command_line`.

**The tester's scripts** are `upgrade-renames-a-switches-port` and `snmp-switch-with-a-short-password-breaks`.

**Cost.** None known. It only accepts more files.
