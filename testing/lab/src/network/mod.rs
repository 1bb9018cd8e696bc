//! A network of real packets: each node in a namespace of its own, and a switch in user space.
//!
//! Nodes keep the addresses that they have in a plain lab. Only their API is reachable from the
//! caller's namespace, through the [`gateway`].

mod connections;
mod frame;
mod gateway;
mod namespaces;
mod port;
mod queues;
mod switch;

use std::net::Ipv4Addr;
use std::time::Duration;

pub use connections::Cut;
pub use gateway::{Gateway, NoNetwork, serve as serve_gateway};
pub use namespaces::Spec;
use serde::Deserialize;
use stillpoint_api::{Limit, Problem, Rate, Span};
pub use switch::{Switch, SwitchStats};

const LONGEST_DELAY: Duration = Duration::from_secs(10);

/// A sender and a receiver.
pub type Way = (Ipv4Addr, Ipv4Addr);

/// What the network is like, whatever the nodes are told. By default it only passes packets on.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    /// Each host's, each way.
    pub link: Limit<Rate>,
    /// Each rack's, each way.
    pub uplink: Limit<Rate>,
    /// Between any two nodes.
    pub rtt: Span,
    /// The share of packets that are dropped.
    pub loss: f64,
    /// Each queue's depth.
    pub buffer: Span,
    /// The congestion control of sockets that choose none.
    pub tcp: String,
}

impl Default for Network {
    fn default() -> Self {
        Self {
            link: Limit(None),
            uplink: Limit(None),
            rtt: Span(Duration::ZERO),
            loss: 0.0,
            buffer: Span(Duration::from_millis(20)),
            tcp: "cubic".into(),
        }
    }
}

impl Network {
    pub fn check(&self, has_racks: bool) -> Result<(), Problem> {
        let is_name = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'_';
        let cause = if [self.link, self.uplink].contains(&Limit(Some(Rate(0)))) {
            "network.link and network.uplink must be above zero".into()
        } else if self.uplink.0.is_some() && !has_racks {
            "network.uplink needs fleet.racks".into()
        } else if !(0.0..1.0).contains(&self.loss) {
            format!("network.loss is at least 0 and below 1, not {}", self.loss)
        } else if self.rtt.0.max(self.buffer.0) > LONGEST_DELAY {
            format!("network.rtt and network.buffer are at most {}", Span(LONGEST_DELAY))
        } else if self.tcp.is_empty() || !self.tcp.bytes().all(is_name) {
            format!("network.tcp names a congestion control, such as \"cubic\", not {:?}", self.tcp)
        } else {
            return Ok(());
        };
        Err(Problem::invalid(cause))
    }

    /// Whether packets are due at exact times, so that the switch needs cores of its own.
    pub(crate) fn is_timed(&self) -> bool {
        self.link.0.or(self.uplink.0).is_some() || !self.rtt.0.is_zero()
    }
}

/// Where a node is plugged in.
#[derive(Clone, Copy, Debug)]
pub enum Place {
    Host {
        rack: usize,
    },
    /// Beyond the uplinks, on a link without a limit: controllers, etcd and clients.
    Core,
}
