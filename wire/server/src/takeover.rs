//! The routes that take a VM over from libvirt, and give it back.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use stillpoint_api::{Export, Import, NewExport, NewImport};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::exchange::{Body, Reply, request_id};
use crate::{Api, Shared};

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new().routes(routes!(import)).routes(routes!(export))
}

/// Take a running domain over from a host's libvirt
///
/// Answers once the guest is Stillpoint's. After a refusal or a failure, libvirt has it as before.
#[utoipa::path(post, path = "/v1/imports", request_body = NewImport,
    responses((status = OK, body = Import)))]
async fn import(State(api): Shared, Body(mut new): Body<NewImport>) -> Reply<Import> {
    new.request_id = Some(request_id(new.request_id)?);
    Ok(Json(api.fleet()?.import(new).await?))
}

/// Give a running VM to its host's libvirt
///
/// Answers once libvirt has it, and the guest is deleted. A repeat gets the same answer.
#[utoipa::path(post, path = "/v1/exports", request_body = NewExport,
    responses((status = OK, body = Export)))]
async fn export(State(api): Shared, Body(new): Body<NewExport>) -> Reply<Export> {
    Ok(Json(api.fleet()?.export(new).await?))
}
