# Creating a stopped VM failed by chance

The tester of upgrades, a model, found this. It failed whenever a host of 0.4.0 was chosen.

**Cause.** Only recoveries shunned those.

**Fix.** Such a create does too.

**Test.** Only the tester's script, which needs a host of 0.4.0. The simulator cannot create a stopped VM.

**Cost.** Such a create has fewer hosts to choose from during an upgrade.
