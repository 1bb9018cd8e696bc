//! The files of Stillpoint 0.1 and 0.2. They have no digests, and their header is postcard.

use std::io;

use stillpoint_handoff::GuestId;

use super::{Header, damaged};
use crate::{Saved, Shape};

/// Postcard goes by position, so this must never change.
type Stored = ((GuestId, String, u16, u64), u64, (Vec<u8>, u64));

pub fn decode(body: &[u8]) -> io::Result<Header> {
    let ((id, name, vcpus, memory_bytes), epoch, (bytes, checksum)): Stored =
        postcard::from_bytes(body).map_err(damaged)?;
    Ok(Header {
        shape: Shape { id, name, vcpus, memory_bytes, machine: None },
        epoch,
        saved: Saved { bytes, checksum },
        request_id: None,
        rescue: None,
    })
}
