//! The controllers that were made from an identity folder. No ledger lists one until it starts.
//!
//! Each note is the name of an empty file, so the daemon can read it whoever ran `add controller`.

use std::path::Path;

use stillpoint_api::Result;
use stillpoint_os::off_thread;
use stillpoint_protocol::{FIRST_KEYS, Keyring};
use stillpoint_transport::pki::write_private;

use crate::{Keeper, failed};

const PREFIX: &str = "added-";

/// `address` is where other nodes will reach it.
pub fn note_added_controller(dir: &Path, keyring: Option<&Keyring>, address: &str) -> Result<()> {
    let certified_by = keyring.map_or(FIRST_KEYS, |it| it.signs_certificates);
    write_private(dir, &format!("{PREFIX}{certified_by}-{address}"), "").map_err(failed)
}

impl Keeper {
    /// Those that no rotation has shut out yet.
    pub(crate) async fn added_controllers(&self) -> Result<Vec<String>> {
        let (dir, oldest) = (self.dir.clone(), self.keyring().oldest());
        let list = move || dir.read_dir()?.map(|file| Ok(file?.file_name())).collect();
        let names: std::io::Result<Vec<_>> = off_thread(list).await;
        let address = |name: &str| {
            let (certified_by, address) = name.strip_prefix(PREFIX)?.split_once('-')?;
            (certified_by.parse::<u64>().ok()? >= oldest).then(|| address.into())
        };
        Ok(names.map_err(failed)?.iter().filter_map(|name| address(name.to_str()?)).collect())
    }
}
