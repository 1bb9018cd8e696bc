//! The runner's part while its VM has no QEMU.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::Runner;
use crate::board::Deed;
use crate::board::power::{Need, Phase};
use crate::process::disks::Disks;
use crate::process::qmp::Qmp;

impl Runner<'_> {
    /// Whether QEMU is to end now.
    pub(super) fn is_done_with_qemu(&self) -> bool {
        let mut board = self.shared.board.lock();
        let is_idle = self.pass.is_none() && self.sending.is_none();
        if is_idle && (board.power.need, board.power.phase) == (Need::NoQemu, Phase::On) {
            board.power.phase = Phase::Ending;
        }
        board.is_discarded || board.power.phase == Phase::Ending
    }

    /// QEMU's process has ended.
    pub fn note_end_of_qemu(&mut self) {
        self.shared.signals.throttle.use_on(None);
        let was_cut = matches!(self.shared.board.lock().power.phase, Phase::Cut(_));
        self.deeds = Vec::from_iter(was_cut.then_some(Deed::Cut));
        // Their descriptors carry the marks, which a disk that is taken from the VM must lose.
        (self.sending, self.log, self.flash, self.disks) = Default::default();
        self.state_pipe = None;
        self.leave();
        self.shared.board.lock().unguarded = None;
        self.shared.is_asleep.store(false, SeqCst);
        self.shared.freeze.owes_thaw.store(false, SeqCst);
        self.shared.post(|board| (board.power.phase, board.lacks_disks) = (Phase::Off, false));
    }

    /// Answers for a QEMU that is not there. Returns whether all that used the last one have ended.
    pub fn clear_up(&self) -> bool {
        while self.shared.errands.next().is_some() {}
        if self.shared.board.lock().wants_sign_of_life {
            self.shared.post(|board| board.wants_sign_of_life = false);
        }
        let Some(mut accounts) = self.shared.accounts.try_lock() else { return false };
        accounts.lose_bitmaps(self.shared.has_run.swap(false, SeqCst));
        true
    }

    pub fn rest(&self, at_most: Duration) {
        let bell = &self.shared.signals.runner_bell;
        let timeout = Timespec::try_from(at_most).ok();
        // If it is interrupted, the caller comes round again.
        let _ = poll(&mut [PollFd::new(bell, PollFlags::IN)], timeout.as_ref());
        bell.silence();
    }

    /// Follows a QEMU that has just been started, and knows nothing of the last.
    pub fn begin_anew(&mut self, qmp: Qmp, disks: Disks) {
        let last = std::mem::replace(self, Self::new(self.shared, qmp, disks, None));
        self.odometer = last.odometer;
    }
}
