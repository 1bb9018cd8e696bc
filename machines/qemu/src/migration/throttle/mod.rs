//! Slows a VM that outruns its stream, at once and in short slices.
//!
//! It only takes time away, and only while the authority has the guest both running and leaving.
//! `journal/slicing-a-vm.md` compares it with QEMU's own means.

mod rhythm;
mod sampler;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use stillpoint_priority::Role;
use stillpoint_supervisor::clock::nanos;
use stillpoint_supervisor::server::thread;

use self::rhythm::Rhythm;
use self::sampler::Sampler;
use crate::board::throttle::{Inner, Throttle};
use crate::board::{Shared, Signals};
use crate::process::vcpus::Sender;
use crate::stream::outgoing::{Errand, Outgoing, Stage};

/// The sample is read often at first, since a guest can spoil all of its memory in a moment.
const SAMPLE_EVERY: (Duration, Duration) = (Duration::from_millis(8), Duration::from_millis(200));
/// In between, the wait is this part of the pass so far.
const SAMPLES_A_PASS: u32 = 8;
/// A hold ends early if the stream waits for a vCPU, since the link would stand idle.
const LOOK_AT_STREAM_EVERY: Duration = Duration::from_millis(3);

/// Leaves the guest this share of the time, until the stream is over.
pub fn slice(signals: &Arc<Signals>, stream: Arc<Outgoing>, share: f64) -> io::Result<()> {
    let throttle = &signals.throttle;
    let mut inner = throttle.inner.lock();
    inner.order = (share > 0.0 && share < 1.0).then_some((share, stream));
    if inner.order.is_none() {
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
    let (mut inner, mut rhythm, mut sender) = (inner.lock(), None, None);
    while let Some(((share, stream), vcpus)) = inner.order.clone().zip(inner.vcpus.clone()) {
        let is_over = MutexGuard::unlocked(&mut inner, || stream.is_over());
        let (Errand::Move { patience, .. }, false) = (stream.errand, is_over) else {
            inner.order.take_if(|(_, latest)| Arc::ptr_eq(latest, &stream));
            continue;
        };
        let is_wanted = |inner: &mut Inner| inner.is_allowed && inner.order.is_some();
        let rhythm = rhythm.get_or_insert_with(|| Rhythm::new(patience));
        let sender = sender.get_or_insert_with(|| vcpus.sender());
        let began = Instant::now();
        changed.wait_while_for(&mut inner, is_wanted, rhythm.run(share));
        if !is_wanted(&mut inner) {
            changed.wait_while(&mut inner, |it| !it.is_allowed && it.order.is_some());
            continue;
        }
        let Some(held) = MutexGuard::unlocked(&mut inner, || vcpus.hold()) else { continue };
        let since = *inner.held_since.insert(Instant::now());
        rhythm.note_run(since - began, share);
        let until = since + rhythm.hold(share);
        loop {
            let next = until.min(Instant::now() + LOOK_AT_STREAM_EVERY);
            let is_cut_short = !changed.wait_while_until(&mut inner, is_wanted, next).timed_out();
            let waits = || sender.as_ref().is_some_and(Sender::waits_for_a_thread);
            if is_cut_short || next == until || MutexGuard::unlocked(&mut inner, waits) {
                break;
            }
        }
        MutexGuard::unlocked(&mut inner, || drop(held));
        let time = since.elapsed();
        rhythm.note_hold(time);
        signals.gauges.note_stall(nanos(time));
        (inner.held_since, inner.longest) = (None, inner.longest.max(time));
        inner.held.0 += time;
    }
    inner.has_thread = false;
}

/// Samples RAM in the stream's first pass, and later while the guest is or has been slowed. Without
/// that, it is only slowed and let go later. What it writes during the preface, before QEMU's log
/// begins, shows its rate at no cost.
pub fn watch(shared: &Shared, stream: Arc<Outgoing>) {
    if !stream.is_move() || !shared.signals.throttle.can_slice() {
        return;
    }
    let (signals, ram) = (shared.signals.clone(), shared.ram.read().clone());
    let watch = move || {
        Role::Bulk.assume();
        let (throttle, (least, most)) = (&signals.throttle, SAMPLE_EVERY);
        while !stream.is_over() && stream.course.lock().disks == Stage::Alone {
            std::thread::sleep(least);
        }
        let (began, held) = (Instant::now(), throttle.held());
        let mut sampler = Sampler::new(ram.bytes, |offset, page| ram.read_chunk(offset, page))?;
        loop {
            std::thread::sleep((began.elapsed() / SAMPLES_A_PASS).clamp(least, most));
            let (pass, is_ending) = {
                let course = stream.course.lock();
                (course.flow.pass, course.is_ending)
            };
            if stream.is_over() || is_ending {
                return io::Result::Ok(());
            } else if pass <= 1 || throttle.held() > held {
                let ran = || began.elapsed().saturating_sub(throttle.held() - held);
                let sample = sampler.look(ran)?;
                throttle.inner.lock().sample = Some(sample);
            }
        }
    };
    drop(thread("helper").spawn(watch));
}
