//! Tells the local folder from whatever else has its path, such as its bare mount point.
//!
//! The folder gets a mark when it first has a disk, and the host's notes remember that.

use std::io;

use super::files::NOTES;
use crate::Host;

pub const MARK: &str = ".mark";

impl Host {
    /// Whether the folder is the one that this host has had. It is marked if it `has_disks`.
    pub(super) async fn is_own_folder(&self, has_disks: bool) -> io::Result<bool> {
        let Some(storage) = &self.config.local_folder else { return Ok(true) };
        let read = async || {
            let noted = self.registry.lock().notes.local_mark.clone();
            let found = storage.read(MARK).await?;
            io::Result::Ok((noted, found.map(|it| String::from_utf8_lossy(&it).into_owned())))
        };
        let (noted, found) = read().await?;
        // An earlier release may have used it, and left it empty.
        let is_new = async || io::Result::Ok(!has_disks && !storage.has_subfolder(NOTES).await?);
        if noted == found && (noted.is_some() || is_new().await?) {
            return Ok(true);
        }
        let _alone = self.local_disks.marking.lock().await;
        let write = async |mark: &String| {
            storage.write(MARK, mark.clone().into()).await?;
            storage.sync(vec![MARK.into()]).await
        };
        match read().await? {
            (Some(noted), found) if found.as_ref() != Some(&noted) => {
                let word = self.word_of_acceptance();
                if storage.measure(vec![word.clone()]).await? == [None] {
                    return Ok(false);
                }
                write(&noted).await?;
                storage.remove(&word).await?;
            }
            (Some(_), _) => {}
            (None, found) => {
                let mark = found.clone().unwrap_or_else(|| format!("{:016x}\n", self.boot));
                // It is not written again, since notes have its identity.
                let stored = match found {
                    Some(_) => storage.sync(vec![MARK.into()]).await,
                    None => write(&mark).await,
                };
                // A full folder's VMs must still be able to leave it.
                if stored.is_ok() {
                    self.note(|notes| notes.local_mark = Some(mark));
                }
            }
        }
        Ok(true)
    }

    pub(crate) async fn check_own_folder(&self, has_disks: bool) -> stillpoint_api::Result<()> {
        match self.is_own_folder(has_disks).await {
            Ok(true) => Ok(()),
            Ok(false) => Err(self.unusable_folder(self.not_own_folder())),
            Err(cause) => Err(self.unusable_folder(cause)),
        }
    }

    pub(super) fn not_own_folder(&self) -> String {
        format!(
            "its local folder is not the one that it had; mount that, or if this one replaces it, \
             make the file {} in it",
            self.word_of_acceptance()
        )
    }
}
