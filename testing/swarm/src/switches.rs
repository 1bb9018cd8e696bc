//! The swarm's power switches. Controllers run their agent as they run any other, and a host is off
//! once a file has its name.

use std::ffi::OsString;
use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use anyhow::Result;
use stillpoint_protocol::{MachineFacts, MachineUuid};
use stillpoint_transport::pki::write_private;
use tempfile::TempDir;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

const FENCE_FILE: &str = "fence.toml";

/// It takes as long as a quick BMC does.
const AGENT: &str = r#"#!/bin/sh
while IFS== read -r key value; do
    case $key in plug) host=$value;; action) action=$value;; esac
done
sleep 0.5
case $action in
    identify) printf '%032x\n' $((${host#host-} + 1));;
    off) : > "${0%/*}/$host";;
    status) [ ! -e "${0%/*}/$host" ] || exit 2;;
    *) exit 1;;
esac
"#;

pub fn machine(host: u32) -> MachineFacts {
    let own = u64::from(host) + 1;
    let uuid = Some(MachineUuid(own.into()));
    MachineFacts { boot: own, system: own, folder: own, cards: own, uuid, ..Default::default() }
}

pub struct Switches(TempDir);

impl Switches {
    pub fn install() -> Result<Self> {
        let folder = tempfile::tempdir()?;
        let agent = folder.path().join("agent");
        fs::write(&agent, AGENT)?;
        fs::set_permissions(&agent, fs::Permissions::from_mode(0o700))?;
        let agent = serde_json::to_string(&agent)?;
        let file = format!(
            "allow = \"power-off\"\n[[switches]]\nhosts = \"*\"\nagent = {agent}\n\
             identify = {agent}\noptions.plug = \"{{host}}\"\n"
        );
        write_private(folder.path(), FENCE_FILE, &file)?;
        Ok(Self(folder))
    }

    /// For the controllers' environment.
    pub fn setting(&self) -> (&'static str, OsString) {
        ("STILLPOINT_FENCE_FILE", self.0.path().join(FENCE_FILE).into())
    }

    pub fn note_off(&self, host: &str) -> Result<()> {
        Ok(fs::write(self.0.path().join(host), "")?)
    }

    pub fn hosts_off(&self) -> Result<Vec<String>> {
        let names = fs::read_dir(self.0.path())?.flatten().map(|it| it.file_name().into_string());
        Ok(names.flatten().filter(|name| name.starts_with("host-")).collect())
    }
}

/// Makes a dead host's address answer nothing, as a dead machine's does. A closed port would refuse,
/// which proves that a machine lives; a listener whose queue is full drops every packet.
pub async fn stay_silent(address: SocketAddr) {
    let listen = || {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(0)
    };
    // The host's own listener closes a moment after its power has gone.
    let listener = loop {
        match listen() {
            Ok(listener) => break listener,
            Err(_) => sleep(Duration::from_millis(5)).await,
        }
    };
    let filler = timeout(Duration::from_secs(1), TcpStream::connect(address)).await;
    let _held = (listener, filler);
    std::future::pending().await
}
