//! Makes an empty image, and reads the few things that matter from another's header.

use std::fs::File;
use std::io::{Error, Result};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use stillpoint_api::{DiskFormat, MAX_DISK_BYTES};

const QCOW2: &[u8; 4] = b"QFI\xfb";
const CLUSTER_BITS: u32 = 16;
pub const CLUSTER_BYTES: u64 = 1 << CLUSTER_BITS;
const SECTOR_BYTES: u64 = 512;

const NOT_RAW: &str = "it is a qcow2 image, and not raw";
const NOT_QCOW2: &str = "it is not a qcow2 image";
const HAS_BACKING: &str = "it names a backing file; give that in the disk's `backing`";
const HAS_NO_BACKING: &str = "it is no clone, and a base would change what it holds";
const HAS_DATA_FILE: &str = "it names an external data file; flatten it with `qemu-img convert`";
const HAS_SNAPSHOTS: &str = "it has internal snapshots, which a move would lose";
const HAS_BITMAPS: &str = "it stores dirty bitmaps, with which a fault in a move could cost its memory; \
    `qemu-img info` lists them, and `qemu-img bitmap --remove` removes one";
const TOO_LARGE: &str = "a local disk has 512 bytes to 64TiB";
pub const BELOW_BASE: &str = "so the clone would lack its base's end; give it at least that size";
pub const OTHER_SIZE: &str = "it exists, with another size, and is never replaced";

/// Whether a refusal is for what is in an image, so that no other host would do.
pub fn blames_content(refusal: &str) -> bool {
    [
        NOT_RAW,
        NOT_QCOW2,
        HAS_BACKING,
        HAS_NO_BACKING,
        HAS_DATA_FILE,
        HAS_SNAPSHOTS,
        HAS_BITMAPS,
        TOO_LARGE,
        OTHER_SIZE,
        BELOW_BASE,
    ]
    .iter()
    .any(|flaw| refusal.ends_with(flaw))
}

/// A guest that took a qcow2 image for raw would write over its tables.
pub fn check_is_raw(image: &File) -> Result<()> {
    let mut magic = [0; 4];
    image.read_at(&mut magic, 0)?;
    if magic == *QCOW2 { Err(Error::other(NOT_RAW)) } else { Ok(()) }
}

pub fn header_of(image: &File) -> Result<[u8; 80]> {
    let mut header = [0; 80];
    let is_whole = image.read_at(&mut header, 0)? == header.len();
    if is_whole && header.starts_with(QCOW2) { Ok(header) } else { Err(Error::other(NOT_QCOW2)) }
}

/// A qcow2 image can name other files, which may be any of the host's. QEMU follows no such name.
pub fn check_qcow2(image: &File, is_clone: bool) -> Result<()> {
    const EXTERNAL_DATA: u8 = 1 << 2;
    let header = header_of(image)?;
    let cause = match (header[8..16] != [0; 8], is_clone) {
        (true, false) => HAS_BACKING,
        (false, true) => HAS_NO_BACKING,
        _ if header[7] >= 3 && header[79] & EXTERNAL_DATA != 0 => HAS_DATA_FILE,
        _ => return Ok(()),
    };
    Err(Error::other(cause))
}

/// The features with which QEMU may write to an image merely by taking it.
#[derive(Clone, Copy)]
pub struct Features {
    /// An image that is in use then looks as after a crash, and QEMU repairs it.
    pub has_lazy_refcounts: bool,
    pub has_bitmaps: bool,
}

pub fn features_of(image: &File, format: DiskFormat) -> Result<Features> {
    let mut header = [0; 96];
    if format == DiskFormat::Qcow2 {
        image.read_at(&mut header, 0)?;
    }
    let has = |at: usize| header[7] >= 3 && header[at] & 1 != 0;
    Ok(Features { has_lazy_refcounts: has(87), has_bitmaps: has(95) })
}

pub fn check_can_be_guarded(image: &File, format: DiskFormat) -> Result<()> {
    if features_of(image, format)?.has_bitmaps { Err(Error::other(HAS_BITMAPS)) } else { Ok(()) }
}

/// As its guest sees it.
pub fn size_of(image: &File, format: DiskFormat) -> Result<u64> {
    Ok(match format {
        DiskFormat::Raw => image.metadata()?.len().next_multiple_of(SECTOR_BYTES),
        DiskFormat::Qcow2 => {
            u64::from_be_bytes(header_of(image)?.as_chunks().0[3]) / SECTOR_BYTES * SECTOR_BYTES
        }
    })
}

/// None unless it is a qcow2 image.
pub fn cluster_bytes(image: &File) -> Option<u64> {
    1u64.checked_shl(u32::from_be_bytes(header_of(image).ok()?.as_chunks().0[5]))
}

/// Returns its size.
pub fn check_can_move(image: &File, format: DiskFormat) -> Result<u64> {
    if format == DiskFormat::Qcow2 && header_of(image)?[60..64] != [0; 4] {
        return Err(Error::other(HAS_SNAPSHOTS));
    }
    size_of(image, format).and_then(check_size)
}

fn check_size(bytes: u64) -> Result<u64> {
    if (1..=MAX_DISK_BYTES).contains(&bytes) { Ok(bytes) } else { Err(Error::other(TOO_LARGE)) }
}

/// Makes `image` read as zeros, or as its `base`, which its header names for QEMU's tools.
pub fn empty(
    image: &File,
    format: DiskFormat,
    bytes: u64,
    base: Option<(PathBuf, DiskFormat)>,
) -> Result<()> {
    check_size(bytes)?;
    image.set_len(0)?;
    if format == DiskFormat::Raw {
        return image.set_len(bytes);
    }
    // A cluster each for the header, the table of reference counts and its one block; then the
    // top table, which is all zero.
    let top_entries = bytes.div_ceil(CLUSTER_BYTES / 8 * CLUSTER_BYTES);
    let clusters = 3 + (8 * top_entries).div_ceil(CLUSTER_BYTES);
    image.set_len(clusters * CLUSTER_BYTES)?;
    image.write_all_at(&(2 * CLUSTER_BYTES).to_be_bytes(), CLUSTER_BYTES)?;
    image.write_all_at(&1u16.to_be_bytes().repeat(clusters as usize), 2 * CLUSTER_BYTES)?;
    image.write_all_at(&header(bytes, 1, 3, base), 0)
}

/// So many clusters of the table of reference counts follow it. The top table is at the cluster `top`.
pub fn header(
    bytes: u64,
    count_clusters: u64,
    top: u64,
    base: Option<(PathBuf, DiskFormat)>,
) -> Vec<u8> {
    const BASE_FORMAT: u32 = 0xe279_2aca;
    const BASE_NAME_AT: u64 = 128;
    let top_entries = bytes.div_ceil(CLUSTER_BYTES / 8 * CLUSTER_BYTES);
    let mut header = vec![0; BASE_NAME_AT as usize];
    let mut put = |at: usize, field: &[u8]| header[at..][..field.len()].copy_from_slice(field);
    put(0, QCOW2);
    // The version, the sizes of a cluster and the two tables, the bits of a count, and the length.
    let words = [
        (4, 3),
        (20, CLUSTER_BITS),
        (36, top_entries as u32),
        (56, count_clusters as u32),
        (96, 4),
        (100, 104),
    ];
    words.into_iter().for_each(|(at, word)| put(at, &word.to_be_bytes()));
    put(24, &bytes.to_be_bytes());
    put(40, &(top * CLUSTER_BYTES).to_be_bytes());
    put(48, &CLUSTER_BYTES.to_be_bytes());
    if let Some((path, format)) = base {
        let name = path.as_os_str().as_bytes();
        let format = if format == DiskFormat::Raw { "raw" } else { "qcow2" };
        put(8, &BASE_NAME_AT.to_be_bytes());
        put(16, &(name.len() as u32).to_be_bytes());
        put(104, &BASE_FORMAT.to_be_bytes());
        put(108, &(format.len() as u32).to_be_bytes());
        put(112, format.as_bytes());
        header.extend(name);
    }
    header
}

/// It is empty if there is none.
pub fn backing_name(image: &File) -> Result<Vec<u8>> {
    let header = header_of(image)?;
    let mut name = vec![0; u32::from_be_bytes(header.as_chunks().0[4]).min(1023) as usize];
    image.read_exact_at(&mut name, u64::from_be_bytes(header.as_chunks().0[1])).map(|()| name)
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn qemus_tools_find_a_new_clone_sound_and_equal_to_its_base() {
        let folder = tempfile::tempdir().unwrap();
        let (base, clone) = (folder.path().join("base"), folder.path().join("clone"));
        std::fs::write(&base, [7; 4096]).unwrap();
        let image = File::create_new(&clone).unwrap();
        for bytes in [MAX_DISK_BYTES, 4096, 3 << 30] {
            empty(&image, DiskFormat::Qcow2, bytes, Some((base.clone(), DiskFormat::Raw))).unwrap();
            assert_eq!(check_can_move(&image, DiskFormat::Qcow2).unwrap(), bytes);
            for args in [&["check", "clone"][..], &["compare", "clone", "base"]] {
                match Command::new("qemu-img").args(args).current_dir(&folder).output() {
                    Ok(said) => assert!(said.status.success(), "{said:?}"),
                    Err(cause) => return crate::needs::leave_out("a new clone", &cause),
                }
            }
        }
    }
}
