//! What real VMs need of this host: their files, and cards that pass frames.

mod labels;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use stillpoint_api::{
    BridgeState, Code, HostProblem, ImagePiece, Labels, Problem, Result, Uploaded,
};
use stillpoint_handoff::GuestId;
use stillpoint_machine::{Machine, Shape};
use stillpoint_protocol::{GuestFacts, Inspection, spawn};
use tokio::time::{Instant, sleep, timeout_at};

use crate::Host;

/// With a launch, it is within the time that a controller gives `prepare`.
const LONGEST_WAIT: Duration = Duration::from_secs(40);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Why a copy's cards pass no frames.
#[derive(Clone, Debug)]
pub struct Offline {
    pub cause: String,
    /// If it ends by itself.
    pub lasts: Option<Duration>,
}

/// What real VMs use of the machine.
#[async_trait]
pub trait VmPlatform: Send + Sync {
    /// Looks at the bridges and at the cards of all the host's `copies`, and mends what it can.
    async fn tend_network(&self, copies: &(dyn Fn() -> Vec<Arc<dyn Machine>> + Sync));

    /// Returns when that is due again.
    async fn network_change(&self);

    /// This and the next two are as of the last look.
    fn problems(&self) -> Vec<HostProblem>;

    fn bridges(&self) -> BTreeMap<String, BridgeState> {
        BTreeMap::new()
    }

    /// For a copy whose guest has left. It may stay for a while, and must draw no traffic.
    async fn unplug(&self, _: &dyn Machine) {}

    /// For the host's hook, from the guest's next call on.
    fn give_labels(&self, _: &Shape, _: &Labels) -> std::io::Result<()> {
        Ok(())
    }

    fn offline(&self, copy: &dyn Machine) -> Option<Offline>;

    /// `copy` is the VM's, if it is here. It waits for the VM's storage.
    async fn inspect(&self, guest: &GuestFacts, copy: Option<&dyn Machine>) -> Inspection;

    fn files(&self) -> &dyn crate::VmFiles;

    /// It waits for the storage.
    async fn store_piece(&self, piece: ImagePiece) -> Result<Uploaded>;
}

impl Host {
    pub(crate) fn vms(&self) -> Option<&dyn VmPlatform> {
        self.config.platform.as_ref()?.vms()
    }

    pub(crate) async fn inspect_vms(
        &self,
        guests: Vec<GuestFacts>,
        deadline: Instant,
    ) -> Vec<(GuestId, Inspection)> {
        let mut found = Vec::new();
        for guest in guests {
            let copy = self
                .registry
                .lock()
                .addressee(guest.id)
                .filter(|it| it.has_right())
                .map(|it| it.machine.clone());
            let inspection = match self.vms() {
                Some(vms) => timeout_at(deadline, vms.inspect(&guest, copy.as_deref())).await,
                None => Ok(Inspection::Unfit("it runs no VMs".into())),
            };
            let Ok(inspection) = inspection else { break };
            found.push((guest.id, inspection));
        }
        found
    }

    pub(crate) async fn follow_network(self: Arc<Self>) {
        while let Some(vms) = self.vms() {
            self.tend_network(vms).await;
            vms.network_change().await;
        }
    }

    pub(crate) async fn tend_network(&self, vms: &dyn VmPlatform) {
        let before = (vms.problems(), vms.bridges());
        let copies = || {
            let registry = self.registry.lock();
            let staying = registry.copies().filter(|it| it.moved_to.lock().is_none());
            staying.map(|it| it.machine.clone()).collect()
        };
        vms.tend_network(&copies).await;
        if (vms.problems(), vms.bridges()) != before {
            self.beat_now.notify_one();
        }
    }

    pub(crate) fn unplug_in_background(&self, copy: Arc<dyn Machine>) {
        if self.vms().is_some() && copy.shape().machine.is_some() {
            let host = self.shared();
            spawn(async move {
                if let Some(vms) = host.vms() {
                    vms.unplug(&*copy).await;
                }
            });
        }
    }

    /// It does not wait, since the guest may be stopped.
    pub(crate) fn check_online(&self, copy: &dyn Machine) -> Result<()> {
        let offline = self.vms().and_then(|vms| vms.offline(copy));
        offline.map_or(Ok(()), |offline| Err(refusal(&offline.cause)))
    }

    /// Ports that are opening pass.
    pub(crate) fn check_not_cut_off(&self, copy: &dyn Machine) -> Result<()> {
        let offline = self.vms().and_then(|vms| vms.offline(copy));
        offline.filter(|it| it.lasts.is_none()).map_or(Ok(()), |it| Err(refusal(&it.cause)))
    }

    /// Waits for a new copy's ports, unless they cannot open in time.
    pub(crate) async fn until_online(&self, copy: &dyn Machine, deadline: Instant) -> Result<()> {
        let Some(vms) = self.vms().filter(|vms| vms.offline(copy).is_some()) else { return Ok(()) };
        self.tend_network(vms).await;
        let began = Instant::now();
        let deadline = deadline.min(began + LONGEST_WAIT);
        while let Some(Offline { cause, lasts }) = vms.offline(copy) {
            if lasts.is_none_or(|lasts| Instant::now().max(began + lasts) > deadline) {
                return Err(refusal(&cause));
            }
            sleep(LOOK_EVERY).await;
        }
        Ok(())
    }
}

fn refusal(cause: &str) -> Problem {
    Problem::new(Code::NoCapacity, format!("the VM would be cut off from its network: {cause}"))
}
