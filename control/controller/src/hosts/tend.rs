//! The chore that looks after one host.

use std::mem::take;
use std::time::Duration;

use futures_util::future::join_all;
use stillpoint_api::Result;
use stillpoint_protocol::Peer;
use stillpoint_protocol::record::Digests;
use stillpoint_state::alarm::Alarm;
use stillpoint_state::hosts::heartbeat_interval;
use stillpoint_state::key::Key;
use stillpoint_state::records::HostRecord;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;

use super::audit::{AuditError, CALL_BUDGET};
use super::uncalled::without_note;
use super::{repair, safety};
use crate::Controller;

/// A host that misses this many heartbeats is called, and is silent if it does not answer.
pub const MISSED_HEARTBEATS: u32 = 3;

/// A host may come back while an audit waits on a dead connection. So a call this short decides.
const LAST_CALL: Duration = Duration::from_millis(500);

/// Between audits of a host that should be empty by now. It doubles, up to a second.
const FIRST_PAUSE: Duration = Duration::from_millis(2);

const MANY_MOVES: usize = 100;

/// One of them may be dead too.
const WITNESSES: usize = 2;

enum Need {
    Audit,
    /// It has these digests, and should carry something else.
    Record(Peer, Digests),
    /// It is retired, and the ledger still has guests there.
    Burial,
    /// It is silent, and was noted as heard, but its heartbeats have stopped.
    Unnoting,
    ListenUntil(Instant),
}

impl Controller {
    pub(crate) async fn tend_host(&self, name: &str, alarm: &Alarm) {
        let (mut pause, mut unanswered_since) = (FIRST_PAUSE, None);
        while let Some(need) = self.need_of(name) {
            let (asked, mut is_answered) = (Instant::now(), None);
            match need {
                Need::ListenUntil(_) if Box::pin(self.has_got_a_member(name)).await => {
                    self.with_presence(name, |presence| presence.wants_audit = true);
                }
                Need::ListenUntil(due) => {
                    pause = FIRST_PAUSE;
                    alarm.sleep_until(due).await;
                    continue;
                }
                Need::Burial => {
                    let _ = self.store.transact_in_batches(|edit| repair::bury(edit, name)).await;
                }
                Need::Unnoting => drop(Box::pin(self.take_note_back(name)).await),
                Need::Record(peer, has) => match Box::pin(self.tell_all(name, &peer, has)).await {
                    Ok(has) => {
                        is_answered = Some(true);
                        self.note_digests(name, has)
                    }
                    Err(problem) => {
                        is_answered = Some(false);
                        tracing::debug!(host = name, %problem, "exchange failed")
                    }
                },
                Need::Audit => {
                    let audited = Box::pin(self.audit(name, CALL_BUDGET)).await;
                    is_answered = Some(!matches!(audited, Err(AuditError::Unanswered)));
                    match audited {
                        Err(AuditError::Unanswered) => {
                            drop(Box::pin(self.judge_silence(name)).await)
                        }
                        Err(AuditError::Unfinished(problem)) => {
                            tracing::debug!(host = name, %problem, "audit failed")
                        }
                        Ok(()) => {}
                    }
                }
            }
            match is_answered {
                Some(true) => unanswered_since = None,
                Some(false) if self.is_hampered() => unanswered_since = None,
                Some(false) => {
                    let since = *unanswered_since.get_or_insert(asked);
                    let _ = Box::pin(self.judge_uncalled(name, since)).await;
                }
                None => {}
            }
            alarm.sleep(pause).await;
            pause = (pause * 2).min(Duration::from_secs(1));
        }
    }

    fn need_of(&self, name: &str) -> Option<Need> {
        let view = self.store.view();
        let (wants_audit, wants_record, has) = self.with_presence(name, |presence| {
            (take(&mut presence.wants_audit), take(&mut presence.wants_record), presence.digests)
        });
        let kept = view.hosts.get(name).filter(|_| self.keeps_host(&view, name));
        if view.host_is(name, |host| host.intent.retired) {
            return kept
                .filter(|host| !host.guests.is_empty() || !host.recovering.is_empty())
                .map(|_| Need::Burial);
        }
        // Before the audit, which a host that differs for long would ask for each time.
        if wants_record
            && let Some((peer, has)) = view.hosts.get(name)?.peer().zip(has)
            && (has.names != 0 || !self.is_busy(&view) || self.exchanges.lock().take_sparingly())
            && self.exchanges.lock().take()
        {
            self.with_presence(name, |presence| presence.wants_audit |= wants_audit);
            return Some(Need::Record(peer, has));
        }
        if wants_audit {
            return Some(Need::Audit);
        }
        let host = kept.filter(|host| host.is_up() || host.uncalled().is_some())?;
        let due = self.due(&view, host);
        if !host.is_up() {
            return Some(if due <= Instant::now() {
                Need::Unnoting
            } else {
                Need::ListenUntil(due)
            });
        }
        let may_be_empty = safety::is_in_question(&view, host);
        let is_untold = has.is_some_and(|has| has.own != view.carried.own(name).label.digest);
        Some(if may_be_empty || is_untold || due <= Instant::now() {
            Need::Audit
        } else {
            Need::ListenUntil(due)
        })
    }

    fn is_busy(&self, view: &View) -> bool {
        view.tally.undecided >= MANY_MOVES || self.vigil.lock().is_starved()
    }

    /// When the host will have missed too many heartbeats.
    fn due(&self, view: &View, host: &HostEntry) -> Instant {
        let heard = self.with_presence(&host.name, |presence| presence.heard);
        let filed = host.record.as_ref().map(|record| record.written);
        let vigil = self.vigil.lock();
        let listening = vigil.since();
        heard.max(filed).map_or(listening, |last| last.max(listening))
            + heartbeat_interval(view) * MISSED_HEARTBEATS
            + vigil.own_delay()
    }

    fn overdue<'v>(&self, view: &'v View, name: &str) -> Option<&'v HostEntry> {
        view.hosts.get(name).filter(|host| {
            host.is_up() && self.keeps_host(view, name) && self.due(view, host) <= Instant::now()
        })
    }

    async fn take_note_back(&self, name: &str) -> Result<()> {
        let written = self.store.transact(|edit| {
            let view = edit.view;
            let is_over = |host: &&HostEntry| {
                !host.is_up()
                    && host.uncalled().is_some()
                    && self.keeps_host(view, name)
                    && self.due(view, host) <= Instant::now()
            };
            if let Some(old) =
                view.hosts.get(name).filter(is_over).and_then(|it| it.record.as_ref())
            {
                edit.put(Key::Host(name.to_owned()), &without_note(&old.record));
            }
            Ok(())
        });
        written.await
    }

    /// Whether a starved controller gets another host's answer in this time. Only then does the lack
    /// of one say anything. False if it is not starved, and so has not asked.
    async fn hears_others(&self, name: &str, budget: Duration) -> bool {
        let is_starved = self.vigil.lock().is_starved();
        if !is_starved || !self.exchanges.lock().take_dial() {
            return false;
        }
        let peers: Vec<Peer> = {
            let view = self.store.view();
            let others = view.carried.carriers_at(self.entropy.draw()).filter(|it| *it != name);
            others.filter_map(|other| view.hosts[other].peer()).take(WITNESSES).collect()
        };
        let ask = |peer| self.host_client(peer, budget).boot();
        join_all(peers.iter().map(ask)).await.iter().any(Result::is_ok)
    }

    /// A call may then run out of time before it has left this controller.
    pub(super) fn is_hampered(&self) -> bool {
        self.vigil.lock().is_starved() || self.backlog.is_long() || self.network.lacks_files()
    }

    /// Whether the host is alive, and only this controller's own want has made it seem silent.
    async fn greets_after_all(&self, name: &str) -> bool {
        let peer = self.overdue(&self.store.view(), name).and_then(HostEntry::peer);
        let Some(peer) = peer.filter(|_| self.is_hampered()) else { return false };
        let patience = CALL_BUDGET + self.vigil.lock().own_delay();
        let greets = self.network.greets(&peer, patience).await;
        if greets {
            self.with_presence(name, |presence| presence.heard = Some(Instant::now()));
        }
        greets
    }

    /// After an audit that got no answer.
    async fn judge_silence(&self, name: &str) -> Result<()> {
        let guard = Key::HostGuard(name.to_owned());
        for is_last in [false, true] {
            let placed = self.store.view().revision_of(&guard);
            let is_overdue = self.overdue(&self.store.view(), name).is_some();
            let budget = LAST_CALL + self.vigil.lock().own_delay();
            if !is_overdue {
                break;
            }
            let (audited, hears_others) =
                tokio::join!(biased; self.audit(name, budget), self.hears_others(name, budget / 2));
            if !matches!(audited, Err(AuditError::Unanswered))
                || self.vigil.lock().is_starved() && !hears_others
                || self.greets_after_all(name).await
            {
                break;
            }
            let marked = self.store.transact(|edit| {
                let view = edit.view;
                // Whoever has begun a move or a create there meanwhile may have had an answer.
                let is_in_doubt = !is_last && view.revision_of(&guard) != placed;
                let host = self.overdue(view, name).filter(|_| !is_in_doubt);
                let Some(old) = host.and_then(|it| it.record.as_ref()) else { return Ok(false) };
                edit.touch(guard.clone());
                let record = HostRecord { silent: true, ..without_note(&old.record) };
                edit.put(Key::Host(name.to_owned()), &record);
                Ok(true)
            });
            if marked.await? {
                tracing::warn!(host = name, "the host is silent");
            }
        }
        Ok(())
    }
}
