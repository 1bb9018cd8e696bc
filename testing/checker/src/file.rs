//! The history file: a header, then one event a line, all in JSON.

use std::io::{self, BufRead, Write};

use serde::{Deserialize, Serialize};

use crate::{Event, History};

const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Header {
    stillpoint_history: u32,
    #[serde(default)]
    clock: String,
    /// Tells a whole history from one that was cut short, which could pass by what it lacks.
    #[serde(default)]
    events: usize,
}

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("this is not a Stillpoint history: its first line must give `stillpoint_history`")]
    NotAHistory,
    #[error("the history has format version {0}, and this build reads {VERSION}")]
    Version(u32),
    #[error("line {line}: {cause}")]
    Line { line: usize, cause: String },
    #[error("the header announces {announced} events, but the file has {found}")]
    Count { announced: usize, found: usize },
}

impl History {
    pub fn write(&self, mut output: impl Write) -> io::Result<()> {
        let header = Header {
            stillpoint_history: VERSION,
            clock: self.clock.clone(),
            events: self.events.len(),
        };
        write_line(&mut output, &header)?;
        self.events.iter().try_for_each(|event| write_line(&mut output, event))?;
        output.flush()
    }

    pub fn read(input: impl BufRead) -> Result<Self, ReadError> {
        let mut lines = (1..).zip(input.lines()).filter_map(|(line, text)| match text {
            Ok(text) if text.trim().is_empty() => None,
            Ok(text) => Some(Ok((line, text))),
            Err(cause) => Some(Err(ReadError::Line { line, cause: cause.to_string() })),
        });
        let (_, first) = lines.next().ok_or(ReadError::NotAHistory)??;
        let header: Header = serde_json::from_str(first.trim_start_matches('\u{feff}'))
            .map_err(|_| ReadError::NotAHistory)?;
        if header.stillpoint_history != VERSION {
            return Err(ReadError::Version(header.stillpoint_history));
        }
        let events: Vec<Event> = lines
            .map(|numbered| numbered.and_then(|(line, text)| parse_event(line, &text)))
            .collect::<Result<_, _>>()?;
        if events.len() != header.events {
            return Err(ReadError::Count { announced: header.events, found: events.len() });
        }
        Ok(Self { clock: header.clock, events })
    }
}

fn write_line(output: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    serde_json::to_writer(&mut *output, value)?;
    output.write_all(b"\n")
}

fn parse_event(line: usize, text: &str) -> Result<Event, ReadError> {
    serde_json::from_str(text).map_err(|cause| {
        // The parser saw this line alone, so its own line number would mislead.
        let cause = cause.to_string().replace(" at line 1 column ", " at column ");
        ReadError::Line { line, cause: cause.escape_debug().to_string() }
    })
}
