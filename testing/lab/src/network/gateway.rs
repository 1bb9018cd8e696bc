//! The one process of a lab that holds its namespaces, and lets clients in.
//!
//! It runs in a user namespace, where it may make networks without being root. Nobody but root could
//! give the caller's namespace a device, so the gateway listens there on each node's API address,
//! and relays clients from a namespace of their own. Nothing between nodes passes through it.

use std::io::{BufRead, BufReader, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::{UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use tokio::net::{TcpListener, TcpStream};

use super::namespaces::{Namespace, Spec};
use super::port::Port;

const PATIENCE: Duration = Duration::from_secs(60);
const SOCKETS_SPACE: usize = rustix::cmsg_space!(ScmRights(2));

/// Why a lab did not start, if it is this machine that stands in the way.
#[derive(Debug, thiserror::Error)]
#[error(
    "this machine cannot give a lab a network of its own, which faults of the network and a \
     [network] table need. That takes unshare and nsenter (util-linux), ip (iproute2), and user \
     namespaces, which sysctl user.max_user_namespaces, AppArmor or a container may forbid"
)]
pub struct NoNetwork;

/// The lab's side. The process ends when this is dropped, or the lab dies.
pub struct Gateway {
    process: Child,
    control: UnixStream,
}

/// One namespace, as the lab has it.
pub struct Attachment {
    /// Put before a command, it runs that in the namespace, as the same process and user.
    pub enter: Vec<String>,
    pub port: Port,
    pub steps: Option<UnixListener>,
}

impl Gateway {
    /// Returns with each node's namespace, and then the clients'. It blocks.
    pub fn start(program: &Path, spec: &Spec) -> Result<(Self, Vec<Attachment>)> {
        let (control, theirs) = UnixStream::pair()?;
        control.set_read_timeout(Some(PATIENCE))?;
        let process = Command::new("unshare")
            .args(["--user", "--map-current-user", "--keep-caps", "--"])
            .arg(program)
            .args(["lab", "gateway"])
            .process_group(0)
            .stdin(OwnedFd::from(theirs))
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn();
        let process = process.context("cannot run unshare").context(NoNetwork)?;
        let mut gateway = Self { process, control };
        match gateway.ask_for(spec) {
            Ok(attachments) => Ok((gateway, attachments)),
            Err(error) => Err(gateway.complaint().unwrap_or(error).context(NoNetwork)),
        }
    }

    fn ask_for(&self, spec: &Spec) -> Result<Vec<Attachment>> {
        (&self.control).write_all((serde_json::to_string(spec)? + "\n").as_bytes())?;
        (0..=spec.nodes.len()).map(|_| self.receive()).collect()
    }

    fn receive(&self) -> Result<Attachment> {
        let (mut handle, mut space) = ([0; 4], [MaybeUninit::uninit(); SOCKETS_SPACE]);
        let mut extras = RecvAncillaryBuffer::new(&mut space);
        let into = &mut [IoSliceMut::new(&mut handle)];
        recvmsg(&self.control, into, &mut extras, RecvFlags::CMSG_CLOEXEC)?;
        let Some(RecvAncillaryMessage::ScmRights(mut sockets)) = extras.drain().next() else {
            return Err(anyhow!("the gateway has ended"));
        };
        let own = format!("/proc/{}", self.process.id());
        let user = format!("--user={own}/ns/user");
        let net = format!("--net={own}/fd/{}", i32::from_ne_bytes(handle));
        Ok(Attachment {
            enter: vec!["nsenter".into(), user, net, "--preserve-credentials".into(), "--".into()],
            port: Port(sockets.next().context("the gateway sent no port")?),
            steps: sockets.next().map(UnixListener::from),
        })
    }

    fn complaint(&mut self) -> Option<anyhow::Error> {
        let _ = self.process.kill();
        let mut text = String::new();
        self.process.stderr.take()?.read_to_string(&mut text).ok()?;
        (!text.is_empty()).then(|| anyhow!("{}", text.trim()))
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// The body of the gateway process. Its input is a socket to the lab.
pub async fn serve() -> Result<()> {
    let mut line = String::new();
    BufReader::new(std::io::stdin()).read_line(&mut line)?;
    let spec: Spec = serde_json::from_str(&line)?;
    let listeners = spec.nodes.iter().map(|api| stillpoint_transport::listen(*api)?.into_std());
    let listeners = listeners.collect::<Result<Vec<_>, _>>()?;
    // A namespace belongs to a thread, and this one stays in the last: the clients'.
    let relay = move || {
        let addresses = spec.nodes.iter().map(SocketAddr::ip).chain([spec.clients.into()]);
        let held = addresses.map(|address| hand_over(spec.enter_new(address)?));
        let _held = held.collect::<Result<Vec<_>>>()?;
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            for listener in listeners {
                tokio::spawn(admit(TcpListener::from_std(listener)?));
            }
            let lab_ends = || std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            tokio::task::spawn_blocking(lab_ends).await??;
            Ok(())
        })
    };
    std::thread::spawn(relay).join().expect("the gateway does not panic")
}

fn hand_over(Namespace { handle, sockets }: Namespace) -> Result<std::fs::File> {
    let sockets: Vec<_> = sockets.iter().map(AsFd::as_fd).collect();
    let mut space = [MaybeUninit::uninit(); SOCKETS_SPACE];
    let mut extras = SendAncillaryBuffer::new(&mut space);
    ensure!(extras.push(SendAncillaryMessage::ScmRights(&sockets)));
    let number = handle.as_raw_fd().to_ne_bytes();
    sendmsg(std::io::stdin(), &[IoSlice::new(&number)], &mut extras, SendFlags::empty())?;
    Ok(handle)
}

async fn admit(listener: TcpListener) {
    loop {
        match listener.accept().await {
            Ok((client, _)) => drop(tokio::spawn(relay(client))),
            Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    }
}

async fn relay(mut client: TcpStream) {
    let relayed = async {
        let mut node = TcpStream::connect(client.local_addr()?).await?;
        client.set_nodelay(true).and(node.set_nodelay(true))?;
        tokio::io::copy_bidirectional(&mut client, &mut node).await
    };
    if relayed.await.is_err() {
        let _ = client.set_zero_linger();
    }
}
