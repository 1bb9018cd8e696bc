//! `stillpoint etcd-member`: starts one etcd member, whatever has happened to its disk.
//!
//! Raft trusts a voter to remember what it has acknowledged, and nothing on a disk shows that it is
//! an old copy. So if the others can do without this member, it has them begin a new term first,
//! after which nothing rests on its memory. With an empty disk, one from before it last rejoined, or
//! one that is ahead of theirs, it comes back as a learner, which has no vote until it has
//! caught up. If they cannot do without it, it starts from its disk. If it has none, it waits for them.

mod cold_start;
mod rejoin;
mod trial;

use std::convert::Infallible;
use std::fs;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf, absolute};
use std::process::Command;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};
use stillpoint_net::pki::{CA_FILE, CERTIFICATE_FILE, KEY_FILE, write_private};
use tokio::process::Child;

use self::rejoin::Others;
use crate::TLS_FOLDER;
use crate::program::installed_program;

/// In a member's identity folder once it has run. It keeps a member that lost its disk from
/// founding the cluster a second time.
pub const FORMED_FILE: &str = "etcd-formed";

/// In its data folder, while it is a learner.
const LEARNER_FILE: &str = "learner";

/// In both folders once it has rejoined. They differ if the disk belongs to an earlier membership.
const SEAT_FILE: &str = "etcd-seat";

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// This member's name, as in one --member
    #[arg(long)]
    pub name: String,
    /// Its identity folder, which must outlive the data folder
    #[arg(long, value_name = "DIR")]
    pub identity: PathBuf,
    /// Where etcd keeps its data
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// Where to listen for controllers
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:2379")]
    pub listen: SocketAddr,
    /// Where to listen for the other members
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:2380")]
    pub peer_listen: SocketAddr,
    /// Where controllers and members reach a member; give one for each, this one too
    #[arg(id = "member", long, value_name = "NAME=HOST:PORT,HOST:PORT", required = true)]
    pub members: Vec<Member>,
    /// The etcd program [default: etcd on the PATH]
    #[arg(long, value_name = "FILE")]
    pub etcd: Option<PathBuf>,
}

#[derive(Clone, Debug)]
pub struct Member {
    pub name: String,
    pub client_url: String,
    pub peer_url: String,
}

impl FromStr for Member {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts =
            text.split_once('=').and_then(|(name, rest)| Some((name, rest.split_once(',')?)));
        let (name, (client, peer)) =
            parts.ok_or("a member looks like a=10.0.0.1:2379,10.0.0.1:2380")?;
        let [client_url, peer_url] = [client, peer].map(|address| format!("https://{address}"));
        Ok(Self { name: name.into(), client_url, peer_url })
    }
}

/// Becomes etcd, under the same process id.
pub async fn run(args: Args) -> Result<Infallible> {
    let error = prepare(&args).await?.exec();
    Err(error).context("cannot run etcd")
}

/// Returns the command that runs this member, once it is safe for the member to vote.
pub async fn prepare(args: &Args) -> Result<Command> {
    let me = args.members.iter().find(|member| member.name == args.name);
    let me = me.with_context(|| format!("no --member is named {:?}", args.name))?;
    let program = args.etcd.clone().or_else(installed_program);
    let program = program.context("there is no etcd on the PATH; install it, or pass --etcd")?;
    ensure!(program.is_file(), "there is no program {}", program.display());
    let plan = Plan { args, me, program };
    let others = Others::new(&plan)?;
    others.make_safe().await?;
    write_private(&args.identity, FORMED_FILE, "")?;
    if plan.learner_file().exists() {
        others.catch_up().await?;
        fs::remove_file(plan.learner_file())?;
    }
    plan.command(&plan.disk(), args.listen)
}

struct Plan<'a> {
    args: &'a Args,
    me: &'a Member,
    program: PathBuf,
}

impl Plan<'_> {
    /// All that etcd writes.
    fn disk(&self) -> PathBuf {
        self.args.data_dir.join("etcd")
    }

    fn has_log(&self) -> bool {
        self.disk().join("member/wal").exists()
    }

    /// Whether the disk is that of the voter that the others know, however old it is.
    fn has_voters_disk(&self) -> bool {
        let [noted, on_disk] = [&self.args.identity, &self.args.data_dir]
            .map(|dir| fs::read(dir.join(SEAT_FILE)).ok());
        self.has_log() && noted == on_disk && !self.learner_file().exists()
    }

    fn learner_file(&self) -> PathBuf {
        self.args.data_dir.join(LEARNER_FILE)
    }

    /// Its paths are absolute, so it can run in any folder.
    fn command(&self, disk: &Path, listen: SocketAddr) -> Result<Command> {
        let Self { args, me, .. } = self;
        let mut command = Command::new(absolute(&self.program)?);
        let members =
            args.members.iter().map(|member| format!("{}={}", member.name, member.peer_url));
        // A learner's file lists the members as they were when it was added. Both of these settings
        // count only for an empty disk.
        let (state, members) = match fs::read_to_string(self.learner_file()) {
            Ok(members) => ("existing", members),
            Err(_) => ("new", members.collect::<Vec<_>>().join(",")),
        };
        command.arg("--data-dir").arg(absolute(disk)?).args([
            format!("--name={}", me.name),
            format!("--listen-client-urls=https://{listen}"),
            format!("--listen-peer-urls=https://{}", args.peer_listen),
            format!("--advertise-client-urls={}", me.client_url),
            format!("--initial-advertise-peer-urls={}", me.peer_url),
            format!("--initial-cluster={members}"),
            format!("--initial-cluster-state={state}"),
        ]);
        let tls = absolute(args.identity.join(TLS_FOLDER))?;
        for side in ["", "peer-"] {
            command.arg(format!("--{side}client-cert-auth"));
            for (flag, file) in
                [("trusted-ca", CA_FILE), ("cert", CERTIFICATE_FILE), ("key", KEY_FILE)]
            {
                command.arg(format!("--{side}{flag}-file")).arg(tls.join(file));
            }
        }
        command.args([
            // An election can fall into a guest's blackout, so these are half of etcd's defaults.
            "--heartbeat-interval=50",
            "--election-timeout=500",
            // A member that comes back from a partition must not unseat the leader.
            "--pre-vote",
            "--quota-backend-bytes=8589934592",
            "--enable-grpc-gateway=false",
            "--logger=zap",
            "--log-level=warn",
        ]);
        Ok(command)
    }
}

/// Runs etcd as a child that cannot outlive this process.
#[allow(unsafe_code)]
fn spawn(command: Command) -> Result<Child> {
    let mut command = tokio::process::Command::from(command);
    // SAFETY: the closure makes one system call, and neither allocates nor locks.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
    command.kill_on_drop(true).spawn().context("cannot run etcd")
}
