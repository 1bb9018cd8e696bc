//! Whether systemd is about to stop the machine.

use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use stillpoint_api::HostProblem;
use stillpoint_os::read_if_present;

/// systemd-logind keeps it from `shutdown +5` until `shutdown -c`. It is in memory.
const SCHEDULE: &str = "/run/systemd/shutdown/scheduled";

/// The year 9999, the last that can be printed.
const LATEST: Duration = Duration::from_secs(253_402_300_799);

pub fn problem() -> Option<HostProblem> {
    let detail = match read_if_present(Path::new(SCHEDULE)) {
        Ok(schedule) => describe(&schedule?)?,
        Err(error) => format!("a shutdown may be due, for the schedule cannot be read: {error}"),
    };
    Some(HostProblem::new("shutdown_due", detail))
}

fn describe(schedule: &str) -> Option<String> {
    let value = |key: &str| schedule.lines().find_map(|line| line.strip_prefix(key));
    let mode = value("MODE=").unwrap_or("shutdown");
    // `shutdown -k` only warns the users.
    if mode.starts_with("dry-") {
        return None;
    }
    let time = value("USEC=").and_then(|micros| micros.parse().ok()).map(Duration::from_micros);
    let when = time.map_or(String::new(), |time| {
        format!(" for {}", humantime::format_rfc3339_seconds(UNIX_EPOCH + time.min(LATEST)))
    });
    Some(format!("a {mode} is scheduled{when}; `shutdown -c` on the machine calls it off"))
}

#[cfg(test)]
mod tests {
    use super::describe;

    #[test]
    fn only_a_mere_warning_is_no_shutdown() {
        let real = describe("USEC=1800000000000000\nWARN_WALL=1\nMODE=reboot\n").unwrap();
        assert!(real.starts_with("a reboot is scheduled for 2027-01-15T08:00:00Z"), "{real}");
        assert_eq!(describe("USEC=1\nMODE=dry-poweroff\n"), None);
        assert!(describe("").is_some() && describe("USEC=18446744073709551615").is_some());
    }
}
