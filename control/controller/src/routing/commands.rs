//! Carries commands to hosts, and keeps the withdrawals of failed pauses in the ledger. The other
//! controllers send one that stays there, since the one that stored it may have died or be cut off.
//! Each also keeps its own on its disk, in case it dies before the ledger has them.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use stillpoint_api::{
    Code, CommandCall, GuestCall, GuestHome, GuestReply, GuestService, Problem, Result,
};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{COMMAND_BUDGET, Deliver, Shelf, spawn};
use stillpoint_router::{Router, name_of};
use stillpoint_runstate::{Answer, DeliveryId, Request};
use stillpoint_state::key::Key;
use stillpoint_state::view::View;
use tokio::time::{Instant, sleep_until};

use crate::Controller;

const HELP_AFTER: Duration = Duration::from_millis(500);

#[async_trait]
impl Deliver for Controller {
    const OUTLIVES_GUESTS: bool = true;

    async fn deliver(
        &self,
        guest: GuestId,
        request: &Request,
        deadline: Instant,
    ) -> Result<Answer> {
        let may_be_replaced =
            request.command.ends_a_stop() && self.router.directory.whereabouts(guest).is_none();
        let guest = if may_be_replaced { self.store.view().heir_of_stops(guest) } else { guest };
        let outcome = self.router.deliver(self, guest, request, deadline).await;
        match outcome.map_err(|it| self.unless_restarting(guest, it)) {
            Err(lost) if lost.code == Code::Lost => {
                Err(Box::pin(self.unless_stopped_by(guest, request, lost, deadline)).await)
            }
            // The view has caught up meanwhile. `not_found` would settle a call that the heir needs.
            Err(gone)
                if gone.code == Code::NotFound
                    && self.store.view().heir_of_stops(guest) != guest =>
            {
                Err(Problem::unreachable("the guest has just been booted afresh; repeat the call"))
            }
            outcome => outcome,
        }
    }

    async fn store_withdrawal(&self, guest: GuestId, request: &Request) -> Result<()> {
        let stored = self.store.transact(|edit| {
            edit.put(Key::Withdrawal(guest, request.delivery), request);
            Ok(())
        });
        stored.await
    }

    async fn erase_withdrawal(&self, guest: GuestId, delivery: DeliveryId) -> Result<()> {
        let erased = self.store.transact(|edit| {
            if edit.view.withdrawals.contains_key(&(guest, delivery)) {
                edit.delete(Key::Withdrawal(guest, delivery));
            }
            Ok(())
        });
        erased.await
    }
}

impl Controller {
    /// Call it once, before any client is served.
    pub fn keep_withdrawals_on(&self, shelf: Arc<dyn Shelf>) {
        self.router.courier.keep_withdrawals_on(&self.shared(), shelf);
    }

    pub(crate) async fn command(
        &self,
        guest: GuestId,
        call: CommandCall,
        deadline: Instant,
    ) -> Result<GuestReply> {
        let answer = self.router.courier.send(&self.shared(), guest, call, deadline).await?;
        Ok(GuestReply::Answer { guest_id: guest.to_string(), answer })
    }

    pub(crate) fn home_for_clients(&self, guest: &str) -> GuestHome {
        let Router { directory, hearsay, .. } = &self.router;
        if self.store.check_loaded().is_err() {
            let is_retired = |(_, peer)| self.is_said_to_be_retired(name_of(&peer));
            let is_gone = hearsay.find(guest).is_some_and(is_retired);
            return if is_gone { GuestHome::Nowhere } else { GuestHome::Unknown };
        }
        match directory.last_host_of(guest) {
            Some(host) if self.is_said_to_be_retired(&host) => GuestHome::Nowhere,
            Some(host) => GuestHome::At(directory.host(&host).api.clone()),
            None => GuestHome::Nowhere,
        }
    }

    /// From a host that a client has asked, and that no longer has the guest.
    pub(crate) async fn pass_on_withdrawal(
        &self,
        guest: &str,
        call: CommandCall,
        within: Duration,
    ) -> Result<(String, Answer)> {
        if !call.command.is_withdrawal() {
            return Err(Problem::new(Code::Forbidden, "a host may pass on only withdrawals"));
        }
        let deadline = Some((Instant::now() + within.min(COMMAND_BUDGET)).into_std());
        match self.guest_call(guest, GuestCall::Command(CommandCall { deadline, ..call })).await? {
            GuestReply::Answer { guest_id, answer } => Ok((guest_id, answer)),
            _ => Err(Problem::unreachable("the reply does not fit the call")),
        }
    }

    pub(crate) fn take_up_withdrawal(&self, view: &View, key: (GuestId, DeliveryId)) {
        let Some(stored) = view.withdrawals.get(&key) else { return };
        // The controllers join in one after another.
        let order = view.succession(&key.0.to_string());
        let turn = 1 + order.iter().position(|it| *it == self.config.address).unwrap_or(0) as u32;
        let due = stored.since + HELP_AFTER * if stored.inherited { 0 } else { turn };
        let this = self.shared();
        spawn(async move {
            sleep_until(due).await;
            let left = this.store.view().withdrawals.get(&key).map(|it| it.record.clone());
            left.into_iter().for_each(|request| this.router.courier.take_up(&this, key.0, request));
        });
    }
}
