//! A copy that loads the stream of libvirt's QEMU, until it gets the right to run.

use std::io::{self, Error, Read, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock, Weak};
use std::time::SystemTime;

use rustix::net::sockopt::set_socket_send_buffer_size;
use serde_json::json;
use stillpoint_machine::Result;
use stillpoint_machine::takeover::TheirQemu;
use stillpoint_priority::Role;
use stillpoint_runstate::Authority;
use stillpoint_supervisor::server::{cannot, out_of_place, thread};

use super::battery::{self, Clock};
use super::mend::Pair;
use crate::board::Shared;
use crate::definition::uncached::Uncached;
use crate::files::drive::Drive;
use crate::migration::incoming::{prepare_for, restart};
use crate::network::tap;
use crate::process::blocks;
use crate::stream::outgoing::{DEEP_BYTES, RELAY_BYTES};
use crate::stream::records::{Record, Records, Unread};

pub struct Import {
    /// The guest's, once this copy may run it.
    pub authority: Authority,
    taps: Vec<Weak<OwnedFd>>,
    /// From the start of the stream on.
    memory: OnceLock<Pair>,
    is_mended: AtomicBool,
}

impl Import {
    pub fn new(authority: Authority, taps: &[Arc<OwnedFd>]) -> Self {
        let taps = taps.iter().map(Arc::downgrade).collect();
        Self { authority, taps, memory: OnceLock::new(), is_mended: false.into() }
    }

    pub fn has_stream(&self) -> bool {
        self.memory.get().is_some()
    }

    pub fn is_mended(&self) -> bool {
        self.is_mended.load(SeqCst)
    }

    /// Our QEMU loads from `inlet`.
    pub fn receive(
        &self,
        shared: &Arc<Shared>,
        theirs: &TheirQemu,
        stream: UnixStream,
        inlet: UnixStream,
    ) -> Result<()> {
        let files = shared.files.lock().clone();
        let inlet = match files.take_uncached(uncached_of(theirs, &files.drives)) {
            true => restart(shared, files.boot).map_err(cannot("start another QEMU"))?,
            false => inlet,
        };
        let own = shared.errands.run(|qmp| {
            // More would draw the guest's frames to this tap while libvirt's copy may run on. With
            // none, QEMU frees a virtio card's timer, and crashes at the card's next reset.
            qmp.call("migrate-set-parameters", json!({"announce-rounds": 1}))?;
            blocks::list(qmp)
        });
        let pair = own.and_then(|own| Pair::new(shared.ram.read().clone(), &own, theirs));
        let pair = pair.map_err(cannot("take the memory of libvirt's QEMU"))?;
        let shared = shared.clone();
        let carry = move || {
            Role::Bulk.assume();
            if let Err(cause) = relay(&shared, &stream, &inlet) {
                shared.post(|board| _ = board.loaded.get_or_insert(Err(cause.to_string())));
            }
            let _ = inlet.shutdown(Shutdown::Write);
        };
        thread("relay").spawn(carry).map_err(cannot("start a thread"))?;
        self.memory.set(pair).or(Err(out_of_place()))
    }

    /// Only once the stream is loaded, and their process frozen.
    pub fn mend(&self, shared: &Shared) -> Result<u64> {
        // What a client sends again meanwhile then waits in our tap, and is not lost in theirs.
        self.taps.iter().filter_map(Weak::upgrade).for_each(|tap| _ = tap::unmute(tap));
        shared.announce();
        let mended = self.memory.get().ok_or_else(out_of_place)?.mend()?;
        self.is_mended.store(true, SeqCst);
        Ok(mended)
    }
}

/// An image that cannot be told from ours may be any of them.
fn uncached_of(theirs: &TheirQemu, drives: &[Drive]) -> Uncached {
    let inode = |found: io::Result<std::fs::Metadata>| found.ok().map(|it| (it.dev(), it.ino()));
    let drive_at = |path: &String| {
        let wanted = inode(std::fs::metadata(path))?;
        drives.iter().find(|it| inode(it.file.metadata()) == Some(wanted)).map(|it| &it.node)
    };
    let nodes: Option<Vec<_>> =
        theirs.uncached.as_ref().and_then(|it| it.iter().map(drive_at).collect());
    Uncached::guess(drives, |drive| nodes.as_ref().is_none_or(|it| it.contains(&&drive.node)))
}

/// Memory passes as it comes, and the devices once all have come. If our QEMU takes no more, it
/// says why by itself.
fn relay(shared: &Shared, mut theirs: &UnixStream, mut ours: &UnixStream) -> io::Result<()> {
    // The system's limit only makes it slower.
    let _ = set_socket_send_buffer_size(ours, DEEP_BYTES);
    let unknown = || Error::other("the stream of libvirt's QEMU has an unknown form");
    let (mut records, mut buffer, mut held) = (Records::default(), vec![0; RELAY_BYTES], 0);
    let mut has_ram_ended = false;
    while !has_ram_ended {
        held += match theirs.read(&mut buffer[held..]) {
            Ok(0) => return Err(Error::other("libvirt's QEMU has given up its stream")),
            Err(cause) if cause.kind() == io::ErrorKind::Interrupted => 0,
            read => read?,
        };
        let mut rest = &buffer[..held];
        while !has_ram_ended {
            match records.take(&mut rest) {
                Ok(record) => has_ram_ended = matches!(record, Record::Last),
                Err(Unread::CutShort) => break,
                Err(Unread::Unknown) => return Err(unknown()),
            }
        }
        let whole = held - rest.len();
        if ours.write_all(&buffer[..whole]).is_err() {
            return Ok(());
        }
        buffer.copy_within(whole..held, 0);
        held -= whole;
    }
    Role::Control.assume();
    buffer.truncate(held);
    let longest = shared.files.lock().longest_state();
    theirs.take(longest).read_to_end(&mut buffer)?;
    battery::follow(Clock::Vms, &mut buffer, SystemTime::now()).ok_or_else(unknown)?;
    prepare_for(shared, &mut buffer)?;
    // Our QEMU does not read the description at the end.
    let _ = ours.write_all(&buffer);
    Ok(())
}
