//! Finds the mounts of shared storage on which no other host sees a lock.

use std::fs::{self, File};

use rustix::fs::{AtFlags, StatxFlags, statx};

/// Each kind of file system with such an option, as Linux shows them.
const PRIVATE_LOCKS: [(&str, &str); 6] = [
    ("nfs", "nolock"),
    ("nfs", "local_lock=all"),
    ("nfs", "local_lock=posix"),
    ("cifs", "nobrl"),
    ("smb3", "nobrl"),
    ("gfs2", "localflocks"),
];

pub fn option_that_hides_locks(file: &File) -> Option<&'static str> {
    let mount = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID).ok()?.stx_mnt_id;
    option_in(&String::from_utf8_lossy(&fs::read("/proc/self/mountinfo").ok()?), mount)
}

fn option_in(table: &str, mount: u64) -> Option<&'static str> {
    let start = format!("{mount} ");
    let (_, system) = table.lines().find(|line| line.starts_with(&start))?.split_once(" - ")?;
    let (_, options) = system.rsplit_once(' ')?;
    let is_set = |(kind, option): &(&str, &str)| {
        system.starts_with(kind) && options.split(',').any(|it| it == *option)
    };
    PRIVATE_LOCKS.into_iter().find(is_set).map(|(_, option)| option)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_files_own_mount_counts() {
        let table = "\
            70 1 0:51 / /a rw shared:1 - nfs s:/a rw,vers=3,hard,nolock,local_lock=all\n\
            7 1 0:52 / /b rw - nfs4 s:/b rw,vers=4.2,hard,local_lock=none\n\
            8 1 0:53 / /c rw - nfs4 s:/c rw,vers=4.2,local_lock=posix\n\
            9 1 0:54 / /d rw - nfs s:/d rw,vers=3,local_lock=flock\n";
        let found = [70, 7, 8, 9].map(|mount| option_in(table, mount));
        assert_eq!(found, [Some("nolock"), None, Some("local_lock=posix"), None]);
    }
}
