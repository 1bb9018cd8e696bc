//! Where a fetched file goes.

use std::fs::{self, File};
use std::io::{self, IsTerminal};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tempfile::{NamedTempFile, TempPath};
use tokio::io::AsyncWriteExt;

/// As many as Linux follows.
const MAX_LINKS: usize = 40;

pub struct Output {
    file: tokio::fs::File,
    /// A plain file is written under another name, so that a failure leaves the old one.
    replaces: Option<(TempPath, PathBuf)>,
}

fn stdout() -> io::Result<File> {
    Ok(io::stdout().as_fd().try_clone_to_owned()?.into())
}

/// Whether `path` is `-`, or another name for standard output.
pub fn is_stdout(path: &Path) -> bool {
    let identity = |it: io::Result<fs::Metadata>| it.ok().map(|it| (it.dev(), it.ino()));
    let ours = identity(stdout().and_then(|file| file.metadata()));
    path == Path::new("-") || ours.is_some() && ours == identity(fs::metadata(path))
}

/// The plain file, old or new, to which `path` leads. None for anything else, and for a file that a
/// process has open under that name, as with `/dev/fd/3`.
fn plain_file(path: &Path) -> io::Result<Option<PathBuf>> {
    let mut path = std::path::absolute(path)?;
    for _ in 0..MAX_LINKS {
        match fs::symlink_metadata(&path) {
            Ok(found) if found.is_symlink() => {
                let folder = fs::canonicalize(path.with_file_name(""))?;
                if folder.starts_with("/proc") {
                    return Ok(None);
                }
                path = folder.join(fs::read_link(&path)?);
            }
            Ok(found) => return Ok(found.is_file().then_some(path)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Some(path)),
            Err(error) => return Err(error),
        }
    }
    Err(io::Error::other("its links form a loop"))
}

impl Output {
    /// Waits for a named pipe to have a reader.
    pub async fn open(path: &Path) -> io::Result<Self> {
        if is_stdout(path) {
            if io::stdout().is_terminal() {
                return Err(io::Error::other("standard output is a terminal"));
            }
            return Ok(Self { file: stdout()?.into(), replaces: None });
        }
        let Some(target) = plain_file(path)? else {
            let file = tokio::fs::File::options().write(true).truncate(true).open(path).await?;
            return Ok(Self { file, replaces: None });
        };
        let draft = NamedTempFile::with_prefix_in(".stillpoint-", target.with_file_name(""))?;
        let (file, name) = draft.into_parts();
        Ok(Self { file: file.into(), replaces: Some((name, target)) })
    }

    pub async fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all(bytes).await
    }

    /// Returns once the bytes are on disk, if they go to one.
    pub async fn finish(mut self) -> io::Result<()> {
        self.file.flush().await?;
        match self.file.sync_all().await {
            // Pipes and sockets have nothing to sync.
            Err(error)
                if error.kind() == io::ErrorKind::InvalidInput && self.replaces.is_none() => {}
            synced => synced?,
        }
        let Some((name, target)) = self.replaces else { return Ok(()) };
        name.persist(&target)?;
        File::open(target.with_file_name(""))?.sync_all()
    }
}
