//! Tests the switches of hosts that are up, so that a broken one is found before it is needed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stillpoint_api::Result;
use stillpoint_state::alarm::Alarm;
use stillpoint_state::fencing::record;
use stillpoint_state::view::View;
use tokio::time::{Instant, sleep};

use super::ask::LIE;
use super::broken;
use crate::Controller;

/// A controller tests one switch at a time, and rests between two, however many it has.
const REST: Duration = Duration::from_secs(1);
const AGAIN_AFTER: Duration = Duration::from_secs(6 * 3600);
const AGAIN_AFTER_FAILURE: Duration = Duration::from_secs(60);
const CALL_BUDGET: Duration = Duration::from_secs(1);

/// When each host's switch is tested next.
#[derive(Default)]
pub struct Schedule {
    due: BTreeMap<String, Instant>,
    queue: BTreeSet<(Instant, String)>,
}

impl Schedule {
    /// Returns whether the host's test has become due, or sooner.
    pub fn enrol(&mut self, view: &View, host: &str) -> bool {
        let (now, is_broken) = (Instant::now(), view.power.broken.contains(host));
        let is_late = |due: &Instant| is_broken && *due > now + AGAIN_AFTER_FAILURE;
        let is_news = self.due.get(host).is_none_or(is_late);
        if is_news {
            self.set(host, Some(now));
        }
        is_news
    }

    /// The file has changed, so every test is due.
    pub fn start_over(&mut self) {
        let now = Instant::now();
        for host in Vec::from_iter(self.due.keys().cloned()) {
            self.set(&host, Some(now.min(self.due[&host])));
        }
    }

    fn set(&mut self, host: &str, due: Option<Instant>) {
        if let Some(old) = self.due.remove(host) {
            self.queue.remove(&(old, host.into()));
        }
        self.due.extend(due.map(|due| (host.into(), due)));
        self.queue.extend(due.map(|due| (due, host.into())));
    }
}

impl Controller {
    pub(crate) async fn test_switches(&self, alarm: &Alarm) {
        let first = || self.fencing.checks.lock().queue.first().cloned();
        while let Some((due, name)) = first() {
            if Instant::now() < due {
                alarm.sleep_until(due).await;
                continue;
            }
            {
                let view = self.store.view();
                if !(self.keeps_host(&view, &name) && view.host_is(&name, |host| host.is_up())) {
                    self.fencing.checks.lock().set(&name, None);
                    continue;
                }
            }
            let has_switch = self.switch_of(&name).is_ok();
            if !has_switch && self.store.view().power.broken.contains(&name) {
                let _ = self.forget_switch(&name).await;
            }
            let edition = self.edition_of_file();
            let again = match has_switch && self.test_switch(&name).await.is_ok() {
                _ if edition != self.edition_of_file() => Duration::ZERO,
                true => AGAIN_AFTER,
                false => AGAIN_AFTER_FAILURE,
            };
            self.fencing.checks.lock().set(&name, Some(Instant::now() + again));
            sleep(if has_switch { REST } else { REST / 10 }).await;
        }
    }

    /// The host's switch has been taken out of the file.
    pub(super) async fn forget_switch(&self, name: &str) -> Result<()> {
        let forgotten = self.store.transact(|edit| {
            record::amend(edit, name, |record| (record.trouble, record.spared) = (None, None));
            Ok(())
        });
        forgotten.await
    }

    pub(super) async fn test_switch(&self, name: &str) -> Result<()> {
        let switch = self.switch_of(name)?;
        let boot = async || {
            let peer = self.peer_named(name).ok()?;
            self.host_client(&peer, CALL_BUDGET).boot().await.ok()
        };
        let before = boot().await;
        let found = self.read_switch(&*switch, name).await;
        let was_on = before.is_some() && found.is_ok() && boot().await == before;
        let noted = self.store.transact(|edit| {
            Ok(record::amend(edit, name, |record| {
                if was_on {
                    record.has_lied = found == Ok(true);
                }
                record.has_lied
            }))
        });
        let lie = noted.await?.then(|| LIE.to_owned());
        let trouble = self.trouble_of_file().or(found.err()).or(lie);
        self.note_trouble(name, trouble.as_ref()).await?;
        trouble.map_or(Ok(()), |trouble| Err(broken(name, &trouble)))
    }
}
