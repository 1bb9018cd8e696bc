//! A power switch for each host.
//!
//! The controllers run the real `fence_ipmilan`. Its `ipmitool` is a stand-in that reaches the lab
//! through a socket in the lab's folder, which works from every network namespace and from no other machine.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stillpoint_api::Problem;
use stillpoint_transport::pki::{fingerprint, write_private};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::task::spawn_blocking;

use crate::{Cluster, Fault, FaultKind, Process, Role, processes};

pub(crate) const FOLDER: &str = "power";
pub(crate) const FENCE_FILE: &str = "fence.toml";
const SOCKET: &str = "socket";
const AGENT: &str = "/usr/sbin/fence_ipmilan";

/// What the controllers may do with the switches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fencing {
    /// Ask whether a silent host is off
    Check,
    /// Also cut its power
    PowerOff,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Press {
    Status,
    Off,
    On,
}

#[derive(Serialize, Deserialize)]
struct Request {
    host: String,
    press: Press,
    is_by_agent: bool,
}

pub(crate) struct Switches {
    listener: UnixListener,
    /// The cuts that switches have made, and that "on" undoes.
    cuts: tokio::sync::Mutex<BTreeMap<String, Fault>>,
    by_agents: Mutex<Vec<AgentCut>>,
}

/// A controller has cut the power of a host that was on.
#[derive(Clone, Debug)]
pub struct AgentCut {
    pub host: String,
    pub began: std::time::Instant,
    /// The names of the guests that had a process there.
    pub guests: BTreeSet<String>,
}

/// What the host gives as its `--machine-uuid`.
pub fn machine_uuid(host: &str) -> String {
    let hex = fingerprint(host.as_bytes());
    [0..8, 8..12, 12..16, 16..20, 20..32].map(|field| &hex[field]).join("-")
}

/// A socket's path is short, and a lab's folder may not be.
fn socket_in(folder: &File) -> String {
    format!("/proc/self/fd/{}/{SOCKET}", folder.as_raw_fd())
}

impl Switches {
    pub fn install(fencing: Fencing, folder: &Path, program: &Path) -> Result<Self> {
        ensure!(
            Path::new(AGENT).exists(),
            "a lab with fencing needs {AGENT}; install the package fence-agents"
        );
        let quoted =
            |path: &Path| format!("'{}'", path.display().to_string().replace('\'', "'\\''"));
        let (tool, lab) = (folder.join("ipmitool"), folder.parent().unwrap_or(folder));
        let (program, lab) = (quoted(program), quoted(lab));
        fs::write(
            &tool,
            format!("#!/bin/sh\nexec {program} lab ipmitool --dir {lab} -- \"$@\"\n"),
        )?;
        fs::set_permissions(&tool, fs::Permissions::from_mode(0o700))?;
        let (allow, tool) = (serde_json::to_string(&fencing)?, serde_json::to_string(&tool)?);
        let file = format!(
            "allow = {allow}\n\n[[switches]]\nhosts = \"*\"\nagent = \"{AGENT}\"\n\n\
             [switches.options]\nip = \"127.0.0.1\"\nusername = \"{{host}}\"\npower_wait = 0\n\
             ipmitool_path = {tool}\n"
        );
        write_private(folder, FENCE_FILE, &file)?;
        let listener = UnixListener::bind(socket_in(&File::open(folder)?))?;
        Ok(Self { listener, cuts: Default::default(), by_agents: Mutex::default() })
    }
}

impl Cluster {
    /// The switches answer only while this is awaited.
    pub async fn serve_switches(&self) -> Infallible {
        let Some(switches) = &self.switches else { return std::future::pending().await };
        let mut callers = FuturesUnordered::new();
        loop {
            tokio::select! {
                caller = switches.listener.accept() => match caller {
                    Ok((stream, _)) => callers.push(self.answer_at_switch(stream)),
                    Err(_) => tokio::task::yield_now().await,
                },
                Some(_) = callers.next() => {}
            }
        }
    }

    pub fn cuts_by_agents(&self) -> Vec<AgentCut> {
        self.switches.iter().flat_map(|it| it.by_agents.lock().clone()).collect()
    }

    /// The controllers' `--fence-file`. They take up a change of it within a second or two.
    pub fn fence_file(&self) -> PathBuf {
        self.folder.power().join(FENCE_FILE)
    }

    async fn answer_at_switch(&self, mut caller: UnixStream) -> Result<()> {
        let mut request = Vec::new();
        (&mut caller).take(4096).read_to_end(&mut request).await?;
        let answer = self.press(serde_json::from_slice(&request)?).await;
        let answer = answer.map_err(|cause| format!("{cause:#}"));
        Ok(caller.write_all(&serde_json::to_vec(&answer)?).await?)
    }

    /// Returns whether the host is on afterwards.
    async fn press(&self, Request { host, press, is_by_agent }: Request) -> Result<bool> {
        let switches = self.switches.as_ref().context("this lab has no switches")?;
        let member = self.member(&host)?;
        ensure!(member.daemon.node.role == Role::Host, "only hosts have switches");
        // Also one that somebody has started by hand, from `lab.json`.
        let daemons = async || {
            let data = member.daemon.node.data_dir.clone();
            spawn_blocking(move || processes::daemons_with_data_in(&data)).await
        };
        let mut cuts = switches.cuts.lock().await;
        let has_power = member.afflictions.lock().await.has_power();
        let is_on = has_power || !daemons().await?.is_empty();
        match press {
            Press::Off if is_on => {
                let began = std::time::Instant::now();
                let copies = self.copies(crate::Aim::node(&host)).await?.into_iter();
                let badges =
                    copies.filter_map(|it| stillpoint_supervisor::Badge::of_process(it.pid()));
                let guests = badges.map(|badge| badge.shape.name).collect();
                let cut = AgentCut { host: host.clone(), began, guests };
                switches.by_agents.lock().extend(is_by_agent.then_some(cut));
                let own = member.daemon.process();
                let strays =
                    Vec::from_iter(daemons().await?.into_iter().filter(|it| Some(*it) != own));
                spawn_blocking(move || Process::kill_all(&strays)).await??;
                let fault = self.inject(FaultKind::PowerOff, &host).await?;
                if let Some(earlier) = cuts.insert(host, fault) {
                    self.undo(earlier).await?;
                }
                self.publish().map(|()| false)
            }
            Press::On if !is_on => {
                let fault =
                    cuts.remove(&host).context("a fault has cut its power, and not its switch")?;
                self.undo(fault).await.map(|()| true)
            }
            _ => Ok(is_on),
        }
    }
}

/// Returns whether the host is on afterwards.
async fn call(lab: &Path, request: Request) -> Result<bool> {
    let no_lab = || Problem::invalid(format!("no lab with --fence runs in {}", lab.display()));
    let folder = File::open(lab.join(FOLDER)).map_err(|_| no_lab())?;
    let mut switch = UnixStream::connect(socket_in(&folder)).await.map_err(|_| no_lab())?;
    switch.write_all(&serde_json::to_vec(&request)?).await?;
    switch.shutdown().await?;
    let mut answer = Vec::new();
    switch.read_to_end(&mut answer).await?;
    Ok(serde_json::from_slice::<Result<bool, String>>(&answer)?.map_err(Problem::invalid)?)
}

fn word(is_on: bool) -> &'static str {
    if is_on { "on" } else { "off" }
}

#[derive(Clone, Debug, clap::Args)]
pub struct Power {
    /// The lab's folder
    #[arg(long)]
    dir: PathBuf,
    host: String,
    press: Press,
}

impl Power {
    pub(crate) async fn run(self) -> Result<()> {
        let Self { dir, host, press } = self;
        println!("{}", word(call(&dir, Request { host, press, is_by_agent: false }).await?));
        Ok(())
    }
}

/// What of `ipmitool` a controller and its agent use. The user's name says which host is meant.
#[derive(Clone, Debug, clap::Args)]
pub struct Ipmitool {
    #[arg(long)]
    dir: PathBuf,
    arguments: Vec<String>,
}

impl Ipmitool {
    pub(crate) async fn run(self) -> Result<()> {
        let after = |word: &str| {
            self.arguments.windows(2).find(|pair| pair[0] == word).map(|pair| pair[1].as_str())
        };
        let host = after("-U").context("give the host as -U")?.to_owned();
        let press = match (after("mc"), after("power")) {
            (Some("guid"), _) => {
                println!("System GUID  : {}", machine_uuid(&host));
                return Ok(());
            }
            (_, Some("status")) => Press::Status,
            (_, Some("off")) => Press::Off,
            (_, Some("on")) => Press::On,
            _ => bail!("the lab's BMC has no such command"),
        };
        let is_on = call(&self.dir, Request { host, press, is_by_agent: true }).await?;
        println!("Chassis Power is {}", word(is_on));
        Ok(())
    }
}
