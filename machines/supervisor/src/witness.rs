//! The vCPUs' own record of when they ran, for a checker that does not trust the engine.
//!
//! Each guest process maps one file, `DIR/GUEST_ID/GENERATION.PID.TIME`, so the record survives
//! `kill -9`. vCPUs write it from inside the gate: keep `DIR` on a tmpfs, or a pause may wait for
//! the disk. The file is an array of native 8-byte words:
//!
//! ```text
//! magic and version, header length, stretches begun, header in postcard    HEADER_WORDS
//! for each vCPU: steps before, first time, steps after, last time          VCPU_WORDS each
//! a ring of stretches: first time, last time                               2 * STRETCHES
//! ```

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stillpoint_handoff::GuestId;
use stillpoint_runstate::Epoch;

use crate::Badge;
use crate::clock::boot_id;
use crate::protocol::monotonic_ns;
use crate::words::Words;

const MAGIC: u64 = u64::from_le_bytes(*b"STLPWIT1");
const HEADER_LENGTH: usize = 1;
const BEGUN: usize = 2;
const HEADER_TEXT: usize = 3;
const HEADER_WORDS: usize = 64;
/// A cache line, of which half is used.
const VCPU_WORDS: usize = 8;
const STRETCHES: usize = 2048;
/// A reader skips the oldest stretches of a full ring, which a live guest may be overwriting.
const TRUSTED_STRETCHES: u64 = 1920;

/// What one copy of a guest did. Times are on [`monotonic_ns`], and compare only under one
/// `boot_id`. A reset counts as a step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub guest: GuestId,
    pub host: String,
    pub pid: u32,
    /// How many moves the guest would have made if this copy took over.
    pub generation: u64,
    pub boot_id: String,
    /// Absent for a vCPU that never stepped in this copy.
    pub vcpus: Vec<Option<VcpuWitness>>,
    /// The latest stretches of execution, oldest first; 1,920 at most. Every step since the first
    /// of them lies in one, and none may overlap a hold.
    pub stretches: Vec<Stretch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VcpuWitness {
    /// Its count before its first step here. The last copy in which it stepped must end on this.
    pub steps_before: u64,
    /// Its count after its last step here.
    pub steps_after: u64,
    pub first_ns: u64,
    pub last_ns: u64,
}

/// From just before a step to just after the same or a later one, with no change of epoch between.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    pub first_ns: u64,
    pub last_ns: u64,
}

fn ring_start(vcpus: usize) -> usize {
    HEADER_WORDS + vcpus * VCPU_WORDS
}

fn slot_of(stretch: u64) -> usize {
    2 * (stretch % STRETCHES as u64) as usize
}

impl Witness {
    /// Every copy of every guest that has used `dir`.
    pub fn read_all(dir: &Path) -> io::Result<Vec<Self>> {
        let mut all = Vec::new();
        for guest in fs::read_dir(dir)? {
            all.extend(Self::read_folder(&guest?.path())?);
        }
        Ok(all)
    }

    /// Every copy of one guest, by generation. Live ones can be read too.
    pub fn read_guest(dir: &Path, guest: GuestId) -> io::Result<Vec<Self>> {
        Self::read_folder(&dir.join(guest.to_string()))
    }

    fn read_folder(folder: &Path) -> io::Result<Vec<Self>> {
        let mut copies = Vec::new();
        for file in fs::read_dir(folder)? {
            let path = file?.path();
            let bytes = fs::read(&path)?;
            // The magic is written last. A process that has not got that far has not run.
            if bytes.iter().take(8).any(|byte| *byte != 0) {
                copies.push(Self::parse(&bytes).ok_or_else(|| {
                    let cause = format!("{} is not a witness file of version 1", path.display());
                    io::Error::new(io::ErrorKind::InvalidData, cause)
                })?);
            }
        }
        copies.sort_by_key(|copy| copy.generation);
        Ok(copies)
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        let words: Vec<u64> = bytes.as_chunks().0.iter().map(|w| u64::from_ne_bytes(*w)).collect();
        let header = words.get(..HEADER_WORDS).filter(|header| header[0] == MAGIC)?;
        let text = bytes[HEADER_TEXT * 8..].get(..header[HEADER_LENGTH] as usize)?;
        let mut witness: Self = postcard::from_bytes(text).ok()?;
        let (front, ring) = words.split_at_checked(ring_start(witness.vcpus.len()))?;
        let ring = ring.get(..2 * STRETCHES)?;
        for (vcpu, words) in witness.vcpus.iter_mut().zip(front[HEADER_WORDS..].chunks(VCPU_WORDS))
        {
            let &[steps_before, first_ns, steps_after, last_ns, ..] = words else { return None };
            *vcpu = Some(VcpuWitness { steps_before, steps_after, first_ns, last_ns })
                .filter(|_| first_ns != 0 && steps_after != 0 && last_ns != 0);
        }
        witness.stretches = (header[BEGUN].saturating_sub(TRUSTED_STRETCHES)..header[BEGUN])
            .map(slot_of)
            .map(|slot| Stretch { first_ns: ring[slot], last_ns: ring[slot + 1] })
            .collect();
        Some(witness)
    }

    /// From this copy's first step to its last, if it took any.
    pub fn span(&self) -> Option<Stretch> {
        let stepped = || self.vcpus.iter().flatten();
        Some(Stretch {
            first_ns: stepped().map(|vcpu| vcpu.first_ns).min()?,
            last_ns: stepped().map(|vcpu| vcpu.last_ns).max()?,
        })
    }
}

/// The writing side of one file.
pub struct Recorder {
    words: Words,
    ring_start: usize,
    /// Passes from this epoch on begin a new stretch.
    next_epoch: AtomicU64,
    beginning: Mutex<()>,
}

impl Recorder {
    pub fn create(dir: &Path, badge: &Badge, generation: u64) -> io::Result<Self> {
        let (pid, vcpus) = (std::process::id(), usize::from(badge.shape.vcpus));
        let blank = Witness {
            guest: badge.shape.id,
            host: badge.host.clone(),
            pid,
            generation,
            boot_id: boot_id().into(),
            vcpus: vec![None; vcpus],
            stretches: Vec::new(),
        };
        // Every byte is written now, so that a full disk cannot fault a vCPU later.
        let count = ring_start(vcpus) + 2 * STRETCHES;
        let mut bytes = vec![0; count * 8];
        let header = postcard::to_slice(&blank, &mut bytes[HEADER_TEXT * 8..HEADER_WORDS * 8]);
        let header_length = header.map_err(io::Error::other)?.len();
        let folder = dir.join(badge.shape.id.to_string());
        fs::create_dir_all(&folder)?;
        let file = File::create_new(folder.join(format!("{generation}.{pid}.{}", monotonic_ns())))?;
        file.write_all_at(&bytes, 0)?;
        let words = Words::shared(&file, count)?;
        words[HEADER_LENGTH].store(header_length as u64, Relaxed);
        words[0].store(MAGIC, Release);
        let (next_epoch, beginning) = Default::default();
        Ok(Self { words, ring_start: ring_start(vcpus), next_epoch, beginning })
    }

    /// Notes a burst of steps. The vCPU still has the pass that it got at `epoch`.
    pub fn record(&self, vcpu: usize, epoch: Epoch, burst: VcpuWitness) {
        let own = &self.words[HEADER_WORDS + vcpu * VCPU_WORDS..];
        if own[1].load(Relaxed) == 0 {
            own[0].store(burst.steps_before, Relaxed);
            own[1].store(burst.first_ns, Release);
        }
        own[2].store(burst.steps_after, Relaxed);
        own[3].store(burst.last_ns, Release);

        let stretch = |index| &self.words[self.ring_start + slot_of(index)..];
        if epoch >= self.next_epoch.load(Acquire) {
            let _alone = self.beginning.lock();
            if epoch >= self.next_epoch.load(Acquire) {
                let begun = self.words[BEGUN].load(Relaxed);
                stretch(begun)[0].store(burst.first_ns, Relaxed);
                stretch(begun)[1].store(burst.last_ns, Relaxed);
                self.words[BEGUN].store(begun + 1, Release);
                self.next_epoch.store(epoch + 1, Release);
            }
        }
        let latest = stretch(self.words[BEGUN].load(Acquire) - 1);
        latest[0].fetch_min(burst.first_ns, Relaxed);
        latest[1].fetch_max(burst.last_ns, Relaxed);
    }
}
