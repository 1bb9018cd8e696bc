//! Moves a VM's local disks and the bases of its clones, within its side stream.
//!
//! The source's supervisor learns from QEMU's dirty bitmaps what it owes, and reads that from a local
//! export. The destination's writes it into an export of its own QEMU. NBD never crosses the network,
//! and no write of the guest's waits for the link.
//!
//! ```text
//! source                                          destination
//!   Idle ─────────────────────────────────────►
//!        ◄──────────────────────────────────────── a receipt: which files it has
//!   Manifest, missing bases, the preface ─────►    sizes its files, starts a QEMU on them
//!   extents ──────────────────────────────────►    a receipt for each Flush
//!   extents, with memory on the lanes ────────►
//!   in each final pause: extents, Flush ──────►    after the seal: flushes, and compares digests
//!   if the seal is taken back: extents again ─►    into a fresh QEMU, on the same files
//! ```

pub mod exports;
mod frames;
mod lander;
mod line;
pub mod nbd;
mod pace;
pub mod receiver;
pub mod sender;
mod tracker;
