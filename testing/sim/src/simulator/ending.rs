//! After the storm, everything must end by itself.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stillpoint_api::{
    Code, DrainState, Filter, GuestState, GuestSummary, Host, HostState, Phase, Problem,
};
use stillpoint_checker::Event;
use stillpoint_runstate::{HoldKind, Tenure};
use tokio::time::{Instant, sleep};

use super::clients::Client;
use super::fleet::GUEST_BYTES;
use super::guest::Copy;
use super::operator::Operator;
use super::profile::KEEP_FINISHED;
use super::stage::note;

/// Several times the default deadline of a migration.
const TIME_TO_SETTLE: Duration = Duration::from_secs(300);

/// What has not ended yet.
struct Unfinished(String);

impl From<Problem> for Unfinished {
    fn from(problem: Problem) -> Self {
        Self(format!("a controller answers {:?}: {problem}", problem.code))
    }
}

type Check = Result<(), Unfinished>;

macro_rules! require {
    ($holds:expr, $($otherwise:tt)+) => {
        let holds: bool = $holds;
        if !holds {
            return Err(Unfinished(format!($($otherwise)+)));
        }
    };
}

impl Operator {
    pub async fn see_it_end(self: &Arc<Self>) {
        let stage = &self.fleet.stage;
        stage.outside.spawn(self.clone().watch_to_the_end());
        while self.fleet.storm.in_force.load(Relaxed) > 0 {
            sleep(Duration::from_millis(100)).await;
        }
        note!(stage, "HEALED");
        let (healed, mut rest) = (Instant::now(), Duration::from_millis(100));
        while let Err(Unfinished(what)) = self.has_ended().await {
            note!(stage, "unfinished: {what}");
            if self.fleet.storm.is_deceived() && healed.elapsed() > TIME_TO_SETTLE / 10 {
                return stage.mark("ending: a rollback that nobody noticed leaves work undone");
            }
            if healed.elapsed() > TIME_TO_SETTLE {
                return stage.fail(format_args!("it never ended: {what}"));
            }
            rest = rest.mul_f32(1.5).min(Duration::from_secs(20));
            sleep(Duration::from_millis(rest.as_millis() as u64)).await;
        }
        let seconds = healed.elapsed().as_secs().max(1).next_power_of_two();
        stage.mark(format_args!("ending: all is over within about {seconds:3} s"));
        stage.record(Event::Settled(stage.now()));
        for client in self.all_clients() {
            client.checksum().await;
        }
        for client in self.all_clients() {
            self.create_again(&client).await;
        }
    }

    /// A repeat may act only if nobody can know of the guest any more.
    async fn create_again(&self, client: &Client) {
        let (fleet, name) = (&self.fleet, &client.created.name);
        let lives = fleet.copies_of(client.guest).next().is_some();
        let is_remembered =
            !self.may_have_trimmed() && (!self.ledger_forgot() || fleet.has_grave(client.guest));
        let known = fleet.truth.guests();
        let answer = self.repeat_create(name).await;
        let Some(other) = answer.ok().filter(|id| *id != client.created.id) else {
            return;
        };
        if self.ledger_forgot() && known.iter().any(|guest| guest.to_string() == other) {
            fleet.stage.mark("repeat: a create acted twice while the ledger was catching up");
        } else {
            fleet.stage.mark("repeat: a create of a guest that is gone and forgotten acts again");
            if (lives || is_remembered) && !fleet.storm.is_deceived() {
                fleet.stage.fail(format_args!("a repeated create of {name} acted again"));
            }
        }
    }

    fn may_have_trimmed(&self) -> bool {
        Duration::from_nanos(self.fleet.stage.now()) > KEEP_FINISHED
    }

    fn all_clients(&self) -> Vec<Arc<Client>> {
        self.clients.lock().clone()
    }

    async fn has_ended(self: &Arc<Self>) -> Check {
        self.retire_the_dead().await?;
        self.clients_have_finished()?;
        self.saved_guests_are_back().await?;
        self.release_strangers().await;
        self.copies_are_at_rest()?;
        let unaware = self.unaware_of_revocation();
        require!(unaware.is_none(), "{unaware:?} has not heard of the revocation");
        if let Err(unfinished) = self.drains_are_done().await {
            self.free_the_keepers().await;
            return Err(unfinished);
        }
        let (migrations, hosts) = self.watch().await?;
        for migration in migrations {
            // Two hosts without a mark do not know the outcome. Nor does a dead source alone after the
            // ledger's restart, which the checker judges.
            let lacks_mark = |host: &str| {
                self.fleet.host(host).has_died() || !self.fleet.truth.has_begun(&migration.id, host)
            };
            let has_no_trace = lacks_mark(&migration.to)
                && (lacks_mark(&migration.from)
                    || migration.landed == Some(stillpoint_api::Landed::Lost));
            require!(migration.outcome.is_some(), "migration {} is undecided", migration.id);
            require!(
                migration.outcome != Some(stillpoint_api::Outcome::Unknown) || has_no_trace,
                "the outcome of migration {} is unknown, though a host has its mark",
                migration.id
            );
            require!(migration.progress.phase == Phase::Done, "{migration:?} is not done");
            let may_be_deleted = |client: &Arc<Client>| {
                client.created.id == migration.guest_id && client.tried_to_delete.load(Relaxed)
            };
            require!(
                migration.landed.is_some()
                    || self.fleet.may_lack_records()
                    || self.all_clients().iter().any(may_be_deleted),
                "migration {} never landed",
                migration.id
            );
        }
        self.living_hosts_are_up(&hosts)?;
        self.room_adds_up(&hosts)?;
        self.cordons_have_lasted(&hosts)?;
        let listed =
            self.ask("guests", |api| async move { api.guests(Filter::default()).await }).await?;
        self.listing_is_true(&listed.items)?;
        for client in self.all_clients() {
            self.guest_is_accounted_for(&client).await?;
        }
        // A drain whose answer was lost may have moved a guest meanwhile.
        self.watch().await?;
        self.copies_are_at_rest()
    }

    fn clients_have_finished(&self) -> Check {
        let habits = &mut *self.habits.lock();
        habits.retain(|habit| !habit.is_finished());
        require!(habits.is_empty(), "a client still gets no answer from its guest");
        for client in self.all_clients().into_iter().filter(|client| client.has_failed_pauses()) {
            let cancel = async move { client.cancel_orphaned_pauses().await };
            habits.push(self.fleet.stage.outside.spawn(cancel));
        }
        require!(habits.is_empty(), "a client is cancelling its pauses");
        Ok(())
    }

    async fn saved_guests_are_back(&self) -> Check {
        let fleet = &self.fleet;
        for client in self.all_clients() {
            let (name, is_wanted) = (&client.created.name, !client.tried_to_delete.load(Relaxed));
            if client.is_gone() && is_wanted && fleet.has_rescue(client.guest) {
                let recovered = self.recover(&client).await;
                if recovered.as_ref().is_err_and(|problem| problem.code == Code::AlreadyExists)
                    && fleet.may_lack_records()
                {
                    self.delete_namesakes(&client).await;
                }
                let is_due =
                    fleet.truth.last_rescue(client.guest).is_some_and(|(attempt, host)| {
                        let host = fleet.host(&host);
                        !host.is_written_off() && host.disk.has_rescue(attempt)
                    });
                require!(!is_due, "P6: {name} is saved, and its recovery gets {recovered:?}");
            }
            if client.was_recovered() && !client.is_gone() {
                client.release_all(&client.show().await?).await;
            }
        }
        Ok(())
    }

    fn copies_are_at_rest(&self) -> Check {
        let mut processes = self.fleet.living_hosts().flat_map(|host| host.computer.processes());
        processes.try_for_each(|process| process.inspect(is_at_rest))
    }

    async fn drains_are_done(&self) -> Check {
        let drains = self.drains.lock().clone();
        let may_be_gone = self.fleet.may_lack_records() || self.may_have_trimmed();
        for id in drains {
            let drain = match self.ask("drain", |api| async move { api.drain(&id).await }).await {
                Err(problem) if problem.code == Code::NotFound && may_be_gone => continue,
                outcome => outcome?,
            };
            let lifted = |name: &String| self.uncordoned.lock().contains(name);
            if drain.hosts.iter().any(|host| lifted(&host.name)) {
                continue;
            }
            for host in &drain.hosts {
                let is_excused = self.fleet.host(&host.name).is_written_off();
                require!(
                    host.safe_to_reboot || is_excused,
                    "{host:?} is not empty: {:?}",
                    drain.blockers
                );
            }
            require!(
                drain.state == DrainState::Done,
                "a drain is {:?}: {:?}",
                drain.state,
                drain.blockers
            );
            self.fleet.stage.mark("drain: done");
        }
        Ok(())
    }

    fn ledger_forgot(&self) -> bool {
        self.fleet.storm.ledger_forgot()
    }

    fn living_hosts_are_up(&self, listed: &[Host]) -> Check {
        for host in self.fleet.living_hosts() {
            let state = listed.iter().find(|it| it.name == host.name).map(|it| it.state);
            require!(state == Some(HostState::Up), "{} is listed as {state:?}", host.name);
        }
        Ok(())
    }

    fn room_adds_up(&self, listed: &[Host]) -> Check {
        for host in listed {
            require!(host.reserved_bytes == 0, "{} still has a reservation", host.name);
        }
        for host in self.fleet.living_hosts() {
            let used = listed.iter().find(|it| it.name == host.name).map(|it| it.used_bytes);
            let real = host.computer.processes().len() as u64 * GUEST_BYTES;
            require!(
                used == Some(real),
                "{} uses {real} bytes, and is listed with {used:?}",
                host.name
            );
        }
        Ok(())
    }

    fn cordons_have_lasted(&self, listed: &[Host]) -> Check {
        for Host { name, cordoned, .. } in listed {
            let is_due =
                self.cordoned.lock().contains(name) && !self.uncordoned.lock().contains(name);
            require!(
                *cordoned || !is_due || self.fleet.may_lack_records(),
                "{name} has lost its cordon"
            );
        }
        Ok(())
    }

    fn listing_is_true(&self, listed: &[GuestSummary]) -> Check {
        for guest in listed {
            require!(guest.migration.is_none(), "{} is listed as moving", guest.name);
        }
        let alive = listed.iter().filter(|guest| !guest.lost);
        let mut listed: Vec<_> =
            alive.map(|guest| (guest.id.clone(), guest.host.clone())).collect();
        let mut real = Vec::new();
        for host in self.fleet.living_hosts() {
            let guests = host.computer.processes().into_iter().map(|it| it.shape.id.to_string());
            real.extend(guests.map(|guest| (guest, host.name.clone())));
        }
        listed.sort();
        real.sort();
        require!(listed == real, "the guests are {real:?}, and are listed as {listed:?}");
        Ok(())
    }

    async fn guest_is_accounted_for(&self, client: &Client) -> Check {
        let (name, fleet) = (&client.created.name, &self.fleet);
        let shown = client.show().await;
        if fleet.copies_of(client.guest).next().is_some() {
            require!(!client.deleted.load(Relaxed), "{name} was deleted, and lives");
            let (shown, created) = (shown?, &client.created);
            require!(shown.state != GuestState::Lost, "{name} lives, and is shown as lost");
            // Its client has ended the hold that stood in for its suspension.
            let was_let_go =
                fleet.truth.was_restarted_in_doubt(client.guest) && shown.suspended_at.is_none();
            require!(
                shown.suspended_at == created.suspended_at || was_let_go,
                "P4: {name} ends as {shown:?}"
            );
            return Ok(());
        }
        let is_forgotten = shown.as_ref().is_err_and(|problem| problem.code == Code::NotFound);
        let may_be_forgotten = client.tried_to_delete.load(Relaxed)
            || fleet.truth.was_replaced(client.guest)
                && fleet.truth.was_ever_in_doubt(client.guest);
        if may_be_forgotten && is_forgotten {
            return Ok(());
        }
        require!(
            is_forgotten && self.ledger_forgot() || shown?.state == GuestState::Lost,
            "{name} is gone, and not shown as lost"
        );
        // A ledger that forgets loses the rules of a guest whose host is off.
        let is_excused = client.tried_to_delete.load(Relaxed) || self.ledger_forgot();
        require!(is_excused || !fleet.truth.may_restart(name), "{name} is not started again");
        let cause = fleet.cause_of_loss(client);
        require!(cause.is_some(), "P5: {name} is shown as lost, without a cause that excuses it");
        fleet.stage.mark(format_args!("lost: {}", cause.unwrap_or_default()));
        Ok(())
    }
}

/// Whether nothing of the engine or of a client is left on this copy.
fn is_at_rest(copy: &Copy) -> Check {
    let state = copy.state();
    require!(state.tenure == Tenure::Owner, "{copy} is still {:?}", state.tenure);
    for hold in &state.holds {
        let stays = hold.kind == HoldKind::Reboot || hold.holder == "creator";
        require!(stays, "{copy} still has the hold {hold:?}");
    }
    Ok(())
}
