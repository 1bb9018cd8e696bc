//! How a controller shares out its last open files. After an outage every host may call it, while it
//! calls each of its own. The kernel gives out the lowest free number, so nothing needs counting.
//!
//! | Of the limit | Goes to |
//! | --- | --- |
//! | The first seven eighths | Anybody |
//! | The next sixteenth | Not to nodes that call. Its own calls give these back as soon as they rest. |
//! | The last sixteenth | The ledger and clients |

use std::os::fd::AsRawFd;
use std::time::Duration;

use rustix::event::{EventfdFlags, eventfd};
use stillpoint_os::open_files_limit;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

const LOOK_EVERY: Duration = Duration::from_millis(10);
/// Longer than any call's wait for a file lasts.
const SHORTAGE_LASTS: Duration = Duration::from_secs(15);

pub(crate) fn is_kept_back(file: &impl AsRawFd) -> bool {
    file.as_raw_fd() as u64 >= open_files_limit() / 8 * 7
}

fn has_room_to_dial() -> bool {
    let next = eventfd(0, EventfdFlags::CLOEXEC);
    next.is_ok_and(|file| (file.as_raw_fd() as u64) < open_files_limit() / 16 * 15)
}

/// The dials that wait for a file. Only the first of them looks for one.
#[derive(Default)]
pub(crate) struct Queue {
    first: Mutex<()>,
    lacked_at: parking_lot::Mutex<Option<Instant>>,
}

impl Queue {
    /// False if it had to wait, and `is_wanted` no more. Such dials would use up the few files.
    pub async fn until_room(&self, is_wanted: impl Fn() -> bool) -> bool {
        if has_room_to_dial() {
            return true;
        }
        *self.lacked_at.lock() = Some(Instant::now());
        let _first = self.first.lock().await;
        while is_wanted() {
            *self.lacked_at.lock() = Some(Instant::now());
            if has_room_to_dial() {
                return true;
            }
            sleep(LOOK_EVERY).await;
        }
        false
    }

    pub fn has_lacked_files(&self) -> bool {
        self.lacked_at.lock().is_some_and(|then| then.elapsed() < SHORTAGE_LASTS)
    }
}
