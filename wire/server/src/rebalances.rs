//! The routes of rebalances.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use stillpoint_api::{NewDrain, Rebalance};
use stillpoint_http::Once;
use stillpoint_http::access::Claims;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::exchange::{Body, Name, Reply, request_id};
use crate::{Api, Shared};

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(start_rebalance))
        .routes(routes!(show_rebalance))
        .routes(routes!(cancel_rebalance))
}

/// Start a rebalance
///
/// Evens out the hosts' use of memory in few moves, within every rule. It takes a drain's options,
/// and cordons nothing.
#[utoipa::path(post, path = "/v1/rebalances", request_body = NewDrain,
    responses((status = OK, body = Rebalance)))]
async fn start_rebalance(
    State(api): Shared,
    by: Extension<Arc<Claims>>,
    Body(mut new): Body<NewDrain>,
) -> Reply<Rebalance> {
    new.request_id = Some(request_id(new.request_id)?);
    Ok(Json(api.fleet()?.start_rebalance(new, &by.name).await?))
}

/// Show a rebalance
#[utoipa::path(get, path = "/v1/rebalances/{id}", responses((status = OK, body = Rebalance)))]
async fn show_rebalance(State(api): Shared, Name(id): Name) -> Reply<Rebalance> {
    Ok(Json(api.fleet()?.rebalance(&id).await?))
}

/// Cancel a rebalance
#[utoipa::path(post, path = "/v1/rebalances/{id}/cancel", request_body = Option<Once>,
    responses((status = OK, body = Rebalance)))]
async fn cancel_rebalance(
    State(api): Shared,
    Name(id): Name,
    Body(once): Body<Once>,
) -> Reply<Rebalance> {
    request_id(once.request_id)?;
    Ok(Json(api.fleet()?.cancel_rebalance(&id).await?))
}
