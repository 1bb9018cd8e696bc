# A drain takes half of a host's domains

**Found by** a tester, which is a model, on 0.6.0. Two domains shared a CD image in the local folder, or a MAC address, or one had an internal snapshot. The dry run passed, and the drain failed halfway. A move then removed the CD under the other domain.

**Cause.** Each domain was rehearsed alone, and with fewer checks of its images than a start makes.

**Fix.** The controller compares the domains' disks, addresses and ports. The host refuses a local disk that any other domain names, checks images by the function that a start uses, and opens the console's log. An export's dry run has libvirt make its command line.

**Test.** `a_drain_takes_no_domain_that_shares_a_local_image_or_an_address`.

**Cost.** Each survey reads every domain's XML once.
