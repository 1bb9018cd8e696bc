//! The routes under `/v1/snapshots`. A file stays on the host that took it.

use std::io;
use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use futures_util::{StreamExt, TryStreamExt};
use stillpoint_api::{
    Code, Filter, Guest, Problem, Recover, Recovered, Result, Snapshot, SnapshotList,
};
use stillpoint_http::access::{Claims, Scope};
use stillpoint_http::*;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::bulk::Bulky;
use crate::exchange::{Body, Name, Narrowed, Reply, request_id};
use crate::relay::Relay;
use crate::{Api, ControllerSide, Shared, Side};

/// The buffers between a file, or a host, and a client.
pub const BYTES_IN_TRANSIT: usize = 8 << 20;

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(list_snapshots))
        .routes(routes!(show_snapshot, delete_snapshot))
        .routes(routes!(fetch_snapshot))
        .routes(routes!(restore_snapshot))
        .routes(routes!(recover_guest))
}

/// List snapshots
#[utoipa::path(get, path = "/v1/snapshots", params(Filter),
    responses((status = OK, body = SnapshotList)))]
async fn list_snapshots(State(api): Shared, Narrowed(filter): Narrowed) -> Bulky {
    let (limit, list) = (filter.limit, api.fleet()?.snapshots(filter));
    api.bulk.reply(limit, async { list.await.map(|list| (list.items.len(), list)) }).await
}

/// Show a snapshot
#[utoipa::path(get, path = "/v1/snapshots/{id}", responses((status = OK, body = Snapshot)))]
async fn show_snapshot(State(api): Shared, Name(id): Name) -> Reply<Snapshot> {
    Ok(Json(api.snapshot(&id).await?))
}

/// Delete a snapshot
///
/// Only an administrator can delete a `last_copy`, or a file that is too damaged to tell.
#[utoipa::path(delete, path = "/v1/snapshots/{id}", responses((status = OK, body = Deleted)))]
async fn delete_snapshot(
    State(api): Shared,
    Name(id): Name,
    Extension(by): Extension<Arc<Claims>>,
) -> Reply<Deleted> {
    let is_admin = by.scope == Scope::Admin && by.labels.is_empty();
    // A read error may pass, so others are told to try again. An administrator need not wait.
    let is_damage = |code| code == Code::Invalid || code == Code::Unreachable && is_admin;
    match api.snapshot(&id).await {
        Ok(snapshot) if !snapshot.last_copy => {}
        // The ledger may list a last copy in a data folder that its host lacks.
        Err(problem) if problem.code == Code::NotFound && is_admin => {}
        Err(problem) if !is_damage(problem.code) => return Err(problem.into()),
        _ if !is_admin => {
            let detail = format!(
                "{id} may be a lost guest's last copy, so it takes an admin token without labels"
            );
            return Err(Problem::new(Code::Forbidden, detail).into());
        }
        _ => {
            api.check_in_touch()?;
            tracing::warn!(snapshot = id, by = by.name, "deleting a last copy or a damaged file");
        }
    }
    match &api.side {
        Side::Controller(controller) => controller.fleet.delete_snapshot(&id).await?,
        Side::Host(host) => host.delete_snapshot(&id).await?,
    }
    Ok(Json(Deleted { deleted: id }))
}

/// Fetch a snapshot's file
///
/// The host checks the file as it sends it. A damaged one breaks off before its end, and the next
/// call is refused with the cause.
#[utoipa::path(get, path = "/v1/snapshots/{id}/file",
    responses((status = OK, content_type = "application/octet-stream")))]
async fn fetch_snapshot(State(api): Shared, Name(id): Name) -> Bulky {
    let snapshot = api.snapshot(&id).await?;
    let chunks = match &api.side {
        Side::Controller(controller) => {
            let file = controller.fetch(&snapshot.host, &id, api.relay.clone()).await?;
            file.map_err(io::Error::other).boxed()
        }
        Side::Host(_) => api.files.read(&snapshot).await?.boxed(),
    };
    api.bulk.send("application/octet-stream", Some(snapshot.file_bytes), BYTES_IN_TRANSIT, chunks)
}

/// Start a new guest from a snapshot
///
/// It starts on the host that keeps the file, with a new id and none of the old guest's holds.
#[utoipa::path(post, path = "/v1/snapshots/{id}/restore", request_body = Restore,
    responses((status = OK, body = Guest)))]
async fn restore_snapshot(
    State(api): Shared,
    Name(id): Name,
    Body(restore): Body<Restore>,
) -> Reply<Guest> {
    let (fleet, request_id) = (api.fleet()?, request_id(restore.request_id)?);
    Ok(Json(fleet.restore_guest(&id, restore.name, restore.state, request_id).await?))
}

/// Recover a lost guest
///
/// Starts it from the copy that `rescued` names, with its id, holds and run state, or boots it
/// `afresh`. Every host is asked first whether it has the guest.
#[utoipa::path(post, path = "/v1/guests/{guest}/recover", request_body = Option<Recover>,
    responses((status = OK, body = Recovered)))]
async fn recover_guest(
    State(api): Shared,
    Name(guest): Name,
    Body(mut order): Body<Recover>,
) -> Reply<Recovered> {
    order.request_id = Some(request_id(order.request_id)?);
    let is_afresh = order.afresh;
    Ok(Json(Recovered::new(api.fleet()?.recover_guest(&guest, order).await?, is_afresh)))
}

impl Api {
    pub(crate) async fn snapshot(&self, id: &str) -> Result<Snapshot> {
        match &self.side {
            Side::Controller(controller) => controller.fleet.snapshot(id).await,
            Side::Host(host) => host.snapshot(id).await,
        }
    }
}

impl ControllerSide {
    /// For one file of a host, which is shown a token for that alone rather than the caller's.
    /// It opens nothing that the host lacks, so it need not expire, and no clock can refuse it.
    pub(crate) fn client_of(&self, host: &str, scope: Scope, only: String) -> Result<Client> {
        let api = vec![self.fleet.api_of(host)?];
        let claims = Claims::new("controller", scope, None);
        let claims = Claims { only: Some(only), outlasts: u64::MAX, ..claims };
        // The host may have been left out of a rotation.
        let keeper = &self.keys.keeper;
        let token = keeper.signer_of(keeper.keyring().oldest())?.sign(&claims);
        let config = ClientConfig { api, ca: self.ca.clone(), token };
        Client::new(&config)
    }

    async fn fetch(&self, host: &str, id: &str, relay: Relay) -> Result<Download> {
        let client = self.client_of(host, Scope::Holds, format!("/v1/snapshots/{id}/file"))?;
        let (fleet, snapshot) = (self.fleet.clone(), id.to_owned());
        let probe = move || {
            let (fleet, id) = (fleet.clone(), snapshot.clone());
            // A snapshot may be deleted while its file is being sent.
            async move { !fleet.snapshot(&id).await.is_err_and(|problem| problem.retryable) }
        };
        relay.pace(host.into(), client.snapshot_file_to_relay(id), probe).await
    }
}
