//! Carries commands to hosts, and keeps the withdrawals of failed pauses in the ledger. Every
//! controller sends each of them, since the one that stored it may die or stay cut off. It also
//! keeps its own on its disk, in case it dies before the ledger has them.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use stillpoint_api::{
    Code, CommandCall, GuestCall, GuestReply, GuestService, Hold, Problem, Result,
};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{COMMAND_BUDGET, Deliver, Identity, Peer, Shelf};
use stillpoint_runstate::{Answer, Command, DeliveryId, Epoch, Refusal, Request};
use tokio::time::Instant;

use crate::Controller;
use crate::hosts::hearsay::in_doubt;
use crate::key::Key;
use crate::view::View;

#[async_trait]
impl Deliver for Controller {
    async fn deliver(
        &self,
        guest: GuestId,
        request: &Request,
        deadline: Instant,
    ) -> Result<Answer> {
        let call = |peer, budget| async move {
            // Such a host would also grant a try that has been withdrawn.
            let is_try =
                matches!(request.command, Command::Pause { .. }) && request.group().is_some();
            if (is_try || request.delivery.is_group()) && !self.checks_holds(&peer) {
                return Err(Problem::unsent(
                    "the guest's host may run 0.3.0, which cannot withdraw one try; leave out try_id",
                ));
            }
            // A host whose answers are being lost must not be given a hold to take.
            if let Command::Pause { .. } = request.command {
                let heard = self.host_client(&peer, budget).judge(None).await;
                heard.map_err(Problem::unsent)?;
            }
            let host =
                || self.host_client(&peer, deadline.saturating_duration_since(Instant::now()));
            match host().command(guest, request.clone()).await? {
                held @ Answer::Held { epoch, .. }
                    if request.needs_hold && !self.checks_holds(&peer) =>
                {
                    check_in_force(epoch, host().show(guest).await.map(|it| it.holds))
                        .map(|()| held)
                }
                answer => Ok(answer),
            }
        };
        let Err(refusal) = self.store.check_loaded() else {
            return self.follow(guest, deadline, call).await;
        };
        let (_, peer) = self.find_by_hearsay(&guest.to_string()).ok_or(refusal)?;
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

/// A daemon of 0.3.0 gives a repeated pause its first answer, whatever has become of the hold.
fn check_in_force(hold: Epoch, shown: Result<Vec<Hold>>) -> Result<()> {
    match shown {
        Ok(holds) if holds.iter().any(|it| it.epoch == hold) => Ok(()),
        Ok(_) => Err(Refusal::Cancelled.into()),
        // The guest has left with the hold, and its next host gets the pause again.
        Err(left) if left.code == Code::NotHere => Err(left),
        Err(problem) => Err(Problem::unreachable(format!("the hold cannot be checked: {problem}"))),
    }
}

impl Controller {
    fn checks_holds(&self, peer: &Peer) -> bool {
        let Identity::Host(name) = &peer.identity else { return false };
        if self.store.check_loaded().is_err() {
            let hosts = self.presence.lock();
            return hosts
                .get(name)
                .and_then(|it| it.hearsay.as_ref())
                .is_some_and(|it| it.checks_holds);
        }
        let view = self.store.view();
        view.host_is(name, |host| host.record.as_ref().is_some_and(|it| it.facts.checks_holds))
    }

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
