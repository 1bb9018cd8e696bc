//! Silence is not death. A host that was given up on may only be cut off, and run the guest still,
//! so no recovery rests on one until the operator says that its machine is off.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use stillpoint_api::{Problem, Recover, Result};
use stillpoint_protocol::SignOfLife;
use stillpoint_state::carried::Subject;
use stillpoint_state::hosts::retirees;
use stillpoint_state::records::GuestRecord;
use stillpoint_state::view::{HostEntry, View};

use crate::Controller;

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
    let names = BTreeSet::from_iter(view.with_retirees.iter().chain(unanswered.iter().copied()));
    names.into_iter().filter_map(|name| view.hosts.get(name)).filter(is_suspect).collect()
}

impl Controller {
    /// Comes after the survey, in which the hosts that are `unanswered` were excused.
    pub(super) async fn check_silences(
        &self,
        guest: &GuestRecord,
        order: &Recover,
        unanswered: BTreeSet<&String>,
    ) -> Result<()> {
        let name = &guest.facts.name;
        let (suspects, mut doubted): (Vec<_>, BTreeSet<_>) = {
            let view = self.store.view();
            let suspects = suspects(&view, guest, &unanswered).into_iter();
            // The word that one of these is off may have been taken before, and been wrong.
            let was_retired = |it: &HostEntry| it.intent.retired || it.intent.retirees.are_listed();
            let last_hosts = retirees::last_hosts(&view, guest);
            let retired = last_hosts.filter(|host| view.host_is(host, was_retired));
            (suspects.map(|host| host.name.clone()).collect(), retired.map(Into::into).collect())
        };
        doubted.extend(suspects.iter().cloned());
        doubted.extend(order.powered_off.iter().filter(|it| unanswered.contains(it)).cloned());
        let checks = doubted.iter().map(|it| self.check_runs_nothing(it, unanswered.contains(it)));
        try_join_all(Vec::from_iter(checks)).await?;
        let unproven = suspects.iter().filter(|host| !order.powered_off.contains(host));
        let unproven = Vec::from_iter(unproven.map(String::as_str));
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

    /// Refuses if a machine of that name is heard with guests, unless the survey has covered it.
    async fn check_runs_nothing(&self, name: &str, is_unanswered: bool) -> Result<()> {
        let surveyed = {
            let view = self.store.view();
            let host = view.hosts.get(name).filter(|host| !host.intent.retired && !is_unanswered);
            let record = host.and_then(|host| host.record.as_ref()).filter(|it| !it.was_retired);
            record.map(|record| record.facts.machine.boot)
        };
        let is_meant = |sign: &SignOfLife| sign.has_guests && Some(sign.machine.boot) != surveyed;
        self.find_alive(name, is_meant).await?.map_or(Ok(()), |alive| {
            Err(Problem::unsent(format!(
                "a guest is alive on {name}, so that machine is not off: {alive}; power it off"
            )))
        })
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
