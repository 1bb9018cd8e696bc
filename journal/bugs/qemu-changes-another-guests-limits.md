# A confined QEMU could kill another guest

**Found** by the tester of leads, a model. A stand-in for QEMU gave another guest's process a limit of one second of CPU.

**Cause.** Landlock guards signals and whatever needs the right to trace. Several calls ask only for the same user.

**Fix.** The filter refuses `prlimit64` for any pid but 0, and the calls that set priorities, affinity and process groups. It
also refuses System V IPC, message queues and keyrings, and changes of files' times, by which a QEMU could have made another
VM's image look replaced.

**Test.** `a_confined_program_changes_nothing_about_another_process_or_its_files` in `machines/qemu/src/confine.rs`. All six
of its commands worked before.

**Cost.** A QEMU that 0.5.0 started keeps its old filter until it has moved.
