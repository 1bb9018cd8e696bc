# A dry run counted a disk that had left

**Found by** the simulator, once another fix had shifted its seeds. About one fleet with VMs in a hundred showed it.

**How it showed.** Two VMs had local disks of one name. A rollout's dry run was blocked by that, and the rollout was not, or the other way round.

**Cause.** Each guest's plan began with the hosts on which another VM claimed one of its files. Those stayed closed after an earlier turn had moved that VM away.

**Fix.** That list leaves out the copies that hosts report, which a plan follows anyway.

**Test.** `a_rollout_of_vms_ends_as_its_dry_run_said`.

**Left.** A claim on a base stays for the whole plan.

**Cost.** None known. No field or refusal is new.
