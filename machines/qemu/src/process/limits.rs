//! Refuses a VM that could reach a limit on its process's memory.
//!
//! Such a limit counts what is mapped, not what is used, and QEMU aborts if it cannot map a stack.
//! It maps those as its guest, a move or a backup needs them, so a VM that starts may not last.

use std::io::{Error, Result};

use rustix::process::{Resource, getrlimit};
use stillpoint_api::Vm;
use stillpoint_machine::Shape;

const MIB: u64 = 1 << 20;
/// QEMU's code, its translations, its heap and its buffers.
const OWN_BYTES: u64 = 1024 * MIB;
/// Its pool for disk requests, and those of a move. The vCPUs come on top.
const THREADS: u64 = 64 + 16;
/// A disk has a queue of 256 requests for each vCPU, and each has a stack.
const BYTES_A_QUEUE: u64 = 256 * MIB;
const CACHE_BYTES_AN_IMAGE: u64 = 64 * MIB;
/// The C library reserves it for a thread's heap, which only `ulimit -v` counts.
const ARENA_BYTES: u64 = 64 * MIB;

/// QEMU inherits this process's limits.
pub fn check(shape: &Shape, vm: &Vm) -> Result<()> {
    let stack_bytes = getrlimit(Resource::Stack).current.unwrap_or(0).max(8 * MIB);
    let (vcpus, images) = (u64::from(shape.vcpus), vm.drives().count() + vm.bases().count());
    let disks =
        vm.disks.len() as u64 * vcpus * BYTES_A_QUEUE + images as u64 * CACHE_BYTES_AN_IMAGE;
    let data = (shape.memory_bytes + shape.memory_bytes / 64 + OWN_BYTES + disks)
        .saturating_add(stack_bytes.saturating_mul(THREADS + vcpus));
    let all = data.saturating_add(ARENA_BYTES * (THREADS + vcpus));
    for (resource, needed, name) in [
        (Resource::Data, data, "`ulimit -d` (LimitDATA)"),
        (Resource::As, all, "`ulimit -v` (LimitAS)"),
    ] {
        if let Some(limit) = getrlimit(resource).current.filter(|limit| *limit < needed) {
            return Err(Error::other(format!(
                "the daemon's {name} is {}MiB, and QEMU may come to map {}MiB; lift that limit",
                limit / MIB,
                needed.div_ceil(MIB)
            )));
        }
    }
    Ok(())
}
