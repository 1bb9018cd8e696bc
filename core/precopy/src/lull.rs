//! Tells when a slowed guest has stopped writing, which its hypervisor says only after the pass.

use std::time::Duration;

use crate::passes::StreamLook;
use crate::write_curve::PageSample;

/// While the link carries what the second number of sampled pages stand for, a guest that is slowed
/// as far as it should be changes about ten. An idle one changes no more than the first.
const FEW_OF_MANY: (u64, u64) = (2, 128);
/// The sample is read only a few times a second.
const SHORTEST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Lull {
    /// The look since which the guest has written next to nothing, with its sample.
    since: Option<(StreamLook, PageSample)>,
    /// Of the latest sample. Before release 0.5.1, a machine repeats the last of its first pass.
    ran: Duration,
    lasts: bool,
    was_in_round: bool,
    has_misled: bool,
}

impl Lull {
    pub fn observe(&mut self, look: StreamLook) {
        let Some(sample) = look.sample.filter(|it| it.ran > self.ran && !self.has_misled) else {
            return;
        };
        let (few, many) = (FEW_OF_MANY.0 * sample.unit_bytes, FEW_OF_MANY.1 * sample.unit_bytes);
        self.since.take_if(|(_, first)| sample.written_bytes > first.written_bytes + few);
        let (began, _) = self.since.get_or_insert((look, sample));
        self.lasts = look.confirmed >= began.confirmed + many && look.now >= began.now + SHORTEST;
        self.was_in_round |= self.lasts;
        self.ran = sample.ran;
    }

    pub fn lasts(&self) -> bool {
        self.lasts
    }

    /// The sample misses writes that change no byte, and cannot foresee a burst. So it may spoil one
    /// round, and no second.
    pub fn end_round(&mut self, was_in_vain: bool) {
        let has_misled = self.has_misled || self.was_in_round && was_in_vain;
        *self = Self { ran: self.ran, has_misled, ..Self::default() };
    }
}
