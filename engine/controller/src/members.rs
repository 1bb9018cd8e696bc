//! Which controllers are alive.
//!
//! Each rewrites its own key twice a second, and deletes the key of one that has stopped doing so.
//! All therefore agree on the members, and one that cannot reach the ledger loses its share. A lone
//! controller has nobody to convince, and writes nothing.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::Result;
use tokio::time::{Instant, sleep};

use crate::Controller;
use crate::attempts::{Move, record};
use crate::key::Key;
use crate::records::{FORMAT, Format, Member};
use crate::store::Edit;
use crate::view::View;

const BEAT_EVERY: Duration = Duration::from_millis(500);
const DEAD_AFTER: Duration = Duration::from_millis(2500);

/// Since when this controller has been running without a break. Only from then on does another
/// node's silence say anything about that node.
pub struct Vigil {
    since: Instant,
    last_tick: Instant,
}

impl Vigil {
    const BREAK: Duration = Duration::from_millis(1500);

    pub fn new() -> Self {
        Self { since: Instant::now(), last_tick: Instant::now() }
    }

    pub fn restart(&mut self) {
        *self = Self::new();
    }

    fn tick(&mut self) {
        *self = Self { since: self.since(), last_tick: Instant::now() };
    }

    pub fn since(&self) -> Instant {
        if self.last_tick.elapsed() > Self::BREAK { Instant::now() } else { self.since }
    }
}

impl Controller {
    pub(crate) async fn keep_vigil(self: Arc<Self>) {
        loop {
            sleep(BEAT_EVERY).await;
            self.vigil.lock().tick();
        }
    }

    pub(crate) async fn stay_a_member(self: Arc<Self>) {
        // The others' beats can be missed only while this one's own get through.
        let mut hearing = Vigil::new();
        loop {
            if self.beat().await.is_ok() {
                hearing.tick();
                let _ = self.remove_the_dead(&hearing).await;
            } else {
                hearing.restart();
                sleep(BEAT_EVERY / 5).await;
            }
            let key = Key::Member(self.config.address.clone());
            let must_return = |view: &View| !self.is_member(view) && !self.store.is_recovering();
            self.store.wait_for(key, Instant::now() + BEAT_EVERY, must_return).await;
        }
    }

    /// Also true of a stranger with this controller's address, which is left to its next beat.
    fn is_member(&self, view: &View) -> bool {
        view.members.contains_key(&self.config.address)
    }

    async fn beat(&self) -> Result<()> {
        let beat = self.store.transact(|edit| {
            if edit.view.format.as_ref().is_none_or(|format| format.version < FORMAT) {
                edit.put(Key::Format, &Format { version: FORMAT });
            }
            // Each return moves a share of the hosts, so one that was removed must first be steady.
            let is_due = match self.is_listed(edit.view) {
                true => edit.view.members.len() > 1,
                false => edit.view.members.is_empty() || !self.store.is_recovering(),
            };
            if is_due {
                self.sign_in(edit);
            }
            Ok(())
        });
        beat.await
    }

    /// Records an attempt that this controller will launch. The others would take a starter that is
    /// not listed for dead, and abort the attempt before its source had been told.
    pub(crate) fn record_move(&self, edit: &mut Edit, step: Move) {
        if !self.is_listed(edit.view) {
            self.sign_in(edit);
        }
        record(edit, step, self.boot, self.wall_ms());
    }

    fn is_listed(&self, view: &View) -> bool {
        view.members.get(&self.config.address).is_some_and(|me| me.boot == self.boot)
    }

    fn sign_in(&self, edit: &mut Edit) {
        edit.put(Key::Member(self.config.address.clone()), &Member { boot: self.boot });
    }

    async fn remove_the_dead(&self, hearing: &Vigil) -> Result<()> {
        let removal = self.store.transact_in_batches(|edit| {
            for (address, member) in &edit.view.members {
                let is_dead = member.written.max(hearing.since()).elapsed() >= DEAD_AFTER;
                if is_dead && *address != self.config.address && !edit.is_full() {
                    tracing::warn!(controller = address, "taking over from a silent controller");
                    edit.delete(Key::Member(address.clone()));
                }
            }
        });
        removal.await
    }
}
