//! Raises the ledger's format, as soon as no living controller needs the older one.

use stillpoint_api::Result;
use stillpoint_handoff::Incarnation;
use stillpoint_state::carried::Horizon;
use stillpoint_state::format::{FORMAT, Format, SHARED_FORMAT};
use stillpoint_state::key::Key;
use stillpoint_state::store::Edit;
use stillpoint_state::view::View;

use crate::Controller;
use crate::config::Upgrade;

#[derive(Default)]
pub struct Preparation {
    was_upgraded: bool,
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
            found.was_upgraded = self.remember_upgrade(&view);
            !view.is_upgraded() && self.may_upgrade(&view)
        };
        if is_due {
            found.prepared = Some(self.store.shut_out_older().await?);
        }
        Ok(found)
    }

    fn may_upgrade(&self, view: &View) -> bool {
        self.config.upgrade != Upgrade::Never
            && view.older_controllers().all(|address| address == self.config.address)
    }

    /// Whether this cluster has been upgraded, which a lost or restored ledger may not show.
    fn remember_upgrade(&self, view: &View) -> bool {
        let mut known = self.known_hosts.lock();
        let was_upgraded = view.is_upgraded() || known.was_upgraded;
        if std::mem::replace(&mut known.was_upgraded, was_upgraded) != was_upgraded {
            self.config.on_known_hosts.iter().for_each(|observer| observer(&known));
        }
        was_upgraded
    }
}

/// Raises the format if this incarnation is prepared.
pub fn write_format(edit: &mut Edit, found: &Preparation) {
    let view = edit.view;
    let is_raised = !view.is_upgraded() && found.prepared == Some(view.incarnation);
    // Its disk is from before the upgrade, and 0.3.0 left hosts no word of a lost guest's deletion.
    if is_raised && found.was_upgraded && view.losses.guests().any(|id| view.guests[&id].inherited)
    {
        Horizon::fall_behind(edit);
    }
    if is_raised || view.format.is_none() {
        let version = if is_raised { FORMAT } else { SHARED_FORMAT };
        edit.put(Key::Format, &Format { version });
        edit.once_durable(move |_| tracing::info!("the ledger has format {version}"));
    }
}

#[cfg(test)]
mod tests;
