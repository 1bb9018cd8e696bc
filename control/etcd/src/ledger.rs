//! The [`Ledger`] calls, as requests to etcd.

use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use async_trait::async_trait;
use futures_util::future::join_all;
use futures_util::stream::BoxStream;
use stillpoint_handoff::Incarnation;
use stillpoint_ledger::*;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use crate::batch::Batcher;
use crate::connection::Route;
use crate::guard::Guard;
use crate::layout::Layout;
use crate::scan::Reader;
use crate::session::Session;
use crate::trust::Door;
use crate::{roster, upkeep, watch};

pub(crate) const RETRY_AFTER: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub struct EtcdConfig {
    /// The client URLs of the members to use, as `https://HOST:PORT`. Others are only compared with.
    pub urls: Vec<String>,
    /// The controller's identity folder, which has a [`TLS_FOLDER`](crate::TLS_FOLDER).
    pub identity: PathBuf,
    /// Keeps this cluster's keys apart from those of an earlier one.
    pub cluster_id: String,
    /// The address to dial from.
    pub from: Option<IpAddr>,
    /// How far back a watch can start, at least. Older changes are compacted.
    pub history: Duration,
}

impl EtcdConfig {
    pub const DEFAULT_HISTORY: Duration = Duration::from_secs(60);
}

/// Stays connected to every member until it and its ledgers are dropped.
///
/// The incarnation lasts while some controller keeps some connection to etcd. It changes when all
/// are lost at once, as they are by any restore from a backup, and when a member restarts that the
/// others cannot do without.
pub struct Etcd {
    session: Arc<Session>,
    /// Its requests run where its connections do, whoever opens it.
    home: Handle,
    background: Arc<AbortOnDropHandle<()>>,
}

impl Etcd {
    /// Fails only for a bad URL or unusable TLS files. Needs a tokio runtime.
    pub fn connect(config: &EtcdConfig) -> anyhow::Result<Self> {
        anyhow::ensure!(!config.urls.is_empty(), "the ledger needs the URL of an etcd member");
        let routes = config.urls.iter().map(|url| Route::new(url, &config.identity, config.from));
        let routes = routes.collect::<anyhow::Result<Vec<_>>>()?;
        let session = Arc::new(Session::new(Layout::new(&config.cluster_id), &routes));
        let (shared, history) = (session.clone(), config.history);
        let background = tokio::spawn(async move {
            let attend = |(member, route)| shared.attend(member, route);
            tokio::join!(
                join_all(routes.iter().cloned().enumerate().map(attend)),
                shared.leadership.attend(&shared, &routes),
                shared.attend_witnesses(),
                upkeep::answer_knocks(&shared),
                upkeep::compact(&shared, history),
            );
        });
        Ok(Self {
            session,
            home: Handle::current(),
            background: Arc::new(AbortOnDropHandle::new(background)),
        })
    }
}

#[async_trait]
impl LedgerSource for Etcd {
    async fn open(&self) -> Result<Arc<dyn Ledger>> {
        let (seat, layout) = (self.session.choose().await?, &self.session.layout);
        let incarnation = self.session.while_seated(&seat, async {
            loop {
                let door = Door::read(&seat.connection, layout).await?;
                match door.incarnation {
                    Some(incarnation) => return Ok((incarnation, door.version)),
                    // It is in doubt, or somebody has deleted the ledger's keys.
                    None => door.reincarnate(&seat.connection, layout).await?,
                };
            }
        });
        let (incarnation, version) = incarnation.await?;
        self.session.spread_trust().await;
        let guard = Arc::new(Guard {
            session: self.session.clone(),
            incarnation,
            version: version.into(),
            newest: Default::default(),
            term: Default::default(),
            _background: self.background.clone(),
        });
        let _there = self.home.enter();
        let batcher = Batcher::start(guard.clone());
        Ok(Arc::new(EtcdLedger { reader: Reader::new(guard.clone()), guard, batcher }))
    }
}

struct EtcdLedger {
    guard: Arc<Guard>,
    batcher: Batcher,
    reader: Arc<Reader>,
}

#[async_trait]
impl Ledger for EtcdLedger {
    fn incarnation(&self) -> Incarnation {
        self.guard.incarnation
    }

    fn term(&self) -> Option<u64> {
        Some(self.guard.term.load(Ordering::Acquire))
    }

    async fn range(&self, prefix: &str) -> Result<(Vec<Entry>, Revision)> {
        self.reader.range(self.guard.session.layout.range(prefix)).await
    }

    async fn scan(&self, splits: Vec<String>) -> Result<(Parts, Revision)> {
        self.reader.clone().scan(splits).await
    }

    async fn revision(&self) -> Result<Revision> {
        match self.batcher.revision().await {
            // The writes that it went with may have been the trouble.
            Err(_) => self.reader.revision().await,
            revision => revision,
        }
    }

    async fn commit(&self, transaction: Transaction) -> Result<Option<Revision>> {
        transaction.check()?;
        self.batcher.commit(&self.guard.session.layout, transaction).await
    }

    fn watch(&self, revision: Revision) -> BoxStream<'static, Result<Change>> {
        watch::changes(self.guard.clone(), revision)
    }

    async fn shut_out_older(&self) -> Result<()> {
        self.guard.shut_out_older().await
    }

    async fn members(&self) -> Result<Vec<Member>> {
        roster::members(&self.guard.session).await
    }

    async fn hard_of_hearing(&self) -> std::collections::BTreeSet<String> {
        crate::pulses::hard_of_hearing(&self.guard.session).await
    }

    fn condition(&self) -> Condition {
        self.guard.session.condition()
    }
}
