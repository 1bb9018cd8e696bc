//! A host whose heartbeats arrive, but which answers no call, as behind a firewall. It is not
//! silent, and no audit says anything of it.

use std::time::Duration;

use stillpoint_api::{HostProblem, Result};
use stillpoint_protocol::HostFacts;
use stillpoint_state::hosts::heartbeat_interval;
use stillpoint_state::hosts::problems::CODE;
use stillpoint_state::key::Key;
use stillpoint_state::records::{HostRecord, Status};
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;

use super::audit::{AuditError, CALL_BUDGET};
use super::majority;
use crate::Controller;

/// Longer than a daemon takes to restart, or to be found silent.
const PATIENCE: Duration = Duration::from_secs(6);

pub fn without_note(record: &HostRecord) -> HostRecord {
    let mut record = record.clone();
    record.facts.problems.retain(|problem| problem.code != CODE);
    record
}

impl Controller {
    /// After a call that got no answer. The first such call was made at `since`.
    pub(super) async fn judge_uncalled(&self, name: &str, since: Instant) -> Result<()> {
        if self.with_presence(name, |presence| presence.heard) > Some(since) {
            self.mend_facts(name).await?;
            self.judge_majority(name).await?;
        }
        let is_news = |view: &View| {
            let heard = self.with_presence(name, |presence| presence.heard);
            heard.is_some_and(|heard| heard.elapsed() < heartbeat_interval(view) * 2)
                && view.host_is(name, |host| self.must_note(view, host, since))
        };
        if !is_news(&self.store.view())
            || !matches!(self.audit(name, CALL_BUDGET).await, Err(AuditError::Unanswered))
        {
            return Ok(());
        }
        let noted = self.store.transact(|edit| {
            let view = edit.view;
            let old = view.hosts.get(name).and_then(|host| host.record.as_ref());
            let Some(old) = old.filter(|_| is_news(view)) else { return Ok(false) };
            let detail = format!(
                "the controller {} gets its heartbeats, but calls to it get no answer at {}",
                self.config.address, old.facts.address
            );
            // Its heartbeats now differ from the record, so the first answered audit ends this.
            let mut record = old.record.clone();
            if record.silent {
                record = without_note(&record);
                record.keeper = (!self.inherits(view, name)).then(|| self.config.address.clone());
            }
            record.facts.problems.push(HostProblem::new(CODE, detail));
            edit.put(Key::Host(name.into()), &record);
            Ok(true)
        });
        if noted.await? {
            tracing::warn!(host = name, "the host is heard, but calls to it get no answer");
        }
        Ok(())
    }

    fn must_note(&self, view: &View, host: &HostEntry, since: Instant) -> bool {
        if !host.is_up() {
            // Any other controller would retire it. Its keeper takes the note back.
            let is_noted = host.uncalled().is_some() && self.keeps_host(view, &host.name);
            return !is_noted && !host.intent.retired;
        }
        // A problem keeps guests away, so a host that other controllers may still fill gets none.
        host.is_usable()
            && host.is_cordoned()
            && !view.may_be_rebooted(host)
            && host.uncalled().is_none()
            && self.keeps_host(view, &host.name)
            && since.elapsed() >= PATIENCE
    }

    /// What must not wait for an audit: the problems and addresses by which etcd's majority is judged,
    /// and the end of a note that would keep guests from a host without a cordon.
    async fn mend_facts(&self, name: &str) -> Result<()> {
        let fresh = heartbeat_interval(&self.store.view()) * 2;
        let heard = self.with_presence(name, |presence| {
            presence
                .reported
                .clone()
                .filter(|_| presence.heard.is_some_and(|at| at.elapsed() < fresh))
        });
        let mended = |view: &View| {
            let host = view.hosts.get(name).filter(|host| !host.intent.retired)?;
            let old = &host.record.as_ref()?.record;
            let needs_note = host.is_cordoned() || !host.is_up();
            let mut record = if needs_note { old.clone() } else { without_note(old) };
            let is_same_machine = |new: &&HostFacts| {
                (&new.address, new.machine.boot) == (&old.facts.address, old.facts.machine.boot)
            };
            if let Some(new) = heard.as_deref().filter(is_same_machine) {
                record.facts.problems.retain(|problem| problem.code == CODE);
                record.facts.problems.splice(..0, new.problems.iter().cloned());
                record.facts.machine.addresses.clone_from(&new.machine.addresses);
            }
            (record.facts != old.facts).then_some(record)
        };
        if mended(&self.store.view()).is_none() {
            return Ok(());
        }
        let written = self.store.transact(|edit| {
            if let Some(record) = mended(edit.view) {
                edit.put(Key::Host(name.into()), &record);
            }
            Ok(())
        });
        written.await
    }

    /// The other members may fail at any time, and it takes no word of the host to see that.
    async fn judge_majority(&self, name: &str) -> Result<()> {
        let is_safe = |view: &View| view.host_is(name, |it| view.may_be_rebooted(it));
        if !is_safe(&self.store.view()) {
            return Ok(());
        }
        let Some(members) = self.members_for(name, Instant::now()).await else { return Ok(()) };
        let judged = self.store.transact(|edit| {
            let view = edit.view;
            let Some(host) = view.hosts.get(name).filter(|_| is_safe(view)) else { return Ok(()) };
            let obstacle = match &members {
                Ok(all) => majority::obstacle(view, name, &majority::carried(view, host, all), all),
                Err(_) if host.intent.ledger_members.is_empty() => None,
                Err(problem) => Some(format!("the ledger's members cannot be listed: {problem}")),
            };
            if let Some(reason) = obstacle {
                let reason = format!("{reason}; this stands until {name} answers its controller");
                let obstacle = Some((String::new(), reason));
                edit.put(Key::Status(name.into()), &Status { obstacle, ..Status::default() });
            }
            Ok(())
        });
        judged.await
    }
}
