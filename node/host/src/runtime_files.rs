//! Small files in the host's runtime folder, which is in memory. They outlive the daemon whatever
//! its disk does, but not the machine's boot, just as guests do.

use std::io::Write;
use std::path::PathBuf;
use std::{fs, io};

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Without a folder it keeps nothing.
#[derive(Clone)]
pub struct RuntimeFiles(pub Option<PathBuf>);

impl RuntimeFiles {
    pub fn write(&self, name: &str, value: &impl Serialize) -> io::Result<()> {
        self.write_bytes(name, &serde_json::to_vec(value)?)
    }

    /// A failure leaves no file, since the old one would pass for the newest.
    pub fn write_bytes(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let Some(folder) = &self.0 else { return Ok(()) };
        let (path, draft) = (folder.join(name), folder.join(format!("{name}.draft")));
        let written = fs::write(&draft, bytes);
        written.and_then(|()| fs::rename(&draft, &path)).inspect_err(|_| {
            let _ = (fs::remove_file(&draft), fs::remove_file(&path));
        })
    }

    /// Fails if there is no such file, and a failure leaves none.
    pub fn append(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let Some(folder) = &self.0 else { return Ok(()) };
        let file = fs::File::options().append(true).open(folder.join(name));
        file.and_then(|mut file| file.write_all(bytes)).inspect_err(|_| self.remove(name))
    }

    /// None if there is no such file.
    pub fn read<T: DeserializeOwned>(&self, name: &str) -> io::Result<Option<T>> {
        Ok(self.read_bytes(name)?.map(|bytes| serde_json::from_slice(&bytes)).transpose()?)
    }

    pub fn read_bytes(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let Some(folder) = &self.0 else { return Ok(None) };
        match fs::read(folder.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => bytes.map(Some),
        }
    }

    /// For a file that only spares work or waiting.
    pub fn recall<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        self.read(name).ok().flatten()
    }

    pub fn remove(&self, name: &str) {
        let _ = self.0.as_ref().map(|folder| fs::remove_file(folder.join(name)));
    }

    pub fn names(&self) -> io::Result<Vec<String>> {
        let Some(folder) = &self.0 else { return Ok(Vec::new()) };
        let names = fs::read_dir(folder)?.map(|it| Ok(it?.file_name().to_string_lossy().into()));
        names.collect()
    }
}
