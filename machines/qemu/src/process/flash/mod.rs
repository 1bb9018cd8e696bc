//! The flash that holds UEFI's variables.
//!
//! QEMU logs no write to it, and tells the guest of no failure. And a QEMU that has loaded a stream
//! overwrites the whole file with the flash, as soon as it runs.

mod syncs;
mod watch;

use std::fs::File;
use std::io::{self, Error};
use std::os::unix::fs::FileExt;

use rustix::fs::{Advice, fadvise};
use stillpoint_api::DiskFormat;

pub use self::syncs::Syncs;
pub use self::watch::Watch;
use super::memory::Ram;
use crate::files::drive::Drive;
use crate::files::name_of;

/// QEMU's name for its memory.
pub const BLOCK: &str = "system.flash1";

/// For a guest from a source that does not mend the flash. Its file has every write.
pub fn reload(flash: &Ram, nvram: &Drive) -> io::Result<()> {
    // Another host has written it, so no cache of this one's counts.
    let file = File::open(name_of(&nvram.file))?;
    fadvise(&file, 0, None, Advice::DontNeed)?;
    let mut content = flash.read_all()?;
    match nvram.disk.format {
        DiskFormat::Raw => file.read_exact_at(&mut content, 0)?,
        DiskFormat::Qcow2 => read_written_clusters(&file, &mut content)?,
    }
    flash.write_all(&content)
}

/// Leaves alone the clusters that are compressed or absent, since a write makes a plain one.
fn read_written_clusters(image: &File, content: &mut [u8]) -> io::Result<()> {
    const OFFSET: u64 = (1 << 56) - 512;
    const COMPRESSED_OR_ZERO: u64 = 1 << 62 | 1;
    const SUBCLUSTERS: u64 = 1 << 4;
    let word = |at| {
        let mut bytes = [0; 8];
        image.read_exact_at(&mut bytes, at).map(|()| u64::from_be_bytes(bytes))
    };
    let (version, bits, first_level) = (word(0)? as u32, word(16)? as u32, word(40)? & OFFSET);
    if !(9..=21).contains(&bits) || version > 2 && word(72)? & SUBCLUSTERS != 0 {
        return Err(Error::other("its clusters have an unknown form"));
    }
    let entries = 1u64 << (bits - 3);
    for (index, cluster) in (0..).zip(content.chunks_mut(1 << bits)) {
        let table = word(first_level + 8 * (index / entries))? & OFFSET;
        let entry = if table == 0 { 0 } else { word(table + 8 * (index % entries))? };
        if entry & COMPRESSED_OR_ZERO == 0 && entry & OFFSET != 0 {
            image.read_exact_at(cluster, entry & OFFSET)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use stillpoint_api::VmDisk;

    use super::*;

    #[test]
    fn a_stale_flash_gets_every_write_that_its_file_has() {
        let folder = tempfile::tempdir().unwrap();
        let mut right = vec![0xff; 132 << 12];
        std::fs::write(folder.path().join("blank"), &right).unwrap();
        right[70_000..70_512].fill(7);
        right[(132 << 12) - 512..].fill(7);
        for (format, options) in [
            (DiskFormat::Raw, "raw"),
            (DiskFormat::Qcow2, "qcow2"),
            (DiskFormat::Qcow2, "qcow2 -c -o cluster_size=512"),
        ] {
            let script = format!(
                "qemu-img convert -O {options} blank vars && \
                 qemu-io vars -c 'write -P 7 70000 512' -c 'write -P 7 540160 512'"
            );
            let made = Command::new("sh").args(["-c", &script]).current_dir(&folder).output();
            if !made.unwrap().status.success() {
                return crate::needs::leave_out("a stale flash", &"it needs QEMU's tools");
            }
            let file = File::open(folder.path().join("vars")).unwrap();
            let (disk, (node, device, bases)) =
                (VmDisk { format, ..VmDisk::default() }, Default::default());
            let memory = vec![0xff; right.len()];
            let flash = Ram::of_own(&memory);
            reload(&flash, &Drive::new(disk, file, node, device, bases)).unwrap();
            assert!(flash.read_all().unwrap() == right, "{options}");
        }
    }
}
