//! The signed record: what hosts carry, so that a ledger that forgets can be given it back.
//!
//! Controllers sign each entry, and of two versions the higher wins. A host reads only its own
//! entry's `cordoned`, `link`, stays and ancestors, its guests' rules, and the subjects of revocations.

mod revocations;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stillpoint_api::{Limit, Rate, Rules};
use stillpoint_handoff::GuestId;
use twox_hash::XxHash3_64;

use crate::Signed;

/// Every host carries the entries whose subjects begin so. The rest is a token's id.
pub const REVOKED: &str = "revoked/";

/// Every host carries this entry, and gets it after the living guests of its sector.
pub const HORIZON: &str = "horizon";

/// The rest is a host's name.
pub const HOLDER: &str = "holder/";

/// Of the entries in one message, unless a single one is larger.
pub const MAX_BATCH_BYTES: usize = 2 << 20;

pub fn host_subject(name: &str) -> String {
    format!("host/{name}")
}

pub fn rules_subject(guest: GuestId) -> String {
    format!("rules/{guest}")
}

/// An entry of a higher rank wins, whatever its stamp. A host's rank is odd while it is retired.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    pub rank: u64,
    pub stamp: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub subject: String,
    pub version: Version,
    /// The ledger's value.
    pub value: String,
    /// In a host's entry: it refuses new guests, even those that were sent before the cordon.
    #[serde(default)]
    pub cordoned: bool,
    /// In a host's entry: the limit that overrides its daemon's own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub link: Option<Limit<Rate>>,
    /// In a host's entry: the latest stamps that it was written over, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ancestors: Vec<u64>,
    #[serde(default, skip_serializing_if = "Lineage::is_empty")]
    pub lineage: Lineage,
    /// In a revocation: when its token expires. The label leaves it out, as 0.4.0's does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_at_s: Option<u64>,
    /// In a living guest's entry: its record when this was signed. The label does not cover it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guest: Option<String>,
}

/// Ancestors' stamps, each with a part of its digest, since a ledger that forgets may give out a
/// stamp again. 0.3.0 keeps none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage(BTreeSet<(u64, u32)>);

impl Lineage {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, label: Label) {
        self.0.extend(
            (label.version.stamp > 0).then_some((label.version.stamp, label.digest as u32)),
        );
    }

    pub fn add_all(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    pub fn retain(&mut self, stamps: &[u64]) {
        self.0.retain(|(stamp, _)| stamps.contains(stamp));
    }

    fn digests(&self, stamp: u64) -> BTreeSet<u32> {
        self.0.range((stamp, 0)..=(stamp, u32::MAX)).map(|(_, digest)| *digest).collect()
    }

    /// Whether the two know different entries by this stamp.
    pub fn differs_at(&self, other: &Self, stamp: u64) -> bool {
        let (own, other) = (self.digests(stamp), other.digests(stamp));
        !own.is_empty() && !other.is_empty() && own.is_disjoint(&other)
    }
}

impl Entry {
    /// Whether it may come from a ledger that did not know `other`.
    pub fn has_missed(&self, other: Label) -> bool {
        let (stamp, mut named) = (other.version.stamp, Lineage::default());
        named.add(other);
        match stamp {
            0 => false,
            _ if self.ancestors.contains(&stamp) => self.lineage.differs_at(&named, stamp),
            _ if stamp == self.version.stamp => self.label().digest != other.digest,
            _ => self.ancestors.first().is_some_and(|oldest| *oldest <= stamp),
        }
    }

    /// Whether it would take the place of `other`, which it has missed.
    pub fn forks_from(&self, other: Label) -> bool {
        self.version.rank == other.version.rank
            && self.version >= other.version
            && self.has_missed(other)
    }

    pub fn label(&self) -> Label {
        let seed = XxHash3_64::oneshot_with_seed(self.version.stamp, self.subject.as_bytes());
        let digest = XxHash3_64::oneshot_with_seed(seed, self.value.as_bytes());
        Label { version: self.version, digest }
    }
}

/// Enough to tell two entries on one subject apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub version: Version,
    pub digest: u64,
}

/// Sums up what a host carries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Digests {
    pub own: u64,
    /// Of all entries but the revocations.
    pub share: u64,
    pub revocations: u64,
    pub names: u64,
}

/// A range of hashes, with both ends, which may wrap around.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sector {
    pub first: u64,
    pub last: u64,
}

impl Sector {
    pub fn contains(self, hash: u64) -> bool {
        hash.wrapping_sub(self.first) <= self.last.wrapping_sub(self.first)
    }
}

/// Hashes of a guest's name, and of the request that created it.
pub type GuestName = (u64, u64);

/// Every guest whose name hashes into a sector. It is not signed: it is never written to the
/// ledger, and can only make a create wait for hosts that have not answered.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Names {
    pub sector: Option<Sector>,
    pub guests: BTreeSet<GuestName>,
}

impl Names {
    pub fn digest_of<'a>(sector: Sector, guests: impl Iterator<Item = &'a GuestName>) -> u64 {
        let mixed = guests.map(|(name, request)| name ^ request.rotate_left(1));
        mixed.fold(sector.first ^ sector.last.rotate_left(1), u64::wrapping_add)
    }
}

/// What a controller asks of a host's part of the record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Offer {
    /// Each goes only if it is still the one described.
    pub drop: Vec<(String, Label)>,
    /// Each replaces any version that is not higher. The host's own must not fork from it.
    pub put: Vec<Signed<Entry>>,
    pub want: Vec<String>,
    /// Asks for the labels of the parts whose digests then differ from these.
    pub expected: Option<Digests>,
    pub names: Option<Names>,
    /// The digest of the names that `names` is meant to replace.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub names_seen: Option<u64>,
    pub add_name: Option<GuestName>,
    /// That guest will get an entry of its own, which 0.4.0 does not make.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub entry_follows: bool,
    pub remove_name: Option<GuestName>,
    pub look_up_name: Option<u64>,
    /// Looks up every name.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub lists_names: bool,
    /// Fails unless the host's disk has it all.
    pub durably: bool,
    /// The digest of all the revocations that the sender knows. None if an absent host may know more.
    pub revocations: Option<u64>,
    /// The sender's ledger is current, so a host with those `revocations` has missed none.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub vouches: bool,
}

/// What an offer brings.
pub struct Additions {
    entries: Vec<(String, Label)>,
    name: Option<GuestName>,
}

impl Offer {
    /// None if it adds nothing, or does more than add.
    pub fn additions(&self) -> Option<Additions> {
        let label = |signed: &Signed<Entry>| {
            signed.unverified().map(|entry| (entry.subject.clone(), entry.label()))
        };
        let entries: Vec<_> = self.put.iter().map(label).collect::<Option<_>>()?;
        let adds = !entries.is_empty() || self.add_name.is_some();
        let removes = !self.drop.is_empty() || self.names.is_some() || self.remove_name.is_some();
        (adds && !removes).then_some(Additions { entries, name: self.add_name })
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Holdings {
    pub digests: Digests,
    pub labels: BTreeMap<String, Label>,
    /// The first of those that were wanted.
    pub entries: Vec<Signed<Entry>>,
    /// The guests of the name that was looked up, and whether the host would know of them all.
    pub named: Vec<GuestName>,
    pub knows_name: bool,
    /// The host's own mark, if 0.2 left it cordoned and it has no signed entry yet.
    pub unsigned_mark: Option<serde_json::Value>,
}

/// A host's part of the record.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Carried {
    entries: BTreeMap<String, Held>,
    names: Names,
    share: u64,
    revocations: u64,
}

#[derive(Clone, PartialEq)]
struct Held {
    signed: Signed<Entry>,
    label: Label,
    cordoned: bool,
    link: Option<Limit<Rate>>,
    expires_at_s: Option<u64>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Stored {
    entries: Vec<Signed<Entry>>,
    names: Names,
}

impl From<Stored> for Carried {
    fn from(stored: Stored) -> Self {
        let mut carried = Self { names: stored.names, ..Self::default() };
        stored.entries.into_iter().for_each(|signed| carried.put(signed, None));
        carried
    }
}

impl From<Carried> for Stored {
    fn from(Carried { entries, names, .. }: Carried) -> Self {
        Self { entries: entries.into_values().map(|held| held.signed).collect(), names }
    }
}

impl Carried {
    pub fn digests(&self, host: &str) -> Digests {
        let names = &self.names;
        Digests {
            own: self.entries.get(&host_subject(host)).map_or(0, |held| held.label.digest),
            share: self.share,
            revocations: self.revocations,
            names: names.sector.map_or(0, |sector| Names::digest_of(sector, names.guests.iter())),
        }
    }

    pub fn revocations_digest(&self) -> u64 {
        self.revocations
    }

    /// None until a controller has given the host its own entry.
    pub fn is_cordoned(&self, host: &str) -> Option<bool> {
        self.entries.get(&host_subject(host)).map(|held| held.cordoned)
    }

    /// The stamp of the host's own entry, if that cordons it.
    pub fn cordon_stamp(&self, host: &str) -> Option<u64> {
        let own = self.entries.get(&host_subject(host))?;
        own.cordoned.then_some(own.label.version.stamp)
    }

    pub fn is_retired(&self, host: &str) -> bool {
        self.entries.get(&host_subject(host)).is_some_and(|own| own.label.version.rank % 2 == 1)
    }

    /// One that is not retired.
    pub fn has_a_host_besides(&self, host: &str) -> bool {
        let prefix = host_subject("");
        let mut hosts = self.entries.keys().filter_map(|subject| subject.strip_prefix(&prefix));
        hosts.any(|other| other != host && !self.is_retired(other))
    }

    pub fn link(&self, host: &str) -> Option<Limit<Rate>> {
        self.entries.get(&host_subject(host))?.link
    }

    /// None for a guest that has none.
    pub fn rules(&self, guest: GuestId) -> Option<Rules> {
        #[derive(Deserialize)]
        struct Value {
            rules: Rules,
        }
        let entry = self.entries.get(&rules_subject(guest))?.signed.unverified()?;
        Some(serde_json::from_str::<Value>(&entry.value).ok()?.rules)
    }

    pub fn stays(&self, host: &str) -> Vec<crate::StayTerms> {
        #[derive(Deserialize)]
        struct Value {
            stays: Vec<crate::StayTerms>,
        }
        let own = self.entries.get(&host_subject(host));
        let value = own.and_then(|own| serde_json::from_str(&own.signed.unverified()?.value).ok());
        value.map_or(Vec::new(), |value: Value| value.stays)
    }

    /// Whether a guest without [`rules`](Self::rules) has none. Names come with the first share.
    pub fn has_share(&self) -> bool {
        self.names.sector.is_some() || self.entries.contains_key(HORIZON)
    }

    pub fn is_revoked(&self, token_id: &str) -> bool {
        self.entries.contains_key(&format!("{REVOKED}{token_id}"))
    }

    pub fn take_revocations_of(&mut self, other: &Self) {
        let revocations = other.entries.iter().filter(|(subject, _)| subject.starts_with(REVOKED));
        revocations.for_each(|(_, held)| self.put(held.signed.clone(), None));
    }

    /// A later version of an entry does as well.
    pub fn has(&self, additions: &Additions) -> bool {
        let has_entry = |(subject, label): &(String, Label)| {
            let held = self.entries.get(subject).map(|held| held.label);
            held.is_some_and(|held| held == *label || held.version > label.version)
        };
        additions.entries.iter().all(has_entry)
            && additions.name.is_none_or(|name| self.names.guests.contains(&name))
    }

    /// Carries out all of the offer but `durably`.
    pub fn exchange(&mut self, host: &str, offer: Offer) -> Holdings {
        for (subject, label) in &offer.drop {
            if self.entries.get(subject).is_some_and(|held| held.label == *label) {
                self.remove(subject);
            }
        }
        let own = host_subject(host);
        offer.put.into_iter().for_each(|signed| self.put(signed, Some(&own)));
        if let Some(mut names) = offer.names {
            // Its first sector may come from a ledger that lacks some, and any from a controller
            // that has not seen the latest create.
            let has_changed = offer.names_seen.is_some_and(|seen| seen != self.digests(host).names);
            if self.names.sector.is_none() || has_changed {
                names.guests.append(&mut self.names.guests);
            }
            self.names = names;
        }
        self.names.guests.extend(offer.add_name);
        if offer.add_name.is_some() && !offer.entry_follows {
            // It would vouch that no guest of the sector lacks an entry.
            self.remove(HORIZON);
        }
        offer.remove_name.map(|name| self.names.guests.remove(&name));

        let digests = self.digests(host);
        let expected = offer.expected.unwrap_or(digests);
        let differs = |subject: &str| match subject.starts_with(REVOKED) {
            true => digests.revocations != expected.revocations,
            false => digests.share != expected.share,
        };
        let listed = self.entries.iter().filter(|(subject, _)| differs(subject));
        let wanted = offer.want.iter().filter_map(|subject| self.entries.get(subject));
        let name = offer.look_up_name;
        let span = if offer.lists_names { Some((0, u64::MAX)) } else { name.zip(name) };
        let named =
            span.map(|(first, last)| self.names.guests.range((first, 0)..=(last, u64::MAX)));
        Holdings {
            digests,
            labels: listed.map(|(subject, held)| (subject.clone(), held.label)).collect(),
            entries: batch(wanted.map(|held| held.signed.clone())),
            named: named.into_iter().flatten().copied().collect(),
            knows_name: name.zip(self.names.sector).is_some_and(|(name, it)| it.contains(name)),
            unsigned_mark: None,
        }
    }

    fn put(&mut self, signed: Signed<Entry>, own: Option<&str>) {
        let Some(entry) = signed.unverified() else { return };
        // A fork may lack a cordon that a job relies on, so a controller must merge the two first.
        let is_own = own == Some(&entry.subject);
        let stays = |held: Label| held.version > entry.version || is_own && entry.forks_from(held);
        if self.entries.get(&entry.subject).is_some_and(|held| stays(held.label))
            || !self.make_way_for(&entry)
        {
            return;
        }
        self.remove(&entry.subject);
        let label = entry.label();
        *self.sum_for(&entry.subject) ^= label.digest;
        let Entry { subject, cordoned, link, expires_at_s, .. } = entry;
        self.entries.insert(subject, Held { signed, label, cordoned, link, expires_at_s });
    }

    fn remove(&mut self, subject: &str) {
        if let Some(held) = self.entries.remove(subject) {
            *self.sum_for(subject) ^= held.label.digest;
        }
    }

    fn sum_for(&mut self, subject: &str) -> &mut u64 {
        if subject.starts_with(REVOKED) { &mut self.revocations } else { &mut self.share }
    }
}

/// As many of the entries as one message takes.
pub fn batch(entries: impl Iterator<Item = Signed<Entry>>) -> Vec<Signed<Entry>> {
    let mut bytes = 0;
    let fits = |signed: &Signed<Entry>| {
        let before = bytes;
        bytes += signed.body().len();
        before < MAX_BATCH_BYTES
    };
    entries.take_while(fits).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_of_names_that_crosses_a_create_does_not_erase_its_name() {
        let sector = Some(Sector { first: 0, last: u64::MAX });
        let empty = |names_seen| Offer {
            names: Some(Names { sector, guests: BTreeSet::new() }),
            names_seen: Some(names_seen),
            look_up_name: Some(7),
            ..Offer::default()
        };
        let mut carried = Carried::default();
        let before = carried.exchange("a", empty(0)).digests.names;
        carried.exchange("a", Offer { add_name: Some((7, 1)), ..Offer::default() });
        let crossed = carried.exchange("a", empty(before));
        assert_eq!(crossed.named, [(7, 1)]);
        assert_eq!(carried.exchange("a", empty(crossed.digests.names)).named, []);
    }
}
