//! Numbers the pages of all of QEMU's blocks of guest memory: RAM first, and then ROMs, tables, flash,
//! video memory and whatever else it lists. So a move treats them all alike, and knows none by name.

use std::io::{self, Error};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use serde_json::json;
use stillpoint_machine::{DEVICE_PAGES, PAGE_BYTES, PageNumber};

use super::memory::Ram;
use super::qmp::Qmp;

const PAGE: u64 = PAGE_BYTES as u64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Block {
    pub name: String,
    /// ACPI's tables change their length when the firmware reads them.
    pub used_bytes: u64,
    pub most_bytes: u64,
    /// In the QEMU that has listed it.
    #[serde(skip)]
    pub address: u64,
}

/// Those that a migration carries, which are those with a name.
pub fn list(qmp: &mut Qmp) -> io::Result<Vec<Block>> {
    let table = qmp.call("human-monitor-command", json!({"command-line": "info ramblock"}))?;
    Ok(parse_all(table.as_str().unwrap_or_default()))
}

pub fn parse_all(table: &str) -> Vec<Block> {
    table.lines().filter_map(parse).collect()
}

/// A name, a page size in two words, an offset, two lengths and an address.
fn parse(line: &str) -> Option<Block> {
    let words = Vec::from_iter(line.split_whitespace());
    let number = |word: &&str| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok();
    let at = words.iter().position(|word| number(word).is_some())?;
    let name = words[..at.checked_sub(2)?].join(" ");
    let [used_bytes, most_bytes, address] = [1, 2, 3].map(|it| words.get(at + it).and_then(number));
    let (used_bytes, most_bytes, address) = (used_bytes?, most_bytes?, address?);
    let is_sound = (1..256).contains(&name.len()) && address.checked_add(most_bytes).is_some();
    is_sound.then_some(Block { name, used_bytes, most_bytes, address })
}

#[derive(Clone)]
struct Span {
    pages: Range<PageNumber>,
    address: u64,
}

/// One QEMU's memory, by the numbers of a move's source.
#[derive(Clone)]
pub struct AllMemory {
    pub ram: Ram,
    spans: Vec<Span>,
}

impl AllMemory {
    pub fn of_ram(ram: &Ram) -> Self {
        let main = Span { pages: 0..(ram.bytes / PAGE) as PageNumber, address: ram.start() };
        Self { ram: ram.clone(), spans: vec![main] }
    }

    /// The `sources` blocks get their numbers in that order, and their addresses from our `own`.
    pub fn new(ram: &Ram, own: &[Block], sources: &[Block]) -> io::Result<Self> {
        let mut all = Self::of_ram(ram);
        let (mut next, mut has_ram) = (all.pages(), false);
        let limit = u64::from(next) + u64::from(DEVICE_PAGES);
        for Block { name, used_bytes, most_bytes, .. } in sources {
            let ours = own.iter().find(|it| it.name == *name && it.most_bytes >= *used_bytes);
            let ours = ours.ok_or_else(|| {
                Error::other(format!("this host's QEMU has no room for the VM's memory `{name}`"))
            })?;
            if ours.address == ram.start() {
                has_ram = true;
                continue;
            } else if most_bytes.div_ceil(PAGE) > limit - u64::from(next) {
                return Err(Error::other("the VM's devices have too much memory of their own"));
            }
            let pages = next..next + (ours.most_bytes.min(*most_bytes) / PAGE) as PageNumber;
            all.spans.push(Span { pages, address: ours.address });
            next += most_bytes.div_ceil(PAGE) as PageNumber;
        }
        has_ram.then_some(all).ok_or_else(|| Error::other("QEMU does not list the VM's RAM"))
    }

    pub fn pages(&self) -> PageNumber {
        self.spans.last().map_or(0, |span| span.pages.end)
    }

    /// Cuts `pages` at the ends of blocks. Gives each part's first page, and its addresses.
    pub fn parts(
        &self,
        pages: Range<PageNumber>,
    ) -> impl Iterator<Item = (PageNumber, Range<u64>)> {
        self.spans.iter().filter_map(move |span| {
            let (start, end) = (pages.start.max(span.pages.start), pages.end.min(span.pages.end));
            (start < end).then(|| (start, span.address_of(start)..span.address_of(end)))
        })
    }

    pub fn read(&self, pages: &[PageNumber], bytes: &mut [u8]) -> io::Result<()> {
        self.ram.read_runs(&self.runs(pages)?, bytes)
    }

    /// Behind QEMU's back, so only before it has run its guest.
    pub fn write(&self, pages: &[PageNumber], bytes: &[u8]) -> io::Result<()> {
        self.ram.write_runs(&self.runs(pages)?, bytes)
    }

    fn runs(&self, pages: &[PageNumber]) -> io::Result<Vec<Range<u64>>> {
        let mut runs = Vec::<Range<u64>>::new();
        for page in pages {
            let span = self.spans.iter().find(|span| span.pages.contains(page));
            let span = span.ok_or_else(|| Error::other(format!("it has no page {page}")))?;
            let address = span.address_of(*page);
            match runs.last_mut() {
                Some(last) if last.end == address => last.end += PAGE,
                _ => runs.push(address..address + PAGE),
            }
        }
        Ok(runs)
    }
}

impl Span {
    fn address_of(&self, page: PageNumber) -> u64 {
        self.address + u64::from(page - self.pages.start) * PAGE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_get_the_sources_numbers_wherever_this_qemu_has_them() {
        let (main, video, rom) = (vec![1; 2 * PAGE_BYTES], [2; PAGE_BYTES], [3; PAGE_BYTES]);
        let line = |name: &str, bytes: &[u8]| {
            let (length, at) = (bytes.len(), bytes.as_ptr() as usize);
            parse(&format!("  {name}  4 KiB  0x0 {length:#x} {length:#x} {at:#x}  rw"))
        };
        assert_eq!((line("", &rom), parse("Block Name PSize Offset Used")), (None, None));
        let own = [("00:02.0/vga.vram", &video[..]), ("pc.ram", &main), ("a.rom", &rom)];
        let own = own.map(|(name, bytes)| line(name, bytes).unwrap());
        let roomy = Block { most_bytes: 2 * PAGE, ..own[2].clone() };
        let (ram, sources) = (Ram::of_own(&main), [own[1].clone(), roomy, own[0].clone()]);
        let (all, mut read) = (AllMemory::new(&ram, &own, &sources).unwrap(), [0; 3 * PAGE_BYTES]);
        all.read(&[1, 2, 4], &mut read).unwrap();
        assert_eq!(Vec::from_iter(read.chunks(PAGE_BYTES).map(|it| it[0])), [1, 3, 2]);
        assert!(all.read(&[3], &mut read[..PAGE_BYTES]).is_err());
        let lack = AllMemory::new(&ram, &own[1..], &sources).err().unwrap();
        assert!(lack.to_string().contains("vga.vram"));
    }
}
