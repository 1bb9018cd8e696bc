//! What a VM's stream says of its files, before QEMU's own bytes: the kernel and the initrd
//! themselves, and the editions of the disks that its memory goes with.
//!
//! ```text
//! QEMU's header
//! QEMU's command for a packaged stream, and its length: u32
//!     an end mark  length: u32  the index, with named fields  each boot file
//! the rest of QEMU's stream
//! ```
//!
//! A supervisor of release 0.3.0 gives all this to its QEMU, which reads the package only as far as
//! the end mark.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stillpoint_machine::encoding;

use crate::editions::{Edition, Editions, Writable};
use crate::files::sealed_copy;

const PACKAGE: [u8; 5] = [0x08, 0, 7, 0, 4];
const END_MARK: u8 = 0;
const LONGEST_INDEX: u32 = 1 << 20;
const PIECE_BYTES: usize = 256 << 10;

/// Sealed copies of the kernel and then the initrd, as far as the VM has them.
pub type BootFiles = Vec<Arc<File>>;

/// The files that this copy reads.
#[derive(Clone, Debug, Default)]
pub struct OwnFiles {
    pub machine_type: String,
    pub boot: BootFiles,
    /// Why QEMU could not start with those under their paths. It then has none.
    pub complaint: Option<String>,
    pub editions: Editions,
    pub writable: Writable,
    /// The stream is for a file with memory, which goes only with the writable disks as they are.
    pub names_writable: bool,
}

#[derive(Serialize, Deserialize)]
struct Index {
    editions: Vec<Edition>,
    boot_bytes: Vec<u64>,
    #[serde(default)]
    writable: Vec<Edition>,
}

/// The files of the copy that wrote a stream.
pub struct Preface {
    pub editions: Vec<Edition>,
    /// Empty unless it is a file that has memory beside such disks.
    pub writable: Vec<Edition>,
    pub boot: BootFiles,
}

/// How QEMU begins every stream.
pub fn header(machine_type: &str) -> Vec<u8> {
    let length = (machine_type.len() as u32).to_be_bytes();
    [b"QEVM\0\0\0\x03\x07", &length[..], machine_type.as_bytes()].concat()
}

impl OwnFiles {
    /// Its streams then have no preface.
    pub fn is_empty(&self) -> bool {
        self.boot.is_empty() && self.editions.is_empty() && !self.names_writable
    }

    /// Gives `put` the header and the preface in pieces, each with how many bytes follow it.
    pub fn write(&self, mut put: impl FnMut(&[u8], u64) -> io::Result<()>) -> io::Result<()> {
        let sizes = self.boot.iter().map(|file| Ok(file.metadata()?.len()));
        let boot_bytes: Vec<u64> = sizes.collect::<io::Result<_>>()?;
        let mut left: u64 = boot_bytes.iter().sum();
        let writable = if self.names_writable { self.writable.editions()? } else { Vec::new() };
        let index =
            encoding::encode(&Index { editions: self.editions.now(), boot_bytes, writable });
        let index = [&[END_MARK][..], &(index.len() as u32).to_be_bytes(), &index].concat();
        let length = (index.len() as u32 + left as u32).to_be_bytes();
        put(&[&header(&self.machine_type), &PACKAGE[..], &length, &index].concat(), left)?;
        let mut buffer = vec![0; PIECE_BYTES];
        for file in &self.boot {
            let mut at = 0;
            while let length @ 1.. = file.read_at(&mut buffer, at)? {
                (at, left) = (at + length as u64, left - length as u64);
                put(&buffer[..length], left)?;
            }
        }
        Ok(())
    }

    pub fn boots_alike(&self, other: &BootFiles) -> io::Result<bool> {
        let (mut our_piece, mut their_piece) = (vec![0; PIECE_BYTES], vec![0; PIECE_BYTES]);
        for (ours, theirs) in self.boot.iter().zip(other) {
            let bytes = ours.metadata()?.len();
            if theirs.metadata()?.len() != bytes {
                return Ok(false);
            }
            for at in (0..bytes).step_by(PIECE_BYTES) {
                let length = PIECE_BYTES.min((bytes - at) as usize);
                ours.read_exact_at(&mut our_piece[..length], at)?;
                theirs.read_exact_at(&mut their_piece[..length], at)?;
                if our_piece[..length] != their_piece[..length] {
                    return Ok(false);
                }
            }
        }
        Ok(self.boot.len() == other.len())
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
    let Index { editions, boot_bytes, writable } =
        encoding::decode(&index).map_err(|_| damaged())?;
    if boot_bytes.len() > 2 {
        return Err(damaged());
    }
    let mut boot = Vec::new();
    for bytes in boot_bytes {
        let copy = sealed_copy(package.take(bytes))?;
        boot.push((copy.metadata()?.len() == bytes).then_some(copy.into()).ok_or_else(damaged)?);
    }
    // A later release may add to it.
    io::copy(package, &mut io::sink())?;
    Ok((Some(Preface { editions, writable, boot }), header))
}

fn number(stream: &mut impl Read) -> io::Result<u32> {
    let mut bytes = [0; 4];
    stream.read_exact(&mut bytes).map(|()| u32::from_be_bytes(bytes))
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;

    use serde_json::json;
    use stillpoint_api::Vm;
    use stillpoint_machine::Shape;

    use super::*;
    use crate::definition::{Arrival, Policy};
    use crate::qmp::Qmp;
    use crate::{launch, probe};

    fn files(contents: [&[u8]; 2]) -> OwnFiles {
        let boot = contents.map(|content| sealed_copy(content).unwrap().into()).into();
        OwnFiles { machine_type: "q35".into(), boot, ..OwnFiles::default() }
    }

    #[test]
    fn qemu_gets_its_own_stream_whether_or_not_that_had_a_preface() {
        let (ours, mut prefaced) = (files([&[7; 300_000], b"initrd"]), Vec::new());
        ours.write(|piece, _| prefaced.write_all(piece)).unwrap();
        let (rest, cut) = (b"\x08\0\x01\0\0 and so on", prefaced.len() - 1);
        prefaced.extend(rest);
        let plain = [&header("q35")[..], rest].concat();
        for (mut stream, has_files) in [(&prefaced[..], true), (&plain, false)] {
            let (preface, start) = read(&mut stream, "q35").unwrap();
            assert_eq!([&start, stream].concat(), plain);
            assert_eq!(preface.is_some(), has_files);
            let Some(Preface { boot, .. }) = preface else { continue };
            assert!(ours.boots_alike(&boot).unwrap());
            assert!(!files([&[7; 300_000], b"initrD"]).boots_alike(&boot).unwrap());
        }
        assert!(read(&mut &prefaced[..cut], "q35").is_err());
    }

    /// A supervisor of release 0.3.0 does not take it out.
    #[test]
    fn qemu_skips_a_preface() {
        let folder = tempfile::tempdir().unwrap();
        let program = probe::locate(probe::PROGRAM.as_ref());
        let policy = Policy { program, folders: vec![folder.path().into()], ..Policy::default() };
        let offer = probe::offer(&policy);
        if let Some(cause) = offer.unusable {
            return probe::leave_out("a preface", &cause);
        }
        let disk = folder.path().join("disk");
        File::create(&disk).unwrap().set_len(1 << 20).unwrap();
        let vm = serde_json::from_value::<Vm>(json!({"disks": [{"path": disk}]})).unwrap();
        let vm = vm.completed(1, &offer);
        let (id, machine) = (format!("{:032x}", 1).parse().unwrap(), Some(vm.describe()));
        let shape = Shape { id, name: "g".into(), vcpus: 1, memory_bytes: 32 << 20, machine };
        let settings = json!(policy).to_string();
        let mut qemu = launch::start(&shape, &settings, Arrival::Alone, None, true).unwrap();
        let mut qmp = Qmp::greet(qemu.monitor.try_clone().unwrap()).unwrap();
        let (mut ours, theirs) = UnixStream::pair().unwrap();
        let uri = qmp.hand(theirs).unwrap();
        qmp.call("migrate-incoming", json!({"uri": uri})).unwrap();

        let machine_type = vm.machine_type.unwrap();
        let files = OwnFiles { machine_type, ..files([&[7; 300_000], b"initrd"]) };
        files.write(|piece, _| ours.write_all(piece)).unwrap();
        ours.write_all(&[END_MARK]).unwrap();
        // A QEMU that cannot load its stream ends.
        while qmp.call("query-migrate", json!({})).unwrap()["status"] != "completed" {}
        qemu.child.kill().and_then(|()| qemu.child.wait()).unwrap();
    }
}
