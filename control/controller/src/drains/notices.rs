//! Gives guests notice of a drain's moves, keeps the notices' time, and takes acknowledgements.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use stillpoint_api::{Code, Maintenance, MaintenanceService, Notice, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_state::alarm::Alarm;
use stillpoint_state::drains::notices;
use stillpoint_state::records::DrainId;
use stillpoint_state::view::{HostEntry, View};

use crate::Controller;
use crate::chores::Chore;

const MAX_WRITES: usize = 64;
const RETRY_AFTER: Duration = Duration::from_millis(200);

/// A drain of other hosts ends without any news of this one.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The guests that the host's own drain is to move or shut down, and those that make room for others.
fn wanted(view: &View, host: &HostEntry) -> impl Iterator<Item = (GuestId, DrainId)> {
    let own = host.drain();
    view.to_be_told(host, view.is_rolled(host)).filter_map(move |guest| {
        let planner = || Some(view.evacuations.plans[view.steps_of(guest).next()?.0].drain);
        Some((guest, own.or_else(planner)?))
    })
}

fn has_work(view: &View, host: &HostEntry) -> bool {
    !host.notices.is_empty() || wanted(view, host).next().is_some()
}

impl Controller {
    /// For any news of the host. Its plan may also move other hosts' guests.
    pub(crate) fn attend_notices(&self, view: &View, host: &HostEntry) {
        if host.notices.is_empty() && !view.rules.has_notices() {
            return;
        }
        let steps = view.evacuations.plans.get(&host.name).into_iter().flat_map(|it| &it.steps);
        let others = steps.filter(|step| step.from != host.name);
        for host in others.filter_map(|step| view.hosts.get(&step.from)).chain([host]) {
            if self.keeps_host(view, &host.name) && has_work(view, host) {
                self.wake(Chore::Notices(host.name.clone()));
            }
        }
    }

    pub(crate) async fn tend_notices(&self, name: &str, alarm: &Alarm) {
        let rest = || {
            let view = self.store.view();
            let host = view.hosts.get(name).filter(|_| self.keeps_host(&view, name))?;
            let next = host.notices.next_change().unwrap_or(LOOK_EVERY).min(LOOK_EVERY);
            has_work(&view, host).then_some(next)
        };
        while rest().is_some() {
            let written = self.store.transact_in_batches(|edit| {
                let view = edit.view;
                if let Some(host) = view.hosts.get(name) {
                    notices::update(edit, host, wanted(view, host), self.wall_ms());
                }
            });
            let least = if written.await.is_ok() { Duration::from_millis(1) } else { RETRY_AFTER };
            alarm.sleep(rest().unwrap_or_default().max(least)).await;
        }
    }

    /// For moves that no host's drain or plan shows yet. The hosts' keepers then keep their time.
    pub(crate) async fn give_notice(&self, drain: DrainId, guests: Vec<GuestId>) {
        let mut by_host = BTreeMap::<String, Vec<GuestId>>::new();
        {
            let view = self.store.view();
            for guest in guests.iter().filter_map(|id| view.guests.get(id)) {
                let id = guest.facts.id;
                if view.rules.of(id).notice.is_some()
                    && view.host_is(&guest.host, |host| view.notice_of(host, id).is_none())
                {
                    by_host.entry(guest.host.clone()).or_default().push(id);
                }
            }
        }
        let tell = async |(name, guests): (String, Vec<GuestId>)| {
            let written = self.store.transact(|edit| {
                if let Some(host) = edit.view.hosts.get(&name) {
                    notices::update(
                        edit,
                        host,
                        guests.iter().map(|id| (*id, drain)),
                        self.wall_ms(),
                    );
                }
                Ok(())
            });
            // If it fails, the caller asks again at its next look.
            let _ = written.await;
        };
        stream::iter(by_host).for_each_concurrent(MAX_WRITES, tell).await;
    }

    fn describe_maintenance(&self, guest: &str) -> Result<Maintenance> {
        let view = self.store.view();
        let guest = self.guest_named(&view, guest)?;
        let (id, host) = (guest.facts.id, self.host_named(&view, &guest.host)?);
        let notice = view.notice_of(host, id).map(|notice| {
            let left = notice.length.saturating_sub(host.notices.age_of(notice));
            Notice {
                id: notice.id.to_string(),
                drain: notice.drain.to_string(),
                shuts_down: view.rules.of(id).pinned,
                left_s: if view.awaits_notice(host, id) { left.as_secs_f64() } else { 0.0 },
                acknowledged: notice.is_acknowledged,
            }
        });
        let owed = host.intent.stay(id).filter(|stay| stay.is_owed());
        Ok(Maintenance {
            guest: guest.facts.name.clone(),
            guest_id: id.to_string(),
            host: host.name.clone(),
            notice,
            shut_down_by: owed.map(|stay| stay.rollout.to_string()),
            locked: host.locked_stay(id).is_some(),
        })
    }
}

#[async_trait::async_trait]
impl MaintenanceService for Controller {
    async fn maintenance(&self, guest: &str) -> Result<Maintenance> {
        self.caught_up().await?;
        self.describe_maintenance(guest)
    }

    async fn acknowledge(&self, guest: &str, notice: &str) -> Result<Maintenance> {
        self.caught_up().await?;
        let written = self.transact_for_client(|edit| {
            let view = edit.view;
            let guest = self.guest_named(view, guest)?;
            let (id, host) = (guest.facts.id, self.host_named(view, &guest.host)?);
            if view.notice_of(host, id).is_none_or(|it| it.id.to_string() != notice) {
                let detail = format!("{} has no such notice now", guest.facts.name);
                return Err(Problem::new(Code::TooLate, detail));
            }
            notices::acknowledge(edit, host, id);
            Ok(id)
        });
        self.describe_maintenance(&written.await?.to_string())
    }
}
