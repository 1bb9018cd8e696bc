//! The routes under `/v1/guests/{guest}` other than commands. Hosts serve them too.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use stillpoint_api::{
    Checksums, ConsoleCall, ConsoleOutput, Guest, GuestCall, GuestReply, NewSnapshot, Problem,
    Snapshot,
};
use stillpoint_http::access::Claims;
use stillpoint_http::{Deleted, History, Once};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::exchange::{Body, Name, Reply, request_id};
use crate::{Api, Shared};

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(show_guest, delete_guest))
        .routes(routes!(history))
        .routes(routes!(checksum))
        .routes(routes!(console))
        .routes(routes!(meter))
        .routes(routes!(restart_meter))
        .routes(routes!(take_snapshot))
}

/// Makes a call, and takes the one kind of reply that it has.
macro_rules! ask {
    ($api:expr, $guest:expr, $call:expr, $reply:pat => $value:expr) => {
        match $api.guests.guest_call(&$guest, $call).await? {
            $reply => Ok(Json($value)),
            _ => Err(mismatch().into()),
        }
    };
}

pub fn mismatch() -> Problem {
    Problem::unreachable("the reply does not fit the call")
}

/// Show a guest
#[utoipa::path(get, path = "/v1/guests/{guest}", responses((status = OK, body = Guest)))]
async fn show_guest(State(api): Shared, Name(guest): Name) -> Reply<Guest> {
    ask!(api, guest, GuestCall::Show, GuestReply::Guest(guest) => *guest)
}

/// Delete a guest
#[utoipa::path(delete, path = "/v1/guests/{guest}", responses((status = OK, body = Deleted)))]
async fn delete_guest(State(api): Shared, Name(guest): Name) -> Reply<Deleted> {
    api.check_in_touch()?;
    ask!(api, guest, GuestCall::Delete, GuestReply::Deleted => Deleted { deleted: guest })
}

/// Read a guest's latest changes of run state
#[utoipa::path(get, path = "/v1/guests/{guest}/history", responses((status = OK, body = History)))]
async fn history(State(api): Shared, Name(guest): Name) -> Reply<History> {
    ask!(api, guest, GuestCall::History, GuestReply::History(events) => History { events })
}

/// Sum a guest's memory
///
/// The guest is held while every page is read.
#[utoipa::path(get, path = "/v1/guests/{guest}/checksum",
    responses((status = OK, body = Checksums)))]
async fn checksum(State(api): Shared, Name(guest): Name) -> Reply<Checksums> {
    ask!(api, guest, GuestCall::Checksum, GuestReply::Checksums(sums) => sums)
}

/// Type on a VM's serial port, and read it
///
/// The latest 16 KiB of output are kept, and move with the VM. It takes an `admin` token, or a
/// `console` token for this guest.
#[utoipa::path(post, path = "/v1/guests/{guest}/console", request_body = Option<ConsoleCall>,
    responses((status = OK, body = ConsoleOutput)))]
async fn console(
    State(api): Shared,
    Name(guest): Name,
    Body(mut call): Body<ConsoleCall>,
) -> Reply<ConsoleOutput> {
    call.check()?;
    call.request_id = Some(request_id(call.request_id)?);
    ask!(api, guest, GuestCall::Console(call), GuestReply::Console(output) => output)
}

/// Read what a guest has measured of itself
#[utoipa::path(get, path = "/v1/guests/{guest}/meter", responses((status = OK, body = Object)))]
async fn meter(State(api): Shared, Name(guest): Name) -> Reply<serde_json::Value> {
    ask!(api, guest, GuestCall::Meter { restart: None }, GuestReply::Meter(meter) => meter)
}

/// Read a guest's meter, and start it again
#[utoipa::path(post, path = "/v1/guests/{guest}/meter/restart", request_body = Option<Once>,
    responses((status = OK, body = Object)))]
async fn restart_meter(
    State(api): Shared,
    Name(guest): Name,
    Body(once): Body<Once>,
) -> Reply<serde_json::Value> {
    let restart = Some(request_id(once.request_id)?);
    ask!(api, guest, GuestCall::Meter { restart }, GuestReply::Meter(meter) => meter)
}

/// Take a snapshot
///
/// Answers once the file is safe on disk. The hold covers the capture only. A resume that names the
/// hold's epoch, or this request's id, calls the snapshot off.
#[utoipa::path(post, path = "/v1/guests/{guest}/snapshots", request_body = Option<NewSnapshot>,
    responses((status = OK, body = Snapshot)))]
async fn take_snapshot(
    State(api): Shared,
    Extension(claims): Extension<Arc<Claims>>,
    Name(guest): Name,
    Body(new): Body<NewSnapshot>,
) -> Reply<Snapshot> {
    let (max_hold, caller) = (new.max_hold()?, Some(claims.name.clone()));
    let call = GuestCall::Snapshot { request_id: request_id(new.request_id)?, caller, max_hold };
    ask!(api, guest, call, GuestReply::Snapshot(snapshot) => snapshot)
}
