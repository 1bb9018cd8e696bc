//! The server, which is the same on controllers and hosts but for what stands behind it.

mod admission;
mod connections;
mod exchange;
mod fleet;
mod guests;
mod policy;
mod spec;

use std::sync::Arc;

use axum::http::{Method, StatusCode, Uri};
use axum::{Router, middleware};
use stillpoint_api::{Code, FleetService, GuestService, Problem};
use tokio::net::TcpListener;
use utoipa_axum::router::OpenApiRouter;

use self::admission::Lanes;
use self::exchange::Refusal;
pub use self::spec::openapi;
use crate::access::Checker;

/// A node's HTTPS API.
pub struct Api {
    guests: Arc<dyn GuestService>,
    fleet: Option<Arc<dyn FleetService>>,
    checker: Checker,
    lanes: Lanes,
}

type Shared = axum::extract::State<Arc<Api>>;

impl Api {
    pub fn of_controller(fleet: Arc<dyn FleetService>, checker: Checker) -> Self {
        Self { fleet: Some(fleet.clone()), ..Self::of_host(fleet, checker) }
    }

    pub fn of_host(guests: Arc<dyn GuestService>, checker: Checker) -> Self {
        Self { guests, fleet: None, checker, lanes: Lanes::new() }
    }

    /// Serves HTTP/1.1 and HTTP/2 until it is dropped.
    pub async fn serve(self, listener: TcpListener, tls: rustls::ServerConfig) {
        connections::serve(listener, tls, self.into_router()).await;
    }

    fn into_router(self) -> Router {
        let api = Arc::new(self);
        Router::from(routes())
            .fallback(no_such_route)
            .method_not_allowed_fallback(no_such_method)
            // Admission has read the body already, within its route's own limit.
            .layer(axum::extract::DefaultBodyLimit::disable())
            .layer(middleware::from_fn_with_state(api.clone(), admission::admit))
            .with_state(api)
    }

    fn fleet(&self) -> Result<&dyn FleetService, Problem> {
        let detail = "a host serves only the routes of its own guests; ask a controller";
        self.fleet.as_deref().ok_or_else(|| Problem::new(Code::NotHere, detail))
    }
}

fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new().merge(guests::routes()).merge(fleet::routes())
}

async fn no_such_route(uri: Uri) -> Refusal {
    Problem::new(Code::NotFound, format!("there is no route {:.200}", uri.path())).into()
}

async fn no_such_method(method: Method) -> Refusal {
    let detail = format!("this route does not take {:.20}", method.as_str());
    Refusal::invalid_as(StatusCode::METHOD_NOT_ALLOWED, detail)
}
