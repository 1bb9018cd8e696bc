//! Turns changes of the view into work for this controller.
//!
//! Sharing only spreads the work. If two controllers both think that something is theirs, the
//! ledger's conditions still let only one of them act.

use std::collections::BTreeSet;
use std::ops::Bound;

use stillpoint_api::{Migration, MigrationEnd};
use stillpoint_handoff::{AttemptId, Verdict};
use stillpoint_state::attempts::ending;
use stillpoint_state::drains::record::Ending;
use stillpoint_state::records::{AttemptRecord, DrainId};
use stillpoint_state::rollouts::record::Stage;
use stillpoint_state::view::{Event, View};

use crate::Controller;
use crate::attempts::describe;
use crate::chores::Chore;
use crate::drains::planner;
use crate::trim::SUBJECT;

const HOSTS_AT_ONCE: usize = 512;

impl Controller {
    pub(crate) fn keeps_host(&self, view: &View, name: &str) -> bool {
        view.keeper(name) == Some(&self.config.address)
    }

    pub(crate) fn inherits(&self, view: &View, subject: &str) -> bool {
        view.heir(subject) == Some(&self.config.address)
    }

    pub(crate) fn started(&self, record: &AttemptRecord) -> bool {
        record.terms.as_ref().is_some_and(|terms| terms.starter == self.boot)
    }

    /// An attempt is its starter's while that lives, and then goes with its source.
    pub(crate) fn oversees(&self, view: &View, record: &AttemptRecord) -> bool {
        let starter = record.terms.as_ref().map(|terms| terms.starter);
        let starter_lives = view.members.values().any(|member| Some(member.boot) == starter);
        self.started(record) || !starter_lives && self.keeps_host(view, &record.ticket().from)
    }

    pub(crate) fn dispatch(&self, view: &View, mut events: Vec<Event>) {
        events.dedup();
        self.update_directory(view, &events);
        // A move names each of its hosts several times.
        let mut loaded = BTreeSet::new();
        for event in events {
            match event {
                Event::Loaded => _ = self.store.author.set(self.boot),
                Event::Guest(_) => {}
                Event::Members => self.reshare(view),
                Event::Host(name) => {
                    let Some(host) = view.hosts.get(&name) else { continue };
                    host.attempts.iter().for_each(|id| self.attend_attempt(view, *id));
                    self.attend_host(view, &name, true);
                    self.setbacks.lock().pace.note_host(host);
                    self.turn_away_from(view, &name);
                }
                Event::Dispute(name) if self.keeps_host(view, &name) => self.suspect(&name),
                Event::Dispute(_) => {}
                Event::Load(name) if loaded.insert(name.clone()) => {
                    self.attend_host(view, &name, false)
                }
                Event::Load(_) => {}
                Event::Attempt { id, recorded, decided, settled } => {
                    let Some(record) = view.attempts.get(&id) else { continue };
                    if !self.unseen.see(record) && recorded && self.started(record) {
                        self.launch(view, record, None);
                    }
                    let now = tokio::time::Instant::now();
                    if decided || settled {
                        self.setbacks.lock().note_figures(view, record, now);
                    } else if record.is_undecided() && record.progress.is_some() {
                        self.setbacks.lock().pace.note(view, record, now);
                    }
                    if record.progress.is_some() {
                        self.turn_away_from(view, &record.ticket().to);
                    }
                    if !decided && record.decision.verdict() == Some(Verdict::Aborted) {
                        self.setbacks.lock().note_cause(view, record, now);
                    }
                    if decided {
                        let aborted = record.decision.verdict() == Some(Verdict::Aborted);
                        if aborted {
                            self.setbacks.lock().note_abort(view, record, now);
                        }
                        self.mover.note_verdict();
                        if aborted && self.oversees(view, record) {
                            let (guest, reason) = (&record.attempt.guest.name, &record.reason);
                            tracing::info!(%id, guest, ?reason, "a migration has aborted");
                        }
                    }
                    self.attend_attempt(view, id);
                }
                Event::Ended(id, ending) => self.count_migration(view, id, ending),
                Event::Seats => self.mover.note_verdict(),
                Event::Drain(id) => {
                    let in_flight = view.in_flight.get(&id).into_iter().flatten();
                    in_flight.for_each(|id| self.attend_attempt(view, *id));
                    self.mover.note_new_orders();
                    self.attend_drain(view, id);
                    if let Some(drain) = view.drains.get(&id) {
                        let state = match drain.ended {
                            None => "running",
                            Some(Ending::Done) => "done",
                            Some(Ending::Cancelled) => "cancelled",
                        };
                        tracing::info!(%id, hosts = drain.hosts.len(), "a drain is {state}");
                    }
                }
                Event::Withdrawal(guest, delivery) => {
                    self.take_up_withdrawal(view, (guest, delivery))
                }
                Event::Finished => self.attend_trimming(view),
            }
        }
    }

    fn count_migration(&self, view: &View, id: AttemptId, ending: ending::Ending) {
        let Some(record) = view.attempts.get(&id) else { return };
        let own = record.share_of(ending, self.boot);
        if let Some(observer) = &self.config.on_migration_end
            && (own.has_outcome || own.is_settled)
        {
            let Migration { outcome, activated, progress, .. } = describe(view, record);
            observer(&MigrationEnd {
                outcome: outcome.filter(|_| own.has_outcome),
                blackout_ms: progress.blackout_ms.filter(|_| own.is_settled && activated),
                comparison: progress.comparison.filter(|_| own.is_settled),
            });
        }
    }

    /// A controller has come or gone.
    fn reshare(&self, view: &View) {
        self.unseen.forget_the_missed(view);
        self.vigil.lock().restart();
        self.setbacks.lock().recall(view, tokio::time::Instant::now(), self.wall_ms());
        self.mover.note_new_orders();
        self.wake(Chore::Reshare);
        view.evacuations.plans.keys().for_each(|name| self.attend_host(view, name, true));
        view.open.iter().for_each(|(_, id)| self.attend_attempt(view, *id));
        let last_moves = view.losses.guests().filter_map(|it| view.losses.attempts(it).next_back());
        last_moves.for_each(|id| self.attend_saved_guest(view, id));
        view.running_drains().for_each(|(id, _)| self.attend_drain(view, id));
        view.withdrawals.keys().for_each(|key| self.take_up_withdrawal(view, *key));
        self.attend_trimming(view);
    }

    /// The only walk over the fleet. It lets go of the view after each few hosts.
    pub(crate) async fn take_up_share(&self) {
        let mut after = Some(String::new());
        while let Some(last) = after {
            after = self.attend_hosts_after(&self.store.view(), &last);
            tokio::task::yield_now().await;
        }
    }

    /// Returns the last one, if more may follow.
    fn attend_hosts_after(&self, view: &View, last: &str) -> Option<String> {
        let hosts = view.hosts.range::<str, _>((Bound::Excluded(last), Bound::Unbounded));
        for ((name, host), count) in hosts.zip(1..) {
            if view.keeper_of(host) == Some(&self.config.address)
                || !(host.drains.is_empty() && host.intent.cordons.is_empty())
            {
                self.attend_host(view, name, true);
            }
            if count == HOSTS_AT_ONCE {
                return Some(name.clone());
            }
        }
        None
    }

    fn attend_host(&self, view: &View, name: &str, health_changed: bool) {
        let Some(host) = view.hosts.get(name) else { return };
        self.attend_power(view, host, health_changed);
        self.attend_notices(view, host);
        if health_changed && crate::guests::bases::has_unused(host) && self.keeps_host(view, name) {
            self.wake(Chore::Bases(name.to_owned()));
        }
        if crate::rollouts::stays::has_work(view, host) && self.keeps_host(view, name) {
            self.wake(Chore::Stays(name.to_owned()));
        }
        let is_emptying = host.intent.retired || host.intent.is_cordoned() && host.is_at_rest();
        let has_plans = host.drain().is_some() || !host.status.blockers.is_empty();
        if (health_changed || is_emptying || has_plans) && self.keeps_host(view, name) {
            if health_changed || is_emptying {
                self.wake(Chore::Host(name.to_owned()));
            }
            if has_plans {
                self.mover.note_source(name);
            }
            // The controller that tends the rollout may have no path to it.
            for turn in host.intent.turns.iter().filter(|turn| turn.stage == Stage::Returning) {
                self.wake(Chore::Welcome(turn.rollout, name.to_owned()));
            }
        }
        if health_changed && !host.drains.is_empty() {
            // It may have left its drain, or gone to another controller.
            self.mover.note_source(name);
        }
        let is_evacuated = host.drain().is_some() || view.evacuations.plans.contains_key(name);
        if is_evacuated && self.inherits(view, planner::SUBJECT) {
            self.planner.note(name);
        }
        if health_changed || host.outbound == 0 || !host.lost.is_empty() {
            // A turn may outlast its rollout's cancel.
            let turns =
                host.intent.cordons.iter().filter(|cordon| host.intent.is_for_a_turn(cordon));
            let all = host.drains.keys().copied().chain(turns.filter_map(|cordon| cordon.drain));
            let watchers = host.lost.iter().flat_map(|id| &view.guests[id].drains).copied();
            all.chain(watchers).for_each(|id| self.attend_drain(view, id));
        }
    }

    fn attend_drain(&self, view: &View, id: DrainId) {
        let is_rollout = view.drains.get(&id).is_some_and(|order| order.rollout.is_some());
        if is_rollout {
            self.rollout_news.notify_waiters();
        }
        if self.inherits(view, &id.to_string()) {
            self.wake(if is_rollout { Chore::Rollout(id) } else { Chore::Drain(id) });
        }
    }

    fn attend_trimming(&self, view: &View) {
        if self.inherits(view, SUBJECT) {
            self.wake(Chore::Trim);
        }
    }
}
