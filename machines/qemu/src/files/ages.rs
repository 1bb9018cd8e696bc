//! Tells a shared folder from a copy of it, and from its own past.
//!
//! A copy has the folder's mark too. So the folder gets a file that names its own birth, which a copy
//! of the files does not keep. A replica of the volume does. So each host also keeps a rising number
//! there while it has a VM on the folder, and remembers the last.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use rustix::fs::{Mode, OFlags};

use super::identity::read_mark;
use super::{Draft, open_beneath};

const AGES: &str = ".stillpoint-ages";
/// Many VMs of one folder share a step of its age.
const LEAST_STEP_S: u64 = 5;

/// What a folder says of itself to one host.
pub struct Age {
    folder: PathBuf,
    /// Of its path and its mark, so that a folder which is made anew, or copied elsewhere, has no past.
    pub key: String,
    host: String,
}

/// The inode's number, and its time of birth if the file system tells that.
fn birth_of(file: &File) -> io::Result<(u64, Option<u128>)> {
    let facts = file.metadata()?;
    let time = facts.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Ok((facts.ino(), time.map(|it| it.as_nanos()).filter(|it| *it > 0)))
}

fn read(file: &File) -> io::Result<String> {
    io::read_to_string(file.take(256))
}

fn number_in(file: &File) -> io::Result<u64> {
    Ok(read(file)?.trim().parse().unwrap_or(0))
}

impl Age {
    /// None for a folder without a mark.
    pub fn of(folder: &Path, host: &str) -> io::Result<Option<Self>> {
        let ids = match File::open(folder) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(None),
            opened => read_mark(&opened?)?,
        };
        Ok(ids.first().map(|id| {
            let key = blake3::hash(format!("{id} {}", folder.display()).as_bytes()).to_hex();
            Self { folder: folder.into(), key: key[..16].into(), host: host.into() }
        }))
    }

    fn origin(&self) -> PathBuf {
        Path::new(AGES).join(&self.key)
    }

    fn counter(&self) -> PathBuf {
        Path::new(AGES).join(format!("{}-{}", self.key, self.host))
    }

    fn open(&self, path: &Path, flags: OFlags) -> io::Result<Option<File>> {
        let flags = flags | OFlags::NONBLOCK | OFlags::NOCTTY;
        match open_beneath(&File::open(&self.folder)?, path, flags, Mode::empty()) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
            file => file.map(Some),
        }
    }

    /// Another may have been first.
    fn make(&self, path: &Path, text: impl Fn(&File) -> io::Result<String>) -> io::Result<()> {
        let draft = Draft::within(&self.folder, path)?;
        draft.file.write_all_at(text(&draft.file)?.as_bytes(), 0)?;
        match draft.publish() {
            Err(cause) if cause.kind() != ErrorKind::AlreadyExists => Err(cause),
            _ => Ok(()),
        }
    }

    fn is_copy(&self) -> io::Result<bool> {
        let Some(origin) = self.open(&self.origin(), OFlags::RDONLY)? else { return Ok(false) };
        let (inode, time) = birth_of(&origin)?;
        let noted = serde_json::from_str::<(u64, Option<u128>)>(&read(&origin)?);
        // Some file systems number their inodes anew at each mount.
        Ok(!noted.is_ok_and(|it| it.1.zip(time).map_or(it.0 == inode, |(one, other)| one == other)))
    }

    /// None for a copy of another folder's files.
    pub fn count(&self) -> io::Result<Option<u64>> {
        if self.is_copy()? {
            return Ok(None);
        }
        self.open(&self.counter(), OFlags::RDONLY)?.map_or(Ok(0), |file| number_in(&file)).map(Some)
    }

    /// Makes a copy the original.
    pub fn accept(&self) -> io::Result<()> {
        if self.is_copy()? { fs::remove_file(self.folder.join(self.origin())) } else { Ok(()) }
    }

    /// Returns a count that is durable, and no less than `least`.
    pub fn advance(&self, least: u64) -> io::Result<u64> {
        if self.open(&self.origin(), OFlags::RDONLY)?.is_none() {
            self.make(&self.origin(), |file| Ok(serde_json::to_string(&birth_of(file)?)?))?;
        }
        let open = || self.open(&self.counter(), OFlags::RDWR);
        if open()?.is_none() {
            self.make(&self.counter(), |_| Ok(format!("{:020}\n", 0)))?;
        }
        let counter = open()?.ok_or(ErrorKind::NotFound)?;
        counter.lock()?;
        let (mut count, now) = (number_in(&counter)?, UNIX_EPOCH.elapsed().unwrap_or_default());
        // The clock only saves writes. Whatever it does, the count never falls.
        if count < least || count.abs_diff(now.as_secs()) >= LEAST_STEP_S {
            count = count.max(least).saturating_add(1).max(now.as_secs());
            counter.write_all_at(format!("{count:020}\n").as_bytes(), 0)?;
        }
        counter.sync_data().map(|()| count)
    }
}
