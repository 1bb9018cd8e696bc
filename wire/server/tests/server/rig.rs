//! A server in front of one guest, and ways to call it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde_json::{Value, json};
use stillpoint_api::{
    Code, CommandCall, Guest, GuestCall, GuestReply, GuestService, GuestState, Limit, Problem,
    Result, Snapshot,
};
use stillpoint_http::access::{Claims, Scope, Signer};
use stillpoint_http::{Client, ClientConfig, Pause};
use stillpoint_protocol::Identity;
use stillpoint_runstate::{Command, DIGESTED_WINDOWS, DeliveryId, Request};
use stillpoint_server::{Api, HostSide, Reading};
use stillpoint_transport::pki::{Authority, CA_FILE, Credentials};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot, watch};
use tokio_rustls::client::TlsStream;

const WINDOW: usize = 1024;

pub const GUEST_ID: &str = "000000000000000000000000000000ab";
pub const CONTESTED_ID: &str = "000000000000000000000000000000cd";
/// A snapshot whose file has a bad sector. It can be deleted.
pub const UNREADABLE: &str = "host.unreadable";

/// The guest `vm`. Calls to `slow` reach it too, but only while `gate` is open. Those to `mute`
/// reach it at once, and are answered only then.
pub struct OneGuest {
    authority: Mutex<stillpoint_runstate::Authority>,
    pub gate: watch::Sender<bool>,
    pub arrived: AtomicUsize,
    /// Of the latest command.
    pub deadline: Mutex<Option<Instant>>,
    pub bearer: Mutex<Option<stillpoint_api::Bearer>>,
    pub revokes_all: AtomicBool,
    pub token_refusal: Mutex<Option<Problem>>,
    pub is_out_of_touch: AtomicBool,
}

impl OneGuest {
    pub fn holds(&self) -> usize {
        self.authority.lock().state().holds.len()
    }

    pub fn epoch(&self) -> u64 {
        self.authority.lock().state().epoch
    }

    /// Serves so many commands that it forgets all but its callers' own ids.
    pub fn forget(&self) {
        for number in 0..(DIGESTED_WINDOWS + 2) * WINDOW {
            let resume = Request::new(format!("other-{number}"), Command::Resume { epoch: 0 });
            self.authority.lock().submit(&resume).unwrap_err();
        }
    }

    fn show(&self) -> Box<Guest> {
        let state = self.authority.lock().state().clone();
        let holds = state.holds.iter().map(
            |hold| json!({"epoch": hold.epoch, "holder": hold.holder, "kind": hold.kind, "age_s": 0}),
        );
        let shown = json!({
            "id": GUEST_ID, "name": "vm", "host": "host", "vcpus": 2, "memory_bytes": 0,
            "state": GuestState::from(state.run_state()), "executing": state.holds.is_empty(),
            "epoch": state.epoch, "holds": Vec::from_iter(holds), "steps": [], "reboots": 0, "moves": 0,
            "labels": {"tenant": "alice"},
        });
        serde_json::from_value(shown).unwrap()
    }
}

#[async_trait]
impl GuestService for OneGuest {
    async fn guest_call(&self, guest: &str, call: GuestCall) -> Result<GuestReply> {
        self.arrived.fetch_add(1, Ordering::SeqCst);
        match guest {
            // The first call stalls, whether or not it is to act. All others are refused at once.
            CONTESTED_ID => {
                if self.arrived.load(Ordering::SeqCst) == 1 {
                    drop(self.gate.subscribe().wait_for(|open| *open).await);
                }
                let is_delete = call == GuestCall::Delete;
                let code = if is_delete { Code::NotFound } else { Code::NoCapacity };
                return Err(Problem::new(code, "not now"));
            }
            "vm" | "mute" | GUEST_ID => {}
            "slow" => drop(self.gate.subscribe().wait_for(|open| *open).await),
            "cursed" if stillpoint_server::is_panic_confined() => panic!("on purpose"),
            // It takes a pause, and leaves before it answers.
            "leaving" if self.holds() == 0 => {}
            // It takes a pause whose answer is lost, is lost itself, and is then recovered.
            "saved" if self.arrived.load(Ordering::SeqCst) == 2 => {
                return Err(Problem::new(Code::Lost, "its last copy is saved"));
            }
            "saved" => {}
            "whose" => return Ok(GuestReply::Meter(json!(stillpoint_protocol::current_bearer()))),
            "sealed" => return Err(stillpoint_runstate::Refusal::SwitchingOver.into()),
            _ => return Err(Problem::new(Code::NotHere, "no such guest")),
        }
        if call == GuestCall::Show {
            return Ok(GuestReply::Guest(self.show()));
        }
        let GuestCall::Command(call) = call else {
            return Ok(GuestReply::Meter(Value::Null));
        };
        let CommandCall { command, request_id, seen_epoch, caller, delivery, deadline, .. } = call;
        *self.deadline.lock() = deadline;
        *self.bearer.lock() = stillpoint_protocol::current_bearer();
        let request = Request {
            seen_epoch,
            caller,
            needs_hold: delivery.is_some(),
            delivery: delivery.unwrap_or_else(|| DeliveryId(rand::random())),
            ..Request::new(request_id, command)
        };
        let answer = self.authority.lock().submit(&request)?;
        if guest == "saved" && self.arrived.load(Ordering::SeqCst) == 1 {
            return Err(Problem::unreachable("its host is silent"));
        }
        if matches!(guest, "mute" | "leaving") {
            drop(self.gate.subscribe().wait_for(|open| *open).await);
        }
        Ok(GuestReply::Answer { guest_id: GUEST_ID.into(), answer })
    }

    fn is_revoked(&self, _: &str) -> bool {
        self.revokes_all.load(Ordering::SeqCst)
    }
}

#[async_trait]
impl HostSide for OneGuest {
    async fn check_token(&self, _: &stillpoint_api::Bearer) -> Result<()> {
        self.token_refusal.lock().clone().map_or(Ok(()), Err)
    }

    fn check_in_touch(&self) -> Result<()> {
        match self.is_out_of_touch.load(Ordering::SeqCst) {
            true => Err(stillpoint_api::out_of_touch()),
            false => Ok(()),
        }
    }

    async fn snapshot(&self, id: &str) -> Result<Snapshot> {
        Err(match id {
            UNREADABLE => Problem::unsent("cannot read it: Input/output error"),
            _ => Problem::new(Code::NotFound, "no such snapshot"),
        })
    }

    async fn delete_snapshot(&self, id: &str) -> Result<()> {
        if id == UNREADABLE { Ok(()) } else { self.snapshot(id).await.map(drop) }
    }

    async fn open_backup(
        &self,
        _: &str,
        _: &str,
        _: &str,
    ) -> Result<Arc<dyn stillpoint_machine::Pipe>> {
        Err(Problem::new(Code::NotFound, "no such backup"))
    }

    fn handoffs(&self) -> Vec<stillpoint_api::Handoff> {
        Vec::new()
    }

    async fn readings(&self) -> Vec<Reading> {
        Vec::new()
    }
}

pub struct Rig {
    pub guest: Arc<OneGuest>,
    pub signer: Signer,
    pub address: SocketAddr,
    credentials: Credentials,
    dir: TempDir,
}

/// Dropping it thaws the server.
pub type Frozen = std::sync::mpsc::Sender<()>;

pub struct Freezer(mpsc::Sender<oneshot::Sender<Frozen>>);

impl Freezer {
    pub async fn freeze(&self) -> Frozen {
        let (answer, frozen) = oneshot::channel();
        self.0.send(answer).await.unwrap();
        frozen.await.unwrap()
    }
}

pub struct Reply {
    pub status: u16,
    pub head: String,
    pub json: Value,
    /// When its first bytes did. The server may linger before it closes.
    pub came: Instant,
}

impl Rig {
    pub async fn start() -> Self {
        stillpoint_os::allow_all_open_files();
        let authority = Authority::generate().unwrap();
        let credentials = authority.issue(&Identity::Controller, &["127.0.0.1".into()]).unwrap();
        let dir = tempfile::tempdir().unwrap();
        credentials.save(dir.path()).unwrap();
        let guest = Arc::new(OneGuest {
            authority: Mutex::new(
                stillpoint_runstate::Authority::owner().with_receipt_window(WINDOW),
            ),
            gate: watch::Sender::new(false),
            arrived: AtomicUsize::new(0),
            deadline: Mutex::default(),
            bearer: Mutex::default(),
            revokes_all: AtomicBool::new(false),
            token_refusal: Mutex::default(),
            is_out_of_touch: AtomicBool::new(false),
        });
        let (listener, address) = listener().await;
        let rig = Self { guest, signer: Signer::generate(), address, credentials, dir };
        rig.serve_on(listener);
        rig
    }

    /// Starts one more server in front of the same guest.
    pub fn serve_on(&self, listener: TcpListener) {
        let api = Api::of_host(self.guest.clone(), self.guest.clone(), self.signer.checker());
        tokio::spawn(api.serve(listener, self.credentials.api_server_config()));
    }

    pub async fn serve_with_room_for(&self, connections: usize) -> SocketAddr {
        let api = Api::of_host(self.guest.clone(), self.guest.clone(), self.signer.checker());
        let (api, (listener, address)) = (api.with_room_for(connections), listener().await);
        tokio::spawn(api.serve(listener, self.credentials.api_server_config()));
        address
    }

    /// Starts a server on a thread of its own.
    pub fn serve_freezably(&self) -> (SocketAddr, Freezer) {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let address = listener.local_addr().unwrap();
        let api = Api::of_host(self.guest.clone(), self.guest.clone(), self.signer.checker());
        let tls = self.credentials.api_server_config();
        let (freezer, mut orders) = mpsc::channel::<oneshot::Sender<Frozen>>(1);
        let serve = async move {
            tokio::spawn(api.serve(TcpListener::from_std(listener).unwrap(), tls));
            while let Some(answer) = orders.recv().await {
                let (frozen, thaw) = std::sync::mpsc::channel();
                answer.send(frozen).unwrap();
                _ = thaw.recv();
            }
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        std::thread::spawn(move || runtime.block_on(serve));
        (address, Freezer(freezer))
    }

    pub fn token(&self, name: &str, scope: Scope) -> String {
        self.signer.sign(&Claims::new(name, scope, None))
    }

    pub fn client_with(&self, token: String, servers: &[SocketAddr]) -> Client {
        let api = servers.iter().map(|address| format!("https://{address}")).collect();
        Client::new(&ClientConfig { api, ca: self.dir.path().join(CA_FILE), token }).unwrap()
    }

    pub fn client_of(&self, servers: &[SocketAddr]) -> Client {
        self.client_with(self.token("admin", Scope::Admin), servers)
    }

    pub fn client(&self) -> Client {
        self.client_of(&[self.address])
    }

    pub async fn connect(&self) -> TlsStream<TcpStream> {
        self.secure(TcpStream::connect(self.address).await.unwrap()).await
    }

    pub async fn secure(&self, socket: TcpStream) -> TlsStream<TcpStream> {
        let mut roots = rustls::RootCertStore::empty();
        let ca = CertificateDer::from_pem_slice(self.credentials.ca_pem().as_bytes());
        roots.add(ca.unwrap()).unwrap();
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls = rustls::ClientConfig::builder_with_provider(provider);
        let tls = tls.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
        let connector = tokio_rustls::TlsConnector::from(Arc::new(tls.with_no_client_auth()));
        connector.connect(self.address.ip().into(), socket).await.unwrap()
    }

    /// The head of an administrator's HTTP/1.1 request, which has no content type.
    pub fn head(&self, method_and_path: &str, body_bytes: usize) -> String {
        format!(
            "{method_and_path} HTTP/1.1\r\nhost: test\r\nconnection: close\r\n\
             authorization: Bearer {}\r\ncontent-length: {body_bytes}\r\n\r\n",
            self.token("admin", Scope::Admin)
        )
    }

    pub async fn call(&self, method_and_path: &str, body: &str) -> Reply {
        self.send(&(self.head(method_and_path, body.len()) + body)).await
    }

    pub async fn send(&self, request: &str) -> Reply {
        Reply::read(self.begin(request).await).await
    }

    pub async fn begin(&self, request: &str) -> TlsStream<TcpStream> {
        let mut stream = self.connect().await;
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.flush().await.unwrap();
        stream
    }
}

impl Reply {
    pub async fn read(mut stream: TlsStream<TcpStream>) -> Self {
        let mut reply = Vec::new();
        let ending = stream.read_buf(&mut reply).await;
        let came = Instant::now();
        let ending = ending.and(stream.read_to_end(&mut reply).await);
        let reply = String::from_utf8(reply).unwrap();
        let (head, body) = reply.split_once("\r\n\r\n").unwrap_or_else(|| panic!("{ending:?}"));
        let json = serde_json::from_str(body).unwrap_or(Value::Null);
        Reply { status: head[9..12].parse().unwrap(), head: head.into(), json, came }
    }

    #[track_caller]
    pub fn assert_problem(&self, status: u16, code: &str, cause: &str) {
        assert_eq!((self.status, &self.json["code"]), (status, &code.into()), "{}", self.json);
        assert!(self.head.contains("content-type: application/problem+json"), "{}", self.head);
        assert!(self.json["detail"].as_str().unwrap().contains(cause), "{}", self.json);
        assert!(self.json["retryable"].is_boolean());
    }
}

/// Until it is served, this is what a frozen server looks like: the kernel connects, and that is all.
pub async fn listener() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

pub fn forever() -> Pause {
    Pause::lasting(Limit(None))
}

pub async fn until(holds: impl Fn() -> bool) {
    let wait = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), wait).await.expect("it comes to pass");
}
