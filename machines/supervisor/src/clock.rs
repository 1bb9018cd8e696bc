//! The machine's clocks.

use std::sync::LazyLock;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Names this machine's monotonic clock: two readings compare only under the same name. The host
/// name is part of it, because clones of one virtual machine share the kernel's boot id.
pub fn boot_id() -> &'static str {
    static ID: LazyLock<String> = LazyLock::new(|| {
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        format!("{}@{}", boot.trim(), rustix::system::uname().nodename().to_string_lossy())
    });
    &ID
}

pub fn nanos(time: Duration) -> u64 {
    time.as_nanos().try_into().unwrap_or(u64::MAX)
}

pub fn thread_cpu_ns() -> u64 {
    read(ClockId::ThreadCPUTime)
}

pub fn process_cpu_ns() -> u64 {
    read(ClockId::ProcessCPUTime)
}

fn read(clock: ClockId) -> u64 {
    clock_gettime(clock).try_into().map_or(0, nanos)
}
