//! Changes what placement goes by: guests' rules, hosts' settings and racks' uplinks.

use std::collections::BTreeSet;
use std::time::Duration;

use stillpoint_api::{
    Code, Guest, GuestChange, Host, HostChange, Problem, Rack, RackChange, RackList, Result, Rules,
    check_label_count,
};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::COMMAND_BUDGET;
use stillpoint_state::carried::Subject;
use stillpoint_state::hosts::cordons::check_known;
use stillpoint_state::hosts::intent;
use stillpoint_state::hosts::settings::Settings;
use stillpoint_state::key::Key;
use stillpoint_state::records::{Life, RackRecord, RulesRecord};
use stillpoint_state::request::{Change, Window};
use stillpoint_state::store::Edit;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;

use crate::Controller;
use crate::carried::Keepers;
use crate::guests::redefine::{check_no_change_under_way, keep_room, next_edition};

/// Racks that have ever had an uplink.
const MAX_RACKS: usize = 65_536;

fn describe_rack(view: &View, name: &str) -> Rack {
    let hosts = view.racks.get(name).into_iter().flatten();
    let hosts = hosts.filter(|host| !view.hosts[*host].intent.retired).count();
    Rack { name: name.to_owned(), uplink_bytes_s: view.uplink(name), hosts }
}

fn changed_settings(host: &HostEntry, change: &HostChange) -> Result<Settings> {
    let mut new = host.intent.settings.clone();
    new.link = change.link.unwrap_or(new.link);
    new.vcpus = change.vcpus.unwrap_or(new.vcpus);
    match &change.labels {
        Some(Some(labels)) if !labels.is_empty() => new.labels.extend(labels.clone()),
        Some(_) => new.labels.clear(),
        None => {}
    }
    if let Some(record) = &host.record {
        new.labels.retain(|key, value| value.is_some() || record.facts.labels.contains_key(key));
    }
    check_label_count("labels", new.labels.len()).map(|()| new)
}

/// Whether a move that goes on under the `old` rules keeps the `new`. Its destination and its limits
/// were fixed when it began.
fn only_loosens(new: &Rules, old: &Rules) -> bool {
    let limit = |it: &Rules| it.max_blackout.map_or(Duration::MAX, |span| span.0);
    !new.pinned
        && (&new.requires, &new.spread) == (&old.requires, &old.spread)
        && limit(new) >= limit(old)
        && new.min_progress <= old.min_progress
}

impl Controller {
    pub(crate) fn window(&self) -> Window {
        Window { wall_ms: self.wall_ms(), keep: self.config.keep_finished }
    }

    pub(crate) async fn set_rules(&self, guest: &str, change: GuestChange) -> Result<Guest> {
        change.apply_to(&Rules::default())?;
        self.caught_up().await?;
        let request = Change::new(change.request_id.as_deref(), &change, &self.entropy);
        if change.redefines() {
            let reserve = |edit: &mut Edit| {
                let (id, Some(rules)) = self.next_rules(edit, guest, &change, request)? else {
                    return Ok(None);
                };
                Ok(next_edition(edit, id, &change)?.inspect(|new| keep_room(edit, new, rules)))
            };
            if self.store.rehearse(reserve).await?.is_some()
                && let Some(new) = self.transact_for_client(reserve).await?
            {
                self.redefine(&new).await?;
            }
        }
        let write = |edit: &mut Edit| {
            let (id, rules) = self.next_rules(edit, guest, &change, request)?;
            if let Some(rules) = rules {
                check_no_change_under_way(edit, id)?;
                edit.put(Key::Rules(id), &rules);
            }
            Ok(id)
        };
        let id = self.transact_for_client(write).await?;
        // A repeat may find the VM changed, by a call that got no further.
        if change.redefines() {
            self.entrust_guest(id).await.map_err(|_| {
                Problem::unreachable(
                    "the VM is changed, but no other host has stored that; repeat the call",
                )
            })?;
        }
        self.entrust_rules(id).await.map_err(|problem| {
            Problem::unreachable(format!("the change is recorded, but {problem}; repeat the call"))
        })?;
        self.show_guest(id, Instant::now() + COMMAND_BUDGET).await
    }

    /// None for a repeat.
    fn next_rules(
        &self,
        edit: &mut Edit,
        guest: &str,
        change: &GuestChange,
        request: Change,
    ) -> Result<(GuestId, Option<RulesRecord>)> {
        let view = edit.view;
        let (is_by_name, guest) =
            (guest.parse::<GuestId>().is_err(), self.guest_named(view, guest)?);
        let (id, name, host) = (guest.facts.id, &guest.facts.name, &view.hosts[&guest.host]);
        let known =
            view.rules.record(id).map(|old| (&old.served, &old.terms, &old.digests, old.stamp));
        let Some((served, terms, digests)) =
            request.serve(edit, &format!("rules/{id}"), known, self.window())?
        else {
            return Ok((id, None));
        };
        if is_by_name {
            view.check_knows_namesakes(guest)?;
        }
        view.check_not_being_replaced(guest)?;
        // It may carry rules that the ledger has forgotten, and that this would overwrite.
        if guest.life == Life::Lost && !view.is_lost(guest) {
            return Err(view.lost(guest));
        }
        if !host.audited && guest.life != Life::Lost {
            let detail = format!("{} has not answered since the ledger started", host.name);
            return Err(Problem::unsent(detail));
        }
        let old = view.rules.of(id);
        let new = change.apply_to(old)?;
        new.if_stuck.map_or(Ok(()), |_| view.check_upgraded("if_stuck"))?;
        if !new.restart.is_never() {
            view.check_upgraded("restarts")?;
        }
        if new.spread != old.spread {
            view.check_may_join(id, &new)?;
        }
        let mut moves = view.open_attempts(id).filter_map(|it| it.terms.as_ref());
        let bars_resort = new.if_stuck != old.if_stuck && moves.any(|it| it.last_resort.is_some());
        if view.is_moving(id) && (bars_resort || !only_loosens(&new, old)) {
            let detail = format!("{name} is moving; wait for that, or cancel it");
            return Err(Problem::new(Code::AlreadyMigrating, detail));
        }
        edit.require(Key::Guest(id));
        edit.require(Key::HostGuard(host.name.clone()));
        // A hand-out that has counted on the old permission must fail, or come first.
        if old.may_stay() && !new.may_stay() && host.intent.is_staying(id) {
            edit.put(Key::Status(host.name.clone()), &host.status);
        }
        edit.guard_rules(id, &new);
        let stamp = view.next_stamp(self.wall_ms());
        Ok((id, Some(RulesRecord { stamp, rules: new, served, terms, digests })))
    }

    /// Returns once the guest's own host has its rules on disk. A ledger that forgets them gets
    /// them back from there before it can move the guest. In a move both hosts need them, since
    /// each judges tokens by its own copy of the labels.
    pub(crate) async fn entrust_rules(&self, id: GuestId) -> Result<()> {
        let lacking = |view: &View, keepers: &Keepers| {
            let guest = view.guests.get(&id).filter(|guest| guest.life != Life::Lost)?;
            view.hosts_of(guest).find(|host| !keepers.has(host)).map(str::to_owned)
        };
        let is_over = |view: &View, keepers: &Keepers| {
            lacking(view, keepers).is_none_or(|host| !view.host_is(&host, HostEntry::is_up))
        };
        let keepers = self.spread_until(&Subject::Rules(id), is_over).await;
        match lacking(&self.store.view(), &keepers) {
            Some(host) => Err(Problem::unsent(format!("{host} has not stored the guest's rules"))),
            None => Ok(()),
        }
    }

    /// Adds to a guest what only the ledger knows.
    pub(crate) fn with_rules(&self, id: GuestId, guest: Guest) -> Guest {
        let view = self.store.view();
        match view.guests.get(&id).zip(view.rules.record(id)) {
            Some((record, RulesRecord { rules, .. })) => {
                let doubts = stillpoint_api::Doubts { rules_unknown: false, ..guest.doubts };
                Guest {
                    rules: rules.clone(),
                    broken_rule: view.broken_rule(record),
                    doubts,
                    ..guest
                }
            }
            None => guest,
        }
    }

    pub(crate) async fn set_host(&self, name: &str, change: HostChange) -> Result<Host> {
        change.check()?;
        self.caught_up().await?;
        let request = Change::new(change.request_id.as_deref(), &change, &self.entropy);
        let write = |edit: &mut Edit| {
            let host = self.host_named(edit.view, name)?;
            let (old, subject) = (&host.intent.settings, format!("settings/{name}"));
            let changed = old.set_at.values().max().copied().unwrap_or(0);
            let known = Some((&old.served, &old.terms, &old.digests, changed));
            let Some((served, terms, digests)) =
                request.serve(edit, &subject, known, self.window())?
            else {
                return Ok(());
            };
            if host.intent.retired {
                return Err(Problem::invalid(format!("{name} has been retired")));
            }
            check_known(edit.view, host)?;
            let settings = Settings { served, terms, digests, ..changed_settings(host, &change)? };
            intent::amend(edit, host, self.wall_ms(), |intent| {
                intent.settings = settings;
                intent.settings.note_request(&change, intent.stamp);
            });
            Ok(())
        };
        self.transact_for_client(write).await?;
        self.entrust(Subject::Host(name.into())).await?;
        self.show_host(name)
    }

    pub(crate) async fn set_uplink(&self, name: &str, change: RackChange) -> Result<Rack> {
        change.check(name)?;
        self.caught_up().await?;
        let uplink_bytes_s = change.uplink.and_then(|limit| limit.0).map(|rate| rate.0);
        let request = Change::new(change.request_id.as_deref(), &uplink_bytes_s, &self.entropy);
        let write = |edit: &mut Edit| {
            let (view, old) = (edit.view, edit.view.uplinks.get(name));
            let known = old.map(|old| (&old.served, &old.terms, &old.digests, old.stamp));
            let Some((served, terms, digests)) =
                request.serve(edit, &format!("rack/{name}"), known, self.window())?
            else {
                return Ok(());
            };
            if old.is_none() && view.uplinks.len() >= MAX_RACKS {
                let detail =
                    format!("{MAX_RACKS} racks have been given an uplink, which is the limit");
                return Err(Problem::invalid(detail));
            }
            let stamp = view.next_stamp(self.wall_ms());
            let is_raised = old.is_some_and(|old| match old.uplink_bytes_s {
                same if same == uplink_bytes_s => old.is_raised,
                other => other.is_some() && other < uplink_bytes_s,
            });
            edit.put(
                Key::Rack(name.into()),
                &RackRecord { stamp, uplink_bytes_s, is_raised, served, terms, digests },
            );
            Ok(())
        };
        self.transact_for_client(write).await?;
        // A repeat tells the sources again, since the first try may have ended before it did.
        if self.store.view().uplinks.get(name).is_some_and(|rack| !rack.is_raised) {
            self.slow_copies_across(name).await;
        }
        self.entrust(Subject::Rack(name.into())).await?;
        Ok(describe_rack(&self.store.view(), name))
    }

    pub(crate) async fn list_racks(&self) -> Result<RackList> {
        self.caught_up().await?;
        let view = self.store.view();
        let limited = view.uplinks.keys().filter(|name| view.uplink(name).is_some());
        let names: BTreeSet<&String> = view.racks.keys().chain(limited).collect();
        Ok(RackList { racks: names.into_iter().map(|name| describe_rack(&view, name)).collect() })
    }
}
