# `ssl_insecure = false` turned verification off

**Found by** the tester of fencing, a model, on 0.5.0.

**How it showed.** A server with an untrusted certificate got the BMC's password.

**Cause.** The agent got `ssl_insecure=0`, and asks only whether the option is there.

**Fix.** A false option is left out, after it has overridden its group's. So is a flag of the agents' library that is 0 or "no".

**Cost.** An agent of one's own that reads a false value must be given 0.

**Test.** `a_flag_that_is_off_does_not_reach_the_agent`, in the CLI.
