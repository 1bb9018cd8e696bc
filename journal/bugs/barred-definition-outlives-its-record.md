# A barred definition outlives its record

**Found by** a tester, which is a model, on 0.6.0. With libvirtd down at the end of an import and a restart of the daemon, the definition stayed and blocked an export. After a crash of libvirtd as an export began, the VM took no command for good. After a power cut, a domain with autostart stayed off.

**Cause.** The record went before the definition. A half-started QEMU had to be ended through libvirt before anything else. libvirt's own autostart had met the bar.

**Fix.** The record stays, marked as over, until libvirt has cleared up, and the VM takes commands meanwhile. After a boot of the machine, the daemon starts a domain with autostart once it has lifted the bar.

**Test.** `a_later_daemon_removes_the_barred_definition_of_an_imported_vm`.

**Cost.** The record has three more optional fields.
