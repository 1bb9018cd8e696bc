//! Watches a running member: promotes it, and finds out whether its disk is of any use.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use futures_util::future::join_all;
use stillpoint_etcd::compare::{self, Depth};
use stillpoint_etcd::connection::Connection;
use stillpoint_etcd::proto::*;
use stillpoint_etcd::trust::{self, Doubt};
use tokio::time::{Instant, sleep, timeout};

use crate::disk::Note;
use crate::jam::Jam;
use crate::lineage::Lineage;
use crate::others::{Majority, Others};
use crate::scrub::Scrub;
use crate::{History, Plan, Reporter};

const ANSWER_TIME: Duration = Duration::from_secs(2);
/// While it does not vote yet.
const HURRY: Duration = Duration::from_millis(50);
const CHECK_EVERY: Duration = Duration::from_secs(1);
/// While it serves the same store as the others, the rest between two checks doubles from the first
/// to the longest. Each check makes a connection to every member.
const FIRST_REST: Duration = Duration::from_millis(250);
const LONGEST_REST: Duration = Duration::from_secs(5);
/// Stores are hashed at the 1st, 2nd, 4th check and so on, and then once in this many.
const CHECKS_FOR_A_HASH: u32 = 256;
/// A member that refuses the leader's entries writes nothing. One that is only slow does.
const STUCK_TIME: Duration = Duration::from_secs(10);
const CATCH_UP_TIME: Duration = Duration::from_secs(5);

/// Why a running member must stop.
pub(crate) enum Finding {
    NotListed,
    AnotherStore,
    Stuck,
    /// No majority serves, although enough of the others run.
    Jammed,
    /// A majority would run, if this member did not turn them away.
    Outnumbered,
}

/// A connection to this member, if it serves a linearizable read. A learner serves none.
async fn ask_own(plan: &Plan<'_>) -> Option<(Connection, Lineage)> {
    let ask = async {
        let connection = plan.own_route()?.connect().await?;
        let lineage = Lineage::read(&connection).await?;
        anyhow::Ok((connection, lineage))
    };
    timeout(ANSWER_TIME, ask).await.ok()?.ok()
}

/// Returns once the member serves, and has told the controllers of any `doubt`.
pub(crate) async fn first_service(plan: &Plan<'_>, doubt: Option<Doubt>, was_lone_founder: bool) {
    let serves = async || {
        let (connection, lineage) = ask_own(plan).await?;
        // It may then have voted in the seat of a machine whose disk it does not have.
        let came_late = was_lone_founder && lineage.has_outlived_a_leader();
        let doubt = doubt.max(came_late.then_some(Doubt::Election));
        if let Some(doubt) = doubt {
            let cast = trust::cast_doubt(&connection, doubt, lineage.header.raft_term);
            timeout(ANSWER_TIME, cast).await.ok()?.ok()?;
        }
        if was_lone_founder && lineage.birth.is_empty() {
            timeout(ANSWER_TIME, trust::note_birth(&connection)).await.ok()?.ok()?;
        }
        Lineage::read(&connection).await.ok()
    };
    loop {
        if let Some(lineage) = serves().await {
            let noted = plan.note_history(History::Served).and_then(|()| note(plan, &lineage));
            noted.unwrap_or_else(|error| tracing::warn!("{error:#}"));
            return tracing::info!("this member votes and serves");
        }
        sleep(HURRY).await;
    }
}

fn note(plan: &Plan<'_>, lineage: &Lineage) -> Result<()> {
    let Header { member_id: id, raft_term: term, .. } = lineage.header;
    let note = Note { id, term, point: lineage.tip() };
    plan.disk.write_lineage(lineage)?;
    if plan.disk.note() == Some(note) { Ok(()) } else { plan.disk.write_note(note) }
}

pub(crate) async fn watch(plan: &Plan<'_>, mut jam: Jam, lacks_majority: &AtomicBool) -> Finding {
    let (mut comparisons, mut stillness, mut reporter) = (0u32, None, Reporter::default());
    let (mut pause, mut next_rest) = (HURRY, FIRST_REST);
    let (began, mut scrub) = (Instant::now(), Scrub::default());
    loop {
        sleep(std::mem::replace(&mut pause, CHECK_EVERY)).await;
        let (own, others) = tokio::join!(ask_own(plan), Others::ask(plan));
        if let Some((_, lineage)) = &own {
            note(plan, lineage).unwrap_or_else(|error| reporter.say(format_args!("{error:#}")));
        }
        let (was_still, rest) = (stillness.take(), std::mem::replace(&mut next_rest, FIRST_REST));
        if let Others::Short { up, serving, .. } = others
            && !plan.is_majority(serving + usize::from(own.is_some()))
        {
            lacks_majority.store(true, Relaxed);
            if jam.is_own_turn(plan).await {
                return Finding::Jammed;
            }
            if !plan.is_majority(up) && jam.is_outnumbered(plan).await {
                return Finding::Outnumbered;
            }
            continue;
        }
        lacks_majority.store(false, Relaxed);
        jam.end();
        let Others::Serving(others) = others else { continue };
        match (others.seat_of(plan), own) {
            (None, _) => return Finding::NotListed,
            // One that has not applied the log by now may be stuck, as a voter may.
            (Some(me), _)
                if me.is_learner
                    && (!me.client_urls.is_empty() || began.elapsed() < CATCH_UP_TIME) =>
            {
                pause = HURRY;
                // It publishes these once it has applied the log, and the leader checks that too.
                if !me.client_urls.is_empty()
                    && let Err(error) = others.change(PromoteMember { id: me.id }).await
                {
                    reporter.say(format_args!("waiting to be promoted: {error:#}"));
                }
            }
            (Some(me), Some((own, lineage))) if !me.is_learner => {
                comparisons = comparisons.wrapping_add(1);
                let is_due = comparisons.is_power_of_two() || comparisons % CHECKS_FOR_A_HASH == 0;
                let depth = if is_due { Depth::Hashes(&[]) } else { Depth::Revisions };
                let is_disowned = matches!(others.disown(lineage.tip()).await, Ok(true));
                if is_disowned
                    || holds_another_store(&own, &others, depth).await
                    || scrub.finds_rot(&own, &others, lineage.header.revision).await
                {
                    return Finding::AnotherStore;
                }
                if timeout(rest, others.until_disturbed()).await.is_err() {
                    next_rest = LONGEST_REST.min(rest * 2);
                }
                pause = Duration::ZERO;
            }
            (Some(me), _) => {
                stillness = Stillness::observe(plan, me, &others, was_still).await;
                if stillness.as_ref().is_some_and(|still| still.since.elapsed() > STUCK_TIME) {
                    return Finding::Stuck;
                }
            }
        }
    }
}

async fn holds_another_store(own: &Connection, others: &Majority, depth: Depth<'_>) -> bool {
    let theirs = others.voters.iter().map(|voter| &voter.connection);
    let tallies = compare::tally(&[own].into_iter().chain(theirs).collect::<Vec<_>>(), depth).await;
    tallies[0].is_some_and(|tally| others.outnumber_the_rest(tally.against))
}

/// A member that neither serves nor writes, although it runs and can talk to a majority that serves.
struct Stillness {
    since: Instant,
    last_written: Option<SystemTime>,
}

impl Stillness {
    async fn observe(
        plan: &Plan<'_>,
        me: &Member,
        others: &Majority,
        earlier: Option<Self>,
    ) -> Option<Self> {
        let serves = |member: &&Member| others.voters.iter().any(|voter| voter.id() == member.id);
        let peers = others.members.iter().filter(serves).chain([me]);
        let reached = join_all(peers.map(|member| plan.reaches(&member.peer_urls))).await;
        let hears_leader = others.voters.iter().any(|voter| voter.is_leader());
        let last_written = plan.disk.last_written();
        let unchanged = earlier.filter(|earlier| earlier.last_written == last_written);
        (hears_leader && !reached.contains(&false))
            .then(|| unchanged.unwrap_or(Self { since: Instant::now(), last_written }))
    }
}
