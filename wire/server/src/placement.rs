//! The routes that set what placement goes by.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use stillpoint_api::{Guest, GuestChange, Host, HostChange, Rack, RackChange, RackList};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::exchange::{Body, Name, Reply, request_id};
use crate::{Api, Shared};

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(change_guest))
        .routes(routes!(change_host))
        .routes(routes!(change_rack))
        .routes(routes!(list_racks))
}

/// Change a guest's labels and rules, or a stopped VM's definition
///
/// The guest stays where it is. If that breaks a rule, `broken_rule` says so.
#[utoipa::path(patch, path = "/v1/guests/{guest}", request_body = Option<GuestChange>,
    responses((status = OK, body = Guest)))]
async fn change_guest(
    State(api): Shared,
    Name(guest): Name,
    Body(mut change): Body<GuestChange>,
) -> Reply<Guest> {
    change.request_id = Some(request_id(change.request_id)?);
    Ok(Json(api.fleet()?.change_guest(&guest, change).await?))
}

/// Change a host's link, labels and vCPUs
///
/// They take effect at once, and outlast restarts of its daemon.
#[utoipa::path(patch, path = "/v1/hosts/{host}", request_body = Option<HostChange>,
    responses((status = OK, body = Host)))]
async fn change_host(
    State(api): Shared,
    Name(host): Name,
    Body(mut change): Body<HostChange>,
) -> Reply<Host> {
    change.request_id = Some(request_id(change.request_id)?);
    Ok(Json(api.fleet()?.change_host(&host, change).await?))
}

/// Set or clear a rack's uplink
#[utoipa::path(put, path = "/v1/racks/{rack}", request_body = RackChange,
    responses((status = OK, body = Rack)))]
async fn change_rack(
    State(api): Shared,
    Name(rack): Name,
    Body(mut change): Body<RackChange>,
) -> Reply<Rack> {
    change.request_id = Some(request_id(change.request_id)?);
    Ok(Json(api.fleet()?.change_rack(&rack, change).await?))
}

/// List the racks that have a host or an uplink
#[utoipa::path(get, path = "/v1/racks", responses((status = OK, body = RackList)))]
async fn list_racks(State(api): Shared) -> Reply<RackList> {
    Ok(Json(api.fleet()?.racks().await?))
}
