//! Checks an operator's word that a machine is off against all that a controller can find out.

use std::net::SocketAddr;

use futures_util::future::try_join_all;
use stillpoint_api::{Problem, Recover, Result};
use stillpoint_state::fencing::record::FenceRecord;
use stillpoint_state::hosts::holder;
use stillpoint_state::records::Life;
use stillpoint_state::view::{HostEntry, View};

use super::guards::Knocks;
use crate::{Controller, OwnMachine};

/// Hosts may share a machine, as in a lab. Its kernel then answers for one that is off.
fn is_shared(view: &View, name: &str, address: &str) -> bool {
    let machine = |address: &str| address.rsplit_once(':').map_or(address, |it| it.0).to_owned();
    let others = view.hosts.values().filter(|it| it.is_up() && it.name != name);
    address.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback())
        || others.filter_map(HostEntry::peer).any(|it| machine(&it.address) == machine(address))
}

impl Controller {
    /// Says what shows that the host's machine is on, if anything does.
    pub(super) async fn find_sign_of_power(&self, name: &str) -> Option<String> {
        // An address can pass to another machine, and a checked switch cannot.
        match tokio::join!(biased; self.switch_says_on(name), self.find_sign_of_life(name)) {
            (Some(is_on), _) => is_on.then(|| format!("the switch of {name} says \"on\"")),
            (None, sign) => sign,
        }
    }

    /// A doubt about the switch voids only its "off". It gets its whole timeout, since a slow one
    /// looks like a dead one until then.
    async fn switch_says_on(&self, name: &str) -> Option<bool> {
        let switch = self.switch_of(name).ok()?;
        let (found, is_off) = tokio::join!(biased; switch.identify(), switch.is_off());
        let uuids = self.uuid_of(name).ok().zip(found.ok().filter(|it| !it.is_empty()));
        let has_lied = FenceRecord::of(&self.store.view(), name).has_lied;
        match (is_off.ok()?, uuids.map(|(own, found)| found.contains(&own))) {
            (false, Some(true) | None) => Some(true),
            (true, Some(true)) if !has_lied => Some(false),
            _ => None,
        }
    }

    async fn find_sign_of_life(&self, name: &str) -> Option<String> {
        // This kernel would answer a knock either way, but it can be asked for the host's processes.
        if let Some(machine) = self.machine_shared_with(name)
            && let Ok(found) = machine.find_guest_of(name).await
        {
            return found.map(|guest| format!("{guest} still has a process on {name}"));
        }
        let answers = matches!(self.knock_at(name).await, Ok(Knocks::Answered));
        answers.then(|| format!("a machine answers at the address of {name}"))
    }

    /// None also for a host in a container, whose processes may not show here.
    fn machine_shared_with(&self, name: &str) -> Option<&dyn OwnMachine> {
        let (own, addresses) = (self.config.own_machine.as_deref()?, self.addresses_of(name));
        let view = self.store.view();
        let is_here = holder::last_boot(&view, name).is_none_or(|boot| boot == own.boot());
        (is_here && addresses.iter().all(|it| is_shared(&view, name, it))).then_some(own)
    }

    /// Retiring a host calls its guests lost, and so is such a word. A drained machine may stay on.
    pub(crate) async fn check_word_for_retirement(&self, name: &str) -> Result<()> {
        let needs_no_word =
            |host: &HostEntry| host.is_fenced() || host.is_vacant() && host.is_accounted_for();
        if self.store.view().host_is(name, needs_no_word) {
            return Ok(());
        }
        self.check_has_been_off(name, "--has-been-off".into()).await
    }

    /// There the word may also mean that the machine has been off, and is on again. Its daemon
    /// then bears that out, or the operator excuses the host as well.
    pub(crate) async fn check_words_for_recovery(
        &self,
        guest: &str,
        order: &Recover,
    ) -> Result<()> {
        let hosts = {
            let view = self.store.view();
            if !self.guest_named(&view, guest).is_ok_and(|it| it.life == Life::Lost) {
                return Ok(());
            }
            let was_fenced = |host: &HostEntry| {
                host.is_fenced() || host.intent.retired && host.intent.retirees.was_fenced
            };
            let rests_on_word = |name: &&String| {
                !order.excuse.contains(name)
                    && view.host_is(name, |it| !it.is_up() && !was_fenced(it))
            };
            Vec::from_iter(order.powered_off.iter().filter(rests_on_word))
        };
        let checks =
            hosts.into_iter().map(|name| self.check_has_been_off(name, format!("--excuse {name}")));
        try_join_all(Vec::from_iter(checks)).await.map(drop)
    }

    async fn check_has_been_off(&self, name: &str, overruled_by: String) -> Result<()> {
        let Some(sign) = self.find_sign_of_power(name).await else { return Ok(()) };
        let addresses = self.addresses_of(name);
        // Whether that daemon has guests is for the recovery's survey to judge.
        match self.find_alive(name, |it| addresses.contains(&it.address)).await? {
            Some(_) => Ok(()),
            None => Err(Problem::invalid(format!(
                "{sign}, so its guests may still run. Switch it off. If it has been off since it \
                 fell silent, start its daemon, or add `{overruled_by}`"
            ))),
        }
    }
}
