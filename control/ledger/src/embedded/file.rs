//! The embedded ledger's file: a redb database with one table of entries and one of counters.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use redb::backends::{FileBackend, InMemoryBackend};
use redb::{Builder, Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition};

use crate::store::{Batch, Contents, Stored};
use crate::{FORMAT, LedgerError, Result, Revision, check_format};

const ENTRIES: TableDefinition<&str, (Revision, &[u8])> = TableDefinition::new("entries");
const COUNTERS: TableDefinition<&str, u64> = TableDefinition::new("counters");

/// Reads are served from the store, so the cache only has to hold the paths that writes take.
const CACHE_BYTES: usize = 16 << 20;

pub(super) struct LedgerFile {
    path: PathBuf,
    /// None while the disk takes no writes, since after a failed one redb must be opened again.
    database: Option<Database>,
    /// Keeps other controllers out, also while `database` is closed.
    _lock: File,
}

impl LedgerFile {
    pub fn open(path: PathBuf) -> Result<(Self, Contents)> {
        let lock = lock_beside(&path).map_err(|cause| explain(&path, cause))?;
        let open = || -> Result<_, redb::Error> {
            if !path.try_exists()? {
                create(&path)?;
            }
            let (database, is_copy) = match open_database(&path) {
                // Commands need only reads. Each write tries the file again.
                Err(redb::Error::Io(cause)) if cause.raw_os_error().is_some() => {
                    (copy_in_memory(&path)?, true)
                }
                opened => (opened?, false),
            };
            Ok((counter(&database, "format")?, database, is_copy))
        };
        let (format, database, is_copy) = open().map_err(|cause| explain(&path, cause))?;
        check_format(path.display(), format)?;
        let contents = load(&database).map_err(|cause| explain(&path, cause))?;
        Ok((Self { path, database: (!is_copy).then_some(database), _lock: lock }, contents))
    }

    /// Returns once the batch is on disk. After a failure it may be there or not, but never in part.
    pub fn write(&mut self, batch: &Batch) -> Result<()> {
        let database = self.database.take().map_or_else(|| open_database(&self.path), Ok);
        let written = database.and_then(|database| write(&database, batch).map(|()| database));
        let database = written.map_err(|cause| {
            LedgerError::Unavailable(format!("cannot write {}: {cause}", self.path.display()))
        })?;
        self.database = Some(database);
        Ok(())
    }
}

/// Tells what may pass, such as a full disk, from what needs an operator.
fn explain(path: &Path, cause: redb::Error) -> LedgerError {
    let path = path.display();
    match cause {
        redb::Error::DatabaseAlreadyOpen => {
            LedgerError::Unavailable(format!("another controller has {path} open"))
        }
        redb::Error::Io(cause) if cause.raw_os_error().is_some() => {
            LedgerError::Unavailable(format!("cannot open {path}: {cause}"))
        }
        cause => LedgerError::Invalid(format!(
            "{path} is damaged or is not a ledger ({cause}); move it away, and the controller \
             rebuilds it from the hosts"
        )),
    }
}

fn private_file(path: &Path) -> std::io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(true).mode(0o600).open(path)
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."))
}

fn lock_beside(path: &Path) -> Result<File, redb::Error> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder_of(path))?;
    let path = path.with_added_extension("lock");
    let lock = private_file(&path).or_else(|cause| File::open(&path).map_err(|_| cause))?;
    match lock.try_lock() {
        Ok(()) => Ok(lock),
        Err(TryLockError::WouldBlock) => Err(redb::Error::DatabaseAlreadyOpen),
        Err(TryLockError::Error(cause)) => Err(cause.into()),
    }
}

/// Under another name first, so that a crash never leaves half a ledger.
fn create(path: &Path) -> Result<(), redb::Error> {
    let draft = path.with_added_extension("new");
    let database =
        Database::builder().create_with_backend(FileBackend::new(private_file(&draft)?))?;
    let transaction = database.begin_write()?;
    transaction.open_table(ENTRIES)?;
    transaction.open_table(COUNTERS)?.insert("format", FORMAT)?;
    transaction.commit()?;
    database.close()?;
    fs::rename(draft, path)?;
    Ok(File::open(folder_of(path))?.sync_all()?)
}

fn builder() -> Builder {
    let mut builder = Database::builder();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    builder
}

fn open_database(path: &Path) -> Result<Database, redb::Error> {
    Ok(builder().open(path)?)
}

/// Opening a file that was not closed repairs it, so even reading takes writes.
fn copy_in_memory(path: &Path) -> Result<Database, redb::Error> {
    let (bytes, copy) = (fs::read(path)?, InMemoryBackend::new());
    copy.set_len(bytes.len() as u64)?;
    copy.write(0, &bytes)?;
    Ok(builder().create_with_backend(copy)?)
}

fn counter(database: &Database, name: &str) -> Result<u64, redb::Error> {
    let counters = database.begin_read()?.open_table(COUNTERS)?;
    Ok(counters.get(name)?.map_or(0, |count| count.value()))
}

fn load(database: &Database) -> Result<Contents, redb::Error> {
    let table = database.begin_read()?.open_table(ENTRIES)?;
    let entries = table.iter()?.map(|row| {
        let (key, stored) = row?;
        let (revision, value) = stored.value();
        Ok((key.value().to_owned(), Stored { value: Bytes::copy_from_slice(value), revision }))
    });
    let entries = entries.collect::<Result<_, redb::Error>>()?;
    Ok(Contents { entries, revision: counter(database, "revision")? })
}

fn write(database: &Database, batch: &Batch) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    let mut entries = transaction.open_table(ENTRIES)?;
    for (key, stored) in &batch.entries {
        match stored {
            Some(stored) => entries.insert(key.as_str(), (stored.revision, &stored.value[..]))?,
            None => entries.remove(key.as_str())?,
        };
    }
    drop(entries);
    transaction.open_table(COUNTERS)?.insert("revision", batch.revision)?;
    Ok(transaction.commit()?)
}
