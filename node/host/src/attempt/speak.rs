//! Says this host's word to the other host and to the controllers, and answers theirs.

use std::future::pending;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::FutureExt;
use stillpoint_api::{Code, Problem, Progress, Result};
use stillpoint_handoff::part::{self as rules, Condition};
use stillpoint_handoff::{AttemptId, Mark, Side, Word};
use stillpoint_protocol::{Attempt, Peer, PeerClient, Report, Statement, spawn};
use stillpoint_transfer::TransferError;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Part;
use super::trace::Trace;
use crate::Host;

const PEER_BUDGET: Duration = Duration::from_millis(700);
/// The time that an answer takes is added to the blackout, so a slow one is asked for again.
const DATING_TRIES: u32 = 3;

/// The page stream is the quick way between the hosts. The others are tried if it takes this long.
const ASK_AFTER: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

/// An ordinary copy has started long before this.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// An ordinary part ends sooner, and costs the ledger one write.
const REPORT_AFTER: Duration = Duration::from_millis(50);

/// A ledger that has settled an attempt may trim its record, and its deleted guest's, after a minute.
/// A later report would bring both back, so it is sent only if the ledger still waits for it.
const REPORT_FOR: Duration = Duration::from_secs(45);

/// What a question asks of a part. Each includes those before it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Demand {
    Word,
    CallOff,
    Pledge,
}

async fn keep_asking<F: Future<Output = ()>>(ask: impl Fn() -> F) {
    keep_asking_until(|| ask().map(|()| None)).await
}

/// Calls `ask` less and less often, until it gives something.
pub(super) async fn keep_asking_until<T, F: Future<Output = Option<T>>>(ask: impl Fn() -> F) -> T {
    let mut pause = ASK_AFTER / 2;
    loop {
        if let Some(answer) = ask().await {
            return answer;
        }
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}

impl Host {
    /// Asks the other host for as long as this one waits for it.
    pub(super) async fn ask_peer_in_doubt(&self, part: &Part) {
        let is_in_doubt = |part: &Part| {
            rules::Part::depends_on_peer(part.mark()) && part.condition() != Condition::Gone
        };
        part.until_marked(|mark| mark != Mark::NoTrace || part.condition() == Condition::Gone)
            .await;
        if is_in_doubt(part) {
            self.ask_peer_until(part, |part| !is_in_doubt(part)).await;
        }
    }

    /// Only the answer to a new question cannot have lain unread.
    pub(super) async fn ask_when_it_ran(&self, part: &Part) {
        if part.peer().is_none_or(|word| word.mark != Mark::Ran) || part.blackout.lock().is_none() {
            return;
        }
        let ask = async {
            let Some(peer) = &part.trace.label.peer else { return };
            for _ in 0..DATING_TRIES {
                let asked = Instant::now();
                if let Ok(Report { statement, .. }) = self.swap_words(part, peer).await {
                    part.hear(statement.word, statement.running_for);
                    if asked.elapsed() < ASK_AFTER {
                        break;
                    }
                }
            }
        };
        let _ = timeout(PEER_BUDGET, ask).await;
        part.settle_blackout();
    }

    async fn swap_words(&self, part: &Part, peer: &Peer) -> Result<Report> {
        let statement = self.statement(&part.trace);
        let network = self.network_to_say(part, statement.word.mark);
        let to = PeerClient { network, peer, budget: PEER_BUDGET };
        to.exchange(part.attempt().clone(), statement, part.trace.reason()).await
    }

    /// The source may abort on this word before the page stream has told it why.
    pub(crate) fn note_refusal(&self, attempt: &Attempt, word: Word, reason: Option<String>) {
        let part = self.registry.lock().attempts.parts.get(&attempt.ticket.attempt).cloned();
        if let Some((part, reason)) = part.zip(reason)
            && part.attempt().ticket == attempt.ticket
            && matches!(word.mark, Mark::Renounced | Mark::Dropped)
        {
            part.trace.explain(TransferError::Refused(reason));
        }
    }

    /// Runs for ever, and tells a ready part when the source's daemon is down. It dials anew, since a
    /// call that got no answer would jam the connection that is kept for a renunciation.
    pub(super) async fn look_for_source<T>(&self, part: &Part) -> T {
        while let Some(peer) = part.trace.label.peer.as_ref().filter(|_| part.mark() == Mark::Ready)
        {
            sleep(LOOK_EVERY).await;
            if self.is_refused_by(peer).await {
                part.lose_peer();
            }
        }
        pending().await
    }

    pub(super) async fn is_refused_by(&self, peer: &Peer) -> bool {
        let dialled = self.network.open_stream(peer).await;
        dialled.is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
    }

    /// Asks directly and through a controller.
    pub(super) async fn ask_peer_until(&self, part: &Part, is_enough: impl Fn(&Part) -> bool) {
        let hear = |answer: Result<Report>| {
            if let Ok(Report { statement, reason, .. }) = answer {
                self.note_refusal(part.attempt(), statement.word, reason);
                part.hear(statement.word, statement.running_for);
            }
        };
        let directly = keep_asking(|| async {
            let Some(peer) = &part.trace.label.peer else { return };
            let answer = self.swap_words(part, peer).await;
            // A controller may find out what that host has lost.
            let needs_controller = |it: &Report| it.statement.word.mark == Mark::NoTrace;
            if !answer.as_ref().is_ok_and(needs_controller) {
                hear(answer);
            }
        });
        let through_a_controller = keep_asking(|| async {
            let relay = self
                .uplink
                .call(|to| Box::pin(to.relay(part.attempt().clone(), self.statement(&part.trace))));
            hear(relay.await);
        });
        let ask = async {
            if part.side() == Side::Source {
                sleep(ASK_AFTER).await;
            }
            tokio::join!(biased; directly, through_a_controller);
        };
        tokio::select! {
            biased;
            () = part.until(|part| is_enough(part).then_some(())) => {}
            () = ask => {}
        }
    }

    /// Returns once the source has heard this host's word, or a controller has recorded it. It fails
    /// if this host has been given up, since the attempt may then have aborted.
    pub(super) async fn find_witness(&self, part: &Part) -> Result<()> {
        let take_as_witness = |report: Report| {
            part.has_witness.store(true, SeqCst);
            part.hear(report.statement.word, None);
        };
        let tell_source = keep_asking_until(|| async {
            let peer = part.trace.label.peer.as_ref()?;
            match self.swap_words(part, peer).await {
                Ok(it) if it.statement.word.mark != Mark::NoTrace => take_as_witness(it),
                Err(refusal) if refusal.code == Code::TooLate => return Some(refusal),
                _ => {}
            }
            None
        });
        let through_a_controller = keep_asking(|| async {
            let relay = self
                .uplink
                .call(|to| Box::pin(to.relay(part.attempt().clone(), self.statement(&part.trace))));
            // Any other answer may be a word that the ledger recorded earlier.
            relay.await.into_iter().filter(|it| it.has_heard_revival).for_each(take_as_witness);
        });
        // No other host has a signed attempt forbidden.
        let is_given_up = |refusal: &Problem| {
            refusal.code == Code::Forbidden && part.trace.label.signed.is_some()
        };
        tokio::select! {
            biased;
            () = part.until(|part| (!part.needs_witness()).then_some(())) => {}
            refusal = tell_source => return Err(refusal),
            () = through_a_controller => {}
            (_, recorded) = self.report_until_recorded(&part.trace) => match recorded {
                Err(refusal) if is_given_up(&refusal) => return Err(refusal),
                _ => part.has_witness.store(true, SeqCst),
            },
        }
        Ok(())
    }

    /// The destination may run on this, and then be lost with its marks.
    fn witness_revival(&self, trace: &Arc<Trace>) {
        if !trace.label.has_heard_revival.swap(true, SeqCst) {
            // If that fails, only the next daemon does not know.
            let _ = trace.store_label();
            self.report_in_background(trace.clone());
        }
    }

    /// Tells the controllers each mark at which a part stays, so that an outcome waits for neither
    /// a silent host nor a frozen process.
    pub(super) async fn report_delays(&self, part: &Part) {
        let mut told = Mark::Open;
        while !told.is_final() {
            let is_news = |mark: Mark| mark != told && (mark.is_in_doubt() || mark.is_final());
            part.until_marked(is_news).await;
            sleep(REPORT_AFTER).await;
            (told, _) = self.report_until_recorded(&part.trace).await;
        }
        pending().await
    }

    pub(super) fn report_in_background(&self, trace: Arc<Trace>) {
        let host = self.shared();
        spawn(async move {
            while timeout(REPORT_FOR, host.report_until_recorded(&trace)).await.is_err()
                && host.is_awaited(trace.label.attempt.ticket.attempt).await
            {}
        });
    }

    /// Whether the ledger has the attempt, and has not settled it.
    async fn is_awaited(&self, id: AttemptId) -> bool {
        loop {
            match self.uplink.call(|to| Box::pin(to.settled(vec![id]))).await {
                Err(problem) if problem.retryable => sleep(LONGEST_PAUSE).await,
                settled => return settled.is_ok_and(|ids| ids.is_empty()),
            }
        }
    }

    /// Ends when a controller has recorded this host's word, or refuses it for good.
    async fn report_until_recorded(&self, trace: &Trace) -> (Mark, Result<()>) {
        let label = &trace.label;
        loop {
            let report = self.report_of(trace);
            let recorded = self.uplink.call(|to| {
                Box::pin(to.report(label.attempt.clone(), label.signed.clone(), report.clone()))
            });
            match recorded.await {
                Err(problem) if problem.retryable => sleep(LONGEST_PAUSE).await,
                recorded => return (report.statement.word.mark, recorded),
            }
        }
    }

    /// Takes in the other host's word, and gives this one's. It waits while a process that may be
    /// concerned is starting or has not answered.
    pub(crate) async fn answer(
        &self,
        attempt: &Attempt,
        side: Side,
        heard: Option<Statement>,
        demand: Demand,
        deadline: Instant,
    ) -> Result<Report> {
        if side.host(&attempt.ticket) != self.config.name {
            return Err(Problem::invalid(format!("{} is not that side", self.config.name)));
        }
        let call_off = demand >= Demand::CallOff;
        if call_off {
            self.stop_making_room(&attempt.ticket);
        }
        let unsure =
            |_| Problem::unreachable(format!("a process on {} is silent", self.config.name));
        let found = timeout_at(deadline, self.look_for_trace(attempt, side, call_off)).await;
        let trace = match found.map_err(unsure)?? {
            Ok(trace) => trace,
            Err(mark) => {
                let is_new = mark == Mark::NoTrace;
                let registry = self.registry.lock();
                let is_sure = is_new && !registry.attempts.may_have_forgotten();
                let is_uncleared = registry.notes.is_uncleared.get(&attempt.ticket.attempt);
                return Ok(Report {
                    never_began_in: is_sure.then_some(self.boot),
                    was_never_cleared: is_new && is_uncleared == Some(&true),
                    has_noted_abort: registry.notes.aborted.get(&attempt.ticket.attempt).is_some(),
                    may_have_run: side == Side::Destination
                        && (is_uncleared.is_some()
                            || registry
                                .notes
                                .has_had_after(attempt.guest.id, attempt.ticket.generation)),
                    tells_of_deaths: true,
                    ..Report::finished(mark)
                });
            }
        };
        if trace.label.attempt.ticket != attempt.ticket {
            return Err(Problem::new(Code::Forbidden, "this host knows that attempt otherwise"));
        }
        match heard.filter(|_| side == Side::Source).map(|it| it.word) {
            Some(word) if word.mark == Mark::Revived => {
                self.witness_revival(&trace);
                // Only now, since a question that has missed the revival has set this.
                if !call_off && trace.label.bears_no_witness.load(SeqCst) {
                    return Err(Problem::new(Code::TooLate, "the destination has been given up"));
                }
            }
            Some(Word { finished: true, .. })
                if call_off && !trace.label.bears_no_witness.swap(true, SeqCst) =>
            {
                // If that fails, only the next daemon does not know.
                let _ = trace.store_label();
            }
            _ => {}
        }
        let part = self.registry.lock().attempts.parts.get(&attempt.ticket.attempt).cloned();
        if let Some(part) = part {
            heard.into_iter().for_each(|heard| part.hear(heard.word, heard.running_for));
            if call_off {
                part.call_off();
            }
            if demand == Demand::Pledge {
                part.pledge();
                if part.is_pledged() {
                    self.note(|notes| notes.pledged.insert(part.id(), ()));
                }
            }
        }
        Ok(self.report_of(&trace))
    }

    pub(crate) fn progress_of(&self, attempt: AttemptId) -> Result<Progress> {
        let trace = self.registry.lock().attempts.traces.get(&attempt).cloned();
        trace.and_then(|trace| trace.figures()).ok_or_else(|| {
            let detail = format!("{} has no figures of that attempt", self.config.name);
            Problem::new(Code::NotFound, detail)
        })
    }
}
