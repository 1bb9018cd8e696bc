# SNMP agents put their passwords on a command line

**Found by** the tester of records, a model.

**How it showed.** Any user of the controller's machine could read them among the arguments of `snmpget`.

**Cause.** Ten agents build that command from their options. Only `ipmitool` had a stand-in.

**Fix.** They get a placeholder for the community and both passwords, and this program as their tool. It drops those arguments, and gives the real tool an `snmp.conf` that
is only in memory. Leaving the options out would not do, since agents choose the protocol by them and have default communities.
`fence_vmware` has the same fault, and is refused.

**Test.** `an_snmp_agents_secrets_reach_its_tool_and_no_command_line`, with the real agent and a script for its tool. Net-SNMP 5.9.3 was tried once, with versions 2c and 3.

**Cost.** These tools read only `/etc/snmp` for their other settings. An agent under another file name is not recognised.
