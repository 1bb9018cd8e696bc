//! Keeps back the threads that VMs may start at any time, since a QEMU that gets none aborts.

use stillpoint_api::{Code, Problem, Result, Vm};
use stillpoint_handoff::GuestId;
use stillpoint_precopy::{Layout, PAGE_BYTES};
use stillpoint_protocol::CopyReport;
use tokio::time::{Instant, timeout_at};

use crate::Host;
use crate::registry::Registry;

/// What a host leaves unused, so that it can always send a guest away.
pub const THREADS_KEPT: u64 = 32;
/// Besides its vCPUs.
pub const THREADS_OF_A_GUEST: u64 = 4;
/// QEMU starts up to so many for its disks, and ends them when they are idle.
const DISK_THREADS: u64 = 64;
/// In the supervisor and QEMU, besides those of streams and local disks.
const THREADS_OF_A_MOVE: u64 = 16;
/// Its own two, and one for each reader.
const THREADS_OF_A_BACKUP: u64 = 12;

/// A move's threads, until it is dropped.
pub struct Reservation<'a> {
    host: &'a Host,
    threads: u64,
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.host.update(|registry| registry.reserved_threads -= self.threads);
    }
}

fn is_vm(copy: &CopyReport) -> bool {
    copy.guest.machine.is_some()
}

fn own_threads(copy: &CopyReport) -> u64 {
    THREADS_OF_A_GUEST + u64::from(copy.guest.vcpus)
}

impl Registry {
    fn stopped_vms(&self) -> impl Iterator<Item = CopyReport> {
        let off = self.copies().filter(|copy| copy.state().is_some_and(|state| state.is_off()));
        off.map(|copy| copy.report()).filter(is_vm)
    }

    /// What the moves and the running VMs may yet take.
    fn promised_threads(&self) -> u64 {
        let vms = self.reports().filter(is_vm).count().saturating_sub(self.stopped_vms().count());
        self.reserved_threads + DISK_THREADS * vms as u64
    }
}

fn threads_to_send(copy: &CopyReport) -> u64 {
    let pages = u32::try_from(copy.guest.memory_bytes / PAGE_BYTES as u64).unwrap_or(u32::MAX);
    let most_streams = Layout::new(None, pages, u16::MAX.into()).streams as u64;
    let disks = Vm::shown(&copy.guest.machine).map_or(0, |vm| vm.local_disks().count() as u64);
    // A large VM has more than the usual eight to compare its memory.
    THREADS_OF_A_MOVE + 2 * most_streams + most_streams.saturating_sub(8) + 4 * disks
}

impl Host {
    fn has_threads(&self, wanted: u64) -> bool {
        self.config.platform.as_ref().is_none_or(|it| it.has_threads(wanted))
    }

    /// Why one more guest would leave too few, if it would.
    pub(crate) fn lack_of_threads(&self, registry: &Registry, new: &CopyReport) -> Option<String> {
        let vms = Vec::from_iter(registry.reports().chain([new.clone()]).filter(is_vm));
        let to_send = vms.iter().map(threads_to_send).fold(THREADS_KEPT, u64::max);
        let kept = to_send + registry.reserved_threads + DISK_THREADS * vms.len() as u64;
        // Those that are starting may have no threads yet, and all stopped VMs may start at once.
        let starting = registry.launching.iter().chain([new]).cloned();
        let own: u64 = starting.chain(registry.stopped_vms()).map(|it| own_threads(&it)).sum();
        (!self.has_threads(kept + own)).then(|| too_few_threads(kept))
    }

    /// Its arrival has set them aside, unless that was under 0.5.0 or a higher limit.
    pub(crate) async fn check_threads_to_start(
        &self,
        guest: GuestId,
        deadline: Instant,
    ) -> Result<()> {
        let Some(copy) = self.registry.lock().addressee(guest).cloned() else { return Ok(()) };
        // The command finds out by itself if the process does not answer.
        let _ = timeout_at(deadline, self.refresh(&copy)).await;
        let stopped = self.registry.lock().stopped_vms().find(|it| it.guest.id == guest);
        stopped.map_or(Ok(()), |vm| {
            self.check_threads("starts no VM", DISK_THREADS + own_threads(&vm))
        })
    }

    pub(crate) fn check_threads_to_back_up(&self) -> Result<()> {
        self.check_threads("backs up no VM", THREADS_OF_A_BACKUP)
    }

    fn check_threads(&self, refusal: &str, more: u64) -> Result<()> {
        let wanted = self.registry.lock().promised_threads() + more;
        if self.has_threads(wanted) {
            return Ok(());
        }
        let detail = format!("{} {refusal}: {}", self.config.name, too_few_threads(wanted));
        Err(Problem::new(Code::NoCapacity, detail))
    }

    /// Waits while other moves have the threads, and refuses if there are too few without those.
    pub(crate) async fn reserve_threads_to_send(
        &self,
        copy: &CopyReport,
        deadline: Instant,
    ) -> Result<Option<Reservation<'_>>> {
        loop {
            let others = {
                let registry = &mut *self.registry.lock();
                let vms = registry.reports().filter(is_vm).count() as u64;
                if vms == 0 {
                    return Ok(None);
                }
                let (threads, others) = (threads_to_send(copy), registry.reserved_threads);
                // Arrivals have left room for one move. Where 0.5.0 or a lowered limit has not, the VMs
                // are in danger until the host is emptied.
                let wanted = if others == 0 {
                    THREADS_OF_A_MOVE
                } else {
                    threads + others + DISK_THREADS * vms
                };
                if self.has_threads(wanted) {
                    registry.reserved_threads += threads;
                    return Ok(Some(Reservation { host: self, threads }));
                } else if others == 0 || Instant::now() >= deadline {
                    let cause = too_few_threads(wanted);
                    let detail = format!("{} sends no guest: {cause}", self.config.name);
                    return Err(Problem::new(Code::NoCapacity, detail));
                }
                others
            };
            let change = self.until(|registry| (registry.reserved_threads != others).then_some(()));
            let _ = timeout_at(deadline, change).await;
        }
    }
}

pub fn too_few_threads(kept: u64) -> String {
    format!(
        "it needs {kept} spare threads to keep its guests alive and send them away; raise its \
         limit on processes or tasks"
    )
}
