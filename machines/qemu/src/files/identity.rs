//! Tells a VM's own shared images and block devices from others that have taken their paths.
//!
//! An image's identity is its name, after the random id in its folder's mark. So it outlasts
//! `qemu-img convert`, and a file under a missing mount has none. The definition keeps them all.

use std::collections::BTreeMap;
use std::fs::{File, Permissions};
use std::io::{self, Error, ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use rustix::fs::{Mode, OFlags, XattrFlags, fgetxattr, fsetxattr};
use stillpoint_api::{FOLDER_MARK, TRUSTED_PATH, Vm, VmDisk, is_device, is_placeholder_id};

use super::locks::{self, Use};
use super::{Access, Draft, Policy, devices, locate, open_beneath};

const LONGEST_MARK: u64 = 4096;
/// An image's attribute with its identity, which a hard link in another folder has too.
const LABEL: &str = "user.stillpoint.id";

fn label_of(image: &File) -> Option<String> {
    let mut label = [0; 512];
    let length = fgetxattr(image, LABEL, &mut label).ok()?;
    String::from_utf8(label[..length].into()).ok()
}

/// The ids in the mark. An operator may have added some.
pub(super) fn read_mark(folder: &File) -> io::Result<Vec<String>> {
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY;
    let mut text = String::new();
    match open_beneath(folder, FOLDER_MARK.as_ref(), flags, Mode::empty()) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => {}
        mark => _ = mark?.take(LONGEST_MARK).read_to_string(&mut text)?,
    }
    let is_id = |word: &&str| word.len() == 32 && word.bytes().all(|it| it.is_ascii_hexdigit());
    Ok(text.split_whitespace().filter(is_id).map(Into::into).collect())
}

fn write_mark(root: &Path, path: &Path) -> io::Result<()> {
    let mut id = [0; 16];
    File::open("/dev/urandom")?.read_exact(&mut id)?;
    let mut draft = Draft::within(root, path)?;
    writeln!(draft.file, "{:032x}", u128::from_be_bytes(id))?;
    // Not every file system has modes.
    let _ = draft.file.set_permissions(Permissions::from_mode(0o644));
    draft.publish().map(drop)
}

/// Each identity to which this open `file` answers, the best first.
fn identities(policy: &Policy, path: &str, file: &File, may_mark: bool) -> io::Result<Vec<String>> {
    if is_device(path) {
        return devices::lasting_ids(file);
    }
    let (root, rest) = locate(policy, path)?;
    let name = rest.file_name().ok_or(ErrorKind::IsADirectory)?;
    let folder = rest.with_file_name(".");
    let folder = open_beneath(&File::open(&root)?, &folder, OFlags::DIRECTORY, Mode::empty())?;
    let named = open_beneath(&folder, name.as_ref(), OFlags::PATH, Mode::empty())?;
    let inode = |file: &File| file.metadata().map(|it| (it.dev(), it.ino()));
    if inode(&named)? != inode(file)? {
        return Err(Error::other("it has just been replaced, or its volume mounted"));
    }
    let mut ids = read_mark(&folder)?;
    if ids.is_empty() && may_mark {
        let written = write_mark(&root, &rest.with_file_name(FOLDER_MARK));
        ids = read_mark(&folder)?;
        // Another VM may have been first.
        if ids.is_empty() {
            written.map_err(|cause| {
                Error::other(format!(
                    "its folder takes no file {FOLDER_MARK} ({cause}); make that, with 32 random hex \
                     digits in it"
                ))
            })?;
        }
    }
    Ok(ids.iter().map(|id| format!("{id}/{}", name.display())).collect())
}

/// For a VM that opens `file`, which then has the identity as a label too.
pub fn check(
    policy: &Policy,
    (path, file): (&str, &File),
    is_new: bool,
    ids: &mut BTreeMap<String, String>,
) -> Result<(), String> {
    compare(policy, (path, file), is_new, ids)?;
    let own = ids.get(path).filter(|it| !is_device(path) && *it != TRUSTED_PATH);
    if let Some(own) = own.filter(|it| label_of(file).as_ref() != Some(*it)) {
        // Not every file system has attributes.
        let _ = fsetxattr(file, LABEL, own.as_bytes(), XattrFlags::empty());
    }
    Ok(())
}

/// Refuses a `file` that is not the one which `ids` has for its path. If that has none, it gets this one's.
fn compare(
    policy: &Policy,
    (path, file): (&str, &File),
    is_new: bool,
    ids: &mut BTreeMap<String, String>,
) -> Result<(), String> {
    let unreadable = |cause| format!("cannot read the identity of {path}: {cause}");
    match ids.get(path) {
        Some(own) if own == TRUSTED_PATH => Ok(()),
        Some(own) => {
            let found = identities(policy, path, file, false).map_err(unreadable)?;
            if found.contains(own) { Ok(()) } else { Err(refusal(path, own, found.first())) }
        }
        None => {
            let found = identities(policy, path, file, true);
            let found = if is_new { found.map_err(unreadable)? } else { found.unwrap_or_default() };
            match found.into_iter().find(|it| !is_placeholder_id(it)) {
                Some(id) => drop(ids.insert(path.into(), id)),
                None if is_new => {
                    return Err(format!(
                        "{path} has no identity, so another device could pass for it; if its path \
                         always leads to the same storage, give the VM the key \
                         \"device_ids\": {{\"{path}\": \"{TRUSTED_PATH}\"}}"
                    ));
                }
                None => {}
            }
            Ok(())
        }
    }
}

fn refusal(path: &str, own: &str, found: Option<&String>) -> String {
    let found = found.map_or("no identity", String::as_str);
    match own.split_once('/').filter(|_| !is_device(path)) {
        Some((folder, name)) => format!(
            "{path} ({found}) is not the VM's own image ({own}); mount the right one, or if this \
             is {name}, add the line {folder} to the file {FOLDER_MARK} in its folder; to accept \
             another image, set a stopped VM's device_ids to {{}}"
        ),
        None => format!(
            "{path} ({found}) is not the VM's own device ({own}); put that one back, or to accept \
             this one, set a stopped VM's device_ids to {{}}, or make the VM anew"
        ),
    }
}

fn open_to_look(policy: &Policy, path: &str) -> io::Result<File> {
    let open = if is_device(path) { devices::open } else { super::open };
    open(policy, path, Access::Read)
}

/// Checks the disks that have an identity. One that does not open is left to the VM's start.
pub fn check_all(vm: &Vm, policy: &Policy) -> Result<(), String> {
    let mut ids = vm.device_ids.clone().unwrap_or_default();
    for VmDisk { path, .. } in vm.identified_disks() {
        if let Some(Ok(file)) = ids.contains_key(path).then(|| open_to_look(policy, path)) {
            compare(policy, (path, &file), false, &mut ids)?;
        }
    }
    Ok(())
}

/// The VM's identities, with those that it lacks for the files which it has open on this host.
pub fn filled_in(vm: &Vm, guest: u128, policy: &Policy) -> BTreeMap<String, String> {
    let mut ids = vm.device_ids.clone().unwrap_or_default();
    ids.retain(|_, id| !is_placeholder_id(id));
    let open = |VmDisk { path, read_only, .. }: &VmDisk| {
        let file = open_to_look(policy, path).ok()?;
        let usage = if *read_only { Use::Read } else { Use::Write };
        locks::look(&file, guest, usage).ok()?.then_some(file)
    };
    for disk in vm.identified_disks() {
        if let Some(file) = (!ids.contains_key(&disk.path)).then(|| open(disk)).flatten() {
            let _ = check(policy, (&disk.path, &file), false, &mut ids);
        }
    }
    ids
}

/// Those of an image that need not exist. It changes nothing.
pub fn of_image(policy: &Policy, path: &str) -> Vec<String> {
    let Ok(file) = super::open(policy, path, Access::Read) else { return Vec::new() };
    let mut ids = identities(policy, path, &file, false).unwrap_or_default();
    // A copy may have brought the label along.
    let has_links = file.metadata().is_ok_and(|it| it.nlink() > 1);
    ids.extend(label_of(&file).filter(|it| has_links && !ids.contains(it)));
    ids
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn an_image_keeps_its_identity_if_it_is_replaced_and_a_namesake_needs_an_operators_word() {
        let top = tempfile::tempdir().unwrap();
        let policy = Policy { folders: vec![top.path().into()], ..Policy::default() };
        let (pool, mut ids) = (top.path().join("pool"), BTreeMap::new());
        let path = pool.join("disk").display().to_string();
        let mut start = || {
            fs::create_dir_all(&pool).unwrap();
            _ = fs::remove_file(&path);
            check(&policy, (&path, &File::create(&path).unwrap()), false, &mut ids)
        };
        start().and_then(|()| start()).unwrap();
        let id = fs::read_to_string(pool.join(FOLDER_MARK)).unwrap();
        fs::rename(&pool, top.path().join("volume")).unwrap();
        assert!(start().unwrap_err().contains(&format!("add the line {}", id.trim())));
        assert!(!pool.join(FOLDER_MARK).exists());
        fs::write(pool.join(FOLDER_MARK), format!("{:032x}\n{id}", 1)).unwrap();
        start().unwrap();
    }

    #[test]
    fn only_an_existing_vm_gets_an_image_whose_folder_takes_no_mark() {
        let top = tempfile::tempdir().unwrap();
        let policy = Policy { folders: vec![top.path().into()], ..Policy::default() };
        // No mark replaces a file, so this stops root too.
        fs::write(top.path().join(FOLDER_MARK), "").unwrap();
        let path = top.path().join("disk").display().to_string();
        let (file, mut ids) = (File::create(&path).unwrap(), BTreeMap::new());
        let refusal = check(&policy, (&path, &file), true, &mut ids).unwrap_err();
        assert!(refusal.contains("takes no file"), "{refusal}");
        check(&policy, (&path, &file), false, &mut ids).unwrap();
    }
}
