//! Real members on loopback addresses of their own. Their supervisors are tasks of the test.

use std::fs;
use std::future::pending;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use stillpoint_etcd::{Etcd, EtcdConfig, Health, find_program, probe, provision};
use stillpoint_etcd_member as member;
use stillpoint_ledger::{Ledger, LedgerSource};
use tempfile::TempDir;
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

/// Only a hang takes this long.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub const ALL: [usize; 3] = [0, 1, 2];

pub struct Cluster<const N: usize = 3> {
    pub members: [member::Args; N],
    supervisors: [Option<Supervisor>; N],
    dir: TempDir,
}

struct Supervisor {
    task: JoinHandle<anyhow::Result<()>>,
    retire: Arc<Notify>,
}

impl Cluster {
    pub async fn start() -> Self {
        Self::of_size().await
    }
}

impl<const N: usize> Cluster<N> {
    pub async fn of_size() -> Self {
        _ = tracing_subscriber::fmt().with_test_writer().try_init();
        let dir = tempfile::tempdir().unwrap();
        // Nobody else uses this address, so its ports stay free for a restart.
        let ip = Ipv4Addr::new(127, 0, rand::random_range(1..=255), rand::random());
        let ports = free_ports(ip, 2 * N);
        let describe = |i: usize| format!("m{i}={},{}", ports[i], ports[i + N]).parse().unwrap();
        let members: [_; N] = std::array::from_fn(|i| member::Args {
            name: format!("m{i}"),
            identity: dir.path().join(format!("identity-{i}")),
            data_dir: dir.path().join(format!("data-{i}")),
            listen: ports[i],
            peer_listen: ports[i + N],
            members: (0..N).map(describe).collect(),
            etcd: Some(dir.path().join(format!("program-{i}"))),
        });
        let names = vec![ip.to_string(), "127.0.0.1".to_owned()];
        let identities = members.iter().map(|member| (&member.identity, names.clone()));
        provision([dir.path()], identities).unwrap();
        let mut cluster = Self { members, supervisors: [const { None }; N], dir };
        (0..N).for_each(|member| cluster.install(member, ""));
        cluster.run_all().await;
        // A founder that first serves in a store that is in use may end its incarnation.
        let has_served = |member: &member::Args| member.data_dir.join("served-as").exists();
        eventually(async || cluster.members.iter().all(has_served).then_some(())).await;
        cluster
    }

    /// Makes the member's program a script that runs `first`, and then becomes etcd with a log.
    pub fn install(&self, member: usize, first: &str) {
        let (etcd, log) = (find_program().unwrap(), self.scratch(&format!("log-{member}")));
        let script = format!("#!/bin/sh\n{first}\nexec {etcd:?} \"$@\" 2>>{log:?}\n");
        // Not by this process: a program cannot start while another thread's child has it open.
        let mut write = Command::new("sh");
        write.args(["-c", r#"printf %s "$0" >"$1" && chmod +x "$1""#, &script]);
        assert!(write.args(&self.members[member].etcd).status().unwrap().success());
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

    /// Returns once etcd runs.
    pub async fn run(&mut self, member: usize) {
        self.supervise(member);
        eventually(async || self.pid(member)).await;
    }

    pub fn supervise(&mut self, member: usize) {
        let (args, retire) = (self.members[member].clone(), Arc::new(Notify::new()));
        let retired = retire.clone();
        let task = tokio::spawn(async move {
            let mut run = std::pin::pin!(member::run(args, pending()));
            tokio::select! {
                biased;
                () = retired.notified() => pending().await,
                ended = &mut run => ended,
            }
        });
        assert!(self.supervisors[member].replace(Supervisor { task, retire }).is_none());
    }

    /// Leaves its etcd running with nobody to watch it.
    pub fn retire_supervisor(&self, member: usize) {
        self.supervisors[member].as_ref().unwrap().retire.notify_one();
    }

    /// Starts a supervisor that gives up, and returns why.
    pub async fn refusal(&mut self, member: usize) -> String {
        self.supervise(member);
        let ended = timeout(PATIENCE, &mut self.supervisors[member].as_mut().unwrap().task).await;
        self.kill(member);
        format!("{:#}", ended.unwrap().unwrap().unwrap_err())
    }

    pub async fn run_all(&mut self) {
        for member in 0..N {
            self.run(member).await;
        }
        self.leader().await;
    }

    /// As after a power cut.
    pub fn run_together(&mut self) {
        (0..N).for_each(|member| self.supervise(member));
    }

    /// The etcd that runs on the member's disk.
    pub fn pid(&self, member: usize) -> Option<Pid> {
        let disk = format!("\0{}\0", self.members[member].data_dir.join("etcd").display());
        let threads = fs::read_dir("/proc/self/task").unwrap().flatten();
        let children = threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok());
        let children = children.collect::<String>();
        let mut children = children.split_whitespace();
        let words = |pid| fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        Pid::from_raw(children.find(|pid| words(*pid).contains(&disk))?.parse().ok()?)
    }

    /// The supervisor and its etcd.
    pub fn kill(&mut self, member: usize) {
        self.supervisors[member].take().inspect(|supervisor| supervisor.task.abort());
        if let Some(pid) = self.pid(member) {
            _ = kill_process(pid, Signal::KILL);
            _ = waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT);
        }
    }

    pub fn kill_all(&mut self) {
        (0..N).for_each(|member| self.kill(member));
    }

    /// Only etcd gets it.
    pub fn signal(&self, member: usize, signal: Signal) {
        kill_process(self.pid(member).unwrap(), signal).unwrap();
    }

    /// Returns a file that is there for as long as the member uses its present disk.
    pub fn mark_disk(&self, member: usize) -> PathBuf {
        let mark = self.members[member].data_dir.join("etcd/mark");
        fs::write(&mark, "").unwrap();
        mark
    }

    pub async fn health(&self, member: usize) -> Option<Health> {
        probe(&self.config().urls[member], self.dir.path()).await.ok()
    }

    pub fn metrics(&self, member: usize) -> String {
        self.curl(member, "metrics", &[])
    }

    pub fn curl(&self, member: usize, path: &str, options: &[&str]) -> String {
        let mut curl = Command::new("curl");
        curl.current_dir(self.dir.path().join(stillpoint_etcd::TLS_FOLDER));
        curl.args("-s --noproxy * --cacert ca.pem --cert cert.pem --key key.pem".split(' '));
        let url = format!("{}/{path}", self.config().urls[member]);
        String::from_utf8(curl.args(options).arg(url).output().unwrap().stdout).unwrap()
    }

    /// Waits until all that were started vote under one leader.
    pub async fn leader(&self) -> usize {
        let started: Vec<_> = (0..N).filter(|member| self.supervisors[*member].is_some()).collect();
        let agreement = async {
            loop {
                let all = join_all(started.iter().map(|member| self.health(*member))).await;
                let serving: Vec<_> = all.into_iter().flatten().filter(Health::can_serve).collect();
                match serving.iter().position(|health| health.is_leader) {
                    Some(leader) if serving.len() == started.len() => return started[leader],
                    _ => sleep(Duration::from_millis(50)).await,
                }
            }
        };
        timeout(PATIENCE, agreement).await.unwrap_or_else(|_| {
            let log = |member| fs::read_to_string(self.scratch(&format!("log-{member}")));
            panic!("etcd has no leader: {:#?}", (0..N).map(log).collect::<Vec<_>>())
        })
    }

    pub fn scratch(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }
}

impl<const N: usize> Drop for Cluster<N> {
    fn drop(&mut self) {
        self.kill_all();
    }
}

pub fn free_ports(ip: impl Into<std::net::IpAddr>, count: usize) -> Vec<SocketAddr> {
    let ip = ip.into();
    let ports: Vec<_> = (0..count).map(|_| TcpListener::bind((ip, 0)).unwrap()).collect();
    ports.into_iter().map(|port| port.local_addr().unwrap()).collect()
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
