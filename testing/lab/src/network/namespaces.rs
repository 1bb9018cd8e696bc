//! Makes a node's network namespace. It runs in the gateway, which has the right to.

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::OwnedFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr as UnixAddr, UnixListener};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use serde::{Deserialize, Serialize};

use super::Network;
use super::frame::NODE_MAC;
use super::port::Port;

const CABLE_END: &str = "switch";

/// What the gateway is asked to build.
#[derive(Debug, Serialize, Deserialize)]
pub struct Spec {
    /// Where each node serves its API.
    pub(super) nodes: Vec<SocketAddr>,
    /// The address from which clients reach them.
    pub(super) clients: Ipv4Addr,
    pub(super) step_socket: Option<String>,
    tcp: String,
    train_bytes: u64,
}

/// It lasts while `handle` is open, with or without a daemon in it.
pub(super) struct Namespace {
    pub handle: File,
    /// The port, and the listener for steps if there is one: abstract sockets end at a namespace.
    pub sockets: Vec<OwnedFd>,
}

impl Spec {
    pub fn new(
        network: &Network,
        nodes: Vec<SocketAddr>,
        clients: Ipv4Addr,
        step_socket: Option<&str>,
    ) -> Self {
        // A train arrives all at once, so it is kept to a millisecond of its link.
        let train_bytes = network.link.0.map_or(u64::MAX, |rate| rate.0 / 1000);
        let train_bytes = train_bytes.clamp(4 << 10, 64 << 10);
        let (tcp, step_socket) = (network.tcp.clone(), step_socket.map(String::from));
        Self { nodes, clients, step_socket, tcp, train_bytes }
    }

    /// Moves this thread into a new namespace, whose one device has this address.
    pub(super) fn enter_new(&self, address: impl std::fmt::Display) -> Result<Namespace> {
        #[allow(unsafe_code)]
        // SAFETY: only unsharing the table of files is unsafe.
        unsafe { unshare_unsafe(UnshareFlags::NEWNET) }
            .context("cannot make a network namespace")?;
        let Self { tcp, train_bytes, .. } = self;
        let mac = NODE_MAC.map(|byte| format!("{byte:02x}")).join(":");
        // The cable's other end has another MAC address, so this namespace ignores what it receives.
        ip(&format!(
            "link set lo up
             address del 127.0.0.1/8 dev lo
             address add 127.0.0.1/32 dev lo
             link add eth0 address {mac} gso_max_size {train_bytes} type veth peer name {CABLE_END}
             link set eth0 arp off up
             link set {CABLE_END} up
             address add {address}/32 dev eth0 scope global
             route add default dev eth0 src {address} congctl {tcp}\n"
        ))
        .with_context(|| {
            format!("cannot set up a veth device with the congestion control {tcp}")
        })?;
        // Lets addresses of 127.0.0.0/8 leave the machine.
        let setting = "/proc/sys/net/ipv4/conf/eth0/route_localnet";
        std::fs::write(setting, "1").with_context(|| format!("cannot write {setting}"))?;
        let mut sockets = vec![Port::open(CABLE_END).context("cannot open a packet socket")?.0];
        if let Some(name) = &self.step_socket {
            sockets.push(UnixListener::bind_addr(&UnixAddr::from_abstract_name(name)?)?.into());
        }
        Ok(Namespace { handle: File::open("/proc/thread-self/ns/net")?, sockets })
    }
}

fn ip(commands: &str) -> Result<()> {
    let (input, mut writer) = std::io::pipe()?;
    std::io::Write::write_all(&mut writer, commands.as_bytes())?;
    drop(writer);
    let output =
        Command::new("ip").args(["-batch", "-"]).stdin(input).stdout(Stdio::null()).output();
    let output = output.context("cannot run ip")?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}
