//! Heartbeats. They stay in this controller's memory, and never wait for the ledger.

use std::collections::BTreeSet;
use std::time::Duration;

use stillpoint_api::OldestHold;
use stillpoint_handoff::{GuestId, Incarnation};
use stillpoint_protocol::record::Digests;
use stillpoint_protocol::{Heartbeat, HostFacts, Pulse};
use stillpoint_state::hosts::{heartbeat_interval, holder};
use stillpoint_state::records::{GuestRecord, Life};
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;

use super::confirm::LastWord;
use crate::Controller;
use crate::chores::Chore;
use crate::guests::rescues;

/// About what the handshakes take if all hosts try another controller. Sending them away for a
/// shorter lapse would make the others stale too.
fn handover_time(view: &View) -> Duration {
    Duration::from_micros(500) * view.tally.hosts as u32
}

/// Whether it shuts down, and no drain has yet to find it empty.
fn has_no_more_to_tell(host: &HostEntry) -> bool {
    host.is_going_down()
        && (host.drain().is_none() || !host.is_vacant() || host.intent.was_cleared())
}

/// What this controller has heard from one host.
#[derive(Default)]
pub struct Presence {
    pub heard: Option<Instant>,
    /// Facts and a boot that the ledger does not have yet.
    pub unfiled: Option<(HostFacts, u64)>,
    /// The facts in its last heartbeat, unless the ledger had them. No audit takes these away.
    pub(super) reported: Option<Box<HostFacts>>,
    /// Of its part of the signed record.
    pub digests: Option<Digests>,
    /// Their digest, and when it said so.
    pub(super) stored_revocations: Option<(u64, Instant)>,
    pub oldest_hold: Option<OldestHold>,
    pub last_word: LastWord,
    /// The guests that it has deleted, which a ledger that takes no writes still has.
    deleted: BTreeSet<GuestId>,
    pub wants_audit: bool,
    /// Only a new cut between the ledger's members could have kept its last audit from calling it safe.
    pub has_listened: bool,
    pub wants_record: bool,
    /// Whether the last audit got no answer.
    pub is_unanswered: bool,
    /// By how much its last heartbeat's digest was off the ledger's, if they disagreed.
    gap: Option<u64>,
    /// The last incarnation that has had exactly this host's guests.
    pub agreed: Option<Incarnation>,
}

impl Controller {
    pub(super) fn with_presence<T>(&self, name: &str, work: impl FnOnce(&mut Presence) -> T) -> T {
        let mut all = self.presence.lock();
        match all.get_mut(name) {
            Some(presence) => work(presence),
            None => work(all.entry(name.to_owned()).or_default()),
        }
    }

    pub(crate) fn note_digests(&self, name: &str, digests: Digests) {
        self.with_presence(name, |presence| presence.digests = Some(digests));
    }

    /// Comes before the write, which may fail or hang.
    pub(crate) fn note_deleted(&self, name: &str, guests: &[GuestId]) {
        let view = self.store.view();
        let is_listed =
            |id: &GuestId| view.guests.get(id).is_some_and(|it| it.life != Life::Deleted);
        self.with_presence(name, |presence| {
            presence.deleted.extend(guests);
            presence.deleted.retain(is_listed);
        });
    }

    pub(crate) fn has_host_deleted(&self, guest: &GuestRecord) -> bool {
        self.presence.lock().get(&guest.host).is_some_and(|it| it.deleted.contains(&guest.facts.id))
    }

    /// Asks for an audit, since the host did not have what the ledger says.
    pub(crate) fn suspect(&self, name: &str) {
        self.with_presence(name, |presence| presence.wants_audit = true);
        self.wake(Chore::Host(name.to_owned()));
    }

    pub(crate) fn on_heartbeat(&self, name: &str, beat: Heartbeat) -> Pulse {
        let view = self.store.view();
        let host = view.hosts.get(name);
        if let Some(source) = host.filter(|_| !beat.copies.is_empty()) {
            self.review_copies(&view, source, &beat.copies);
        }
        let is_audited = host.is_some_and(|host| host.audited);
        let is_filed = is_audited
            && host.and_then(|host| host.record.as_ref()).is_some_and(|record| {
                let has_come_home = record.keeper.is_some() && self.inherits(&view, name);
                !record.silent
                    && record.boot == beat.boot
                    && record.facts == beat.facts
                    && !has_come_home
                    && !(record.may_lack_revocations
                        && self.router.directory.outline().has_an_answer)
                    && holder::is_noted(&view, name, record)
            });
        let agrees = host.is_some_and(|host| host.digest == beat.digest && host.starting == 0);
        // While guests come and go, the two are often a moment apart. A digest is a sum, so a lasting
        // difference leaves the same gap each time.
        let gap = (!agrees).then(|| beat.digest.wrapping_sub(host.map_or(0, |it| it.digest)));
        let is_busy = host.is_some_and(|host| !host.attempts.is_empty() || host.starting > 0);
        let has_news = host.zip(beat.snapshots).is_some_and(|(it, new)| it.snapshots.digest != new);
        let has_ends = beat.has_deleted || beat.has_dead;
        let is_unsure = host.is_some_and(|host| host.account.is_unsure);
        let has_ended_a_copy = agrees && host.is_some_and(|host| !host.disputed.is_empty());
        let is_told = view.is_told(name, beat.record);
        let has_all_revocations = beat.record.revocations == view.carried.revocations_digest()
            && self.router.directory.outline().has_an_answer
            && self.store.is_current();
        let has_names = is_told && view.vouches_for_names(name, beat.record);

        let rescues_differ = rescues::differ(&view, name, beat.rescues.as_deref());

        let (has_work, may_have_strays) = self.with_presence(name, |presence| {
            let differs = !agrees && (presence.gap == gap || !is_busy);
            presence.wants_audit |=
                !is_filed || differs || has_ends || has_news || is_unsure || rescues_differ;
            presence.wants_audit |= has_ended_a_copy;
            presence.wants_record = is_filed && !is_told;
            presence.gap = gap;
            presence.heard = Some(Instant::now());
            presence.digests = Some(beat.record);
            presence.stored_revocations =
                beat.stored_revocations.filter(|_| is_filed).zip(presence.heard);
            presence.oldest_hold = beat.oldest_hold;
            presence.reported = (!is_filed).then(|| beat.facts.clone().into());
            presence.unfiled = (!is_filed).then_some((beat.facts, beat.boot));
            // An attempt from an old disk may yet give it a guest that has long moved on.
            if agrees && is_filed && !is_busy {
                presence.agreed = Some(view.incarnation);
            }
            (presence.wants_audit || presence.wants_record, differs && presence.is_unanswered)
        });
        if has_work {
            self.wake(Chore::Host(name.to_owned()));
        }
        let mut controllers = view.succession(name);
        if !controllers.contains(&self.config.address) {
            controllers.push(self.config.address.clone());
        }
        let is_whole = !view.is_gathering() && !self.may_lack_revocations(&view, name);
        let revocations = is_whole.then(|| view.carried.revocations_digest());
        // A controller that is short of CPU asks for fewer heartbeats, and so for more patience.
        let (usual, delay) = (heartbeat_interval(&view), self.vigil.lock().own_delay());
        let delay = delay.mul_f64(usual.as_secs_f64());
        Pulse {
            interval: if view.is_gathering() { usual } else { usual + delay.min(usual) },
            controllers,
            is_stale: self.is_aside() || !self.store.is_steady_but_for(handover_time(&view)),
            revocations,
            has_all_revocations,
            has_names,
            may_have_strays,
            neighbours: view.neighbours(name),
            sought: self.sought_addresses(),
            may_go_down: is_filed && agrees && !is_busy && host.is_some_and(has_no_more_to_tell),
        }
    }
}
