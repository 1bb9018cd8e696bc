//! Wires the daemons to the real world: sockets, disks, processes, logs and signals.

mod bridges;
pub mod controller;
mod conversion;
pub mod etcd_member;
pub mod host;
mod inspector;
mod local;
pub mod log;
pub mod machine;
mod qemu;
pub mod revocations;
pub mod settings;
pub mod switches;
mod user;
mod vm_files;
mod vms;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use clap::Args;
use stillpoint_api::{GuestService, Problem, Span};
use stillpoint_keys::{Keeper, Warden, WithKeys, keep_controller_current, keep_host_current};
use stillpoint_protocol::{Endpoint, Identity};
use stillpoint_server::Api;
use stillpoint_transport::pki::{Credentials, describe, store_cluster_id};
use stillpoint_transport::{Marks, TlsNetwork};
use tokio::net::TcpListener;

use crate::flags::address;

/// What both daemons are told.
#[derive(Args)]
struct NodeFlags {
    /// The folder with this node's certificate and keys
    #[arg(long, value_name = "DIR", env = "STILLPOINT_IDENTITY")]
    identity: PathBuf,
    /// The folder for this node's data, which is made if it is missing
    #[arg(long, value_name = "DIR", env = "STILLPOINT_DATA_DIR")]
    data_dir: PathBuf,
    /// Where to listen for other nodes
    #[arg(long, value_name = "IP:PORT", env = "STILLPOINT_LISTEN")]
    listen: SocketAddr,
    /// Where other nodes reach this one [default: --listen]
    #[arg(long, value_name = "HOST:PORT", env = "STILLPOINT_ADVERTISE", value_parser = address)]
    advertise: Option<String>,
    /// Where to serve the HTTPS API
    #[arg(long, value_name = "IP:PORT", env = "STILLPOINT_API_LISTEN")]
    api_listen: SocketAddr,
    /// The DSCP value of calls between nodes, heartbeats and final pauses
    #[arg(long, value_name = "0-63", env = "STILLPOINT_DSCP", default_value_t = 0)]
    #[arg(value_parser = dscp())]
    dscp: u8,
    /// The age at which this node gets itself a new key and certificate
    #[arg(long, value_name = "DURATION", env = "STILLPOINT_RENEW_AFTER", default_value = "90d")]
    renew_after: Span,
    /// The least severe events to log: error, warn, info or debug
    #[arg(long, value_name = "LEVEL", env = "STILLPOINT_LOG_LEVEL", default_value = "info")]
    log_level: tracing::Level,
    /// How to write each event to stderr
    #[arg(long, value_name = "FORMAT", env = "STILLPOINT_LOG_FORMAT", default_value = "text")]
    log_format: log::Format,
    /// Check the settings and the identity folder, and exit without starting
    #[arg(long)]
    check: bool,
}

fn dscp() -> clap::builder::RangedI64ValueParser<u8> {
    clap::value_parser!(u8).range(0..64)
}

/// A node that has its identity and its ports, and serves nothing yet.
struct Node {
    credentials: Credentials,
    keeper: Arc<Keeper>,
    network: Arc<TlsNetwork>,
    api_listener: TcpListener,
    /// Where other nodes reach it.
    address: String,
    /// Where clients reach it.
    url: String,
    _log: log::Log,
}

impl NodeFlags {
    /// Also checks what can be checked without changing anything.
    fn keys(&self, identity: &Identity) -> Result<Arc<Keeper>> {
        if self.renew_after.0.as_secs() == 0 {
            Err(Problem::invalid("--renew-after is at least 1s"))?;
        }
        let keeper = Keeper::load(&self.identity, self.renew_after.0)?;
        let credentials = keeper.credentials();
        if credentials.identity() != identity {
            let (dir, found) = (self.identity.display(), describe(credentials.identity()));
            let wanted = describe(identity);
            Err(Problem::invalid(format!("{dir} has the certificate of {found}, not {wanted}")))?;
        }
        if self.advertise.is_none() && self.listen.ip().is_unspecified() {
            let listen = self.listen;
            Err(Problem::invalid(format!("nobody can dial {listen}, so --advertise is needed")))?;
        }
        // A daemon starts all the same, since other nodes take it, and its guests need it.
        let checked = self.advertise.as_ref().filter(|_| self.check);
        if let Some((address, _)) = checked.and_then(|it| it.rsplit_once(':'))
            && !credentials.is_valid_for(address.trim_matches(['[', ']']))
        {
            Err(Problem::invalid(format!(
                "clients would refuse its certificate at {address}; get one for that address with \
                 `join --replace` or `add controller`"
            )))?;
        }
        Ok(keeper)
    }

    async fn open(&self, identity: &Identity, page_dscp: u8) -> Result<Node> {
        self.open_after(identity, page_dscp, || Ok(())).await.map(|(node, ())| node)
    }

    /// `prepare` runs before any port is open, so that no caller waits for it.
    async fn open_after<T>(
        &self,
        identity: &Identity,
        page_dscp: u8,
        prepare: impl FnOnce() -> Result<T>,
    ) -> Result<(Node, T)> {
        let log = log::start(self.log_level, self.log_format);
        let keeper = self.keys(identity)?;
        let credentials = keeper.credentials();
        // Ledgers and snapshots hold guests' secrets.
        rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o077));
        stillpoint_os::survive_large_files();
        if let Err(error) = store_cluster_id(&self.identity, &credentials.cluster_id()) {
            let id = credentials.cluster_id();
            tracing::warn!(%error, id, "could not store the cluster's id; write it to that file");
        }
        if let Err(error) = keeper.repair() {
            tracing::warn!(%error, "could not complete an earlier change of keys");
        }
        let prepared = prepare()?;
        let marks = Marks { urgent: self.dscp, pages: page_dscp };
        let network = (TlsNetwork::bind_marked(self.listen, &credentials, marks).await)
            .with_context(|| format!("cannot listen on {}", self.listen))?;
        let api_listener = stillpoint_transport::listen(self.api_listen)
            .with_context(|| format!("cannot listen on {}", self.api_listen))?;
        let address = self.advertise.clone().unwrap_or_else(|| network.local_addr().to_string());
        let api = api_listener.local_addr()?;
        let url = match address.rsplit_once(':') {
            Some((host, _)) if api.ip().is_unspecified() || api.ip() == self.listen.ip() => {
                format!("https://{host}:{}", api.port())
            }
            _ => format!("https://{api}"),
        };
        Ok((Node { credentials, keeper, network, api_listener, address, url, _log: log }, prepared))
    }
}

impl Node {
    /// Serves until SIGTERM or SIGINT. There is nothing to flush: being killed must be safe anyway.
    async fn serve(
        self,
        daemon: Arc<impl Endpoint + GuestService + 'static>,
        warden: Option<Arc<Warden>>,
        api: Api,
        for_nodes: &tokio::runtime::Handle,
    ) -> Result<()> {
        let interruption = stillpoint_os::interrupted();
        // Clients must not take the files that nodes and guests need.
        let api = api.with_room_for(stillpoint_os::open_files_limit() as usize / 4 * 3);
        let heard = daemon.clone();
        self.credentials.revoked().ask(move |id| heard.is_revoked(id));
        let there = for_nodes.enter();
        match &warden {
            Some(warden) => tokio::spawn(keep_controller_current(warden.clone())),
            None => tokio::spawn(keep_host_current(self.keeper.clone(), self.network.clone())),
        };
        self.network.serve(Arc::new(WithKeys { daemon, keeper: self.keeper, warden }));
        drop(there);
        tracing::info!(
            version = env!("CARGO_PKG_VERSION"),
            cluster = self.credentials.cluster_id(),
            address = self.address,
            api = self.url,
            "{} has started",
            describe(self.credentials.identity()),
        );
        tokio::spawn(api.serve(self.api_listener, self.credentials.api_server_config()));
        report_readiness();
        interruption.await;
        tracing::info!("stopping; guests go on running");
        Ok(())
    }
}

/// Tells systemd, if that started the daemon and waits for this.
fn report_readiness() {
    if let Err(error) = sd_notify::notify(&[sd_notify::NotifyState::Ready]) {
        tracing::warn!(%error, "could not tell systemd that the daemon has started");
    }
}

fn report_sound_settings() -> Result<()> {
    crate::terminal::note("the settings are sound");
    Ok(())
}
