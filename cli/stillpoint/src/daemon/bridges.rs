//! Watches the bridges that VMs may join, and the VMs' ports on them.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{fs, io};

use async_trait::async_trait;
use stillpoint_api::{HostProblem, ImagePiece, Problem, Uploaded, Vm, VmNic};
use stillpoint_host::{Offline, VmFiles, VmPlatform};
use stillpoint_machine::Machine;
use stillpoint_os::off_thread;
use stillpoint_protocol::{GuestFacts, Inspection};
use stillpoint_qemu::backup::uploads::Uploads;
use stillpoint_qemu::definition::Policy;
use stillpoint_qemu::network::{Interfaces, Passage, Uplink, is_routed};
use tokio::io::unix::AsyncFd;
use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::inspector::inspect;
use super::machine::{next_change, subscribe};
use super::vm_files::RealFiles;

/// `RTMGRP_LINK`.
const LINK_CHANGES: u32 = 1;
/// The least time between two looks that nobody waits for.
const REST: Duration = Duration::from_millis(50);
const LOOK_EVERY: Duration = Duration::from_secs(5);
const DISK_ANSWERS_WITHIN: Duration = Duration::from_secs(1);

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
    uplinked: Uplinked,
    problems: Vec<HostProblem>,
    /// By instance, those that have cards.
    copies: BTreeMap<u64, Cards>,
}

#[derive(Clone)]
struct Cards {
    taps: Vec<u32>,
    passage: Passage,
}

/// The bridges that have had an uplink, each as an empty file. Nothing else tells one that the host
/// routes for from one whose card a new kernel has renamed.
#[derive(Clone, Default)]
struct Uplinked {
    folder: PathBuf,
    bridges: BTreeSet<String>,
    /// Those of earlier daemons. Until they have been read, it may be any.
    earlier: Arc<OnceLock<BTreeSet<String>>>,
}

const UPLINKS: [Uplink; 3] = [Uplink::Own, Uplink::VethToSwitch, Uplink::Veth];

/// No interface has a colon in its name.
fn file_of(bridge: &str, uplink: Uplink) -> String {
    match uplink {
        Uplink::Own => bridge.into(),
        Uplink::VethToSwitch => format!("{bridge}:switch"),
        Uplink::Veth => format!("{bridge}:veth"),
    }
}

impl Uplinked {
    async fn read(folder: PathBuf, bridges: BTreeSet<String>) -> Self {
        let files = Vec::from_iter(bridges.iter().flat_map(|it| UPLINKS.map(|up| file_of(it, up))));
        let uplinked = Self { folder, ..Self::default() };
        let Self { folder, earlier, .. } = uplinked.clone();
        let read = move || -> io::Result<_> {
            let noted = |name: &String| Ok(folder.join(name).try_exists()?.then(|| name.clone()));
            files.iter().filter_map(|name| noted(name).transpose()).collect()
        };
        let reading = tokio::spawn(async move {
            while off_thread(read.clone()).await.map(|found| earlier.set(found)).is_err() {
                sleep(LOOK_EVERY).await;
            }
        });
        let _ = timeout(DISK_ANSWERS_WITHIN, reading).await;
        uplinked
    }

    fn may_have(&self, name: &str) -> bool {
        self.bridges.contains(name) || self.earlier.get().is_none_or(|it| it.contains(name))
    }

    fn note(&mut self, bridge: &str) {
        if self.bridges.insert(bridge.into()) {
            let (folder, file) = (self.folder.clone(), self.folder.join(bridge));
            // A disk that fails or hangs is a problem of its own.
            let write = move || fs::create_dir_all(folder).and_then(|()| fs::write(file, ""));
            drop(std::thread::Builder::new().spawn(write));
        }
    }

    fn judge(&mut self, interfaces: &Interfaces, bridge: &str) -> Passage {
        let passage = interfaces.bridge(bridge);
        let surest = interfaces.surest_uplink(bridge);
        let is_lost = |uplink: &Uplink| {
            Some(*uplink) > surest
                && self.may_have(&file_of(bridge, *uplink))
                // On a bridge that the host routes for, that was a container's port.
                && !(*uplink == Uplink::Veth && is_routed(bridge))
        };
        let lost = UPLINKS.into_iter().find(is_lost).map(|uplink| file_of(bridge, uplink));
        if let Some(uplink) = surest.filter(|_| lost.is_none()) {
            self.note(&file_of(bridge, uplink));
        }
        match lost.filter(|_| passage == Passage::Open) {
            Some(file) => Passage::Closed(format!(
                "the bridge {bridge} has lost its uplink; if it needs none, remove {} and restart \
                 the daemon",
                self.folder.join(file).display()
            )),
            None => passage,
        }
    }
}

fn cards_of(copy: &dyn Machine) -> Vec<VmNic> {
    Vm::shown(&copy.shape().machine).unwrap_or_default().nics
}

impl Look {
    fn next(self, policy: &Policy, copies: &[Arc<dyn Machine>]) -> io::Result<Self> {
        let interfaces = Interfaces::read()?;
        let mut next = Self { uplinked: self.uplinked, ..Self::default() };
        for bridge in &policy.bridges {
            if let Passage::Closed(cause) = next.uplinked.judge(&interfaces, bridge) {
                next.problems.push(HostProblem::new("bridge_down", cause));
            }
        }
        for copy in copies {
            let known = self.copies.get(&copy.instance()).map(|cards| cards.taps.clone());
            next.tend(&interfaces, &**copy, known.unwrap_or_default());
        }
        Ok(next)
    }

    fn tend(&mut self, interfaces: &Interfaces, copy: &dyn Machine, known: Vec<u32>) {
        let (cards, guest) = (cards_of(copy), &copy.shape().name);
        let beyond = cards.iter().map(|it| self.uplinked.judge(interfaces, &it.bridge)).max();
        let Some(beyond) = beyond else { return };
        let is_known = known.len() == cards.len() && known.iter().all(|it| interfaces.has(*it));
        let taps = if is_known { Ok(known) } else { interfaces.taps_of(copy.pid()) };
        let mend = |(tap, VmNic { bridge, vlan, .. }): (&u32, &VmNic)| match interfaces
            .mend(*tap, bridge, *vlan)
        {
            Ok(false) => interfaces.tap(*tap, bridge),
            Ok(true) => {
                info!(guest, bridge, "put a VM's tap back on its bridge");
                // The change brings another look.
                Passage::Opening(REST)
            }
            Err(cause) => Passage::Closed(format!("cannot put its tap on {bridge}: {cause}")),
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
        self.copies.insert(copy.instance(), Cards { taps: taps.unwrap_or_default(), passage });
    }
}

impl Bridges {
    /// Returns after a first look, so that the host's first heartbeat has its problems.
    pub async fn watch(policy: Policy, data_dir: &Path) -> Self {
        let uplinked = Uplinked::read(data_dir.join("uplinks"), policy.bridges.clone()).await;
        let policy = Arc::new(policy);
        let bridges = Self {
            files: RealFiles(policy.clone()),
            policy,
            notices: subscribe(LINK_CHANGES).ok(),
            looking: Mutex::default(),
            uploads: Uploads::default(),
            last: watch::Sender::new(Look { uplinked, ..Look::default() }),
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
        if policy.bridges.is_empty() && copies.is_empty() && last.copies.is_empty() {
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
        match &self.notices {
            Some(notices) => drop(timeout(LOOK_EVERY, next_change(notices)).await),
            None => sleep(LOOK_EVERY).await,
        }
    }

    fn problems(&self) -> Vec<HostProblem> {
        self.last.borrow().problems.clone()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn notes_that_cannot_be_read_may_have_any_uplink() {
        let dir = tempfile::tempdir().unwrap();
        let folder = dir.path().join("uplinks");
        std::os::unix::fs::symlink(&folder, &folder).unwrap();
        let uplinked = Uplinked::read(folder.clone(), ["br0".into()].into()).await;
        assert!(uplinked.may_have("br0"));
        fs::remove_file(folder).unwrap();
        while uplinked.may_have("br0") {
            sleep(REST).await;
        }
    }
}
