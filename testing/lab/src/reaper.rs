//! Ends every process of a lab, even if the lab itself was killed.
//!
//! The lab starts a reaper process before anything else and keeps a pipe to it. However the lab
//! ends, the kernel closes that pipe, and the reaper sweeps.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use stillpoint_supervisor::{Badge, remove_runtime_folders};
use stillpoint_transport::pki::fingerprint;

use crate::folder::{Folder, remove_folder, unpublish};
use crate::processes::{self, Process};

/// Only somebody who keeps restarting daemons can make a sweep need more than three passes.
const MAX_PASSES: usize = 100;

/// What tells a lab's processes from all others.
#[derive(Clone, Debug, clap::Args)]
pub struct Marks {
    /// The folder that holds each daemon's data folder.
    data: PathBuf,
    #[arg(value_parser = hex_digits)]
    cluster_id: String,
    /// If other labs have shares of the cluster, the hosts that are this one's.
    #[arg(long, num_args = 0..)]
    hosts: Option<Vec<String>>,
}

/// The id becomes part of a path that is removed.
fn hex_digits(text: &str) -> Result<String> {
    ensure!(text.bytes().all(|byte| byte.is_ascii_hexdigit()), "a cluster's id is hex digits");
    Ok(text.into())
}

impl Marks {
    fn owns(&self, guest: Process) -> bool {
        let is_among = |hosts: &Vec<_>| {
            Badge::of_process(guest.pid()).is_some_and(|badge| hosts.contains(&badge.host))
        };
        self.hosts.as_ref().is_none_or(is_among)
    }

    /// Ends when two passes in a row find nothing. One is not enough, since a process in the middle
    /// of `exec` shows no arguments.
    fn sweep(&self) -> Result<()> {
        let mut was_clean = false;
        for _ in 0..MAX_PASSES {
            // Daemons go first, so that none starts another guest.
            let daemons = processes::daemons_with_data_in(&self.data);
            Process::kill_all(&daemons)?;
            let mut guests = processes::guests(&self.cluster_id, None);
            guests.retain(|guest| self.owns(*guest));
            Process::kill_all(&guests)?;
            let is_clean = daemons.is_empty() && guests.is_empty();
            if is_clean && was_clean {
                return Ok(());
            }
            was_clean = is_clean;
            std::thread::sleep(Duration::from_millis(10));
        }
        bail!("something keeps restarting the lab's processes")
    }

    /// A folder in memory that goes when the lab does.
    fn scratch(&self) -> PathBuf {
        let share = self.hosts.as_ref().map(|hosts| fingerprint(hosts.concat().as_bytes()));
        format!("/dev/shm/stillpoint-lab-{}{:.8}", self.cluster_id, share.unwrap_or_default())
            .into()
    }

    fn clean_up(&self) -> Result<()> {
        let unpublished = unpublish(&self.data);
        self.sweep()?;
        match &self.hosts {
            None => remove_runtime_folders(&self.cluster_id, None)?,
            Some(hosts) => {
                for host in hosts {
                    remove_runtime_folders(&self.cluster_id, Some(host))?;
                }
            }
        }
        Ok(remove_folder(&self.scratch()).and(unpublished)?)
    }

    /// The body of the reaper process.
    pub async fn reap_at_end_of_input(self) -> Result<()> {
        // A signal to the lab's whole process tree must not end the reaper before its sweep.
        let _signals_are_caught = stillpoint_os::interrupted();
        tokio::task::spawn_blocking(move || {
            let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            self.clean_up()
        })
        .await?
    }
}

/// Sweeps when dropped.
pub struct Reaper {
    marks: Marks,
    process: Child,
}

impl Reaper {
    pub fn start(
        program: &Path,
        folder: &Folder,
        cluster_id: &str,
        hosts: Option<Vec<String>>,
    ) -> Result<Self> {
        let marks = Marks { data: folder.all_data(), cluster_id: cluster_id.into(), hosts };
        let process = Command::new(program)
            .args(["lab", "reap"])
            .arg(&marks.data)
            .arg(&marks.cluster_id)
            .args(marks.hosts.as_ref().map(|_| "--hosts"))
            .args(marks.hosts.iter().flatten())
            .process_group(0)
            .stdin(Stdio::piped())
            // It holds the folder's lock, so that its sweep cannot hit the next lab in that folder.
            .stdout(folder.share_lock()?)
            .stderr(Stdio::null())
            .spawn()
            .with_context(|| format!("cannot start {}", program.display()))?;
        Ok(Self { marks, process })
    }

    /// A path in memory that the reaper removes.
    pub fn scratch(&self) -> PathBuf {
        self.marks.scratch()
    }

    /// A job that blocks until every process of the lab is gone.
    pub fn finisher(&self) -> impl FnOnce() -> Result<()> + Send + 'static {
        let marks = self.marks.clone();
        move || marks.sweep()
    }
}

impl Drop for Reaper {
    fn drop(&mut self) {
        if let Err(error) = self.marks.clean_up() {
            eprintln!("could not end the lab's processes: {error:#}");
        }
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
