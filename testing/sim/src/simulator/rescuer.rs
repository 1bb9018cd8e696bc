//! Brings lost guests back from their saved copies, with `guest recover`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use stillpoint_api::{CommandCall, Guest, GuestCall, Recover, Result};
use stillpoint_checker::{Event, Nanos, Reply};
use stillpoint_handoff::GuestId;
use stillpoint_runstate::{Command, DOUBT_HOLDER, moves_of};
use tokio::time::sleep;

use super::clients::Client;
use super::operator::Operator;

impl Operator {
    /// Acts until every fault is over. It does not look whether a guest is lost.
    pub async fn recover_eagerly(self: Arc<Self>) {
        let (fleet, dice) = (&self.fleet, &self.fleet.stage.dice);
        let is_eager = dice.percent(60);
        while is_eager && (fleet.stage.is_stormy() || fleet.storm.in_force.load(Relaxed) > 0) {
            sleep(dice.millis(3000)).await;
            let client = dice.pick(&self.clients.lock());
            if !client.tried_to_delete.load(Relaxed) && fleet.has_rescue(client.guest) {
                let again = async {
                    sleep(dice.millis(300)).await;
                    self.recover(&client).await
                };
                drop(tokio::join!(biased; self.recover(&client), again));
            }
        }
    }

    /// Does what the blocker of a host with a last copy asks for.
    pub async fn free_the_keepers(&self) {
        let clients = self.clients.lock().clone();
        for client in clients.iter().filter(|it| it.is_gone() && self.fleet.has_rescue(it.guest)) {
            if client.tried_to_delete.load(Relaxed) {
                let was_deleted = client.deleted.load(Relaxed);
                client.delete().await;
                client.deleted.fetch_or(was_deleted, Relaxed);
            } else {
                drop(self.recover(client).await);
            }
        }
        // A guest has no client if the answer to its create was lost.
        for guest in self.fleet.truth.guests() {
            if clients.iter().all(|client| client.guest != guest)
                && self.fleet.copies_of(guest).next().is_none()
                && self.fleet.has_rescue(guest)
            {
                drop(self.recover_by_id(guest, "a stranger").await);
            }
        }
    }

    /// A guest has no client if the answer to its create was lost. If its host then copied none of its
    /// stops, it restarts held, and the operator resumes it. Nor has one that restarts under a new id, with
    /// the holds that clients gave up on when it was lost.
    pub async fn release_strangers(&self) {
        let (fleet, clients) = (&self.fleet, self.clients.lock().clone());
        let all: Vec<_> = fleet.living_hosts().flat_map(|it| it.computer.processes()).collect();
        for stranger in all.iter().filter(|it| clients.iter().all(|one| one.guest != it.shape.id)) {
            let holds = stranger.inspect(|it| it.state().holds.clone());
            for hold in
                holds.iter().filter(|hold| ["client", DOUBT_HOLDER].contains(&&*hold.holder))
            {
                let Ok(door) = fleet.stage.dice.pick(&fleet.controllers).guest_door() else {
                    return;
                };
                let resume = Command::Resume { epoch: hold.epoch };
                let call = GuestCall::Command(CommandCall::new(self.name("resume"), resume));
                let id = stranger.shape.id.to_string();
                drop(
                    door.life.spawn(async move { door.service.guest_call(&id, call).await }).await,
                );
            }
        }
    }

    /// A create that acted again after a lost ledger can have taken a saved guest's name.
    pub async fn delete_namesakes(&self, client: &Client) {
        let fleet = &self.fleet;
        let all: Vec<_> = fleet.living_hosts().flat_map(|it| it.computer.processes()).collect();
        let namesakes = all.iter().filter(|it| it.shape.name == client.created.name);
        for twin in namesakes.map(|it| it.shape.id).filter(|id| *id != client.guest) {
            let Ok(door) = fleet.stage.dice.pick(&fleet.controllers).guest_door() else { continue };
            fleet.truth.allow_deletion(twin);
            let id = twin.to_string();
            let delete = async move { door.service.guest_call(&id, GuestCall::Delete).await };
            drop(door.life.spawn(delete).await);
        }
    }

    /// What a truthful operator can say. A host that was retired may only be cut off.
    pub fn powered_off(&self) -> Vec<String> {
        let dead = self.fleet.hosts.iter().filter(|host| host.is_dead.load(Relaxed));
        dead.map(|host| host.name.clone()).filter(|name| self.has_tried_to_retire(name)).collect()
    }

    pub async fn recover(&self, client: &Client) -> Result<Guest> {
        self.recover_by_id(client.guest, &client.created.name).await
    }

    async fn recover_by_id(&self, lost: GuestId, name: &str) -> Result<Guest> {
        let (dice, id) = (&self.fleet.stage.dice, lost.to_string());
        let host = self.fleet.stage.strikes(50).then(|| dice.pick(&self.fleet.hosts).name.clone());
        let request_id = Some(self.name("recover"));
        let order =
            Recover { host, request_id, powered_off: self.powered_off(), ..Recover::default() };
        let what = format!("recover {name}");
        let guest =
            self.ask(&what, |api| async move { api.recover_guest(&id, order).await }).await?;
        self.fleet.truth.acknowledge_recovery(lost);
        Ok(guest)
    }
}

/// These recoveries may have undone commands, so the history checker gets their guests only up to them.
pub fn cut_at_recoveries(events: &mut Vec<Event>, recoveries: &BTreeMap<String, Nanos>) {
    let is_before = |guest: &String, time| recoveries.get(guest).is_none_or(|at| time < *at);
    // Where an earlier move landed may be seen only afterwards.
    let mut earlier = BTreeSet::new();
    events.retain_mut(|event| match event {
        Event::Call(call) => {
            if !is_before(&call.guest, call.during.returned()) {
                call.reply = Reply::Unknown;
            }
            is_before(&call.guest, call.during.sent())
        }
        Event::Created(look) | Event::Looked(look) => {
            is_before(&look.guest, look.during.returned())
        }
        Event::Summed(sum) => is_before(&sum.guest, sum.during.returned()),
        Event::Migration(look) => {
            if is_before(&look.guest, look.during.returned()) {
                earlier.insert(look.id.clone());
            }
            earlier.contains(&look.id)
        }
        Event::Ran(run) => moves_of(run.generation) == run.generation,
        _ => true,
    });
}
