//! Slows a VM that outruns its copy, at once and in short slices.
//!
//! It only takes time away, and only while the authority has the guest both running and leaving.
//! `journal/slicing-a-vm.md` compares it with QEMU's own means.

mod rhythm;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use stillpoint_priority::Role;
use stillpoint_supervisor::clock::nanos;
use stillpoint_supervisor::protocol::monotonic_ns;
use stillpoint_supervisor::server::thread;

use self::rhythm::Rhythm;
use crate::board::Signals;
use crate::board::throttle::{Inner, Throttle};

/// Lets all vCPUs together spoil so many pages a second.
pub fn limit(signals: &Arc<Signals>, pages_s: Option<f64>) -> io::Result<()> {
    steer(signals, |inner| inner.allowance.limit(pages_s))
}

/// Follows each reading of the log, with what the guest has spoiled in this move.
pub fn note_spoiled(signals: &Arc<Signals>, pages: u64) -> io::Result<()> {
    steer(signals, |inner| {
        let (now, held) = (Duration::from_nanos(monotonic_ns()), inner.held());
        inner.allowance.note(now, held, pages);
    })
}

fn steer(signals: &Arc<Signals>, change: impl FnOnce(&mut Inner)) -> io::Result<()> {
    let throttle = &signals.throttle;
    let mut inner = throttle.inner.lock();
    change(&mut inner);
    if !inner.is_slicing() {
        throttle.changed.notify_all();
    } else if !inner.has_thread {
        let signals = signals.clone();
        thread("throttle").spawn(move || keep_slicing(&signals))?;
        inner.has_thread = true;
    }
    Ok(())
}

/// Each pass takes one slice, or waits for the authority.
fn keep_slicing(signals: &Signals) {
    Role::Control.assume();
    let Throttle { inner, changed } = &signals.throttle;
    let mut inner = inner.lock();
    let mut rhythm = Rhythm::new(inner.patience);
    while let Some(vcpus) = inner.vcpus.clone().filter(|_| inner.is_slicing()) {
        let is_wanted = |inner: &mut Inner| inner.may_hold() && inner.is_slicing();
        let (began, share) = (Instant::now(), inner.allowance.share());
        changed.wait_while_for(&mut inner, is_wanted, rhythm.run(share));
        if !is_wanted(&mut inner) {
            changed.wait_while(&mut inner, |it| !it.may_hold() && it.is_slicing());
            continue;
        }
        let Some(held) = MutexGuard::unlocked(&mut inner, || vcpus.hold()) else { continue };
        let since = *inner.held_since.insert(Instant::now());
        rhythm.note_run(since - began, share);
        changed.wait_while_until(&mut inner, is_wanted, since + rhythm.hold(share));
        MutexGuard::unlocked(&mut inner, || drop(held));
        let time = since.elapsed();
        rhythm.note_hold(time);
        signals.gauges.note_stall(nanos(time));
        (inner.held_since, inner.longest) = (None, inner.longest.max(time));
        inner.held.0 += time;
    }
    inner.has_thread = false;
}
