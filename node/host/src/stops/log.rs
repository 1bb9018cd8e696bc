//! A file of JSON lines. The first has everything, and each further one what has changed since.

use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use stillpoint_machine::lines::{self, Flaw, Head};
use tokio::time::Instant;

/// The file begins anew once its further lines outweigh the first by this much.
const SLACK_BYTES: usize = 64 << 10;

/// What is known of one such file.
#[derive(Default)]
pub struct Log {
    /// How much more may be appended. None unless the file is known to end in a whole line.
    room: Option<usize>,
    head: Head,
    last_line_at: Option<Instant>,
}

pub enum Line {
    /// Replaces the file.
    First(Vec<u8>),
    Further(Vec<u8>),
}

impl Log {
    pub fn can_append(&self) -> bool {
        self.room.is_some()
    }

    pub fn begin_anew(&mut self) {
        self.room = None;
    }

    /// Of its last line.
    pub fn age(&self) -> Duration {
        self.last_line_at.map(|at| at.elapsed()).unwrap_or_default()
    }

    /// Unless it [can append](Self::can_append), `content` must be everything.
    pub fn next_line(&mut self, content: &impl Serialize) -> Line {
        let object = serde_json::to_vec(content).expect("its keys are strings");
        self.last_line_at = Some(Instant::now());
        let Some(room) = self.room else {
            let (bytes, head) = lines::first(&object);
            (self.room, self.head) = (Some(bytes.len() + SLACK_BYTES), head);
            return Line::First(bytes);
        };
        let bytes = lines::further(&object, self.head);
        self.room = room.checked_sub(bytes.len());
        Line::Further(bytes)
    }
}

/// A power cut may have torn the last of the further lines, on which nobody has then counted.
pub fn parse<T: DeserializeOwned>(file: &[u8]) -> serde_json::Result<Vec<T>> {
    match lines::read(file) {
        (_, Some(Flaw::Damaged)) => Err(serde::de::Error::custom("a line is damaged")),
        (lines, _) => lines.into_iter().map(serde_json::from_slice).collect(),
    }
}

/// Writes an instant as the time since. The time between the write and the read does not count.
pub mod as_age {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(at: &Instant, to: S) -> Result<S::Ok, S::Error> {
        at.elapsed().serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Instant, D::Error> {
        let now = Instant::now();
        Ok(now.checked_sub(Duration::deserialize(from)?).unwrap_or(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_of_the_further_lines_may_be_torn() {
        let read = |file: &str| parse::<[u8; 1]>(file.as_bytes()).ok();
        for torn in ["", "[3", "\0\0\0", "\0\0]\n"] {
            assert_eq!(read(&format!("[1]\n[2]\n{torn}")), Some(vec![[1], [2]]));
        }
        assert_eq!([read("[1"), read("[1]\n[2\n[3]\n")], [None, None]);
    }

    #[test]
    fn a_file_that_keeps_changing_stays_small() {
        let (mut log, mut bytes, mut rewrites) = (Log::default(), 0, 0);
        for _ in 0..1000 {
            match log.next_line(&serde_json::json!({"x": "x".repeat(966)})) {
                Line::First(line) => (bytes, rewrites) = (line.len(), rewrites + 1),
                Line::Further(line) => bytes += line.len(),
            }
            assert!(bytes <= SLACK_BYTES + 3000);
        }
        assert_eq!(rewrites, 15);
    }
}
