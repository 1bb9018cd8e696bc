//! The calls on backups of VMs' disks.

use stillpoint_api::{Backup, ImagePiece, NewBackup, Result, Uploaded};

use super::server::Pace;
use super::{Client, Download, path, segment, stamp};

fn backup_path(guest: &str, id: &str) -> String {
    path("guests", guest, &format!("/backups/{}", segment(id)))
}

fn file_path(guest: &str, id: &str, disk: &str) -> String {
    format!("{}/file?disk={}", backup_path(guest, id), segment(disk))
}

impl Client {
    /// Returns once its files can be fetched.
    pub async fn begin_backup(&self, guest: &str, mut new: NewBackup) -> Result<Backup> {
        stamp(&mut new.request_id);
        self.post(Pace::Lengthy, path("guests", guest, "/backups"), &new).await
    }

    pub async fn backup(&self, guest: &str, id: &str) -> Result<Backup> {
        self.get(Pace::Ordinary, backup_path(guest, id)).await
    }

    pub async fn end_backup(&self, guest: &str, id: &str) -> Result<()> {
        self.delete(backup_path(guest, id)).await
    }

    pub async fn backup_file(&self, guest: &str, id: &str, disk: &str) -> Result<Download> {
        self.download(Pace::File, file_path(guest, id, disk)).await
    }

    pub async fn backup_file_to_relay(
        &self,
        guest: &str,
        id: &str,
        disk: &str,
    ) -> Result<Download> {
        self.download(Pace::Relayed, file_path(guest, id, disk)).await
    }

    pub async fn store_image(&self, host: &str, piece: &ImagePiece) -> Result<Uploaded> {
        self.post(Pace::Lengthy, path("hosts", host, "/images"), piece).await
    }
}
