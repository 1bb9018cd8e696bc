//! Asks the whole fleet about a machine before its power is cut, at no call for each host.
//!
//! The answers to heartbeats name the address, every host knocks there, and only one that gets an
//! answer says so.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use futures_util::future::join_all;
use stillpoint_api::{Problem, Result};
use stillpoint_protocol::{KNOCK_PATIENCE, Wanted};
use stillpoint_state::hosts::heartbeat_interval;
use stillpoint_state::view::View;
use tokio::time::{Instant, sleep, timeout};

use crate::Controller;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const HOP: Duration = Duration::from_secs(2);

/// By address: until when it is sought, and who has reached it meanwhile.
#[derive(Default)]
pub struct Searches(BTreeMap<String, (Instant, Option<String>)>);

impl Searches {
    fn end_old_ones(&mut self) {
        self.0.retain(|_, (until, _)| Instant::now() < *until + HOP);
    }
}

fn is_a_hosts(view: &View, source: IpAddr) -> bool {
    let name = source.to_string();
    view.hosts.values().filter_map(|host| host.record.as_ref()).any(|record| {
        record.facts.machine.addresses.contains(&name)
            || record.facts.address.parse().is_ok_and(|it: SocketAddr| it.ip() == source)
    })
}

impl Controller {
    /// Refuses if any host reaches the machine, or if it tries to connect to any controller.
    pub(super) async fn check_reaches_nobody(&self, name: &str) -> Result<(), String> {
        let addresses = self.addresses_of(name);
        let wanted = {
            let view = self.store.view();
            let record = view.hosts.get(name).and_then(|host| host.record.as_ref());
            let others = record.iter().flat_map(|it| &it.facts.machine.addresses);
            let sources = others.filter_map(|it| it.parse().ok()).collect();
            // A slow controller asks for half as many heartbeats.
            Wanted { addresses, sources, time: heartbeat_interval(&view) * 2 + KNOCK_PATIENCE }
        };
        let others =
            self.ask_controllers(wanted.time + HOP, |to| Box::pin(to.search(wanted.clone())));
        let (own, others) = tokio::join!(biased; self.search(&wanted), others);
        let mut signs = vec![own.map_err(|problem| problem.detail)?];
        for (controller, answer) in others {
            match answer {
                Ok(sign) => signs.push(sign),
                Err(_) if !self.live_controllers().contains(&controller) => {}
                Err(_) => return Err(format!("the controller {controller} may hear it")),
            }
        }
        match signs.into_iter().flatten().next() {
            Some(sign) => Err(self.note_life(name, &sign).await),
            None => Ok(()),
        }
    }

    /// This controller's part. Returns the sign of life, if there is one.
    pub(crate) async fn search(&self, wanted: &Wanted) -> Result<Option<String>> {
        let until = Instant::now() + wanted.time;
        for address in &wanted.addresses {
            let searches = &mut self.fencing.searches.lock();
            searches.end_old_ones();
            let (end, _) = searches.0.entry(address.clone()).or_insert((until, None));
            *end = until.max(*end);
        }
        let is_reached = || {
            let searches = self.fencing.searches.lock();
            wanted.addresses.iter().any(|it| searches.0.get(it).is_some_and(|it| it.1.is_some()))
        };
        let look = async {
            while !is_reached() {
                let looks = wanted.addresses.iter();
                let looks = looks.map(|it| self.network.is_dialled_by(it, &wanted.sources));
                if join_all(looks).await.into_iter().collect::<Result<Vec<_>>>()?.contains(&true) {
                    return Ok(true);
                }
                sleep(LOOK_EVERY).await;
            }
            Ok(false)
        };
        let (is_dialled, deaf) = tokio::join!(biased;
            timeout(wanted.time, look),
            self.network.find_deaf_callers(wanted.time),
        );
        let is_dialled: Result<bool> = is_dialled.unwrap_or(Ok(false));
        if is_dialled? {
            return Ok(Some("its machine tries to connect".into()));
        } else if is_reached() {
            return Ok(Some("its machine answers another host".into()));
        }
        match deaf?.into_iter().find(|source| !is_a_hosts(&self.store.view(), *source)) {
            None => Ok(None),
            Some(source) => Err(Problem::unsent(format!(
                "a machine tries to connect from {source}, and may be this one behind NAT"
            ))),
        }
    }

    /// For the answer to a heartbeat.
    pub(crate) fn sought_addresses(&self) -> Vec<String> {
        let searches = &mut self.fencing.searches.lock();
        searches.end_old_ones();
        let open = searches.0.iter().filter(|(_, (_, finder))| finder.is_none());
        open.map(|(address, _)| address.clone()).collect()
    }

    pub(crate) fn note_reached(&self, address: &str, by: &str) {
        if let Some((_, finder @ None)) = self.fencing.searches.lock().0.get_mut(address) {
            tracing::info!(address, by, "a host reaches a machine that no controller does");
            *finder = Some(by.into());
        }
    }
}
