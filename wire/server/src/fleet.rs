//! The routes that only controllers serve.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use stillpoint_api::{
    Census, Cordoned, Drain, Filter, Guest, Host, HostStats, Migration, NewCordon, NewDrain,
    NewGuest, NewMigration, Problem, Retire, Retirement, Uncordon,
};
use stillpoint_http::access::Claims;
use stillpoint_http::*;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::bulk::Bulky;
use crate::exchange::{Body, Name, Narrowed, Reply, request_id};
use crate::{Api, Shared};

type Bearer = Extension<Arc<Claims>>;

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(census))
        .routes(routes!(create_guest, list_guests))
        .routes(routes!(migrate, list_migrations))
        .routes(routes!(show_migration))
        .routes(routes!(cancel_migration))
        .routes(routes!(start_drain, list_drains))
        .routes(routes!(show_drain))
        .routes(routes!(cancel_drain))
        .routes(routes!(list_hosts))
        .routes(routes!(cordon))
        .routes(routes!(uncordon))
        .routes(routes!(retire))
        .routes(routes!(excuse))
        .routes(routes!(host_stats))
}

/// Count hosts, guests and migrations
#[utoipa::path(get, path = "/v1/census", responses((status = OK, body = Census)))]
async fn census(State(api): Shared) -> Reply<Census> {
    Ok(Json(api.fleet()?.census().await?))
}

/// Create a guest
///
/// Answers once its memory is filled.
#[utoipa::path(post, path = "/v1/guests", request_body = NewGuest,
    responses((status = OK, body = Guest)))]
async fn create_guest(State(api): Shared, Body(mut guest): Body<NewGuest>) -> Reply<Guest> {
    if guest.snapshot.is_some() {
        let detail = "unknown key \"snapshot\"; to restore one, POST /v1/snapshots/{id}/restore";
        return Err(Problem::invalid(detail).into());
    }
    guest.check()?;
    guest.request_id = Some(request_id(guest.request_id)?);
    Ok(Json(api.fleet()?.create_guest(guest).await?))
}

/// List guests
#[utoipa::path(get, path = "/v1/guests", params(Filter),
    responses((status = OK, body = GuestList)))]
async fn list_guests(State(api): Shared, Narrowed(filter): Narrowed) -> Bulky {
    api.list::<GuestList, _>(filter, |fleet, filter| fleet.guests(filter)).await
}

/// Start a migration
#[utoipa::path(post, path = "/v1/migrations", request_body = NewMigration,
    responses((status = OK, body = Migration)))]
async fn migrate(State(api): Shared, Body(mut new): Body<NewMigration>) -> Reply<Migration> {
    new.request_id = Some(request_id(new.request_id)?);
    Ok(Json(api.fleet()?.migrate(new).await?))
}

/// List migrations
#[utoipa::path(get, path = "/v1/migrations", params(Filter),
    responses((status = OK, body = MigrationList)))]
async fn list_migrations(
    State(api): Shared,
    own: Option<axum::Extension<crate::confinement::Checked>>,
    Narrowed(mut filter): Narrowed,
) -> Bulky {
    filter.guest = own.map(|own| own.0.0).or(filter.guest);
    api.list::<MigrationList, _>(filter, |fleet, filter| fleet.migrations(filter)).await
}

/// Show a migration
#[utoipa::path(get, path = "/v1/migrations/{id}", responses((status = OK, body = Migration)))]
async fn show_migration(State(api): Shared, Name(id): Name) -> Reply<Migration> {
    Ok(Json(api.fleet()?.migration(&id).await?))
}

/// Cancel a migration
///
/// Refused as `too_late` once it is committed.
#[utoipa::path(post, path = "/v1/migrations/{id}/cancel", request_body = Option<Once>,
    responses((status = OK, body = Migration)))]
async fn cancel_migration(
    State(api): Shared,
    Name(id): Name,
    Body(once): Body<Once>,
) -> Reply<Migration> {
    request_id(once.request_id)?;
    Ok(Json(api.fleet()?.cancel_migration(&id).await?))
}

/// Start a drain
///
/// Cordons the hosts and moves their guests away.
#[utoipa::path(post, path = "/v1/drains", request_body = NewDrain,
    responses((status = OK, body = Drain)))]
async fn start_drain(
    State(api): Shared,
    by: Bearer,
    Body(mut drain): Body<NewDrain>,
) -> Reply<Drain> {
    drain.request_id = Some(request_id(drain.request_id)?);
    Ok(Json(api.fleet()?.start_drain(drain, &by.name).await?))
}

/// List drains
#[utoipa::path(get, path = "/v1/drains", params(Filter),
    responses((status = OK, body = DrainList)))]
async fn list_drains(State(api): Shared, Narrowed(filter): Narrowed) -> Bulky {
    api.list::<DrainList, _>(filter, |fleet, filter| fleet.drains(filter)).await
}

/// Show a drain
#[utoipa::path(get, path = "/v1/drains/{id}", responses((status = OK, body = Drain)))]
async fn show_drain(State(api): Shared, Name(id): Name) -> Reply<Drain> {
    Ok(Json(api.fleet()?.drain(&id).await?))
}

/// Cancel a drain
///
/// Its hosts stay cordoned.
#[utoipa::path(post, path = "/v1/drains/{id}/cancel", request_body = Option<Once>,
    responses((status = OK, body = Drain)))]
async fn cancel_drain(State(api): Shared, Name(id): Name, Body(once): Body<Once>) -> Reply<Drain> {
    request_id(once.request_id)?;
    Ok(Json(api.fleet()?.cancel_drain(&id).await?))
}

/// List hosts
#[utoipa::path(get, path = "/v1/hosts", params(Filter), responses((status = OK, body = HostList)))]
async fn list_hosts(State(api): Shared, Narrowed(filter): Narrowed) -> Bulky {
    api.list::<HostList, _>(filter, |fleet, filter| fleet.hosts(filter)).await
}

/// Keep new guests off a host
///
/// Each call takes a cordon of its own.
#[utoipa::path(post, path = "/v1/hosts/{host}/cordon", request_body = Option<NewCordon>,
    responses((status = OK, body = Cordoned)))]
async fn cordon(
    State(api): Shared,
    by: Bearer,
    Name(host): Name,
    Body(mut new): Body<NewCordon>,
) -> Reply<Cordoned> {
    new.request_id = Some(request_id(new.request_id)?);
    Ok(Json(api.fleet()?.cordon(&host, new, &by.name).await?))
}

/// End a cordon
///
/// The host takes guests again when it has none left.
#[utoipa::path(post, path = "/v1/hosts/{host}/uncordon", request_body = Option<Uncordon>,
    responses((status = OK, body = Host)))]
async fn uncordon(
    State(api): Shared,
    by: Bearer,
    Name(host): Name,
    Body(mut which): Body<Uncordon>,
) -> Reply<Host> {
    which.request_id = Some(request_id(which.request_id)?);
    Ok(Json(api.fleet()?.uncordon(&host, which, &by.name).await?))
}

/// Declare a host dead for good
///
/// Refused while any controller hears it, while it has guests and its machine seems to be on, or
/// while it keeps a last copy that you do not give up. The reply names what is given up with it.
#[utoipa::path(post, path = "/v1/hosts/{host}/retire", request_body = Option<Retire>,
    responses((status = OK, body = Retirement)))]
async fn retire(
    State(api): Shared,
    Name(host): Name,
    Body(order): Body<Retire>,
) -> Reply<Retirement> {
    let request_id = request_id(order.request_id.clone())?;
    order.check(&api.fleet()?.host(&host).await?)?;
    Ok(Json(api.fleet()?.retire_with(&host, &request_id, order.has_been_off).await?))
}

/// Stop waiting for a host that has not answered since the ledger started
///
/// Whatever only it knows of is then `not_found` or `lost`, until it returns.
#[utoipa::path(post, path = "/v1/hosts/{host}/excuse", request_body = Option<Once>,
    responses((status = OK, body = Host)))]
async fn excuse(State(api): Shared, Name(host): Name, Body(once): Body<Once>) -> Reply<Host> {
    Ok(Json(api.fleet()?.excuse(&host, &request_id(once.request_id)?).await?))
}

/// Read what a host's daemon has counted
#[utoipa::path(get, path = "/v1/hosts/{host}/stats", responses((status = OK, body = HostStats)))]
async fn host_stats(State(api): Shared, Name(host): Name) -> Reply<HostStats> {
    Ok(Json(api.fleet()?.host_stats(&host).await?))
}
