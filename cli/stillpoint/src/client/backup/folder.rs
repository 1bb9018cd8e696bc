//! A folder of one VM's backups. Each is its disks' files, and a record that is written after them.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use stillpoint_api::{Backup, Code, NewBackup, Problem, backup_file};
use stillpoint_qemu::backup::qcow2::Chain;
use tempfile::{NamedTempFile, TempPath};

const RECORD_SUFFIX: &str = ".backup.json";
const DRAFT_PREFIX: &str = ".stillpoint-backup-";
const REQUEST_FILE: &str = ".request";

#[derive(Serialize, Deserialize)]
pub struct Record {
    /// Its place in the folder, which no host's clock decides.
    pub number: u64,
    /// Of the record's own text, with this value left empty. Release 0.5.0 wrote none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    record_blake3: Option<String>,
    #[serde(flatten)]
    pub backup: Backup,
}

pub struct Folder {
    path: PathBuf,
    /// Oldest first.
    pub records: Vec<Record>,
    unreadable: Option<String>,
}

/// A copy may have other line ends.
fn digest_of(text: &str) -> String {
    blake3::hash(String::from_iter(text.split_ascii_whitespace()).as_bytes()).to_string()
}

fn read_record(path: &Path) -> Result<Record> {
    let text = fs::read_to_string(path)?;
    let record: Record = serde_json::from_str(&text)?;
    let is_its_own = |digest: &String| *digest == digest_of(&text.replacen(digest, "", 1));
    ensure!(record.record_blake3.iter().all(is_its_own), "it does not have its digest");
    record.backup.check_names()?;
    ensure!(record.backup.disks.len() == record.backup.vm.drives().count(), "it lacks a disk");
    Ok(record)
}

impl Folder {
    pub fn read(path: &Path) -> Result<Self> {
        let mut folder = Self { path: path.into(), records: Vec::new(), unreadable: None };
        for file in folder.files(|name| name.ends_with(RECORD_SUFFIX))? {
            match read_record(&file) {
                Ok(record) => folder.records.push(record),
                Err(cause) => folder.unreadable = Some(format!("{}: {cause}", file.display())),
            }
        }
        folder.records.sort_by_key(|record| (record.number, record.backup.id.clone()));
        Ok(folder)
    }

    /// Makes it if need be. Nobody else writes to it until the lock is dropped.
    pub fn lock(path: &Path) -> Result<(Self, File)> {
        let open = || fs::create_dir_all(path).and_then(|()| File::create(path.join(".lock")));
        let lock = open().with_context(|| format!("cannot write to {}", path.display()))?;
        if let Err(cause) = lock.try_lock() {
            let detail = format!("another backup is being written to {}", path.display());
            ensure!(matches!(cause, fs::TryLockError::WouldBlock), cause);
            bail!(Problem::new(Code::AlreadyExists, detail));
        }
        let folder = Self::read(path)?;
        folder
            .files(|name| name.starts_with(DRAFT_PREFIX))?
            .iter()
            .try_for_each(fs::remove_file)?;
        Ok((folder, lock))
    }

    /// Notes the request that is about to be sent, and returns one whose backup nobody has ended.
    pub fn replace_request(&self, new: &NewBackup) -> Result<Option<NewBackup>> {
        let file = self.path.join(REQUEST_FILE);
        // In a copy of the folder, the lock says nothing of the command that wrote the note.
        let lock = fs::metadata(self.path.join(".lock")).map(|it| (it.dev(), it.ino()))?;
        let noted: Option<((u64, u64), NewBackup)> =
            fs::read(&file).ok().and_then(|text| serde_json::from_slice(&text).ok());
        let earlier = noted.and_then(|(its_lock, request)| (its_lock == lock).then_some(request));
        let written = fs::write(&file, serde_json::to_vec(&(lock, new))?);
        written.map(|()| earlier).with_context(|| format!("cannot write {}", file.display()))
    }

    pub fn forget_request(&self) {
        _ = fs::remove_file(self.path.join(REQUEST_FILE));
    }

    fn files(&self, is_wanted: impl Fn(&str) -> bool) -> Result<Vec<PathBuf>> {
        let all = fs::read_dir(&self.path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let all = all.with_context(|| format!("cannot read {}", self.path.display()))?;
        let wanted = all.iter().filter(|entry| is_wanted(&entry.file_name().to_string_lossy()));
        Ok(wanted.map(fs::DirEntry::path).collect())
    }

    pub fn check_is_readable(&self) -> Result<()> {
        let Some(cause) = &self.unreadable else { return Ok(()) };
        bail!("a record is unreadable, and may be the latest. Mend or remove {cause}")
    }

    pub fn latest(&self) -> Result<Option<&Backup>> {
        self.check_is_readable().map(|()| self.records.last().map(|record| &record.backup))
    }

    fn find(&self, id: &str) -> Option<&Backup> {
        self.records.iter().map(|record| &record.backup).find(|backup| backup.id == id)
    }

    /// The latest, unless one is named.
    pub fn choose(&self, id: Option<&str>) -> Result<&Backup> {
        let chosen = id.map_or_else(|| self.latest(), |id| Ok(self.find(id)))?;
        let detail = format!("{} has no backup {}", self.path.display(), id.unwrap_or("at all"));
        Ok(chosen.ok_or_else(|| Problem::new(Code::NotFound, detail))?)
    }

    /// A backup and those on which it rests, newest first, if their files are there. It reads none.
    pub fn chain<'a>(&'a self, newest: &'a Backup) -> Result<Vec<&'a Backup>> {
        let mut chain = vec![newest];
        while let Some(id) = &chain[chain.len() - 1].parent {
            let parent = self.find(id).filter(|_| chain.len() < self.records.len());
            chain.push(parent.with_context(|| format!("it rests on {id}, which is missing"))?);
        }
        for backup in &chain {
            for disk in &backup.disks {
                let path = self.path.join(backup_file(&backup.id, &disk.name));
                let found = fs::metadata(&path).with_context(|| path.display().to_string())?;
                ensure!(found.len() == disk.file_bytes, "{} has the wrong size", path.display());
            }
        }
        Ok(chain)
    }

    /// The images of each disk, once all have been found to have their digests.
    pub fn open_verified(&self, chain: &[&Backup]) -> Result<Vec<Chain>> {
        let open = |backup: &Backup, disk: &str| {
            let name = backup_file(&backup.id, disk);
            let (path, mut digest) = (self.path.join(&name), blake3::Hasher::new());
            let file = File::open(&path).and_then(|it| digest.update_reader(&it).map(|_| it));
            let file = file.with_context(|| format!("cannot read {}", path.display()))?;
            let expected = backup.disks.iter().find(|it| it.name == disk).map(|it| &it.blake3);
            let is_whole = expected == Some(&Some(digest.finalize().to_string()));
            ensure!(is_whole, "{} is damaged: it does not have its digest", path.display());
            Ok((name, file))
        };
        let images = |disk: &str| {
            Ok(Chain::new(chain.iter().map(|backup| open(backup, disk)).collect::<Result<_>>()?)?)
        };
        chain[0].disks.iter().map(|disk| images(&disk.name)).collect()
    }

    pub fn draft(&self) -> Result<NamedTempFile> {
        Ok(NamedTempFile::with_prefix_in(DRAFT_PREFIX, &self.path)?)
    }

    /// Makes a backup of the drafts of its disks, durably.
    pub fn add(&self, backup: Backup, drafts: Vec<NamedTempFile>) -> Result<Record> {
        // Each is removed again, unless all are kept.
        let mut named = Vec::new();
        let mut keep = |draft: NamedTempFile, name: String| {
            draft.as_file().sync_all()?;
            draft.persist_noclobber(self.path.join(&name))?;
            named.insert(0, TempPath::try_from_path(self.path.join(name))?);
            File::open(&self.path)?.sync_all()
        };
        for (draft, disk) in drafts.into_iter().zip(&backup.disks) {
            keep(draft, backup_file(&backup.id, &disk.name))?;
        }
        let number = self.records.last().map_or(0, |last| last.number).saturating_add(1);
        let mut record = Record { number, record_blake3: Some(String::new()), backup };
        record.record_blake3 = Some(digest_of(&serde_json::to_string(&record)?));
        let mut draft = self.draft()?;
        draft.write_all(&serde_json::to_vec_pretty(&record)?)?;
        keep(draft, format!("{}{RECORD_SUFFIX}", record.backup.id))?;
        named.iter_mut().for_each(|path| path.disable_cleanup(true));
        // The folder itself may be new. One above it that cannot be opened or flushed is not.
        let above = fs::canonicalize(&self.path)?;
        above.ancestors().skip(1).flat_map(File::open).for_each(|it| drop(it.sync_all()));
        Ok(record)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backup_whose_record_cannot_be_written_leaves_no_image() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::read(dir.path()).unwrap();
        fs::create_dir(dir.path().join(format!("id{RECORD_SUFFIX}"))).unwrap();
        let name = "disk0".into();
        let disk = stillpoint_api::BackupDisk { name, size_bytes: 0, file_bytes: 0, blake3: None };
        let backup = Backup { id: "id".into(), disks: vec![disk], ..Backup::default() };
        assert!(folder.add(backup, vec![folder.draft().unwrap()]).is_err());
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 1);
    }
}
