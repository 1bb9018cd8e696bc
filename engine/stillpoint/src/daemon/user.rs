//! A daemon must run as the user that it ran as before, or it could not reach its guests, and would
//! take them for lost.

use std::os::unix::fs::MetadataExt;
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

pub fn require_own_folder(data_dir: &Path) -> Result<()> {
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
    let last = read_if_present(&data_dir.join(FILE))
        .map(|text| text.and_then(|text| text.trim().parse::<u32>().ok()));
    let others = guests_of_other_users(cluster, host).context("cannot look for guest processes")?;
    for guest in others {
        let (name, pid, user) = (guest.badge.shape.name, guest.pid, guest.user);
        // Only here does it matter, and a host with a failing disk must still come up.
        let last = last.as_ref().map_err(|cause| anyhow::anyhow!("{cause}"))?;
        if user == ROOT || user == owner_of(identity)? || *last == Some(user) {
            Err(refusal(format!("guest {name:?} (pid {pid}) runs as"), user))?;
        }
        let user = describe_user(user);
        tracing::warn!(pid, user, "ignoring another user's process that claims to be a guest here");
    }
    if !last.is_ok_and(|last| last == Some(this_user()))
        && let Err(error) = write_private(data_dir, FILE, format!("{}\n", this_user()))
    {
        tracing::warn!(%error, "could not note which user the daemon runs as");
    }
    Ok(())
}
