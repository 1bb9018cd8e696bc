//! Finds where memory ends in QEMU's stream, which has it before any device's state.

use stillpoint_machine::PAGE_BYTES;

pub const SECTION_START: u8 = 0x01;
pub const SECTION_PART: u8 = 0x02;
pub const SECTION_END: u8 = 0x03;
const CONFIGURATION: u8 = 0x07;
const COMMAND: u8 = 0x08;
pub const FOOTER: u8 = 0x7e;

/// The low bits of a record's address.
pub const FILLED: u64 = 0x02;
pub const BLOCKS: u64 = 0x04;
pub const PAGE: u64 = 0x08;
pub const END_OF_SECTION: u64 = 0x10;
pub const SAME_BLOCK: u64 = 0x20;

pub enum Record {
    /// No page follows.
    Last,
    Other,
}

#[derive(Debug)]
pub enum Unread {
    CutShort,
    Unknown,
}

#[derive(Default)]
pub struct Records {
    /// The kind of the section that is being read.
    section: Option<u8>,
}

impl Records {
    /// Takes one record off `bytes`, or changes nothing.
    pub fn take(&mut self, bytes: &mut &[u8]) -> Result<Record, Unread> {
        let mut rest = Bytes(bytes);
        let record = match self.section {
            Some(kind) => self.within(kind, &mut rest)?,
            None => self.between(&mut rest).map(|()| Record::Other)?,
        };
        *bytes = rest.0;
        Ok(record)
    }

    fn between(&mut self, rest: &mut Bytes) -> Result<(), Unread> {
        let kind = rest.number(1)? as u8;
        match kind {
            b'Q' => _ = rest.take(7)?,
            CONFIGURATION => _ = rest.counted(4)?,
            COMMAND => _ = (rest.take(2)?, rest.counted(2)?),
            FOOTER | SECTION_PART | SECTION_END => _ = rest.take(4)?,
            SECTION_START => match (rest.take(4)?, rest.counted(1)?, rest.take(8)?) {
                (_, b"ram", _) => {}
                _ => return Err(Unread::Unknown),
            },
            _ => return Err(Unread::Unknown),
        }
        self.section = matches!(kind, SECTION_START..=SECTION_END).then_some(kind);
        Ok(())
    }

    fn within(&mut self, kind: u8, rest: &mut Bytes) -> Result<Record, Unread> {
        let word = rest.number(8)?;
        let flags = word % PAGE_BYTES as u64;
        match flags & !SAME_BLOCK {
            END_OF_SECTION => {
                self.section = None;
                Ok(if kind == SECTION_END { Record::Last } else { Record::Other })
            }
            BLOCKS => {
                let mut left = word - flags;
                while left > 0 {
                    rest.counted(1)?;
                    left = left.checked_sub(rest.number(8)?).ok_or(Unread::Unknown)?;
                }
                Ok(Record::Other)
            }
            form @ (FILLED | PAGE) => {
                if flags & SAME_BLOCK == 0 {
                    rest.counted(1)?;
                }
                rest.take(if form == PAGE { PAGE_BYTES } else { 1 }).map(|_| Record::Other)
            }
            _ => Err(Unread::Unknown),
        }
    }
}

struct Bytes<'a>(&'a [u8]);

impl<'a> Bytes<'a> {
    fn take(&mut self, length: usize) -> Result<&'a [u8], Unread> {
        self.0.split_off(..length).ok_or(Unread::CutShort)
    }

    fn number(&mut self, width: usize) -> Result<u64, Unread> {
        Ok(self.take(width)?.iter().fold(0, |number, byte| number << 8 | u64::from(*byte)))
    }

    fn counted(&mut self, width: usize) -> Result<&'a [u8], Unread> {
        let length = u16::try_from(self.number(width)?).or(Err(Unread::Unknown))?;
        self.take(length.into())
    }
}
