//! A host is one machine. This decides which, when another reports under its name.
//!
//! Believing the wrong one would call the first one's guests lost, and the host safe to reboot.

use std::time::Duration;

use futures_util::future::try_join_all;
use stillpoint_api::{Code, LastCopy, Problem, Result};
use stillpoint_handoff::Incarnation;
use stillpoint_protocol::{Heartbeat, HostFacts, Inventory, Peer, Pulse, Release, spawn};
use stillpoint_state::guests::rescues;
use stillpoint_state::hosts::holder::{
    self, MAX_RIVALS, is_drained, look_alike, may_be_a_clone, record_of,
};
use stillpoint_state::hosts::intent;
use stillpoint_state::hosts::problems::TOO_OLD;
use stillpoint_state::key::Key;
use stillpoint_state::records::{HostRecord, Rival};
use stillpoint_state::store::Edit;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::timeout;

use super::returns::{self, peer_of};
use crate::Controller;

impl Controller {
    /// Refuses the heartbeat of any machine but the host's own. Only a machine that is new to the
    /// ledger, or has rebooted, waits for a write.
    pub(crate) async fn take_heartbeat(
        &self,
        name: &str,
        beat: Heartbeat,
        budget: Duration,
    ) -> Result<Pulse> {
        self.check_not_retiree(name, &beat)?;
        if beat.facts.release() < Release::OLDEST {
            return Err(Problem::invalid(TOO_OLD));
        }
        self.check_machine(name, &beat, budget / 2).await?;
        Ok(self.on_heartbeat(name, beat))
    }

    async fn check_machine(&self, name: &str, beat: &Heartbeat, patience: Duration) -> Result<()> {
        let has_guests = beat.digest != 0;
        self.check_no_orphans(name, &beat.facts, patience).await?;
        {
            let view = self.store.view();
            check_not_renamed(&view, name, &beat.facts)?;
            if let Err(refusal) = holder::check(&view, name, &beat.facts, has_guests) {
                // It alone may carry the entry by which the name has passed to it.
                let (this, name, peer) = (self.shared(), name.to_owned(), peer_of(name, beat));
                let has = beat.record;
                spawn(async move { this.recall_from(&name, &peer, has).await });
                return Err(refusal);
            }
            if is_on_record(&view, name, &beat.facts) {
                return Ok(());
            }
        }
        let judged = self.store.transact(|edit| Ok(judge(edit, name, &beat.facts, has_guests)));
        timeout(patience, judged).await.map_err(|_| {
            Problem::unreachable(format!("the ledger has not yet noted which machine is {name}"))
        })??
    }

    /// Hosts may share a machine, as in a lab, but then each has its daemon. So a name that is new
    /// to a machine on which a stopped daemon's guests run is taken for a renaming.
    async fn check_no_orphans(
        &self,
        name: &str,
        facts: &HostFacts,
        patience: Duration,
    ) -> Result<()> {
        let others: Vec<_> = {
            let view = self.store.view();
            let is_here = |it: &HostRecord| it.facts.machine.boot == facts.machine.boot;
            if record_of(&view, name).map_or(view.carried.has_joined(name), is_here) {
                return Ok(());
            }
            let others = facts.machine.other_names.iter().filter_map(|it| view.hosts.get(it));
            others
                .filter(|it| !it.is_vacant() && record_of(&view, &it.name).is_some_and(is_here))
                .filter_map(|it| Some((it.name.clone(), it.peer()?)))
                .collect()
        };
        let ask = async |(old, peer): &(String, Peer)| {
            self.host_client(peer, patience).boot().await.map_err(|_| {
                let how = if peer.address == facts.address { "address" } else { "machine" };
                renamed(name, how, old)
            })
        };
        try_join_all(others.iter().map(ask)).await.map(drop)
    }
}

/// Whether an inventory is from another machine than the ledger's, or than the one being filed.
pub fn is_from_another(
    view: &View,
    name: &str,
    inventory: &Inventory,
    unfiled: Option<&(HostFacts, u64)>,
) -> bool {
    let filed = record_of(view, name);
    let expected = filed.map(|it| &it.facts).into_iter().chain(unfiled.map(|(facts, _)| facts));
    let mut known = expected.map(|facts| &facts.machine).filter(|machine| !machine.is_unknown());
    let has_guests = !inventory.copies.is_empty();
    let is_let_in = |(facts, _): &(_, _)| holder::check(view, name, facts, has_guests).is_ok();
    filed.map_or_else(|| !unfiled.is_some_and(is_let_in), |record| record.was_retired)
        || view.host_is(name, |host| host.intent.retirees.has_boot(inventory.machine_boot))
        || known.any(|machine| machine.boot != inventory.machine_boot)
}

fn is_on_record(view: &View, name: &str, new: &HostFacts) -> bool {
    record_of(view, name).is_none_or(|HostRecord { facts: old, was_retired, .. }| {
        !was_retired
            && (old.machine.boot == new.machine.boot
                || old.machine.is_unknown() && old.address == new.address)
    })
}

/// A daemon that has taken the place of another name's would not count that name's guests.
fn check_not_renamed(view: &View, name: &str, facts: &HostFacts) -> Result<()> {
    let was_here = |other: &&String| {
        view.host_is(other, |host| !host.is_vacant())
            && record_of(view, other).is_some_and(|other| other.facts.address == facts.address)
    };
    let old = facts.machine.other_names.iter().find(was_here);
    old.map_or(Ok(()), |old| Err(renamed(name, "address", old)))
}

fn renamed(name: &str, shared: &str, old: &str) -> Problem {
    let detail = format!(
        "{name} has the {shared} of {old}, whose guests still run on this machine; \
         start the daemon as {old}, and drain it first"
    );
    Problem::new(Code::Forbidden, detail)
}

fn put(edit: &mut Edit, name: &str, record: &HostRecord) {
    edit.put(Key::Host(name.to_owned()), record);
    holder::note(edit, name, record);
}

/// Stricter, since it stands in for an operator's word, and a spare may be made to look alike.
fn is_reboot(old: &HostFacts, new: &HostFacts) -> bool {
    let signs = |it: &HostFacts| (it.machine.system, it.machine.folder, it.machine.cards);
    !old.machine.is_unknown()
        && old.machine.folder != 0
        && (&old.address, signs(old)) == (&new.address, signs(new))
}

/// Gives the name to a machine that is not on record, or says why not.
pub fn judge(edit: &mut Edit, name: &str, new: &HostFacts, has_guests: bool) -> Result<()> {
    let view = edit.view;
    let Some(old) = record_of(view, name).filter(|_| !is_on_record(view, name, new)) else {
        return Ok(());
    };
    let (host, then) = (&view.hosts[name], &old.facts.machine);
    let mut record = old.clone();
    if old.was_retired {
        if has_guests && (then.is_unknown() || then.boot == new.machine.boot) {
            return Err(returns::still_runs_guests(name));
        }
        if !has_guests && is_reboot(&old.facts, new) && host.intent.retirees.has_boot(then.boot) {
            intent::amend(edit, host, 0, |intent| intent.retirees.forget_boot(then.boot));
        }
        (record.facts, record.was_retired) = (new.clone(), false);
        edit.put(Key::Host(name.to_owned()), &record);
        return Ok(());
    }
    let known = old.rivals.iter().position(|rival| {
        rival.facts.machine.boot == new.machine.boot || look_alike(&rival.facts, new)
    });
    let has_stopped = old.silent || old.facts.address == new.address;
    // Where the record says nothing, only guests show that this is the machine that had them.
    let is_the_same =
        has_stopped && if then.is_unknown() { has_guests } else { look_alike(&old.facts, new) };
    let is_the_same = is_the_same && (!may_be_a_clone(&old.facts, new) || host.is_vacant());
    let kept = rescues::kept_by(view, host).next();
    let may_succeed = match host.audited {
        // A name that stands for no guests may pass on. One with guests needs it, to be drained.
        true => host.is_vacant() && kept.is_none() && (has_stopped || has_guests),
        // Only a machine that had the name can have guests, so this ledger may be from before that.
        false => has_stopped && if has_guests { known.is_none() } else { is_drained(view, host) },
    };

    if let Some(known) = known.filter(|_| is_the_same || may_succeed || !has_guests) {
        record.rivals.remove(known);
    }
    if is_the_same || may_succeed {
        (record.facts, record.silent) = (new.clone(), true);
        if has_guests && !is_the_same {
            // Until its guests are recorded it looks vacant, and the other would take the name back.
            record.audited = Incarnation::default();
        }
        edit.require(Key::HostGuard(name.to_owned()));
        edit.put(Key::Host(name.to_owned()), &record);
        return Ok(());
    }
    if has_guests && host.audited && known.is_none() && record.rivals.len() < MAX_RIVALS {
        tracing::warn!(host = name, address = new.address, "a second machine has this name");
        record.rivals.push(Rival { facts: new.clone() });
    }
    if record != *old {
        put(edit, name, &record);
    }
    Err(refusal(host, old, kept))
}

fn refusal(host: &HostEntry, record: &HostRecord, kept: Option<LastCopy>) -> Problem {
    let (name, address) = (&host.name, &record.facts.address);
    let advice = match (record.silent, kept) {
        (true, Some(LastCopy { guest, .. })) => format!(
            "which keeps the last copy of {guest}; start it and recover that guest, or to give \
             the copy up, retire {name} and join this machine anew"
        ),
        (true, None) => format!(
            "which is silent and may still run guests; start it, or if it is dead for good, \
             retire {name} and join this machine anew"
        ),
        (false, _) => "which is up; give this machine a name of its own".to_owned(),
    };
    Problem::new(Code::Forbidden, format!("{name} is another machine, at {address}, {advice}"))
}
