//! Finds the pages of a VM's RAM in QEMU's stream, which has them before any device's state.

use stillpoint_machine::PAGE_BYTES;

const SECTION_START: u8 = 0x01;
const SECTION_PART: u8 = 0x02;
const SECTION_END: u8 = 0x03;
const CONFIGURATION: u8 = 0x07;
const COMMAND: u8 = 0x08;
const FOOTER: u8 = 0x7e;

/// The low bits of a record's address.
const FILLED: u64 = 0x02;
const BLOCKS: u64 = 0x04;
const PAGE: u64 = 0x08;
const END_OF_SECTION: u64 = 0x10;
const SAME_BLOCK: u64 = 0x20;

/// Beside it and the [flash](crate::process::flash), a guest writes only `pc.rom`, and QEMU logs that.
const RAM_BLOCK: &[u8] = b"pc.ram";

pub const UNKNOWN_FORM: &str = "QEMU's stream has an unknown form";

pub static ZEROS: [u8; PAGE_BYTES] = [0; PAGE_BYTES];

pub enum Record<'a> {
    /// A page of RAM, by its number.
    Page(u64, &'a [u8]),
    /// The same, of UEFI's variables.
    Flash(u64, &'a [u8]),
    /// No page follows.
    Last,
    Other,
}

#[derive(Debug)]
pub enum Unread {
    CutShort,
    Unknown,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Block {
    Ram,
    Flash,
    #[default]
    Other,
}

#[derive(Default)]
pub struct Records {
    /// The kind of the section that is being read.
    section: Option<u8>,
    block: Block,
    lacks_ram: bool,
}

impl Records {
    /// For a stream in which the pages of RAM that are not zero have no content.
    pub fn without_ram() -> Self {
        Self { lacks_ram: true, ..Self::default() }
    }

    pub fn is_between_sections(&self) -> bool {
        self.section.is_none()
    }

    /// Takes one record off `bytes`, or changes nothing.
    pub fn take<'a>(&mut self, bytes: &mut &'a [u8]) -> Result<Record<'a>, Unread> {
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

    fn within<'a>(&mut self, kind: u8, rest: &mut Bytes<'a>) -> Result<Record<'a>, Unread> {
        let word = rest.number(8)?;
        let (page, flags) = (word / PAGE_BYTES as u64, word % PAGE_BYTES as u64);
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
                let block = match flags & SAME_BLOCK {
                    0 => match rest.counted(1)? {
                        RAM_BLOCK => Block::Ram,
                        name if name == crate::process::flash::BLOCK.as_bytes() => Block::Flash,
                        _ => Block::Other,
                    },
                    _ => self.block,
                };
                let content = match form {
                    PAGE if block == Block::Ram && self.lacks_ram => &[],
                    PAGE => rest.take(PAGE_BYTES)?,
                    _ if rest.number(1)? == 0 => &ZEROS,
                    _ => return Err(Unread::Unknown),
                };
                self.block = block;
                Ok(match block {
                    Block::Ram => Record::Page(page, content),
                    Block::Flash => Record::Flash(page, content),
                    Block::Other => Record::Other,
                })
            }
            _ => Err(Unread::Unknown),
        }
    }
}

/// QEMU's next record may go on in the block of this one. So it may follow only a page of RAM, or
/// stand just before the last record.
pub fn put_page(stream: &mut Vec<u8>, page: u64, content: &[u8]) {
    put_page_of(stream, RAM_BLOCK, page, content);
}

pub fn put_page_of(stream: &mut Vec<u8>, block: &[u8], page: u64, content: &[u8]) {
    let (kind, content) = if content == ZEROS { (FILLED, &[0][..]) } else { (PAGE, content) };
    stream.extend(((page * PAGE_BYTES as u64) | kind).to_be_bytes());
    stream.push(block.len() as u8);
    stream.extend(block);
    stream.extend(content);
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
