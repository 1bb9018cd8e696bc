# The option `plug` cut another machine

**Found by** the tester of records, a model.

**How it showed.** The UUID matched, and "off" went elsewhere.

**Cause.** The built-in checks read the UUID at `ip`. With `port_as_ip`, whatever its value, an agent goes to `plug` or `port` instead. Other agents take it for an outlet or a blade.

**Fix.** A switch with that option is broken, unless `identify` is a program, which gets the agent's input. A false `port_as_ip` is left out.
Refusing the file would have kept an upgraded controller from starting.

**Test.** `no_off_goes_to_a_plug_whose_uuid_was_not_read`.

**Cost.** A `plug` that its agent ignores must be deleted too.
