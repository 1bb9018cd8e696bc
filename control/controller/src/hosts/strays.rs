//! Stops the copies of guests that were recovered or deleted as lost, whether their host is called
//! or asks. They are paused, since a copy may have the only trace of what it did meanwhile.

use std::time::Duration;

use futures_util::future::{join_all, select_ok};
use stillpoint_api::{Code, Problem, Result};
use stillpoint_ledger::Revision;
use stillpoint_protocol::{
    Context, ControllerClient, CopyReport, HostFacts, Identity, Peer, Role, Stray, spawn,
};
use stillpoint_runstate::{Command, Request, moves_of};
use stillpoint_state::guests::ownership;
use stillpoint_state::records::Life;
use stillpoint_state::view::View;

use super::audit::CALL_BUDGET;
use crate::Controller;

/// Whether the guest has been recovered, booted afresh or deleted since its host was given up.
fn is_superseded(view: &View, copy: &CopyReport) -> bool {
    match view.guests.get(&copy.guest.id) {
        Some(known) if known.life == Life::Deleted => true,
        Some(known) if known.life == Life::Live => known.generation > copy.generation,
        _ if view.has_grave(copy.guest.id) => true,
        _ => view.guests_named(&copy.guest.name).any(|it| it.life == Life::Live),
    }
}

/// The same for a host that is not retired, whose older copies are mostly those of moves.
fn is_stray(view: &View, copy: &CopyReport) -> bool {
    let recoveries = |generation| generation - moves_of(generation);
    let is_recovered = view.guests.get(&copy.guest.id).is_some_and(|known| {
        known.life == Life::Live && recoveries(known.generation) > recoveries(copy.generation)
    });
    matches!(copy.role, Role::Owner(_)) && (is_recovered || view.has_grave(copy.guest.id))
}

fn strays(view: &View, name: &str, is_retiree: bool, copies: &[CopyReport]) -> Vec<Stray> {
    let (id, holder) = match is_retiree {
        true => (format!("{name} is retired"), "its host is retired"),
        false => (format!("given up on {name}"), "it was deleted or recovered as lost"),
    };
    let must_stop = |copy: &&CopyReport| match copy.role {
        Role::Owner(_) if is_retiree => !view.is_gathering() && is_superseded(view, copy),
        _ => is_stray(view, copy),
    };
    let stray = |copy: &CopyReport| {
        let pause = Request::new(id.clone(), Command::Pause { ttl: None, holder: holder.into() });
        Stray { guest: copy.guest.id, generation: copy.generation, pause }
    };
    copies.iter().filter(must_stop).map(stray).collect()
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
