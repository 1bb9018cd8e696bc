//! Gives QEMU a stream to load: a move's, or a file's.

use std::fs::File;
use std::hash::Hasher;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_machine::snapshot::{Header, Reader};
use stillpoint_machine::{MachineError, PAGE_BYTES, Result};
use stillpoint_priority::Role;
use stillpoint_supervisor::server::{cannot, thread};
use twox_hash::XxHash3_64;

use super::disks::receiver::Receiver;
use crate::board::{Inlets, Landing, Restart, Shared};
use crate::definition::own_files::BootFiles;
use crate::definition::uncached::Uncached;
use crate::process::blocks::{self, AllMemory, Block};
use crate::stream::feeder::Feeder;
use crate::stream::outgoing::{DEEP_BYTES, RELAY_BYTES};
use crate::stream::preface::{self, Preface};
use crate::stream::{device_state, loading};

/// An incoming copy serves no commands meanwhile.
pub const LOADS_WITHIN: Duration = Duration::from_secs(60);

/// How many bytes have come, and their digest.
pub type Fed = Arc<Mutex<(u64, XxHash3_64)>>;

/// Counts first, so that whatever QEMU has loaded has been counted.
struct Counted(Receiver, Fed);

impl Read for Counted {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.0.read(buffer)?;
        let (count, digest) = &mut *self.1.lock();
        *count += length as u64;
        digest.write(&buffer[..length]);
        Ok(length)
    }
}

/// Takes in the daemon's side stream, until that hangs up or the devices come.
pub fn relay(shared: Arc<Shared>, pipe: OwnedFd, mut qemu: UnixStream, fed: Fed) -> io::Result<()> {
    let carry = move || -> io::Result<()> {
        Role::Bulk.assume();
        let explain = |cause: &io::Error| refuse(&shared, cause);
        // The daemon asks why as soon as this is closed.
        let pipe = UnixStream::from(pipe);
        let receiver = Receiver::open(&shared, pipe.try_clone()?).inspect_err(explain)?;
        let mut daemon = BufReader::with_capacity(RELAY_BYTES, Counted(receiver, fed));
        let sources = take_up_files(&shared, &mut daemon, &mut qemu).inspect_err(explain)?;
        let _ = rustix::net::sockopt::set_socket_send_buffer_size(&qemu, DEEP_BYTES);
        let ram = shared.ram.read().clone();
        let mut open = || {
            let own = shared.errands.run(blocks::list)?;
            shared.intake.open(AllMemory::new(&ram, &own, &sources)?)?;
            daemon.get_mut().0.start_landing(&shared)?;
            let machine_type = shared.files.lock().machine_type.clone();
            qemu.write_all(&device_state::beginning(&machine_type, &sources))?;
            io::Result::Ok(Inlets { qemu: qemu.try_clone()?, side_stream: Some(pipe.try_clone()?) })
        };
        let inlets = open().inspect_err(explain)?;
        shared.post(|board| (board.inlets, board.sources_blocks) = (Some(inlets), sources));
        take_disks(daemon.into_inner().0, &pipe)
    };
    thread("relay").spawn(carry).map(drop)
}

/// The same for what a guest has written to its local disks since a seal that was taken back.
pub fn relay_again(
    shared: Arc<Shared>,
    pipe: OwnedFd,
    qemu: UnixStream,
    landing: Landing,
) -> io::Result<()> {
    let carry = move || -> io::Result<()> {
        Role::Bulk.assume();
        let pipe = UnixStream::from(pipe);
        let open = || {
            let mut receiver = Receiver::resume(pipe.try_clone()?, landing);
            receiver.start_landing(&shared)?;
            io::Result::Ok((receiver, Inlets { qemu, side_stream: Some(pipe.try_clone()?) }))
        };
        let (receiver, inlets) = open().inspect_err(|cause| refuse(&shared, cause))?;
        shared.post(|board| board.inlets = Some(inlets));
        take_disks(receiver, &pipe)
    };
    thread("relay").spawn(carry).map(drop)
}

fn refuse(shared: &Shared, cause: &io::Error) {
    shared.post(|board| _ = board.loaded.get_or_insert(Err(cause.to_string())));
    shared.intake.shut();
}

/// Only disks follow the preface, and a failure of theirs says why by itself.
fn take_disks(mut receiver: Receiver, pipe: &UnixStream) -> io::Result<()> {
    let ended = receiver.read(&mut [0]).map(|length| length == 0);
    let _ = pipe.shutdown(Shutdown::Both);
    if ended? { receiver.end() } else { Ok(()) }
}

/// Ends the side stream, all of which has come by the seal, and has QEMU load the `devices`.
pub fn load_devices(
    shared: &Shared,
    Inlets { mut qemu, side_stream }: Inlets,
    mut devices: Vec<u8>,
) {
    shared.intake.shut();
    let _ = side_stream.map(|it| it.shutdown(Shutdown::Read));
    if let Err(cause) = prepare_for(shared, &mut devices) {
        return refuse(shared, &cause);
    }
    // Emulated devices write nothing as they load, and need not wait for the sum.
    if shared.compares_memory && !shared.ram.read().is_emulated {
        shared.sum_early();
    }
    // If QEMU takes no more, it says why by itself.
    let _ = qemu.set_write_timeout(Some(LOADS_WITHIN)).and_then(|()| qemu.write_all(&devices));
    let _ = qemu.shutdown(Shutdown::Write);
}

/// For another thread than the runner's, before QEMU gets the `devices`.
pub fn prepare_for(shared: &Shared, devices: &mut [u8]) -> io::Result<()> {
    let Some(errand) = loading::prepare(devices).map_err(io::Error::other)? else { return Ok(()) };
    let done = shared.errands.post(errand).recv_timeout(LOADS_WITHIN);
    done.map_err(|_| io::Error::other("QEMU does not answer"))
}

/// Replaces a QEMU that has loaded nothing, or is of no use. Returns the next one's inlet.
pub fn restart(shared: &Shared, boot: BootFiles) -> io::Result<UnixStream> {
    let (inlet, restarted) = mpsc::channel();
    shared.board.lock().restart = Some(Restart { boot, inlet });
    shared.signals.runner_bell.ring();
    restarted.recv().map_err(io::Error::other)
}

/// Returns the source's blocks of memory.
fn take_up_files(
    shared: &Shared,
    daemon: &mut impl Read,
    qemu: &mut UnixStream,
) -> io::Result<Vec<Block>> {
    let ours = shared.files.lock().clone();
    let (preface, _) = preface::read(daemon, &ours.machine_type)?;
    let Some(Preface { editions, boot, vendor, blocks: Some(blocks), uncached, .. }) = preface
    else {
        return Err(io::Error::other("the stream does not name the VM's blocks of memory"));
    };
    ours.editions.require(&editions).map_err(io::Error::other)?;
    ours.require_vendor(vendor.as_deref()).map_err(io::Error::other)?;
    shared.board.lock().knows_editions = true;
    let boot = boot.unwrap_or_else(|| ours.boot.clone());
    let has_uncached = ours.take_uncached(Uncached::from_told(uncached, &ours.drives));
    if has_uncached || !ours.luggage.is_empty() || !ours.boots_alike(&boot)? {
        *qemu = restart(shared, boot)?;
    }
    Ok(blocks)
}

/// A snapshot file, as the stream that it keeps.
pub struct Snapshot {
    file: Reader<BufReader<File>>,
    /// Comes before the file's next page.
    unread: io::Cursor<Vec<u8>>,
    has_ended: bool,
}

impl Read for Snapshot {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.fill_buf()?.is_empty() && !self.has_ended {
            let mut page = [0; PAGE_BYTES];
            match self.file.next_page(&mut page)? {
                Some(_) => self.unread = io::Cursor::new(page.into()),
                None => self.has_ended = true,
            }
        }
        self.unread.read(buffer)
    }
}

impl Snapshot {
    pub fn open(path: &str) -> Result<Self> {
        let file = File::open(path).map(BufReader::new).and_then(Reader::open);
        Ok(Self { file: file.map_err(unreadable)?, unread: Default::default(), has_ended: false })
    }

    pub fn header(&self) -> &Header {
        self.file.header()
    }

    pub fn take_preface(&mut self, machine_type: &str) -> Result<Option<Preface>> {
        let (preface, mut start) = preface::read(self, machine_type).map_err(unreadable)?;
        start.extend(self.unread.fill_buf().map_err(unreadable)?);
        self.unread = io::Cursor::new(start);
        Ok(preface)
    }

    /// Reads the file to its end, which verifies it. Returns the devices, which QEMU has yet to get.
    /// If that takes no more, it says why by itself.
    pub fn replay(mut self, qemu: Option<(&UnixStream, &Shared)>) -> Result<Vec<u8>> {
        let feeder = qemu.map(|(qemu, shared)| Feeder::new(qemu, || shared.sum_early()));
        let mut writer = feeder.map(|feeder| BufWriter::with_capacity(RELAY_BYTES, feeder));
        let mut page = [0; PAGE_BYTES];
        while let length @ 1.. = self.read(&mut page).map_err(unreadable)? {
            writer.take_if(|writer| writer.write_all(&page[..length]).is_err());
        }
        let feeder = writer.and_then(|writer| writer.into_inner().ok());
        Ok(feeder.map(Feeder::into_devices).unwrap_or_default())
    }
}

fn unreadable(cause: io::Error) -> MachineError {
    match cause.kind() {
        io::ErrorKind::InvalidData => MachineError::Invalid(cause.to_string()),
        _ => cannot("read the snapshot")(cause),
    }
}
