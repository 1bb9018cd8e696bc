//! The routes of rollouts.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use stillpoint_api::{
    Check, Filter, Finish, NewRollout, PatchLog, ResumeRollout, Rollout, RolloutHost, RolloutOrder,
    Seen,
};
use stillpoint_http::access::Claims;
use stillpoint_http::{Once, RolloutList};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::bulk::Bulky;
use crate::exchange::{Body, Name, Names, Narrowed, Options, Reply, request_id};
use crate::{Api, Shared};

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(start_rollout, list_rollouts))
        .routes(routes!(show_rollout))
        .routes(routes!(pause_rollout))
        .routes(routes!(resume_rollout))
        .routes(routes!(cancel_rollout))
        .routes(routes!(retry_host))
        .routes(routes!(skip_host))
        .routes(routes!(check_host))
        .routes(routes!(patch_log))
        .routes(routes!(begin_patch))
        .routes(routes!(finish_patch))
}

/// Start a rollout
///
/// Its hosts take turns to be emptied, and each waits as `ready` for a caller to patch it.
#[utoipa::path(post, path = "/v1/rollouts", request_body = NewRollout,
    responses((status = OK, body = Rollout)))]
async fn start_rollout(
    State(api): Shared,
    by: Extension<Arc<Claims>>,
    Body(mut new): Body<NewRollout>,
) -> Reply<Rollout> {
    new.request_id = Some(request_id(new.request_id)?);
    Ok(Json(api.fleet()?.start_rollout(new, &by.name).await?))
}

/// List rollouts
#[utoipa::path(get, path = "/v1/rollouts", params(Filter),
    responses((status = OK, body = RolloutList)))]
async fn list_rollouts(State(api): Shared, Narrowed(filter): Narrowed) -> Bulky {
    api.list::<RolloutList, _>(filter, |fleet, filter| fleet.rollouts(filter)).await
}

/// Show a rollout
#[utoipa::path(get, path = "/v1/rollouts/{id}", params(Seen),
    responses((status = OK, body = Rollout)))]
async fn show_rollout(
    State(api): Shared,
    Name(id): Name,
    Options(seen): Options<Seen>,
) -> Reply<Rollout> {
    Ok(Json(api.fleet()?.rollout(&id, seen).await?))
}

async fn steer(api: &Api, id: &str, order: RolloutOrder, given: Option<String>) -> Reply<Rollout> {
    Ok(Json(api.fleet()?.steer_rollout(id, order, &request_id(given)?).await?))
}

/// Pause a rollout
///
/// Patches that have begun go on. Hosts that are `emptying` or `ready` wait again.
#[utoipa::path(post, path = "/v1/rollouts/{id}/pause", request_body = Option<Once>,
    responses((status = OK, body = Rollout)))]
async fn pause_rollout(
    State(api): Shared,
    Name(id): Name,
    Body(once): Body<Once>,
) -> Reply<Rollout> {
    steer(&api, &id, RolloutOrder::Pause, once.request_id).await
}

/// Resume a rollout, or change its limits
#[utoipa::path(post, path = "/v1/rollouts/{id}/resume", request_body = Option<ResumeRollout>,
    responses((status = OK, body = Rollout)))]
async fn resume_rollout(
    State(api): Shared,
    Name(id): Name,
    Body(resume): Body<ResumeRollout>,
) -> Reply<Rollout> {
    let given = resume.request_id.clone();
    steer(&api, &id, RolloutOrder::Resume(resume), given).await
}

/// Cancel a rollout
///
/// Like a pause that cannot be resumed. Hosts that have failed stay cordoned.
#[utoipa::path(post, path = "/v1/rollouts/{id}/cancel", request_body = Option<Once>,
    responses((status = OK, body = Rollout)))]
async fn cancel_rollout(
    State(api): Shared,
    Name(id): Name,
    Body(once): Body<Once>,
) -> Reply<Rollout> {
    steer(&api, &id, RolloutOrder::Cancel, once.request_id).await
}

/// Give a host that has failed, or was skipped, another turn
///
/// One that has failed stays cordoned until then. A rollout that has halted for it goes on.
#[utoipa::path(post, path = "/v1/rollouts/{id}/hosts/{host}/retry", request_body = Option<Once>,
    responses((status = OK, body = Rollout)))]
async fn retry_host(
    State(api): Shared,
    Names(id, host): Names,
    Body(once): Body<Once>,
) -> Reply<Rollout> {
    steer(&api, &id, RolloutOrder::Retry(host), once.request_id).await
}

/// Go on without a host
///
/// It is refused while the host is `patching`. One that has failed stays cordoned, and a rollout that
/// has halted for it goes on.
#[utoipa::path(post, path = "/v1/rollouts/{id}/hosts/{host}/skip", request_body = Option<Once>,
    responses((status = OK, body = Rollout)))]
async fn skip_host(
    State(api): Shared,
    Names(id, host): Names,
    Body(once): Body<Once>,
) -> Reply<Rollout> {
    steer(&api, &id, RolloutOrder::Skip(host), once.request_id).await
}

/// Say whether a host that is `checking` may be emptied
#[utoipa::path(post, path = "/v1/rollouts/{id}/hosts/{host}/check", request_body = Check,
    responses((status = OK, body = RolloutHost)))]
async fn check_host(
    State(api): Shared,
    Names(id, host): Names,
    Body(said): Body<Check>,
) -> Reply<RolloutHost> {
    request_id(said.request_id.clone())?;
    Ok(Json(api.fleet()?.check_host(&id, &host, said).await?))
}

/// Show the end of what a host's patch has written
///
/// The fleet keeps that of its last 4,096 patches that succeeded, and of the last 1,024 that failed.
#[utoipa::path(get, path = "/v1/rollouts/{id}/hosts/{host}/log",
    responses((status = OK, body = PatchLog)))]
async fn patch_log(State(api): Shared, Names(id, host): Names) -> Reply<PatchLog> {
    Ok(Json(api.fleet()?.patch_log(&id, &host).await?))
}

/// Take a ready host, to patch it
///
/// It succeeds for one request id only, and for that one's repeats while the host is `patching`.
#[utoipa::path(post, path = "/v1/rollouts/{id}/hosts/{host}/begin", request_body = Option<Once>,
    responses((status = OK, body = RolloutHost)))]
async fn begin_patch(
    State(api): Shared,
    Names(id, host): Names,
    Body(once): Body<Once>,
) -> Reply<RolloutHost> {
    Ok(Json(api.fleet()?.begin_patch(&id, &host, &request_id(once.request_id)?).await?))
}

/// Say how a host's patch went
///
/// With `ok` it takes guests again, once its daemon is up and it can do all that it did before.
#[utoipa::path(post, path = "/v1/rollouts/{id}/hosts/{host}/finish", request_body = Finish,
    responses((status = OK, body = RolloutHost)))]
async fn finish_patch(
    State(api): Shared,
    Names(id, host): Names,
    Body(said): Body<Finish>,
) -> Reply<RolloutHost> {
    request_id(said.request_id.clone())?;
    Ok(Json(api.fleet()?.finish_patch(&id, &host, said).await?))
}
