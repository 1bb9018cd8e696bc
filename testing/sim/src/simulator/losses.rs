//! The causes for which a guest may end up shown as lost. The guarantees name the same ones.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use stillpoint_api::GuestState;
use stillpoint_checker::Nanos;
use stillpoint_handoff::GuestId;

use super::clients::Client;
use super::fleet::{Fleet, Node};
use super::truth::Deletion;

/// A healthy host has its notes on disk within this.
const TIME_TO_WRITE: Nanos = 120_000_000;

impl Fleet {
    pub fn cause_of_loss(&self, client: &Client) -> Option<&'static str> {
        let forgot = self.storm.ledger_forgot();
        if let Some(deletion) = self.truth.deletion(client.guest) {
            return self.forgotten_deletion(client, &deletion, forgot);
        }
        if client.deleted.load(Relaxed) && !self.may_lack_records() {
            return None;
        }
        let created = &client.created;
        let was_given_up =
            created.state == GuestState::Lost && self.host(&created.host).is_written_off();
        let unborn = was_given_up.then_some("its host was retired before its create was answered");
        let found_off = self.switchboard.first_found_off.lock().get(&created.host).copied();
        let was_fenced = created.state == GuestState::Lost
            && found_off.is_some_and(|time| time <= client.answered_at);
        let unborn =
            unborn.or(was_fenced.then_some("its host was fenced before its create was answered"));
        self.truth.cause_of_death(client.guest).or(unborn)
    }

    /// Whether no disk is left that can have what the signed record had then. The `unaware` never had it.
    pub fn lost_all_records_since(&self, time: Nanos, unaware: &[String]) -> bool {
        let mut keepers = self.living_hosts().filter(|host| !unaware.contains(&host.name));
        self.storm.forgettings.lock().last() >= Some(&time)
            && keepers.all(|host| self.was_wiped(&host.name, |at| *at >= time))
    }

    /// The hosts that lack an entry with this text, because a fault at some of those times kept them
    /// from storing it or from getting it. Nobody is excused from an entry that no disk took.
    pub fn unaware_of(&self, text: &str, times: RangeInclusive<Nanos>) -> Vec<String> {
        if !self.hosts.iter().any(|host| host.notes_contain(text)) {
            return Vec::new();
        }
        let kept_from_it =
            self.unable_to_write_in(times).into_iter().chain(self.wires.missed(text));
        kept_from_it.filter(|host| !self.host(host).notes_contain(text)).collect()
    }

    /// The living hosts that a fault kept from writing their notes at some of those times.
    fn unable_to_write_in(&self, times: RangeInclusive<Nanos>) -> Vec<String> {
        let spans = self.storm.unwritable.lock();
        let during = spans.iter().filter(|(host, span)| {
            span.start() <= times.end()
                && span.end() >= times.start()
                && !self.host(host).is_written_off()
        });
        during.map(|(host, _)| host.clone()).collect()
    }

    /// An entry of the signed record is acknowledged once the ledger and one host's disk have it.
    pub fn may_lack_records(&self) -> bool {
        let lost_a_disk =
            |host: &Arc<Node>| host.is_written_off() || self.was_wiped(&host.name, |_| true);
        self.storm.ledger_forgot() && self.hosts.iter().any(lost_a_disk)
    }

    /// A deletion has two records, in the ledger and on its host's disk.
    fn forgotten_deletion(
        &self,
        client: &Client,
        deletion: &Deletion,
        forgot: bool,
    ) -> Option<&'static str> {
        let (host, guest) = (self.host(&deletion.host), client.guest);
        let was_wiped = self.was_wiped(&host.name, |at| *at >= deletion.at);
        let was_recorded = self.store.deletions.lock().contains(&format!("guest/{guest}"));
        if was_recorded && !forgot {
            None
        } else if host.is_written_off() {
            Some("it was deleted, the ledger did not keep that, and its host was retired")
        } else if self.has_grave(guest) {
            None
        } else if was_wiped || was_recorded && self.could_not_write(deletion) {
            Some("it was deleted, and neither the ledger nor its host's disk kept that")
        } else if client.deleted.load(Relaxed) {
            None
        } else if !deletion.was_agreed || deletion.witness_died {
            Some("its process and its daemon died in a deletion that was not acknowledged")
        } else {
            None
        }
    }

    fn could_not_write(&self, deletion: &Deletion) -> bool {
        self.storm.unwritable.lock().iter().any(|(host, span)| {
            *host == deletion.host
                && *span.start() <= deletion.at + TIME_TO_WRITE
                && *span.end() >= deletion.at
        })
    }

    pub fn was_wiped(&self, host: &str, when: impl Fn(&Nanos) -> bool) -> bool {
        self.storm.wipes.lock().iter().any(|(name, at)| name == host && when(at))
    }

    /// Whether a living host's disk has the guest's deletion.
    pub fn has_grave(&self, guest: GuestId) -> bool {
        let host = self.truth.deletion(guest).map(|deletion| self.host(&deletion.host));
        let host = host.filter(|host| !host.is_written_off());
        let notes = host.and_then(|host| host.notes_with(&guest.to_string()));
        notes.is_some_and(|file| file["notes"]["graves"].to_string().contains(&guest.to_string()))
    }

    /// Whether any host's disk has a saved copy of the guest.
    pub fn has_rescue(&self, guest: GuestId) -> bool {
        let is_its = |name: &String| name.ends_with(".rescue") && name.contains(&guest.to_string());
        self.hosts.iter().any(|host| host.disk.files.lock().keys().any(is_its))
    }
}
