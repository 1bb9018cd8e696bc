//! What an administrator may say of a host that does not answer.

use std::time::Duration;

use stillpoint_api::{GivenUp, Host, Problem, Result, Retirement};
use stillpoint_protocol::SignOfLife;
use stillpoint_state::carried::Subject;
use stillpoint_state::gathering::Account;
use stillpoint_state::hosts::cordons::check_known;
use stillpoint_state::hosts::intent;
use stillpoint_state::hosts::{heartbeat_interval, holder};
use stillpoint_state::key::{Key, hash, hash_with};
use stillpoint_state::store::Edit;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::{Instant, sleep};

use super::repair;
use crate::Controller;

/// How long a call waits for a host that has only just died to be found silent. The controller
/// that tended it may have died too, and another then starts to count only once it has taken over.
const PATIENCE: Duration = Duration::from_secs(12);

/// A controller of 0.4.0 cannot be asked whether it hears a silent host. It says so in the host's
/// record, mostly within this many heartbeats.
const HEARTBEATS_TO_OBJECT: u32 = 2;

/// That no controller hears a host is not relied on for longer.
const SHELF_LIFE: Duration = Duration::from_secs(1);

/// Whether the ledger has no objection. The retirement was `asked` for then.
fn is_silent(view: &View, host: &HostEntry, asked: Instant) -> bool {
    let since = host.record.as_ref().map_or(asked, |record| record.written);
    let time_to_object = heartbeat_interval(view) * HEARTBEATS_TO_OBJECT;
    !host.is_up()
        && host.uncalled().is_none()
        && (view.members.len() <= 1 || since.elapsed() >= time_to_object)
}

/// Whether retiring the name gives this machine up. An empty one may only be waiting for the name.
fn would_give_up(view: &View, name: &str, sign: &SignOfLife) -> bool {
    let is_retiree = view.host_is(name, |host| host.intent.retirees.lists_boot(sign.machine.boot));
    holder::may_be_own(view, name, sign) || sign.has_guests && !is_retiree
}

fn given_up(view: &View, host: &HostEntry) -> Option<GivenUp> {
    host.record.as_ref()?;
    let ids = host.guests.iter().map(|(_, id)| id).chain(&host.lost);
    let mut guests: Vec<_> = ids.map(|id| view.guests[id].facts.name.clone()).collect();
    guests.sort();
    let may_have_more_snapshots =
        !host.intent.cordons.iter().any(|it| it.found_safe) || !host.audited;
    Some(GivenUp { guests, snapshots: host.snapshots.kept.clone(), may_have_more_snapshots })
}

impl Controller {
    pub(crate) async fn retire_host(
        &self,
        name: &str,
        request_id: &str,
        has_been_off: bool,
    ) -> Result<Retirement> {
        let (arrived, mut deadline) = (Instant::now(), Instant::now() + PATIENCE);
        self.caught_up().await?;
        let (subject, request) = (format!("retire/{name}"), hash(request_id));
        let digest = hash_with(request, &subject);
        let is_news = {
            let view = self.store.view();
            let host = self.host_named(&view, name)?;
            let is_repeat = host.intent.retirees.retired_by.has(&view, &subject, request);
            if !is_repeat {
                intent::check_never_served(&view, host, digest, self.wall_ms())?;
            }
            !host.intent.retired && !is_repeat
        };
        let mut unheard_at = if is_news { Some(self.check_unheard(name).await?) } else { None };
        if is_news && !has_been_off {
            let began = Instant::now();
            self.check_word_for_retirement(name).await?;
            deadline += began.elapsed();
        }
        // Now, since hosts drop such names once no host is awaited.
        let is_unaudited = self.store.view().host_is(name, |it| !it.audited && !it.intent.retired);
        let lacks_guests = is_unaudited && self.lacks_named_guests().await;
        let is_fresh = |at: Option<Instant>| at.is_some_and(|at| at.elapsed() < SHELF_LIFE);
        let subject = &subject;
        let retire = |unheard_at| {
            self.store.transact(move |edit| {
                let (view, host) = (edit.view, self.host_named(edit.view, name)?);
                let Some(served) = host.intent.retirees.retired_by.and(edit, subject, request)?
                else {
                    return Ok(true);
                };
                intent::check_never_served(view, host, digest, self.wall_ms())?;
                if host.intent.retired {
                    intent::amend_for(edit, host, digest, self.window(), |intent| {
                        intent.retirees.retired_by = served
                    });
                    return Ok(true);
                }
                if is_silent(view, host, arrived) && is_fresh(unheard_at) {
                    edit.require(Key::Host(name.into()));
                    let is_off = host.is_off(edit.era()) && host.is_one_machine();
                    intent::amend_for(edit, host, digest, self.window(), |intent| {
                        intent.retire(view, host, lacks_guests);
                        if is_off {
                            intent.note_retiree_is_off(&host.intent);
                        }
                        intent.retirees.retired_by = served;
                    });
                }
                Ok(edit.has_written(&Key::Intent(name.into())))
            })
        };
        while !retire(unheard_at).await? {
            if Instant::now() >= deadline {
                return Err(Problem::unsent(format!(
                    "{name} can be retired once it is listed as silent, and not as unreachable"
                )));
            }
            sleep(Duration::from_millis(50)).await;
            if !is_fresh(unheard_at) {
                unheard_at = Some(self.check_unheard(name).await?);
            }
        }
        // A late repeat finds the name with a new machine.
        let is_retired = |view: &View| view.host_is(name, |host| host.intent.retired);
        if !is_retired(&self.store.view()) {
            return Ok(Retirement { host: self.show_host(name)?, gave_up: None });
        }
        tracing::warn!(host = name, "the host is retired");
        self.note_known_hosts();
        let bury = |edit: &mut Edit| {
            if is_retired(edit.view) {
                repair::bury(edit, name);
            }
        };
        self.store.transact_in_batches(bury).await?;
        self.entrust(Subject::Host(name.into())).await?;
        let host = self.show_host(name)?;
        let view = self.store.view();
        Ok(Retirement { host, gave_up: given_up(&view, &view.hosts[name]) })
    }

    /// Returns when no controller heard it.
    async fn check_unheard(&self, name: &str) -> Result<Instant> {
        match self.find_alive(name, |sign| would_give_up(&self.store.view(), name, sign)).await? {
            None => Ok(Instant::now()),
            Some(alive) => Err(Problem::invalid(format!(
                "{name} is alive: {alive}; drain it and stop it first"
            ))),
        }
    }

    /// Stops this incarnation from waiting for the host.
    pub(crate) async fn excuse_host(&self, name: &str, request_id: &str) -> Result<Host> {
        self.caught_up().await?;
        // As for a retirement, which could no longer find that out.
        let is_unaudited = self.store.view().host_is(name, |it| !it.audited && !it.intent.retired);
        let lacks_guests = is_unaudited && self.lacks_named_guests().await;
        let excused = self.store.transact(|edit| {
            let (view, host) = (edit.view, self.host_named(edit.view, name)?);
            let (subject, request) = (format!("excuse/{name}"), hash(request_id));
            let Some(served) = host.intent.retirees.excused_by.and(edit, &subject, request)? else {
                return Ok(false);
            };
            let digest = hash_with(request, &subject);
            intent::check_never_served(view, host, digest, self.wall_ms())?;
            if !host.intent.retired && check_known(view, host).is_ok() {
                intent::amend_for(edit, host, digest, self.window(), |intent| {
                    intent.retirees.excused_by = served;
                    intent.retirees.may_have_had_others |= lacks_guests && !host.audited;
                });
            }
            let is_awaited = view.awaits(name) || view.doubted_losses().next().is_some();
            if is_awaited {
                let (incarnation, excused) = (view.incarnation, true);
                let account = Account { incarnation, excused, ..host.account };
                edit.put(Key::Account(name.into()), &account);
            }
            Ok(is_awaited)
        });
        if excused.await? {
            tracing::warn!(host = name, "the host is excused, so answers no longer wait for it");
        }
        // The excuse itself ends with this ledger, so it must work while no host is up.
        let _ = self.spread([Subject::Host(name.into())], true).await;
        self.show_host(name)
    }
}
