//! Which nodes a rotation of the keys must reach.

use async_trait::async_trait;
use stillpoint_api::{Code, LogEvent, Problem, Result, Token};
use stillpoint_protocol::{InvitationUse, Nodes, Peer, Roster, oldest_keys_id};
use stillpoint_state::carried::Subject;
use stillpoint_state::gathering::behind;
use stillpoint_state::hosts::intent::Intent;
use stillpoint_state::key::{Key, hash};
use stillpoint_state::store::Edit;
use stillpoint_state::tokens::TokenBook;
use stillpoint_state::view::{HostEntry, Receipt, View};

use crate::Controller;
use crate::hosts::majority;

#[async_trait]
impl Roster for Controller {
    async fn all_nodes(&self) -> Result<Nodes> {
        self.admitted(self.caught_up()).await?;
        let view = self.store.view();
        let known = self.known_hosts.lock();
        if known.has_had_any || !view.hosts.is_empty() {
            view.all_answered("the list of hosts may be short")?;
        }
        let in_service = view.hosts.values().filter(|host| !host.intent.retired);
        Ok(Nodes {
            controllers: view.members.keys().chain(&known.controllers).cloned().collect(),
            hosts: in_service.map(|host| (host.name.clone(), host.peer())).collect(),
            outsiders: view.hosts.values().flat_map(outsiders_of).collect(),
        })
    }

    async fn host_in_service(&self, name: &str) -> Result<Peer> {
        self.admitted(self.caught_up()).await?;
        match self.store.view().hosts.get(name) {
            Some(host) if host.intent.retired => {
                Err(Problem::new(Code::Forbidden, format!("{name} is retired")))
            }
            host => (host.and_then(|host| host.peer()))
                .ok_or_else(|| Problem::unsent(format!("the ledger has not heard from {name}"))),
        }
    }

    fn live_controllers(&self) -> Vec<String> {
        Controller::live_controllers(self)
    }

    async fn member_at_risk(&self) -> Result<Option<String>> {
        let members = self.store.members(|asked| asked.elapsed() < majority::LIST_LIFETIME).await?;
        self.store.sync().await?;
        Ok(majority::member_at_risk(&self.store.view(), &members))
    }

    fn log(&self, event: LogEvent) {
        self.log_in_background(event);
    }

    async fn revoke_keys_before(&self, key_set: u64) -> Result<()> {
        if self.store.revoked().oldest_keys() >= key_set {
            return Ok(());
        }
        let mark = Token { id: oldest_keys_id(key_set), ..Token::default() };
        self.leave_mark(mark.id.clone()).await?;
        // The last chance to tell a host that is left out. One that is down does not hold this up.
        let _ = self.announce_revocation(&mark, None).await;
        Ok(())
    }

    async fn first_try(&self, request_id: &str, without: &[String]) -> Result<Option<u64>> {
        self.admitted(self.caught_up()).await?;
        let (marks, (request, terms)) = (self.store.revoked(), rotation_mark(request_id, without));
        let reused = || Problem::invalid("the request id was used before for another rotation");
        let oldest = |rest: &str| rest.strip_prefix(&terms)?.parse().ok();
        marks.after(&request).next().map(|rest| oldest(rest).ok_or_else(reused)).transpose()
    }

    async fn bind(&self, subject: &str, terms: &str) -> Result<bool> {
        let (key, target) = (hash(subject), hash(terms));
        let bind = self.transact_for_client(|edit| {
            let first = edit.view.receipts.get(key).map(|receipt| receipt.target);
            if first.is_none() {
                edit.put(Key::Receipt(key), &Receipt { target, ..Receipt::default() });
            }
            Ok(first.is_none_or(|first| first == target))
        });
        self.admitted(bind).await
    }

    async fn note_use(&self, host: &str, used: &InvitationUse) -> Result<bool> {
        let note = |edit: &mut Edit| {
            if edit.view.is_gathering() {
                return Ok(None);
            }
            let joins = edit.view.carried.joins.get(host);
            let mut joins = joins.map(|it| it.record.clone()).unwrap_or_default();
            if joins.add(used.clone()) {
                joins.stamp = edit.view.next_stamp(self.wall_ms()).max(joins.stamp + 1);
                edit.put(Key::Joins(host.into()), &joins);
            }
            Ok(Some(joins.is_repeated_by(used)))
        };
        // A gathering may have begun since the token was checked, and brings back earlier uses.
        let noted = self.admitted(async {
            if let Some(is_its_own) = self.transact_for_client(note).await? {
                return Ok(is_its_own);
            }
            self.caught_up().await?;
            self.transact_for_client(note).await?.ok_or_else(behind)
        });
        let is_its_own = noted.await?;
        // No host can store it when all must join again. Each gets it with its first heartbeats.
        let _ = self.spread([Subject::Joins(host.into())], true).await;
        Ok(is_its_own)
    }

    fn has_noted_use(&self, host: &str, used: &InvitationUse) -> bool {
        self.store.view().carried.joins.get(host).is_some_and(|it| it.is_repeated_by(used))
    }

    async fn note_try(&self, request_id: &str, without: &[String], oldest: u64) -> Result<()> {
        let (request, terms) = rotation_mark(request_id, without);
        self.leave_mark(format!("{request}{terms}{oldest}")).await
    }
}

impl Controller {
    /// Among the revocations, which every host carries. A rotation may leave out all hosts, so it
    /// does not depend on one.
    async fn leave_mark(&self, id: String) -> Result<()> {
        self.admitted(self.caught_up()).await?;
        let mark = |book: &mut TokenBook, _: &View| {
            book.revoke(&id);
            Ok(())
        };
        self.edit_tokens(mark).await?;
        let _ = self.spread([Subject::Revoked(id)], true).await;
        Ok(())
    }
}

/// The parts that stand for the request id and for its terms.
fn rotation_mark(request_id: &str, without: &[String]) -> (String, String) {
    (format!("rotate-{:x}-", hash(request_id)), format!("{:x}-", hash(&without.join(","))))
}

/// An operator's word that a retired machine is off does not count, since pausing its guests is the
/// guard against a false word.
fn outsiders_of(host: &HostEntry) -> impl Iterator<Item = (String, String)> {
    let Intent { retired, retirees, cordons, .. } = &host.intent;
    let was_drained = cordons.iter().any(|it| it.found_safe);
    let may_run_guests =
        retirees.may_run_guests() || *retired && retirees.are_listed() && !was_drained;
    let why = "a machine that was retired under this name may still run guests, and could never be \
               told to pause them";
    // The name alone would leave out its successor too.
    let name = if *retired { host.name.clone() } else { format!("retired:{}", host.name) };
    let rivals = host.record.iter().flat_map(|record| &record.rivals);
    let second = format!("it is a second machine named {}", host.name);
    let rivals = rivals.map(move |rival| (rival.facts.address.clone(), second.clone()));
    rivals.chain(may_run_guests.then(|| (name, why.into())))
}
