//! A lab for one test, and the steps and assertions that tests share.

mod again;
mod cli;
mod guests;
mod migrations;

use std::fmt::Debug;
use std::ops::Deref;
use std::time::{Duration, Instant};

pub use again::*;
pub use cli::*;
pub use guests::*;
pub use migrations::*;
pub use stillpoint_api::*;
pub use stillpoint_http::*;
pub use stillpoint_lab::{Aim, Cluster, Fault, FaultKind, LabConfig, Network, Process, Step};
use tempfile::TempDir;
pub use tokio::time::sleep;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_stillpoint");

pub const A: &str = "host-0";
pub const B: &str = "host-1";
pub const C: &str = "host-2";
pub const CONTROLLER: &str = "controller-0";

/// How long a test waits for something that has no promised limit, before it calls it a hang.
pub const PATIENCE: Duration = Duration::from_secs(40);

/// How long a test watches for something that must not happen.
pub const A_WHILE: Duration = Duration::from_millis(60);

/// P1's limit on a pause call.
pub const PAUSE_LIMIT: Duration = Duration::from_secs(2);

pub struct Lab {
    cluster: Cluster,
    pub api: Client,
    /// After the cluster, which writes there until it is dropped.
    _dir: TempDir,
}

impl Deref for Lab {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Lab {
    /// Three hosts, with traps.
    pub async fn start() -> Self {
        Self::with(|_| {}).await
    }

    pub async fn networked() -> Self {
        Self::with(|config| config.network = Some(Network::default())).await
    }

    pub async fn with(adjust: impl FnOnce(&mut LabConfig)) -> Self {
        let dir = scratch();
        let mut config = LabConfig { hosts: 3, steps: true, ..LabConfig::new(dir.path(), PROGRAM) };
        adjust(&mut config);
        let cluster = Cluster::start(config).await.unwrap();
        Self { api: cluster.client(), cluster, _dir: dir }
    }

    pub async fn fault(&self, kind: FaultKind, node: &str) -> Fault {
        self.inject(kind, node).await.unwrap()
    }

    /// Undoes the fault, and waits until the node answers.
    pub async fn recover(&self, fault: Fault) {
        self.undo(fault).await.unwrap();
        self.ready().await.unwrap();
    }

    pub async fn bounce(&self, kind: FaultKind, node: &str) {
        self.recover(self.fault(kind, node).await).await;
    }

    /// Stages an operator who wrongly overrules the signs that the host's guests live.
    pub async fn retire_alive(&self, host: &str) {
        let order = || Retire { has_been_off: true, ..Retire::default() };
        eventually("it is retired", async || Ok(self.api.retire_with(host, order()).await?)).await;
    }

    pub async fn host(&self, name: &str) -> Host {
        let hosts = self.api.hosts(Filter::default()).await.unwrap().items;
        hosts.into_iter().find(|host| host.name == name).unwrap()
    }

    pub async fn assert_tidy(&self) {
        eventually("nothing is left of any attempt", async || self.check_tidy().await).await;
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        for node in self.nodes().iter().filter(|_| std::thread::panicking()) {
            let log = std::fs::read_to_string(self.log_of(&node.name)).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            eprintln!("--- {}\n{}", node.name, lines[lines.len().saturating_sub(25)..].join("\n"));
        }
    }
}

pub fn scratch() -> TempDir {
    TempDir::with_prefix_in("lab-", env!("CARGO_TARGET_TMPDIR")).unwrap()
}

/// Builds one of the C files beside this one, and loads it into every daemon.
pub fn preload(config: &mut LabConfig, name: &str) {
    let source =
        format!("{}/../../testing/system/cluster/harness/{name}.c", env!("CARGO_MANIFEST_DIR"));
    let library = config.dir.join("preloaded.so");
    let mut cc = std::process::Command::new("cc");
    assert!(cc.args(["-shared", "-fPIC", &source, "-o"]).arg(&library).status().unwrap().success());
    config.env.push(("LD_PRELOAD", library.into()));
}

/// Tries until `attempt` succeeds, and panics with its last error after [`PATIENCE`].
pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> anyhow::Result<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) if Instant::now() > deadline => panic!("never true that {what}: {error:#}"),
            Err(_) => sleep(Duration::from_millis(20)).await,
        }
    }
}

pub async fn patiently<T>(what: &str, work: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, work).await.unwrap_or_else(|_| panic!("{what} hangs"))
}

pub async fn timed<T>(work: impl Future<Output = T>) -> (T, Duration) {
    let start = Instant::now();
    (work.await, start.elapsed())
}

#[track_caller]
pub fn refused<T: Debug>(outcome: Result<T>, code: Code) -> Problem {
    let problem = outcome.expect_err("the call must be refused");
    assert_eq!(problem.code, code, "{problem}");
    problem
}

/// A size, rate or duration.
#[track_caller]
pub fn unit<T: std::str::FromStr<Err = String>>(text: &str) -> T {
    text.parse().unwrap()
}
