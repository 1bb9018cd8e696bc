//! A timer that is finer than the runtime's.

use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::{Instant, Sleep};
use tracing::warn;

/// What a [`Link`](super::Link) waits on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timer {
    /// A timerfd. The runtime's timer can be late by a whole burst, which leaves a fast link idle.
    Precise,
    /// `tokio::time`, which a simulation controls.
    Runtime,
}

/// A timerfd that is already set this close to the time is left alone.
const CLOSE_ENOUGH: Duration = Duration::from_micros(20);

/// Wakes one stream. Any thread may set it, and it rings on the runtime that made it.
#[derive(Clone)]
pub(crate) struct Alarm(Arc<Mutex<Clock>>);

enum Clock {
    Precise { timer: AsyncFd<OwnedFd>, set_for: Instant },
    Runtime(Pin<Box<Sleep>>),
}

impl Alarm {
    /// Needs a runtime.
    pub fn new(timer: Timer) -> Self {
        let precise = (timer == Timer::Precise).then(open_timerfd).and_then(|opened| {
            opened
                .inspect_err(|cause| warn!(%cause, "no precise timer: copies will be slower"))
                .ok()
        });
        Self(Arc::new(Mutex::new(match precise {
            Some(timer) => Clock::Precise { timer, set_for: Instant::now() },
            None => Clock::Runtime(Box::pin(tokio::time::sleep(Duration::ZERO))),
        })))
    }

    /// Only the context of the latest call is woken, possibly a little early.
    pub fn poll_until(&self, due: Instant, context: &mut Context<'_>) -> Poll<()> {
        match &mut *self.0.lock() {
            Clock::Runtime(sleep) => {
                if sleep.deadline() != due {
                    sleep.as_mut().reset(due);
                }
                sleep.as_mut().poll(context)
            }
            Clock::Precise { timer, set_for } => {
                // Setting the timer clears it, so it is never read. The clock says if it has rung,
                // and is read after this so that no ring is lost.
                while let Poll::Ready(Ok(mut rang)) = timer.poll_read_ready(context) {
                    rang.clear_ready();
                }
                let now = Instant::now();
                if now >= due {
                    return Poll::Ready(());
                }
                if *set_for <= now || due.max(*set_for) - due.min(*set_for) > CLOSE_ENOUGH {
                    set_timerfd(timer.get_ref(), due - now);
                    *set_for = due;
                }
                Poll::Pending
            }
        }
    }
}

#[allow(unsafe_code)]
fn open_timerfd() -> std::io::Result<AsyncFd<OwnedFd>> {
    let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
    let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
    // SAFETY: an `OwnedFd` stays open and keeps its number for as long as the `AsyncFd` owns it.
    Ok(unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?)
}

fn set_timerfd(timer: &OwnedFd, after: Duration) {
    let it_value = Timespec { tv_sec: after.as_secs() as _, tv_nsec: after.subsec_nanos().into() };
    let once = Itimerspec { it_value, it_interval: Timespec::default() };
    rustix::time::timerfd_settime(timer, TimerfdTimerFlags::empty(), &once)
        .expect("a timerfd takes any positive time");
}
