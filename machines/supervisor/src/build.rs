//! Which build this process runs. A guest keeps its own through an upgrade, until it moves.

use std::fs::File;
use std::io::Read;
use std::sync::LazyLock;

/// The head of the ELF note with the linker's id of 20 bytes. It lies in the file's first page.
const NOTE: &[u8; 16] = b"\x04\0\0\0\x14\0\0\0\x03\0\0\0GNU\0";

/// Such as `0.3.0+1f2e3d4c`, or the version alone if the linker gave no id.
pub fn build() -> &'static str {
    static BUILD: LazyLock<String> = LazyLock::new(|| {
        let id = linkers_id().map(|id| format!("+{id:08x}")).unwrap_or_default();
        format!("{}{id}", env!("CARGO_PKG_VERSION"))
    });
    &BUILD
}

fn linkers_id() -> Option<u32> {
    let mut page = [0; 4096];
    File::open("/proc/self/exe").ok()?.read_exact(&mut page).ok()?;
    let at = page.windows(NOTE.len()).position(|bytes| bytes == NOTE)?;
    page[at + NOTE.len()..].first_chunk().copied().map(u32::from_be_bytes)
}
