//! Writes a guest's [`Stops`] as their change from earlier ones, which is far smaller for a busy guest.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use serde::{Deserialize, Serialize};

use crate::served::ServedPatch;
use crate::{Epoch, Hold, Served, Stops};

/// With less, a patch saves nothing.
const LEAST_BYTES: usize = 128;

/// What stops that list only their new holds, and no requests, take from their base.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patch {
    /// See [`Stops::fits`].
    base: u64,
    /// The base's holds and leases that are gone, or have changed.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    ended: BTreeSet<Epoch>,
    served: ServedPatch,
}

/// Returns the holds that `old` lacks, and adds to `ended` those that only it has.
fn news(now: &[Hold], old: &[Hold], ended: &mut BTreeSet<Epoch>) -> Vec<Hold> {
    let mut old = BTreeMap::from_iter(old.iter().map(|hold| (hold.epoch, hold)));
    let is_new =
        |hold: &&Hold| old.get(&hold.epoch) != Some(hold) || old.remove(&hold.epoch).is_none();
    let news = now.iter().filter(is_new).cloned().collect();
    ended.extend(old.keys());
    news
}

impl Stops {
    /// Whether they are worth keeping as the base of a patch.
    pub fn is_large(&self) -> bool {
        self.served.bytes() >= LEAST_BYTES || self.holds.len() + self.leases.len() > 1
    }

    fn digest(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        (&self.holds, &self.leases, &self.served).hash(&mut hasher);
        hasher.finish()
    }

    /// None where no patch can say it.
    pub fn as_patch_of(&self, base: &Self) -> Option<Self> {
        let mut ended = BTreeSet::new();
        let holds = news(&self.holds, &base.holds, &mut ended);
        let leases = news(&self.leases, &base.leases, &mut ended);
        let patch =
            Patch { base: base.digest(), ended, served: self.served.patch_from(&base.served) };
        let (served, patch) = (Served::default(), Some(patch.into()));
        let short = Self { holds, leases, served, patch, ..self.clone() };
        (short.clone().applied_to(base)? == *self).then_some(short)
    }

    /// Whether they are whole, or a patch of this `base`. Another build may wrongly say no.
    pub fn fits(&self, base: Option<&Self>) -> bool {
        self.patch.as_ref().is_none_or(|patch| base.is_some_and(|it| it.digest() == patch.base))
    }

    /// Makes them whole. None if the patch is damaged.
    pub fn applied_to(mut self, base: &Self) -> Option<Self> {
        let Some(patch) = self.patch.take() else { return Some(self) };
        for (holds, old) in [(&mut self.holds, &base.holds), (&mut self.leases, &base.leases)] {
            holds.extend(old.iter().filter(|it| !patch.ended.contains(&it.epoch)).cloned());
            holds.sort_by_key(|hold| hold.epoch);
        }
        self.served = base.served.patched(&patch.served)?;
        Some(self)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use crate::{Answer, Authority, Command, Request};

    #[test]
    fn a_patch_is_small_and_gives_the_stops_back_on_its_own_base_only() {
        let (mut authority, mut holds) = (Authority::owner(), Vec::new());
        let (mut base, mut wholes) = (authority.state().stops(), 0);
        for number in 0..1000 {
            let ttl = (number % 3 > 0).then_some(Duration::from_secs(60));
            let command = match number % 5 {
                0 | 1 => Command::Pause { ttl, holder: "job".into() },
                2 => Command::Renew { epoch: holds[holds.len() - 1], ttl },
                3 => Command::Resume { epoch: holds.remove(0) },
                _ if holds.len() > 20 => Command::Resume { epoch: holds.remove(7) },
                _ => Command::Pause { ttl, holder: "other".into() },
            };
            let is_pause = matches!(command, Command::Pause { .. });
            match authority.submit(&Request::new(format!("id-{number}"), command)).unwrap() {
                Answer::Held { epoch, .. } if is_pause => holds.push(epoch),
                _ => {}
            }
            let stops = authority.state().stops();
            match stops.as_patch_of(&base) {
                Some(short) => {
                    assert!(format!("{short:?}").len() < 1500, "{short:?}");
                    assert!(
                        short.fits(Some(&base)) && !short.fits(Some(&stops)) && !short.fits(None)
                    );
                    assert_eq!(short.applied_to(&base).unwrap(), stops);
                }
                None => wholes += 1,
            }
            base = stops;
        }
        assert_eq!(wholes, 1, "only a new Bloom filter takes a whole copy");
    }
}
