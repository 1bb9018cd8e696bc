//! Carries commands to hosts, and keeps the withdrawals of failed pauses in the ledger. Every
//! controller sends each of them, since the one that stored it may die or stay cut off. It also
//! keeps its own on its disk, in case it dies before the ledger has them.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use stillpoint_api::{Code, CommandCall, GuestCall, GuestReply, GuestService, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{COMMAND_BUDGET, Deliver, Shelf};
use stillpoint_runstate::{Answer, Command, DeliveryId, Request};
use stillpoint_state::key::Key;
use stillpoint_state::view::View;
use tokio::time::Instant;

use super::hearsay::in_doubt;
use crate::Controller;
use crate::tokens::check::has_just_judged;

#[async_trait]
impl Deliver for Controller {
    async fn deliver(
        &self,
        guest: GuestId,
        request: &Request,
        deadline: Instant,
    ) -> Result<Answer> {
        let guest = match request.command {
            Command::Withdraw => self.store.view().heir_of_stops(guest),
            _ => guest,
        };
        let call = |peer, budget| async move {
            // A host whose answers are being lost must not be given a hold to take.
            if matches!(request.command, Command::Pause { .. }) && !has_just_judged(&peer) {
                let heard = self.host_client(&peer, budget).judge(None).await;
                heard.map_err(Problem::unsent)?;
            }
            let host = self.host_client(&peer, deadline.saturating_duration_since(Instant::now()));
            host.command(guest, request.clone()).await
        };
        let Err(refusal) = self.store.check_loaded() else {
            return self.follow(guest, deadline, call).await;
        };
        let (_, peer) = self.find_by_hearsay(&guest.to_string()).ok_or(refusal)?;
        self.have_judged_by(&peer, deadline).await?;
        call(peer, deadline.saturating_duration_since(Instant::now())).await.map_err(in_doubt)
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
        self.courier.keep_withdrawals_on(&self.shared(), shelf);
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
        if let Some(stored) = view.withdrawals.get(&key) {
            self.courier.take_up(&self.shared(), key.0, stored.record.clone());
        }
    }
}
