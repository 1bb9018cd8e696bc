//! What a destination that stalls still takes in.
//!
//! Its lost time says little about that: buffers hide short stalls on a slow link, while a host whose
//! cores are full loses far more than it shows. So the rate is guessed at first, and then measured.

use std::collections::BTreeMap;

use stillpoint_ledger::Revision;
use stillpoint_planning::links::ASSUMED_BYTES_S;
use stillpoint_state::view::{HostEntry, View};

/// The guess is that this much of its lost time is lost to its link too.
const GUESSED_LOSS: f64 = 0.25;

/// Plans are made again once it has fallen to this share of what they may count on.
const REPLAN_BELOW: f64 = 0.8;

/// Two hosts whose lost time differs by less stall about as much.
const SAME_LOSS_PERCENT: u8 = 20;

#[derive(Default)]
pub struct Stalling(BTreeMap<String, Intake>);

/// As shares of its link's rate.
#[derive(Clone, Copy)]
struct Intake {
    share: f64,
    planned: f64,
    fell: Option<Revision>,
}

impl Stalling {
    fn of(&self, host: &HostEntry) -> Option<Intake> {
        let share = 1.0 - GUESSED_LOSS * f64::from(host.lost_percent()?) / 100.0;
        let guess = Intake { share, planned: share, fell: None };
        Some(self.0.get(&host.name).copied().unwrap_or(guess))
    }

    /// One of so many `copies` has got this share of a healthy path's rate while it had the link.
    pub fn note(&mut self, view: &View, host: &HostEntry, share: f64, copies: u64) {
        let Some(mut intake) = self.of(host) else { return };
        // Each of them has counted the whole of every stall.
        let (share, copies) = (share.min(1.0), copies as f64);
        let measured = copies * share / (1.0 + (copies - 1.0) * share);
        let is_far_off = measured < intake.share / 2.0;
        intake.share = if is_far_off { measured } else { intake.share.midpoint(measured) };
        if intake.share < intake.planned * REPLAN_BELOW {
            (intake.planned, intake.fell) = (intake.share, Some(view.revision));
        }
        intake.planned = intake.planned.max(intake.share);
        self.0.insert(host.name.clone(), intake);
    }

    pub fn note_host(&mut self, host: &HostEntry) {
        if host.lost_percent().is_none() {
            self.0.remove(&host.name);
        }
    }

    pub fn bytes_s(&self, host: &HostEntry) -> Option<u64> {
        Some((self.of(host)?.share * host.link_bytes_s().unwrap_or(ASSUMED_BYTES_S) as f64) as u64)
    }

    /// When it was last found worse for this source than it had been planned as.
    pub fn since(&self, view: &View, from: &str, to: &str) -> Option<Revision> {
        let to = view.stalling.contains(to).then(|| &view.hosts[to])?;
        // Where most hosts stall, new plans would only add to their load.
        let own = view.hosts.get(from).and_then(HostEntry::lost_percent).unwrap_or(0);
        let stands_out = view.stalling.len() * 2 <= view.tally.hosts
            || to.lost_percent() >= Some(own + SAME_LOSS_PERCENT);
        let told = to.record.as_ref().map(|record| record.revision).filter(|_| stands_out);
        told.max(self.of(to)?.fell)
    }
}
