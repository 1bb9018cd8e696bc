# What drains and rollouts cannot know

These limits remain, and the manual states each.

| Limit | Why no fix is right |
| --- | --- |
| A patch's timeout spares a process that has left its group, cleared its environment and [serves another program](bugs/patch-step-outlives-its-timeout.md). | ssh's shared connection is such a process: [ending it](bugs/one-timeout-kills-other-hosts-patches.md) cuts off other hosts' patches. What runs behind `ssh` is out of reach anyway. The failed host stays cordoned, and a late reboot still waits for its guests. |
| A member of etcd in a container or behind a proxy counts only if its host declares it. | etcd names no machine, only URLs, and the host cannot tell such a process from another machine's. Counting every member that matches no host as carried by all [made no host safe](bugs/etcd-with-private-names-makes-no-host-safe.md) where etcd has machines of its own. The cost is a pause of the ledger, and no guest. |
| A shutdown by hand does not wait for etcd's majority. | Switching off a site must end the majority, and the second machine cannot tell that from a mistake. It loses no data. |
| An ended cordon can stand again, if its host comes back after 12 hours and 32 changes with a mark that the ledger no longer lists. It also takes 16 more cordons ending in the seconds before the host was called silent, or a controller of 0.3.0. | A mark must fit one transaction, so it cannot list every cordon that ever ended. In doubt a cordon stands, since ending one can cost guests. It is listed, and its owner can end it. |
| The planner can miss a plan that exists. | Placement is bin packing. Small fleets are searched whole, within a bound, and the blocker says `no plan found` rather than `no room`. |
