//! The commands that change a guest's run state. Hosts serve them too.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use axum::Json;
use axum::extract::FromRequestParts;
use axum::http::Uri;
use axum::http::request::Parts;
use stillpoint_api::{Code, CommandCall, GuestCall, GuestReply, Limit, Problem, Result, Span};
use stillpoint_handoff::GuestId;
use stillpoint_http::access::{Claims, Scope};
use stillpoint_http::*;
use stillpoint_runstate::{Answer, Command, DeliveryId, is_automatic_id};
use tracing::warn;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::Api;
use crate::admission::bearer_token;
use crate::deadline::Due;
use crate::exchange::{Body, Name, Reply, label, request_id};
use crate::guests::mismatch;
use crate::tries::Try;

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(pause))
        .routes(routes!(renew))
        .routes(routes!(resume))
        .routes(routes!(suspend))
        .routes(routes!(wake))
        .routes(routes!(reboot))
        .routes(routes!(shutdown))
        .routes(routes!(start))
}

/// Pause a guest
///
/// Answers within 2 s. From then until the hold ends, no vCPU steps and no memory changes.
#[utoipa::path(post, path = "/v1/guests/{guest}/pause", request_body = Pause,
    responses((status = OK, body = Granted)))]
async fn pause(mut caller: Caller, Name(guest): Name, Body(pause): Body<Pause>) -> Reply<Granted> {
    let holder = label("holder", pause.holder.unwrap_or_else(|| caller.claims.name.clone()))?;
    caller.try_id = pause.try_id.map(|id| label("try_id", id)).transpose()?;
    let command = Command::Pause { ttl: ttl(pause.ttl)?, holder };
    let paused =
        caller.command(&guest, command, pause.request_id, pause.seen_epoch).await?.paused()?;
    Ok(Json(Granted { paused, receipt: caller.receipt.into_inner() }))
}

/// Renew a hold
#[utoipa::path(post, path = "/v1/guests/{guest}/renew", request_body = Renew,
    responses((status = OK, body = Accepted)))]
async fn renew(caller: Caller, Name(guest): Name, Body(renew): Body<Renew>) -> Reply<Accepted> {
    let command = Command::Renew { epoch: renew.epoch, ttl: ttl(renew.ttl)? };
    caller.command(&guest, command, renew.request_id, renew.seen_epoch).await?.accepted()
}

/// End a hold
///
/// The guest runs when its last hold has ended, unless it is suspended.
#[utoipa::path(post, path = "/v1/guests/{guest}/resume", request_body = Resume,
    responses((status = OK, body = Released)))]
async fn resume(
    mut caller: Caller,
    Name(guest): Name,
    Body(resume): Body<Resume>,
) -> Reply<Released> {
    let pause = resume.pause_request_id.map(|id| label("pause_request_id", id)).transpose()?;
    caller.try_id = resume.try_id.map(|id| label("try_id", id)).transpose()?;
    caller.with_earlier_tries = resume.with_earlier_tries;
    let guest = addressee(guest, resume.guest_id)?;
    let command = match (resume.epoch, pause, &caller.try_id) {
        (Some(epoch), None, None) => Command::Resume { epoch },
        (None, Some(request_id), None) => Command::CancelPause { request_id },
        // A withdrawal goes under the pause's own request id.
        (None, Some(pause), Some(_)) => {
            let request_id = request_id(resume.request_id)?;
            let answered = caller.command(&guest, Command::Withdraw, Some(pause), None).await?;
            return Answered { request_id, ..answered }.released();
        }
        (_, None, Some(_)) => return Err(Problem::invalid("try_id needs pause_request_id").into()),
        _ => return Err(Problem::invalid("give either epoch or pause_request_id").into()),
    };
    caller.command(&guest, command, resume.request_id, resume.seen_epoch).await?.released()
}

/// Suspend a guest
///
/// Only a wake that names the epoch in the answer ends the suspension.
#[utoipa::path(post, path = "/v1/guests/{guest}/suspend", request_body = Option<Plain>,
    responses((status = OK, body = Accepted)))]
async fn suspend(caller: Caller, Name(guest): Name, Body(body): Body<Plain>) -> Reply<Accepted> {
    caller.command(&guest, Command::Suspend, body.request_id, body.seen_epoch).await?.accepted()
}

/// End a suspension
#[utoipa::path(post, path = "/v1/guests/{guest}/wake", request_body = Wake,
    responses((status = OK, body = Released)))]
async fn wake(caller: Caller, Name(guest): Name, Body(wake): Body<Wake>) -> Reply<Released> {
    let command = Command::Wake { epoch: wake.epoch };
    caller.command(&guest, command, wake.request_id, wake.seen_epoch).await?.released()
}

/// Reboot a guest
///
/// The reset runs as soon as the guest could otherwise run, and is pending until then.
#[utoipa::path(post, path = "/v1/guests/{guest}/reboot", request_body = Option<Plain>,
    responses((status = OK, body = Accepted)))]
async fn reboot(caller: Caller, Name(guest): Name, Body(body): Body<Plain>) -> Reply<Accepted> {
    caller.command(&guest, Command::Reboot, body.request_id, body.seen_epoch).await?.accepted()
}

/// Shut a guest down
///
/// Presses its power button as soon as it runs, and answers at once. Its `state` then turns `stopped`.
#[utoipa::path(post, path = "/v1/guests/{guest}/shutdown", request_body = Option<Shutdown>,
    responses((status = OK, body = Accepted)))]
async fn shutdown(
    caller: Caller,
    Name(guest): Name,
    Body(body): Body<Shutdown>,
) -> Reply<Accepted> {
    if body.timeout().is_zero() && !body.force {
        return Err(Problem::invalid("a timeout of 0 needs force").into());
    }
    let command = Command::Shutdown { timeout: body.timeout(), force: body.force };
    caller.command(&guest, command, body.request_id, body.seen_epoch).await?.accepted()
}

/// Start a stopped guest
///
/// It boots once no hold stops it. For any other guest, this only calls off a shutdown.
#[utoipa::path(post, path = "/v1/guests/{guest}/start", request_body = Option<Start>,
    responses((status = OK, body = Accepted)))]
async fn start(caller: Caller, Name(guest): Name, Body(body): Body<Start>) -> Reply<Accepted> {
    let command = Command::Start { after: body.epoch };
    caller.command(&guest, command, body.request_id, body.seen_epoch).await?.accepted()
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

/// The token's name is among `names`, so that no caller can withdraw another's try. Only the
/// Rust client, whose try ids are automatic, is known to send each of them once, so those are in no group.
fn delivery(names @ [_, _, try_id]: [&String; 3]) -> DeliveryId {
    let hash = digest(&SHA256, &serde_json::to_vec(&names).expect("they are strings"));
    let delivery = DeliveryId(u128::from_le_bytes(hash.as_ref().as_chunks().0[0]));
    if is_automatic_id(try_id) { DeliveryId(0).trip(delivery.0 as u64) } else { delivery.group() }
}

struct Answered {
    answer: Answer,
    guest_id: String,
    request_id: String,
}

/// The API, as the bearer of one token.
struct Caller {
    api: Arc<Api>,
    claims: Arc<Claims>,
    due: Due,
    uri: Uri,
    token: String,
    has_own_id: bool,
    /// Of its pause.
    receipt: OnceLock<String>,
    try_id: Option<String>,
    with_earlier_tries: bool,
}

impl FromRequestParts<Arc<Api>> for Caller {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Result<Self, Infallible> {
        let claims = parts.extensions.remove().expect("admission has checked the token");
        let due = parts.extensions.remove().expect("admission has checked the deadline");
        let (uri, has_own_id) = (parts.uri.clone(), parts.headers.contains_key(OWN_ID));
        Ok(Self {
            api: api.clone(),
            claims,
            due,
            uri,
            token: bearer_token(&parts.headers).unwrap_or_default().into(),
            has_own_id,
            receipt: OnceLock::new(),
            try_id: None,
            with_earlier_tries: false,
        })
    }
}

impl Caller {
    /// An administrator asks first as any caller would, and so learns that a hold is another's.
    /// A tenant is none, or it could shed an operator's hold.
    async fn command(
        &self,
        guest: &str,
        command: Command,
        given_id: Option<String>,
        mut seen_epoch: Option<u64>,
    ) -> Result<Answered> {
        let Claims { id: token, name, scope, labels, .. } = &*self.claims;
        let (caller, deadline) = (Some(name.clone()), Some(self.due.0));
        let request_id = match given_id {
            None if command.could_act_twice() => new_automatic_id(),
            // A guest does not keep such an id for long, so it must not take this for new.
            Some(id) if command.could_act_twice() && is_automatic_id(&id) && !self.has_own_id => {
                seen_epoch.get_or_insert(0);
                id
            }
            given => request_id(given)?,
        };
        if matches!(command, Command::Pause { .. }) && (self.has_own_id || self.try_id.is_some()) {
            drop(self.receipt.set(self.api.tries.note(&self.token, &self.try_of(&request_id))));
        }
        let delivery = self.try_id.as_ref().map(|try_id| delivery([name, &request_id, try_id]));
        let call = CommandCall {
            command,
            request_id,
            seen_epoch,
            caller,
            delivery,
            with_earlier_tries: self.with_earlier_tries,
            deadline,
        };
        let outcome = self.send(guest, call.clone()).await;
        let withdrawn = match &call.command {
            Command::Withdraw => Some(&call.request_id),
            Command::CancelPause { request_id } => Some(request_id),
            _ => None,
        };
        if let Some(pause) = withdrawn.filter(|_| !outcome.as_ref().is_err_and(|it| it.retryable)) {
            self.api.tries.close(&self.try_of(pause));
        }
        match outcome {
            Err(problem)
                if problem.code == Code::Forbidden
                    && *scope == Scope::Admin
                    && labels.is_empty() =>
            {
                let command = &call.command;
                warn!(by = name, token, guest, ?command, "overriding another caller's hold");
                self.send(guest, CommandCall { caller: None, ..call }).await
            }
            outcome => outcome,
        }
    }

    fn try_of<'a>(&'a self, request_id: &'a str) -> Try<'a> {
        Try { by: &self.claims, path: self.uri.path(), request_id, try_id: self.try_id.as_deref() }
    }

    async fn send(&self, guest: &str, call: CommandCall) -> Result<Answered> {
        let (request_id, is_lasting) = (call.request_id.clone(), call.command.stops_for_good());
        match self.api.guests.guest_call(guest, GuestCall::Command(call)).await? {
            GuestReply::Answer { guest_id, mut answer } => {
                if let Answer::Held { durable, .. } | Answer::Accepted { durable, .. } = &mut answer
                {
                    // A host of 0.4.0 copies nothing, and does not say so.
                    *durable = durable.or(is_lasting.then_some(false));
                }
                Ok(Answered { answer, guest_id, request_id })
            }
            _ => Err(mismatch()),
        }
    }
}

impl Answered {
    fn paused(self) -> Result<Paused> {
        let Self { answer: Answer::Held { epoch, was_executing, durable }, guest_id, request_id } =
            self
        else {
            return Err(mismatch());
        };
        Ok(Paused { epoch, guest_id, request_id, was_executing, durable })
    }

    fn accepted(self) -> Reply<Accepted> {
        let Self { answer: Answer::Accepted { epoch, durable }, guest_id, request_id } = self
        else {
            return Err(mismatch().into());
        };
        Ok(Json(Accepted { epoch, guest_id, request_id, durable }))
    }

    fn released(self) -> Reply<Released> {
        let Self {
            answer: Answer::Released { state, holds_left, epoch, durable },
            guest_id,
            request_id,
        } = self
        else {
            return Err(mismatch().into());
        };
        Ok(Json(Released { state: state.into(), holds_left, epoch, guest_id, request_id, durable }))
    }
}
