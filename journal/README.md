# Journal

Each entry records one decision: the options, what was measured, and why one of them won. Entries are not brought up to
date, so their figures, paths and names are those of their day. The [manual](../README.md) describes the present.

[`bugs/`](bugs) has one file for each bug, named after its symptom, with its cause, fix and test.

## Pauses and commands

- [The run-state rules](run-state-rules.md)
- [How vCPUs leave the gate, and how they come back](gate.md)
- [Why wake-ups took milliseconds](wake-ups.md)
- [A crowd pays for wake-ups, and not for code](cold-wake-ups.md)
- [Commands that act late](late-commands.md)
- [A failed pause leaves no hold](withdrawals.md)
- [A pause in 2 s, with a frozen controller](client-failover.md)
- [A client goes to the host when no controller answers](direct-path.md)
- [Commands go by a directory, not by the view](directory.md)
- [A name in an old view](stale-names.md)
- [Stamps and reused names](reused-names.md)
- [Pauses under a flood](floods.md)
- [Lists that held up pauses](long-lists.md)
- [A crowd on one machine: late pauses, and admitting less](crowd.md)
- [The console is read by a cursor](console.md)
- [A press of the power button cannot be called back](late-presses.md)

## The handoff

- [The handoff, and a ledger that forgets](handoff.md)
- [Who decides the handoff: the ledger or the hosts](rival-handoff.md)
- [The hosts decide the handoff](hosts-decide.md)
- [A commit that can be given back](grant.md)
- [Pledges: an outcome that the hosts obey](pledges.md)
- [The signed record, and a ledger that does not know](signed-record.md)
- [One controller writes a move's end](one-overseer.md)
- [What a daemon must know before it says that a guest is not there](adoption.md)
- [One host's word on another's guest](disputes.md)
- [Stops outlive their host](stops-outlive-their-host.md)
- [Cheaper stops and moves on the hosts](cheap-stops-and-moves.md)
- [Where a storm's pauses queue, and what a crowd still costs](queues-of-a-storm.md)
- [Copies outlive the control plane](copies-outlive-a-restart.md)
- [Ready means that the start has been tried](ready-is-tried.md)

## The copy

- [The shape of the copy](the-copy.md)
- [No post-copy](no-post-copy.md)
- [Cold pages first](page-order.md)
- [How pages get out of a guest process, and into one](lanes.md)
- [Compression and differences](compression.md)
- [Choosing a codec](choosing-a-codec.md)
- [The checksum is a sum](checksum.md)
- [What a byte costs](cost-of-a-byte.md)
- [A copy on real networks](governor.md)
- [Who keeps a slow link to its rate](kernel-pacing.md)
- [One guest at a time, on several streams](sharing-the-link.md)
- [Slowing a guest against stopping it](throttle-or-blackout.md)
- [Reporting what a throttle costs](what-a-throttle-costs.md)
- [One hot guest](hot-guest.md)

## VMs

- [Defining, confining and placing a VM](defining-a-vm.md)
- [Keeping QEMU from running a guest by itself](qemu-run-control.md)
- [One data path: a VM moves as pages](one-data-path.md)
- [Carrying QEMU's stream](qemu-stream.md)
- [QEMU names a VM's pages, and the engine carries them](naming-a-vms-pages.md)
- [Slowing a VM in slices](slicing-a-vm.md)
- [Comparing a VM's memory by default](comparing-a-vms-memory.md)
- [Checking the kernel's log of a VM's writes](checking-the-write-log.md)
- [Where a VM's move spends its time](vm-speed.md)
- [A VM's kernel and initrd travel in its stream](a-vms-files-travel.md)
- [A VM's locks, clock and images](what-qemu-leaves-undone.md)
- [Relying on a QEMU, and a KVM, that we have not run](qemus-versions-and-kvm.md)
- [The handoff with libvirt](takeover.md)
- [The plain stream, to and from libvirt](the-plain-stream.md)
- [A VM keeps its hardware](a-vm-keeps-its-hardware.md)
- [Keeping a VM's network](keeping-a-vms-network.md)
- [Cards that a hook plugs in, and `activate`](activating-cards.md)
- [One VM for each MAC address on a bridge](one-mac-address-a-bridge.md)
- [A stopped VM is its supervisor, without a QEMU](stopped-vms.md)
- [Freed memory, block devices, VLANs and a hook](what-ordinary-vms-need.md)
- [Rules for local disks, modelled before they are built](local-disk-rules.md)
- [Dating local disks within a stay](dating-local-disks.md)
- [The identity of an image](image-identity.md)
- [Copying a local disk within its VM's stream](local-disk-copy.md)
- [Reading local disks ahead of the link](reading-disks-ahead.md)
- [Backups of disks: a filter, and a reader that sets the pace](disk-backups.md)
- [UEFI's variables](uefi-variables.md)
- [A VM claims its files until it is deleted](claims-on-files.md)
- [An empty folder proves nothing](missing-folders.md)
- [Comparing a VM's memory before it runs](comparing-before-go.md)
- [State that QEMU's stream drops](state-that-the-stream-drops.md)
- [When libvirt's QEMU refuses to go on](when-libvirt-refuses.md)
- [Making a VM still](making-a-vm-still.md)
- [Dating shared folders](dating-shared-folders.md)

## Drains, rollouts and placement

- [Plan hosts, and let one controller do it](evacuations.md)
- [Placement: links first, and packing only when room is scarce](placement.md)
- [Where rules live, and how they are kept](placement-rules.md)
- [Cordons that are counted, and what "safe" rests on](cordons.md)
- [Where a rollout keeps its hosts' turns](rollouts.md)
- [Racks, vetoes, soaks and retries in a rollout](racks-vetoes-and-soaks.md)
- [What a dry run asks, and what it doubts](doubts-of-a-dry-run.md)
- [What else a reboot ends](what-else-a-reboot-ends.md)
- [Where links idled in rollouts and racks](idle-links.md)
- [A plan that learns which hosts are slow](a-plan-that-learns.md)
- [Who gets a scarce seat](scarce-seats.md)
- [Drains and rollouts that do not walk the fleet](drains-at-scale.md)
- [A drain's last resorts, disks in plans, and rebalances](last-resorts-and-rebalances.md)
- [A sick host is drained, and not filled](sick-hosts.md)
- [A pinned VM stays through its host's patch](pinned-vms-stay.md)
- [Notices that cost a rollout one wait](notices.md)
- [Bases that moves leave behind](unused-bases.md)
- [Real memory, and a cgroup for guests](real-memory.md)
- [Last resorts follow from a typed cause](typed-last-resorts.md)
- [A lost guest keeps its home](homes-of-lost-guests.md)
- [Who may go in a rollout](who-may-go-in-a-rollout.md)

## Failures, fences and snapshots

- [Calling a guest lost only when it is](lost-or-deleted.md)
- [The host that keeps a saved copy decides who starts it](recover.md)
- [Guests that outlive their host and the ledger](carried-guests.md)
- [Graves: the deletions of lost guests](graves.md)
- [Telling a deleted guest from a lost one, when records end](deletion-horizon.md)
- [Telling a reboot from a second machine](one-machine.md)
- [Who hears a machine](who-hears-a-machine.md)
- [Rules for fences and restarts, modelled before they are built](fencing-rules.md)
- [Fencing and restarts, as built](fencing.md)
- [Who keeps its power, and what a restart waits for](who-keeps-its-power.md)
- [A snapshot is checked where it is made, sent and used](snapshot-digest.md)
- [Flushing a snapshot as it is written](snapshot-flushes.md)
- [A repeated snapshot tries again, unless it was answered](snapshot-repeats.md)
- [Who can call a snapshot off, and until when](call-offs.md)
- [Files through a controller](relay.md)
- [One decision for each cut, and requests that outlive the ledger](warrants.md)
- [What a successor inherits](what-a-successor-inherits.md)
- [Archives of requests](archives-of-requests.md)
- [What a host makes of a damaged file](damaged-records.md)
- [What a recovery inherits](what-a-recovery-inherits.md)

## The ledger

- [Getting commits into a ledger](ledger-commits.md)
- [A value that has rotted in etcd is not read](ledger-checksums.md)
- [A ledger that has lost its receipts repeats nothing](digests-of-requests.md)
- [Telling when etcd may have lost a write](etcd-incarnation.md)
- [Releases of etcd that can answer with old values](etcd-stale-reads.md)
- [An etcd supervisor that cannot harm its member](etcd-supervisor.md)
- [Keeping two histories of etcd apart](etcd-branches.md)
- [Raising the ledger's format](format-gate.md)
- [Dropping programs before 0.5.1](dropping-old-programs.md)
- [Upgrading to 0.6.0](upgrading-to-0.6.md)
- [Where the event log lives](event-log.md)
- [Hosts report their own acts to the event log](hosts-report-their-acts.md)

## The control plane at scale

- [One view, and a transaction for each decision](controller-view.md)
- [What applying a change costs](applying-changes.md)
- [A controller that cannot reach the ledger](stale-controllers.md)
- [A sick control plane](sick-control-plane.md)
- [Overload that feeds itself](overload.md)
- [A controller that is short of CPU](stable-overload.md)
- [A storm of handshakes at the start of a large drain](handshake-storm.md)
- [What a real fleet ran into](fleet-bottlenecks.md)
- [Taking the control plane to 40,000 hosts](swarm.md)
- [The swarm at full size](swarm-at-full-size.md)
- [Starved controllers, at full size](starved-at-full-size.md)
- [Restarts after a site's power cut](restarts-after-a-blackout.md)

## Network, keys and tokens

- [The network between nodes](node-network.md)
- [The ways from a controller to a host](ways-to-a-host.md)
- [How two releases understand each other](tagged-encoding.md)
- [Shutting out a host's key](certificates.md)
- [Rotating the keys](key-rotation.md)
- [Rotating etcd's authority](rotating-etcds-authority.md)
- [Tokens](tokens.md)
- [Tokens for some guests, and for patches](confined-tokens.md)
- [A node that cannot know that its keys are current takes no token](doubting-keys.md)
- [The host that acts judges the token](who-judges-a-token.md)
- [There is no last revocation](revocations-expire.md)
- [Confirming a revocation that a host has fetched](confirming-a-fetched-revocation.md)

## Code and tests

- [Crates by role, and a state that cannot call](crates-by-role.md)
- [Model checking the production rules](models.md)
- [A model of the hosts' handoff](handoff-model.md)
- [The deterministic simulator](simulator.md)
- [Judging P6 and final answers from the truth](simulated-truth.md)
- [Checking a history without searching it](checker.md)
- [An excuse needs its own cause, at its own time](narrow-excuses.md)
- [Faults on real processes, without root](lab-faults.md)
- [A real network in the lab](lab-network.md)
- [What the fault table expects](fault-table.md)
- [The fault table with real VMs, for 0.6.0](fault-table-of-0.6.md)
- [The planted bugs, for 0.6.0](planted-bugs-of-0.6.md)
- [The campaigns of seeds, and the fault table with stand-ins, for 0.6.0](seeds-of-0.6.md)
- [An audit that has not seen the code](audit.md)
- [The promises, checked for 0.5](promises-checked-for-0.5.md)
- [The promises, checked for 0.6](promises-checked-for-0.6.md)
- [A newcomer's trial of 0.5](a-newcomers-trial-of-0.5.md)
- [A newcomer's trial of 0.6](a-newcomers-trial-of-0.6.md)
- [A quick CI](quick-ci.md)
- [CI in two phases](two-phases-of-ci.md)
- [Guides that begin with the common case, and run](guides.md)

## Measurements

- [The baseline](baseline.md)
- [Giving QEMU its best settings](qemu-settings.md)
- [Figures that cannot flatter](report-definitions.md)
- [What the first whole runs of 0.3.0 found](first-whole-runs.md)
- [Version 0.3.0 on many machines](fleet-at-0.3.md)
- [What the fixes since 0.3.0 cost](cost-of-the-fixes.md)
- [What the fixes after 0.4.0 cost](cost-of-the-fixes-after-0.4.md)
- [What the fixes after 0.5.0 cost](cost-of-the-fixes-after-0.5.md)
- [What the guards of VMs cost](cost-of-the-guards.md)
- [What an hour's load leaves in memory](an-hours-run.md)
- [Where a move's flushes go](flushes-of-a-move.md)
- [Every run behind the results of 0.6.0](results-of-0.6.md)
- [Results of 0.5.0, and of early builds of 0.6.0](earlier-results.md)
- [The scenarios before 0.5.0](earlier-scenarios.md)
- [Beside QEMU, before 0.5.0](earlier-runs-beside-qemu.md)
- [Whole nights on many machines, before 0.5.0](earlier-fleets.md)
- [Where the full night's time goes](where-the-night-goes.md)
- [A rig that can judge the full night](judging-the-full-night.md)
- [Bringing the slow night to one machine](sick-hosts-on-one-machine.md)
- [Moves that outlast a stall](outlasting-stalls.md)
- [Taking back a late seal](late-seals.md)
- [A daemon with a hundredth of a core](starved-daemons.md)
- [Priorities on a busy host](priorities.md)
- [Runs of the checks that the manual used to list](earlier-checks.md)

## Limits that remain

- [etcd can lose acknowledged writes when disks go back in time](limit-etcd-can-forget.md)
- [When an outcome must be late, or missing](limit-late-outcomes.md)
- [An answer that is lost, together with whoever could say so](limit-lost-answers.md)
- [What no reachable disk has cannot be obeyed](limit-lost-records.md)
- [A move on a saturated machine can abort with no fault](limit-moves-need-cpu.md)
- [Why a new copy does not stop itself](limit-no-self-fence.md)
- [What recovery cannot promise](limit-recovery.md)
- [What snapshots cannot promise](limit-snapshots.md)
- [A node cannot obey a revocation that has not reached it](limit-unheard-revocations.md)
- [A resume can abort the move of a VM of 0.5.1](limit-vm-has-one-final-pause.md)
- [What drains and rollouts cannot know](limit-what-a-reboot-cannot-know.md)
