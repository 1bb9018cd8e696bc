//! Finds the one host on which a lost VM's local disks are current, and serves operators the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Included, Unbounded};
use std::time::Duration;

use futures_util::future::Either;
use futures_util::{StreamExt, stream};
use stillpoint_api::{Code, DiskCopy, DiskList, DiskState, Filter, Problem, Recover, Result, word};
use stillpoint_handoff::GuestId;
use stillpoint_handoff::disks::{Lineage, Tenant};
use stillpoint_protocol::{DiskAnswer, DiskOrder, DiskReport, DiskSet, FilesAre, LocalDisks, Peer};
use stillpoint_state::carried::Subject;
use stillpoint_state::guests::disks::{FORGOTTEN, has_only_local_bases};
use stillpoint_state::guests::rescues::out_of_reach;
use stillpoint_state::hosts::intent;
use stillpoint_state::key::Key;
use stillpoint_state::records::{GuestRecord, Life};
use stillpoint_state::request::push_latest;
use stillpoint_state::store::Edit;
use stillpoint_state::view::{HostEntry, View};

use super::bases;
use super::snapshots::HOSTS_AT_ONCE;
use super::survey::Survey;
use crate::Controller;
use crate::paging::{MAX_AWAITED, wanted_state};

/// The host may ask another meanwhile.
const ASK_BUDGET: Duration = Duration::from_secs(4);
const CHANGE_BUDGET: Duration = Duration::from_secs(20);
/// For each host.
const CARRIED_OFFERS: usize = 32;
const STATES: [&str; 7] =
    ["in_use", "current", "in_doubt", "partial", "outdated", "orphaned", "damaged"];

/// What the hosts that may have a VM's disks say of them now.
struct Search {
    answers: BTreeMap<String, DiskAnswer>,
    /// With the cause. Retired hosts are among them.
    silent: BTreeMap<String, String>,
    /// The ledger's, once it has heard the answers.
    lineage: Lineage<String>,
    reached: Tenant,
}

/// Whether a recovery has got past the acceptance of older disks, which nothing undoes.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum OlderDisks {
    Untouched,
    Accepted,
}

impl OlderDisks {
    /// Any refusal but `unreachable` would say that nothing has changed.
    pub fn qualify(self, problem: Problem) -> Problem {
        match self {
            Self::Untouched => problem,
            Self::Accepted => Problem::unreachable(format!(
                "the older disks are accepted, and any later ones outdated, but {}",
                problem.detail
            )),
        }
    }
}

impl Survey {
    /// The last generation in which the guest is known to have lived. The ledger may be old.
    pub fn reached(&self, guest: &GuestRecord) -> Tenant {
        let copied = self.copies_of_stops().newest().map_or(0, |copy| copy.generation);
        Tenant::new(guest.facts.id, guest.generation.max(copied))
    }
}

impl Search {
    fn copies(&self) -> impl Iterator<Item = (&String, &DiskReport)> {
        self.answers.iter().filter_map(|(host, answer)| Some((host, answer.copy.as_ref()?)))
    }

    /// The copy that is current, unless its folder has gone back in time.
    fn named(&self) -> Option<(&String, &DiskReport)> {
        let whole = self.copies().filter(|(_, copy)| copy.state == FilesAre::Whole);
        let (host, newest) = whole.max_by_key(|(_, copy)| copy.generation)?;
        self.lineage.allows(newest.generation).then_some((host, newest))
    }

    fn current(&self) -> Option<&String> {
        let (host, copy) = self.named()?;
        copy.is_fit_for(self.reached_on(host)).then_some(host)
    }

    fn reached_on(&self, host: &str) -> Tenant {
        self.reached.or_later(self.answers[host].tick)
    }

    fn acceptable(&self) -> impl Iterator<Item = (&String, &DiskReport)> {
        let is_whole =
            |state| matches!(state, FilesAre::Whole | FilesAre::Leaving | FilesAre::Sealed);
        self.copies().filter(move |(_, copy)| is_whole(copy.state))
    }

    fn check_unused(&self, name: &str) -> Result<()> {
        let user = self.copies().find(|(_, copy)| copy.state == FilesAre::InUse);
        user.map_or(Ok(()), |(host, _)| {
            Err(Problem::unsent(format!("a process or a move on {host} has {name}'s disks")))
        })
    }

    fn refusal(&self, name: &str) -> Problem {
        let mut detail =
            format!("no host that answers has local disks of {name} that are known to be current");
        if let Some((host, _)) = self.named() {
            detail += &format!("; those on {host} are from before it last moved or ran");
        } else if self.lineage.is_contested() {
            detail += "; two copies were accepted, and the ledger has lost which came last";
        }
        for (host, cause) in &self.silent {
            detail += &format!("; {host} may know ({cause})");
        }
        if let Some((host, _)) = self.acceptable().max_by_key(|(_, copy)| copy.generation) {
            detail += &format!(
                ". {host} has a copy that may be older. To start from it, and lose any later \
                 writes, recover {name} there with accept_older_disks"
            );
        }
        Problem::new(Code::Lost, detail)
    }
}

fn may_have(host: &HostEntry, set: DiskSet) -> bool {
    host.has_unread_folder() || host.disk_copy(set).is_some()
}

fn describe(view: &View, host: &str, copy: &DiskReport) -> DiskCopy {
    DiskCopy {
        id: format!("{host}.{}", copy.set),
        host: host.into(),
        guest: copy.guest.clone(),
        paths: copy.paths.clone(),
        data_bytes: copy.data_bytes,
        state: view.listed_state_of_disks(host, copy),
    }
}

/// For a lost clone on shared storage, whose bases are local.
fn host_with_bases(view: &View, guest: &GuestRecord, order: &Recover) -> Result<String> {
    let (name, home) = (&guest.facts.name, &guest.host);
    let host = order.host.as_ref().unwrap_or(home);
    let is_vouched_for = host == home || order.accept_older_disks;
    if is_vouched_for && !view.host_is(host, |it| it.intent.retired) {
        return Ok(host.clone());
    }
    let detail = format!(
        "{name}'s base is in the local folder of {home}. If another host has the very same image \
         under that name, recover {name} there with accept_older_disks"
    );
    Err(Problem::new(Code::Pinned, detail))
}

fn check_has_no_clones(view: &View, host: &str, copy: &DiskReport) -> Result<()> {
    view.clone_on(host, copy).map_or(Ok(()), |(path, clone)| {
        Err(Problem::new(Code::NotReady, format!("{host} has {path} as a base of {clone}")))
    })
}

/// A host would take the ledger's ignorance, or another host's line, for proof.
fn check_is_remembered(view: &View, copy: &DiskReport) -> Result<()> {
    let is_lost = view.owner_of_disks(copy.set).is_some_and(|it| it.life == Life::Lost);
    let cause = match copy.state {
        FilesAre::Incoming | FilesAre::InUse => return Ok(()),
        _ if view.has_forgotten_owner_of(copy) => {
            view.all_answered(format_args!("{} may exist", copy.guest)).map(|_| FORGOTTEN)?
        }
        _ if is_lost && copy.generation.line > 0 && view.lineage_of(copy.set).is_contested() => {
            "this copy may have been accepted last; recover the VM first, or delete it"
        }
        _ => return Ok(()),
    };
    Err(Problem::new(Code::NotReady, format!("{}: {cause}", copy.guest)))
}

fn split_id(id: &str) -> Result<(&str, DiskSet)> {
    let parts = id.rsplit_once('.').and_then(|(host, set)| Some((host, set.parse().ok()?)));
    parts.ok_or_else(|| Problem::invalid(format!("{id:?} is not an id from the list of disks")))
}

fn amend_lineage<T>(
    edit: &mut Edit,
    id: GuestId,
    change: impl FnOnce(&mut Lineage<String>) -> T,
) -> Result<T> {
    let view = edit.view;
    let is_lost = |guest: &GuestRecord| {
        guest.life == Life::Lost
            && view.guests_named(&guest.facts.name).all(|it| !it.is_successor_of(id))
    };
    let guest = view.guests.get(&id).filter(|guest| is_lost(guest));
    let mut guest = guest
        .ok_or_else(|| Problem::unsent("the guest has just ceased to be lost"))?
        .record
        .clone();
    let outcome = change(guest.lineage.get_or_insert_default());
    edit.put(Key::Guest(id), &guest);
    Ok(outcome)
}

impl Controller {
    /// A start without that copy would outdate it for good.
    async fn check_last_copy_is_in_reach(&self, guest: &GuestRecord) -> Result<()> {
        let Some(snapshot) = out_of_reach(&self.store.view(), guest) else { return Ok(()) };
        let detail = format!(
            "{}'s last copy is in a data folder that its host now lacks. Mount that and restart the \
             daemon, or delete the snapshot {snapshot}",
            guest.facts.name
        );
        Err(match Box::pin(self.show_snapshot(&snapshot)).await {
            Err(problem) if problem.code == Code::NotFound => {
                Problem::new(Code::AlreadyExists, detail)
            }
            // The ledger may have yet to hear that the folder is back.
            _ => Problem::unsent(detail),
        })
    }

    /// The only host on which a lost guest may start. None if it has no local files.
    pub(crate) async fn host_with_disks(
        &self,
        guest: &GuestRecord,
        reached: Tenant,
        excused: &[String],
    ) -> Result<Option<String>> {
        self.check_last_copy_is_in_reach(guest).await?;
        let Some(set) = LocalDisks::set_of(&guest.facts.machine) else {
            // Only a move shows that another host's base of that name is the same.
            return Ok(has_only_local_bases(&guest.facts).then(|| guest.host.clone()));
        };
        let (search, name) =
            (self.search_for_disks(guest, set, reached, excused).await?, &guest.facts.name);
        search.check_unused(name)?;
        let host = search.current().ok_or_else(|| search.refusal(name))?;
        let old = guest.lineage.as_deref().cloned().unwrap_or_default();
        if old != search.lineage {
            // So that the next start waits for none of the hosts that have now been heard.
            let swap =
                |now: &mut Lineage<_>| (*now == old).then(|| now.clone_from(&search.lineage));
            let swapped =
                self.transact_for_client(|edit| amend_lineage(edit, guest.facts.id, swap));
            swapped
                .await?
                .ok_or_else(|| Problem::unsent("another copy of its disks is being accepted"))?;
        }
        Ok(Some(host.clone()))
    }

    /// The host that a recovery must use, if any. It first has that accept its disks, if the order
    /// says so and the guest `fits` there.
    pub(super) async fn host_for_recovery(
        &self,
        reached: Tenant,
        order: &Recover,
        fits: impl FnOnce(&mut Edit) -> Result<()>,
        older: &mut OlderDisks,
    ) -> Result<Option<String>> {
        let id = reached.guest;
        let guest = || {
            Ok::<_, Problem>(self.guest_named(&self.store.view(), &id.to_string())?.record.clone())
        };
        if has_only_local_bases(&guest()?.facts) {
            self.check_last_copy_is_in_reach(&guest()?).await?;
            return host_with_bases(&self.store.view(), &guest()?, order).map(Some);
        }
        if order.accept_older_disks {
            self.accept_older_disks(&guest()?, reached, order, fits, older).await?;
        }
        let guest = guest()?;
        match (self.host_with_disks(&guest, reached, &order.excuse).await?, &order.host) {
            (Some(only), Some(named)) if only != *named => {
                let detail = format!("{}'s local disks are on {only}", guest.facts.name);
                Err(Problem::new(Code::Pinned, detail))
            }
            (only, named) => Ok(only.or(named.clone())),
        }
    }

    async fn accept_older_disks(
        &self,
        guest: &GuestRecord,
        reached: Tenant,
        order: &Recover,
        fits: impl FnOnce(&mut Edit) -> Result<()>,
        older: &mut OlderDisks,
    ) -> Result<()> {
        let name = &guest.facts.name;
        let (Some(set), Some(host)) = (LocalDisks::set_of(&guest.facts.machine), &order.host)
        else {
            return Err(Problem::invalid(
                "accept_older_disks needs a VM with local disks, and a host",
            ));
        };
        let search = self.search_for_disks(guest, set, reached, &order.excuse).await?;
        search.check_unused(name)?;
        if let Some(current) = search.current() {
            // An earlier try may have done it.
            if current == host && search.lineage.line() > 0 {
                *older = OlderDisks::Accepted;
            }
            return Ok(());
        }
        if let Some((other, cause)) =
            search.silent.iter().find(|(it, _)| !order.powered_off.contains(it))
        {
            return Err(Problem::unsent(format!(
                "{other} may have {name}'s disks ({cause}). Wait for it, or say that it is powered off"
            )));
        }
        if search.acceptable().all(|(it, _)| it != host) {
            return Err(Problem::new(
                Code::Lost,
                format!("{host} has no whole copy of {name}'s disks"),
            ));
        }
        self.store.rehearse(fits).await?;
        let offer = |edit: &mut Edit| {
            let (view, wall_ms) = (edit.view, self.wall_ms());
            let clock = view.lines_offered(set).map(|(_, line)| line + 1).fold(wall_ms, u64::max);
            let line = amend_lineage(edit, guest.facts.id, |lineage| {
                lineage.learn_from(&search.lineage);
                lineage.offer(host.clone(), clock)
            })?;
            intent::amend(edit, self.host_named(view, host)?, wall_ms, |intent| {
                push_latest(&mut intent.offered_lines, (set, line), CARRIED_OFFERS)
            });
            Ok(line)
        };
        let line = self.transact_for_client(offer).await?;
        self.entrust_offer(host).await?;
        let (pass, tenant) = (search.answers[host].pass, search.reached_on(host));
        let accept = DiskOrder::Accept { line, pass, tenant };
        self.host_client(&self.peer_named(host)?, CHANGE_BUDGET).disks(set, accept).await?;
        *older = OlderDisks::Accepted;
        Ok(())
    }

    /// Returns once another host has it on disk, if a sound one carries this host's entry.
    async fn entrust_offer(&self, host: &str) -> Result<()> {
        let subject = Subject::Host(host.into());
        let is_kept = |view: &View, keepers: Vec<&str>| {
            let is_sound = |it: &HostEntry| it.is_usable() && it.problems().next().is_none();
            let mut others = view.carriers_of(&subject).into_iter().filter(|it| *it != host);
            keepers.iter().any(|it| *it != host) || !others.any(|it| view.host_is(it, is_sound))
        };
        let keepers =
            self.spread_until(&subject, |view, it| is_kept(view, it.iter().collect())).await;
        let detail = "no other host has stored the acceptance of older disks; repeat the call";
        is_kept(&self.store.view(), keepers.iter().collect())
            .then_some(())
            .ok_or(Problem::unreachable(detail))
    }

    async fn search_for_disks(
        &self,
        guest: &GuestRecord,
        set: DiskSet,
        reached: Tenant,
        excused: &[String],
    ) -> Result<Search> {
        self.caught_up().await?;
        let reached = reached.at_least([self.store.view().tenant(guest)]);
        let mut lineage = guest.lineage.as_deref().cloned().unwrap_or_default();
        let hosts: BTreeMap<String, bool> = {
            let view = self.store.view();
            // A ledger that has lost writes may have forgotten that another copy was accepted.
            if view.awaited().any(|host| excused.iter().all(|it| it != host)) {
                view.all_answered(format_args!(
                    "another host may have {}'s disks",
                    guest.facts.name
                ))?;
            }
            let listed = Vec::from_iter(view.hosts.values().filter(|host| may_have(host, set)));
            listed
                .iter()
                .filter_map(|host| host.disk_copy(set))
                .for_each(|it| lineage.learn(it.generation.line));
            view.lines_offered(set).for_each(|(host, line)| lineage.recall(host.clone(), line));
            let names =
                listed.iter().map(|host| &host.name).chain(lineage.awaited()).map(String::as_str);
            let is_retired = |name: &str| (name.into(), view.host_is(name, |it| it.intent.retired));
            names.chain(view.last_hosts_of(guest)).map(is_retired).collect()
        };
        let ask = |(host, is_retired): (String, bool)| async move {
            let answer = async {
                if is_retired {
                    return Err(Problem::new(Code::Lost, "it has been retired"));
                }
                self.host_client(&self.peer_named(&host)?, ASK_BUDGET)
                    .disks(set, DiskOrder::Tell)
                    .await
            };
            (answer.await, host)
        };
        let mut search =
            Search { answers: BTreeMap::new(), silent: BTreeMap::new(), lineage, reached };
        let mut asked = stream::iter(hosts).map(ask).buffered(HOSTS_AT_ONCE);
        while let Some((answer, host)) = asked.next().await {
            match answer {
                Ok(answer) => {
                    search
                        .lineage
                        .hear(&host, answer.copy.as_ref().map_or(0, |it| it.generation.line));
                    search.answers.insert(host, answer);
                }
                Err(problem) => drop(search.silent.insert(host, problem.detail)),
            }
        }
        Ok(search)
    }

    pub(crate) async fn peers_for_disks(
        &self,
        caller: &str,
        set: DiskSet,
        guest: &str,
        other: Option<String>,
    ) -> Result<Option<Vec<Peer>>> {
        if self.store.view().owner_of_disks(set).is_none() {
            self.caught_up().await?;
        }
        let view = self.store.view();
        let Some(owner) = view.owner_of_disks(set) else {
            return view.all_answered(format_args!("{guest} may exist")).map(|_| None);
        };
        let hosts = BTreeSet::from_iter(view.last_hosts_of(owner).chain(other.as_deref()));
        let hosts =
            hosts.into_iter().filter(|it| *it != caller).filter_map(|it| view.hosts.get(it));
        Ok(Some(hosts.filter(|host| host.is_up()).filter_map(HostEntry::peer).collect()))
    }

    pub(crate) async fn list_disks(&self, filter: Filter) -> Result<DiskList> {
        let state = wanted_state(&filter, &STATES)?;
        let page = self.page(&filter, |view, after, pager| {
            let after = after.map(split_id).transpose()?;
            filter.host.iter().try_for_each(|name| self.host_named(view, name).map(drop))?;
            let by_id = filter.guest.as_ref().and_then(|it| view.guests.get(&it.parse().ok()?));
            let guest = by_id.map(|it| &it.facts.name).or(filter.guest.as_ref());
            let first = after.map(|it| it.0).or(filter.host.as_deref());
            let hosts = view.hosts.range::<str, _>((first.map_or(Unbounded, Included), Unbounded));
            let hosts =
                hosts.take_while(|(name, _)| filter.host.as_ref().is_none_or(|it| it == *name));
            let hosts = hosts.filter(|(_, host)| !host.intent.retired);
            // Only what is wanted is described, since that may look at every host.
            let copies = hosts.flat_map(|(name, host)| {
                let disks = host.disk_copies().iter().map(|it| (it.set, Either::Left(it)));
                let bases = bases::list(view, host).map(|(set, it)| (set, Either::Right(it)));
                BTreeMap::from_iter(disks.chain(bases))
                    .into_iter()
                    .map(|(set, it)| (&**name, set, it))
            });
            pager.fill(
                copies.filter(|(host, set, _)| Some((*host, *set)) > after),
                |(host, set, _)| format!("{host}.{set}"),
                |(host, _, copy)| {
                    let copy = match copy {
                        Either::Left(copy) => guest
                            .is_none_or(|it| *it == copy.guest)
                            .then(|| describe(view, host, copy)),
                        Either::Right(base) => guest.is_none().then(|| base.clone()),
                    };
                    copy.filter(|copy| state.is_none_or(|it| it == word(&copy.state)))
                },
            );
            Ok(())
        });
        let (page, view) = (page.await?, self.store.view());
        let unread = view.hosts.values().filter(|it| it.has_unread_folder() && !it.intent.retired);
        let awaited = BTreeSet::from_iter(unread.map(|host| host.name.clone()).chain(page.awaited));
        let awaited = awaited.into_iter().take(MAX_AWAITED).collect();
        Ok(DiskList { disks: page.items, next: page.next, awaited })
    }

    pub(crate) async fn remove_disks(&self, id: &str, orphaned: bool) -> Result<()> {
        let (host, set) = split_id(id)?;
        self.caught_up().await?;
        let base =
            self.store.view().hosts.get(host).and_then(|it| bases::with_set(it, set)).cloned();
        if let Some(base) = base {
            return self.remove_base(host, base, orphaned).await;
        }
        let was_listed = {
            let view = self.store.view();
            let listed = self.host_named(&view, host)?.disk_copy(set);
            if let Some(copy) = listed {
                check_has_no_clones(&view, host, copy)?;
                check_is_remembered(&view, copy)?;
            }
            listed.is_some()
        };
        let peer = self.peer_named(host)?;
        let Some(copy) = self
            .host_client(&peer, CHANGE_BUDGET)
            .disks(set, DiskOrder::Remove { orphaned: orphaned && was_listed })
            .await?
            .copy
        else {
            return was_listed
                .then_some(())
                .ok_or_else(|| Problem::new(Code::NotFound, format!("{host} has no such disks")));
        };
        let cause = match self.store.view().state_of_disks(host, &copy) {
            DiskState::InUse => "are in use",
            DiskState::Orphaned if !orphaned => {
                let detail = format!(
                    "no known VM has {0}'s disks on {host}. If {0} was deleted, remove them as \
                     `orphaned`; if not, create it on them again",
                    copy.guest
                );
                return Err(Problem::new(Code::NotReady, detail));
            }
            DiskState::Orphaned if !was_listed => {
                return Err(Problem::unsent(format!("{host} has yet to list those disks")));
            }
            DiskState::Current => "are its only current ones",
            _ => "may be needed, since no host that answers has later ones",
        };
        let detail = format!("{0}'s disks on {host} {cause}; delete {0} first", copy.guest);
        Err(Problem::new(Code::NotReady, detail))
    }
}
