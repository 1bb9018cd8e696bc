//! The calls on one guest.

use async_trait::async_trait;
use stillpoint_api::{
    Code, Guest, GuestCall, GuestHome, GuestReply, GuestService, GuestState, Labelled, MachineKind,
    Problem, Result, Vm,
};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{COMMAND_BUDGET, GuestFacts, SnapshotTry};
use stillpoint_state::guests::life::set_deleted;
use stillpoint_state::guests::rescues::rescued;
use stillpoint_state::guests::{being_recovered, time_to_fill};
use stillpoint_state::records::Life;
use tokio::time::{Instant, timeout};

use super::DOUBLE_CHECK;
use crate::Controller;

#[async_trait]
impl GuestService for Controller {
    async fn guest_call(&self, guest: &str, call: GuestCall) -> Result<GuestReply> {
        let deadline = Instant::now() + COMMAND_BUDGET;
        if let Err(refusal) = self.store.check_loaded() {
            return Box::pin(self.call_by_hearsay(guest, call, deadline, refusal)).await;
        }
        let (GuestCall::Command(command), Some(id)) = (&call, self.router.directory.find(guest))
        else {
            return Box::pin(self.call_by_view(guest, call, deadline)).await;
        };
        match self.command(id, command.clone(), deadline).await {
            // It was deleted meanwhile, and a later guest may have the name.
            Err(gone) if gone.code == Code::NotFound && guest.parse::<GuestId>().is_err() => {
                let outcome = Box::pin(self.call_by_view(guest, call, deadline)).await;
                outcome.map_err(|problem| Problem { unsent: false, ..problem })
            }
            outcome => outcome,
        }
    }

    fn is_revoked(&self, token_id: &str) -> bool {
        self.has_heard_of_revoking(token_id)
    }

    fn home_of(&self, guest: &str) -> GuestHome {
        self.home_for_clients(guest)
    }

    async fn recorded_labels(&self, guest: &str) -> Option<Labelled> {
        let home = match self.home_for_clients(guest) {
            GuestHome::At(url) => Some(url),
            _ => None,
        };
        let view = self.store.is_current().then(|| self.store.view())?;
        let id =
            guest.parse().or_else(|_| self.guest_named(&view, guest).map(|it| it.facts.id)).ok()?;
        let heir =
            view.guests.get(&view.heir_of_stops(id)).filter(|it| it.life != Life::Deleted)?;
        let labels = view.rules.of(heir.facts.id).labels.clone();
        (!view.is_gathering()).then(|| Labelled { id: id.to_string(), labels, home })
    }
}

impl Controller {
    async fn call_by_view(
        &self,
        guest: &str,
        call: GuestCall,
        deadline: Instant,
    ) -> Result<GuestReply> {
        if matches!(call, GuestCall::Delete) && self.finish_deletion(guest).await? {
            return Ok(GuestReply::Deleted);
        }
        let deletes_name = matches!(call, GuestCall::Delete) && guest.parse::<GuestId>().is_err();
        let may_be_passed_on = deletes_name && !self.knows_latest_names().await;
        let look_up = || {
            let view = self.store.view();
            let heir = view.heir_for(guest, &call);
            self.guest_named(&view, heir.as_deref().unwrap_or(guest)).map(|it| it.facts.clone())
        };
        // Before `not_found`: another controller may have just given the name to a new guest.
        let look_up_afresh = async || {
            let doubt = format!("the ledger does not answer, so {guest:?} may exist");
            self.double_check(DOUBLE_CHECK, &doubt).await?;
            let facts = look_up()?;
            let has_time = deadline.saturating_duration_since(Instant::now()) >= DOUBLE_CHECK;
            has_time.then_some(facts).ok_or_else(|| Problem::unsent("the guest was found too late"))
        };
        let found = match look_up() {
            Err(problem) if problem.code == Code::NotFound => look_up_afresh().await,
            found => found,
        };
        // A client that deletes by name first asks for the id.
        let asks_id = matches!(call, GuestCall::Show) && guest.parse::<GuestId>().is_err();
        if asks_id && found.as_ref().is_err_and(|problem| problem.code == Code::NotFound) {
            self.entrust_grave_of(guest).await?;
        }
        let facts = match (found, &call) {
            (Err(gone), GuestCall::Command(call)) if gone.code == Code::NotFound => {
                return Err(Box::pin(self.unless_heir_is_stopped_by(guest, call, gone)).await);
            }
            (found, _) => found?,
        };
        let call_guest = async |facts: &GuestFacts| {
            // A host acknowledges a deletion again, so only a guest that lives is sure to have the name.
            if may_be_passed_on {
                self.call_guest(facts, GuestCall::Show, deadline).await?;
            }
            self.call_guest(facts, call.clone(), deadline).await
        };
        match call_guest(&facts).await {
            Err(gone) if gone.code == Code::NotFound => match look_up_afresh().await {
                Ok(other) if other.id != facts.id => {
                    let outcome = call_guest(&other).await;
                    outcome.map_err(|problem| Problem { unsent: false, ..problem })
                }
                // A later guest may have the name, on a host that has not answered.
                Err(doubt) if doubt.retryable && guest.parse::<GuestId>().is_err() => {
                    Err(Problem { unsent: false, ..doubt })
                }
                _ => Err(gone),
            },
            outcome => outcome,
        }
    }

    async fn knows_latest_names(&self) -> bool {
        self.store.is_current()
            && timeout(DOUBLE_CHECK, self.store.sync()).await.is_ok_and(|it| it.is_ok())
            && !self.store.view().is_gathering()
    }

    async fn call_guest(
        &self,
        guest: &GuestFacts,
        call: GuestCall,
        deadline: Instant,
    ) -> Result<GuestReply> {
        let id = guest.id;
        self.check_home_not_retired(id).await?;
        let long = Instant::now() + time_to_fill(guest.memory_bytes);
        Ok(match call {
            GuestCall::Show => GuestReply::Guest(Box::new(self.show_guest(id, deadline).await?)),
            GuestCall::History => {
                let call =
                    |peer, budget| async move { self.host_client(&peer, budget).history(id).await };
                GuestReply::History(self.follow(id, deadline, call).await?)
            }
            GuestCall::Command(call) => self.command(id, call, deadline).await?,
            GuestCall::Delete => {
                self.delete_guest(id, long).await?;
                GuestReply::Deleted
            }
            GuestCall::Checksum => {
                let call = |peer, budget| async move {
                    self.host_client(&peer, budget).checksum(id).await
                };
                GuestReply::Checksums(self.follow(id, long, call).await?)
            }
            GuestCall::Console(call) => {
                let call = &call;
                let call = |peer, budget| async move {
                    self.host_client(&peer, budget).console(id, call.clone()).await
                };
                GuestReply::Console(self.follow(id, deadline, call).await?)
            }
            GuestCall::Backup(call) => {
                GuestReply::Backup(self.call_backup(guest, call).await?.into())
            }
            GuestCall::Meter { restart } => {
                let restart = &restart;
                let call = |peer, budget| async move {
                    self.host_client(&peer, budget).meter(id, restart.clone()).await
                };
                GuestReply::Meter(self.follow(id, deadline, call).await?)
            }
            GuestCall::Snapshot { request_id, caller, max_hold } => {
                let first = SnapshotTry { request_id, caller, max_hold, after: None };
                GuestReply::Snapshot(self.snapshot_guest(guest, first).await?)
            }
        })
    }

    pub(crate) async fn show_guest(&self, id: GuestId, deadline: Instant) -> Result<Guest> {
        let call = |peer, budget| async move { self.host_client(&peer, budget).show(id).await };
        let problem = match self.follow(id, deadline, call).await {
            Err(problem) if problem.code == Code::Lost => problem,
            outcome => return Ok(self.with_latest_rules(id, outcome?).await),
        };
        let view = self.store.view();
        let guest = view.guests.get(&id).ok_or(problem)?;
        Ok(Guest {
            id: id.to_string(),
            name: guest.facts.name.clone(),
            host: guest.host.clone(),
            pid: None,
            vcpus: guest.facts.vcpus,
            memory_bytes: guest.facts.memory_bytes,
            machine: MachineKind::of(&guest.facts.machine),
            vm: Vm::shown(&guest.facts.machine),
            state: GuestState::Lost,
            executing: false,
            epoch: 0,
            holds: Vec::new(),
            suspended_at: None,
            steps: Vec::new(),
            reboots: 0,
            moves: stillpoint_runstate::moves_of(guest.generation),
            build: None,
            outdated: false,
            rescued: rescued(&view, guest),
            rules: view.rules.of(id).clone(),
            broken_rule: None,
            locked: view.host_is(&guest.host, |host| host.locked_stay(id).is_some()),
            shutdown: None,
            doubts: view.doubts_about(guest),
        })
    }

    async fn delete_guest(&self, id: GuestId, deadline: Instant) -> Result<()> {
        let call = |peer, budget| async move {
            let cause = stillpoint_state::events::current_cause().as_deref().cloned();
            self.host_client(&peer, budget).delete(id, cause).await
        };
        let was_lost = match self.follow(id, deadline, call).await {
            Err(problem) if problem.code == Code::Lost => true,
            outcome => outcome.map(|()| false)?,
        };
        let host = self.store.view().guests.get(&id).map(|guest| guest.host.clone());
        if let Some(host) = host.filter(|_| !was_lost) {
            self.note_deleted(&host, &[id]);
        }
        let noted = self.store.transact(|edit| {
            match edit.view.guests.get(&id).filter(|guest| guest.life != Life::Deleted) {
                Some(guest) if was_lost && guest.life != Life::Lost => {
                    return Err(Problem::unsent("the guest has just been found again"));
                }
                Some(guest) => match guest.recovering_on.first().filter(|_| was_lost) {
                    Some(host) => return Err(being_recovered(&guest.facts.name, host)),
                    None => {
                        edit.view.check_not_being_replaced(guest)?;
                        set_deleted(edit, guest)
                    }
                },
                None => {}
            }
            edit.forget_rules(id);
            Ok(())
        });
        // A host reports its deletions until the ledger has noted them.
        noted.await.or_else(|problem| if was_lost { Err(problem) } else { Ok(()) })?;
        if was_lost {
            return self.entrust_grave(id).await;
        }
        self.publish_ends(&[id]).await;
        Ok(())
    }
}
