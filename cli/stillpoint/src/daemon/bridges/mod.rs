//! Watches the bridges that VMs may join, and the VMs' ports on them.

mod uplinks;

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use stillpoint_api::{BridgeState, HostProblem, ImagePiece, Labels, Problem, Uploaded, Vm, VmNic};
use stillpoint_host::{Offline, VmFiles, VmPlatform};
use stillpoint_machine::{Machine, Shape};
use stillpoint_os::off_thread;
use stillpoint_protocol::{GuestFacts, Inspection};
use stillpoint_qemu::backup::uploads::Uploads;
use stillpoint_qemu::definition::Policy;
use stillpoint_qemu::network::{Interfaces, Passage, mac_filter, take_down_hooks_taps};
use tokio::io::unix::AsyncFd;
use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use self::uplinks::{Judgement, UplinkWatch};
use super::inspector::inspect;
use super::machine::{next_change, subscribe};
use super::vm_files::RealFiles;

/// `RTMGRP_LINK`.
const LINK_CHANGES: u32 = 1;
/// The least time between two looks that nobody waits for.
const REST: Duration = Duration::from_millis(50);
const LOOK_EVERY: Duration = Duration::from_secs(5);
/// No notice tells of an `activate` that has failed, and a drain would send more VMs meanwhile.
const LOOK_AT_HOOK_EVERY: Duration = Duration::from_secs(1);

pub struct Bridges {
    policy: Arc<Policy>,
    notices: Option<AsyncFd<OwnedFd>>,
    /// Keeps an older look from replacing a newer.
    looking: Mutex<()>,
    last: watch::Sender<Look>,
    uploads: Uploads,
    files: RealFiles,
}

#[derive(Clone, Default)]
struct Look {
    watch: UplinkWatch,
    /// One that has died keeps its last state, which its VMs need of their next host.
    bridges: BTreeMap<String, BridgeState>,
    problems: Vec<HostProblem>,
    /// By instance, those that have cards.
    copies: BTreeMap<u64, Cards>,
}

#[derive(Clone)]
struct Cards {
    taps: Vec<u32>,
    /// By tap, the sender that its filter has been set for.
    filters: Filters,
    passage: Passage,
}

type Filters = BTreeMap<u32, Option<String>>;

/// A tap outlasts a change of its card, which a daemon that has just started may have missed.
fn keep_filter(filters: &mut Filters, tap: u32, card: &VmNic) -> io::Result<()> {
    let sender = card.only_sender();
    if filters.get(&tap).is_none_or(|set| set.as_deref() != sender) {
        match sender {
            Some(mac) => mac_filter::allow_only(tap, mac)?,
            None => mac_filter::remove(tap),
        }
        filters.insert(tap, sender.map(Into::into));
    }
    Ok(())
}

fn cards_of(copy: &dyn Machine) -> Vec<VmNic> {
    Vm::shown(&copy.shape().machine).unwrap_or_default().nics
}

impl Look {
    fn next(self, policy: &Policy, copies: &[Arc<dyn Machine>]) -> io::Result<Self> {
        let interfaces = Interfaces::read()?;
        let mut next = Self { watch: self.watch, bridges: self.bridges, ..Self::default() };
        let copies = Vec::from_iter(copies.iter().map(|copy| (&**copy, cards_of(&**copy))));
        let used = copies.iter().flat_map(|(_, cards)| cards).filter(|card| !card.is_hooks());
        let used = used.map(|card| card.bridge.clone());
        let mut judged = BTreeMap::new();
        for bridge in policy.bridges.iter().cloned().chain(used) {
            judged.entry(bridge).or_insert_with_key(|it| next.watch.judge(&interfaces, it));
        }
        for bridge in &policy.bridges {
            let Judgement { uplinks, passage, is_sure } = &judged[bridge];
            if let Passage::Closed(cause) = passage {
                next.problems.push(HostProblem::new("bridge_down", cause.clone()));
            } else if let Some(mtu) = interfaces.mtu(bridge, uplinks) {
                let filters_vlans = interfaces.filters_vlans(bridge);
                let state = BridgeState { mtu, filters_vlans, knows_uplink: *is_sure };
                next.bridges.insert(bridge.clone(), state);
            }
        }
        let hook = policy.hook.as_ref().filter(|_| !policy.networks.is_empty());
        hook.iter().for_each(|it| it.sweep(|id| copies.iter().any(|it| it.0.shape().id.0 == id)));
        for (copy, cards) in copies {
            let known =
                self.copies.get(&copy.instance()).map(|it| (it.taps.clone(), it.filters.clone()));
            next.tend(&interfaces, &judged, (copy, cards), known.unwrap_or_default());
            if let Some(cause) = hook.and_then(|hook| hook.fault(copy.shape().id.0)) {
                let detail = format!("{} may be cut off: {cause}", copy.shape().name);
                next.problems.push(HostProblem::new("vm_unplugged", detail));
            }
        }
        Ok(next)
    }

    fn tend(
        &mut self,
        interfaces: &Interfaces,
        judged: &BTreeMap<String, Judgement>,
        (copy, cards): (&dyn Machine, Vec<VmNic>),
        (known, mut filters): (Vec<u32>, Filters),
    ) {
        let guest = &copy.shape().name;
        let bridges = cards.iter().filter_map(|card| judged.get(&card.bridge));
        let beyond = bridges.map(|it| it.passage.clone()).fold(Passage::Open, Ord::max);
        let is_known = known.len() == cards.len() && known.iter().all(|it| interfaces.has(*it));
        let taps = if is_known { Ok(known) } else { interfaces.taps_of(copy.pid()) };
        let mend = |(tap, card @ VmNic { bridge, vlan, .. }): (&u32, &VmNic)| {
            let filtered = keep_filter(&mut filters, *tap, card);
            let Some(Judgement { uplinks, .. }) = judged.get(bridge) else {
                let failed = |cause: io::Error| Passage::Closed(cause.to_string());
                return filtered.map_or_else(failed, |()| interfaces.hooks_tap(*tap));
            };
            match filtered.and_then(|()| interfaces.mend(*tap, bridge, *vlan, uplinks)) {
                Ok(false) => interfaces.tap(*tap, bridge),
                Ok(true) => {
                    info!(guest, bridge, "put a VM's tap back on its bridge");
                    // The change brings another look.
                    Passage::Opening(REST)
                }
                Err(cause) => Passage::Closed(format!("cannot put its tap on {bridge}: {cause}")),
            }
        };
        let own = match &taps {
            // Its QEMU has ended, which is noticed elsewhere.
            Ok(taps) if taps.len() != cards.len() => Passage::Open,
            Ok(taps) => taps.iter().zip(&cards).map(mend).fold(Passage::Open, Ord::max),
            Err(cause) => Passage::Closed(format!("cannot find its taps: {cause}")),
        };
        if let (Passage::Closed(cause), Passage::Open) = (&own, &beyond) {
            let detail = format!("{guest} is cut off from its network: {cause}; a move mends that");
            self.problems.push(HostProblem::new("vm_unplugged", detail));
        }
        let passage = if matches!(beyond, Passage::Closed(_)) { beyond } else { own.max(beyond) };
        self.copies
            .insert(copy.instance(), Cards { taps: taps.unwrap_or_default(), filters, passage });
    }
}

impl Bridges {
    /// Returns after a first look, so that the host's first heartbeat has its problems.
    pub async fn watch(policy: Policy, data_dir: &Path) -> Self {
        let uplinks = UplinkWatch::start(data_dir.join("uplinks"), policy.uplinks.clone()).await;
        let policy = Arc::new(policy);
        let bridges = Self {
            files: RealFiles(policy.clone()),
            policy,
            notices: subscribe(LINK_CHANGES).ok(),
            looking: Mutex::default(),
            uploads: Uploads::default(),
            last: watch::Sender::new(Look { watch: uplinks, ..Look::default() }),
        };
        bridges.tend_network(&Vec::new).await;
        bridges
    }
}

#[async_trait]
impl VmPlatform for Bridges {
    async fn tend_network(&self, copies: &(dyn Fn() -> Vec<Arc<dyn Machine>> + Sync)) {
        let _alone = self.looking.lock().await;
        let (last, policy, mut copies) =
            (self.last.borrow().clone(), self.policy.clone(), copies());
        copies.retain(|copy| !cards_of(&**copy).is_empty());
        let has_networks = !policy.bridges.is_empty() || !policy.networks.is_empty();
        if !has_networks && copies.is_empty() && last.copies.is_empty() {
            return;
        }
        match off_thread(move || last.next(&policy, &copies)).await {
            Ok(look) => {
                let old = self.last.send_replace(look).problems;
                for new in self.problems().iter().filter(|it| !old.contains(it)) {
                    warn!(problem = new.code, cause = new.detail, "this host takes no guests");
                }
            }
            Err(cause) => warn!(%cause, "cannot list the network interfaces"),
        }
    }

    async fn network_change(&self) {
        sleep(REST).await;
        let period = if self.policy.networks.is_empty() { LOOK_EVERY } else { LOOK_AT_HOOK_EVERY };
        match &self.notices {
            Some(notices) => drop(timeout(period, next_change(notices)).await),
            None => sleep(period).await,
        }
    }

    async fn unplug(&self, copy: &dyn Machine) {
        if cards_of(copy).iter().any(VmNic::is_hooks) {
            let supervisor = copy.pid();
            // It fails for a copy that has ended, whose taps have gone.
            let _ = off_thread(move || take_down_hooks_taps(supervisor)).await;
        }
    }

    fn give_labels(&self, guest: &Shape, labels: &Labels) -> io::Result<()> {
        self.policy.hook.iter().try_for_each(|hook| hook.set_labels(guest.id.0, labels))
    }

    fn problems(&self) -> Vec<HostProblem> {
        self.last.borrow().problems.clone()
    }

    fn bridges(&self) -> BTreeMap<String, BridgeState> {
        self.last.borrow().bridges.clone()
    }

    fn files(&self) -> &dyn VmFiles {
        &self.files
    }

    fn offline(&self, copy: &dyn Machine) -> Option<Offline> {
        let (cause, lasts) = match self.last.borrow().copies.get(&copy.instance()) {
            None if cards_of(copy).is_empty() => return None,
            None => ("its ports could not be looked at".into(), Some(REST)),
            Some(cards) => match &cards.passage {
                Passage::Open => return None,
                Passage::Opening(time) => {
                    let cause = format!(
                        "spanning tree keeps a new port closed for {time:?}; turn that off on the \
                         bridge, or shorten its forward delay"
                    );
                    (cause, Some(*time))
                }
                Passage::Closed(cause) => (cause.clone(), None),
            },
        };
        Some(Offline { cause, lasts })
    }

    async fn store_piece(&self, piece: ImagePiece) -> Result<Uploaded, Problem> {
        let (uploads, policy) = (self.uploads.clone(), self.policy.clone());
        off_thread(move || uploads.take(&policy, &piece)).await
    }

    async fn inspect(&self, guest: &GuestFacts, copy: Option<&dyn Machine>) -> Inspection {
        match self.problems().pop().filter(|_| copy.is_none()) {
            Some(problem) => Inspection::Unfit(problem.detail),
            None => inspect(self.policy.clone(), guest, copy.map(Machine::pid)).await,
        }
    }
}
