//! Stops the copies of guests that were recovered or deleted as lost, whether their host is called
//! or asks. They are paused, since a copy may have the only trace of what it did meanwhile.

use std::time::Duration;

use futures_util::future::{join_all, select_ok};
use stillpoint_api::{Code, Problem, Result};
use stillpoint_ledger::Revision;
use stillpoint_protocol::{
    Context, ControllerClient, CopyReport, HostFacts, Identity, Peer, Role, Stray, spawn,
};
use stillpoint_runstate::is_recovered_since;
use stillpoint_state::guests::ownership;
use stillpoint_state::records::{GuestRecord, Life};
use stillpoint_state::view::View;

use super::audit::CALL_BUDGET;
use crate::Controller;

/// Whether the guest has been recovered, booted afresh or deleted since this copy was given up.
fn is_stray(view: &View, copy: &CopyReport, host: &str, is_retiree: bool) -> bool {
    let (id, known) = (copy.guest.id, view.guests.get(&copy.guest.id));
    if !matches!(copy.role, Role::Owner(_)) {
        return false;
    } else if is_retiree {
        let has_namesake = || {
            view.guests_named(&copy.guest.name).any(|it| it.life == Life::Live && it.facts.id != id)
        };
        let has_gone_on = known.is_some_and(|it| it.has_gone_on_from(copy.generation));
        return !view.is_gathering() && (has_gone_on || view.has_grave(id) || has_namesake());
    }
    // A pause names no generation, and the report may be older than the guest's return to that host.
    let may_be_there = |it: &GuestRecord| {
        it.life == Life::Live && it.host == host
            || it.recovering_on.contains(host)
            || view
                .open_attempts(id)
                .any(|it| it.ticket().to == host && it.ticket().generation > copy.generation)
    };
    view.has_grave(id)
        || known.is_some_and(|it| {
            is_recovered_since(copy.generation, it.generation) && !may_be_there(it)
        })
}

pub fn strays(view: &View, name: &str, is_retiree: bool, copies: &[CopyReport]) -> Vec<Stray> {
    let strays = copies.iter().filter(|copy| is_stray(view, copy, name, is_retiree));
    strays.map(|copy| Stray::new(copy.guest.id, copy.generation, name, is_retiree)).collect()
}

impl Controller {
    /// For a host that has just been audited. If this fails, the next audit does the same.
    pub(super) async fn stop_strays(&self, name: &str, peer: &Peer, copies: &[CopyReport]) {
        let strays = strays(&self.store.view(), name, false, copies);
        self.pause_strays(peer, strays).await;
    }

    /// For a retired machine, which does not ask if it runs 0.4.0. Its next heartbeat tries again.
    pub(super) async fn stop_superseded(&self, name: &str, peer: &Peer) -> Result<()> {
        let (host, revision) = (self.host_client(peer, CALL_BUDGET), self.store.view().revision);
        let copies = host.inventory(false, Vec::new(), None).await?.copies;
        let strays = strays(&self.store.view(), name, true, &copies);
        self.pause_strays(peer, strays).await;
        self.note_second_copies(name, &peer.address, &copies, revision).await
    }

    /// Answers a host's question.
    pub(crate) async fn name_strays(
        &self,
        context: Context,
        name: String,
        facts: HostFacts,
        copies: Vec<CopyReport>,
    ) -> Result<Vec<Stray>> {
        if let Identity::Host(caller) = &context.from {
            if *caller != name {
                return Err(Problem::new(Code::Forbidden, "a host asks only about itself"));
            }
            // Its heartbeats leave out the copies that are in a move.
            self.callers.lock().note(&name, &facts, !copies.is_empty());
            if !self.store.is_current()
                && let Some(strays) =
                    self.ask_others_for_strays(&name, &facts, &copies, context.budget / 2).await
            {
                return Ok(strays);
            }
        }
        self.strays_among(name, facts, copies)
    }

    /// A view that is not current may lack a recovery.
    fn strays_among(
        &self,
        name: String,
        facts: HostFacts,
        copies: Vec<CopyReport>,
    ) -> Result<Vec<Stray>> {
        if !self.store.is_current() {
            return Err(Problem::unsent("this controller cannot read the ledger"));
        }
        let (this, view) = (self.shared(), self.store.view());
        // By its boot, since a ledger on an old disk may not know that the name has a successor.
        let is_retiree = view.host_is(&name, |it| it.intent.retirees.has_boot(facts.machine.boot));
        let (strays, revision) = (strays(&view, &name, is_retiree, &copies), view.revision);
        if view.host_is(&name, |host| host.intent.retired && (is_retiree || copies.is_empty())) {
            spawn(async move {
                this.note_second_copies(&name, &facts.address, &copies, revision).await
            });
        }
        Ok(strays)
    }

    /// The same through the other controllers, which the host may be unable to reach.
    async fn ask_others_for_strays(
        &self,
        name: &str,
        facts: &HostFacts,
        copies: &[CopyReport],
        budget: Duration,
    ) -> Option<Vec<Stray>> {
        let ask = |address| {
            Box::pin(async move {
                let peer = Peer { identity: Identity::Controller, address };
                let other = ControllerClient { network: &*self.network, peer: &peer, budget };
                other.strays(name.into(), facts.clone(), copies.to_vec()).await
            })
        };
        let others = Some(self.other_controllers()).filter(|all| !all.is_empty())?;
        select_ok(others.into_iter().map(ask)).await.ok().map(|(strays, _)| strays)
    }

    async fn pause_strays(&self, peer: &Peer, strays: Vec<Stray>) {
        let host = self.host_client(peer, CALL_BUDGET);
        join_all(strays.into_iter().map(|stray| host.command(stray.guest, stray.pause))).await;
    }

    /// Gives a retired host the problem `second_copy`. It had these `copies` at `revision`.
    async fn note_second_copies(
        &self,
        name: &str,
        address: &str,
        copies: &[CopyReport],
        revision: Revision,
    ) -> Result<()> {
        let noted = self.store.transact(|edit| {
            // Once it has a successor, the name's disputes are that one's.
            if edit.view.host_is(name, |host| host.intent.retired) {
                ownership::drop_disputes_of(edit, name, copies, revision);
                let strays = strays(edit.view, name, true, copies);
                let is_stray =
                    |copy: &&CopyReport| strays.iter().any(|it| it.guest == copy.guest.id);
                for copy in copies.iter().filter(is_stray) {
                    ownership::note_stray(edit, name, address, copy);
                }
            }
            Ok(())
        });
        noted.await
    }
}
