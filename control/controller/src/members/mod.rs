//! Which controllers are alive, and which of them share the work.
//!
//! Each rewrites its own key twice a second. One that has stopped doing so is set aside by the others,
//! and then deleted. One that is much slower than they are steps aside by itself. A lone controller
//! has nobody to convince, and writes nothing unless writes have failed.

pub mod backlog;
pub mod older;
pub mod standing;
pub mod upgrade;

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_ok;
use stillpoint_api::Result;
use stillpoint_protocol::RecentDelay;
use stillpoint_state::attempts::{Move, Panel, record};
use stillpoint_state::key::Key;
use stillpoint_state::members::Member;
use stillpoint_state::store::Edit;
use stillpoint_state::view::View;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Controller;

const BEAT_EVERY: Duration = Duration::from_millis(500);
/// It then loses its share, which harms no move.
const MISSED_AFTER: Duration = Duration::from_millis(1100);
/// The moves that it has recorded and not begun are then aborted.
const DEAD_AFTER: Duration = Duration::from_millis(2500);
/// Timers come first, so other tasks then wait for seconds.
const STARVED_AT: Duration = Duration::from_millis(200);
const NAP: Duration = Duration::from_millis(50);

/// Planning, and each change in the sharing, hold a controller up for a time that grows with the
/// fleet. If that counted as slowness, each change would cause the next.
fn slack(view: &View) -> Duration {
    Duration::from_micros(100) * view.tally.hosts as u32
}

/// Since when this controller has been running without a break. Only from then on does another
/// node's silence say anything about that node.
pub struct Vigil {
    since: Instant,
    /// The same, but `restart` leaves it alone.
    awake_since: Instant,
    last_tick: Instant,
    /// How late its tasks have run.
    delay: RecentDelay,
}

impl Vigil {
    const BREAK: Duration = Duration::from_millis(1500);

    pub fn new() -> Self {
        let now = Instant::now();
        Self { since: now, awake_since: now, last_tick: now, delay: RecentDelay::default() }
    }

    pub fn restart(&mut self) {
        *self = Self { awake_since: self.awake_since(), delay: self.delay, ..Self::new() };
    }

    fn tick(&mut self) {
        *self = Self {
            since: self.since(),
            awake_since: self.awake_since(),
            last_tick: Instant::now(),
            delay: self.delay,
        };
    }

    /// What this controller's own queues may add to a call, with its handshake.
    pub fn own_delay(&self) -> Duration {
        self.delay.get() * 8
    }

    /// A call that gets no answer then says nothing about the host.
    pub fn is_starved(&self) -> bool {
        self.delay.get() > STARVED_AT
    }

    pub fn since(&self) -> Instant {
        self.since.max(self.awake_since())
    }

    pub fn awake_since(&self) -> Instant {
        if self.last_tick.elapsed() > Self::BREAK { Instant::now() } else { self.awake_since }
    }
}

impl Controller {
    pub(crate) async fn keep_vigil(self: Arc<Self>) {
        let ticks = async {
            loop {
                sleep(BEAT_EVERY).await;
                self.vigil.lock().tick();
            }
        };
        tokio::join!(biased; ticks, self.time_naps());
    }

    /// A beat begins when the controller runs, and may end before it is held up again. So its round
    /// trips do not show a controller that runs only in short spells.
    async fn time_naps(&self) {
        loop {
            let nap = if self.store.view().members.len() > 1 { NAP } else { BEAT_EVERY };
            let due = Instant::now() + nap;
            sleep_until(due).await;
            let late = due.elapsed();
            self.standing.lock().note_oversleep(late);
            // After a break, every silence is counted anew anyway.
            if (NAP..Vigil::BREAK).contains(&late) {
                self.vigil.lock().delay.note(late);
            }
        }
    }

    pub(crate) async fn stay_a_member(self: Arc<Self>) {
        // The others' beats can be missed only while this one's own get through.
        let mut hearing = Vigil::new();
        self.store.wait_for(Key::Format, Instant::now() + BEAT_EVERY, |_| true).await;
        loop {
            let (began, was_aside) = (Instant::now(), self.is_aside());
            let to_ledger = async { self.beat().await.map(|()| began.elapsed()) };
            let mut own = None;
            match tokio::join!(biased; to_ledger, self.time_hosts()) {
                (Ok(to_ledger), to_hosts) => {
                    let beat_time = to_ledger.max(self.vigil.lock().delay.get());
                    own = Some(beat_time);
                    hearing.tick();
                    self.judge_self(to_ledger, to_hosts);
                    let _ = self.judge_others(&hearing, beat_time).await;
                }
                (Err(_), _) => {
                    hearing.restart();
                    sleep(BEAT_EVERY / 5).await;
                }
            }
            let key = Key::Member(self.config.address.clone());
            let has_news = |view: &View| {
                !view.members.contains_key(&self.config.address) || self.is_aside() != was_aside
            };
            let next = began + BEAT_EVERY;
            // Between two beats, another's silence could pass its limit and end unseen.
            if let Some(own) = own
                && let Some(due) = self.next_miss(&hearing, own).filter(|due| *due < next)
                && !self.store.wait_for(key.clone(), due, has_news).await
                && self.store.is_current()
            {
                let _ = self.judge_others(&hearing, own).await;
            }
            self.store.wait_for(key, next, has_news).await;
        }
    }

    /// When the first of the others counts as missed, unless it writes before then.
    fn next_miss(&self, hearing: &Vigil, own: Duration) -> Option<Instant> {
        let view = self.store.view();
        let others = view.members.iter().filter(|(address, _)| **address != self.config.address);
        let written = others.filter(|(_, it)| !it.is_aside).map(|(_, it)| it.written).min()?;
        Some(written.max(hearing.since()) + MISSED_AFTER + own * 2 + slack(&view))
    }

    pub(crate) fn is_aside(&self) -> bool {
        self.standing.lock().is_aside()
    }

    async fn beat(&self) -> Result<()> {
        let oldest_hold = self.oldest_own_hold();
        self.standing.lock().oldest_hold = oldest_hold;
        // Only a write shows that a ledger takes writes again.
        let is_refused = self.store.refusing_for().is_some();
        let prepared = self.prepare_upgrade().await?;
        let beat = self.store.transact(|edit| {
            if edit.view.format.is_none() && self.has_outlived(edit.view) {
                edit.touch(Key::NamesLost);
            }
            upgrade::write_format(edit, &prepared);
            let is_at_work = self.listing(edit.view).is_some_and(|me| !me.is_aside);
            if !is_at_work || is_refused || edit.view.members.len() > 1 {
                self.sign_in(edit);
            }
            Ok(())
        });
        beat.await
    }

    /// Of an empty ledger: whether the cluster had another before, whose guests' names are lost.
    fn has_outlived(&self, empty: &View) -> bool {
        self.config.known_hosts.has_had_any
            || self.known_hosts.lock().has_had_any && !empty.has_heard_a_host()
    }

    /// Until one of two hosts has answered. Every controller asks the same two.
    async fn time_hosts(&self) -> Duration {
        let (began, peers): (_, Vec<_>) = {
            let view = self.store.view();
            if view.members.len() <= 1 {
                return Duration::ZERO;
            }
            let mut up = view.hosts.values().filter(|host| host.is_up()).flat_map(|it| it.peer());
            (Instant::now(), [up.next(), up.next_back()].into_iter().flatten().collect())
        };
        let ask = |peer| Box::pin(async move { self.host_client(peer, BEAT_EVERY).boot().await });
        if peers.is_empty() || select_ok(peers.iter().map(ask)).await.is_ok() {
            return began.elapsed();
        }
        BEAT_EVERY
    }

    fn judge_self(&self, to_ledger: Duration, to_hosts: Duration) {
        let view = self.store.view();
        let others = view.members.iter().filter(|(address, _)| **address != self.config.address);
        let mut standing = self.standing.lock();
        let was_aside = standing.is_aside();
        let to_wake = standing.take_oversleep();
        standing.judge(
            to_ledger.max(to_hosts).max(to_wake).saturating_sub(slack(&view) / 2),
            others.map(|(_, other)| &other.record),
        );
        match (was_aside, standing.is_aside()) {
            (false, true) => tracing::warn!(
                ?to_ledger,
                ?to_hosts,
                ?to_wake,
                "this controller is much slower than the others, and leaves its work to them"
            ),
            (true, false) => tracing::info!("this controller takes its share of the work again"),
            _ => {}
        }
    }

    /// Records an attempt that this controller will launch. The others would take a starter that is
    /// not listed for dead, and abort the attempt before its source had been told.
    pub(crate) fn record_move(&self, edit: &mut Edit, step: Move) {
        if self.listing(edit.view).is_none() {
            self.sign_in(edit);
        }
        let panel = edit.term.map(|_| {
            let listed = edit.view.members.iter().map(|(address, it)| (address.clone(), it.boot));
            Panel::new(listed.chain([(self.config.address.clone(), self.boot)]).collect())
        });
        let record = record(edit, step, (self.boot, self.born.elapsed()), panel, self.wall_ms());
        let controller = self.shared();
        let request =
            stillpoint_state::attempts::orders::written_for(edit, record.ticket().attempt);
        edit.once_durable(move |revision| controller.launch_unless_seen(record, request, revision));
    }

    fn listing<'v>(&self, view: &'v View) -> Option<&'v Member> {
        view.members
            .get(&self.config.address)
            .map(|me| &me.record)
            .filter(|me| me.boot == self.boot)
    }

    fn sign_in(&self, edit: &mut Edit) {
        let mut standing = self.standing.lock();
        // Each return moves a share of the hosts, so one that the others missed must first be steady.
        let was_missed = match self.listing(edit.view) {
            Some(me) => me.was_missed,
            None => !edit.view.members.is_empty() && self.store.is_recovering(),
        };
        if was_missed {
            standing.step_aside();
        }
        edit.put(
            Key::Member(self.config.address.clone()),
            &Member {
                has_switches: self.config.switches.is_some(),
                ..standing.member(self.boot, self.highest_format())
            },
        );
    }

    /// Their beats may take as long as this one's `own` did.
    async fn judge_others(&self, hearing: &Vigil, own: Duration) -> Result<()> {
        let judged = self.store.transact_in_batches(|edit| {
            for (address, member) in &edit.view.members {
                if *address == self.config.address || edit.is_full() {
                    continue;
                }
                let quiet = member.written.max(hearing.since()).elapsed();
                // Its record was rewritten when it was missed.
                let (before, quiet) = match member.was_missed {
                    true => (MISSED_AFTER, quiet),
                    false => (Duration::ZERO, quiet.saturating_sub(slack(edit.view))),
                };
                if before + quiet >= DEAD_AFTER + own * 2 {
                    tracing::warn!(controller = address, "taking over from a silent controller");
                    edit.delete(Key::Member(address.clone()));
                } else if !member.is_aside && quiet >= MISSED_AFTER + own * 2 {
                    tracing::warn!(controller = address, "taking work from a late controller");
                    let missed =
                        Member { is_aside: true, was_missed: true, ..member.record.clone() };
                    edit.put(Key::Member(address.clone()), &missed);
                }
            }
        });
        judged.await
    }
}
