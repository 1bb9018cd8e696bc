//! This host's part of the signed record.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stillpoint_api::{Problem, Result};
use stillpoint_protocol::record::{Holdings, Offer};
use tokio::time::timeout;

use crate::Host;
use crate::notes::Notes;

/// How long anybody waits for the disk to take the record.
pub const DISK_PATIENCE: Duration = Duration::from_millis(900);

/// What 0.2 kept in the record's place. It counts until the host has a signed entry of its own.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Standing {
    cordoned: bool,
    memo: serde_json::Value,
}

impl Notes {
    /// Why the host takes no guests. One that has lost its notes may have been cordoned.
    pub fn cordon(&self, host: &str) -> Option<&'static str> {
        match self.record.is_cordoned(host).or(self.standing.as_ref().map(|old| old.cordoned)) {
            Some(true) => Some("is cordoned"),
            Some(false) => None,
            None => Some("has not yet been told whether it is cordoned"),
        }
    }

    /// Whether no controller has given them the host's own entry.
    pub fn is_blank(&self, host: &str) -> bool {
        self.record.is_cordoned(host).is_none() && self.standing.is_none()
    }

    pub fn is_revoked(&self, token_id: &str) -> bool {
        self.record.is_revoked(token_id) || self.revoked.contains(token_id)
    }

    pub fn take_revocations_of(&mut self, other: &Self) {
        self.record.take_revocations_of(&other.record);
        self.revoked.extend(other.revoked.iter().cloned());
    }

    fn exchange(&mut self, host: &str, offer: Offer) -> Holdings {
        let mut holdings = self.record.exchange(host, offer);
        self.standing.take_if(|_| self.record.is_cordoned(host).is_some());
        let cordoned = self.standing.as_ref().filter(|old| old.cordoned);
        holdings.unsigned_mark = cordoned.map(|old| old.memo["marks"][host].clone());
        holdings
    }
}

impl Host {
    pub(crate) fn follow_link_setting(&self) {
        // Under the lock, so that of two changes the later one stands.
        let registry = self.registry.lock();
        self.config.link.set_limit(match registry.notes.record.link(&self.config.name) {
            Some(limit) => limit.0.map(|rate| rate.0),
            None => self.config.facts.link_bytes_s,
        });
    }

    pub(crate) async fn exchange_record(&self, offer: Offer) -> Result<Holdings> {
        let (name, durably, vouches) = (&self.config.name, offer.durably, offer.vouches);
        let additions = durably.then(|| offer.additions()).flatten();
        let (holdings, edition, has_changed, has_revoked) = self.update(|registry| {
            registry.has_names |= offer.names.is_some();
            let (was_blank, theirs) = (registry.notes.is_blank(name), offer.revocations);
            let notes = &mut registry.notes;
            let before = notes.record.digests(name);
            let mut holdings = notes.exchange(name, offer);
            holdings.knows_name &= registry.has_names;
            let has_changed = holdings.digests != before;
            notes.edition += u64::from(has_changed);
            let edition = notes.edition;
            self.tell_platform_of_stays(registry, None);
            registry.compare_revocations(name);
            registry.note_vouched(name, theirs.filter(|_| vouches));
            if was_blank {
                registry.doubt_first_list(name, theirs);
            }
            let has_revoked = holdings.digests.revocations != before.revocations;
            (holdings, edition, has_changed, has_revoked)
        });
        if has_revoked {
            // At once, so that the next daemon has what this one answers for.
            self.keep_in_memory();
        }
        self.follow_link_setting();
        // An earlier change has asked for its own write, which is repeated if it fails.
        if has_changed {
            self.notes_changed.notify_one();
            self.renew_labels_for_hook();
        }
        if durably {
            // On a slow disk, other changes keep the newest edition ahead of the stored one.
            let has_it = |stored: &Notes| {
                stored.edition >= edition
                    || additions.as_ref().is_some_and(|it| stored.record.has(it))
            };
            let stored = self.until(|it| has_it(&it.stored_notes).then_some(()));
            let late = |_| Problem::unreachable(format!("{name} cannot write its notes"));
            timeout(DISK_PATIENCE.saturating_sub(self.disk_lag()), stored).await.map_err(late)?;
        }
        Ok(holdings)
    }
}
