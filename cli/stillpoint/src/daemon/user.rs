//! A daemon must run as the user that it ran as before, or it could not reach its guests, and would
//! take them for lost.

use std::fs::DirBuilder;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;

use anyhow::{Context, Result};
use stillpoint_api::Problem;
use stillpoint_os::{describe_user, read_if_present};
use stillpoint_supervisor::guests_of_other_users;
use stillpoint_transport::pki::write_private;

/// In the data folder: the user of the last daemon, which a `chown` does not change.
const FILE: &str = "user";
const ROOT: u32 = 0;

fn this_user() -> u32 {
    rustix::process::geteuid().as_raw()
}

fn owner_of(folder: &Path) -> Result<u32> {
    Ok(folder.metadata().with_context(|| format!("cannot look at {}", folder.display()))?.uid())
}

fn refusal(what: String, user: u32) -> Problem {
    let (theirs, ours) = (describe_user(user), describe_user(this_user()));
    Problem::invalid(format!("{what} {theirs}, and this is {ours}; run the daemon as that user"))
}

/// Fails with a [`Problem`] if it is another user's.
pub fn make_own_folder(data_dir: &Path) -> Result<()> {
    (DirBuilder::new().recursive(true).mode(0o700).create(data_dir))
        .with_context(|| format!("cannot make the folder {}", data_dir.display()))?;
    match owner_of(data_dir)? {
        owner if owner == this_user() => Ok(()),
        owner => Err(refusal(format!("{} belongs to", data_dir.display()), owner).into()),
    }
}

/// Anybody can start a process that looks like a guest. So it counts only if its user could have run
/// this host: root, the owner of the host's key, or the user of the last daemon.
pub fn require_own_guests(
    cluster: &str,
    host: &str,
    identity: &Path,
    data_dir: &Path,
) -> Result<()> {
    let others = guests_of_other_users(cluster, host).context("cannot look for guest processes")?;
    for guest in others {
        let (name, pid, user) = (guest.badge.shape.name, guest.pid, guest.user);
        // Only here must the disk answer, for a host with a sick one must still come up.
        make_own_folder(data_dir)?;
        let last = last_user(data_dir)?;
        if user == ROOT || user == owner_of(identity)? || last == Some(user) {
            Err(refusal(format!("guest {name:?} (pid {pid}) runs as"), user))?;
        }
        let user = describe_user(user);
        tracing::warn!(pid, user, "ignoring another user's process that claims to be a guest here");
    }
    Ok(())
}

fn last_user(data_dir: &Path) -> std::io::Result<Option<u32>> {
    Ok(read_if_present(&data_dir.join(FILE))?.and_then(|text| text.trim().parse().ok()))
}

pub fn note_user(data_dir: &Path) {
    if !last_user(data_dir).is_ok_and(|last| last == Some(this_user()))
        && let Err(error) = write_private(data_dir, FILE, format!("{}\n", this_user()))
    {
        tracing::warn!(%error, "could not note which user the daemon runs as");
    }
}
