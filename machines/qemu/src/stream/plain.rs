//! Writes the stream that any QEMU loads, from pages that the supervisor reads.

use std::io::{Result, Write};

use super::device_state::{RAM_SECTION, beginning};
use super::records::{END_OF_SECTION, FILLED, FOOTER, PAGE, SAME_BLOCK, SECTION_PART};
use crate::process::blocks::Block;

/// A reader expects a description of the devices, and does not use it.
const NO_DESCRIPTION: &[u8] = b"\x06\0\0\0\x02{}";

pub struct PlainWriter<W> {
    stream: W,
    /// Of the last page.
    block: String,
}

impl<W: Write> PlainWriter<W> {
    pub fn begin(mut stream: W, machine_type: &str, blocks: &[Block]) -> Result<Self> {
        let start = beginning(machine_type, blocks);
        stream.write_all(&[&start, &[SECTION_PART][..], &RAM_SECTION].concat())?;
        Ok(Self { stream, block: String::new() })
    }

    /// One without `content` is zero.
    pub fn page(&mut self, block: &str, offset: u64, content: Option<&[u8]>) -> Result<()> {
        let word = offset | if content.is_some() { PAGE } else { FILLED };
        if block == self.block {
            self.stream.write_all(&(word | SAME_BLOCK).to_be_bytes())?;
        } else {
            let name = [&[block.len() as u8], block.as_bytes()].concat();
            self.stream.write_all(&[&word.to_be_bytes()[..], &name].concat())?;
            self.block = block.into();
        }
        self.stream.write_all(content.unwrap_or(&[0]))
    }

    pub fn flush(&mut self) -> Result<()> {
        self.stream.flush()
    }

    /// Without this [ending](super::device_state::ending), no QEMU runs the guest.
    pub fn end(mut self, ending: &[u8]) -> Result<()> {
        let last = END_OF_SECTION.to_be_bytes();
        let rest = [&last[..], &[FOOTER], &RAM_SECTION, ending, NO_DESCRIPTION].concat();
        self.stream.write_all(&rest).and_then(|()| self.flush())
    }
}
