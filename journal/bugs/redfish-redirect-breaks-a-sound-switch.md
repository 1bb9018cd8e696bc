# A BMC's redirect made a sound switch unusable

**Symptom.** A BMC redirected `systems_uri` to the same path with a final slash. `fence_redfish` followed, but the check said "it gives no machine UUID".

**Cause.** The UUID is read with curl, which took the 308 for success and printed nothing.

**Options.** `curl --location` keeps the password from other hosts, but takes their UUID. The agent would then read the power at one address, and cut it at another.

**Fix.** Up to five redirects are followed, within one time limit. Only the path is taken from each, so no request leaves the switch's own address. A redirect to another host, port or scheme is refused by name.
The request now has the agent's headers too.

**Cost.** One more run of curl for each redirect.

**Test.** `a_redirect_is_followed_only_within_the_bmc`, which failed before the fix. Its BMC is a mock.
