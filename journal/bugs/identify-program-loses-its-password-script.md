# A program that identifies a switch lost its password script

**Found by** the tester of tools, a model, with `identify-program-loses-its-password-script`. No release had the bug.

**How it showed.** An IPMI switch had `passwd_script`, and a program as `identify` that read that line. After the upgrade the program got `password` instead, so the switch was broken.

**Cause.** The script is run beforehand for agents whose secrets are hidden, and the program got the options that came of that.

**Fix.** A program gets the options as the file has them. Only the built-in readers, and the agents that need it, get the password.

**Test.** `a_program_that_identifies_an_ipmi_switch_gets_its_password_script`, which was written with the fix, and not seen to fail first.

**Cost.** None.
