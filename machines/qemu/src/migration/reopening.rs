//! Lets an incoming copy take pages again after its QEMU has loaded a state that came too late.
//!
//! QEMU cannot forget that state, since the next leaves out all that has its default. So the pages
//! pass to a fresh one. Local disks were flushed before the copy was verified, and stay as they are.

use std::io::{self, Write};
use std::os::unix::net::UnixStream;

use stillpoint_machine::{LANE_PAGES, PAGE_BYTES, PageNumber, Result};
use stillpoint_runstate::{Refusal, Tenure};
use stillpoint_supervisor::server::cannot;

use super::incoming::restart;
use crate::board::{Inlets, Shared};
use crate::process::blocks::{self, AllMemory, Block};
use crate::stream::device_state;

/// Returns the pages that the load had changed, and which are gone.
pub fn reopen(shared: &Shared) -> Result<Vec<PageNumber>> {
    let is_incoming = shared.control.with(|it| matches!(it.state().tenure, Tenure::Incoming(_)));
    if !is_incoming {
        return Err(Refusal::WrongAttempt.into());
    }
    let sources = shared.board.lock().sources_blocks.clone();
    let kept = shared.intake.take_out().map_err(cannot("keep the VM's memory"))?;
    let qemu = start_afresh(shared, &sources).map_err(cannot("start another QEMU"))?;
    let contents = kept.contents.chunks(LANE_PAGES * PAGE_BYTES);
    for (pages, bytes) in kept.pages.chunks(LANE_PAGES).zip(contents) {
        shared.intake.write(pages, &[], bytes)?;
    }
    shared.post(|board| match board.landed.take_if(|it| it.is_ok()) {
        Some(Ok(landing)) => board.reopened = Some((qemu, landing)),
        _ => board.inlets = Some(Inlets { qemu, side_stream: None }),
    });
    Ok(kept.changed)
}

fn start_afresh(shared: &Shared, sources: &[Block]) -> io::Result<UnixStream> {
    let files = shared.files.lock().clone();
    shared.post(|board| {
        (board.loaded, board.early_sum, board.unguarded) = (None, None, None);
        board.lacks_disks = false;
    });
    let mut qemu = restart(shared, files.boot)?;
    let (ram, own) = (shared.ram.read().clone(), shared.errands.run(blocks::list)?);
    shared.intake.open(AllMemory::new(&ram, &own, sources)?)?;
    qemu.write_all(&device_state::beginning(&files.machine_type, sources))?;
    Ok(qemu)
}
