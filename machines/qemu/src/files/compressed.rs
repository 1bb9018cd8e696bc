//! Finds out how much larger a qcow2 image is after a move, which stores no cluster compressed.

use std::fs::File;
use std::io::Result;
use std::os::unix::fs::{FileExt, MetadataExt};

use rustix::fs::{Advice, fadvise};
use stillpoint_api::{DiskFormat, Vm};

use super::{Access, Policy, image};
use crate::files;

const PLACE: u64 = 0x00ff_ffff_ffff_fe00;
const IS_COMPRESSED: u64 = 1 << 62;
/// QEMU opens no image with more.
const MOST_TOP_ENTRIES: u32 = 4 << 20;

/// Of all its local disks. It reads their tables, which a running VM may change meanwhile.
pub fn growth_of(vm: &Vm, policy: &Policy) -> Result<u64> {
    let images = vm.local_disks().filter(|disk| disk.format == DiskFormat::Qcow2);
    images.map(|disk| growth(&files::open(policy, &disk.path, Access::Read)?)).sum()
}

fn entries(table: &[u8]) -> impl Iterator<Item = u64> {
    table.as_chunks().0.iter().map(|it| u64::from_be_bytes(*it))
}

fn growth(image: &File) -> Result<u64> {
    let header = image::header_of(image)?;
    let Some(cluster @ 512..=0x20_0000) = image::cluster_bytes(image) else { return Ok(0) };
    let top_entries = u32::from_be_bytes(header.as_chunks().0[9]).min(MOST_TOP_ENTRIES);
    let (mut top, mut table) = (vec![0; 8 * top_entries as usize], vec![0; cluster as usize]);
    image.read_exact_at(&mut top, u64::from_be_bytes(header.as_chunks().0[5]))?;
    // A tenant's image may name one table many times.
    let most_tables = (image.metadata()?.blocks() * 512 / cluster).max(1024) as usize;
    let mut bytes = 0;
    for place in entries(&top).map(|it| it & PLACE).filter(|it| *it != 0).take(most_tables) {
        image.read_exact_at(&mut table, place)?;
        for entry in entries(&table).filter(|it| it & IS_COMPRESSED != 0) {
            let further_sectors = (entry & (IS_COMPRESSED - 1)) >> (70 - cluster.ilog2());
            bytes += cluster.saturating_sub(512 * further_sectors);
        }
    }
    // QEMU goes past the cache, and would have to drop each page that it writes.
    let _ = fadvise(image, 0, None, Advice::DontNeed);
    Ok(bytes)
}
