//! The routes by which a guest's owner sees and answers a notice.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use stillpoint_api::{Acknowledgement, Maintenance};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::exchange::{Body, Name, Reply};
use crate::{Api, Shared};

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new().routes(routes!(show_maintenance)).routes(routes!(acknowledge_notice))
}

/// Show a guest's notice, and whether a rollout keeps it off
#[utoipa::path(get, path = "/v1/guests/{guest}/maintenance",
    responses((status = OK, body = Maintenance)))]
async fn show_maintenance(State(api): Shared, Name(guest): Name) -> Reply<Maintenance> {
    Ok(Json(api.fleet()?.maintenance(&guest).await?))
}

/// End the wait of a guest's notice
///
/// Refused as `too_late` unless that notice stands.
#[utoipa::path(post, path = "/v1/guests/{guest}/maintenance/ack", request_body = Acknowledgement,
    responses((status = OK, body = Maintenance)))]
async fn acknowledge_notice(
    State(api): Shared,
    Name(guest): Name,
    Body(word): Body<Acknowledgement>,
) -> Reply<Maintenance> {
    Ok(Json(api.fleet()?.acknowledge(&guest, &word.notice).await?))
}
