//! Decides how a member starts, and has the others take it back: under a new term, or as a learner.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use stillpoint_etcd::layout::{replaced, replaced_key};
use stillpoint_etcd::proto::*;
use tokio::time::{Instant, sleep, timeout};

use crate::branches::Comparison;
use crate::disk::Predecessor;
use crate::launch::Bootstrap;
use crate::lineage::Lineage;
use crate::others::{Majority, Others};
use crate::space::out_of_space;
use crate::version::Version;
use crate::{History, Plan, Reporter, porch};

const RETRY_AFTER: Duration = Duration::from_millis(200);
/// How long members that are up get to elect a leader, before they count as needing this one.
const ELECTION_TIME: Duration = Duration::from_secs(4);
/// For a learner that has just been added to open its port.
const SECOND_LOOK: Duration = Duration::from_secs(3);
/// After this long without a packet from the others, a member says so.
const REACH_TIME: Duration = Duration::from_secs(5);

pub(crate) enum Start {
    /// With an empty disk, in a seat that the others have kept for it.
    Founder,
    /// With an empty disk, and nobody to say whether another machine has had its seat.
    LoneFounder,
    /// From its disk, on which nothing rests that it may have forgotten.
    Follower,
    /// From its disk, which may be an old copy, since the others cannot serve without it.
    Needed,
    /// With an empty disk, among these members.
    Learner(Vec<String>),
}

impl Start {
    pub fn bootstrap(self, plan: &Plan<'_>) -> Bootstrap {
        let listed = plan.args.members.iter().map(|it| format!("{}={}", it.name, it.peer_url));
        match self {
            Self::Founder | Self::LoneFounder => Bootstrap::Found(listed.collect()),
            Self::Follower | Self::Needed => Bootstrap::Join(listed.collect()),
            Self::Learner(members) => Bootstrap::Join(members),
        }
    }
}

/// Returns when the member may start. `fault` is what its disk has been shown to have.
pub(crate) async fn admit(plan: &Plan<'_>, version: Version, fault: Option<&str>) -> Result<Start> {
    let comparison = Comparison::default();
    tokio::select! {
        biased;
        never = comparison.listen(plan) => match never {},
        start = wait_to_start(plan, version, fault, &comparison) => start,
    }
}

async fn wait_to_start(
    plan: &Plan<'_>,
    version: Version,
    fault: Option<&str>,
    comparison: &Comparison,
) -> Result<Start> {
    let (mut asked_since, mut reporter) = (Instant::now(), Reporter::default());
    let mut is_in_touch = false;
    loop {
        let has_log = plan.disk.has_log()?;
        let is_new = !has_log && plan.history()? == History::NeverRan;
        match Others::ask(plan).await {
            Others::Serving(others) => {
                let seat = others.seat_of(plan);
                // A member gets its client URLs by running.
                if is_new && seat.is_some_and(|me| me.client_urls.is_empty() && !me.is_learner) {
                    return Ok(Start::Founder);
                }
                let admitted = match unfitness(plan, &others, has_log).await.map(|it| it.or(fault)) {
                    Err(error) => Err(error),
                    Ok(None) => begin_new_term(&others).await.map(|()| Start::Follower),
                    Ok(Some(reason)) => {
                        match lists_predecessor(plan, &others).await {
                            Err(error) => Err(error),
                            Ok(was_restored) => {
                                check_may_join(plan, version, &others, was_restored)?;
                                reporter.say(format_args!("rejoining as a learner: {reason}"));
                                // First, or after a power cut it would found a cluster of its own.
                                plan.note_history(History::Ran)?;
                                become_learner(plan, &others).await.map(Start::Learner)
                            }
                        }
                    }
                };
                match admitted {
                    Ok(start) => return Ok(start),
                    Err(error) => reporter.say(format_args!("waiting to rejoin: {error:#}")),
                }
                asked_since = Instant::now();
            }
            Others::Short { up, .. } if plan.is_majority(up) && asked_since.elapsed() < ELECTION_TIME => {}
            // No member serves without a majority, and this one is not part of it.
            Others::Short { serving: 1.., .. } => {
                reporter.say(format_args!("the others serve, but too few of them answer this one"));
                asked_since = Instant::now();
            }
            Others::Short { up, .. } if (has_log || is_new) && !is_in_touch && !plan.is_majority(up + 1) => {
                is_in_touch = timeout(REACH_TIME, porch::until_in_touch(plan)).await.is_ok();
                if !is_in_touch {
                    reporter.say(format_args!("waiting for the network: too few members' machines answer"));
                }
                // They are asked again, since the network may have come only now.
                asked_since = Instant::now();
                continue;
            }
            Others::Short { stalled, .. } if has_log => {
                if comparison.allows_start(plan, &stalled).await {
                    return Ok(Start::Needed);
                }
                reporter.say(format_args!(
                    "waiting, since a restore has left this disk and another member's with different \
                     histories; start all members, and those in the minority will rejoin. If no \
                     majority agrees, begin an empty ledger"
                ));
            }
            // etcd itself refuses if another member tells it that this one has run before.
            _ if is_new => return Ok(Start::LoneFounder),
            _ => reporter.say(format_args!(
                "waiting for a majority of the others, since this member has lost its disk; to begin \
                 an empty ledger instead, delete {} and the data folder on every member",
                plan.formed_file().display()
            )),
        }
        sleep(RETRY_AFTER).await;
    }
}

/// Why the member cannot start from its disk beside these others, as far as that shows beforehand.
async fn unfitness(
    plan: &Plan<'_>,
    others: &Majority,
    has_log: bool,
) -> Result<Option<&'static str>> {
    Ok(match (others.seat_of(plan), plan.disk.note()) {
        (None, _) => Some("the others do not list this member"),
        _ if !has_log => Some("its disk is empty"),
        (Some(me), Some(note)) if note.id != me.id => Some("its disk is from another membership"),
        // It could unseat their leader, or acknowledge entries that it skips.
        _ if is_ahead(plan, others).await? => Some("the others were restored from before its disk"),
        _ => None,
    })
}

/// Whether the member has served at a term or a point that the others have never reached.
async fn is_ahead(plan: &Plan<'_>, others: &Majority) -> Result<bool> {
    let Some(note) = plan.disk.note() else { return Ok(false) };
    Ok(note.term > others.term() || others.disown(note.point).await?)
}

/// Has the others elect a leader, and commit in its term, while this member is down. Every entry
/// that it may have forgotten is then on a majority without it, and its old votes and
/// acknowledgements are void, so an old disk is no worse than one that has missed messages.
async fn begin_new_term(others: &Majority) -> Result<()> {
    let leader = others.voters.iter().find(|voter| voter.is_leader());
    let leader = leader.context("their leader does not answer")?;
    // The only voter has every entry by itself.
    let Some(heir) = others.voters.iter().find(|voter| !voter.is_leader()) else { return Ok(()) };
    leader.change(MoveLeader { target_id: heir.id() }).await?;
    // A leader serves a linearizable read only once it has committed in its own term.
    let term = heir.change(linearizable_read()).await?.header.raft_term;
    ensure!(term > leader.status.raft_term, "the leader has not changed");
    Ok(())
}

/// The member at an address that this one's config file does not have, if the cluster is full
/// without this one or the name is the same.
fn rival<'m>(plan: &Plan<'_>, others: &'m Majority) -> Option<&'m Member> {
    let is_listed = |url: &String| plan.args.members.iter().any(|it| it.peer_url == *url);
    let mut strangers = others.members.iter().filter(|it| !it.peer_urls.iter().any(is_listed));
    let is_full = others.members.len() >= plan.args.members.len();
    let namesake = strangers.clone().find(|member| member.name == plan.me.name);
    namesake.or(strangers.next().filter(|_| is_full)).filter(|_| others.seat_of(plan).is_none())
}

/// Whether the rival is one that had the seat before this member, in copies from before it came. Being
/// ahead is not enough: a replaced member is ahead of a ledger that was begun anew.
async fn lists_predecessor(plan: &Plan<'_>, others: &Majority) -> Result<bool> {
    let Some(rival) = rival(plan, others) else { return Ok(false) };
    let birth = Lineage::read(&others.voters[0].connection).await?.birth;
    if !birth.is_empty() && birth != plan.disk.birth() {
        return Ok(false);
    }
    for old in plan.disk.predecessors() {
        // A machine gets a new id each time it rejoins.
        let is_the_same = old.id == rival.id
            || old.peer_urls == rival.peer_urls
                && (old.term > others.term() || others.disown(old.point).await?);
        if is_the_same {
            return is_ahead(plan, others).await;
        }
    }
    Ok(false)
}

/// In the ledger too, since the others may be restored from before an earlier replacement.
async fn note_predecessor(plan: &Plan<'_>, others: &Majority, old: &Member) -> Result<()> {
    let point = Lineage::read(&others.voters[0].connection).await?.tip();
    let old =
        Predecessor { id: old.id, peer_urls: old.peer_urls.clone(), term: others.term(), point };
    let put = Operation::put(replaced_key(old.id), old.line().into_bytes());
    // A space alarm may end only with the old member's removal. Some versions of etcd let a nested
    // write through it; under the others, this disk alone has the note.
    let written = others.change(Txn::of(vec![Operation::nested(Txn::of(vec![put]))])).await;
    let full = others.voters.iter().map(|voter| out_of_space(&voter.connection, &voter.status));
    if written.is_err() && join_all(full).await.concat().is_empty() {
        written?;
    }
    let reply = others.change(Txn::of(vec![Operation::range(replaced())])).await?;
    let stored = reply.responses.into_iter().flat_map(|response| response.range.kvs);
    let parse = |it: KeyValue| Predecessor::parse(str::from_utf8(&it.value).ok()?);
    plan.disk.add_predecessors(stored.filter_map(parse).chain([old]))
}

/// No waiting mends these.
fn check_may_join(
    plan: &Plan<'_>,
    version: Version,
    others: &Majority,
    was_restored: bool,
) -> Result<()> {
    let versions = others.voters.iter().filter_map(|voter| Version::parse(&voter.status.version));
    versions.min().map_or(Ok(()), |oldest| version.check_can_join(oldest))?;
    match rival(plan, others) {
        Some(successor) if !was_restored && plan.history()? == History::Served => {
            // A ledger that is begun anew gives an address the same id again.
            plan.disk.forget_predecessors()?;
            bail!(
                "this member has been replaced by the one at {}; if that one is gone for good, \
                 delete {} to take its seat",
                successor.peer_urls.join(", "),
                plan.formed_file().display()
            )
        }
        _ => Ok(()),
    }
}

/// Returns the members, as etcd wants them for its first start.
async fn become_learner(plan: &Plan<'_>, others: &Majority) -> Result<Vec<String>> {
    let (seat, predecessor) = (others.seat_of(plan), rival(plan, others));
    if let Some(predecessor) = predecessor {
        let at = predecessor.peer_urls.join(", ");
        ensure!(
            !plan.reaches(&predecessor.peer_urls).await,
            "stop the member at {at}, which this one replaces"
        );
        tracing::warn!("replacing the member at {at}");
        note_predecessor(plan, others, predecessor).await?;
    }
    // etcd has room for one learner. Wait for it, unless its machine has gone.
    let is_another = |member: &&Member| ![seat, predecessor].contains(&Some(member));
    if let Some(learner) = others.members.iter().filter(is_another).find(|it| it.is_learner) {
        for wait in [Duration::ZERO, SECOND_LOOK] {
            sleep(wait).await;
            ensure!(!plan.reaches(&learner.peer_urls).await, "another member is catching up");
        }
        others.change(RemoveMember { id: learner.id }).await?;
    }
    // The others are a majority with this seat, so they are one without it.
    if let Some(old) = seat.or(predecessor) {
        others.change(RemoveMember { id: old.id }).await?;
    }
    // Only now: until its removal, the others may still have needed this disk.
    plan.disk.clear(seat.is_some_and(|me| me.is_learner))?;
    let me = plan.me;
    let request = AddMember { peer_urls: vec![me.peer_url.clone()], is_learner: true };
    let mut members = Vec::new();
    for Member { id, peer_urls, .. } in others.change(request).await?.members {
        // Names need only differ, and a member that has not run yet has none.
        let name =
            if peer_urls.contains(&me.peer_url) { me.name.clone() } else { format!("{id:x}") };
        members.extend(peer_urls.iter().map(|url| format!("{name}={url}")));
    }
    Ok(members)
}
