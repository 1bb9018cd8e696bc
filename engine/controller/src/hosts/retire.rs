//! What an administrator may say of a host that does not answer.

use std::time::Duration;

use stillpoint_api::{GivenUp, Host, Problem, Result, Retirement, SnapshotsKept};
use stillpoint_protocol::snapshots_digest;
use tokio::time::{Instant, sleep};

use super::cordons::check_known;
use super::tend::MISSED_HEARTBEATS;
use super::{heartbeat_interval, mark, repair};
use crate::Controller;
use crate::key::{Key, hash};
use crate::record::Subject;
use crate::recovery::Account;
use crate::store::Edit;
use crate::view::{HostEntry, View};

const CALL_BUDGET: Duration = Duration::from_millis(1500);

/// How long a call waits for a host that has only just died to be found silent.
const PATIENCE: Duration = Duration::from_secs(7);

/// A host's own controller alone calls it silent. If another hears the host, it has undone that
/// within this many heartbeats, unless it cannot call the host. It notes that instead.
const HEARTBEATS_TO_OBJECT: u32 = 2;

/// The ledger knows a host's snapshots only so that retiring it can name them.
#[derive(Debug, Default)]
pub struct Snapshots {
    kept: SnapshotsKept,
    pub digest: u64,
}

impl Snapshots {
    pub fn new(kept: SnapshotsKept) -> Self {
        Self { digest: snapshots_digest(&kept), kept }
    }

    pub fn note(edit: &mut Edit, host: &str, kept: &SnapshotsKept) {
        let known = edit.view.hosts.get(host).map_or(0, |host| host.snapshots.digest);
        if known != snapshots_digest(kept) {
            edit.put(Key::Snapshots(host.into()), kept);
        }
    }
}

/// Whether no controller hears the host. This one last did at `heard`, and was `asked` to retire it.
fn is_unheard(view: &View, host: &HostEntry, heard: Option<Instant>, asked: Instant) -> bool {
    let interval = heartbeat_interval(view);
    // A sick ledger may have kept a host that is heard from being recorded as up, or at all.
    let is_heard_here = heard.is_some_and(|heard| heard.elapsed() < interval * MISSED_HEARTBEATS);
    let since = host.record.as_ref().map_or(asked, |record| record.written);
    !is_heard_here
        && !host.is_up()
        && host.uncalled().is_none()
        && (view.members.len() <= 1 || since.elapsed() >= interval * HEARTBEATS_TO_OBJECT)
}

fn given_up(view: &View, host: &HostEntry) -> Option<GivenUp> {
    host.record.as_ref()?;
    let ids = host.guests.iter().map(|(_, id)| id).chain(&host.lost);
    let mut guests: Vec<_> = ids.map(|id| view.guests[id].facts.name.clone()).collect();
    guests.sort();
    Some(GivenUp { guests, snapshots: host.snapshots.kept.clone() })
}

impl Controller {
    pub(crate) async fn retire_host(&self, name: &str, request_id: &str) -> Result<Retirement> {
        let (arrived, deadline) = (Instant::now(), Instant::now() + PATIENCE);
        self.caught_up().await?;
        let (subject, request) = (format!("retire/{name}"), hash(request_id));
        let (peer, filed) = {
            let view = self.store.view();
            let host = self.host_named(&view, name)?;
            let is_repeat = host.mark.retirees.retired_by.has(&view, &subject, request);
            (host.peer().filter(|_| !host.mark.retired && !is_repeat), view.revision)
        };
        let alive = || Problem::invalid(format!("{name} is alive; drain it and stop it first"));
        if let Some(peer) = peer
            && self.host_client(&peer, CALL_BUDGET).inventory(false, Vec::new(), None).await.is_ok()
        {
            return Err(alive());
        }
        // Now, since hosts drop such names once no host is awaited.
        let is_unaudited = self.store.view().host_is(name, |it| !it.audited && !it.mark.retired);
        let lacks_guests = is_unaudited && self.lacks_named_guests().await;
        // This controller's own path to the host proves nothing, so the ledger must agree.
        let retire = || {
            self.store.transact(|edit| {
                let (view, host) = (edit.view, self.host_named(edit.view, name)?);
                let Some(served) = host.mark.retirees.retired_by.and(edit, &subject, request)?
                else {
                    return Ok(true);
                };
                if host.mark.retired {
                    mark::amend(edit, host, self.wall_ms(), |mark| {
                        mark.retirees.retired_by = served
                    });
                    return Ok(true);
                }
                let heard = self.with_presence(name, |presence| presence.heard);
                let is_back = host.is_up() && view.revision_of(&Key::Host(name.into())) > filed;
                if is_back || heard > Some(arrived + CALL_BUDGET) {
                    return Err(alive());
                }
                if is_unheard(view, host, heard, arrived) {
                    edit.require(Key::Host(name.into()));
                    mark::amend(edit, host, self.wall_ms(), |mark| {
                        mark.retire(view, host, lacks_guests);
                        mark.retirees.retired_by = served;
                    });
                }
                Ok(edit.has_written(&Key::Mark(name.into())))
            })
        };
        while !retire().await? {
            if Instant::now() >= deadline {
                return Err(Problem::unsent(format!(
                    "{name} does not answer this controller, but another may still hear it; \
                     it can be retired once it is listed as silent, and not as unreachable"
                )));
            }
            sleep(Duration::from_millis(50)).await;
        }
        // A late repeat finds the name with a new machine.
        let is_retired = |view: &View| view.host_is(name, |host| host.mark.retired);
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

    /// Stops this incarnation from waiting for the host.
    pub(crate) async fn excuse_host(&self, name: &str, request_id: &str) -> Result<Host> {
        self.caught_up().await?;
        // As for a retirement, which could no longer find that out.
        let is_unaudited = self.store.view().host_is(name, |it| !it.audited && !it.mark.retired);
        let lacks_guests = is_unaudited && self.lacks_named_guests().await;
        let excused = self.store.transact(|edit| {
            let (view, host) = (edit.view, self.host_named(edit.view, name)?);
            let (subject, request) = (format!("excuse/{name}"), hash(request_id));
            let Some(served) = host.mark.retirees.excused_by.and(edit, &subject, request)? else {
                return Ok(false);
            };
            if !host.mark.retired && check_known(view, host).is_ok() {
                mark::amend(edit, host, self.wall_ms(), |mark| {
                    mark.retirees.excused_by = served;
                    mark.retirees.may_have_had_others |= lacks_guests && !host.audited;
                });
            }
            if view.awaits(name) {
                let (incarnation, excused) = (view.incarnation, true);
                let account = Account { incarnation, excused, ..host.account };
                edit.put(Key::Account(name.into()), &account);
            }
            Ok(view.awaits(name))
        });
        if excused.await? {
            tracing::warn!(host = name, "the host is excused, so answers no longer wait for it");
        }
        // The excuse itself ends with this ledger, so it must work while no host is up.
        let _ = self.spread([Subject::Host(name.into())], true).await;
        self.show_host(name)
    }
}
