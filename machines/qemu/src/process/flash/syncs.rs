//! Spares the flash most of its syncs.
//!
//! For each byte that the firmware programs, QEMU writes that byte's block and syncs it. Most of
//! those writes change nothing, and are not made. Most others add a byte to a sector's used part,
//! and their syncs are put off. The firmware commits by changing a byte within a used part. That
//! write, like any other, is synced, and so is all before it.
//! See `journal/uefi-variables.md`.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use crate::process::trap::{FileCall, FileGuard, Verdict};

/// Storage writes one whole, or not at all.
const SECTOR: usize = 512;
/// QEMU writes more than a sector if the storage demands it.
const LARGEST_BLOCK: u64 = 4096;
const ERASED: u8 = 0xff;

pub struct Syncs {
    file: Arc<File>,
    /// QEMU's memory. Without it, every write is synced.
    qemu: Option<File>,
    rule: Rule,
}

impl Syncs {
    pub fn new(file: Arc<File>, qemu: u32) -> Self {
        Self { file, qemu: File::open(format!("/proc/{qemu}/mem")).ok(), rule: Rule::default() }
    }

    fn read(&self, address: u64, bytes: u64) -> Option<Vec<u8>> {
        let mut block = vec![0; (bytes <= LARGEST_BLOCK).then_some(bytes)? as usize];
        self.qemu.as_ref()?.read_exact_at(&mut block, address).ok().map(|()| block)
    }
}

impl FileGuard for Syncs {
    fn judge(&mut self, call: FileCall) -> io::Result<Verdict> {
        let block = match call {
            FileCall::Sync => return Ok(self.rule.before_sync()),
            FileCall::Write { address, bytes, offset } => {
                self.read(address, bytes).map(|content| Block { offset, content })
            }
            FileCall::OtherChange => None,
        };
        self.rule.before_change(block, || self.file.sync_data())
    }
}

#[derive(PartialEq)]
struct Block {
    offset: u64,
    content: Vec<u8>,
}

impl Block {
    /// The sector to whose used part `next` adds, if it changes nothing else.
    fn appended_to_by(&self, next: &Self) -> Option<usize> {
        ((self.offset, self.content.len()) == (next.offset, next.content.len())).then_some(())?;
        let sectors = self.content.chunks(SECTOR).zip(next.content.chunks(SECTOR));
        let mut changed = sectors.enumerate().filter(|(_, (old, new))| old != new);
        let (index, (old, new)) = changed.next()?;
        let used = old.iter().rposition(|byte| *byte != ERASED).map_or(0, |last| last + 1);
        (old[..used] == new[..used] && changed.next().is_none()).then_some(index)
    }
}

/// At most one sector is ever unsynced, so a power cut leaves the file as it was at some instant.
#[derive(Default)]
struct Rule {
    /// What QEMU wrote last. If that failed, QEMU has complained, and the file is written anew.
    last: Option<Block>,
    /// That sector of it.
    unsynced: Option<usize>,
    /// What QEMU's next sync follows: Some(true) if only writes that can do without.
    may_skip: Option<bool>,
}

impl Rule {
    /// `block` is None for a change that is no write of one block.
    fn before_change(
        &mut self,
        block: Option<Block>,
        sync: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<Verdict> {
        if block.is_some() && block == self.last {
            self.may_skip.get_or_insert(true);
            return Ok(Verdict::Skip);
        }
        let last = self.last.take();
        let appended = last.zip(block.as_ref()).and_then(|(last, next)| last.appended_to_by(next));
        if self.unsynced.is_some() && self.unsynced != appended {
            sync()?;
        }
        self.may_skip = Some(appended.is_some() && self.may_skip != Some(false));
        (self.last, self.unsynced) = (block, appended);
        Ok(Verdict::Make)
    }

    fn before_sync(&mut self) -> Verdict {
        if self.may_skip.take() == Some(true) {
            return Verdict::Skip;
        }
        self.unsynced = None;
        Verdict::Make
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A flash, its file, and what a power cut would surely leave of that.
    struct Store {
        rule: Rule,
        block_bytes: usize,
        file: Vec<u8>,
        disk: Vec<u8>,
        syncs: usize,
    }

    impl Store {
        fn blank(block_bytes: usize) -> Self {
            let file = vec![ERASED; 8192];
            Self { rule: Rule::default(), block_bytes, disk: file.clone(), file, syncs: 0 }
        }

        /// As QEMU does.
        fn program(&mut self, at: usize, bytes: &[u8]) {
            for (at, byte) in (at..).zip(bytes) {
                let Self { rule, block_bytes, file, disk, syncs } = self;
                let (start, mut flash) = (at - at % *block_bytes, file.clone());
                flash[at] = *byte;
                let content = flash[start..][..*block_bytes].to_vec();
                let sync = || {
                    disk.clone_from(file);
                    *syncs += 1;
                    Ok(())
                };
                let block = Some(Block { offset: start as u64, content });
                if rule.before_change(block, sync).unwrap() == Verdict::Make {
                    file.clone_from(&flash);
                }
                assert!(*file == flash, "a write is lost");
                let sectors = file.chunks(SECTOR).zip(disk.chunks(SECTOR));
                assert!(sectors.filter(|(new, old)| new != old).count() <= 1, "two may be torn");
                if rule.before_sync() == Verdict::Make {
                    (*disk, *syncs) = (file.clone(), *syncs + 1);
                }
            }
        }

        /// In OVMF's order: the header, its state, the data, and its state again.
        fn add_variable(&mut self, at: usize, data: &[u8]) {
            self.program(at, &[&[0xaa, 0x55, ERASED, 0][..], &[7; 56]].concat());
            self.program(at + 2, &[0x7f]);
            self.program(at + 60, data);
            self.program(at + 2, &[0x3f]);
        }
    }

    #[test]
    fn a_variable_is_on_the_disk_once_it_is_added_or_deleted_wherever_it_lies() {
        for block_bytes in [SECTOR, 4096] {
            for at in (3900..4200).step_by(4) {
                let mut store = Store::blank(block_bytes);
                store.add_variable(at, &[1, ERASED, 2].repeat(40));
                assert!(store.disk == store.file, "one at {at} is lost");
                assert!(store.syncs <= 9, "one at {at} takes {} syncs", store.syncs);
                store.program(at + 2, &[0x3d]);
                assert!(store.disk == store.file, "the deletion of one at {at} is lost");
            }
        }
    }

    #[test]
    fn a_store_that_is_rewritten_takes_two_syncs_a_sector_at_most() {
        let mut store = Store::blank(SECTOR);
        store.program(0, &[[5; 4096], [ERASED; 4096]].concat());
        assert_eq!(store.syncs, 2 * 8 + 8);
    }

    #[test]
    fn no_other_change_loses_its_sync_or_overtakes_one_that_has_failed() {
        let block = |first| Some(Block { offset: 0, content: vec![first, ERASED] });
        let mut rule = Rule::default();
        for first in [ERASED, 1] {
            rule.before_change(block(first), || unreachable!()).unwrap();
        }
        assert_eq!(rule.before_sync(), Verdict::Make, "the first write was no addition");

        rule.before_change(Some(Block { offset: 0, content: vec![1, 2] }), || Ok(())).unwrap();
        assert_eq!(rule.before_sync(), Verdict::Skip);
        rule.before_change(None, || Err(io::ErrorKind::StorageFull.into())).unwrap_err();
        rule.before_change(None, || Err(io::ErrorKind::StorageFull.into())).unwrap_err();
        assert_eq!(rule.before_change(None, || Ok(())).unwrap(), Verdict::Make);
        assert_eq!(rule.before_sync(), Verdict::Make);
    }
}
