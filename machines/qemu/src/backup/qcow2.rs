//! Writes a qcow2 image from front to back, and reads a chain of such images as one.
//!
//! It is known beforehand which clusters have data, so all tables come first and nothing seeks.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Error, Result, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use stillpoint_api::DiskFormat;

use crate::files::image::{self, CLUSTER_BYTES};

const ENTRIES: u64 = CLUSTER_BYTES / 8;
const COUNTS: u64 = CLUSTER_BYTES / 2;
const USED_ONCE: u64 = 1 << 63;
const READS_AS_ZERO: u64 = 1;
const RUN_BYTES: u64 = 256 << 10;
/// A pause waits for one batch to be read.
const BATCH_BYTES: u64 = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Holds {
    /// It reads as the backing file does, or as zeros without one.
    Nothing,
    Zeros,
    Data,
}

/// What an image is to hold.
pub struct Plan {
    pub bytes: u64,
    backing: Option<String>,
    /// Those of the second level, by their place in the first.
    tables: BTreeMap<u64, Vec<Holds>>,
}

/// At which cluster of the file each part begins. The table of reference counts follows the header.
struct Places {
    counts: u64,
    top: u64,
    tables: u64,
    data: u64,
    end: u64,
}

impl Plan {
    pub fn new(bytes: u64, backing: Option<String>) -> Self {
        Self { bytes, backing, tables: BTreeMap::new() }
    }

    /// Changes each cluster that the bytes touch, if it holds `from`.
    pub fn change(&mut self, bytes: Range<u64>, from: Holds, to: Holds) {
        for cluster in bytes.start / CLUSTER_BYTES..bytes.end.div_ceil(CLUSTER_BYTES) {
            let (table, entry) = (cluster / ENTRIES, (cluster % ENTRIES) as usize);
            if self.tables.get(&table).map_or(Holds::Nothing, |it| it[entry]) == from {
                let new = || vec![Holds::Nothing; ENTRIES as usize];
                self.tables.entry(table).or_insert_with(new)[entry] = to;
            }
        }
    }

    /// The bytes of each cluster with data, ascending.
    pub fn data(&self) -> impl Iterator<Item = Range<u64>> {
        let all = self.tables.iter().flat_map(|(table, all)| (table * ENTRIES..).zip(all));
        let starts = all.filter(|it| *it.1 == Holds::Data).map(|it| it.0 * CLUSTER_BYTES);
        starts.map(|start| start..self.bytes.min(start + CLUSTER_BYTES))
    }

    pub fn file_bytes(&self) -> u64 {
        self.places().end * CLUSTER_BYTES
    }

    /// The counts must count themselves. Each pass adds far fewer clusters than the one before.
    fn places(&self) -> Places {
        let top_clusters = self.bytes.div_ceil(ENTRIES * CLUSTER_BYTES).div_ceil(ENTRIES);
        let (data_clusters, mut blocks) = (self.data().count() as u64, 1_u64);
        loop {
            let counts = 1 + blocks.div_ceil(ENTRIES);
            let (top, tables) = (counts + blocks, counts + blocks + top_clusters);
            let data = tables + self.tables.len() as u64;
            let end = data + data_clusters;
            if end <= blocks * COUNTS {
                return Places { counts, top, tables, data, end };
            }
            blocks = end.div_ceil(COUNTS);
        }
    }

    /// `read` fills a buffer with runs of the disk, one after the other.
    pub fn write(
        &self,
        out: &mut impl Write,
        mut read: impl FnMut(&[Range<u64>], &mut [u8]) -> Result<()>,
    ) -> Result<()> {
        self.write_tables(out)?;
        let (mut buffer, mut data) = (vec![0; BATCH_BYTES as usize], self.data());
        loop {
            let (mut runs, mut bytes) = (Vec::<Range<u64>>::new(), 0);
            for next in data.by_ref().take((BATCH_BYTES / CLUSTER_BYTES) as usize) {
                bytes += (next.end - next.start) as usize;
                match runs.last_mut() {
                    Some(run) if run.end == next.start && next.end - run.start <= RUN_BYTES => {
                        run.end = next.end;
                    }
                    _ => runs.push(next),
                }
            }
            if runs.is_empty() {
                return Ok(());
            }
            let batch = &mut buffer[..bytes.next_multiple_of(CLUSTER_BYTES as usize)];
            read(&runs, &mut batch[..bytes])?;
            batch[bytes..].fill(0);
            out.write_all(batch)?;
        }
    }

    fn write_tables(&self, out: &mut impl Write) -> Result<()> {
        let mut put = |mut bytes: Vec<u8>| {
            bytes.resize(bytes.len().next_multiple_of(CLUSTER_BYTES as usize), 0);
            out.write_all(&bytes)
        };
        let Places { counts, top, tables, mut data, end } = self.places();
        let base = self.backing.as_ref().map(|name| (name.into(), DiskFormat::Qcow2));
        put(image::header(self.bytes, counts - 1, top, base))?;
        put((counts..top).flat_map(|block| (block * CLUSTER_BYTES).to_be_bytes()).collect())?;
        for block in 0..top - counts {
            put(1u16.to_be_bytes().repeat(COUNTS.min(end - block * COUNTS) as usize))?;
        }
        let pointer = |cluster| (cluster * CLUSTER_BYTES) | USED_ONCE;
        let mut first = vec![0; self.bytes.div_ceil(ENTRIES * CLUSTER_BYTES) as usize];
        self.tables.keys().zip(tables..).for_each(|(it, at)| first[*it as usize] = pointer(at));
        put(first.into_iter().flat_map(u64::to_be_bytes).collect())?;
        let mut entry = |holds: &Holds| match holds {
            Holds::Nothing => 0,
            Holds::Zeros => READS_AS_ZERO,
            Holds::Data => {
                data += 1;
                pointer(data - 1)
            }
        };
        for table in self.tables.values() {
            put(table.iter().map(&mut entry).flat_map(u64::to_be_bytes).collect())?;
        }
        Ok(())
    }
}

/// Images that a [`Plan`] has written and whose digests have been checked, newest first.
pub struct Chain {
    bytes: u64,
    /// Each with its first table.
    layers: Vec<(File, Vec<u64>)>,
}

fn words(file: &File, at: u64, count: u64) -> Result<Vec<u64>> {
    let mut bytes = vec![0; 8 * count as usize];
    file.read_exact_at(&mut bytes, at)?;
    Ok(bytes.as_chunks().0.iter().copied().map(u64::from_be_bytes).collect())
}

impl Chain {
    /// Each file comes with its name. It must name the next as its backing file, and the last none.
    pub fn new(files: Vec<(String, File)>) -> Result<Self> {
        let size = |file| image::check_can_move(file, DiskFormat::Qcow2);
        let bytes = size(&files.first().ok_or_else(|| Error::other("a chain is empty"))?.1)?;
        let mut layers = Vec::new();
        for (next, (name, file)) in (1..).zip(&files) {
            let expected = files.get(next).map_or("", |it| &it.0);
            if size(file)? != bytes || image::backing_name(file)? != expected.as_bytes() {
                return Err(Error::other(format!("{name} is not of this chain")));
            }
            let top = words(file, words(file, 40, 1)?[0], bytes.div_ceil(ENTRIES * CLUSTER_BYTES))?;
            layers.push((file.try_clone()?, top));
        }
        Ok(Self { bytes, layers })
    }

    /// Where the data is, for each cluster of a table. It is empty if no image has that table.
    fn table(&self, index: u64) -> Result<Vec<Option<(&File, u64)>>> {
        let mut merged = Vec::new();
        for (file, top) in self.layers.iter().rev().filter(|it| it.1[index as usize] != 0) {
            merged.resize(ENTRIES as usize, None);
            let entries = words(file, top[index as usize] & !USED_ONCE, ENTRIES)?;
            for (place, entry) in merged.iter_mut().zip(entries).filter(|it| it.1 != 0) {
                *place = (entry != READS_AS_ZERO).then_some((file, entry & !USED_ONCE));
            }
        }
        Ok(merged)
    }

    /// Of one image that reads as the chain does.
    pub fn plan(&self) -> Result<Plan> {
        let mut plan = Plan::new(self.bytes, None);
        for index in 0..self.bytes.div_ceil(ENTRIES * CLUSTER_BYTES) {
            let holds = |place: Option<_>| place.map_or(Holds::Nothing, |_| Holds::Data);
            let table: Vec<_> = self.table(index)?.into_iter().map(holds).collect();
            plan.tables.extend(table.contains(&Holds::Data).then_some((index, table)));
        }
        Ok(plan)
    }

    /// For [`Plan::write`].
    pub fn reader(&self) -> impl FnMut(&[Range<u64>], &mut [u8]) -> Result<()> {
        let (mut index, mut table) = (None, Vec::new());
        move |runs, buffer| {
            let starts = runs.iter().flat_map(|run| run.clone().step_by(CLUSTER_BYTES as usize));
            for (start, room) in starts.zip(buffer.chunks_mut(CLUSTER_BYTES as usize)) {
                let cluster = start / CLUSTER_BYTES;
                if index.replace(cluster / ENTRIES) != index {
                    table = self.table(cluster / ENTRIES)?;
                }
                let place = table.get((cluster % ENTRIES) as usize).copied().flatten();
                let (file, at) = place.ok_or_else(|| Error::other("a file has just changed"))?;
                file.read_exact_at(room, at)?;
            }
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::process::Command;

    use proptest::prelude::*;

    use super::*;

    /// Three tables, and a last cluster that is not whole.
    const BYTES: u64 = 2 * ENTRIES * CLUSTER_BYTES + 512;
    const CLUSTERS: [u64; 9] = [0, 1, 2, 3, 4, 5, ENTRIES - 1, ENTRIES, 2 * ENTRIES];

    fn assert_qemu_agrees(folder: &Path, line: &str) {
        match Command::new("qemu-img").args(line.split(' ')).current_dir(folder).output() {
            Ok(said) => assert!(said.status.success(), "{line}: {said:?}"),
            Err(cause) => crate::needs::leave_out("a backup's images", &cause),
        }
    }

    fn read_from(disk: &File) -> impl FnMut(&[Range<u64>], &mut [u8]) -> Result<()> {
        |runs, mut buffer| {
            runs.iter().try_for_each(|run| {
                let room = buffer.split_off_mut(..(run.end - run.start) as usize).unwrap();
                disk.read_exact_at(room, run.start)
            })
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(12))]
        #[test]
        fn qemu_reads_each_image_and_the_flattened_chain_as_the_disk_was(
            rounds in prop::collection::vec(prop::collection::btree_map(0..9usize, 0..3u8, 0..9), 1..4),
        ) {
            let folder = tempfile::tempdir().unwrap();
            let new = |name: &str| File::create_new(folder.path().join(name)).unwrap();
            let (disk, mut files) = (new("disk"), Vec::<(String, File)>::new());
            disk.set_len(BYTES).unwrap();
            for writes in rounds {
                let mut plan = Plan::new(BYTES, files.first().map(|it| it.0.clone()));
                for (which, value) in writes {
                    let start = CLUSTERS[which] * CLUSTER_BYTES;
                    let end = BYTES.min(start + CLUSTER_BYTES);
                    let value = value * (which as u8 + 1);
                    disk.write_all_at(&vec![value; (end - start) as usize], start).unwrap();
                    let holds = if value == 0 { Holds::Zeros } else { Holds::Data };
                    plan.change(start..end, Holds::Nothing, holds);
                }
                let name = files.len().to_string();
                let mut file = new(&name);
                plan.write(&mut file, read_from(&disk)).unwrap();
                prop_assert_eq!(file.metadata().unwrap().len(), plan.file_bytes());
                assert_qemu_agrees(folder.path(), &format!("check {name}"));
                assert_qemu_agrees(folder.path(), &format!("compare {name} disk"));
                files.insert(0, (name, file));
            }
            if let [(name, file), _, ..] = &files[..] {
                prop_assert!(Chain::new(vec![(name.clone(), file.try_clone().unwrap())]).is_err());
            }
            let chain = Chain::new(files).unwrap();
            chain.plan().unwrap().write(&mut new("flat"), chain.reader()).unwrap();
            assert_qemu_agrees(folder.path(), "check flat");
            assert_qemu_agrees(folder.path(), "compare flat disk");
        }
    }

    #[test]
    fn the_tables_of_a_large_image_are_sound() {
        // Around the size at which the counts need one more block for themselves.
        for clusters in [COUNTS - 9, COUNTS - 8, COUNTS - 7, 40 * COUNTS] {
            let folder = tempfile::tempdir().unwrap();
            let mut file = File::create_new(folder.path().join("image")).unwrap();
            let mut plan = Plan::new(1 << 40, None);
            plan.change(0..clusters * CLUSTER_BYTES, Holds::Nothing, Holds::Data);
            plan.write_tables(&mut file).unwrap();
            file.set_len(plan.file_bytes()).unwrap();
            assert_qemu_agrees(folder.path(), "check image");
        }
    }
}
