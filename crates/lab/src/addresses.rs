//! Loopback addresses that no other lab uses.
//!
//! A lab claims a block of 127.0.0.0/8 by listening on its first address, and gives each node one
//! of the others. The ports lie outside the range from which the kernel numbers outgoing
//! connections, so a dead node's ports stay free for its restart.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use anyhow::{Context, Result, bail};

const BLOCK_BITS: u32 = 12;

/// The most nodes in one lab.
pub const MAX_NODES: usize = (1 << BLOCK_BITS) - 1;

/// Every lab claims its block on this port, whichever ports its nodes use.
const CLAIM_PORT: u16 = 17399;

const TRIES: usize = 200;

/// Where one node listens.
#[derive(Clone, Copy, Debug)]
pub struct Address {
    pub ip: Ipv4Addr,
    first_port: u16,
}

impl Address {
    const PORTS: u16 = 4;

    pub fn api(self) -> SocketAddr {
        self.port(0)
    }

    pub fn peer(self) -> SocketAddr {
        self.port(1)
    }

    /// Where a proxy listens for the node's [`peer`](Self::peer) port.
    pub fn peer_proxy(self) -> SocketAddr {
        self.port(2)
    }

    fn port(self, offset: u16) -> SocketAddr {
        (self.ip, self.first_port + offset).into()
    }

    /// Fails if another program listens on one of these ports of every address.
    fn is_free(self) -> bool {
        (0..Self::PORTS).all(|offset| TcpListener::bind(self.port(offset)).is_ok())
    }
}

pub struct Block {
    first: Address,
    _claim: TcpListener,
}

impl Block {
    pub fn claim() -> Result<Self> {
        let (base, claim) = claim_any_block()?;
        let outgoing = outgoing_ports();
        let first = (CLAIM_PORT + 1..u16::MAX - Address::PORTS)
            .step_by(Address::PORTS.into())
            .filter(|port| !outgoing.contains(port) && !outgoing.contains(&(port + Address::PORTS)))
            .chain([CLAIM_PORT + 1])
            .map(|first_port| Address { ip: Ipv4Addr::from_bits(base + 1), first_port })
            .find(|address| address.is_free())
            .context("no loopback ports are free")?;
        Ok(Self { first, _claim: claim })
    }

    pub fn address(&self, node: usize) -> Address {
        assert!(node < MAX_NODES);
        Address { ip: Ipv4Addr::from_bits(self.first.ip.to_bits() + node as u32), ..self.first }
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
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn blocks_that_are_held_at_once_never_overlap() {
        let blocks: Vec<_> = (0..400).map(|_| Block::claim().unwrap()).collect();
        let firsts: BTreeSet<_> = blocks.iter().map(|block| block.address(0).ip).collect();
        assert_eq!(firsts.len(), blocks.len());
        for block in &blocks {
            let [first, last] = [0, MAX_NODES - 1].map(|node| block.address(node).ip.to_bits());
            assert_eq!(first >> BLOCK_BITS, last >> BLOCK_BITS);
        }
    }
}
