//! Asks the destinations of a dry run whether they could take its VMs, and its sources whether
//! they run other programs' VMs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use stillpoint_api::{Blocker, Guest, GuestState, Vm};
use stillpoint_handoff::GuestId;
use stillpoint_planning::Breach;
use stillpoint_protocol::{Inspection, LocalDisks, Peer, Release};
use stillpoint_state::drains::record::DrainRecord;
use stillpoint_state::placement::Demand;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::{Instant, sleep};

use crate::Controller;

/// A dry run has two rounds at most.
const ROUND: Duration = Duration::from_secs(5);
/// So that a silent host leaves time for others.
const CALL_BUDGET: Duration = Duration::from_secs(2);
const VMS_PER_CALL: usize = 64;
const CALLS_AT_ONCE: usize = 64;
/// Each may need a handshake.
const MOST_CALLS: usize = 4096;

/// A VM that is refused is offered to so many more hosts, of the first few that take guests.
const OTHER_HOSTS: usize = 3;
const HOSTS_WEIGHED: usize = 64;
const MOST_OFFERED: usize = 256;

const MOST_DOUBTS: usize = 100;

/// A VM, and the host that is asked about it.
type Question = (GuestId, String);

#[derive(Default)]
pub struct Findings {
    pub blockers: Vec<Blocker>,
    pub doubts: Vec<String>,
    pub domains: Option<stillpoint_api::DomainCount>,
}

impl Controller {
    /// A daemon that has just started is heard before it has read its local folder. A plan would
    /// take that for a folder that is missing.
    pub(crate) async fn await_local_folders(&self) {
        const PATIENCE: Duration = Duration::from_secs(3);
        let is_reading = |host: &HostEntry| {
            host.is_up() && host.has_unread_folder() && host.problems().next().is_none()
        };
        let began = Instant::now();
        while began.elapsed() < PATIENCE && self.store.view().hosts.values().any(is_reading) {
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// `moves` may have stand-ins, about which nobody is asked.
    pub(crate) async fn inspect_moves(
        &self,
        order: &DrainRecord,
        moves: Vec<(GuestId, &String)>,
    ) -> Findings {
        let questions = questions(&self.store.view(), moves);
        let long_pauses = long_pauses(&self.store.view(), &questions);
        let (mut refused, mut unasked) = (BTreeMap::new(), BTreeMap::<_, usize>::new());
        let moving = Vec::from_iter(questions.iter().map(|(id, _)| *id));
        let (answers, of_sources, unguarded) = tokio::join!(
            biased;
            self.ask_destinations(questions),
            self.ask_sources(order),
            self.find_unguarded(moving),
        );
        for ((id, host), answer) in answers {
            match answer {
                Inspection::Unfit(cause) => _ = refused.insert(id, (host, cause)),
                Inspection::Unknown(cause) => *unasked.entry((host, cause)).or_default() += 1,
                Inspection::Fit(_) | Inspection::Resident(_) => {}
            }
        }
        let mut findings = self.try_elsewhere(order, refused).await;
        findings.doubts.extend(unasked.into_iter().map(|((host, cause), count)| {
            format!(
                "{host} has not checked the files of {count} of the VMs that it would get: {cause}"
            )
        }));
        findings.blockers.extend(of_sources.blockers);
        findings.doubts.extend(of_sources.doubts);
        findings.domains = of_sources.domains;
        findings.doubts.extend(long_pauses);
        findings.doubts.splice(..0, unguarded);
        if findings.doubts.len() > MOST_DOUBTS {
            let more = findings.doubts.split_off(MOST_DOUBTS).len();
            findings.doubts.push(format!("there are {more} more doubts about VMs"));
        }
        findings
    }

    /// For a rebalance, which tries no other host: why destinations would refuse their VMs.
    pub(crate) async fn refusals_of(&self, moves: Vec<(GuestId, &String)>) -> Vec<String> {
        let questions = questions(&self.store.view(), moves);
        let answers = self.ask_destinations(questions).await;
        let view = self.store.view();
        let refusal = |((id, host), answer)| match (view.guests.get(&id), answer) {
            (Some(guest), Inspection::Unfit(cause)) => {
                Some(format!("{host} would refuse {}: {cause}", guest.facts.name))
            }
            _ => None,
        };
        answers.into_iter().filter_map(refusal).collect()
    }

    /// Only those that take VMs are asked. One that is silent is a blocker already.
    async fn ask_sources(&self, order: &DrainRecord) -> Findings {
        let mut hosts = {
            let view = self.store.view();
            let hosts = order.hosts.iter().filter_map(|name| view.hosts.get(name));
            let asked = hosts.filter(|host| host.is_up() && host.qemu().is_some());
            Vec::from_iter(asked.filter_map(|host| Some((host.name.clone(), host.peer()?))))
        };
        let names = Vec::from_iter(hosts.iter().map(|(name, _)| name.clone()));
        let (mut findings, with_domains) = match &order.import {
            Some(terms) => Box::pin(self.foresee_imports(&names, terms)).await,
            None => Default::default(),
        };
        hosts.retain(|(name, _)| !with_domains.contains(name));
        let mut unasked = hosts.len();
        hosts.truncate(MOST_CALLS);
        let ask = |(host, peer): (String, Peer)| async move {
            (host, self.host_client(&peer, CALL_BUDGET).reboot_obstacle().await)
        };
        let calls = stream::iter(hosts).map(ask).buffer_unordered(CALLS_AT_ONCE);
        let answers: BTreeMap<_, _> = calls.take_until(sleep(ROUND)).collect().await;
        for (host, answer) in answers {
            let Ok(obstacle) = answer else { continue };
            unasked -= 1;
            let blocker = |reason| Blocker { guest: String::new(), host, reason };
            findings.blockers.extend(obstacle.map(blocker));
        }
        let doubt = || format!("{unasked} of the hosts have not said whether they run other QEMUs");
        findings.doubts.extend((unasked > 0).then(doubt));
        findings
    }

    /// Names the VMs that a supervisor of 0.6.0 still runs, and could harm. Only their hosts know.
    async fn find_unguarded(&self, moving: Vec<GuestId>) -> Option<String> {
        let at_risk = {
            let view = self.store.view();
            let at_risk = |id| {
                let guest = view.guests.get(&id)?;
                Vm::shown(&guest.facts.machine)
                    .filter(|vm| Release::OLDEST.lacks_guards_for(vm))?;
                Some((id, view.hosts.get(&guest.host).filter(|it| it.is_up())?.peer()?))
            };
            Vec::from_iter(moving.into_iter().filter_map(at_risk))
        };
        let ask = |(id, peer): (GuestId, Peer)| async move {
            self.host_client(&peer, CALL_BUDGET).show(id).await.ok()
        };
        let count = at_risk.len();
        let calls = stream::iter(at_risk).take(MOST_CALLS).map(ask).buffer_unordered(CALLS_AT_ONCE);
        let shown: Vec<_> = calls.take_until(sleep(ROUND)).collect().await;
        let is_unguarded = |guest: &&Guest| {
            guest.state != GuestState::Stopped
                && guest
                    .vm
                    .iter()
                    .any(|vm| Release::of_build(guest.build.as_deref()).lacks_guards_for(vm))
        };
        let names = shown.iter().flatten().filter(is_unguarded).map(|guest| &*guest.name);
        let names = Vec::from_iter(BTreeSet::from_iter(names));
        let named = names[..names.len().min(MOST_DOUBTS)].join(", ");
        let others =
            count - shown.iter().flatten().count() + names.len().saturating_sub(MOST_DOUBTS);
        let others =
            if others > 0 { format!(", and perhaps {others} more") } else { String::new() };
        let doubt = format!(
            "release 0.6.0 still runs {named}{others}. For each, {}",
            Release::WITHOUT_GUARDS
        );
        (!names.is_empty()).then_some(doubt)
    }

    /// As the real run would.
    async fn try_elsewhere(
        &self,
        order: &DrainRecord,
        refused: BTreeMap<GuestId, (String, String)>,
    ) -> Findings {
        let offer = |(id, (refuser, _)): (&GuestId, &(String, String))| {
            (*id, other_hosts(&self.store.view(), order, *id, refuser))
        };
        let mut offers = BTreeMap::from_iter(refused.iter().take(MOST_OFFERED).map(offer));
        let mut questions = Vec::new();
        for (id, (hosts, _)) in &offers {
            questions.extend(hosts.iter().map(|host| (*id, host.clone())));
        }
        let answers = self.ask_destinations(questions).await;

        let (view, mut findings) = (self.store.view(), Findings::default());
        for (id, (refuser, cause)) in refused {
            let Some(guest) = view.guests.get(&id) else { continue };
            let (name, (others, are_all)) =
                (&guest.facts.name, offers.remove(&id).unwrap_or_default());
            let may_take =
                |host: &&String| !matches!(answers[&(id, (*host).clone())], Inspection::Unfit(_));
            if let Some(other) = others.iter().find(may_take) {
                findings.doubts.push(format!(
                    "{name} needs room on another host, such as {other}, since {refuser} would \
                     refuse it: {cause}"
                ));
                continue;
            }
            if !are_all {
                findings.doubts.push(format!("a host that was not asked may take {name}"));
            }
            let refusers = [vec![refuser], others].concat().join(", ");
            let reason = format!("{refusers} would refuse it: {cause}");
            findings.blockers.push(Blocker {
                guest: name.clone(),
                host: guest.host.clone(),
                reason,
            });
        }
        findings
    }

    /// A destination that may have another edition of a disk is checked against the source.
    async fn ask_destinations(&self, questions: Vec<Question>) -> BTreeMap<Question, Inspection> {
        let deadline = Instant::now() + ROUND;
        let mut answers = self.inspect_on_hosts(questions, deadline - CALL_BUDGET / 2).await;
        let mut sources = BTreeMap::new();
        for ((id, _), answer) in &answers {
            let (view, Inspection::Fit(copies)) = (self.store.view(), answer) else { continue };
            let guest = view
                .guests
                .get(id)
                .filter(|it| !copies.is_empty() || LocalDisks::set_of(&it.facts.machine).is_some());
            sources.extend(guest.map(|it| (*id, it.host.clone())));
        }
        let sources = self.inspect_on_hosts(Vec::from_iter(sources), deadline).await;
        let sources = BTreeMap::from_iter(sources.into_iter().map(|((id, _), it)| (id, it)));
        for ((id, _), answer) in &mut answers {
            if let Inspection::Fit(copies) = answer
                && let Some(source) = sources.get(id)
            {
                *answer = compare(copies, source);
            }
        }
        answers
    }

    /// Every question gets an answer, if only `Unknown`.
    async fn inspect_on_hosts(
        &self,
        questions: Vec<Question>,
        deadline: Instant,
    ) -> BTreeMap<Question, Inspection> {
        let mut by_host = BTreeMap::<_, Vec<_>>::new();
        for (id, host) in BTreeSet::from_iter(questions) {
            by_host.entry(host).or_default().push(id);
        }
        let mut calls = Vec::new();
        for (host, guests) in &by_host {
            for guests in guests.chunks(VMS_PER_CALL) {
                let deadline = if calls.len() < MOST_CALLS { deadline } else { Instant::now() };
                calls.push(async move {
                    (host, guests, self.inspect_batch(host, guests, deadline).await)
                });
            }
        }
        let mut calls = stream::iter(calls).buffer_unordered(CALLS_AT_ONCE);
        let mut answers = BTreeMap::new();
        while let Some((host, guests, mut reply)) = calls.next().await {
            for id in guests {
                let answer = match &mut reply {
                    Ok(found) => found.remove(id).ok_or("its storage is slow, or hangs".into()),
                    Err(cause) => Err(cause.clone()),
                };
                answers.insert((*id, host.clone()), answer.unwrap_or_else(Inspection::Unknown));
            }
        }
        answers
    }

    async fn inspect_batch(
        &self,
        host: &str,
        guests: &[GuestId],
        deadline: Instant,
    ) -> Result<BTreeMap<GuestId, Inspection>, String> {
        let budget = deadline.saturating_duration_since(Instant::now()).min(CALL_BUDGET);
        if budget.is_zero() {
            return Err("the dry run had no time to ask".into());
        }
        let peer = self.peer_named(host).map_err(|problem| problem.detail)?;
        let guests = {
            let view = self.store.view();
            guests.iter().filter_map(|id| Some(view.guests.get(id)?.facts.clone())).collect()
        };
        let reply = self.host_client(&peer, budget).inspect(guests).await;
        reply.map(BTreeMap::from_iter).map_err(|problem| problem.detail)
    }
}

fn questions(view: &View, moves: Vec<(GuestId, &String)>) -> Vec<Question> {
    let is_vm_elsewhere = |(id, to): &(GuestId, &String)| {
        view.guests.get(id).is_some_and(|it| it.facts.machine.is_some() && it.host != **to)
    };
    moves.into_iter().filter(is_vm_elsewhere).map(|(id, to)| (id, to.clone())).collect()
}

/// The VMs whose final pause cannot rely on the log of their writes, by host and cause.
fn long_pauses(view: &View, questions: &[Question]) -> Vec<String> {
    let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
    for guest in questions.iter().filter_map(|(id, _)| view.guests.get(id)) {
        let offer = view.hosts.get(&guest.host).and_then(|host| host.qemu());
        let vm = Vm::shown(&guest.facts.machine).zip(offer);
        if let Some(cause) = vm.and_then(|(vm, offer)| offer.write_log.distrust_for(&vm)) {
            groups.entry((&guest.host, cause)).or_default().insert(&*guest.facts.name);
        }
    }
    let describe = |((host, cause), names): (_, BTreeSet<&str>)| {
        let names = Vec::from_iter(names).join(", ");
        format!(
            "on {host}, the final pause reads all the memory of {names}, and may need a higher \
             max_blackout: {cause}"
        )
    };
    groups.into_iter().map(describe).collect()
}

fn compare(copies: &BTreeMap<String, String>, source: &Inspection) -> Inspection {
    let open = match source {
        Inspection::Resident(open) => open,
        Inspection::Unfit(_) => return source.clone(),
        _ => return Inspection::Unknown("the source has not said which disks it has".into()),
    };
    match copies.iter().find(|(_, edition)| !open.contains(*edition)) {
        Some((path, _)) => {
            Inspection::Unfit(format!("{path} is not the file that the VM started with"))
        }
        None => Inspection::Fit(BTreeMap::new()),
    }
}

/// Some hosts that could have the guest instead, and whether there are no others.
fn other_hosts(
    view: &View,
    order: &DrainRecord,
    id: GuestId,
    refuser: &str,
) -> (Vec<String>, bool) {
    let Some(guest) = view.guests.get(&id) else { return Default::default() };
    let Ok(demand) = Demand::of(view, &guest.facts) else { return Default::default() };
    let could_have_it = |host: &&HostEntry| {
        let fits = demand.check(host);
        // A rollout's own hosts come back empty.
        let is_open = match order.hosts.contains(&host.name) {
            true => {
                order.rollout.is_some()
                    && matches!(fits, Ok(()) | Err(Breach::Memory | Breach::Vcpus))
            }
            false => fits.is_ok(),
        };
        is_open && host.name != refuser && host.name != guest.host && !order.avoid.matches(host)
    };
    let weighed = view.openings.iter().take(HOSTS_WEIGHED).map(|(.., name)| &view.hosts[name]);
    let mut able = weighed.filter(could_have_it).map(|host| host.name.clone());
    let some = able.by_ref().take(OTHER_HOSTS).collect();
    (some, view.openings.len() <= HOSTS_WEIGHED && able.next().is_none())
}
