//! Whether systemd is about to stop the machine, and how guests hold that up.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant, UNIX_EPOCH};

use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use stillpoint_api::HostProblem;
use stillpoint_host::GuestId;
use stillpoint_os::read_if_present;
use stillpoint_supervisor::{Badge, all_own_guests};
use stillpoint_transport::pki::write_private;
use tracing::{info, warn};

/// systemd-logind keeps it from `shutdown +5` until `shutdown -c`. It is in memory.
const SCHEDULE: &str = "/run/systemd/shutdown/scheduled";

/// The year 9999, the last that can be printed.
const LATEST: Duration = Duration::from_secs(253_402_300_799);

/// `stillpoint-shutdown.service` makes it when a shutdown begins, before the daemon is stopped.
const BEGUN: &str = "/run/stillpoint-shutdown/begun";

/// The daemon leaves its [`Watch`] there, since its settings and key may not be readable later.
const FOLDER: &str = "/run/stillpoint-shutdown";
const WATCH: &str = "host.json";
/// The pinned guests that are off, and come back so after the reboot.
const STAYING: &str = "staying.json";

const LOOK_EVERY: Duration = Duration::from_millis(250);
const SAY_EVERY: Duration = Duration::from_secs(30);
const MAX_NAMED: usize = 10;

#[derive(Clone, Copy, PartialEq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OnShutdown {
    /// Have this host drained, and hold up the shutdown until it is empty
    Drain,
    /// Hold it up until somebody else has emptied the host
    Wait,
    /// Let it end the guests
    Proceed,
}

pub fn has_begun() -> bool {
    Path::new(BEGUN).exists()
}

/// Whose guests a shutdown waits for.
#[derive(Serialize, Deserialize)]
pub struct Watch {
    /// Each cluster and name under which a daemon has run since the boot.
    hosts: BTreeSet<(String, String)>,
    on_shutdown: OnShutdown,
}

impl Watch {
    pub fn leave(cluster: &str, host: &str, on_shutdown: OnShutdown) {
        let mut hosts = find::<Self>(WATCH).map(|earlier| earlier.hosts).unwrap_or_default();
        hosts.insert((cluster.into(), host.into()));
        leave(WATCH, &Self { hosts, on_shutdown });
    }
}

pub fn note_staying(guests: &BTreeSet<GuestId>) {
    leave(STAYING, guests);
}

/// Only the package's daemon owns the folder, so no lab can take its place.
fn leave(name: &str, value: &impl Serialize) {
    let (folder, user) = (Path::new(FOLDER), rustix::process::geteuid().as_raw());
    if folder.metadata().is_ok_and(|folder| folder.uid() == user)
        && let Err(error) = write_private(folder, name, serde_json::json!(value).to_string())
    {
        let _ = std::fs::remove_file(folder.join(name));
        warn!(%error, "a shutdown will wait for all of this user's guests");
    }
}

fn find<T: serde::de::DeserializeOwned>(name: &str) -> Option<T> {
    serde_json::from_slice(&std::fs::read(Path::new(FOLDER).join(name)).ok()?).ok()
}

/// Returns once no shutdown is under way, or it would end no guest. Whatever is unknown makes it wait.
pub fn hold_up_shutdown() {
    let watch = find::<Watch>(WATCH);
    let next = match watch.as_ref().map_or(OnShutdown::Wait, |watch| watch.on_shutdown) {
        OnShutdown::Drain => "`stillpoint drain list` shows how they are moved, or why not",
        OnShutdown::Wait => "Move them with `stillpoint drain`",
        OnShutdown::Proceed => return,
    };
    let is_watched = |badge: &Badge| {
        let host = (badge.cluster.clone(), badge.host.clone());
        watch.as_ref().is_none_or(|watch| watch.hosts.contains(&host))
    };
    let count = || {
        let staying = find::<BTreeSet<GuestId>>(STAYING).unwrap_or_default();
        let guests =
            all_own_guests()?.into_iter().filter(|it| !staying.contains(&it.badge.shape.id));
        std::io::Result::Ok(Vec::from_iter(guests.filter(|guest| is_watched(&guest.badge))))
    };
    let mut said: Option<Instant> = None;
    while Path::new(BEGUN).try_exists().unwrap_or(true) {
        let guests = match count() {
            Ok(guests) if guests.is_empty() => return info!("this machine has no guests"),
            Ok(guests) => {
                let names = guests.iter().take(MAX_NAMED).map(|guest| &*guest.badge.shape.name);
                format!("{} guests ({})", guests.len(), Vec::from_iter(names).join(", "))
            }
            Err(error) => format!("any guests, which cannot be counted ({error})"),
        };
        if said.is_none_or(|then| then.elapsed() >= SAY_EVERY) {
            warn!(
                "the shutdown waits, since it would end {guests}. {next}. To shut down \
                 now and lose them: systemctl kill stillpoint-shutdown"
            );
            said = Some(Instant::now());
        }
        sleep(LOOK_EVERY);
    }
}

pub fn problem() -> Option<HostProblem> {
    let detail = match read_if_present(Path::new(SCHEDULE)) {
        _ if has_begun() => "its machine is shutting down".into(),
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
