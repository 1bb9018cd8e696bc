//! The routes under `/v1/disks`.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use stillpoint_api::{DiskList, DiskRemoval, Filter};
use stillpoint_http::Deleted;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::bulk::Bulky;
use crate::exchange::{Name, Narrowed, Options, Reply};
use crate::{Api, Shared};

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new().routes(routes!(list_disks)).routes(routes!(delete_disks))
}

/// List the hosts' copies of VMs' local disks
#[utoipa::path(get, path = "/v1/disks", params(Filter), responses((status = OK, body = DiskList)))]
async fn list_disks(State(api): Shared, Narrowed(filter): Narrowed) -> Bulky {
    let (limit, list) = (filter.limit, api.fleet()?.disks(filter));
    api.bulk.reply(limit, async { list.await.map(|list| (list.disks.len(), list)) }).await
}

/// Remove a copy's files
///
/// It is refused unless another host proves that it has a later copy, or it is orphaned and the call says so.
#[utoipa::path(delete, path = "/v1/disks/{id}", params(DiskRemoval), responses((status = OK, body = Deleted)))]
async fn delete_disks(
    State(api): Shared,
    Name(id): Name,
    Options(removal): Options<DiskRemoval>,
) -> Reply<Deleted> {
    api.fleet()?.delete_disks(&id, removal).await?;
    Ok(Json(Deleted { deleted: id }))
}
