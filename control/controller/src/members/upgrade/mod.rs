//! Raises the ledger's format, as soon as no living controller needs the older one.

use stillpoint_api::Result;
use stillpoint_handoff::Incarnation;
use stillpoint_state::format::{FORMAT, Format, SHARED_FORMAT};
use stillpoint_state::key::Key;
use stillpoint_state::store::Edit;
use stillpoint_state::view::{HostEntry, View};

use crate::Controller;
use crate::config::Upgrade;
use crate::known_hosts::KnownHosts;

#[derive(Default)]
pub struct Preparation {
    /// The incarnation from which older controllers have been shut out.
    prepared: Option<Incarnation>,
}

impl Controller {
    /// What this controller's record says. One that keeps the old format passes for an old one.
    pub(super) fn highest_format(&self) -> u32 {
        if self.config.upgrade == Upgrade::Never { SHARED_FORMAT } else { FORMAT }
    }

    /// Shuts out older controllers if it is time.
    pub(super) async fn prepare_upgrade(&self) -> Result<Preparation> {
        let mut found = Preparation::default();
        let is_due = {
            let view = self.store.view();
            self.remember_upgrade(&view);
            !view.has_newest_format() && self.may_upgrade(&view)
        };
        if is_due {
            found.prepared = Some(self.store.shut_out_older().await?);
        }
        Ok(found)
    }

    fn may_upgrade(&self, view: &View) -> bool {
        self.config.upgrade != Upgrade::Never
            && view.controllers_below(FORMAT).all(|address| address == self.config.address)
    }

    /// A lost or restored ledger does not show that its cluster has been upgraded.
    fn remember_upgrade(&self, view: &View) {
        let mut known = self.known_hosts.lock();
        if view.is_upgraded() && !std::mem::replace(&mut known.was_upgraded, true) {
            self.config.on_known_hosts.iter().for_each(|observer| observer(&known));
        }
    }
}

/// Refuses a disk of 0.3 or earlier in a cluster that has been upgraded since. Those releases left
/// hosts no word of a lost guest's deletion, so hosts could not put such a disk right.
pub fn check_is_not_stale(view: &View, known: &KnownHosts) -> Result<(), String> {
    // Later releases note which machine holds a host's name.
    let is_of_0_3 =
        |host: &HostEntry| host.is_too_old() && host.holder.is_none() && !host.intent.retired;
    if known.was_upgraded && !view.is_upgraded() && view.hosts.values().any(is_of_0_3) {
        return Err("it is a copy from before the cluster's upgrade, and could list deleted \
                    guests; begin an empty ledger, which the hosts fill"
            .into());
    }
    Ok(())
}

/// Raises the format if this incarnation is prepared.
pub fn write_format(edit: &mut Edit, found: &Preparation) {
    let view = edit.view;
    let is_raised = !view.has_newest_format() && found.prepared == Some(view.incarnation);
    if is_raised || view.format.is_none() {
        let version = if is_raised { FORMAT } else { SHARED_FORMAT };
        edit.put(Key::Format, &Format { version });
        edit.once_durable(move |_| tracing::info!("the ledger has format {version}"));
    }
}

#[cfg(test)]
mod tests;
