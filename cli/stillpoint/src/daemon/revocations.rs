//! A controller's own copies of the revoked ids and of what it knows of hosts. They lie beside the
//! key, since that outlives the ledger.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use stillpoint_controller::{ControllerConfig, KnownHosts};
use stillpoint_os::{off_thread, read_if_present};
use stillpoint_protocol::{Revocations, floor_in, oldest_keys_in};
use stillpoint_transport::pki::write_private;
use tokio::sync::watch;

const REVOKED_FILE: &str = "revoked";
const HOSTS_FILE: &str = "hosts.json";

const RETRY_AFTER: Duration = Duration::from_secs(10);

fn read(identity: &Path, file: &str) -> Result<Option<String>> {
    let path = identity.join(file);
    read_if_present(&path).with_context(|| format!("cannot read {}", path.display()))
}

/// Gives a new controller what another has kept.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    for file in [REVOKED_FILE, HOSTS_FILE] {
        read(from, file)?.map(|text| write_private(to, file, text)).transpose()?;
    }
    Ok(())
}

pub fn stored_in(identity: &Path) -> Result<Revocations> {
    Ok(parse(&read(identity, REVOKED_FILE)?.unwrap_or_default()))
}

pub fn keep_in(identity: &Path, config: ControllerConfig) -> Result<ControllerConfig> {
    let revoked = stored_in(identity)?;
    let known_hosts = read(identity, HOSTS_FILE)?.map(|text| serde_json::from_str(&text));
    let known_hosts = known_hosts
        .transpose()
        .with_context(|| format!("{} is damaged", identity.join(HOSTS_FILE).display()))?;

    let (ids, hosts) = (writer(identity, REVOKED_FILE), writer(identity, HOSTS_FILE));
    let store_ids = move |all: &Revocations| _ = ids.send_replace(print(all));
    let store_hosts = move |known: &KnownHosts| {
        hosts.send_replace(serde_json::to_string(known).expect("it has only string keys"));
    };
    Ok(ControllerConfig {
        revoked,
        on_revocation: Some(Arc::new(store_ids)),
        known_hosts: known_hosts.unwrap_or_default(),
        on_known_hosts: Some(Arc::new(store_hosts)),
        ..config
    })
}

/// Release 0.4.0 reads only lines that are an id alone, so an expiry goes on the next.
fn print(all: &Revocations) -> String {
    let lines = |(id, expiry): (&str, Option<u64>)| match expiry {
        Some(expiry) => format!("{id}\n{id} expires at {expiry}\n"),
        None => format!("{id}\n"),
    };
    all.iter().map(lines).collect()
}

fn parse(text: &str) -> Revocations {
    let lines = text.lines().zip(text.lines().skip(1).chain([""]));
    let ids = lines.filter(|(id, _)| {
        stillpoint_api::is_token_id(id) || floor_in(id).or(oldest_keys_in(id)).is_some()
    });
    let expiry =
        |id: &str, next: &str| next.strip_prefix(id)?.strip_prefix(" expires at ")?.parse().ok();
    ids.map(|(id, next)| (id, expiry(id, next))).collect()
}

/// Writes the latest text that it is sent, and tries until the disk has it.
fn writer(identity: &Path, file: &'static str) -> watch::Sender<String> {
    let ((latest, mut changes), identity) = (watch::channel(String::new()), identity.to_owned());
    tokio::spawn(async move {
        while changes.changed().await.is_ok() {
            let (identity, text) = (identity.clone(), changes.borrow_and_update().clone());
            let write = off_thread(move || write_private(&identity, file, text));
            if let Err(error) = write.await {
                tracing::warn!(%error, file, "only the ledger and the hosts have what belongs there");
                tokio::time::sleep(RETRY_AFTER).await;
                changes.mark_changed();
            }
        }
    });
    latest
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_keeps_expiries_and_the_floor_and_each_id_on_a_line_of_its_own() {
        let ids = ["a", "b"].map(|digit| digit.repeat(32));
        let all =
            Revocations::from_iter([(&*ids[0], Some(9)), (&*ids[1], None), ("until-5", None)]);
        assert_eq!(parse(&print(&all)), all);
        assert!(print(&all).lines().filter(|line| stillpoint_api::is_token_id(line)).eq(&ids));
    }

    #[test]
    fn the_file_is_written_though_the_runtime_can_start_no_thread() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_all().thread_stack_size(1 << 60).build().unwrap();
        let folder = tempfile::tempdir().unwrap();
        runtime.block_on(async {
            let latest = writer(folder.path(), REVOKED_FILE);
            for text in ["first", "second"] {
                latest.send_replace(text.into());
                while read(folder.path(), REVOKED_FILE).unwrap().as_deref() != Some(text) {
                    assert!(!latest.is_closed(), "its writer has ended");
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
            }
        });
    }
}
