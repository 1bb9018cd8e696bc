//! A timer that is finer than the runtime's.

use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::{Instant, Sleep};

/// What a [`Link`](super::Link) waits on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timer {
    /// A timerfd. The runtime's timer can be late by a whole burst, which leaves a fast link idle.
    Precise,
    /// `tokio::time`, which a simulation controls.
    Runtime,
}

pub(super) enum Alarm {
    Precise { timer: AsyncFd<OwnedFd>, set_for: Option<Instant> },
    Runtime(Pin<Box<Sleep>>),
}

impl Alarm {
    /// Needs a runtime.
    pub fn new(timer: Timer) -> Self {
        if timer == Timer::Precise {
            match open_timerfd() {
                Ok(timer) => return Self::Precise { timer, set_for: None },
                Err(cause) => tracing::warn!(%cause, "no precise timer: copies will be slower"),
            }
        }
        Self::Runtime(Box::pin(tokio::time::sleep(Duration::ZERO)))
    }

    /// Only the context of the latest call is woken.
    pub fn poll_until(&mut self, due: Instant, context: &mut Context<'_>) -> Poll<()> {
        match self {
            Self::Runtime(sleep) => {
                if sleep.deadline() != due {
                    sleep.as_mut().reset(due);
                }
                sleep.as_mut().poll(context)
            }
            Self::Precise { timer, set_for } => {
                if set_for.replace(due) != Some(due) {
                    set_timerfd(timer.get_ref(), due.saturating_duration_since(Instant::now()));
                }
                // Setting the timer clears it, so it is never read. The clock says if it has rung.
                while let Poll::Ready(Ok(mut rang)) = timer.poll_read_ready(context) {
                    rang.clear_ready();
                }
                if Instant::now() >= due { Poll::Ready(()) } else { Poll::Pending }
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
    // Zero would switch it off.
    let after = after.max(Duration::from_nanos(1));
    let it_value = Timespec { tv_sec: after.as_secs() as _, tv_nsec: after.subsec_nanos().into() };
    let once = Itimerspec { it_value, it_interval: Timespec::default() };
    rustix::time::timerfd_settime(timer, TimerfdTimerFlags::empty(), &once)
        .expect("a timerfd takes any positive time");
}
