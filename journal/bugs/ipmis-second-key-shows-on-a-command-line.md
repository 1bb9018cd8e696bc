# IPMI's second key showed on a command line

**Found by** a review of the manual. It was a known issue.

**How it showed.** Any user of a controller's machine could read `hexadecimal_kg` while a switch was checked.

**Cause.** The agent and the check of the UUID both gave it to `ipmitool` as `-y`.

**Fix.** It goes the password's way, and reaches the tool as `-K` with `IPMI_KGKEY`. That was tried with a stand-in for the tool, and with no real BMC.

**Test.** `ipmis_second_key_reaches_the_switch_and_no_command_line`.

**Cost.** No variable can hold a zero byte, so a key with one inside is refused, and its switch shows as broken. About one random key in 14 has one.
