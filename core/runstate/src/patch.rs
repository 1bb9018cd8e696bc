//! Writes a guest's [`Stops`] as their change from earlier ones, which is far smaller for a busy guest.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::mem::take;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::served::ServedPatch;
use crate::{Epoch, Hold, Served, State, Stops};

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

/// Those of `holds` that `others` lack, or have in another form. Both are in the order of their stamps.
fn beyond<'a>(
    holds: &'a [Arc<Hold>],
    others: &'a [Arc<Hold>],
) -> impl Iterator<Item = &'a Arc<Hold>> {
    let mut others = others.iter().peekable();
    holds.iter().filter(move |hold| {
        while others.next_if(|other| other.epoch < hold.epoch).is_some() {}
        others.peek() != Some(hold)
    })
}

/// The last state that has crossed a connection, as each of its ends keeps it. Unlike a neighbour,
/// they cannot miss one.
#[derive(Default)]
pub struct Baseline(Stops);

impl Baseline {
    /// Takes out of `state` what the patch gives back. The first goes whole.
    pub fn shorten(&mut self, state: &mut State) -> Option<Box<Patch>> {
        let whole = bulk_of(state);
        let short = self.0.is_large().then(|| whole.change_from(&self.0, 0)).flatten();
        let sent = short.unwrap_or_else(|| whole.clone());
        (state.holds, state.served, self.0) = (sent.holds, sent.served, whole);
        sent.patch
    }

    /// None if the patch is damaged.
    pub fn restore(&mut self, state: &mut State, patch: Option<Box<Patch>>) -> Option<()> {
        self.0 = Stops { patch, ..bulk_of(state) }.applied_to(&self.0)?;
        (state.holds, state.served) = (self.0.holds.clone(), self.0.served.clone());
        Some(())
    }
}

/// Takes out what grows with a guest's traffic.
fn bulk_of(state: &mut State) -> Stops {
    Stops { holds: take(&mut state.holds), served: take(&mut state.served), ..Stops::default() }
}

impl Stops {
    /// Whether they are worth keeping as the base of a patch.
    pub fn is_large(&self) -> bool {
        self.served.bytes() >= LEAST_BYTES || self.holds.len() + self.leases.len() > 1
    }

    fn digest(&self) -> u64 {
        let mut hasher = XxHash3_64::new();
        (&self.holds, &self.leases, &self.served).hash(&mut hasher);
        hasher.finish()
    }

    /// None where no patch can say it.
    pub fn as_patch_of(&self, base: &Self) -> Option<Self> {
        self.change_from(base, base.digest())
    }

    fn change_from(&self, base: &Self, digest: u64) -> Option<Self> {
        let lists = [(&self.holds, &base.holds), (&self.leases, &base.leases)];
        let [holds, leases] = lists.map(|(new, old)| beyond(new, old).cloned().collect());
        let ended =
            lists.iter().flat_map(|(new, old)| beyond(old, new)).map(|it| it.epoch).collect();
        let patch = Patch { base: digest, ended, served: self.served.patch_from(&base.served) };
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
            holds.splice(..0, old.iter().filter(|it| !patch.ended.contains(&it.epoch)).cloned());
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
