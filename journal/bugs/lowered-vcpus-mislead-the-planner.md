# A lowered vCPU limit misled the planner

**Found by** the tester of patch nights, on 0.3.0.

**How it showed.** A host used 16 vCPUs under a limit of 4. The dry run passed; the drain moved two bystanders off that host, and
was then blocked.

**Cause.** Free vCPUs and memory stopped at zero, so each guest that left seemed to free its own.

**Fix.** The planner knows by how much a host is over each limit, and what leaves pays that off first.

**Test.** `a_host_that_is_over_its_vcpu_limit_has_no_room_until_it_is_under_it`.

**Cost.** None.
