//! The calls on hosts' copies of local disks.

use stillpoint_api::{DiskList, DiskRemoval, Filter, Result};

use super::server::Pace;
use super::{Client, list_path, path};

impl Client {
    pub async fn disks(&self, filter: Filter) -> Result<DiskList> {
        self.get(Pace::Ordinary, list_path("disks", &filter)?).await
    }

    pub async fn delete_disks(&self, id: &str, removal: DiskRemoval) -> Result<()> {
        self.delete(path("disks", id, &format!("?orphaned={}", removal.orphaned))).await
    }
}
