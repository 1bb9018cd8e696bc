//! Block devices as disks. No other host sees a lock on one, so it is known by its identity.

use std::fs::{self, File, Metadata};
use std::io::{Error, Result, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{Advice, fadvise, major, minor};
use stillpoint_api::PLACEHOLDER_ID;
use twox_hash::XxHash3_64;

use super::bases::Digest;
use super::{Access, Policy, name_of};

const RBD: &str = "/sys/bus/rbd/devices";
const LOOP_FILE: &str = "loop/backing_file";

/// Another copy, or udev, may be having a look of its own.
const TRIES: u32 = 5;
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(20);

/// Links are followed anywhere, since only the host's own tools make those in `/dev`.
pub fn open(policy: &Policy, path: &str, access: Access) -> Result<File> {
    if !policy.devices.iter().any(|allowed| Path::new(path).starts_with(allowed)) {
        return Err(Error::other("the host has no --vm-device that holds it"));
    }
    // Opening another kind of device can do harm.
    let found = File::options().read(true).custom_flags(libc::O_PATH).open(path)?;
    if !found.metadata()?.file_type().is_block_device() {
        return Err(Error::other("it is not a block device"));
    }
    check_name(path, &found.metadata()?)?;
    let is_busy = |tries| {
        std::thread::sleep(if tries == 0 { Duration::ZERO } else { TRY_AGAIN_AFTER });
        let alone = File::options().read(true).custom_flags(libc::O_EXCL).open(name_of(&found));
        alone.is_err_and(|cause| cause.raw_os_error() == Some(libc::EBUSY))
    };
    if (0..TRIES).all(is_busy) {
        return Err(Error::other("the host has it mounted, or has built another device on it"));
    }
    File::options().read(true).write(access == Access::Write).open(name_of(&found))
}

/// The ledger tells devices apart by their paths, and a lock by their nodes. So each has one of both.
fn check_name(path: &str, node: &Metadata) -> Result<()> {
    let Some(folder) = folder_of(node.rdev()) else { return Ok(()) };
    let other = match standard_path(&folder, Path::new(RBD)) {
        Some(standard) => Some(standard).filter(|it| it != path),
        None => node_of(&folder).and_then(|own| {
            let first = fs::metadata(&own).ok().filter(|it| it.rdev() == node.rdev())?;
            ((first.dev(), first.ino()) != (node.dev(), node.ino())).then_some(own)
        }),
    };
    other.map_or(Ok(()), |name| {
        Err(Error::other(format!("name it {name}, so that no other VM can get it by another name")))
    })
}

/// What else shows some of a device or an image: its partitions, the disk of which it is one, its loop
/// file, and other devices over the same storage. No VM has one that cannot be opened.
pub fn overlapping(disk: &File) -> Vec<File> {
    let Ok(facts) = disk.metadata() else { return Vec::new() };
    let (mut folders, mut image) = (Vec::new(), None);
    let own = match folder_of(facts.rdev()).filter(|_| facts.file_type().is_block_device()) {
        Some(folder) => {
            let whole = folder.parent().filter(|_| is_partition(&folder)).map(PathBuf::from);
            folders.extend(partitions_of(&folder).chain(whole.clone()));
            let whole = whole.unwrap_or(folder);
            image = read(&whole.join(LOOP_FILE)).and_then(|path| File::open(path).ok());
            storage_of(&whole).map(|storage| (Some(whole), storage))
        }
        None => fs::read_link(name_of(disk))
            .ok()
            .map(|path| (None, (path.display().to_string(), 0..u64::MAX))),
    };
    if let Some((own, (name, bytes))) = own {
        let all = children_of("/sys/block".as_ref()).flat_map(fs::canonicalize);
        for other in all.filter(|it| Some(it) != own.as_ref()) {
            let is_twin = |(theirs, their_bytes): (String, Range<u64>)| {
                theirs == name && their_bytes.start < bytes.end && bytes.start < their_bytes.end
            };
            if storage_of(&other).is_some_and(is_twin) {
                folders.extend(partitions_of(&other).chain([other]));
            }
        }
    }
    folders.iter().filter_map(|folder| File::open(node_of(folder)?).ok()).chain(image).collect()
}

fn children_of(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path())
}

fn is_partition(folder: &Path) -> bool {
    folder.join("partition").exists()
}

fn partitions_of(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    children_of(folder).filter(|it| is_partition(it))
}

/// The loop file or the serial number behind a whole device, and the bytes of it that the device shows.
fn storage_of(folder: &Path) -> Option<(String, Range<u64>)> {
    let name = [LOOP_FILE, "serial"].into_iter().find_map(|it| read(&folder.join(it)))?;
    let number = |name| read(&folder.join(name)).and_then(|it| it.parse::<u64>().ok());
    let start = number("loop/offset").unwrap_or(0);
    let length = number("loop/sizelimit").filter(|it| *it > 0).unwrap_or(u64::MAX);
    Some((name, start..start.saturating_add(length)))
}

/// The kernel's own node for the device that has this folder in `/sys`.
fn node_of(folder: &Path) -> Option<String> {
    let facts = read(&folder.join("uevent"))?;
    Some(format!("/dev/{}", facts.lines().find_map(|it| it.strip_prefix("DEVNAME="))?))
}

fn folder_of(device: u64) -> Option<PathBuf> {
    fs::canonicalize(format!("/sys/dev/block/{}:{}", major(device), minor(device))).ok()
}

fn read(path: &Path) -> Option<String> {
    let text = fs::read_to_string(path).ok()?;
    Some(text.trim().to_owned()).filter(|text| !text.is_empty())
}

/// The link that udev makes on every host, for a device with a [`shared_name`].
fn standard_path(folder: &Path, rbd: &Path) -> Option<String> {
    if let Some(number) = read(&folder.join("partition")) {
        return Some(format!("{}-part{number}", standard_path(folder.parent()?, rbd)?));
    }
    let name = shared_name(folder, rbd)?;
    if let Some(number) = folder.file_name()?.to_str()?.strip_prefix("rbd") {
        let part = |part: &str| read(&rbd.join(number).join(part));
        let image =
            Vec::from_iter(["pool", "pool_ns", "name"].into_iter().filter_map(part)).join("/");
        let snapshot = part("current_snap").filter(|it| it != "-").map(|it| format!("@{it}"));
        return Some(format!("/dev/rbd/{image}{}", snapshot.unwrap_or_default()));
    } else if name.starts_with("LVM-") {
        // The dashes within the names of the group and the volume are doubled.
        let mapped = read(&folder.join("dm/name"))?;
        let pieces = Vec::from_iter(mapped.split("--").map(|piece| piece.replace('-', "/")));
        return Some(format!("/dev/{}", pieces.join("-")));
    }
    let name = name.replacen("mpath-3", "naa.", 1);
    let link = match name.strip_prefix("mpath-").unwrap_or(&name).split_once('.') {
        Some(("naa", digits)) => format!("wwn-0x{digits}"),
        Some((kind @ ("eui" | "uuid"), id)) if folder.join("wwid").exists() => {
            format!("nvme-{kind}.{id}")
        }
        Some(("eui", digits)) if name.starts_with("eui") => format!("scsi-2{digits}"),
        _ if name.starts_with("mpath-2") => name.replacen("mpath-", "scsi-", 1),
        _ if name.starts_with("mpath-") => format!("dm-uuid-{name}"),
        _ => name,
    };
    Some(format!("/dev/disk/by-id/{link}"))
}

/// The same on two hosts only if they have the same storage.
pub fn identity(mut device: &File) -> Result<String> {
    let (number, bytes) = (device.metadata()?.rdev(), device.seek(SeekFrom::End(0))?);
    let (major, minor) = (major(number), minor(number));
    let name = folder_of(number).and_then(|folder| shared_name(&folder, Path::new(RBD)));
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let own =
        || format!("device {major}:{minor}, which only the machine of boot {} has", boot.trim());
    Ok(format!("{bytes} bytes, {}", name.unwrap_or_else(own)))
}

/// Tells one edition of a device's content from another. A device has no time of its last write, and
/// may be too large to read, so this covers both ends and pieces between them.
pub fn sample(mut device: &File) -> Result<Digest> {
    const END_BYTES: u64 = 1 << 20;
    const PIECES: u64 = 32;
    let bytes = device.seek(SeekFrom::End(0))?;
    // Another host may have written it. Without the advice, the kernel would read far ahead.
    [Advice::DontNeed, Advice::Random].into_iter().for_each(|it| _ = fadvise(device, 0, None, it));
    let ends = [0, bytes.saturating_sub(END_BYTES)].map(|at| (at, END_BYTES));
    let mut hasher = blake3::Hasher::new();
    for (at, length) in (1..PIECES).map(|it| (bytes / PIECES * it, 64 << 10)).chain(ends) {
        let mut piece = vec![0; length.min(bytes - at) as usize];
        device.read_exact_at(&mut piece, at)?;
        hasher.update(&piece);
    }
    Ok(hasher.finalize().into())
}

/// Unlike its [`identity`], these outlast the device's growth and its host's reboot. The best is first.
pub fn lasting_ids(device: &File) -> Result<Vec<String>> {
    let folder = folder_of(device.metadata()?.rdev()).ok_or(Error::other("it is not in /sys"))?;
    lasting_names(&folder, Path::new("/"))
}

/// `root` is that of the host's files.
fn lasting_names(folder: &Path, root: &Path) -> Result<Vec<String>> {
    if let Some((start, whole)) = read(&folder.join("start")).zip(folder.parent()) {
        let of_whole = lasting_names(whole, root)?.into_iter();
        return Ok(of_whole.map(|name| format!("{name} from sector {start}")).collect());
    }
    // Another host may have the same for other storage, but most other devices have not.
    let weaker = ["dm/uuid", "md/uuid", "wwid", "device/wwid", "serial", LOOP_FILE];
    let weaker = || weaker.into_iter().find_map(|it| read(&folder.join(it)));
    if let Some(name) = shared_name(folder, &root.join(&RBD[1..])).or_else(weaker) {
        // Release 0.6.0 has noted a part of a loop file as the whole.
        let part = storage_of(folder).filter(|it| it.1 != (0..u64::MAX));
        let part = part.map(|(file, bytes)| format!("{file} from byte {}", bytes.start));
        return Ok(part.into_iter().chain([name]).collect());
    }
    // Nothing shows that another machine has the same storage. Its id is not for tenants to see.
    let machine = read(&root.join("etc/machine-id"))
        .ok_or_else(|| Error::other("the host's /etc/machine-id is missing or empty"))?;
    let machine = format!("on the machine {:016x}", XxHash3_64::oneshot(machine.as_bytes()));
    // ZFS and DRBD tell their volumes' names only to udev.
    let record =
        read(&folder.join("dev")).and_then(|it| read(&root.join(format!("run/udev/data/b{it}"))));
    let mut links = record.iter().flat_map(|it| it.lines()).filter_map(|it| it.strip_prefix("S:"));
    let named = links.find_map(|link| match link.starts_with("zvol/") {
        true => Some(format!("{link}, {machine}")),
        false => link.starts_with("drbd/by-res/").then(|| link.into()),
    });
    Ok(named.into_iter().chain([format!("{PLACEHOLDER_ID}{machine}")]).collect())
}

/// The name that the storage itself gives to the device that has this folder in `/sys`.
fn shared_name(folder: &Path, rbd: &Path) -> Option<String> {
    if let Some(start) = read(&folder.join("start")) {
        return Some(format!("{} from sector {start}", shared_name(folder.parent()?, rbd)?));
    } else if let Some(number) = folder.file_name()?.to_str()?.strip_prefix("rbd") {
        let parts = ["cluster_fsid", "pool_id", "image_id", "current_snap"];
        let parts = parts.map(|part| read(&rbd.join(number).join(part)));
        return Some(format!("rbd {}", parts.into_iter().collect::<Option<Vec<_>>>()?.join(" ")));
    }
    // Other names are made from a model and a serial number, or chosen by whoever maps the device.
    let kinds = ["LVM-", "mpath-", "naa.", "eui.", "uuid."];
    let mut names =
        ["dm/uuid", "wwid", "device/wwid"].into_iter().filter_map(|it| read(&folder.join(it)));
    names.find(|name| kinds.iter().any(|kind| name.starts_with(kind)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(root: &Path, path: &str, text: &str) {
        let path = root.join(path);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, text)).unwrap();
    }

    #[test]
    fn a_device_without_an_identity_is_not_that_of_another_machine_or_an_unknown_one() {
        let root = tempfile::tempdir().unwrap();
        let on = |machine| {
            write(root.path(), "etc/machine-id", machine);
            lasting_names(&root.path().join("zd0"), root.path())
        };
        assert_ne!(on("a").unwrap(), on("b").unwrap());
        assert!(on("").unwrap_err().to_string().contains("machine-id"));
    }

    #[test]
    fn volumes_of_zfs_and_drbd_are_told_apart_and_still_answer_to_their_old_placeholder() {
        let root = tempfile::tempdir().unwrap();
        let names_of = |machine, name: &str, number: &str, link: &str| {
            write(root.path(), "etc/machine-id", machine);
            write(root.path(), &format!("{name}/dev"), number);
            let record = format!("S:disk/by-label/data\nS:{link}\nI:1\n");
            write(root.path(), &format!("run/udev/data/b{number}"), &record);
            lasting_names(&root.path().join(name), root.path()).unwrap()
        };
        let own = names_of("a", "zd0", "230:0", "zvol/tank/db");
        let other = names_of("a", "zd16", "230:16", "zvol/tank/web");
        assert_ne!(own[0], other[0], "one passes for the other");
        assert_eq!(own, names_of("a", "zd16", "230:16", "zvol/tank/db"));
        assert_ne!(own[0], names_of("b", "zd0", "230:0", "zvol/tank/db")[0]);
        assert_eq!(own[1], format!("none, on the machine {:016x}", XxHash3_64::oneshot(b"a")));
        assert_eq!(names_of("b", "drbd1", "147:1", "drbd/by-res/db/0")[0], "drbd/by-res/db/0");
    }

    #[test]
    fn a_device_has_a_shared_name_only_if_its_storage_gives_it_one() {
        let sys = tempfile::tempdir().unwrap();
        for (path, text) in [
            ("dm-0/dm/uuid", "LVM-abc\n"),
            ("dm-0/dm/name", "fast--ssd-db--1\n"),
            ("dm-2/dm/uuid", "mpath-3600a\n"),
            ("nvme0n1/wwid", "eui.0025\n"),
            ("sda/sda2/partition", "2\n"),
            ("sys/bus/rbd/devices/3/pool", "vms\n"),
            ("sys/bus/rbd/devices/3/name", "db\n"),
            ("dm-1/dm/uuid", "\n"),
            ("etc/machine-id", "a\n"),
            ("sda/device/wwid", "naa.600a\n"),
            ("sda/sda2/start", "2048\n"),
            ("sdb/device/wwid", "t10.ATA QEMU HARDDISK QM00001\n"),
            ("sys/bus/rbd/devices/3/cluster_fsid", "f\n"),
            ("sys/bus/rbd/devices/3/pool_id", "2\n"),
            ("sys/bus/rbd/devices/3/image_id", "1a\n"),
            ("sys/bus/rbd/devices/3/current_snap", "-\n"),
        ] {
            write(sys.path(), path, text);
        }
        let name = |folder| shared_name(&sys.path().join(folder), &sys.path().join(&RBD[1..]));
        let named = ["dm-0", "sda/sda2", "rbd3"].map(|folder| name(folder).unwrap());
        assert_eq!(named, ["LVM-abc", "naa.600a from sector 2048", "rbd f 2 1a -"]);
        assert_eq!(["dm-1", "sdb", "rbd4", "loop0"].map(name), [const { None }; 4]);
        let lasting =
            |folder| lasting_names(&sys.path().join(folder), sys.path()).unwrap().remove(0);
        assert_eq!(["dm-0", "sda/sda2", "rbd3"].map(lasting), named);
        assert_eq!(lasting("sdb"), "t10.ATA QEMU HARDDISK QM00001");
        assert!(lasting("dm-1").starts_with("none, on the machine"));
        for (folder, path) in [
            ("dm-0", "/dev/fast-ssd/db-1"),
            ("dm-2", "/dev/disk/by-id/wwn-0x600a"),
            ("sda", "/dev/disk/by-id/wwn-0x600a"),
            ("sda/sda2", "/dev/disk/by-id/wwn-0x600a-part2"),
            ("nvme0n1", "/dev/disk/by-id/nvme-eui.0025"),
            ("rbd3", "/dev/rbd/vms/db"),
        ] {
            let found = standard_path(&sys.path().join(folder), &sys.path().join(&RBD[1..]));
            assert_eq!(found.as_deref(), Some(path));
        }
    }
}
