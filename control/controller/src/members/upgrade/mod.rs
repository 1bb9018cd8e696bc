//! When the ledger's format is raised. That shuts out older controllers for good, so it waits for each
//! that is known to come back upgraded. See `journal/format-gate.md`.

mod witnesses;

use std::collections::BTreeSet;
use std::time::Duration;

use stillpoint_api::Result;
use stillpoint_handoff::Incarnation;
use stillpoint_state::carried::Horizon;
use stillpoint_state::format::{FORMAT, Format, SHARED_FORMAT};
use stillpoint_state::key::Key;
use stillpoint_state::store::Edit;
use stillpoint_state::view::View;

pub use self::witnesses::Witnesses;
use crate::Controller;
use crate::config::Upgrade;

/// For an older controller that was restarting when the first newer one came, and so was never seen.
const WAIT_FOR_UNSEEN: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Preparation {
    is_shared: bool,
    was_upgraded: bool,
    /// Controllers that only hosts know of.
    unseen: BTreeSet<String>,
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
        let is_shared = self.store.condition().members > 0;
        let mut found = Preparation { is_shared, ..Preparation::default() };
        let is_due = {
            let view = self.store.view();
            found.was_upgraded = self.remember_upgrade(&view);
            !view.is_upgraded() && self.may_upgrade(&view, &mut found)
        };
        if is_due {
            found.prepared = Some(self.store.shut_out_older().await?);
        }
        Ok(found)
    }

    fn may_upgrade(&self, view: &View, found: &mut Preparation) -> bool {
        let mut others =
            view.members.iter().filter(|(address, _)| **address != self.config.address);
        match self.config.upgrade {
            Upgrade::Never => false,
            _ if others.any(|(_, other)| other.format < FORMAT) => false,
            Upgrade::Auto if found.is_shared && !found.was_upgraded => {
                if view.format.is_none() && !self.has_outlived(view) {
                    return true;
                }
                let has_waited = view.read_at.is_some_and(|it| it.elapsed() >= WAIT_FOR_UNSEEN);
                let is_next = has_waited && view.older_controllers().is_empty();
                let unseen = is_next.then(|| self.unseen_controllers(view)).flatten();
                found.unseen = unseen.clone().unwrap_or_default();
                unseen.is_some_and(|unseen| unseen.is_empty())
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

/// Raises the format if this incarnation is prepared, or else notes whom that waits for.
pub fn write_format(edit: &mut Edit, found: &Preparation) {
    let view = edit.view;
    let is_raised = !view.is_upgraded() && found.prepared == Some(view.incarnation);
    let format = match view.is_upgraded() || is_raised {
        true => Format { version: FORMAT, ..Format::default() },
        false => Format {
            version: SHARED_FORMAT,
            kept_for: &view.older_controllers() | &found.unseen,
            awaits_hosts: found.is_shared && witnesses::some_cannot_tell(view),
        },
    };
    // Its disk is from before the upgrade, and 0.3.0 left hosts no word of a lost guest's deletion.
    if is_raised && found.was_upgraded && view.losses.guests().any(|id| view.guests[&id].inherited)
    {
        Horizon::fall_behind(edit);
    }
    if view.format.as_ref() != Some(&format) {
        edit.put(Key::Format, &format);
        let Format { version, kept_for, awaits_hosts } = format;
        edit.once_durable(move |_| {
            tracing::info!(?kept_for, awaits_hosts, "the ledger has format {version}")
        });
    }
}

#[cfg(test)]
mod tests;
