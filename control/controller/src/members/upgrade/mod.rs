//! When the ledger's format is raised. That shuts out older controllers for good, so it waits for each
//! that has been seen to come back upgraded. See `journal/format-gate.md`.

use std::time::Duration;

use stillpoint_api::Result;
use stillpoint_handoff::Incarnation;
use stillpoint_state::format::{FORMAT, Format, SHARED_FORMAT};
use stillpoint_state::key::Key;
use stillpoint_state::store::Edit;
use stillpoint_state::view::View;

use crate::Controller;
use crate::config::Upgrade;

/// For an older controller that was restarting when the first newer one came, and so was never seen.
const WAIT_FOR_UNSEEN: Duration = Duration::from_secs(30);

impl Controller {
    /// What this controller's record says. One that keeps the old format passes for an old one.
    pub(super) fn highest_format(&self) -> u32 {
        if self.config.upgrade == Upgrade::Never { SHARED_FORMAT } else { FORMAT }
    }

    /// Shuts out older controllers if it is time, and returns the incarnation that may be upgraded.
    pub(super) async fn prepare_upgrade(&self) -> Result<Option<Incarnation>> {
        let is_shared = self.store.condition().members > 0;
        let is_due = {
            let view = self.store.view();
            let was_upgraded = self.remember_upgrade(&view);
            !view.is_upgraded() && self.may_upgrade(&view, is_shared, was_upgraded)
        };
        Ok(if is_due { Some(self.store.shut_out_older().await?) } else { None })
    }

    fn may_upgrade(&self, view: &View, is_shared: bool, was_upgraded: bool) -> bool {
        let mut others =
            view.members.iter().filter(|(address, _)| **address != self.config.address);
        match self.config.upgrade {
            Upgrade::Never => false,
            _ if others.any(|(_, other)| other.format < FORMAT) => false,
            Upgrade::Auto if is_shared && !was_upgraded => {
                let is_new = view.format.is_none() && !self.has_outlived(view);
                let has_waited = view.read_at.is_some_and(|it| it.elapsed() >= WAIT_FOR_UNSEEN);
                is_new || has_waited && view.older_controllers().is_empty()
            }
            Upgrade::Auto | Upgrade::Now => true,
        }
    }

    /// Whether this cluster has been upgraded, which a lost or restored ledger may not show.
    fn remember_upgrade(&self, view: &View) -> bool {
        // An older controller that writes again was put back on purpose.
        let is_undone = view.members.values().any(|member| {
            member.format < FORMAT && !member.was_missed && member.written > member.since
        });
        let mut known = self.known_hosts.lock();
        let was_upgraded = view.is_upgraded() || known.was_upgraded && !is_undone;
        if std::mem::replace(&mut known.was_upgraded, was_upgraded) != was_upgraded {
            self.config.on_known_hosts.iter().for_each(|observer| observer(&known));
        }
        was_upgraded
    }
}

/// Raises the format if this incarnation is `prepared`, or else notes whom that waits for.
pub fn write_format(edit: &mut Edit, prepared: Option<Incarnation>) {
    let view = edit.view;
    let format = match view.is_upgraded() || prepared == Some(view.incarnation) {
        true => Format { version: FORMAT, ..Format::default() },
        false => Format { version: SHARED_FORMAT, kept_for: view.older_controllers() },
    };
    if view.format.as_ref() != Some(&format) {
        edit.put(Key::Format, &format);
        let Format { version, kept_for } = format;
        edit.once_durable(move |_| tracing::info!(?kept_for, "the ledger has format {version}"));
    }
}

#[cfg(test)]
mod tests;
