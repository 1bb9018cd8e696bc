//! Gives a boot the time of day.
//!
//! The battery clock stands while the vCPUs do, so that no alarm rings under a hold. QEMU has no
//! command to set it, so it is set through its ports, as a guest would.

use std::io;

use jiff::Timestamp;
use jiff::tz::Offset;
use serde_json::json;

use crate::process::qmp::Qmp;

/// Every time zone is a multiple of the first, and within the second.
const ZONE_STEP_S: i64 = 15 * 60;
const FARTHEST_ZONE_S: i64 = 14 * 3600;
/// How far off a guest that knows the time may set its clock.
const SLACK_S: i64 = 5;

const CONTROL: u8 = 0x0b;
const SHUTDOWN_STATUS: u8 = 0x0f;
const HOURS_24: u8 = 0x02;
const BEING_SET: u8 = 0x80;

/// The time zone of a guest that has set its clock so far ahead of the host's, if that is one.
pub fn zone_of(ahead_s: i64) -> Option<i32> {
    let shifted = ahead_s.checked_add(SLACK_S)?;
    let beyond = shifted.rem_euclid(ZONE_STEP_S);
    let zone_s = shifted.checked_sub(beyond)?;
    (beyond <= 2 * SLACK_S && zone_s.abs() <= FARTHEST_ZONE_S).then_some(zone_s as i32)
}

/// Only before a boot, since it also changes the clock's mode and its address port.
pub fn set(qmp: &mut Qmp, zone_s: i32) -> io::Result<()> {
    write(qmp, &writes_for(Timestamp::now(), zone_s))
}

/// QEMU keeps this through a reset, and UEFI would then wake the old system.
pub fn forget_sleep(qmp: &mut Qmp) -> io::Result<()> {
    write(qmp, &[(SHUTDOWN_STATUS, 0)])
}

fn write(qmp: &mut Qmp, registers: &[(u8, u8)]) -> io::Result<()> {
    for (register, value) in registers {
        for line in [format!("o /b 0x70 {register:#x}"), format!("o /b 0x71 {value:#x}")] {
            qmp.call("human-monitor-command", json!({"command-line": line}))?;
        }
    }
    Ok(())
}

fn writes_for(now: Timestamp, zone_s: i32) -> [(u8, u8); 10] {
    let time = Offset::from_seconds(zone_s).unwrap_or(Offset::UTC).to_datetime(now);
    let digits = |number: i8| (number as u8 / 10) << 4 | (number as u8 % 10);
    [
        (CONTROL, BEING_SET | HOURS_24),
        (0x00, digits(time.second())),
        (0x02, digits(time.minute())),
        (0x04, digits(time.hour())),
        (0x06, digits(time.weekday().to_sunday_one_offset())),
        (0x07, digits(time.day())),
        (0x08, digits(time.month())),
        (0x09, digits((time.year() % 100) as i8)),
        (0x32, digits((time.year() / 100) as i8)),
        (CONTROL, HOURS_24),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_is_kept_in_local_time_stays_so_and_one_that_lags_does_not() {
        assert_eq!([-1, 19_802, -28_801].map(zone_of), [Some(0), Some(19_800), Some(-28_800)]);
        assert_eq!([-20, -86_400, i64::MIN, i64::MAX].map(zone_of), [None; 4]);
        let writes = writes_for("2099-12-31T23:59:58Z".parse().unwrap(), 19_800);
        let expected = [0x82, 0x58, 0x29, 0x05, 0x06, 0x01, 0x01, 0x00, 0x21, 0x02];
        assert_eq!(writes.map(|(_, value)| value), expected);
    }
}
