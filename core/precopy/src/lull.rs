//! Lets go of a slowed guest that has stopped writing, which its hypervisor says only after the pass.

use std::time::Duration;

use crate::passes::StreamLook;

/// A guest that is let go by mistake may spoil its pass, so that is risked only in a long one.
const LONG: Duration = Duration::from_secs(10);
/// It may write so many pages of the sample, and then this part of what the link carries.
const FEW_PAGES: u64 = 16;
const PART_OF_THE_LINK: u64 = 4;

#[derive(Default)]
pub(crate) struct Lull {
    /// What had been confirmed when the guest was let go in this round.
    began_at: Option<u64>,
    is_over: bool,
    has_misled: bool,
}

impl Lull {
    /// For a slowed guest whose pass needs `time_left`.
    pub fn observe(&mut self, look: StreamLook, time_left: Duration) {
        let Some((sample, written)) = look.sample.and_then(|it| Some((it, it.lull_bytes?))) else {
            return;
        };
        let carried = self.began_at.map_or(0, |then| look.confirmed - then);
        let is_quiet = written <= FEW_PAGES * sample.unit_bytes + carried / PART_OF_THE_LINK;
        if self.began_at.is_some() {
            self.is_over |= !is_quiet;
        } else if is_quiet && time_left > LONG && !self.has_misled {
            self.began_at = Some(look.confirmed);
        }
    }

    pub fn lasts(&self) -> bool {
        self.began_at.is_some() && !self.is_over
    }

    /// The sample misses writes that change no byte, and cannot foresee a burst. So it may spoil one
    /// round, and no second.
    pub fn end_round(&mut self, was_in_vain: bool) {
        let has_misled = self.has_misled || self.began_at.is_some() && was_in_vain;
        *self = Self { has_misled, ..Self::default() };
    }
}
