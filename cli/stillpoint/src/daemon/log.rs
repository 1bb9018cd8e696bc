//! A daemon's log, on stderr.
//!
//! A thread of its own writes it, and lines are dropped rather than let a stalled disk or a full
//! pipe hold up a pause, a handoff or the daemon's end.

use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

use clap::ValueEnum;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tracing::{Level, Metadata};
use tracing_subscriber::fmt::MakeWriter;

const LINES_BUFFERED: usize = 4096;
const FLUSH_WITHIN: Duration = Duration::from_millis(500);

/// Empty if there was no thread for the log.
static QUEUE: OnceLock<SyncSender<Vec<u8>>> = OnceLock::new();
static UNWRITTEN: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone, Copy, ValueEnum)]
pub enum Format {
    Text,
    Json,
}

/// Flushes the log when it is dropped.
pub struct Log;

impl Drop for Log {
    fn drop(&mut self) {
        flush();
    }
}

pub fn start(level: Level, format: Format) -> Log {
    let (queue, lines) = sync_channel::<Vec<u8>>(LINES_BUFFERED);
    let write = move || {
        for line in lines {
            let _ = io::stderr().write_all(&line);
            UNWRITTEN.fetch_sub(1, SeqCst);
        }
    };
    if thread::Builder::new().name("log".into()).spawn(write).is_ok() {
        QUEUE.get_or_init(|| queue);
    }
    let logger = tracing_subscriber::fmt()
        .with_writer(Stderr { is_journal: is_journal() })
        .with_ansi(false)
        .with_max_level(level)
        .log_internal_errors(false);
    match format {
        Format::Text => logger.init(),
        Format::Json => logger.json().flatten_event(true).init(),
    }
    Log
}

/// Waits only briefly.
pub fn flush() {
    let began = Instant::now();
    while UNWRITTEN.load(SeqCst) > 0 && began.elapsed() < FLUSH_WITHIN {
        thread::sleep(Duration::from_millis(1));
    }
}

/// systemd names the stream that it has connected, and a script may have redirected stderr since.
fn is_journal() -> bool {
    let named = std::env::var("JOURNAL_STREAM").unwrap_or_default();
    rustix::fs::fstat(io::stderr()).is_ok_and(|it| named == format!("{}:{}", it.st_dev, it.st_ino))
}

struct Stderr {
    is_journal: bool,
}

/// One event, which is sent when this is dropped.
struct Line(Vec<u8>);

impl MakeWriter<'_> for Stderr {
    type Writer = Line;

    fn make_writer(&self) -> Line {
        Line(Vec::new())
    }

    /// The journal takes a line's priority from this prefix.
    fn make_writer_for(&self, event: &Metadata<'_>) -> Line {
        Line(Vec::from(match *event.level() {
            _ if !self.is_journal => "",
            Level::ERROR => "<3>",
            Level::WARN => "<4>",
            Level::INFO => "<6>",
            _ => "<7>",
        }))
    }
}

impl Write for Line {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        let Some(queue) = QUEUE.get() else { return write_if_there_is_room(&self.0) };
        UNWRITTEN.fetch_add(1, SeqCst);
        if queue.try_send(std::mem::take(&mut self.0)).is_err() {
            UNWRITTEN.fetch_sub(1, SeqCst);
        }
    }
}

fn write_if_there_is_room(line: &[u8]) {
    let mut stderr = io::stderr().lock();
    if poll(&mut [PollFd::new(&stderr, PollFlags::OUT)], Some(&Timespec::default())) == Ok(1) {
        let _ = stderr.write(line);
    }
}
