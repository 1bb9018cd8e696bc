//! Clients that never back off.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use stillpoint_api::{Filter, Problem};
use stillpoint_http::access::{Claims, Scope, Signer};
use stillpoint_http::{Client, ClientConfig, Pause};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::time::Instant;
use tokio_rustls::TlsConnector;

use crate::{PAUSE, Tally, outcome};

pub const VICTIM: &str = "victim";
const CLIENTS: usize = 16;

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Flood {
    None,
    /// Reads of one guest.
    Shows,
    /// Lists of all guests.
    Lists,
    /// Calls with a wrong token.
    Strangers,
    /// Pauses of one guest, which nobody resumes.
    Holds,
    /// Pauses with bodies of 1 MiB, each on a new connection.
    Oversized,
    /// Bodies that are nested 5,000 deep, each on a new connection.
    Nested,
    /// Pauses whose bodies never end, each on a connection of its own.
    Slow,
}

impl Flood {
    /// How many calls it keeps open.
    pub fn callers(self) -> usize {
        match self {
            Self::None => 0,
            Self::Shows | Self::Lists | Self::Strangers | Self::Holds => 20_000,
            Self::Oversized | Self::Nested => 500,
            Self::Slow => 5000,
        }
    }

    /// It has threads of its own, so that it delays pauses only at the server.
    pub fn start(self, config: &ClientConfig, tally: &Arc<Mutex<Tally>>) -> Result<Runtime> {
        let runtime = Builder::new_multi_thread().worker_threads(8).enable_all().build()?;
        let token = match self {
            Self::Strangers => {
                Signer::generate().sign(&Claims::new("stranger", Scope::Admin, None))
            }
            _ => config.token.clone(),
        };
        let config = ClientConfig { token, ..config.clone() };
        let clients = (0..CLIENTS).map(|_| Client::new(&config)).collect::<Result<Vec<_>, _>>()?;
        let raw = Arc::new(Raw::new(self, &config)?);
        for (number, client) in clients.iter().cycle().take(self.callers()).enumerate() {
            let (client, raw, tally) = (client.clone(), raw.clone(), tally.clone());
            runtime.spawn(async move {
                // All at once, they would overflow the room for connections with no token yet.
                tokio::time::sleep(Duration::from_secs(1) * number as u32 / self.callers() as u32)
                    .await;
                loop {
                    let began = Instant::now();
                    let answer = self.call(&client, &raw).await;
                    tally.lock().add(began.elapsed(), answer);
                    tokio::task::yield_now().await;
                }
            });
        }
        Ok(runtime)
    }

    async fn call(self, client: &Client, raw: &Raw) -> String {
        match self {
            Self::None | Self::Shows | Self::Strangers => outcome(client.guest(VICTIM).await),
            Self::Lists => outcome(client.guests(Filter::default()).await),
            Self::Holds => {
                outcome(client.pause_however_far_behind(VICTIM, Pause::lasting(PAUSE)).await)
            }
            Self::Oversized | Self::Nested | Self::Slow => match raw.send().await {
                Ok(problem) => outcome::<()>(Err(problem)),
                Err(_) => "closed".into(),
            },
        }
    }
}

/// An HTTP/1.1 request that the client would not send.
struct Raw {
    address: std::net::SocketAddr,
    tls: TlsConnector,
    request: String,
}

impl Raw {
    fn new(flood: Flood, config: &ClientConfig) -> Result<Self> {
        let nested = format!(r#"{{"x": {}{}}}"#, "[".repeat(5000), "]".repeat(5000));
        let (path, length, body) = match flood {
            Flood::Oversized => (format!("/{VICTIM}/pause"), 1 << 20, " ".repeat(1 << 20)),
            Flood::Nested => (String::new(), nested.len(), nested),
            _ => (format!("/{VICTIM}/pause"), 16 << 10, " ".repeat(16_000)),
        };
        let request = format!(
            "POST /v1/guests{path} HTTP/1.1\r\nhost: lab\r\nconnection: close\r\n\
             authorization: Bearer {}\r\ncontent-length: {length}\r\n\r\n{body}",
            config.token
        );
        let mut roots = rustls::RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(&config.ca)?)?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls = rustls::ClientConfig::builder_with_provider(provider);
        let tls = tls.with_safe_default_protocol_versions()?.with_root_certificates(roots);
        let address = config.api[0].trim_start_matches("https://").parse()?;
        Ok(Self { address, tls: Arc::new(tls.with_no_client_auth()).into(), request })
    }

    async fn send(&self) -> Result<Problem> {
        let socket = TcpStream::connect(self.address).await?;
        let mut stream = self.tls.connect(self.address.ip().into(), socket).await?;
        stream.write_all(self.request.as_bytes()).await?;
        stream.flush().await?;
        // The server may linger before it closes.
        let mut reply = Vec::new();
        while !reply.ends_with(b"}") && stream.read_buf(&mut reply).await? > 0 {}
        let (_, body) = str::from_utf8(&reply)?.split_once("\r\n\r\n").context("it has no body")?;
        Ok(serde_json::from_str(body)?)
    }
}
