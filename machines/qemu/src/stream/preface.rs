//! What a VM's stream says of its files, before QEMU's own bytes: the kernel and the initrd
//! themselves, and the editions of the disks that its memory goes with. Under KVM it also names
//! the processor's vendor, and in a move the blocks of memory.
//!
//! ```text
//! QEMU's header
//! QEMU's command for a packaged stream, and its length: u32
//!     an end mark  length: u32  the index, with named fields  each boot file
//! the rest of QEMU's stream, unless lanes and the seal carry that
//! ```

use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;

use serde::{Deserialize, Serialize};
use stillpoint_machine::encoding;

use crate::definition::own_files::{BootFiles, OwnFiles};
use crate::files::editions::Edition;
use crate::files::sealed_copy;
use crate::process::blocks::Block;

const PACKAGE: [u8; 5] = [0x08, 0, 7, 0, 4];
const END_MARK: u8 = 0;
const LONGEST_INDEX: u32 = 1 << 20;
const PIECE_BYTES: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
struct Index {
    editions: Vec<Edition>,
    boot_bytes: Vec<u64>,
    #[serde(default)]
    writable: Vec<Edition>,
    #[serde(default)]
    vendor: Option<String>,
    /// The reader has said that it has the same boot files, and none follow.
    #[serde(default)]
    omits_boot: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    blocks: Option<Vec<Block>>,
    #[serde(default)]
    uncached: Option<Vec<String>>,
}

/// The files of the copy that wrote a stream.
pub struct Preface {
    pub editions: Vec<Edition>,
    /// Empty unless it is a file that has memory beside such disks.
    pub writable: Vec<Edition>,
    pub vendor: Option<String>,
    /// None if they are the reader's own.
    pub boot: Option<BootFiles>,
    /// In the order of their pages' numbers. None if QEMU's stream follows.
    pub blocks: Option<Vec<Block>>,
    /// As [told](crate::definition::uncached::Uncached::told) when the stream began.
    pub uncached: Option<Vec<String>>,
}

/// How QEMU begins every stream.
pub fn header(machine_type: &str) -> Vec<u8> {
    let length = (machine_type.len() as u32).to_be_bytes();
    [b"QEVM\0\0\0\x03\x07", &length[..], machine_type.as_bytes()].concat()
}

impl OwnFiles {
    /// Gives `put` the header and the preface in pieces. The reader may have boot files of the
    /// digest `held`.
    pub fn write(
        &self,
        held: Option<[u8; 32]>,
        blocks: Option<Vec<Block>>,
        mut put: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let omits_boot = held.is_some() && held == self.boot_digest;
        let boot = if omits_boot { &[][..] } else { &self.boot };
        let sizes = boot.iter().map(|file| Ok(file.metadata()?.len()));
        let boot_bytes: Vec<u64> = sizes.collect::<io::Result<_>>()?;
        let left: u64 = boot_bytes.iter().sum();
        let writable = if self.names_writable { self.writable.editions()? } else { Vec::new() };
        let (editions, vendor) = (self.editions_with_bases()?.now(), self.vendor.clone());
        let uncached = self.uncached.lock().told();
        let index = Index { editions, boot_bytes, writable, vendor, omits_boot, blocks, uncached };
        let index = encoding::encode(&index);
        let index = [&[END_MARK][..], &(index.len() as u32).to_be_bytes(), &index].concat();
        let length = (index.len() as u32 + left as u32).to_be_bytes();
        put(&[&header(&self.machine_type), &PACKAGE[..], &length, &index].concat())?;
        let mut buffer = vec![0; PIECE_BYTES];
        for file in boot {
            let mut at = 0;
            while let length @ 1.. = file.read_at(&mut buffer, at)? {
                at += length as u64;
                put(&buffer[..length])?;
            }
        }
        Ok(())
    }
}

/// Takes the preface out of a stream, if it has one. Also returns the bytes that it has read of
/// QEMU's.
pub fn read(stream: &mut impl Read, machine_type: &str) -> io::Result<(Option<Preface>, Vec<u8>)> {
    let (header, mut start) = (header(machine_type), Vec::new());
    stream.take((header.len() + PACKAGE.len()) as u64).read_to_end(&mut start)?;
    if start.strip_suffix(&PACKAGE) != Some(&header) {
        return Ok((None, start));
    }
    let damaged =
        || io::Error::new(ErrorKind::InvalidData, "the VM's files are damaged or cut short");
    let length = number(stream)?;
    let package = &mut stream.take(length.into());
    package.read_exact(&mut [END_MARK])?;
    let mut index = Vec::new();
    let length = number(package)?.min(LONGEST_INDEX);
    package.take(length.into()).read_to_end(&mut index)?;
    let Index { editions, boot_bytes, writable, vendor, omits_boot, blocks, uncached } =
        encoding::decode(&index).map_err(|_| damaged())?;
    if boot_bytes.len() > 3 {
        return Err(damaged());
    }
    let mut boot = Vec::new();
    for bytes in boot_bytes {
        let copy = sealed_copy(package.take(bytes))?;
        boot.push((copy.metadata()?.len() == bytes).then_some(copy.into()).ok_or_else(damaged)?);
    }
    // A later release may add to it.
    io::copy(package, &mut io::sink())?;
    let boot = (!omits_boot).then_some(boot);
    Ok((Some(Preface { editions, writable, vendor, boot, blocks, uncached }), header))
}

fn number(stream: &mut impl Read) -> io::Result<u32> {
    let mut bytes = [0; 4];
    stream.read_exact(&mut bytes).map(|()| u32::from_be_bytes(bytes))
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use stillpoint_api::Accelerator;

    use super::*;
    use crate::definition::models::vendor_under;

    fn files(contents: [&[u8]; 2]) -> OwnFiles {
        let boot = contents.map(|content| sealed_copy(content).unwrap().into()).into();
        let mut files = OwnFiles { machine_type: "q35".into(), boot, ..OwnFiles::default() };
        files.digest_boot();
        files
    }

    #[test]
    fn qemu_gets_its_own_stream_whether_or_not_that_had_a_preface() {
        let (ours, mut prefaced) = (files([&[7; 300_000], b"initrd"]), Vec::new());
        ours.write(None, None, |piece| prefaced.write_all(piece)).unwrap();
        let (rest, cut) = (b"\x08\0\x01\0\0 and so on", prefaced.len() - 1);
        prefaced.extend(rest);
        let plain = [&header("q35")[..], rest].concat();
        for (mut stream, has_files) in [(&prefaced[..], true), (&plain, false)] {
            let (preface, start) = read(&mut stream, "q35").unwrap();
            assert_eq!([&start, stream].concat(), plain);
            assert_eq!(preface.as_ref().is_some_and(|it| it.boot.is_some()), has_files);
            let Some(Preface { boot: Some(boot), .. }) = preface else { continue };
            assert!(ours.boots_alike(&boot).unwrap());
            assert!(!files([&[7; 300_000], b"initrD"]).boots_alike(&boot).unwrap());
        }
        assert!(read(&mut &prefaced[..cut], "q35").is_err());
    }

    #[test]
    fn boot_files_are_left_out_only_for_a_reader_that_has_the_same() {
        let ours = files([b"kernel", b"initrd"]);
        let is_left_out = |theirs| {
            let mut stream = Vec::new();
            ours.write(files(theirs).boot_digest, None, |piece| stream.write_all(piece)).unwrap();
            read(&mut &stream[..], "q35").unwrap().0.unwrap().boot.is_none()
        };
        assert!(is_left_out([b"kernel", b"initrd"]));
        assert!(!is_left_out([b"kernel", b"initrD"]) && !is_left_out([b"kernel\0", b"initrd"]));
    }

    #[test]
    fn a_stream_from_kvm_is_loaded_only_on_its_own_vendors_processor() {
        let on = |vendor| OwnFiles { machine_type: "q35".into(), vendor, ..OwnFiles::default() };
        let (ours, mut stream) = (on(vendor_under(Accelerator::Kvm)), Vec::new());
        assert!(!ours.is_empty() && on(vendor_under(Accelerator::Tcg)).is_empty());
        ours.write(None, None, |piece| stream.write_all(piece)).unwrap();
        let vendor = read(&mut &stream[..], "q35").unwrap().0.unwrap().vendor;
        ours.require_vendor(vendor.as_deref()).unwrap();
        let refusal = on(Some("Another".into())).require_vendor(vendor.as_deref()).unwrap_err();
        assert!(refusal.contains("this host has one of Another"), "{refusal}");
    }
}
