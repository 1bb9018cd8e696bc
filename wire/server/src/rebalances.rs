//! The routes of rebalances.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use stillpoint_api::{Filter, NewDrain, Rebalance};
use stillpoint_http::access::Claims;
use stillpoint_http::{Once, RebalanceList};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::bulk::Bulky;
use crate::exchange::{Body, Name, Narrowed, Reply, request_id};
use crate::{Api, Shared};

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(start_rebalance, list_rebalances))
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

/// List rebalances
#[utoipa::path(get, path = "/v1/rebalances", params(Filter),
    responses((status = OK, body = RebalanceList)))]
async fn list_rebalances(State(api): Shared, Narrowed(filter): Narrowed) -> Bulky {
    api.list::<RebalanceList, _>(filter, |fleet, filter| fleet.rebalances(filter)).await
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
