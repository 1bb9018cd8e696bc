//! UEFI: Debian's builds of OVMF, each with the store of variables that goes with it.

use std::fs::{self, File};
use std::io::Result;

use serde_json::json;

use super::drives::NVRAM_NODE;
use crate::files::name_of;

/// The code, and a store with no variables yet. New VMs get the first.
const BUILDS: [(&str, &str); 2] = [
    ("/usr/share/OVMF/OVMF_CODE_4M.fd", "/usr/share/OVMF/OVMF_VARS_4M.fd"),
    ("/usr/share/OVMF/OVMF_CODE.fd", "/usr/share/OVMF/OVMF_VARS.fd"),
];

/// The same for Secure Boot. The stores have Microsoft's and Debian's keys.
const SECURE_BUILDS: [(&str, &str); 2] = [
    ("/usr/share/OVMF/OVMF_CODE_4M.secboot.fd", "/usr/share/OVMF/OVMF_VARS_4M.ms.fd"),
    ("/usr/share/OVMF/OVMF_CODE.secboot.fd", "/usr/share/OVMF/OVMF_VARS.ms.fd"),
];

/// QEMU's name for what backs the flash of variables.
const STORE: &str = "variables";
/// Its name for the node between that and an `nvram`, which ends with the first backup.
pub const COVER_NODE: &str = "cover-of-nvram";

pub const UNKNOWN_STORE: &str = "no firmware of this host's has a store of variables of that size";

pub fn is_installed() -> bool {
    blank_store(false).is_ok()
}

fn builds(is_secure: bool) -> [(&'static str, &'static str); 2] {
    if is_secure { SECURE_BUILDS } else { BUILDS }
}

pub fn blank_store(is_secure: bool) -> Result<File> {
    File::open(builds(is_secure)[0].1)
}

/// The code that goes with a store of so many bytes.
pub fn code_for(store_bytes: u64, is_secure: bool) -> Result<Option<File>> {
    let fits = |store| fs::metadata(store).is_ok_and(|it| it.len() == store_bytes);
    let build = builds(is_secure).into_iter().find(|(_, store)| fits(*store));
    build.map(|(code, _)| File::open(code)).transpose()
}

/// The two parts of a build fill its flash, which has 2 or 4 MiB.
pub fn goes_with(code: &File, store_bytes: u64) -> bool {
    code.metadata().is_ok_and(|code| code.len().saturating_add(store_bytes).is_power_of_two())
}

/// `variables` stand in for the VM's `nvram`. QEMU's own stream carries them.
pub fn arguments(code: &File, variables: Option<&File>) -> Vec<String> {
    let node = |name: &str, file| {
        let node = json!({
            "driver": "file", "node-name": name, "filename": name_of(file),
            "read-only": name != STORE,
        });
        ["-blockdev".into(), node.to_string()]
    };
    let flash = ["-machine".into(), format!("pflash0=uefi,pflash1={STORE}")];
    let store = variables.map_or_else(write_through, |file| node(STORE, file));
    [node("uefi", code), store, flash].concat()
}

/// The flash never flushes, so each of its writes must. Only a `-drive` can be told that.
fn write_through() -> [String; 2] {
    let cover = json!({"driver": "raw", "node-name": COVER_NODE, "file": NVRAM_NODE});
    let cover = cover.to_string().replace(',', ",,");
    ["-drive".into(), format!("if=none,id={STORE},cache=directsync,file=json:{cover}")]
}
