# Limit: a VM's move compares memory only when asked

The stand-in's own writers keep a checksum. A real guest's writes are made by the processor or by QEMU's translated code, and the only record of them is QEMU's dirty log.

A comparison is to catch a write that this log missed. So it cannot be made page by page while the guest runs and then mended from the log: that would trust the log again. It must read all memory on
both hosts while the guest is stopped. That took 1.7 s for 5 GiB, against a blackout of 25 ms. As a default it would make every large VM overrun its limit and stay where it is. After the commit the
destination has already run, and there is nothing left to compare.

So by default a move proves that the destination loaded exactly what QEMU wrote, devices included. `a_linux_vms_stream_goes_on_after_a_cut_in_its_files_or_a_reset_at_any_step` moves a guest that checks itself in that way.

KVM and storage that is really shared have not been run, since the machines that we have offer neither. That is a gap in the tests, and the docs say so.
