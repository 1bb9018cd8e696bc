//! Takes the lead from a member that is much slower than another.
//!
//! Every request waits for the leader's disk, and etcd keeps a leader as long as it sends heartbeats.
//! Requests are then slow through every member, so each is timed by itself: its answers, and its syncs
//! by its own metrics. Nothing is asked while requests are quick.

use std::sync::Mutex;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::connection::{Connection, Route};
use crate::proto::{MoveLeader, Status, StatusReply};
use crate::session::Session;

/// A request that takes this long has the members timed.
const SLOW_REQUEST: Duration = Duration::from_millis(100);
const TIMING: Duration = Duration::from_millis(700);
const ASK_EVERY: Duration = Duration::from_millis(100);
const ANSWER_TIME: Duration = Duration::from_secs(2);

/// A leader is replaced if it is slower than this, and so many times slower than its heir.
const HARMLESS: Duration = Duration::from_millis(50);
const TIMES_SLOWER: u32 = 5;
const PLAINLY_SLOWER: u32 = 25;

/// The rest after a timing doubles, since a ledger that is only busy stays slow. It grows further
/// after a change of leader, which fails the requests in flight, in case the load follows the lead.
const FIRST_REST: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(4);
const LONGEST_TENURE: Duration = Duration::from_secs(256);
/// Quick requests for this long start the rests afresh.
const CALM: Duration = Duration::from_secs(30);

/// How long a finding explains a wait.
const FINDING_LASTS: Duration = Duration::from_secs(10);

const SYNCS: &str = "etcd_disk_wal_fsync_duration_seconds";

#[derive(Default)]
pub(crate) struct Leadership {
    was_slow: Notify,
    finding: Mutex<Option<(Instant, String)>>,
}

struct Timed {
    connection: Connection,
    status: StatusReply,
    /// The median.
    answer: Duration,
    /// The mean, or zero if it does not say.
    sync: Duration,
}

impl Timed {
    fn url(&self) -> &str {
        &self.connection.url
    }

    fn delay(&self) -> Duration {
        self.answer + self.sync
    }

    fn leads(&self) -> bool {
        self.status.leader == self.status.header.member_id
    }
}

impl Leadership {
    pub fn note_request(&self, took: Duration) {
        if took >= SLOW_REQUEST {
            self.was_slow.notify_waiters();
        }
    }

    /// What was lately found to be slow.
    pub fn finding(&self) -> Option<String> {
        let (found, what) = self.finding.lock().ok()?.clone()?;
        (found.elapsed() < FINDING_LASTS).then_some(what)
    }

    /// Runs for ever.
    pub async fn attend(&self, session: &Session, routes: &[Route]) {
        let (mut rest, mut tenure) = (FIRST_REST, LONGEST_REST);
        loop {
            if timeout(CALM, self.was_slow.notified()).await.is_err() {
                (rest, tenure) = (FIRST_REST, LONGEST_REST);
                continue;
            }
            if self.relieve_leader(session, routes).await.is_some() {
                sleep(tenure).await;
                (rest, tenure) = (FIRST_REST, LONGEST_TENURE.min(tenure * 2));
            } else {
                sleep(rest).await;
                rest = LONGEST_REST.min(rest * 2);
            }
        }
    }

    /// Some if it has asked the leader to hand over. Two timings in a row must call for that, since on
    /// busy machines any member is slow now and then, unless the first leaves no doubt.
    async fn relieve_leader(&self, session: &Session, routes: &[Route]) -> Option<()> {
        let (leader, mut heirs) = self.find_heirs(routes).await?;
        let is_plain =
            |heir: &Timed| heir.delay().max(HARMLESS / 4) * PLAINLY_SLOWER < leader.delay();
        if !heirs.iter().any(is_plain) {
            let (again, still) = self.find_heirs(routes).await?;
            (again.status.raft_term == leader.status.raft_term).then_some(())?;
            heirs.retain(|heir| still.iter().any(|it| it.url() == heir.url()));
        }
        let seats = session.seats();
        heirs.retain(|heir| seats.iter().any(|seat| seat.connection.url == heir.url()));
        let heir = heirs.iter().min_by_key(|heir| heir.delay())?;
        tracing::warn!("{}: handing the lead to {}", self.finding()?, heir.url());
        let request = MoveLeader { target_id: heir.status.header.member_id };
        // It fails if another controller was first.
        let _ = timeout(ANSWER_TIME, leader.connection.call(request)).await;
        Some(())
    }

    /// A slow leader and the members that are much quicker, if there are any.
    async fn find_heirs(&self, routes: &[Route]) -> Option<(Timed, Vec<Timed>)> {
        let mut members =
            Vec::from_iter(join_all(routes.iter().map(time)).await.into_iter().flatten());
        members.sort_by_key(|it| (it.status.raft_term, it.leads()));
        let leader = members.pop().filter(|it| it.leads() && it.delay() > HARMLESS)?;
        let finding = format!(
            "etcd's leader, {}, takes {} ms to answer and {} ms to sync its disk",
            leader.url(),
            leader.answer.as_millis(),
            leader.sync.as_millis()
        );
        *self.finding.lock().ok()? = Some((Instant::now(), finding));
        members.retain(|it| it.delay() * TIMES_SLOWER < leader.delay());
        (!members.is_empty()).then_some((leader, members))
    }
}

/// On a connection of its own, on which nothing queues. None if it fails, or sees an election.
async fn time(route: &Route) -> Option<Timed> {
    let answers = async {
        let connection = route.connect().await.ok()?;
        let (began, mut answers) = (Instant::now(), Vec::new());
        while began.elapsed() < TIMING {
            let asked = Instant::now();
            let status = timeout(ANSWER_TIME, connection.call(Status {})).await.ok()?.ok()?;
            answers.push((asked.elapsed(), status));
            sleep(ASK_EVERY).await;
        }
        let term = answers.first()?.1.raft_term;
        answers.last().filter(|(_, status)| status.raft_term == term)?;
        answers.sort_by_key(|(took, _)| *took);
        Some((connection, answers.swap_remove(answers.len() / 2)))
    };
    let syncs = async {
        let read = async || syncs_in(&route.metrics().await.ok()?);
        let (before, ()) = tokio::join!(read(), sleep(TIMING));
        let (before, after) = (before?, read().await?);
        Duration::try_from_secs_f64((after.0 - before.0) / (after.1 - before.1)).ok()
    };
    let (answers, sync) = tokio::join!(answers, syncs);
    let (connection, (answer, status)) = answers?;
    Some(Timed { connection, status, answer, sync: sync.unwrap_or_default() })
}

/// The seconds that a member has spent on syncs of its log, and their number.
fn syncs_in(metrics: &str) -> Option<(f64, f64)> {
    let mut series = metrics.lines().filter_map(|line| line.strip_prefix(SYNCS)?.split_once(' '));
    let mut value = |name| series.find(|(suffix, _)| *suffix == name)?.1.parse().ok();
    Some((value("_sum")?, value("_count")?))
}
