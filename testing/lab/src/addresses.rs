//! Addresses that no other lab uses.
//!
//! A lab on one machine claims a block of 127.0.0.0/8 by listening on its first address, and
//! gives each node one of the others. The ports lie outside the range from which the kernel numbers
//! outgoing connections, so a dead node's ports stay free for its restart.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};

const BLOCK_BITS: u32 = 12;

/// The most nodes in one lab.
pub const MAX_NODES: usize = (1 << BLOCK_BITS) - 1;

/// Every lab claims its block on this port, whichever ports its nodes use.
const CLAIM_PORT: u16 = 11399;

const TRIES: usize = 200;

const FIRST_PORT: u16 = CLAIM_PORT + 1;
const PORTS_EACH: u16 = 2;

// Even if all nodes share one address, their ports stay below those of outgoing connections.
const _: () = assert!(FIRST_PORT as usize + MAX_NODES * PORTS_EACH as usize <= 32768);

/// One of a node's ports.
#[derive(Clone, Copy)]
pub enum Port {
    /// For clients; for an etcd member, those are the controllers.
    Api,
    Peer,
}

/// Where one node listens.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Address {
    /// An IPv4 address, or a DNS name.
    pub machine: String,
    first_port: u16,
}

impl Address {
    /// The nodes on one machine each take a slot of ports.
    pub fn in_slot(machine: &str, slot: usize) -> Self {
        Self { machine: machine.into(), first_port: FIRST_PORT + slot as u16 * PORTS_EACH }
    }

    /// A machine's own name often resolves to loopback there, so a name listens on every address.
    pub fn ip(&self) -> Ipv4Addr {
        self.machine.parse().unwrap_or(Ipv4Addr::UNSPECIFIED)
    }

    /// Where to listen.
    pub fn socket(&self, port: Port) -> SocketAddr {
        (self.ip(), self.first_port + port as u16).into()
    }

    /// Where to dial, as `HOST:PORT`.
    pub fn name(&self, port: Port) -> String {
        format!("{}:{}", self.machine, self.socket(port).port())
    }

    pub fn url(&self) -> String {
        format!("https://{}", self.name(Port::Api))
    }
}

pub struct Block {
    base: u32,
    first_port: u16,
    _claim: TcpListener,
}

impl Block {
    pub fn claim() -> Result<Self> {
        let (base, claim) = claim_any_block()?;
        let outgoing = outgoing_ports();
        // Another program may listen on a port of every address.
        let is_free = |port| TcpListener::bind((Ipv4Addr::from_bits(base), port)).is_ok();
        let first_port = (FIRST_PORT..u16::MAX - PORTS_EACH)
            .step_by(PORTS_EACH.into())
            .filter(|port| !outgoing.contains(port) && !outgoing.contains(&(port + PORTS_EACH)))
            .chain([FIRST_PORT])
            .find(|&port| (port..port + PORTS_EACH).all(is_free))
            .context("no loopback ports are free")?;
        Ok(Self { base, first_port, _claim: claim })
    }

    /// The one that no node has.
    pub fn first_address(&self) -> Ipv4Addr {
        Ipv4Addr::from_bits(self.base)
    }

    pub fn addresses(&self) -> impl Iterator<Item = Address> + use<> {
        let Self { base, first_port, .. } = *self;
        let address =
            move |bits| Address { machine: Ipv4Addr::from_bits(bits).to_string(), first_port };
        (base + 1..=base + MAX_NODES as u32).map(address)
    }
}

fn claim_any_block() -> Result<(u32, TcpListener)> {
    // Other programs favour 127.0.x.y, and 127.255.255.255 is the broadcast address.
    let lowest = Ipv4Addr::new(127, 1, 0, 0).to_bits() >> BLOCK_BITS;
    let highest = Ipv4Addr::new(127, 255, 0, 0).to_bits() >> BLOCK_BITS;
    for _ in 0..TRIES {
        let base = rand::random_range(lowest..highest) << BLOCK_BITS;
        match TcpListener::bind((Ipv4Addr::from_bits(base), CLAIM_PORT)) {
            Ok(claim) => return Ok((base, claim)),
            Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {}
            Err(error) => bail!("a lab needs all of 127.0.0.0/8 on the loopback device: {error}"),
        }
    }
    bail!("another program listens on port {CLAIM_PORT} of every address, which labs need")
}

fn outgoing_ports() -> std::ops::RangeInclusive<u16> {
    let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range");
    let text = text.unwrap_or_default();
    let mut ports = text.split_whitespace().filter_map(|port| port.parse().ok());
    ports.next().unwrap_or(32768)..=ports.next().unwrap_or(60999)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn blocks_that_are_held_at_once_never_overlap() {
        let blocks: Vec<_> = (0..200).map(|_| Block::claim().unwrap()).collect();
        let all: HashSet<_> = blocks.iter().flat_map(Block::addresses).map(|it| it.ip()).collect();
        assert_eq!(all.len(), blocks.len() * MAX_NODES);
    }
}
