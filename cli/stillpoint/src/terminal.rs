//! What is written for people to read. Results go to stdout, and everything else to stderr.

use std::fmt::{self, Display};
use std::io::{self, Write};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::Serialize;
pub use stillpoint_api::word;
use tabwriter::TabWriter;

/// Somebody else's text, with whatever could steer a terminal escaped.
pub struct Tame<T>(pub T);

impl<T: Display> Display for Tame<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = self.0.to_string();
        if text.bytes().all(|byte| (b' '..=b'~').contains(&byte)) {
            return f.write_str(&text);
        }
        text.chars().try_for_each(|character| match character {
            '"' | '\'' | '\\' => write!(f, "{character}"),
            _ => write!(f, "{}", character.escape_debug()),
        })
    }
}

static UNWRITTEN: OnceLock<io::Error> = OnceLock::new();

/// Unlike `println!`, this survives any failure, so a hold is still released afterwards.
pub fn print(text: impl Display) {
    if let Err(cause) = writeln!(io::stdout(), "{text}") {
        _ = UNWRITTEN.set(cause);
    }
}

/// Whether all that was printed has been taken.
pub fn is_read() -> bool {
    UNWRITTEN.get().is_none()
}

/// Fails if anything could not be printed.
pub fn check_printed() -> anyhow::Result<()> {
    // A reader such as `head` has had all that it wanted.
    let failure = UNWRITTEN.get().filter(|cause| cause.kind() != io::ErrorKind::BrokenPipe);
    failure.map_or(Ok(()), |cause| Err(anyhow::anyhow!("cannot write the result: {cause}")))
}

pub fn note(text: impl Display) {
    _ = writeln!(io::stderr(), "{text}");
}

pub fn print_json(value: &impl Serialize) {
    print(serde_json::to_string(value).expect("replies have only string keys"));
}

pub fn show<T: Serialize, D: Display>(json: bool, result: &T, for_people: impl FnOnce(&T) -> D) {
    if json { print_json(result) } else { print(for_people(result)) }
}

pub fn bytes(count: u64) -> String {
    indicatif::BinaryBytes(count).to_string()
}

pub fn local_time(since_1970: f64) -> String {
    let time = Timestamp::from_second(since_1970 as i64).unwrap_or(Timestamp::MAX);
    time.to_zoned(TimeZone::system()).strftime("%F %T %Z").to_string()
}

pub fn seconds(seconds: f64) -> String {
    match seconds {
        ..1.0 => format!("{:.0} ms", seconds * 1e3),
        ..60.0 => format!("{seconds:.1} s"),
        ..3600.0 => format!("{} min {} s", seconds as u64 / 60, seconds as u64 % 60),
        _ => format!("{} h {} min", seconds as u64 / 3600, seconds as u64 % 3600 / 60),
    }
}

/// Rows of tamed cells, in aligned columns.
#[derive(Default)]
pub struct Table(String);

impl Table {
    pub fn row(&mut self, cells: &[&dyn Display]) -> &mut Self {
        for (number, cell) in (1..).zip(cells) {
            let end = if number == cells.len() { '\n' } else { '\t' };
            _ = fmt::write(&mut self.0, format_args!("{}{end}", Tame(cell)));
        }
        self
    }
}

impl Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut aligned = TabWriter::new(Vec::new());
        aligned.write_all(self.0.as_bytes()).map_err(|_| fmt::Error)?;
        let aligned = aligned.into_inner().map_err(|_| fmt::Error)?;
        f.write_str(str::from_utf8(&aligned).map_err(|_| fmt::Error)?.trim_end())
    }
}

/// A bar on a terminal. Elsewhere, such as in a log, a line now and then if there is news.
pub struct Progress {
    bar: ProgressBar,
    last_line: Option<(String, Instant)>,
}

impl Progress {
    const LINE_EVERY: Duration = Duration::from_secs(2);

    pub fn new() -> Self {
        let style = ProgressStyle::with_template("[{bar:24}] {percent:>3}%  {wide_msg}")
            .expect("the template is well formed")
            .progress_chars("=> ");
        Self { bar: ProgressBar::new(1).with_style(style), last_line: None }
    }

    pub fn show(&mut self, done: u64, left: u64, message: &str) {
        let total = (done + left).max(1);
        self.bar.set_message(Tame(message).to_string());
        self.bar.set_length(total);
        self.bar.set_position(done);
        let line = format!("{:>3.0}%  {}", 100.0 * done as f64 / total as f64, Tame(message));
        let is_due =
            |(last, at): &(String, Instant)| *last != line && at.elapsed() > Self::LINE_EVERY;
        if self.bar.is_hidden() && self.last_line.as_ref().is_none_or(is_due) {
            note(&line);
            self.last_line = Some((line, Instant::now()));
        }
    }

    pub fn age(&self) -> Duration {
        self.bar.elapsed()
    }

    /// Lets `write` print above the bar.
    pub fn above(&self, write: impl FnOnce()) {
        self.bar.suspend(write);
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hostile_text_cannot_steer_a_terminal() {
        let hostile = "a\u{1b}[2J\r\n\t\u{9b}\u{202e}é \"q\"";
        assert_eq!(Tame(hostile).to_string(), r#"a\u{1b}[2J\r\n\t\u{9b}\u{202e}é "q""#);
    }

    #[test]
    fn a_cell_cannot_break_out_of_its_column() {
        let mut table = Table::default();
        table.row(&[&"a\tb\nc", &1]).row(&[&"d", &2]);
        assert_eq!(table.to_string(), "a\\tb\\nc  1\nd        2");
    }
}
