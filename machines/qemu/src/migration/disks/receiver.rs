//! The destination's side: takes the luggage out of a stream, and leaves memory.

use std::io::{self, BufRead, BufReader, Error, Read};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, mpsc};

use stillpoint_api::MAX_DISK_BYTES;
use stillpoint_machine::encoding::decode;
use stillpoint_priority::Role;
use stillpoint_supervisor::server::thread;

use super::frames::{Kind, Manifest, Note, called_off, read_head, take_extent};
use super::lander::{Load, land};
use crate::board::{Landing, Shared};
use crate::files::bases::{Base, Found};
use crate::files::drive::{Drive, Luggage, damaged};
use crate::files::image;

/// How many frames may wait for the disks, so that a slow write does not idle the link.
const WAITING_FRAMES: usize = 8;

/// Reads as the stream of a VM without luggage does.
pub struct Receiver {
    daemon: BufReader<UnixStream>,
    /// What is left of a frame of memory.
    memory_bytes: usize,
    /// Until the lander has it.
    landing: Landing,
    lander: Option<mpsc::SyncSender<Load>>,
    /// Frames that have been stored. New memory would cost a fault for each page.
    spares: Option<mpsc::Receiver<Vec<u8>>>,
}

impl Receiver {
    /// Returns once this host has files on which a QEMU can start.
    pub fn open(shared: &Shared, daemon: UnixStream) -> io::Result<Self> {
        let luggage = &shared.files.lock().luggage.clone();
        let mut receiver = Self::resume(daemon, Landing::default());
        match luggage.is_empty() {
            true => receiver.memory_bytes = usize::MAX,
            false => receiver.take_up(shared, luggage).map_err(refusal)?,
        }
        Ok(receiver)
    }

    /// For a stream that goes on between two frames.
    pub fn resume(daemon: UnixStream, landing: Landing) -> Self {
        Self {
            daemon: BufReader::new(daemon),
            memory_bytes: 0,
            landing,
            lander: None,
            spares: None,
        }
    }

    fn take_up(&mut self, shared: &Shared, luggage: &Luggage) -> io::Result<()> {
        let bases = Vec::from_iter(luggage.bases.values().cloned());
        let look_for = |base: Arc<Base>| base.look_for().map_err(|cause| base.blame(cause));
        let looks = bases.clone().into_iter().map(look_for);
        let found: Vec<_> = self.while_idle(|| looks.collect())?;
        shared.board.lock().receipt.bases = Some(found.iter().map(Found::holding).collect());

        let mut manifest = None;
        let Manifest { disk_bytes, goes_on, bases: sources } = loop {
            match self.frame()? {
                (Kind::BaseExtents, frame) => {
                    let (index, extents) = frame.split_first().ok_or_else(damaged)?;
                    let index = usize::from(*index);
                    let stored = store(found.get(index).ok_or_else(damaged)?, extents);
                    stored.map_err(|cause| bases[index].blame(cause))?;
                }
                frame => match note(frame)? {
                    Note::Idle => {}
                    Note::Manifest(sent) => manifest = Some(sent),
                    Note::BasesSent => break manifest.ok_or_else(damaged)?,
                    _ => return Err(damaged()),
                },
            }
        };
        if (disk_bytes.len(), sources.len()) != (luggage.disks.len(), bases.len()) {
            return Err(damaged());
        }
        self.landing.disk_bytes = disk_bytes.clone();
        let disks = Vec::from_iter(luggage.disks.iter().cloned().zip(disk_bytes));
        self.while_idle(move || {
            for ((base, found), sources) in bases.iter().zip(found).zip(sources) {
                base.accept(found, sources).map_err(|cause| base.blame(cause))?;
            }
            disks.iter().try_for_each(|(drive, bytes)| {
                prepare(drive, *bytes, goes_on).map_err(|cause| drive.blame(cause))
            })
        })?;
        shared.board.lock().receipt.has_files = true;
        Ok(())
    }

    /// Reads the source's signs of life during work that may be long, lest the stream seem to hang.
    fn while_idle<T: Send + 'static>(
        &mut self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let worker = thread("disks").spawn(work)?;
        while !worker.is_finished() {
            if !matches!(note(self.frame()?)?, Note::Idle) {
                return Err(damaged());
            }
        }
        worker.join().map_err(|_| called_off())?
    }

    /// Call it once QEMU has the files.
    pub fn start_landing(&mut self, shared: &Arc<Shared>) -> io::Result<()> {
        if self.landing.disk_bytes.is_empty() {
            return Ok(());
        }
        let (lander, loads) = mpsc::sync_channel(WAITING_FRAMES);
        let (shared, landing) = (shared.clone(), std::mem::take(&mut self.landing));
        let (stored, spares) = mpsc::channel();
        (self.lander, self.spares) = (Some(lander), Some(spares));
        let (until_exported, exported) = mpsc::channel();
        let run = move || {
            Role::Bulk.assume();
            let landed = land(&shared, landing, (&loads, &stored), until_exported)
                .map_err(|it| refusal(it).to_string());
            shared.post(|board| board.landed = Some(landed));
        };
        // A QEMU that has loaded its stream shares no disk, and that of a stopped VM is short.
        thread("disks").spawn(run).map(|_| _ = exported.recv())
    }

    /// The stream has ended between two frames. The seal says whether that was all.
    pub fn end(&mut self) -> io::Result<()> {
        self.lander.take().map_or(Ok(()), |it| it.send(Load::End(None)).map_err(|_| called_off()))
    }

    /// Leaves the bytes of memory unread.
    fn frame(&mut self) -> io::Result<(Kind, Vec<u8>)> {
        let (kind, length) = read_head(&mut self.daemon)?;
        if kind == Kind::Memory {
            self.memory_bytes = length;
            return Ok((kind, Vec::new()));
        }
        let spares = self.spares.as_ref().filter(|_| kind == Kind::Extents);
        let mut bytes = spares.and_then(|it| it.try_recv().ok()).unwrap_or_default();
        bytes.resize(length, 0);
        self.daemon.read_exact(&mut bytes).map(|()| (kind, bytes))
    }
}

/// QEMU flushes no image to which it has written nothing, so this makes the file durable.
fn prepare(drive: &Drive, bytes: u64, is_reused: bool) -> io::Result<()> {
    if !is_reused {
        image::empty(&drive.file, drive.disk.format, bytes, Base::nearest(&drive.bases))?;
    }
    drive.file.sync_all()
}

fn refusal(cause: Error) -> Error {
    Error::other(format!("the VM's disks cannot be stored: {cause}"))
}

fn note((kind, bytes): (Kind, Vec<u8>)) -> io::Result<Note> {
    decode(&bytes).ok().filter(|_| kind == Kind::Note).ok_or_else(damaged)
}

impl Read for Receiver {
    /// Each pass takes a frame.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.memory_bytes == 0 && !self.daemon.fill_buf()?.is_empty() {
            let load = match self.frame()? {
                (Kind::Memory, _) => continue,
                (Kind::Extents, frame) => Load::Extents(frame),
                frame => match note(frame)? {
                    Note::Idle => continue,
                    Note::Flush(number) => Load::Flush(number),
                    Note::End(digest) => Load::End(Some(digest)),
                    _ => return Err(damaged()),
                },
            };
            self.lander.as_ref().ok_or_else(damaged)?.send(load).map_err(|_| called_off())?;
        }
        let room = buffer.len().min(self.memory_bytes);
        let length = self.daemon.read(&mut buffer[..room])?;
        self.memory_bytes -= length;
        Ok(length)
    }
}

fn store(base: &Found, mut extents: &[u8]) -> io::Result<()> {
    let Found::Nothing(draft, _) = base else { return Err(damaged()) };
    while !extents.is_empty() {
        let (run, data) = take_extent(&mut extents, MAX_DISK_BYTES)?;
        draft.file.write_all_at(data, run.start)?;
    }
    Ok(())
}
