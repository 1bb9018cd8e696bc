//! The list of guests, by name.

use futures_util::future::join_all;
use stillpoint_api::{Filter, GuestSummary, MachineKind, Page, Result, Vm};
use stillpoint_handoff::GuestId;
use stillpoint_state::guests::rescues;
use stillpoint_state::records::{GuestRecord, Life};
use stillpoint_state::view::{Names, Stored, View};

use super::DOUBLE_CHECK;
use crate::Controller;
use crate::paging::{split_cursor, wanted_state};

/// Run states are the guests' own business, and a list does not ask them.
const STATES: [&str; 2] = ["lost", "migrating"];

fn summarize(view: &View, guest: &Stored<GuestRecord>, may_be_back: bool) -> GuestSummary {
    let under_way = view.open_attempts(guest.facts.id).find(|record| record.is_undecided());
    GuestSummary {
        id: guest.facts.id.to_string(),
        name: guest.facts.name.clone(),
        host: guest.host.clone(),
        vcpus: guest.facts.vcpus,
        memory_bytes: guest.facts.memory_bytes,
        machine: MachineKind::of(&guest.facts.machine),
        vm: Vm::shown(&guest.facts.machine).map(Box::new),
        lost: view.is_lost(guest) && !may_be_back,
        rescued: rescues::rescued(view, guest),
        migration: under_way.map(|record| record.ticket().attempt.to_string()),
        rules: view.rules.of(guest.facts.id).clone(),
        broken_rule: view.broken_rule(guest),
        doubts: view.doubts_about(guest),
    }
}

/// Whether another host has witnessed its deletion, and its own has not denied that.
fn is_said_deleted(guest: &GuestRecord) -> bool {
    guest.dispute.as_ref().is_some_and(|it| it.is_deleted && !it.is_contested)
}

/// Such a guest is listed under both hosts of its move.
fn was_lost_with(guest: &GuestRecord, host: &str) -> bool {
    guest.life == Life::Lost && guest.lost_with.as_deref() == Some(host)
}

/// The few guests that the filter can concern, if it names a guest or a host.
fn shortlist(view: &View, filter: &Filter) -> Option<Vec<GuestId>> {
    Some(match (&filter.guest, &filter.host) {
        (Some(guest), _) => match guest.parse() {
            Ok(id) => vec![id],
            Err(_) => view.guests_named(guest).map(|guest| guest.facts.id).collect(),
        },
        (None, Some(host)) => {
            let entry = view.hosts.get(host).into_iter();
            let own = entry.flat_map(|host| host.guests.iter().map(|(_, id)| id).chain(&host.lost));
            let saved = view.losses.guests().filter(|id| was_lost_with(&view.guests[id], host));
            own.copied().chain(saved).collect()
        }
        (None, None) => return None,
    })
}

impl Controller {
    /// The lost guests that a recovery may have started.
    async fn maybe_recovered(&self) -> Vec<GuestId> {
        let recovering: Vec<_> = {
            let view = self.store.view();
            view.losses.guests().filter(|id| !view.guests[id].recovering_on.is_empty()).collect()
        };
        let ask =
            |id| async move { self.check_not_recovered(id, DOUBLE_CHECK).await.err().map(|_| id) };
        join_all(recovering.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    pub(crate) async fn list_guests(&self, filter: Filter) -> Result<Page<GuestSummary>> {
        let state = wanted_state(&filter, &STATES)?;
        let has_labels = filter.label_test()?;
        self.caught_up().await?;
        let began = filter.began.map(Into::into);
        if let (Some(began), None, None, None) = (began, &filter.host, &filter.label, state) {
            self.ask_ahead(began);
        }
        let back = self.maybe_recovered().await;
        let is_wanted =
            |guest: &GuestSummary| {
                state.is_none_or(|state| {
                    if state == "lost" { guest.lost } else { guest.migration.is_some() }
                })
            };
        let page = self.page(&filter, |view, after, pager| {
            let few = shortlist(view, &filter).map(|ids| {
                let guests = ids.iter().filter_map(|id| view.guests.get(id));
                Names::from_iter(guests.filter(|it| it.life != Life::Deleted).map(|it| &it.facts))
            });
            pager.fill(
                few.as_ref().unwrap_or(&view.names).after(after.map(split_cursor).transpose()?),
                |(name, id)| format!("{name}.{id}"),
                |(_, id)| {
                    let is_there = |host: &String| {
                        view.guests[id].host == *host || was_lost_with(&view.guests[id], host)
                    };
                    let is_selected = has_labels(&view.rules.of(*id).labels)
                        && filter.host.as_ref().is_none_or(is_there)
                        && !is_said_deleted(&view.guests[id])
                        && !self.has_host_deleted(&view.guests[id]);
                    is_selected
                        .then(|| summarize(view, &view.guests[id], back.contains(id)))
                        .filter(is_wanted)
                },
            );
            Ok(())
        });
        let mut page = page.await?;
        Box::pin(self.doubt_deleted(&mut page.items, began)).await;
        Ok(page)
    }
}
