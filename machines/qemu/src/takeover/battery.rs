//! Carries the battery clock from one QEMU to the other.
//!
//! Its saved state has readings of the clock that drives it: the host's under libvirt, and the VM's
//! own here. So they are shifted in the stream, and the guest sees no more than time passing.

use std::time::{SystemTime, UNIX_EPOCH};

use crate::stream::records::FOOTER;

/// Each has a section's name, instance and version.
const BATTERY: &[u8] = b"\x0bmc146818rtc\0\0\0\0\0\0\0\x03";
const TIMERS: &[u8] = b"\x05timer\0\0\0\0\0\0\0\x02";
const SUBSECTION: u8 = 0x05;

/// Places in the first, and its length.
const LAST_UPDATE: usize = 213;
const READINGS: [usize; 3] = [165, LAST_UPDATE, 237];
const ALARMS: [usize; 2] = [157, 229];
const BATTERY_BYTES: usize = 245;
/// In the second.
const VMS_CLOCK: usize = 16;

const NOT_SET: i64 = -1;
/// No VM has run for 31 years, and no host is in the last century.
const HOSTS_CLOCK_FROM_NS: i64 = 1_000_000_000_000_000_000;

#[derive(Clone, Copy, PartialEq)]
pub enum Clock {
    Hosts,
    Vms,
}

/// Makes the clock in these `devices` follow another. None if they have an unknown form.
pub fn follow(clock: Clock, devices: &mut [u8], now: SystemTime) -> Option<()> {
    let vms = number(devices, body_of(TIMERS, devices)? + VMS_CLOCK)?;
    let battery = devices.split_at_mut(body_of(BATTERY, devices)?).1;
    battery.get(BATTERY_BYTES).filter(|next| [FOOTER, SUBSECTION].contains(next))?;
    let ahead = (now.duration_since(UNIX_EPOCH).ok()?.as_nanos() as i64).wrapping_sub(vms);
    let shift = match (number(battery, LAST_UPDATE)? >= HOSTS_CLOCK_FROM_NS, clock) {
        (true, Clock::Vms) => ahead.wrapping_neg(),
        (false, Clock::Hosts) => ahead,
        _ => 0,
    };
    for at in READINGS.into_iter().chain(ALARMS) {
        let shifted = match (number(battery, at)?, ALARMS.contains(&at)) {
            (NOT_SET, true) => NOT_SET,
            (due, true) => due.saturating_add(shift).max(0),
            (reading, false) => reading.wrapping_add(shift),
        };
        battery[at..at + 8].copy_from_slice(&shifted.to_be_bytes());
    }
    Some(())
}

fn body_of(section: &[u8], devices: &[u8]) -> Option<usize> {
    Some(devices.windows(section.len()).position(|it| it == section)? + section.len())
}

fn number(bytes: &[u8], at: usize) -> Option<i64> {
    bytes.get(at..)?.first_chunk().copied().map(i64::from_be_bytes)
}
