//! `stillpoint lab up`, and that no lab leaves a process behind.

use std::path::Path;
use std::process::{Output, Stdio};

use rustix::process::Signal;
use stillpoint_lab::{LabFile, Node, Role};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::harness::*;

fn lab_up(dir: &Path, arguments: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(["lab", "up", "--dir"]).arg(dir).args(arguments.split(' ')).kill_on_drop(true);
    command
}

/// A `lab up` process with a guest on each of two hosts.
struct Up {
    process: Child,
    file: LabFile,
    api: Client,
    guests: Vec<Process>,
    dir: TempDir,
}

impl Up {
    async fn start() -> Self {
        let dir = scratch();
        // A relative folder shows that argv does not depend on where the lab was started.
        let mut command = lab_up("lab".as_ref(), "--hosts 2 --link 1Gbit --host-memory 1GiB");
        let process = command.current_dir(&dir).stderr(Stdio::null()).spawn().unwrap();
        let path = dir.path().join("lab/lab.json");
        let bytes = eventually("lab.json exists", async || Ok(std::fs::read(&path)?)).await;
        let api = Client::new(&ClientConfig::load(&path).unwrap()).unwrap();
        let mut guests = Vec::new();
        for host in [A, B] {
            let guest = NewGuest { host: Some(host.into()), ..small(&format!("on-{host}")) };
            guests.extend(Process::find(api.create_guest(guest).await.unwrap().pid.unwrap()));
        }
        Self { process, file: serde_json::from_slice(&bytes).unwrap(), api, guests, dir }
    }

    fn node(&self, name: &str) -> (&Node, Process) {
        let node = self.file.nodes.iter().find(|node| node.name == name).unwrap();
        (node, Process::find(node.pid.unwrap()).unwrap())
    }

    /// Kills a node, deletes its data, and starts it from its argv in another folder.
    async fn restart_elsewhere(&self, name: &str) -> Child {
        let (node, process) = self.node(name);
        Process::kill_all(&[process]).unwrap();
        std::fs::remove_dir_all(&node.data_dir).unwrap();
        let mut command = Command::new(&node.argv[0]);
        command.args(&node.argv[1..]).current_dir("/").env_clear().stderr(Stdio::null());
        let child = command.spawn().unwrap();
        eventually("the guest answers", async || Ok(self.api.guest("on-host-0").await?)).await;
        child
    }
}

/// Every process that has this folder in its arguments.
fn processes_naming(dir: &Path) -> Vec<Vec<String>> {
    let all = procfs::process::all_processes().unwrap().flatten();
    all.filter_map(|process| process.cmdline().ok())
        .filter(|argv| argv.iter().any(|word| Path::new(word).starts_with(dir)))
        .collect()
}

async fn ends_everything_on(signal: Signal) {
    let (mut up, neighbour) = tokio::join!(Up::start(), Lab::start());
    neighbour.create(small("on-host-0")).await;
    let _restarted = up.restart_elsewhere(A).await;
    Process::freeze_all(&[up.node(B).1, up.guests[1]]).unwrap();

    Process::find(up.process.id().unwrap()).unwrap().signal(signal);
    let status = patiently("the lab", up.process.wait()).await.unwrap();
    let is_clean =
        || up.guests.iter().all(|g| g.is_gone()) && processes_naming(up.dir.path()).is_empty();
    assert!(signal == Signal::KILL || status.success() && is_clean(), "{status}");
    eventually("every process is gone", async || {
        anyhow::ensure!(is_clean(), "{:?}", processes_naming(up.dir.path()));
        Ok(())
    })
    .await;
    assert!(!up.dir.path().join("lab/lab.json").exists());
    neighbour.move_to("on-host-0", B).await;
}

#[tokio::test]
async fn sigterm_ends_frozen_and_restarted_processes_too_and_no_other_labs() {
    ends_everything_on(Signal::TERM).await;
}

#[tokio::test]
async fn sigint_ends_frozen_and_restarted_processes_too_and_no_other_labs() {
    ends_everything_on(Signal::INT).await;
}

#[tokio::test]
async fn sigkill_ends_frozen_and_restarted_processes_too_and_no_other_labs() {
    ends_everything_on(Signal::KILL).await;
}

#[tokio::test]
async fn lab_json_describes_a_ready_cluster_whose_nodes_start_again_from_argv() {
    let up = Up::start().await;
    let roles: Vec<_> = up.file.nodes.iter().map(|node| (&*node.name, node.role)).collect();
    assert_eq!(roles, [(A, Role::Host), (B, Role::Host), (CONTROLLER, Role::Controller)]);
    for host in up.api.hosts(Filter::default()).await.unwrap().items {
        assert_eq!((host.state, &host.api), (HostState::Up, &up.node(&host.name).0.api));
        assert_eq!((host.memory_bytes, host.link_bytes_s), (1 << 30, Some(125_000_000)));
    }
    let _restarted = up.restart_elsewhere(CONTROLLER).await;
}

#[tokio::test]
async fn an_interruption_during_the_start_leaves_no_process() {
    let dir = scratch();
    let mut lab = lab_up(dir.path(), "--hosts 50").spawn().unwrap();
    let first_log = dir.path().join("logs/host-0.log");
    eventually("a host has started", async || Ok(first_log.metadata()?)).await;
    Process::find(lab.id().unwrap()).unwrap().signal(Signal::INT);
    patiently("the lab", lab.wait()).await.unwrap();
    assert_eq!(processes_naming(dir.path()), [[""; 0]; 0]);
}

#[tokio::test]
async fn a_panic_leaves_no_process_and_no_witness_files() {
    let dir = scratch();
    let config = LabConfig { witness: true, ..LabConfig::new(dir.path(), PROGRAM) };
    let cluster = Cluster::start(config).await.unwrap();
    cluster.client().create_guest(small("g")).await.unwrap();
    let (guests, witnesses) = (cluster.guest_processes(None), cluster.witness_dir());
    let witnesses = witnesses.canonicalize().unwrap();
    let panicking = tokio::spawn(async move {
        let _owned = cluster;
        std::panic::resume_unwind(Box::new(()));
    });
    assert!(panicking.await.unwrap_err().is_panic());
    assert!(guests[0].is_gone() && processes_naming(dir.path()).is_empty());
    assert!(witnesses.starts_with(dir.path()) || !witnesses.exists());
}

#[track_caller]
fn assert_fails(output: Output, code: i32, cause: &str) {
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(code) && message.contains(cause), "{message}");
}

#[tokio::test]
async fn a_lab_refuses_a_folder_that_is_in_use_or_is_not_a_labs() {
    let up = Up::start().await;
    let second = lab_up(&up.dir.path().join("lab"), "--hosts 1").output().await;
    assert_fails(second.unwrap(), 1, "another lab");
    up.api.guest("on-host-0").await.unwrap();

    let precious = up.dir.path().join("data/thesis");
    std::fs::create_dir_all(&precious).unwrap();
    assert_fails(lab_up(up.dir.path(), "--hosts 1").output().await.unwrap(), 2, "data");
    assert!(precious.exists());
}

#[tokio::test]
async fn a_lab_says_up_front_that_the_machine_is_too_small() {
    let dir = scratch();
    let mut limited = Command::new("sh");
    limited.args(["-c", "ulimit -n 100 && exec \"$0\" lab up --hosts 100 --dir \"$1\"", PROGRAM]);
    assert_fails(limited.arg(dir.path()).output().await.unwrap(), 1, "open files");
    let arguments = "--hosts 2 --controllers 2";
    assert_fails(lab_up(dir.path(), arguments).output().await.unwrap(), 2, "etcd");
    let arguments = "--hosts 2 --plan missing --machine 127.0.0.1 --first-host 0";
    assert_fails(lab_up(dir.path(), arguments).output().await.unwrap(), 2, "missing");
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn shares_of_one_plan_form_one_cluster_and_each_ends_only_its_own_processes() {
    let dir = scratch();
    let [.., high, low] = std::process::id().to_be_bytes();
    let machines = [0, 0x80].map(|half| format!("127.255.{}.{low}", high % 0x7f + half));
    let mut plan = Command::new(PROGRAM);
    plan.args(["lab", "plan", "--dir", "plan", "--controllers", &machines[0]]).current_dir(&dir);
    assert!(plan.output().await.unwrap().status.success());

    let mut shares = Vec::new();
    for (number, machine) in machines.iter().enumerate() {
        let arguments = format!("--plan plan --machine {machine} --first-host {number} --hosts 1");
        let mut command = lab_up(machine.as_ref(), &arguments);
        shares.push(command.current_dir(&dir).stderr(Stdio::null()).spawn().unwrap());
    }
    for machine in &machines {
        let file = dir.path().join(machine).join("lab.json");
        eventually("the share is ready", async || Ok(file.metadata()?)).await;
    }
    let api = Client::new(&ClientConfig::load(&dir.path().join("plan/client.json")).unwrap());
    let api = api.unwrap();
    let stays = api.create_guest(small("stays")).await.unwrap();
    api.create_guest(small("moves")).await.unwrap();
    let id = api.migrate(moving("moves", B)).await.unwrap().id;
    let moved = eventually("the guest has moved", async || {
        anyhow::ensure!(api.migration(&id).await?.activated);
        Ok(Process::find(api.guest("moves").await?.pid.unwrap()).unwrap())
    })
    .await;

    Process::find(shares[1].id().unwrap()).unwrap().signal(Signal::KILL);
    eventually("the second share is gone", async || {
        anyhow::ensure!(processes_naming(&dir.path().join(&machines[1])).is_empty());
        Ok(())
    })
    .await;
    assert!(moved.is_gone());
    assert_eq!(api.guest("stays").await.unwrap().pid, stays.pid);
    Process::find(shares[0].id().unwrap()).unwrap().signal(Signal::TERM);
    assert!(shares[0].wait().await.unwrap().success());
}
