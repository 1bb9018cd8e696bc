//! Silence is not death. A host that was given up on may only be cut off, and run the guest still,
//! so no recovery rests on one until the operator says that its machine is off.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use stillpoint_api::{Problem, Recover, Result};

use crate::Controller;
use crate::hosts::retirees;
use crate::record::Subject;
use crate::records::GuestRecord;
use crate::view::{HostEntry, View};

/// A machine that is off costs a recovery this much.
const ASK_BUDGET: Duration = Duration::from_secs(1);

/// The hosts that may run the guest, of those that are retired, once were, or are `unanswered`.
fn suspects<'a>(
    view: &'a View,
    guest: &GuestRecord,
    unanswered: &BTreeSet<&String>,
) -> Vec<&'a HostEntry> {
    let is_suspect = |host: &&HostEntry| {
        let name = &host.name;
        host.retiree_may_run(view, guest)
            || unanswered.contains(name) && (!host.audited || guest.recovering_on.contains(name))
    };
    view.hosts.values().filter(is_suspect).collect()
}

impl Controller {
    /// Comes after the survey, in which the hosts that are `unanswered` were excused.
    pub(super) async fn check_silences(
        &self,
        guest: &GuestRecord,
        order: &Recover,
        unanswered: BTreeSet<&String>,
    ) -> Result<()> {
        let (id, name) = (guest.facts.id, &guest.facts.name);
        let (suspects, retired): (Vec<_>, Vec<_>) = {
            let view = self.store.view();
            let describe =
                |host: &HostEntry| (host.name.clone(), host.peer().filter(|_| host.mark.retired));
            suspects(&view, guest, &unanswered).into_iter().map(describe).unzip()
        };
        let ask = async |peer: &Option<_>| {
            self.host_client(peer.as_ref()?, ASK_BUDGET).traces(id, None, None).await.ok()
        };
        let (answers, mut unproven) = (join_all(retired.iter().map(ask)).await, Vec::new());
        for (host, answer) in suspects.iter().zip(answers) {
            if answer.is_some_and(|traces| traces.has_process) {
                return Err(Problem::unsent(format!(
                    "a copy of {name} is alive on {host}, which is retired; power that machine off"
                )));
            }
            unproven.extend((!order.powered_off.contains(host)).then_some(host.as_str()));
        }
        if !unproven.is_empty() {
            let hosts = unproven.join(",");
            return Err(Problem::unsent(format!(
                "{name} may still run on a machine that fell silent as {hosts}, if that was only \
                 cut off. Make sure that each is off, or has been since, and add `--powered-off {hosts}`"
            )));
        }
        for host in &suspects {
            tracing::warn!(
                guest = name,
                host,
                "taking the operator's word that the machine is off"
            );
            self.note_powered_off(host, guest).await?;
        }
        Ok(())
    }

    async fn note_powered_off(&self, name: &str, guest: &GuestRecord) -> Result<()> {
        let write = self.store.transact(|edit| {
            let host = self.host_named(edit.view, name)?;
            Ok(retirees::take_word(edit, host, guest, self.wall_ms()))
        });
        // A ledger that forgets this only asks again.
        if write.await? {
            self.publish([Subject::Host(name.into())]).await;
        }
        Ok(())
    }
}
