//! Tenants whose guests want notice, or are pinned and may be shut down for a patch. They race the
//! rollout with commands of their own.

mod judge;
mod remedies;

use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::*;
use stillpoint_handoff::GuestId;
use stillpoint_runstate::{Answer, Command, DOUBT_HOLDER, RunState};
use tokio::time::sleep;

pub use self::judge::{Judge, Wishes};
use super::clients::RETRY_AFTER;
use super::faults::Kind;
use super::fleet::{Fleet, GUEST_BYTES};
use super::guest::Process;
use super::operator::Operator;

const LONGEST_NOTICE: Duration = Duration::from_secs(8);

/// Several times what a return and a start take.
const TIME_TO_START: Duration = Duration::from_secs(200);

pub struct Tenant {
    operator: Arc<Operator>,
    pub name: String,
    pub id: GuestId,
}

pub fn idle_guest(name: String, host: String) -> NewGuest {
    let (write_rate, reboot_every) = (Limit(Some(Rate(40 << 10))), Limit(None));
    NewGuest {
        request_id: Some(format!("create-{name}")),
        host: Some(host),
        workload: Workload { fill: 0.02, write_rate, reboot_every, ..Workload::default() },
        ..NewGuest::new(name, 2, Size(GUEST_BYTES))
    }
}

/// Whether a host may be patched under this process.
pub fn may_stay(fleet: &Fleet, process: &Process) -> bool {
    fleet.truth.tenants.with(&process.shape.name, |wishes| wishes.was_allowed_to_stay) == Some(true)
        && process.peek(|copy| copy.state().run_state() == RunState::Stopped)
}

impl Tenant {
    /// Up to three, in half the seeds.
    pub async fn draw_all(operator: &Arc<Operator>) -> Vec<Arc<Self>> {
        let (dice, mut tenants) = (&operator.fleet.stage.dice, Vec::new());
        let mut host = operator.mortal_host();
        for number in 0..dice.pick(&[0, 0, 0, 1, 2, 3]) {
            if dice.percent(50) {
                host = operator.mortal_host();
            }
            let mut guest = idle_guest(operator.name("t"), host.clone());
            guest.pinned = dice.percent(70);
            if dice.percent(90) {
                guest.if_pinned = IfPinned::Shutdown;
            }
            if !guest.pinned || dice.percent(40) {
                let length = dice.millis(LONGEST_NOTICE.as_millis() as u64);
                guest.notice = Some(Span(length.max(Duration::from_millis(1))));
            }
            let is_deaf = number == 0 && dice.percent(5);
            let obeys_after = (!is_deaf).then(|| dice.millis(1500));
            let tenant = Self::create(operator, guest, obeys_after).await;
            let breaks = dice.percent(15);
            tenant.iter().for_each(|it| it.wishes(|wishes| wishes.breaks_in_its_patch = breaks));
            tenants.extend(tenant);
        }
        tenants
    }

    pub async fn create(
        operator: &Arc<Operator>,
        guest: NewGuest,
        obeys_after: Option<Duration>,
    ) -> Result<Arc<Self>> {
        let truth = &operator.fleet.truth;
        truth.tenants.add(&guest, obeys_after);
        // The tenants' judge demands that it comes back off.
        truth.allow_restarts(&guest.name);
        let created = loop {
            let guest = guest.clone();
            match operator.ask("create", |api| async move { api.create_guest(guest).await }).await {
                Err(problem) if problem.retryable => sleep(RETRY_AFTER).await,
                outcome => break outcome?,
            }
        };
        let id = created.id.parse().expect("the engine gives ids");
        Ok(Arc::new(Self { operator: operator.clone(), name: created.name, id }))
    }

    fn fleet(&self) -> &Fleet {
        &self.operator.fleet
    }

    pub fn wishes<T>(&self, look: impl FnOnce(&mut Wishes) -> T) -> T {
        self.fleet().truth.tenants.with(&self.name, look).expect("the judge knows every tenant")
    }

    pub async fn send(&self, command: Command) -> Result<Answer> {
        let (id, what) = (self.id.to_string(), format!("{} {command:?}", self.name));
        let call = GuestCall::Command(CommandCall::new(self.operator.name("tenant"), command));
        match self.operator.ask(&what, |api| async move { api.guest_call(&id, call).await }).await?
        {
            GuestReply::Answer { answer, .. } => Ok(answer),
            other => unreachable!("a command gets an answer, not {other:?}"),
        }
    }

    pub async fn shut_down(&self) -> Result<()> {
        let timeout = Duration::from_secs(60);
        let answer = self.send(Command::Shutdown { timeout, force: false }).await?;
        let is_durable = matches!(answer, Answer::Accepted { durable: Some(true), .. });
        // Hosts that lose their disks may lose it all the same.
        let may_be_lost = self.fleet().profile.faults.contains(&Kind::WipeHost);
        self.wishes(|wishes| wishes.is_off_for_good |= is_durable && !may_be_lost);
        Ok(())
    }

    pub async fn maintenance(&self) -> Result<Maintenance> {
        let id = self.id.to_string();
        self.operator.ask("maintenance", |api| async move { api.maintenance(&id).await }).await
    }

    pub async fn acknowledge(&self, notice: String) -> Result<Maintenance> {
        self.wishes(|wishes| wishes.acknowledged.insert(notice.clone()));
        let id = self.id.to_string();
        self.operator.ask("ack", |api| async move { api.acknowledge(&id, &notice).await }).await
    }

    pub async fn change(&self, change: GuestChange) -> Result<()> {
        let id = self.id.to_string();
        let withdraws = change.if_pinned.is_some() || change.pinned.is_some();
        let what = format!("{} {change:?}", self.name);
        self.operator.ask(&what, |api| async move { api.change_guest(&id, change).await }).await?;
        // Hosts that lose their disks may bring an old rule back.
        let is_sure = !self.fleet().profile.may_forget();
        self.wishes(|wishes| wishes.may_be_shut_down &= !(withdraws && is_sure));
        Ok(())
    }

    /// Acts until the storm is over.
    pub async fn race(self: Arc<Self>) {
        let (stage, dice) = (&self.fleet().stage, &self.fleet().stage.dice);
        let (rest, ttl) = (dice.pick(&[300, 3000, 30_000]), Some(dice.millis(5000) + RETRY_AFTER));
        loop {
            sleep(dice.millis(rest)).await;
            if !stage.is_stormy() {
                return;
            }
            let outcome = match dice.range(0..100) {
                0..20 => self.shut_down().await,
                20..40 => self.send(Command::Start { after: None }).await.map(drop),
                40..50 => self.send(Command::Reboot).await.map(drop),
                50..60 => {
                    self.send(Command::Pause { ttl, holder: "client".into() }).await.map(drop)
                }
                60..65 => self.send(Command::Suspend).await.map(drop),
                65..68 => {
                    self.change(GuestChange { if_pinned: Some(None), ..Default::default() }).await
                }
                _ => match self.maintenance().await.ok().and_then(|it| it.notice) {
                    Some(notice) => self.acknowledge(notice.id).await.map(drop),
                    None => Ok(()),
                },
            };
            if outcome.is_err_and(|problem| problem.code == Code::NotReady) {
                stage.mark("stay: a start is refused");
            }
        }
    }

    fn is_owed_a_start(&self) -> bool {
        let own = self.as_it_is_now().id;
        self.fleet().copies_of(own).for_each(|process| process.inspect(|_| ()));
        self.wishes(|wishes| wishes.is_owed_a_start)
    }

    /// Once the rollout has ended, it must have started all that it has shut down.
    pub async fn see_it_start(&self) {
        let (fleet, began) = (self.fleet(), tokio::time::Instant::now());
        while self.is_owed_a_start() {
            if let Some(excuse) = self.excuse() {
                return fleet.stage.mark(format_args!("stay: it is not started, since {excuse}"));
            } else if began.elapsed() > TIME_TO_START {
                let name = &self.name;
                return fleet.stage.fail(format_args!("a rollout has left {name} shut down"));
            } else if began.elapsed() > TIME_TO_START / 2 {
                self.recover_if_it_awaits_a_word().await;
            }
            sleep(Duration::from_secs(1)).await;
        }
    }

    /// Each rests on what has befallen this guest's own host or records since its shutdown.
    fn excuse(&self) -> Option<&'static str> {
        let fleet = self.fleet();
        let home = fleet.hosts.iter().find(|host| self.wishes(|it| it.home == host.name))?;
        let (since, named_at) = self.wishes(|it| (it.shut_down_at, it.named_at));
        let is_gone = home.is_written_off() || self.operator.has_tried_to_retire(&home.name);
        if is_gone && named_at >= Some(since) {
            Some("its host is gone, and it is named")
        } else if fleet.lost_all_records_since(since, &[]) {
            Some("every record of it is lost")
        } else {
            None
        }
    }

    /// Leaves the guest as the other judges want every guest at the end.
    pub async fn leave(&self) {
        for _ in 0..100 {
            let Some(process) = self.fleet().copies_of(self.id).next() else { return };
            let state = process.inspect(|copy| copy.state().clone());
            let doubt = state.holds.iter().find(|hold| hold.holder == DOUBT_HOLDER);
            let command = match doubt {
                Some(hold) => Command::Resume { epoch: hold.epoch },
                None if state.run_state() == RunState::Stopped => Command::Start { after: None },
                None if state.pending_shutdown().is_some() && !state.is_restarting() => {
                    Command::Start { after: None }
                }
                None => return,
            };
            drop(self.send(command).await);
            sleep(Duration::from_secs(1)).await;
        }
    }
}
