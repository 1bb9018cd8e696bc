//! Clients of one guest. They record what they send and get back.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::{self as api, Code, GuestCall, GuestReply, Problem, Result, checksum_text};
use stillpoint_checker::{self as history, Call, During, Event, Look, Nanos, Reply, Sum};
use stillpoint_handoff::GuestId;
use stillpoint_machine::PAGE_BYTES;
use stillpoint_runstate::{Answer, Command, Epoch, Tenure};
use tokio::time::{Instant, sleep, timeout};

use super::costs::Cost;
use super::fleet::{Fleet, GUEST_BYTES};
use super::guest::{Copy, Memory};
use super::repeater::Answered;
use super::scheduler::Life;
use super::stage::note;

const PAUSE_LIMIT: Duration = Duration::from_secs(2);
/// Longer than any call may take at a daemon that runs.
pub const PATIENCE: Duration = Duration::from_secs(120);
pub const RETRY_AFTER: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Habit {
    Pause,
    /// Pauses with a time to live, which it may renew or overstay.
    Lease,
    Suspend,
    Reboot,
    Snapshot,
    Checksum,
    Show,
    Delete,
}

impl Habit {
    pub const ALL: [Self; 9] = {
        use Habit::*;
        [Pause, Pause, Lease, Suspend, Reboot, Snapshot, Checksum, Show, Delete]
    };
}

pub struct Client {
    pub(super) fleet: Arc<Fleet>,
    pub guest: GuestId,
    /// The guest as it was created. Nobody ends the stops that it shows.
    pub created: api::Guest,
    pub answered_at: stillpoint_checker::Nanos,
    pub tried_to_delete: AtomicBool,
    pub deleted: AtomicBool,
    /// With their request ids.
    pub snapshots: Mutex<Vec<(String, api::Snapshot)>>,
    /// The id that each request for a snapshot got first, and when that call was under way.
    first_snapshots: Mutex<BTreeMap<String, (String, Range<Nanos>)>>,
    requests: AtomicU64,
    /// Pauses that failed, with the daemon that must withdraw each. None if it never answered.
    failed_pauses: Mutex<Vec<(String, Option<Arc<Life>>)>>,
    /// How often the guest had been recovered when each pause that took a hold was first sent.
    granted_pauses: Mutex<BTreeMap<String, usize>>,
    pub(super) answered: Mutex<Vec<Answered>>,
}

impl Client {
    pub fn new(fleet: Arc<Fleet>, created: api::Guest, during: During) -> Arc<Self> {
        let look =
            Look::of(&created, during).map(|look| Look { guest: created.id.clone(), ..look });
        look.into_iter().for_each(|look| fleet.stage.record(Event::Created(look)));
        let (tried_to_delete, deleted, snapshots, requests, failed_pauses) = Default::default();
        let guest = created.id.parse().expect("the engine gives ids");
        Arc::new(Self {
            fleet,
            guest,
            created,
            answered_at: during.returned(),
            tried_to_delete,
            deleted,
            snapshots,
            first_snapshots: Mutex::default(),
            requests,
            failed_pauses,
            granted_pauses: Mutex::default(),
            answered: Mutex::default(),
        })
    }

    /// An answer that shows the guest as lost shows no stop, yet a restart keeps the one asked for.
    pub fn note_unseen_stop(&self, asked: &api::NewGuest, sent: Nanos) {
        let command = match asked.state.filter(|_| self.created.state == api::GuestState::Lost) {
            Some(api::GuestState::Suspended) => history::Command::Suspend,
            Some(api::GuestState::Paused) => history::Command::Pause { ttl: None },
            _ => return,
        };
        // A create's hold has this request id, and no pause's time limit.
        let (request, during) = ("start".into(), During(sent, sent));
        let guest = self.created.id.clone();
        let call = Call { guest, request, during, command, reply: Reply::Unknown };
        self.fleet.stage.record(Event::Call(call));
    }

    pub async fn practise(self: Arc<Self>, habit: Habit) {
        let stage = &self.fleet.stage;
        loop {
            sleep(Duration::from_millis(stage.dice.range(1..=self.fleet.profile.rest))).await;
            if !stage.is_stormy() {
                return;
            }
            match habit {
                Habit::Pause => self.pause(None).await,
                Habit::Lease => self.pause(Some(self.lease())).await,
                Habit::Suspend => self.suspend().await,
                Habit::Reboot => drop(self.insist(Command::Reboot).await),
                Habit::Snapshot => self.snapshot().await,
                Habit::Checksum => self.checksum().await,
                Habit::Show => drop(self.show().await),
                Habit::Delete if stage.dice.percent(5) => return self.delete().await,
                Habit::Delete => {}
            }
        }
    }

    fn lease(&self) -> Duration {
        self.fleet.stage.dice.millis(1000) + Duration::from_millis(1)
    }

    pub(super) fn request_id(&self) -> String {
        format!("{}-{}", self.created.name, self.requests.fetch_add(1, Relaxed))
    }

    /// Returns the daemon too, if the answer is its own.
    pub(super) async fn knock(&self, call: GuestCall) -> (Result<GuestReply>, Option<Arc<Life>>) {
        let (fleet, stage) = (&self.fleet, &self.fleet.stage);
        let node = match stage.strikes(25) {
            true => stage.dice.pick(&fleet.living_hosts().collect::<Vec<_>>()).clone(),
            false => stage.dice.pick(&fleet.controllers),
        };
        let door = match node.guest_door() {
            Ok(door) => door,
            Err(down) => return (Err(down), None),
        };
        let limit = if matches!(call, GuestCall::Command(_)) { PAUSE_LIMIT } else { PATIENCE };
        let (asked, copies) = (stage.now(), node.computer.processes());
        let (guest, started, sent) = (self.created.id.clone(), Instant::now(), call.clone());
        note!(stage, "client -> {} {}: {call:?}", node.name, self.created.name);
        let served = door.life.spawn(async move { door.service.guest_call(&guest, sent).await });
        let Ok(Ok(outcome)) = timeout(limit, served).await else {
            if door.life.has_run_since(started) {
                stage.fail(format_args!("P1: {} did not answer {call:?} in {limit:?}", node.name));
            }
            return (Err(Problem::unreachable("no answer")), None);
        };
        note!(stage, "client <- {} {call:?}: {outcome:?}", node.name);
        match &outcome {
            Err(problem) => {
                if let (GuestCall::Command(call), Code::Lost) = (&call, problem.code) {
                    fleet.truth.note_lost(self.guest, call);
                }
                let has_left =
                    copies.iter().any(|it| it.shape.id == self.guest && it.gone.is_cancelled());
                self.judge_refusal(
                    problem,
                    asked,
                    has_left && matches!(call, GuestCall::Command(_)),
                );
            }
            Ok(GuestReply::Guest(guest)) if guest.state == api::GuestState::Lost => {
                fleet.truth.judge_absence(self.guest, asked, "it is shown as lost".into());
            }
            Ok(reply) => {
                fleet.truth.note_reply(reply);
                self.judge_answer(&call, reply);
                self.judge_snapshot(&call, reply, asked);
            }
        }
        (outcome, Some(door.life))
    }

    /// A host that the guest `has_left` during the call says `not_here`, unless the call may have acted.
    fn judge_refusal(&self, problem: &Problem, sent: Nanos, has_left: bool) {
        let (fleet, name) = (&self.fleet, &self.created.name);
        fleet.stage.mark(format_args!("refusal: {:?}", problem.code));
        let has_missed_it = has_left && problem.outcome_unknown();
        if problem.retryable && !has_missed_it && !self.tried_to_delete.load(Relaxed) {
            let what = format!("a call for {name} was refused: {problem}");
            fleet.stage.charge(Cost::Setback(what, sent));
        }
        if matches!(problem.code, Code::Lost | Code::NotFound)
            && !problem.detail.contains("snapshot")
        {
            fleet.truth.judge_absence(self.guest, sent, problem.to_string());
        }
    }

    /// A recovery that holds the guest in doubt has said that it may have lost requests.
    fn judge_snapshot(&self, call: &GuestCall, reply: &GuestReply, sent: Nanos) {
        let (GuestCall::Snapshot { request_id, .. }, GuestReply::Snapshot(taken)) = (call, reply)
        else {
            return;
        };
        let (stage, firsts) = (&self.fleet.stage, &mut *self.first_snapshots.lock());
        let (first, during) =
            firsts.entry(request_id.clone()).or_insert((taken.id.clone(), sent..stage.now()));
        if *first != taken.id
            && self.was_recovered()
            && !self.fleet.truth.was_ever_in_doubt(self.guest)
        {
            let what = format!("{request_id} has taken both {first} and {}", taken.id);
            stage.charge(Cost::Retaken(what, during.clone()));
        }
    }

    async fn record(
        &self,
        request: &str,
        command: history::Command,
        call: GuestCall,
    ) -> Result<GuestReply> {
        let (stage, guest) = (&self.fleet.stage, self.created.id.clone());
        let during = stage.since(stage.now());
        let begun = Call { guest, request: request.into(), during, command, reply: Reply::Unknown };
        stage.begin_call(begun.clone());
        let (outcome, daemon) = self.knock(call).await;
        let may_act = outcome.as_ref().is_err_and(|problem| {
            // A network that repeats messages can deliver a refused command again.
            problem.outcome_unknown() || self.fleet.profile.noise.repeat > 0 && !problem.unsent
        });
        if may_act && matches!(begun.command, history::Command::Pause { .. }) {
            self.failed_pauses.lock().push((request.into(), daemon));
        }
        // A guest can die between acting and answering.
        let is_open =
            |problem: &Problem| (may_act || self.is_gone()) && !is_the_guests_word(problem);
        // Nobody can end a guest whose host was retired while it lived.
        let is_beyond_reach = matches!(outcome, Ok(GuestReply::Deleted))
            && self.fleet.copies_of(self.guest).any(|process| {
                process.peek(|copy| {
                    copy.state().tenure.has_right() && self.fleet.host(&copy.host).is_written_off()
                })
            });
        // A ledger that is wrong unawares may take a living guest for lost, and delete its record.
        let is_unfounded =
            matches!(outcome, Ok(GuestReply::Deleted)) && self.fleet.storm.is_deceived();
        let reply = if is_beyond_reach || is_unfounded || outcome.as_ref().is_err_and(is_open) {
            Reply::Unknown
        } else {
            Reply::of(&outcome)
        };
        stage.end_call(&begun, reply);
        outcome
    }

    pub async fn command(&self, request: &str, command: Command) -> Result<Option<Epoch>> {
        let recorded = history::Command::of(&command).expect("clients send no withdrawal");
        let call = GuestCall::Command(stillpoint_api::CommandCall::new(request, command));
        Ok(match self.record(request, recorded, call).await? {
            GuestReply::Answer {
                answer: Answer::Held { epoch, .. } | Answer::Accepted { epoch, .. },
                ..
            } => Some(epoch),
            _ => None,
        })
    }

    pub fn is_gone(&self) -> bool {
        let is_whole =
            |copy: &Copy| !matches!(copy.state().tenure, Tenure::Incoming(_) | Tenure::Ended);
        !self.fleet.copies_of(self.guest).any(|process| process.peek(is_whole))
    }

    /// Whether it cancels a pause that a recovery may have lost, and of which the guest has no hold.
    fn may_have_lost(&self, command: &Command) -> bool {
        let Command::CancelPause { request_id } = command else { return false };
        let has_it = |copy: &Copy| {
            let mut holds = copy.state().holds.iter();
            copy.state().tenure.has_right()
                && holds.any(|hold| hold.request_id.as_ref() == Some(request_id))
        };
        let before = self.granted_pauses.lock().get(request_id.as_str()).copied();
        // A pause that got no answer may have gone to an earlier guest of the name.
        let may_be_anothers = before.is_none() && self.created.epoch >= 1 << 40;
        (self.fleet.truth.times_recovered(self.guest) > before.unwrap_or(0) || may_be_anothers)
            && !self.fleet.copies_of(self.guest).any(|it| it.peek(has_it))
    }

    /// Whether a process that is gone has served the request, or ended the stop that it names. Only
    /// then has its successor a right not to know the answer.
    fn was_settled_by_a_lost_process(&self, request: &str, command: &Command) -> bool {
        let named = match *command {
            Command::Resume { epoch } | Command::Renew { epoch, .. } | Command::Wake { epoch } => {
                Some(epoch)
            }
            _ => None,
        };
        let lacks_it = |copy: &Copy| {
            let state = copy.state();
            let mut stamps = state.holds.iter().map(|hold| hold.epoch).chain(state.suspended_at);
            named.is_some() && state.restarted_at > named && stamps.all(|it| Some(it) != named)
        };
        self.fleet.truth.has_restarted_since_serving(self.guest, request)
            || self.fleet.copies_of(self.guest).any(|it| it.peek(lacks_it))
    }

    /// Repeats a command until the guest itself has answered. The run's own deadline ends it.
    async fn insist(&self, command: Command) -> Option<Epoch> {
        let (request, mut last_tries) = (self.request_id(), 0..10);
        loop {
            match self.command(&request, command.clone()).await {
                Ok(stamp) => return stamp,
                Err(problem) if is_the_guests_word(&problem) => return None,
                // Only its lost copy could have said whether that pause took a hold.
                Err(Problem { code: Code::TooOld, .. }) if self.may_have_lost(&command) => {
                    return None;
                }
                // A successor knows that the request may have acted, but not its answer.
                Err(Problem { code: Code::TooOld, .. })
                    if self.was_settled_by_a_lost_process(&request, &command) =>
                {
                    return None;
                }
                // Nothing withdraws it, so its caller waits a while for a final answer.
                Err(problem)
                    if problem.retryable
                        && command == Command::Suspend
                        && self.is_gone()
                        && last_tries.next().is_some() =>
                {
                    sleep(RETRY_AFTER).await
                }
                // An incoming copy counts, since the last of the guest may be on its way there.
                Err(_) if self.fleet.copies_of(self.guest).next().is_none() => return None,
                Err(_) => sleep(RETRY_AFTER).await,
            }
        }
    }

    async fn pause(&self, ttl: Option<Duration>) {
        let (dice, request) = (&self.fleet.stage.dice, self.request_id());
        let recoveries = self.fleet.truth.times_recovered(self.guest);
        let epoch = loop {
            match self.command(&request, Command::Pause { ttl, holder: "client".into() }).await {
                Ok(stamp) => break stamp.expect("a pause is answered with its hold"),
                Err(problem) if problem.retryable && dice.percent(50) => {
                    sleep(dice.millis(200)).await
                }
                Err(_) => return,
            }
        };
        self.granted_pauses.lock().insert(request.clone(), recoveries);
        sleep(dice.millis(1500)).await;
        if ttl.is_some() && dice.percent(50) {
            self.insist(Command::Renew { epoch, ttl: Some(self.lease()) }).await;
            sleep(dice.millis(1000)).await;
        }
        let cancel = Command::CancelPause { request_id: request };
        self.release(if dice.percent(20) { cancel } else { Command::Resume { epoch } }).await;
    }

    async fn suspend(&self) {
        if let Some(epoch) = self.insist(Command::Suspend).await {
            sleep(self.fleet.stage.dice.millis(1500)).await;
            self.release(Command::Wake { epoch }).await;
        }
    }

    /// Sometimes sends it again later, under a new request id.
    async fn release(&self, command: Command) {
        self.insist(command.clone()).await;
        if self.fleet.stage.dice.percent(25) {
            sleep(self.fleet.stage.dice.millis(500)).await;
            self.insist(command).await;
        }
    }

    pub fn has_failed_pauses(&self) -> bool {
        !self.failed_pauses.lock().is_empty()
    }

    /// Withdraws the pauses that no living daemon owes a withdrawal for.
    pub async fn cancel_orphaned_pauses(&self) {
        let failed = std::mem::take(&mut *self.failed_pauses.lock());
        for (request_id, daemon) in failed {
            if daemon.is_none_or(|daemon| daemon.is_dead()) {
                self.insist(Command::CancelPause { request_id }).await;
            }
        }
    }

    async fn snapshot(&self) {
        let (request, sent) = (self.request_id(), self.fleet.stage.now());
        self.try_snapshot(&request, sent).await;
        if self.fleet.stage.dice.percent(25) {
            self.try_snapshot(&request, sent).await;
        }
    }

    pub async fn repeat_snapshot(&self, (request, first): &(String, api::Snapshot)) -> Result<()> {
        let answer = match self.record(request, history::Command::Snapshot, snapshot(request)).await
        {
            Err(problem) if problem.code == Code::TooLate => problem.to_string(),
            Ok(GuestReply::Snapshot(other)) if other.id != first.id => other.id,
            other => return other.map(drop),
        };
        // That of a recovered guest has been judged as it came.
        if self.fleet.keeps(first) && !self.was_recovered() {
            let what = format!("snapshot {} exists, and its repeat gets: {answer}", first.id);
            self.fleet.stage.charge(Cost::Mistake(what));
        }
        Ok(())
    }

    pub fn was_recovered(&self) -> bool {
        self.fleet.truth.recoveries().contains_key(&self.created.id)
    }

    /// Ends the stops that clients gave up on when the guest was lost.
    pub async fn release_all(&self, shown: &api::Guest) {
        let pauses = shown
            .holds
            .iter()
            .filter(|hold| ["client", stillpoint_runstate::DOUBT_HOLDER].contains(&&*hold.holder));
        let wake = shown.suspended_at.filter(|_| self.created.suspended_at.is_none());
        let resumes = pauses.map(|hold| Command::Resume { epoch: hold.epoch });
        for command in resumes.chain(wake.map(|epoch| Command::Wake { epoch })).collect::<Vec<_>>()
        {
            self.insist(command).await;
        }
    }

    async fn try_snapshot(&self, request: &str, sent: Nanos) {
        let (stage, call) = (&self.fleet.stage, snapshot(request));
        let Ok(GuestReply::Snapshot(taken)) =
            self.record(request, history::Command::Snapshot, call).await
        else {
            return;
        };
        self.snapshots.lock().push((request.into(), taken.clone()));
        let file = self.fleet.host(&taken.host).disk.files.lock().get(&taken.path).cloned();
        match file.map(|file| sum_of_snapshot(&file)) {
            Some(Ok(sum)) => stage.record(Event::Summed(Sum {
                guest: self.created.id.clone(),
                during: stage.since(sent),
                epoch: taken.epoch,
                running: taken.checksum,
                recomputed: checksum_text(sum),
            })),
            None if self.fleet.storm.host_forgot.load(Relaxed) => {}
            broken => stage.fail(format_args!("snapshot {} reads as {broken:?}", taken.id)),
        }
    }

    pub async fn checksum(&self) {
        let (stage, sent) = (&self.fleet.stage, self.fleet.stage.now());
        if let (Ok(GuestReply::Checksums(sums)), _) = self.knock(GuestCall::Checksum).await {
            stage.record(Event::Summed(Sum::of(&self.created.id, &sums, stage.since(sent))));
        }
    }

    pub async fn show(&self) -> Result<api::Guest> {
        let (stage, sent) = (&self.fleet.stage, self.fleet.stage.now());
        let GuestReply::Guest(guest) = self.knock(GuestCall::Show).await.0? else {
            unreachable!("a show is answered with the guest")
        };
        if let Some(look) = Look::of(&guest, stage.since(sent)) {
            stage.record(Event::Looked(Look { guest: guest.id.clone(), ..look }));
        }
        Ok(*guest)
    }

    pub fn intend_to_delete(&self) {
        self.tried_to_delete.store(true, Relaxed);
        self.fleet.truth.allow_deletion(self.guest);
    }

    pub async fn delete(&self) {
        self.intend_to_delete();
        let outcome =
            self.record(&self.request_id(), history::Command::Delete, GuestCall::Delete).await;
        self.deleted.store(outcome.is_ok(), Relaxed);
    }
}

/// Whether a refusal comes from the authority, and so is final.
fn is_the_guests_word(problem: &Problem) -> bool {
    matches!(problem.code, Code::StaleEpoch | Code::HoldLapsed | Code::Suspended | Code::TooLate)
}

fn snapshot(request: &str) -> GuestCall {
    GuestCall::Snapshot {
        request_id: request.into(),
        caller: None,
        max_hold: api::DEFAULT_MAX_HOLD,
    }
}

fn sum_of_snapshot(file: &[u8]) -> std::io::Result<u64> {
    let mut memory = Memory::new((GUEST_BYTES / PAGE_BYTES as u64) as _);
    memory.restore(file).map(|_| memory.sum())
}
