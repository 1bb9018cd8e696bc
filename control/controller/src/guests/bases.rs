//! Lists the bases that moves have brought to hosts, and removes those that are provably needless.
//!
//! The proof is that nothing on the host can need the base, and that another host has the same
//! content in a file which this would not remove: an operator's own, or one that a VM has.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use stillpoint_api::{BY_ITSELF, Code, DiskCopy, DiskState, LogEvent, Problem, Result, Vm};
use stillpoint_protocol::{BaseReport, DiskReport, DiskSet, Peer};
use stillpoint_state::alarm::Alarm;
use stillpoint_state::key::hash;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;

use crate::Controller;

/// An aborted move is tried again within this, and then need not send the base again.
const KEEP_FOR: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_secs(5);
/// Between searches for another copy of one base. It doubles from [`KEEP_FOR`].
const LONGEST_WAIT: Duration = Duration::from_secs(3600);
const ASKED_AT_ONCE: usize = 64;
const CALL_BUDGET: Duration = Duration::from_secs(4);

fn bases_of(host: &HostEntry) -> &[BaseReport] {
    host.local_folder().map_or(&[], |folder| &folder.bases)
}

pub fn has_unused(host: &HostEntry) -> bool {
    host.is_up() && bases_of(host).iter().any(|base| !base.is_in_use)
}

/// It stands among those of the VMs' disks.
fn set_of(base: &BaseReport) -> DiskSet {
    DiskSet(hash(&base.path).into())
}

pub fn with_set(host: &HostEntry, set: DiskSet) -> Option<&BaseReport> {
    bases_of(host).iter().find(|base| set_of(base) == set)
}

pub fn list<'v>(view: &'v View, host: &'v HostEntry) -> impl Iterator<Item = (DiskSet, DiskCopy)> {
    bases_of(host).iter().map(move |base| {
        let is_used = base.is_in_use || view.clone_of(&host.name, &base.path).is_some();
        let copy = DiskCopy {
            id: format!("{}.{}", host.name, set_of(base)),
            host: host.name.clone(),
            guest: "(base)".into(),
            paths: vec![base.path.clone()],
            data_bytes: base.bytes,
            state: if is_used { DiskState::InUse } else { DiskState::Orphaned },
        };
        (set_of(base), copy)
    })
}

/// A VM that may have the base here, or disks of its own on it. That counts lost VMs and old copies.
fn known_user(view: &View, host: &HostEntry, path: &str) -> Option<String> {
    let is_on_it = |copy: &&DiskReport| {
        let vm = view.owner_of_disks(copy.set).and_then(|it| Vm::shown(&it.facts.machine));
        copy.paths.iter().any(|own| own == path)
            || vm.is_some_and(|vm| vm.local_bases().any(|base| base.path == path))
    };
    let clone = view.clone_of(&host.name, path).map(|clone| clone.facts.name.clone());
    clone.or_else(|| host.disk_copies().iter().find(is_on_it).map(|copy| copy.guest.clone()))
}

/// Nothing says which bases a deleted VM's disks or a snapshot need.
fn may_have_unknown_users(view: &View, host: &HostEntry) -> bool {
    let is_orphan = |copy: &DiskReport| {
        copy.guest != DiskReport::UPLOAD && view.owner_of_disks(copy.set).is_none()
    };
    !view.has_all_answers()
        || host.snapshots.kept.snapshot_count > 0
        || host.disk_copies().iter().any(is_orphan)
}

fn is_needless(view: &View, host: &HostEntry, base: &BaseReport) -> bool {
    // A rollout refills the hosts that it has emptied.
    let is_rolled = host.drains.keys().any(|id| view.drains[id].rollout.is_some());
    host.is_usable()
        && !(base.is_in_use || is_rolled || may_have_unknown_users(view, host))
        && known_user(view, host, &base.path).is_none()
}

impl Controller {
    pub(crate) async fn tend_bases(&self, name: &str, alarm: &Alarm) {
        // When each is next to be removed, and the wait before that.
        let mut due = BTreeMap::<String, (Instant, Duration)>::new();
        loop {
            let needless = {
                let view = self.store.view();
                let host = view
                    .hosts
                    .get(name)
                    .filter(|it| has_unused(it) && self.keeps_host(&view, name));
                let Some(host) = host else { return };
                Vec::from_iter(
                    bases_of(host).iter().filter(|it| is_needless(&view, host, it)).cloned(),
                )
            };
            due.retain(|path, _| needless.iter().any(|base| base.path == *path));
            for base in needless {
                let (at, wait) =
                    due.entry(base.path.clone()).or_insert((Instant::now() + KEEP_FOR, KEEP_FOR));
                if *at <= Instant::now() {
                    if let Err(problem) = self.remove_needless_base(name, base).await {
                        tracing::debug!(host = name, %problem, "a base stays");
                    }
                    *wait = LONGEST_WAIT.min(*wait * 2);
                    *at = Instant::now() + *wait;
                }
            }
            alarm.sleep(LOOK_EVERY).await;
        }
    }

    async fn remove_needless_base(&self, name: &str, base: BaseReport) -> Result<()> {
        let witness = self.other_keeper_of(name, &base).await?;
        self.caught_up().await?;
        {
            let view = self.store.view();
            if !view.host_is(name, |host| is_needless(&view, host, &base)) {
                return Err(Problem::new(Code::NotReady, "it may be needed again"));
            }
        }
        self.host_client(&self.peer_named(name)?, CALL_BUDGET).remove_base(base.clone()).await?;
        let detail = format!("{}, of which {witness} has a copy", base.path);
        let event = LogEvent::new("base_removed").by(BY_ITSELF).host(name).detail(&*detail);
        self.log_in_background(event.subject(format!("{name}/{}", self.wall_ms())));
        Ok(())
    }

    /// Asks first the hosts of the base's clones, and then some others, from a random place on.
    async fn other_keeper_of(&self, name: &str, base: &BaseReport) -> Result<String> {
        let asked: Vec<(String, Peer)> = {
            let view = self.store.view();
            let clones = view.clones_on(&base.path).filter_map(|clone| view.hosts.get(&clone.host));
            let skipped = self.entropy.draw::<u64>() as usize % view.hosts.len().max(1);
            let others = view.hosts.values().skip(skipped).chain(view.hosts.values().take(skipped));
            let able = clones.take(ASKED_AT_ONCE / 8).chain(others).filter(|host| {
                host.name != name && host.is_usable() && host.local_folder().is_some()
            });
            able.filter_map(|host| Some((host.name.clone(), host.peer()?)))
                .take(ASKED_AT_ONCE)
                .collect()
        };
        let ask = |(_, peer): &(String, Peer)| {
            let (peer, path) = (peer.clone(), base.path.clone());
            async move { self.host_client(&peer, CALL_BUDGET).look_at_base(path).await.ok()? }
        };
        let answers = join_all(asked.iter().map(ask)).await;
        let lasts = |it: &BaseReport| it.digest == base.digest && (it.is_in_use || !it.was_brought);
        let keeper = asked.into_iter().zip(answers).find(|(_, it)| it.as_ref().is_some_and(lasts));
        let detail = format!("{} may be the last copy; remove it as `orphaned`", base.path);
        keeper.map(|((name, _), _)| name).ok_or(Problem::new(Code::NotReady, detail))
    }

    /// For an operator, who needs no other copy if it may be `orphaned`.
    pub(super) async fn remove_base(
        &self,
        name: &str,
        base: BaseReport,
        orphaned: bool,
    ) -> Result<()> {
        {
            let view = self.store.view();
            view.all_answered(format_args!("a VM may have {}", base.path))?;
            let host = self.host_named(&view, name)?;
            if let Some(user) = known_user(&view, host, &base.path) {
                let detail = format!("{name} has {} as a base of {user}", base.path);
                return Err(Problem::new(Code::NotReady, detail));
            }
            if !orphaned && may_have_unknown_users(&view, host) {
                let detail = format!(
                    "a deleted VM's disk or a snapshot on {name} may need {}; if none does, \
                     remove it as `orphaned`",
                    base.path
                );
                return Err(Problem::new(Code::NotReady, detail));
            }
        }
        if !orphaned {
            self.other_keeper_of(name, &base).await?;
        }
        self.host_client(&self.peer_named(name)?, CALL_BUDGET).remove_base(base).await
    }
}
