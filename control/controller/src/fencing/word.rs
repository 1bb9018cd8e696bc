//! Checks an operator's word that a machine is off against all that a controller can find out.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::try_join_all;
use stillpoint_api::{Problem, Recover, Result};
use stillpoint_state::records::Life;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::timeout;

use super::guards::Knocks;
use crate::Controller;

/// A switch that has lost power with its host would take its whole timeout.
const SWITCH_PATIENCE: Duration = Duration::from_secs(5);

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
        let says_on = async {
            let switch = self.switch_of(name).ok()?;
            let is_off = timeout(SWITCH_PATIENCE, self.read_switch(&*switch, name)).await;
            Some(!is_off.ok()?.ok()?)
        };
        let is_shared =
            self.addresses_of(name).iter().any(|it| is_shared(&self.store.view(), name, it));
        let answers =
            async { !is_shared && matches!(self.knock_at(name).await, Ok(Knocks::Answered)) };
        // An address can pass to another machine, and a checked switch cannot.
        match tokio::join!(biased; says_on, answers) {
            (Some(true), _) => Some(format!("the switch of {name} says \"on\"")),
            (None, true) => Some(format!("a machine answers at the address of {name}")),
            _ => None,
        }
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
        let checks = hosts.into_iter().map(|name| self.check_has_been_off(name));
        try_join_all(Vec::from_iter(checks)).await.map(drop)
    }

    async fn check_has_been_off(&self, name: &str) -> Result<()> {
        let Some(sign) = self.find_sign_of_power(name).await else { return Ok(()) };
        let addresses = self.addresses_of(name);
        // Whether that daemon has guests is for the recovery's survey to judge.
        match self.find_alive(name, |it| addresses.contains(&it.address)).await? {
            Some(_) => Ok(()),
            None => Err(Problem::invalid(format!(
                "{sign}, so its guests may still run. Switch it off. If it has been off since it \
                 fell silent, start its daemon, or add `--excuse {name}`"
            ))),
        }
    }
}
