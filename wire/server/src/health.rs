//! The routes for load balancers and supervisors. They need no token, and give only yes or no.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use serde::Serialize;
use stillpoint_api::Problem;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::exchange::Reply;
use crate::{Api, Shared, Side};

#[derive(Serialize, ToSchema)]
struct Health {
    ok: bool,
}

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new().routes(routes!(alive)).routes(routes!(ready))
}

/// Ask whether the daemon runs
#[utoipa::path(get, path = "/healthz", responses((status = OK, body = Health)))]
async fn alive() -> Json<Health> {
    Json(Health { ok: true })
}

/// Ask whether the daemon serves calls
///
/// A controller does while the ledger confirms its view, and a host as soon as it listens.
#[utoipa::path(get, path = "/readyz", responses((status = OK, body = Health)))]
async fn ready(State(api): Shared) -> Reply<Health> {
    if let Side::Controller(controller) = &api.side {
        // Without the cause, which may name paths and addresses.
        if !controller.tokens.is_ready() {
            return Err(
                Problem::unreachable("the controller has no current view of the ledger").into()
            );
        }
    }
    Ok(alive().await)
}
