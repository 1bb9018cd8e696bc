//! Gives a lab its network, and asks the switch what it has seen.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::path::Path;

use anyhow::{Context, Result};

use crate::addresses::{Address, Port};
use crate::cores::Berths;
use crate::network::{Gateway, Place, Spec, Switch};
use crate::traps::Traps;
use crate::{Cluster, Cut, Network, Role, SwitchStats};

pub struct Wiring {
    pub switch: Switch,
    /// The address that the gateway gives to clients.
    pub clients: Ipv4Addr,
    /// For each node's address, what runs a command in its namespace.
    pub entrances: HashMap<Ipv4Addr, Vec<String>>,
    _gateway: Gateway,
}

impl Wiring {
    pub async fn start(
        network: &Network,
        program: &Path,
        nodes: &[(&Address, Place)],
        clients: Ipv4Addr,
        traps: Option<&mut Traps>,
        berths: &Berths,
    ) -> Result<Self> {
        let apis = nodes.iter().map(|(address, _)| address.socket(Port::Api)).collect();
        let spec = Spec::new(network, apis, clients, traps.as_ref().map(|it| it.socket.as_str()));
        let program = program.to_owned();
        let (gateway, attachments) =
            tokio::task::spawn_blocking(move || Gateway::start(&program, &spec)).await??;
        let places = nodes.iter().map(|(address, place)| (address.ip(), *place));
        let (mut ports, mut entrances, mut listeners) = (Vec::new(), HashMap::new(), Vec::new());
        for ((address, place), own) in places.chain([(clients, Place::Core)]).zip(attachments) {
            ports.push((address, place, own.port));
            entrances.insert(address, own.enter);
            listeners.extend(own.steps);
        }
        if let Some(traps) = traps {
            listeners.into_iter().try_for_each(|listener| traps.serve(listener))?;
        }
        let threads = berths.of_switch(ports.len());
        let switch = Switch::start(network, ports, threads)?;
        Ok(Self { switch, clients, entrances, _gateway: gateway })
    }
}

impl Cluster {
    /// Lets exactly `bytes` more pass from one node to another, TLS included, and then resets every
    /// connection between the two, once.
    pub fn cut_link_after(&self, from: &str, to: &str, bytes: u64) -> Result<Cut> {
        let way = (self.ip_of(from)?, self.ip_of(to)?);
        Ok(self.wiring()?.switch.connections().cut_after(way, bytes))
    }

    /// All that TCP has carried from one node to another, without its headers and repeats.
    pub fn bytes_passed(&self, from: &str, to: &str) -> Result<u64> {
        let way = (self.ip_of(from)?, self.ip_of(to)?);
        Ok(self.wiring()?.switch.connections().path(way).bytes)
    }

    /// The controller that a host has last called, as the switch saw it.
    pub fn controller_of(&self, host: &str) -> Result<String> {
        let (host, mut connections) = (self.ip_of(host)?, self.wiring()?.switch.connections());
        let controllers = self.daemons(Role::Controller);
        let last = controllers.max_by_key(|it| connections.path((host, it.address.ip())).last_call);
        Ok(last.context("there is no controller")?.node.name.clone())
    }

    /// Since the last call, if the lab has a network.
    pub fn take_switch_stats(&self) -> Option<SwitchStats> {
        self.wiring.as_ref().map(|wiring| wiring.switch.take_stats())
    }

    pub(crate) fn wiring(&self) -> Result<&Wiring> {
        self.wiring.as_ref().context("this lab was started without a `network`")
    }

    pub(crate) fn ip_of(&self, node: &str) -> Result<Ipv4Addr> {
        Ok(self.member(node)?.daemon.address.ip())
    }
}
