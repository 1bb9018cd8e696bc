//! The drain that a host orders for itself when its machine shuts down.

use stillpoint_api::{NewDrain, Result, Uncordon};

use super::mark;
use crate::Controller;
use crate::drains::overlap::is_paced;
use crate::placement::Selector;
use crate::records::DrainRecord;
use crate::view::{HostEntry, View};

/// Of its cordon. No token can have this name.
fn owner(host: &str) -> String {
    format!("host:{host}")
}

fn mover<'v>(view: &'v View, host: &HostEntry) -> Option<&'v DrainRecord> {
    host.drain().map(|id| &view.drains[&id].record)
}

/// Whether the host's guests have no place, and might have one but for the drain's `avoid`.
fn is_fenced_in(host: &HostEntry, mover: &DrainRecord) -> bool {
    host.status.stalled && !mover.avoid.is_empty()
}

/// If a host has ordered this for itself, it takes the host over from any other drain. It keeps that
/// one's limits on each move, but waits for none of its other hosts.
pub fn take_over(view: &View, order: &DrainRecord) -> Option<DrainRecord> {
    let name = order.hosts.first().filter(|name| order.owner == Some(owner(name)))?;
    let host = &view.hosts[name];
    let old = mover(view, host)?;
    Some(DrainRecord {
        deadline: old.deadline,
        max_blackout: old.max_blackout,
        per_host: old.per_host,
        per_destination: old.per_destination,
        prefer: old.prefer.clone(),
        avoid: if is_fenced_in(host, old) { Selector::default() } else { old.avoid.clone() },
        ..order.clone()
    })
}

impl Controller {
    fn own_cordons(&self, name: &str) -> Result<Vec<String>> {
        let view = self.store.view();
        let cordons = mark::cordons(&view, self.host_named(&view, name)?);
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
            mover(&view, host).map_or(is_first, |mover| {
                let is_own = mover.owner == Some(owner(name));
                (is_first || is_own) && (is_paced(mover) || is_fenced_in(host, mover))
            })
        };
        if !is_needed {
            return Ok(());
        }
        let reason = Some("its machine is shutting down".into());
        let order = NewDrain { hosts: vec![name.into()], reason, ..NewDrain::default() };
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
