//! The server, which is the same on controllers and hosts but for what stands behind it.

mod admission;
mod backups;
mod bulk;
mod commands;
mod confinement;
mod connections;
mod constraints;
mod deadline;
mod disks;
mod events;
mod exchange;
mod fencing;
mod files;
mod fleet;
mod guests;
mod handoffs;
mod health;
mod inputs;
mod joining;
mod keys;
mod lanes;
mod lobby;
mod maintenance;
mod metrics;
mod page;
mod panics;
mod placement;
mod policy;
mod rebalances;
mod relay;
mod rollouts;
mod room;
mod snapshots;
mod spec;
mod strangers;
mod takeover;
mod tokens;
mod tries;
mod turnstile;

use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use axum::http::{Method, StatusCode, Uri};
use axum::{Router, middleware};
use stillpoint_api::{Code, FleetService, GuestService, Problem, Result, Snapshot, TokenCheck};
use stillpoint_http::access::Checker;
use stillpoint_keys::{Keeper, Warden};
use stillpoint_machine::Pipe;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use utoipa_axum::router::OpenApiRouter;

use self::bulk::Bulk;
use self::exchange::Refusal;
use self::lanes::{Lane, Lanes};
pub use self::metrics::{Metrics, Reading};
pub use self::panics::{confine_panics, is_panic_confined};
use self::relay::Relay;
pub use self::spec::openapi;

const MAX_CONNECTIONS: usize = 16_384;

/// What a controller's server needs.
pub struct ControllerSide {
    pub fleet: Arc<dyn FleetService>,
    pub tokens: Arc<dyn TokenCheck>,
    pub keys: Arc<Warden>,
    /// The cluster's certificate authority, for fetching snapshots from hosts.
    pub ca: PathBuf,
}

/// What a host's server needs beyond the host's guests.
#[async_trait]
pub trait HostSide: Send + Sync {
    /// Refuses a token that is revoked, or may be.
    async fn check_token(&self, bearer: &stillpoint_api::Bearer) -> Result<()>;
    /// Refuses if it may have missed revocations for long.
    fn check_in_touch(&self) -> Result<()>;
    /// One of this host's own snapshots.
    async fn snapshot(&self, id: &str) -> Result<Snapshot>;
    async fn delete_snapshot(&self, id: &str) -> Result<()>;
    /// The file of one disk of a guest's backup.
    async fn open_backup(&self, guest_id: &str, id: &str, disk: &str) -> Result<Arc<dyn Pipe>>;
    fn handoffs(&self) -> Vec<stillpoint_api::Handoff>;
    async fn readings(&self) -> Vec<Reading>;
}

enum Side {
    Controller(ControllerSide),
    Host(Arc<dyn HostSide>),
}

/// A node's HTTPS API.
pub struct Api {
    guests: Arc<dyn GuestService>,
    side: Side,
    checker: Checker,
    metrics: Arc<Metrics>,
    clock: deadline::Clock,
    door: admission::Door,
    lanes: Lanes,
    bulk: Arc<Bulk>,
    files: files::Files,
    relay: Relay,
    tries: tries::Tries,
    for_reports: Option<Handle>,
    max_connections: usize,
}

type Shared = axum::extract::State<Arc<Api>>;

impl Api {
    pub fn of_controller(side: ControllerSide, metrics: Arc<Metrics>) -> Self {
        Self::new(side.fleet.clone(), side.keys.keeper.checker(), metrics, Side::Controller(side))
    }

    pub fn of_host(guests: Arc<dyn GuestService>, side: Arc<dyn HostSide>, keys: Checker) -> Self {
        Self::new(guests, keys, Arc::default(), Side::Host(side))
    }

    fn new(
        guests: Arc<dyn GuestService>,
        checker: Checker,
        metrics: Arc<Metrics>,
        side: Side,
    ) -> Self {
        let (door, lanes) = (admission::Door::new(), Lanes::new());
        Self {
            guests,
            side,
            checker,
            metrics,
            clock: deadline::Clock::new(),
            door,
            lanes,
            bulk: Arc::new(Bulk::new()),
            files: Default::default(),
            relay: Relay::new(),
            tries: tries::Tries::new(&rand::random::<[u8; 32]>()),
            for_reports: None,
            max_connections: MAX_CONNECTIONS,
        }
    }

    /// Lists, reports and orders then run there, where their long polls hold up no command.
    pub fn with_reports_on(self, runtime: Handle) -> Self {
        Self { for_reports: Some(runtime), ..self }
    }

    /// The receipts of pauses are then good for any server with this secret, as after a restart.
    pub fn with_receipts_from(self, secret: &[u8]) -> Self {
        Self { tries: tries::Tries::new(secret), ..self }
    }

    /// Lowers the limit, for a process that may open few files.
    pub fn with_room_for(self, connections: usize) -> Self {
        Self { max_connections: self.max_connections.min(connections), ..self }
    }

    fn runtime_for(&self, lane: Lane) -> Handle {
        let is_long = matches!(lane, Lane::List | Lane::Log | Lane::Console | Lane::Other);
        self.for_reports.clone().filter(|_| is_long).unwrap_or_else(Handle::current)
    }

    /// Serves HTTP/1.1 and HTTP/2 until it is dropped.
    pub async fn serve(self, listener: TcpListener, tls: rustls::ServerConfig) {
        let api = Arc::new(self);
        connections::serve(listener, tls, api.clone().into_router(), api).await;
    }

    fn into_router(self: Arc<Self>) -> Router {
        let api = self;
        let (guarded, document) = guarded_routes().split_for_parts();
        let admission = (api.clone(), Arc::new(inputs::Inputs::of(&document)));
        let guarded = guarded
            .fallback(no_such_route)
            .method_not_allowed_fallback(no_such_method)
            // Admission has read the body already, within its route's own limit.
            .layer(axum::extract::DefaultBodyLimit::disable())
            .layer(middleware::from_fn_with_state(admission, admission::admit));
        let mut open = Router::from(health::routes());
        if let Side::Controller(_) = api.side {
            open = open.merge(page::routes());
        }
        guarded.merge(open.method_not_allowed_fallback(no_such_method)).with_state(api)
    }

    fn controller(&self) -> Result<&ControllerSide> {
        match &self.side {
            Side::Controller(controller) => Ok(controller),
            Side::Host(_) => Err(Problem::new(
                Code::NotHere,
                "a host serves only its own guests and snapshots; ask a controller",
            )),
        }
    }

    /// Before what cannot be undone, and no outage needs.
    fn check_in_touch(&self) -> Result<()> {
        match &self.side {
            Side::Controller(controller) => controller.tokens.check_in_touch(),
            Side::Host(host) => host.check_in_touch(),
        }
    }

    fn keeper(&self) -> Result<&Keeper> {
        Ok(&self.controller()?.keys.keeper)
    }

    fn fleet(&self) -> Result<&dyn FleetService> {
        Ok(&*self.controller()?.fleet)
    }
}

/// Every route that says or changes anything about the cluster. Each needs a token.
fn guarded_routes() -> OpenApiRouter<Arc<Api>> {
    let parts = [
        guests::routes(),
        commands::routes(),
        fleet::routes(),
        rollouts::routes(),
        rebalances::routes(),
        fencing::routes(),
        events::routes(),
        placement::routes(),
        maintenance::routes(),
        disks::routes(),
        takeover::routes(),
        handoffs::routes(),
        tokens::routes(),
        joining::routes(),
        keys::routes(),
        snapshots::routes(),
        backups::routes(),
        metrics::routes(),
        spec::routes(),
    ];
    parts.into_iter().fold(OpenApiRouter::new(), OpenApiRouter::merge)
}

async fn no_such_route(uri: Uri) -> Refusal {
    Problem::new(Code::NotFound, format!("there is no route {:.200}", uri.path())).into()
}

async fn no_such_method(method: Method) -> Refusal {
    let detail = format!("this route does not take {:.20}", method.as_str());
    Refusal::invalid_as(StatusCode::METHOD_NOT_ALLOWED, detail)
}
