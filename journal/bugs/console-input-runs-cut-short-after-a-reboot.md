# Console input from before a reboot runs cut short in the next boot

**Found by** the tester of clients, a model.

**How it shows.** Pause a VM whose console is a shell. Type `# never run:`, 300 spaces and `echo tail` through `guest
console`. Run `guest reboot`, and resume. The boot swallows the line's start, and the new shell runs `echo tail`. How much is
swallowed varies, so it can take several tries.

**Cause.** `connect` in `machines/qemu/src/console.rs` drops input "typed for an earlier boot" only for a new QEMU. A reset
keeps both the unsent input and the pipe.

Open.
