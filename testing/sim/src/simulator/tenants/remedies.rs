//! What an operator does for a tenant's guest that blocks a rollout, as the blocker advises.

use std::sync::Arc;

use stillpoint_api::*;
use stillpoint_runstate::{Command, DOUBT_HOLDER};

use super::Tenant;

impl Tenant {
    /// A guest that was booted afresh has kept its name, its pin and its stops, under another id.
    pub fn as_it_is_now(&self) -> Self {
        let processes = self.fleet().living_hosts().flat_map(|it| it.computer.processes());
        let id = processes.filter(|it| it.shape.name == self.name).map(|it| it.shape.id).last();
        Self { operator: self.operator.clone(), name: self.name.clone(), id: id.unwrap_or(self.id) }
    }

    pub async fn unpin(&self) -> Result<()> {
        match self.change(GuestChange { pinned: Some(None), ..GuestChange::default() }).await {
            Err(problem) if problem.retryable => Err(problem),
            _ => Ok(()),
        }
    }

    /// For a guest that a blocker names as not started.
    pub async fn start_by_hand(&self) {
        if self.fleet().copies_of(self.id).next().is_some() {
            self.fleet().stage.mark("stay: the operator starts a guest that is named");
            return drop(self.send(Command::Start { after: None }).await);
        }
        self.fleet().stage.mark("stay: the operator recovers a guest that is named");
        self.boot_afresh().await;
    }

    async fn boot_afresh(&self) {
        let (id, request_id) = (self.id.to_string(), Some(self.operator.name("recover")));
        let powered_off = self.operator.powered_off();
        let order = Recover { afresh: true, powered_off, request_id, ..Recover::default() };
        let boot = |api: Arc<dyn FleetService>| async move { api.recover_guest(&id, order).await };
        drop(self.operator.ask("boot afresh", boot).await);
    }

    /// A guest comes back with such a hold if nobody can vouch for its stops.
    pub async fn end_doubt(&self) {
        let Some(process) = self.fleet().copies_of(self.id).next() else { return };
        let holds = process.inspect(|copy| copy.state().holds.clone());
        for hold in holds.iter().filter(|hold| hold.holder == DOUBT_HOLDER) {
            self.fleet().stage.mark("stay: a guest in doubt is resumed");
            drop(self.send(Command::Resume { epoch: hold.epoch }).await);
        }
    }

    /// A host that is retired before it has answered a restarted ledger may have had any guest. None
    /// of them comes back until an operator says that its machine is off.
    pub async fn recover_if_it_awaits_a_word(&self) {
        let (guest, kind) = (Some(self.id.to_string()), Some("restart_waits".into()));
        let query = EventQuery { guest, kind, ..EventQuery::default() };
        let powered_off = self.operator.powered_off();
        if powered_off.is_empty() || self.fleet().copies_of(self.id).next().is_some() {
            return;
        }
        let log = self.operator.ask("events", |api| async move { api.events(query).await }).await;
        let asks =
            |it: &LogEvent| it.detail.as_ref().is_some_and(|it| it.contains("--powered-off"));
        if log.is_ok_and(|page| page.events.iter().any(asks)) {
            self.fleet().stage.mark("stay: a guest waits for the word that a host is off");
            self.boot_afresh().await;
        }
    }
}
