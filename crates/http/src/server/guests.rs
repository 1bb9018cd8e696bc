//! The routes under `/v1/guests/{guest}`, which hosts serve too.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::{Extension, Json};
use stillpoint_api::{
    Checksums, Code, Guest, GuestCall, GuestReply, Limit, Problem, Result, Snapshot, Span,
};
use stillpoint_handoff::GuestId;
use stillpoint_runstate::{Answer, Command};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::exchange::{Body, Name, Reply, label, request_id};
use super::{Api, Shared};
use crate::access::Claims;
use crate::*;

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(show_guest, delete_guest))
        .routes(routes!(checksum))
        .routes(routes!(meter))
        .routes(routes!(restart_meter))
        .routes(routes!(pause))
        .routes(routes!(renew))
        .routes(routes!(resume))
        .routes(routes!(suspend))
        .routes(routes!(wake))
        .routes(routes!(reboot))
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

fn mismatch() -> Problem {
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
    ask!(api, guest, GuestCall::Delete, GuestReply::Deleted => Deleted { deleted: guest })
}

/// Sum a guest's memory
///
/// The guest is held while every page is read.
#[utoipa::path(get, path = "/v1/guests/{guest}/checksum",
    responses((status = OK, body = Checksums)))]
async fn checksum(State(api): Shared, Name(guest): Name) -> Reply<Checksums> {
    ask!(api, guest, GuestCall::Checksum, GuestReply::Checksums(sums) => sums)
}

/// Read what a guest has measured of itself
#[utoipa::path(get, path = "/v1/guests/{guest}/meter", responses((status = OK, body = Object)))]
async fn meter(State(api): Shared, Name(guest): Name) -> Reply<serde_json::Value> {
    ask!(api, guest, GuestCall::Meter { restart: false }, GuestReply::Meter(meter) => meter)
}

/// Read a guest's meter, and start it again
#[utoipa::path(post, path = "/v1/guests/{guest}/meter/restart", request_body = Option<Once>,
    responses((status = OK, body = Object)))]
async fn restart_meter(
    State(api): Shared,
    Name(guest): Name,
    Body(once): Body<Once>,
) -> Reply<serde_json::Value> {
    request_id(once.request_id)?;
    ask!(api, guest, GuestCall::Meter { restart: true }, GuestReply::Meter(meter) => meter)
}

/// Take a snapshot
///
/// Answers once the file is safe on disk. The hold covers the capture only.
#[utoipa::path(post, path = "/v1/guests/{guest}/snapshots", request_body = Option<Once>,
    responses((status = OK, body = Snapshot)))]
async fn take_snapshot(
    State(api): Shared,
    Name(guest): Name,
    Body(once): Body<Once>,
) -> Reply<Snapshot> {
    let call = GuestCall::Snapshot { request_id: request_id(once.request_id)? };
    ask!(api, guest, call, GuestReply::Snapshot(snapshot) => snapshot)
}

/// Pause a guest
///
/// Answers within 2 s. From then until the hold ends, no vCPU steps and no memory changes.
#[utoipa::path(post, path = "/v1/guests/{guest}/pause", request_body = Pause,
    responses((status = OK, body = Paused)))]
async fn pause(
    State(api): Shared,
    Extension(caller): Extension<Arc<Claims>>,
    Name(guest): Name,
    Body(pause): Body<Pause>,
) -> Reply<Paused> {
    let holder = label("holder", pause.holder.unwrap_or_else(|| caller.name.clone()))?;
    let command = Command::Pause { ttl: ttl(pause.ttl)?, holder };
    api.command(&guest, command, pause.request_id, pause.seen_epoch).await?.paused()
}

/// Renew a hold
#[utoipa::path(post, path = "/v1/guests/{guest}/renew", request_body = Renew,
    responses((status = OK, body = Accepted)))]
async fn renew(State(api): Shared, Name(guest): Name, Body(renew): Body<Renew>) -> Reply<Accepted> {
    let command = Command::Renew { epoch: renew.epoch, ttl: ttl(renew.ttl)? };
    api.command(&guest, command, renew.request_id, renew.seen_epoch).await?.accepted()
}

/// End a hold
///
/// The guest runs when its last hold has ended, unless it is suspended.
#[utoipa::path(post, path = "/v1/guests/{guest}/resume", request_body = Resume,
    responses((status = OK, body = Released)))]
async fn resume(
    State(api): Shared,
    Name(guest): Name,
    Body(resume): Body<Resume>,
) -> Reply<Released> {
    let command = match (resume.epoch, resume.pause_request_id) {
        (Some(epoch), None) => Command::Resume { epoch },
        (None, Some(id)) => Command::CancelPause { request_id: label("pause_request_id", id)? },
        _ => return Err(Problem::invalid("give either epoch or pause_request_id").into()),
    };
    let guest = addressee(guest, resume.guest_id)?;
    api.command(&guest, command, resume.request_id, resume.seen_epoch).await?.released()
}

/// Suspend a guest
///
/// Only a wake that names the epoch in the answer ends the suspension.
#[utoipa::path(post, path = "/v1/guests/{guest}/suspend", request_body = Option<Plain>,
    responses((status = OK, body = Accepted)))]
async fn suspend(
    State(api): Shared,
    Name(guest): Name,
    Body(body): Body<Plain>,
) -> Reply<Accepted> {
    api.command(&guest, Command::Suspend, body.request_id, body.seen_epoch).await?.accepted()
}

/// End a suspension
#[utoipa::path(post, path = "/v1/guests/{guest}/wake", request_body = Wake,
    responses((status = OK, body = Released)))]
async fn wake(State(api): Shared, Name(guest): Name, Body(wake): Body<Wake>) -> Reply<Released> {
    let command = Command::Wake { epoch: wake.epoch };
    api.command(&guest, command, wake.request_id, wake.seen_epoch).await?.released()
}

/// Reboot a guest
///
/// The reset runs as soon as the guest could otherwise run, and is pending until then.
#[utoipa::path(post, path = "/v1/guests/{guest}/reboot", request_body = Option<Plain>,
    responses((status = OK, body = Accepted)))]
async fn reboot(State(api): Shared, Name(guest): Name, Body(body): Body<Plain>) -> Reply<Accepted> {
    api.command(&guest, Command::Reboot, body.request_id, body.seen_epoch).await?.accepted()
}

fn ttl(Limit(ttl): Limit<Span>) -> Result<Option<Duration>> {
    match ttl {
        Some(Span(ttl)) if ttl.as_millis() == 0 => Err(Problem::invalid("ttl is at least 1ms")),
        _ => Ok(ttl.map(|span| span.0)),
    }
}

/// A given id is what gets called, so the call cannot reach a guest that has since taken the name.
fn addressee(in_path: String, guest_id: Option<String>) -> Result<String> {
    let is_id = |text: &str| text.parse::<GuestId>().is_ok();
    match guest_id {
        None => Ok(in_path),
        Some(id) if !is_id(&id) => Err(Problem::invalid("guest_id is 32 hex digits")),
        Some(id) if is_id(&in_path) && !id.eq_ignore_ascii_case(&in_path) => {
            Err(Problem::new(Code::StaleEpoch, "guest_id is not the guest that the path names"))
        }
        Some(id) => Ok(id),
    }
}

struct Answered {
    answer: Answer,
    guest_id: String,
    request_id: String,
}

impl Api {
    async fn command(
        &self,
        guest: &str,
        command: Command,
        given_id: Option<String>,
        seen_epoch: Option<u64>,
    ) -> Result<Answered> {
        let request_id = request_id(given_id)?;
        let call = GuestCall::Command { command, request_id: request_id.clone(), seen_epoch };
        match self.guests.guest_call(guest, call).await? {
            GuestReply::Answer { guest_id, answer } => {
                Ok(Answered { answer, guest_id, request_id })
            }
            _ => Err(mismatch()),
        }
    }
}

impl Answered {
    fn paused(self) -> Reply<Paused> {
        let Self { answer: Answer::Held { epoch, was_executing }, guest_id, request_id } = self
        else {
            return Err(mismatch().into());
        };
        Ok(Json(Paused { epoch, guest_id, request_id, was_executing }))
    }

    fn accepted(self) -> Reply<Accepted> {
        let Self { answer: Answer::Accepted { epoch }, guest_id, request_id } = self else {
            return Err(mismatch().into());
        };
        Ok(Json(Accepted { epoch, guest_id, request_id }))
    }

    fn released(self) -> Reply<Released> {
        let Self { answer: Answer::Released { state, holds_left, epoch }, guest_id, request_id } =
            self
        else {
            return Err(mismatch().into());
        };
        Ok(Json(Released { state: state.into(), holds_left, epoch, guest_id, request_id }))
    }
}
