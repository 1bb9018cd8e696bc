//! The drain that a host orders for itself when its machine shuts down.

use stillpoint_api::{NewDrain, Result, Uncordon};
use stillpoint_handoff::GuestId;
use stillpoint_state::drains::record::{DrainRecord, is_paced};
use stillpoint_state::hosts::intent;
use stillpoint_state::placement::Selector;
use stillpoint_state::view::{HostEntry, View};

use crate::Controller;

/// Of its cordon. No token can have this name.
fn owner(host: &str) -> String {
    format!("host:{host}")
}

fn mover<'v>(view: &'v View, host: &HostEntry) -> Option<&'v DrainRecord> {
    host.drain().map(|id| &view.drains[&id].record)
}

/// Whether the host's guests have no place, and might have one but for the drain's `avoid`.
fn is_fenced_in(view: &View, host: &HostEntry, mover: &DrainRecord) -> bool {
    let may_leave = |id: &GuestId| !view.rules.of(*id).pinned;
    host.status.stalled && !mover.avoid.is_empty() && host.status.blockers.keys().any(may_leave)
}

/// If a host has ordered this for itself, it takes the host over from any other drain. It keeps that
/// one's limits on each move, but waits for none of its other hosts.
pub fn take_over(view: &View, order: &DrainRecord) -> Option<DrainRecord> {
    let name = order.hosts.first().filter(|name| order.owner == Some(owner(name)))?;
    let host = &view.hosts[name];
    let old = mover(view, host)?;
    let (avoid, last_resort) = match is_fenced_in(view, host, old) {
        true => (Selector::default(), old.avoid.clone()),
        false => (old.avoid.clone(), old.last_resort.clone()),
    };
    Some(DrainRecord {
        deadline: old.deadline,
        max_blackout: old.max_blackout,
        blackout_ceiling: old.blackout_ceiling,
        if_stuck: old.if_stuck,
        per_host: old.per_host,
        per_destination: old.per_destination,
        prefer: old.prefer.clone(),
        avoid,
        last_resort,
        ..order.clone()
    })
}

impl Controller {
    fn own_cordons(&self, name: &str) -> Result<Vec<String>> {
        let view = self.store.view();
        let cordons = intent::cordons(&view, self.host_named(&view, name)?);
        let own = cordons.filter(|cordon| cordon.owner == Some(owner(name)));
        Ok(own.map(|cordon| cordon.id.to_string()).collect())
    }

    /// One that an operator has cancelled leaves its cordon, and is not ordered again.
    pub(crate) async fn begin_own_drain(&self, name: &str) -> Result<()> {
        self.caught_up().await?;
        let is_first = self.own_cordons(name)?.is_empty();
        let is_needed = {
            let view = self.store.view();
            let host = self.host_named(&view, name)?;
            let goes_on =
                host.open_drains().any(|(id, _)| view.drains[&id].owner == Some(owner(name)));
            mover(&view, host).map_or(is_first, |mover| {
                (is_first || goes_on) && (is_paced(mover) || is_fenced_in(&view, host, mover))
            })
        };
        if !is_needed {
            return Ok(());
        }
        let reason = Some("its machine is shutting down".into());
        let order =
            NewDrain { hosts: vec![name.into()], reason, urgent: true, ..NewDrain::default() };
        self.order_drain(order, &owner(name)).await.map(drop)
    }

    pub(crate) async fn end_own_drain(&self, name: &str) -> Result<()> {
        self.caught_up().await?;
        for id in self.own_cordons(name)? {
            let which = Uncordon { id: Some(id), ..Uncordon::default() };
            self.end_cordons(name, which, &owner(name)).await?;
        }
        Ok(())
    }
}
