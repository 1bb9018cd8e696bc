//! `backup take`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures_util::StreamExt;
use stillpoint_api::{Backup, BackupDisk, Code, NewBackup, Problem};
use stillpoint_http::{Client, Download, new_request_id};
use tempfile::NamedTempFile;

use super::folder::{Folder, Record};
use super::patiently;
use crate::client::Session;
use crate::client::waiting::unless_interrupted;
use crate::terminal::{Progress, Tame, bytes, note};

/// A restore opens them all, and the loss of one costs all that follow.
const LONGEST_CHAIN: usize = 100;
const MOST_BREAKS: usize = 5;
const ENDS_WITHIN: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct Take {
    guest: String,
    /// For this VM alone. It is made if it is missing
    folder: PathBuf,
    /// Copy everything, and rest on no earlier backup
    #[arg(long)]
    full: bool,
}

impl Take {
    pub async fn run(self, session: &Session) -> Result<()> {
        let client = &session.client;
        let guest = client.guest(&self.guest).await?;
        let (folder, _lock) = Folder::lock(&self.folder)?;
        let latest = folder.latest()?;
        if let Some(other) = latest.filter(|it| it.guest != guest.name) {
            let (folder, other) = (self.folder.display(), &other.guest);
            bail!(Problem::invalid(format!("{folder} has the backups of {other}; use another")));
        }
        let parent = latest.filter(|it| !self.full && can_bear_more(&folder, it));
        let (parent, request_id) = (parent.map(|it| it.id.clone()), Some(new_request_id()));
        let new = NewBackup { parent, request_id };
        let begin = begin(client, &guest.id, &new, &folder);
        let backup = unless_interrupted(begin, "The backup ends within a minute.").await?;
        if new.parent.is_some() && backup.parent.is_none() {
            note("This backup is full: the VM no longer knows what it has written since the last.");
        }
        if let Some(cause) = &backup.freeze_failure {
            note(format!("Not frozen, so the disks are as after a power cut: {}", Tame(cause)));
        }
        let fetched = unless_interrupted(fetch_all(client, &backup, &folder), "Nothing goes on.");
        let fetched = fetched.await;
        // It would lapse by itself.
        let end = tokio::time::timeout(ENDS_WITHIN, client.end_backup(&guest.id, &backup.id));
        if matches!(end.await, Ok(Ok(()))) {
            folder.forget_request();
        }
        let stored = fetched.and_then(|(backup, drafts)| folder.add(backup, drafts));
        session.show(&stored.context("no backup was written")?, describe);
        Ok(())
    }
}

/// First ends the backup of a killed command, if that is in the way. The folder's lock shows it dead.
async fn begin(client: &Client, guest: &str, new: &NewBackup, folder: &Folder) -> Result<Backup> {
    let ask = async |new: &NewBackup| {
        patiently(async || client.begin_backup(guest, new.clone()).await).await
    };
    let abandoned = folder.replace_request(new)?;
    match (ask(new).await, abandoned) {
        (Err(refusal), Some(abandoned)) if refusal.code == Code::AlreadyExists => {
            // Its repeat is refused too, if the backup is somebody else's.
            let left = ask(&abandoned).await.or(Err(refusal))?;
            patiently(async || client.end_backup(guest, &left.id).await).await?;
            Ok(ask(new).await?)
        }
        (answer, _) => Ok(answer?),
    }
}

fn can_bear_more(folder: &Folder, latest: &Backup) -> bool {
    let tell =
        |cause: &_| note(format!("This backup is full, since the last is broken: {cause:#}"));
    let Ok(chain) = folder.chain(latest).inspect_err(tell) else { return false };
    chain.len() < LONGEST_CHAIN && folder.open_verified(&chain).inspect_err(tell).is_ok()
}

/// Also returns the backup with its digests, which the files have.
async fn fetch_all(
    client: &Client,
    backup: &Backup,
    folder: &Folder,
) -> Result<(Backup, Vec<NamedTempFile>)> {
    backup.check_names()?;
    let (mut drafts, mut expected) = (Vec::new(), backup.clone());
    for disk in &mut expected.disks {
        let draft = folder.draft()?;
        disk.blake3 = Some(fetch(client, backup, disk, draft.as_file()).await?);
        drafts.push(draft);
    }
    let shown = patiently(async || client.backup(&backup.guest_id, &backup.id).await).await?;
    ensure!(shown.disks == expected.disks, "a file has not arrived as its host read it");
    Ok((expected, drafts))
}

/// Begins again after a break. If the backup has ended, that is refused with the reason.
async fn fetch(client: &Client, backup: &Backup, disk: &BackupDisk, file: &File) -> Result<String> {
    let open = async || client.backup_file(&backup.guest_id, &backup.id, &disk.name).await;
    let mut breaks = 0;
    loop {
        match store(patiently(open).await?, disk, file).await {
            Err(broken) if broken.is::<Problem>() && breaks < MOST_BREAKS => breaks += 1,
            digest => return digest,
        }
    }
}

async fn store(mut chunks: Download, disk: &BackupDisk, file: &File) -> Result<String> {
    let (mut digest, mut bar) = (blake3::Hasher::new(), Progress::new());
    file.set_len(0)?;
    while let Some(chunk) = chunks.next().await.transpose()? {
        // A block device or a thick image is sent whole, and need not be stored so.
        if chunk.chunks(512).any(|part| part.iter().fold(0, |all, byte| all | byte) != 0) {
            file.write_all_at(&chunk, digest.count())?;
        }
        let done = digest.update(&chunk).count();
        let left = disk.file_bytes.saturating_sub(done);
        bar.show(done, left, &format!("{} of {} to fetch", bytes(left), disk.name));
    }
    file.set_len(digest.count())?;
    Ok(digest.finalize().to_string())
}

fn describe(Record { backup, .. }: &Record) -> String {
    let kind = if backup.parent.is_some() { "incremental" } else { "full" };
    let size = bytes(backup.disks.iter().map(|disk| disk.file_bytes).sum());
    let frozen = if backup.frozen { ", frozen" } else { "" };
    format!("wrote {}: {kind}, {size}{frozen}, held for {:.1} ms", backup.id, backup.hold_ms)
}
