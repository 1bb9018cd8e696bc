//! Opens a connection to a peer, and checks who answers.

use std::io;
use std::net::IpAddr;
use std::sync::OnceLock;
use std::time::Duration;

use rustls::CommonState;
use rustls::pki_types::ServerName;
use stillpoint_protocol::{Identity, Peer};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use crate::call_back::{Answering, Served};
use crate::hello::{self, Purpose, malformed};
use crate::path::Marks;
use crate::pki::{self, Credentials, Pass, Revoked, Standing};
use crate::reserve::{Queue, is_kept_back};
use crate::socket::Socket;
use crate::tcp::connect_tcp;

/// How long the first try may take. A busy peer needs the time.
const PATIENCE: Duration = Duration::from_secs(10);

/// How long each further try may take. They run beside the first, whose packets a partition may
/// have swallowed, and find a healed network sooner than TCP's backoff would.
const RETRY_EVERY: Duration = Duration::from_secs(1);

/// The kernel repeats a lost SYN only after a second, which many calls do not have.
const SYN_EVERY: Duration = Duration::from_millis(250);

pub(crate) type Connection = tokio_rustls::client::TlsStream<Socket>;

pub(crate) struct Dialer {
    pub credentials: Credentials,
    from: IpAddr,
    marks: Marks,
    /// Only a controller has one.
    queue: Option<Queue>,
    /// Only a host that serves has this.
    pub served: OnceLock<Served>,
}

impl Dialer {
    pub fn new(credentials: &Credentials, from: IpAddr, marks: Marks) -> Self {
        let queue = (*credentials.identity() == Identity::Controller).then(Queue::default);
        Self { credentials: credentials.clone(), from, marks, queue, served: OnceLock::new() }
    }

    pub fn answering(&self, connection: &Connection) -> Answering {
        Answering::new(self.served.get().filter(|_| connection.get_ref().0.calls_back).cloned())
    }

    /// Whether other dials may be waiting for the connection's file.
    pub fn has_borrowed(&self, connection: &Connection) -> bool {
        self.queue.is_some() && is_kept_back(connection.get_ref().0)
    }

    /// Fails at once if the peer refuses. Further tries are made only while `is_wanted`.
    pub async fn dial(
        &self,
        to: &Peer,
        purpose: Purpose,
        is_wanted: impl Fn() -> bool,
    ) -> io::Result<Connection> {
        let is_wanted = &is_wanted;
        let connect = |turn| async move {
            self.until_room(is_wanted).await?;
            connect_tcp(self.from, &to.address, turn).await
        };
        let try_once = |turn| async move {
            let tcp = match turn {
                0 => hedge(SYN_EVERY, is_wanted, connect).await,
                _ => connect(turn).await,
            };
            self.greet(tcp?, to, purpose).await
        };
        timeout(PATIENCE, hedge(RETRY_EVERY, is_wanted, try_once)).await?
    }

    pub fn lacks_files(&self) -> bool {
        self.queue.as_ref().is_some_and(Queue::has_lacked_files)
    }

    /// A single try, whose time does not run while it waits for a file.
    pub async fn probe(&self, to: &Peer, patience: Duration) -> io::Result<()> {
        self.until_room(|| true).await?;
        let greeted = async {
            self.greet(connect_tcp(self.from, &to.address, 0).await?, to, Purpose::Calls).await
        };
        timeout(patience, greeted).await?.map(drop)
    }

    async fn until_room(&self, is_wanted: impl Fn() -> bool) -> io::Result<()> {
        match &self.queue {
            Some(queue) if !queue.until_room(is_wanted).await => {
                Err(io::Error::other("this node is short of open files"))
            }
            _ => Ok(()),
        }
    }

    async fn greet(&self, tcp: TcpStream, to: &Peer, purpose: Purpose) -> io::Result<Connection> {
        let socket = Socket::new(tcp, self.marks)?;
        let name = ServerName::try_from(pki::NODE_NAME).expect("it is a DNS name");
        let connector = TlsConnector::from(self.credentials.node_client_config());
        let note = |standing: Option<Standing>| {
            let is_host = *self.credentials.identity() != Identity::Controller;
            if let Some(standing) = standing.filter(|_| is_host) {
                self.credentials.note_standing(standing);
            }
        };
        let shaken = connector.connect(name, socket).await;
        let mut connection =
            shaken.inspect_err(|error| note(Standing::after(error, None))).map_err(explain)?;
        let pass = pass_of(connection.get_ref().1, self.credentials.revoked())?;
        if pass.identity != to.identity {
            return Err(malformed(format!("{} answers there", pki::describe(&pass.identity))));
        }
        connection.get_mut().0.pass = Some(pass);
        let shown = connection.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let later = shown.filter(|it| self.credentials.is_later(it)).map(|_| &to.identity);
        let greeted = hello::offer(&mut connection, purpose).await;
        connection.get_mut().0.calls_back =
            greeted.inspect_err(|error| note(Standing::after(error, later)))?;
        Ok(connection)
    }
}

/// Runs turn 0 to its end. Beside it, while `is_wanted`, each further turn gets the time `each`.
async fn hedge<F: Future>(
    each: Duration,
    is_wanted: impl Fn() -> bool,
    attempt: impl Fn(usize) -> F,
) -> F::Output {
    let further = async {
        sleep(each).await;
        for turn in 1.. {
            tokio::select! {
                outcome = attempt(turn), if is_wanted() => return outcome,
                () = sleep(each) => {}
            }
        }
        unreachable!("the turns never end")
    };
    tokio::select! {
        outcome = attempt(0) => outcome,
        outcome = further => outcome,
    }
}

/// Who is at the other end of a finished handshake.
pub(crate) fn pass_of(session: &CommonState, revoked: &Revoked) -> io::Result<Pass> {
    let certificate = session.peer_certificates().and_then(<[_]>::first);
    let pass = certificate.and_then(|certificate| revoked.pass_of(certificate));
    pass.ok_or_else(|| malformed("its certificate names no node"))
}

/// Puts the commonest failure of a handshake in an operator's words.
pub(crate) fn explain(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(cause)) => {
            malformed(format!("its certificate is not from this cluster ({cause})"))
        }
        _ => error,
    }
}
