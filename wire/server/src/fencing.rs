//! The routes for hosts' power.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use stillpoint_api::{FenceHost, FenceRack, FencedRack, Host};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::exchange::{Body, Name, Reply, request_id};
use crate::{Api, Shared};

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new().routes(routes!(fence_host)).routes(routes!(fence_rack))
}

/// Cut a host's power now, and confirm that
///
/// It ends any guest that runs there. With `check`, it only tests the switch and the machine's identity.
#[utoipa::path(post, path = "/v1/hosts/{host}/fence", request_body = Option<FenceHost>,
    responses((status = OK, body = Host)))]
async fn fence_host(
    State(api): Shared,
    Name(host): Name,
    Body(mut order): Body<FenceHost>,
) -> Reply<Host> {
    order.request_id = Some(request_id(order.request_id)?);
    Ok(Json(api.fleet()?.fence(&host, order).await?))
}

/// Confirm that a rack has lost power, along with its switches
///
/// Its silent hosts are then fenced. It is refused if one of them is heard, or its switch says "on".
#[utoipa::path(post, path = "/v1/racks/{rack}/fence", request_body = FenceRack,
    responses((status = OK, body = FencedRack)))]
async fn fence_rack(
    State(api): Shared,
    Name(rack): Name,
    Body(mut order): Body<FenceRack>,
) -> Reply<FencedRack> {
    order.request_id = Some(request_id(order.request_id)?);
    Ok(Json(api.fleet()?.fence_rack(&rack, order).await?))
}
