//! Runs the etcd program.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, absolute};
use std::process::ExitStatus;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use stillpoint_etcd::TLS_FOLDER;
use stillpoint_etcd::proto::linearizable_read;
use stillpoint_transport::pki::{CA_FILE, CERTIFICATE_FILE, KEY_FILE};
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, timeout};

use crate::Plan;
use crate::disk::unless_missing;
use crate::space::QUOTA_BYTES;

/// For the etcd of a supervisor that was killed to follow it.
const PORT_TIME: Duration = Duration::from_secs(3);
const EMPTY_START_TIME: Duration = Duration::from_secs(20);
/// A leader hands over before it ends.
const STOP_TIME: Duration = Duration::from_secs(10);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// Which cluster an empty disk belongs to, as a list of `NAME=PEER_URL`. etcd ignores it for any
/// other disk.
pub(crate) enum Bootstrap {
    Found(Vec<String>),
    Join(Vec<String>),
}

/// A child that cannot outlive this process.
pub(crate) struct Etcd(Child);

impl Etcd {
    pub fn start(plan: &Plan<'_>, bootstrap: Bootstrap) -> Result<Self> {
        let listeners = [plan.args.listen, plan.args.peer_listen];
        Self::spawn(plan, &plan.disk.store(), listeners, bootstrap)
    }

    pub async fn exit(&mut self) -> Result<ExitStatus> {
        Ok(self.0.wait().await?)
    }

    pub async fn kill(&mut self) -> Result<()> {
        Ok(self.0.kill().await?)
    }

    pub async fn stop(mut self) -> Result<()> {
        if let Some(pid) = self.0.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
            kill_process(pid, Signal::TERM)?;
        }
        match timeout(STOP_TIME, self.exit()).await {
            Ok(status) => status.map(drop),
            Err(_) => self.kill().await,
        }
    }

    #[allow(unsafe_code)]
    fn spawn(
        plan: &Plan<'_>,
        store: &Path,
        [listen, peer_listen]: [SocketAddr; 2],
        bootstrap: Bootstrap,
    ) -> Result<Self> {
        let (state, members) = match bootstrap {
            Bootstrap::Found(members) => ("new", members),
            Bootstrap::Join(members) => ("existing", members),
        };
        let mut command = Command::new(&plan.program);
        command.arg("--data-dir").arg(absolute(store)?).args([
            format!("--name={}", plan.me.name),
            format!("--listen-client-urls=https://{listen}"),
            format!("--listen-peer-urls=https://{peer_listen}"),
            format!("--advertise-client-urls={}", plan.me.client_url),
            format!("--initial-advertise-peer-urls={}", plan.me.peer_url),
            format!("--initial-cluster={}", members.join(",")),
            format!("--initial-cluster-state={state}"),
            format!("--quota-backend-bytes={QUOTA_BYTES}"),
        ]);
        let tls = absolute(plan.args.identity.join(TLS_FOLDER))?;
        for side in ["", "peer-"] {
            command.arg(format!("--{side}client-cert-auth"));
            for (flag, file) in
                [("trusted-ca", CA_FILE), ("cert", CERTIFICATE_FILE), ("key", KEY_FILE)]
            {
                command.arg(format!("--{side}{flag}-file")).arg(tls.join(file));
            }
        }
        command.args([
            // No move begins during an election, so these are half of etcd's defaults.
            "--heartbeat-interval=50",
            "--election-timeout=500",
            // A member that comes back from a partition must not unseat the leader.
            "--pre-vote",
            // Or etcd takes in no learner while any voter is down. Only members that cannot vote
            // are ever removed, and a learner changes no majority.
            "--strict-reconfig-check=false",
            // etcd keeps its log in memory until the next snapshot, by default for 100,000 writes.
            "--snapshot-count=10000",
            "--enable-grpc-gateway=false",
            "--logger=zap",
            "--log-level=warn",
        ]);
        // Go's default of 100 costs a busy member a quarter more CPU.
        command.env("GOGC", std::env::var_os("GOGC").unwrap_or("400".into()));
        // SAFETY: the closure makes one system call, and neither allocates nor locks.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        Ok(Self(command.kill_on_drop(true).spawn().context("cannot run etcd")?))
    }
}

/// Fails if something else has the member's ports, such as another etcd on the same disk.
pub(crate) async fn check_ports(plan: &Plan<'_>) -> Result<()> {
    let deadline = Instant::now() + PORT_TIME;
    for address in [plan.args.listen, plan.args.peer_listen] {
        while let Err(error) = TcpListener::bind(address) {
            if Instant::now() > deadline {
                bail!("cannot listen on {address}: {error}");
            }
            sleep(ASK_AGAIN_AFTER).await;
        }
    }
    Ok(())
}

/// Runs etcd alone on an empty folder, on ports that nobody knows. If that fails too, the fault lies
/// with the program, its settings or the machine, and not with what the member has stored.
pub(crate) async fn check_without_disk(plan: &Plan<'_>) -> Result<()> {
    let folder = plan.args.data_dir.join("empty");
    unless_missing(fs::remove_dir_all(&folder))?;
    let ports = [(); 2].map(|()| TcpListener::bind((Ipv4Addr::LOCALHOST, 0)));
    let [client, peer] = ports.map(|port| port?.local_addr());
    let listeners = [client?, peer?];
    let alone = Bootstrap::Found(vec![format!("{}={}", plan.me.name, plan.me.peer_url)]);
    let route = plan.route(&plan.me.client_url)?.at(listeners[0]);
    let mut etcd = Etcd::spawn(plan, &folder, listeners, alone)?;
    let serves = async || anyhow::Ok(route.connect().await?.call(linearizable_read()).await?);
    let served = timeout(EMPTY_START_TIME, async {
        while serves().await.is_err() {
            sleep(ASK_AGAIN_AFTER).await;
        }
    });
    let outcome = tokio::select! {
        status = etcd.exit() => Err(anyhow::anyhow!("it ended with {}", status?)),
        served = served => served.context("it did not serve"),
    };
    etcd.kill().await?;
    unless_missing(fs::remove_dir_all(&folder))?;
    outcome.context("etcd fails on an empty folder too, so this member keeps its disk and its vote")
}
