//! Three real members on loopback addresses of their own.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rustix::process::{Pid, Signal, kill_process};
use stillpoint_etcd::{Etcd, EtcdConfig, Health, find_program, member, probe, provision};
use stillpoint_ledger::{Ledger, LedgerSource};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

/// Only a hang takes this long.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub const ALL: [usize; 3] = [0, 1, 2];

pub struct Cluster {
    pub members: [member::Args; 3],
    children: [Option<Child>; 3],
    dir: TempDir,
}

impl Cluster {
    pub async fn start() -> Self {
        let dir = tempfile::tempdir().unwrap();
        // Nobody else uses this address, so its ports stay free for a restart.
        let ip = Ipv4Addr::new(127, 0, rand::random_range(1..=255), rand::random());
        let ports: Vec<_> = (0..6).map(|_| TcpListener::bind((ip, 0)).unwrap()).collect();
        let ports: Vec<SocketAddr> =
            ports.into_iter().map(|port| port.local_addr().unwrap()).collect();
        let everybody = ALL.map(|i| format!("m{i}={},{}", ports[i], ports[i + 3]).parse().unwrap());
        let members = ALL.map(|i| member::Args {
            name: format!("m{i}"),
            identity: dir.path().join(format!("identity-{i}")),
            data_dir: dir.path().join(format!("data-{i}")),
            listen: ports[i],
            peer_listen: ports[i + 3],
            members: everybody.to_vec(),
            etcd: Some(find_program().unwrap()),
        });
        let names = vec![ip.to_string(), "127.0.0.1".to_owned()];
        let identities = members.iter().map(|member| (&member.identity, names.clone()));
        provision([dir.path()], identities).unwrap();
        let mut cluster = Self { members, children: [None, None, None], dir };
        cluster.run_all().await;
        cluster
    }

    pub fn config(&self) -> EtcdConfig {
        EtcdConfig {
            urls: self.members[0].members.iter().map(|member| member.client_url.clone()).collect(),
            identity: self.dir.path().into(),
            cluster_id: "test".into(),
            from: None,
            history: EtcdConfig::DEFAULT_HISTORY,
        }
    }

    /// A controller of its own.
    pub async fn open(&self) -> Arc<dyn Ledger> {
        open(&Etcd::connect(&self.config()).unwrap()).await
    }

    pub async fn run(&mut self, member: usize) {
        let command = timeout(PATIENCE, member::prepare(&self.members[member])).await;
        self.spawn(member, command.unwrap().unwrap());
    }

    pub fn spawn(&mut self, member: usize, mut command: Command) {
        let log = self.scratch(&format!("log-{member}"));
        let log = std::fs::File::options().create(true).append(true).open(log).unwrap();
        self.children[member] = Some(command.stderr(log).spawn().unwrap());
    }

    pub async fn run_all(&mut self) {
        for member in ALL {
            self.run(member).await;
        }
        self.leader().await;
    }

    /// As after a power cut.
    pub async fn run_together(&mut self) {
        let members = self.members.clone();
        let prepare = async |member: usize| (member, member::prepare(&members[member]).await);
        let mut starts = FuturesUnordered::from_iter(ALL.map(prepare));
        while let Some((member, command)) = timeout(PATIENCE, starts.next()).await.unwrap() {
            self.spawn(member, command.unwrap());
        }
    }

    pub fn kill(&mut self, member: usize) {
        if let Some(mut child) = self.children[member].take() {
            child.kill().unwrap();
            child.wait().unwrap();
        }
    }

    pub fn signal(&self, member: usize, signal: Signal) {
        kill_process(Pid::from_child(self.children[member].as_ref().unwrap()), signal).unwrap();
    }

    pub async fn health(&self, member: usize) -> Option<Health> {
        probe(&self.config().urls[member], self.dir.path()).await.ok()
    }

    /// Waits until all three vote under one leader.
    pub async fn leader(&self) -> usize {
        let agreement = async {
            loop {
                let all =
                    futures_util::future::join_all(ALL.map(|member| self.health(member))).await;
                let serving: Vec<_> = all.into_iter().flatten().filter(Health::can_serve).collect();
                match serving.iter().position(|health| health.is_leader) {
                    Some(leader) if serving.len() == ALL.len() => return leader,
                    _ => sleep(Duration::from_millis(50)).await,
                }
            }
        };
        timeout(PATIENCE, agreement).await.unwrap_or_else(|_| {
            let log = |member| std::fs::read_to_string(self.scratch(&format!("log-{member}")));
            panic!("etcd has no leader: {:#?}", ALL.map(log))
        })
    }

    pub fn scratch(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        ALL.into_iter().for_each(|member| self.kill(member));
    }
}

pub async fn open(source: &Etcd) -> Arc<dyn Ledger> {
    eventually(async || source.open().await.ok()).await
}

pub async fn eventually<T>(attempt: impl AsyncFn() -> Option<T>) -> T {
    let attempts = async {
        loop {
            match attempt().await {
                Some(outcome) => return outcome,
                None => sleep(Duration::from_millis(20)).await,
            }
        }
    };
    timeout(PATIENCE, attempts).await.unwrap()
}

/// Makes `to` a copy of `from`.
pub fn copy_folder(from: &Path, to: &Path) {
    let _ = std::fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}
