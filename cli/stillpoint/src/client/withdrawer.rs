//! A process that goes on withdrawing a failed pause, since `guest pause` must end in 2 s.

use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use stillpoint_http::{Client, ClientConfig, Owed};
use tokio::time::{Instant, sleep};

use super::Session;

const LONGEST: Duration = Duration::from_secs(12 * 3600);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const LONGEST_WAIT: Duration = Duration::from_secs(5);

/// It comes on stdin, since it has the token.
#[derive(Serialize, Deserialize)]
struct Task {
    config: ClientConfig,
    owed: Owed,
    limit: Duration,
}

/// Returns the process's id, or None if nothing is owed. A hold lapses by itself after `ttl`.
pub fn start(session: &Session, ttl: Option<Duration>) -> Result<Option<u32>> {
    let owed = session.client.owed();
    if owed.is_empty() {
        return Ok(None);
    }
    let task = Task { config: session.config.clone(), owed, limit: ttl.unwrap_or(LONGEST) };
    // It must not keep a pipe or a lock of whoever ran this command.
    close_fds::set_fds_cloexec(3, &[]);
    // An upgrade may have replaced the program's file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0(std::env::args_os().next().unwrap_or_default()).arg("withdraw").process_group(0);
    let mut child =
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    serde_json::to_writer(child.stdin.take().context("it has no stdin")?, &task)?;
    Ok(Some(child.id()))
}

pub async fn run() -> Result<()> {
    let Task { config, owed, limit } = serde_json::from_reader(std::io::stdin())?;
    let end = Instant::now() + limit.min(LONGEST);
    // A cluster whose files are gone, as a lab's soon are, will never answer.
    let has_hope = || Instant::now() < end && config.ca.try_exists().unwrap_or(true);
    let read_authority = || std::fs::read(&config.ca).ok();
    loop {
        let authority = read_authority();
        let withdrawn = async {
            match Client::new(&config) {
                Ok(client) => withdraw(&client, &owed).await,
                // The file may be only half written.
                Err(_) => std::future::pending().await,
            }
        };
        // After a rotation, only the new authority lets it connect.
        let outdated = async {
            while has_hope() && read_authority() == authority {
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            () = withdrawn => return Ok(()),
            () = outdated => {}
        }
        if !has_hope() {
            return Ok(());
        }
    }
}

/// The client gives up at a refusal that proves nothing, but a lost guest may be recovered with its
/// holds, and another controller may take a token that this one refuses.
async fn withdraw(client: &Client, owed: &Owed) {
    let mut wait = LOOK_EVERY;
    loop {
        client.take_over(owed.clone());
        if client.withdrawn().await.is_empty() {
            return;
        }
        sleep(wait).await;
        wait = LONGEST_WAIT.min(wait * 2);
    }
}
