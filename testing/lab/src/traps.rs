//! Holds a host at a step of a handoff, so that a fault lands exactly there.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use stillpoint_api::Problem;
use stillpoint_host::Step;
use stillpoint_protocol::Attempt;
use tokio::io::AsyncReadExt;
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

const MAX_REPORT_BYTES: u64 = 1 << 20;

/// Waits for one attempt to reach a step. Dropping it disarms it.
pub struct Trap(oneshot::Receiver<Reached>);

impl Trap {
    /// Never returns if no attempt comes.
    pub async fn sprung(self) -> Reached {
        match self.0.await {
            Ok(reached) => reached,
            Err(_) => std::future::pending().await,
        }
    }
}

/// An attempt whose host waits at a step until this is dropped.
pub struct Reached {
    pub step: Step,
    pub attempt: Attempt,
    _host: UnixStream,
}

struct Armed {
    step: Step,
    wanted: Box<dyn Fn(&Attempt) -> bool + Send>,
    catch: oneshot::Sender<Reached>,
}

pub struct Traps {
    /// The name of the abstract socket to which hosts report.
    pub socket: String,
    armed: Arc<Mutex<Vec<Armed>>>,
    servers: Vec<AbortOnDropHandle<()>>,
}

impl Traps {
    pub async fn listen(program: &Path) -> Result<Self> {
        require_failpoints(program).await?;
        let socket = format!("stillpoint/steps/{:x}", rand::random::<u128>());
        let listener =
            net::UnixListener::bind_addr(&net::SocketAddr::from_abstract_name(&socket)?)?;
        let mut traps = Self { socket, armed: Arc::default(), servers: Vec::new() };
        traps.serve(listener)?;
        Ok(traps)
    }

    /// Each network namespace needs a listener of its own.
    pub fn serve(&mut self, listener: net::UnixListener) -> Result<()> {
        listener.set_nonblocking(true)?;
        let server = serve(UnixListener::from_std(listener)?, self.armed.clone());
        self.servers.push(AbortOnDropHandle::new(tokio::spawn(server)));
        Ok(())
    }

    pub fn arm(&self, step: Step, wanted: impl Fn(&Attempt) -> bool + Send + 'static) -> Trap {
        let (catch, trap) = oneshot::channel();
        self.armed.lock().push(Armed { step, wanted: Box::new(wanted), catch });
        Trap(trap)
    }
}

async fn require_failpoints(program: &Path) -> Result<()> {
    let help = tokio::process::Command::new(program).args(["host", "--help"]).output().await;
    let help = help.with_context(|| format!("cannot start {}", program.display()))?;
    if !String::from_utf8_lossy(&help.stdout).contains(crate::hook::FLAG) {
        bail!(Problem::invalid(
            "faults that wait for a step (`when`) need failpoints, which this build leaves out; \
             build with `cargo build --release --features failpoints`"
        ));
    }
    Ok(())
}

async fn serve(listener: UnixListener, armed: Arc<Mutex<Vec<Armed>>>) {
    loop {
        match listener.accept().await {
            Ok((host, _)) => drop(tokio::spawn(catch(host, armed.clone()))),
            Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    }
}

async fn catch(mut host: UnixStream, armed: Arc<Mutex<Vec<Armed>>>) -> Option<()> {
    // An abstract socket has no permissions of its own.
    host.peer_cred().ok().filter(|peer| peer.uid() == rustix::process::geteuid().as_raw())?;
    let mut report = Vec::new();
    (&mut host).take(MAX_REPORT_BYTES).read_to_end(&mut report).await.ok()?;
    let (step, attempt): (Step, Attempt) = serde_json::from_slice(&report).ok()?;
    let mut armed = armed.lock();
    armed.retain(|trap| !trap.catch.is_closed());
    let first = armed.iter().position(|trap| trap.step == step && (trap.wanted)(&attempt))?;
    armed.remove(first).catch.send(Reached { step, attempt, _host: host }).ok()
}
