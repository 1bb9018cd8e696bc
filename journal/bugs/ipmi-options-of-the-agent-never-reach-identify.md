# An agent's IPMI options never reached the check of its switch

**Found by** the tester of fencing, a model, on 0.5.0.

**How it showed.** With `password_script`, the switch was always broken, and the password was on `ipmitool`'s command line.

**Cause.** Only the agent knew that option.

**Fix.** The controller runs the script, within the call's timeout, and passes the password on as any other. The check also passes `hexadecimal_kg` and `ipmitool_timeout`, and has each agent's own default for `lanplus`.

**Test.** `a_password_from_a_script_reaches_the_switch_and_no_command_line`, on a lab with the real agent.

**Cost.** The controller runs that script for each call to the switch. Not timed.
