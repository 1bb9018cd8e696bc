//! Keeps members from running side by side whose disks are from different branches of history. Raft
//! would take entries of equal term and index for the same, and splice the two logs.
//!
//! An etcd that has had no majority since its start answers no client. So the supervisors compare
//! their notes themselves: one that is about to start without a majority first listens on its peer
//! port, and the others call it there. See `journal/etcd-branches.md`.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::pending;
use std::io::{self, ErrorKind};
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use stillpoint_etcd::connection::{Connection, Route, answer_line};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::lineage::{Lineage, Past};
use crate::{Member, Plan, porch};

const ANSWER_TIME: Duration = Duration::from_secs(1);
const CALL_EVERY: Duration = Duration::from_millis(200);
/// For the call of a member whose etcd runs, and of one whose etcd may be just starting.
const RUNNER_TIME: Duration = Duration::from_secs(2);
const STARTER_TIME: Duration = Duration::from_millis(400);
const REMEMBERED_FOR: Duration = Duration::from_secs(10);
/// For a member to make way. One whose supervisor has not called may never.
const MAKING_WAY_TIME: Duration = Duration::from_secs(30);
const UNHEARD_MAKING_WAY_TIME: Duration = Duration::from_secs(7);
const MOST_CALLERS: usize = 64;

#[derive(Clone, Copy, Default, PartialEq)]
enum Stance {
    #[default]
    Looks,
    /// For enough members of its own branch.
    Waits,
    /// Its branch has a majority, so a member of another must stop.
    WantsWay,
    Runs,
}

const STANCES: [(Stance, &str); 4] = [
    (Stance::Looks, "looks"),
    (Stance::Waits, "waits"),
    (Stance::WantsWay, "wants-way"),
    (Stance::Runs, "runs"),
];

/// What a supervisor says of itself, in one line.
struct Word {
    stance: Stance,
    past: Past,
    name: String,
}

impl Word {
    fn own(plan: &Plan<'_>, stance: Stance) -> Self {
        Self { stance, past: plan.disk.past(), name: plan.me.name.clone() }
    }

    fn line(&self) -> String {
        let (_, stance) = STANCES.iter().find(|it| it.0 == self.stance).expect("all are listed");
        format!("supervisor {stance} {} {}\n", self.past, self.name)
    }

    fn parse(line: &str) -> Option<Self> {
        let mut words = line.strip_prefix("supervisor ")?.strip_suffix('\n')?.splitn(3, ' ');
        let (stance, past, name) = (words.next()?, words.next()?, words.next()?);
        let (stance, _) = *STANCES.iter().find(|it| it.1 == stance)?;
        Some(Self { stance, past: Past::parse(past)?, name: name.into() })
    }
}

enum Answer {
    Supervisor(Word),
    /// It takes the line for a bad request.
    Etcd,
    Refused,
    Nothing,
}

async fn call(plan: &Plan<'_>, member: &Member, own: &Word) -> Answer {
    let ask = async {
        Route::new(&member.peer_url, &plan.args.identity, None)?.swap_lines(&own.line()).await
    };
    let is_refusal = |error: &io::Error| error.kind() == ErrorKind::ConnectionRefused;
    match timeout(ANSWER_TIME, ask).await {
        Ok(Ok(line)) if line.starts_with("HTTP/") => Answer::Etcd,
        Ok(Ok(line)) => Word::parse(&line).map_or(Answer::Nothing, Answer::Supervisor),
        Ok(Err(error)) if error.downcast_ref().is_some_and(is_refusal) => Answer::Refused,
        _ => Answer::Nothing,
    }
}

/// For a member whose etcd runs. Returns when a majority of another branch waits for it to stop.
pub(crate) async fn until_in_the_way(plan: &Plan<'_>, lacks_majority: &AtomicBool) {
    let keep_calling = async |member: &Member| loop {
        if lacks_majority.load(Relaxed) {
            let own = Word::own(plan, Stance::Runs);
            if let Answer::Supervisor(other) = call(plan, member, &own).await
                && other.stance == Stance::WantsWay
                && other.past.has_parted_from(&own.past)
            {
                return;
            }
        }
        sleep(CALL_EVERY).await;
    };
    if FuturesUnordered::from_iter(plan.others().map(keep_calling)).next().await.is_none() {
        pending().await
    }
}

/// The side of a member that has yet to start.
#[derive(Default)]
pub(crate) struct Comparison {
    begun: Notify,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    stance: Stance,
    wants_way_since: Option<Instant>,
    /// Each member's last, by its name.
    words: BTreeMap<String, (Word, Instant)>,
}

impl Comparison {
    /// Answers the others from the first look on. Drop it before etcd needs the port.
    pub async fn listen(&self, plan: &Plan<'_>) -> Infallible {
        self.begun.notified().await;
        let port = loop {
            match TcpListener::bind(plan.args.peer_listen).await {
                Ok(port) => break port,
                Err(_) => sleep(CALL_EVERY).await,
            }
        };
        let mut callers = FuturesUnordered::new();
        loop {
            tokio::select! {
                accepted = port.accept(), if callers.len() < MOST_CALLERS => match accepted {
                    Ok((caller, _)) => callers.push(timeout(RUNNER_TIME, self.answer(plan, caller))),
                    Err(_) => sleep(CALL_EVERY).await,
                },
                Some(_) = callers.next() => {}
            }
        }
    }

    async fn answer(&self, plan: &Plan<'_>, caller: TcpStream) -> Result<()> {
        let stance = self.state.lock().unwrap().stance;
        // A supervisor of an earlier release only listens.
        if stance != Stance::Looks && porch::tell_if_it_listens(&caller).await {
            return Ok(());
        }
        let reply = |line: &str| {
            self.hear(Word::parse(line).context("it is etcd")?);
            Ok(Word::own(plan, stance).line())
        };
        answer_line(&plan.args.identity, caller, reply).await
    }

    fn hear(&self, word: Word) {
        self.state.lock().unwrap().words.insert(word.name.clone(), (word, Instant::now()));
    }

    /// Whether the member may start without a majority. The `stalled` ones answer clients.
    pub async fn allows_start(&self, plan: &Plan<'_>, stalled: &[Connection]) -> bool {
        self.begun.notify_one();
        let read = async |member: &Member| {
            let connection = stalled.iter().find(|it| it.url == member.client_url)?;
            Lineage::read_applied(connection).await.ok().map(|it| it.past())
        };
        let stores = join_all(plan.others().map(read)).await;
        let answers = self.call_all(plan, &stores).await;

        let (own, state) = (plan.disk.past(), &mut *self.state.lock().unwrap());
        let (mut strangers, mut agreeing, mut patience) = (0, 1, None);
        for ((member, store), answer) in plan.others().zip(&stores).zip(&answers) {
            let word = state.words.get(&member.name);
            let past = store.as_ref().or(word.map(|(word, _)| &word.past));
            let is_there = matches!(answer, Answer::Supervisor(_) | Answer::Etcd);
            if !past.is_some_and(|past| past.has_parted_from(&own)) {
                agreeing += usize::from(is_there);
                continue;
            }
            strangers += 1;
            let may_run = match answer {
                Answer::Supervisor(_) => false,
                Answer::Refused => word.is_some_and(|(word, heard)| {
                    word.stance == Stance::Runs && heard.elapsed() < ANSWER_TIME
                }),
                Answer::Etcd | Answer::Nothing => true,
            };
            let time = word.map_or(UNHEARD_MAKING_WAY_TIME, |_| MAKING_WAY_TIME);
            patience = patience.max(may_run.then_some(time));
        }
        if strangers > 0 && !plan.is_majority(agreeing) {
            (state.stance, state.wants_way_since) = (Stance::Waits, None);
            return false;
        }
        let Some(patience) = patience else { return true };
        state.stance = Stance::WantsWay;
        state.wants_way_since.get_or_insert_with(Instant::now).elapsed() > patience
    }

    /// Returns once each other member is known, or has had the time to call.
    async fn call_all(&self, plan: &Plan<'_>, stores: &[Option<Past>]) -> Vec<Answer> {
        let began = Instant::now();
        self.state.lock().unwrap().words.retain(|_, (_, heard)| heard.elapsed() < REMEMBERED_FOR);
        let ask = async |(member, store): (&Member, &Option<Past>)| loop {
            let own = Word::own(plan, self.state.lock().unwrap().stance);
            let answer = call(plan, member, &own).await;
            if let Answer::Supervisor(word) = &answer {
                self.hear(Word { past: word.past.clone(), name: member.name.clone(), ..*word });
            }
            let time = if matches!(answer, Answer::Etcd) { RUNNER_TIME } else { STARTER_TIME };
            let is_heard = self.state.lock().unwrap().words.contains_key(&member.name);
            if is_heard || store.is_some() || began.elapsed() > time {
                return answer;
            }
            sleep(CALL_EVERY / 2).await;
        };
        join_all(plan.others().zip(stores).map(ask)).await
    }
}
