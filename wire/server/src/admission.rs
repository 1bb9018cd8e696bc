//! What every request passes before its handler: token, scope, size, deadline and room.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::{Body, HttpBody};
use axum::extract::{MatchedPath, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, Version, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::FutureExt;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use percent_encoding::percent_decode_str;
use stillpoint_api::{
    Bearer, Code, Concern, GuestHome, Judge, Origin, Problem, Size, revoked_token,
};
use stillpoint_http::access::{Claims, Scope};
use stillpoint_http::clock::CLOCK;
use stillpoint_http::{GUEST_HOST, OWN_ID, Resume, UNKNOWN_HOST};
use stillpoint_protocol::on_behalf_of;
use stillpoint_runstate::is_automatic_id;

use crate::deadline::Arrival;
use crate::exchange::{Refusal, json_of};
use crate::inputs::Inputs;
use crate::lanes::{Lane, check_pace};
use crate::lobby::Lobby;
use crate::panics::confine_panics;
use crate::policy::{MAX_HEAD_BYTES, Policy, SMALL_BODY_BYTES};
use crate::strangers::Visitor;
use crate::turnstile::Turnstile;
use crate::{Api, Side, confinement};

const RENEW: &str = "/v1/guests/{guest}/renew";
const RESUME: &str = "/v1/guests/{guest}/resume";

const PROMPT: Duration = Duration::from_millis(250);
const LINGER: Duration = Duration::from_secs(2);
const BODY_WITHIN: Duration = Duration::from_secs(5);

/// Where calls wait that have not been admitted, or will not be.
pub struct Door {
    /// For bodies that are still arriving.
    small_bodies: Lobby,
    large_bodies: Lobby,
    refused_bodies: Lobby,
    /// A caller that never backs off gets its refusals as fast as there is time to spare.
    refusals: Turnstile,
}

impl Door {
    pub fn new() -> Self {
        let [small_bodies, large_bodies, refused_bodies] = [2048, 16, 1024].map(Lobby::new);
        Self { small_bodies, large_bodies, refused_bodies, refusals: Turnstile::new() }
    }
}

pub async fn admit(
    State((api, inputs)): State<(Arc<Api>, Arc<Inputs>)>,
    request: Request,
    next: Next,
) -> Response {
    let began = Arrival::of(request.extensions());
    let route = request.extensions().get::<MatchedPath>().cloned();
    let route = route.as_ref().map_or("", MatchedPath::as_str);
    let method = request.method().clone();
    let (uri, mut is_authorized) = (request.uri().clone(), false);
    let served = screen_and_serve(&api, &inputs, route, request, next, &mut is_authorized).await;
    let mut response = served.into_response();
    let refusal = response.extensions().get().copied();
    if is_authorized && let Some(host) = host_of_guest(&api, route, uri.path(), refusal).await {
        response.headers_mut().insert(GUEST_HOST, host);
    }
    // A command that has used up its time is answered at once.
    if refusal == Some(Code::Overloaded) && began.elapsed() < PROMPT {
        api.door.refusals.pass().await;
    }
    api.metrics.count_call(&method, route, refusal, began.elapsed());
    response.headers_mut().insert(CLOCK, api.clock.reading());
    response
}

async fn host_of_guest(
    api: &Api,
    route: &str,
    path: &str,
    refusal: Option<Code>,
) -> Option<HeaderValue> {
    let guest = path.split('/').nth(3).filter(|_| route.starts_with("/v1/guests/{guest}"))?;
    let guest = percent_decode_str(guest).decode_utf8_lossy();
    // A job that knows only this host must be able to follow its hold.
    if refusal == Some(Code::NotHere) && [RESUME, RENEW].contains(&route) {
        return api.guests.recorded_labels(&guest).await?.home?.try_into().ok();
    }
    match api.guests.home_of(&guest) {
        GuestHome::At(url) => url.try_into().ok(),
        GuestHome::Nowhere => None,
        GuestHome::Unknown => Some(HeaderValue::from_static(UNKNOWN_HOST)),
    }
}

async fn screen_and_serve(
    api: &Arc<Api>,
    inputs: &Inputs,
    route: &str,
    request: Request,
    next: Next,
    is_authorized: &mut bool,
) -> Result<Response, Refusal> {
    let (mut parts, mut unread) = request.into_parts();
    let policy = Policy::of(&parts.method, route);
    let unread_for = Arrival::of(&parts.extensions).elapsed();
    // The body comes before the lane, so that a slow sender takes up no room there.
    let screened = async {
        check_head(&parts)?;
        let (claims, lapse) = match authorize(api, &parts, policy.scope).await {
            Err(lapse) if route == RESUME && lapse.code == Code::Unauthorized => {
                let token = bearer_token(&parts.headers)?;
                let vouched = |problem| {
                    api.tries.claims_by_receipt(token, &parts).map(Arc::new).ok_or(problem)
                };
                (api.checker.check_signature(token).or_else(vouched)?, Some(lapse))
            }
            claims => (claims?, None),
        };
        let body = read_body(api, &mut unread, policy.max_body_bytes).await;
        let is_excused = |body: &Bytes| api.tries.is_withdrawn_by(&claims, &parts, body);
        match lapse {
            // The body might have excused the token.
            Some(_) if body.as_ref().is_err_and(Refusal::is_retryable) => Ok((claims, body?, true)),
            Some(lapse) if !body.as_ref().is_ok_and(is_excused) => Err(lapse.into()),
            lapse => Ok::<_, Refusal>((claims, body?, lapse.is_some())),
        }
    };
    let (mut claims, body, has_lapsed) = match screened.await {
        Ok(screened) => screened,
        Err(refusal) if parts.version < Version::HTTP_2 && !unread.is_end_stream() => {
            tokio::spawn(discard(api.clone(), unread));
            return Ok(([(header::CONNECTION, "close")], refusal).into_response());
        }
        Err(refusal) => return Err(refusal),
    };
    *is_authorized = claims.labels.is_empty();
    inputs.check(route, &parts, &body)?;
    let due = api.clock.due(&parts, policy.lane, unread_for)?;
    check_pace(policy.lane, unread_for)?;
    let path = percent_decode_str(parts.uri.path()).decode_utf8_lossy();
    let room = api.lanes.enter(policy.lane, &path, &claims.id).await?;
    let cause = crate::events::cause(&claims, policy.lane, &body);
    let bearer = Bearer { cause, ..Bearer::from(&*claims) };
    let verdict = check_revocation(api, route, (&parts, &body), &claims, due.0).await;
    let is_cleared = verdict == Ok(None);
    let (mut bearer, is_excused) = match verdict {
        _ if route == RESUME && api.tries.is_withdrawn_by(&claims, &parts, &body) => (None, true),
        Err(refusal) if !refusal.retryable => return Err(refusal.into()),
        // A doubt must not leave a hold behind. Only a node that knows of the revocation refuses.
        _ if route == RESUME && is_withdrawal(&parts, &body) => (Some(bearer), true),
        verdict => (Some(Bearer { judge: verdict?, ..bearer }), false),
    };
    // Only the withdrawal of a pause that this node has let in has no bearer.
    let is_confined = !claims.labels.is_empty();
    if is_confined && bearer.is_some() {
        let subject = subject_of(route, &parts, &body);
        let checked =
            confinement::check(api, &claims.labels, (route, &parts), &subject, is_excused, due.0);
        if let Some(checked) = on_behalf_of(bearer.clone(), checked).await? {
            if let Some(bearer) = bearer.as_mut().filter(|_| !is_excused) {
                bearer.confined_to = Some((checked.0.clone(), claims.labels.clone()).into());
            }
            parts.extensions.insert(checked);
        }
        *is_authorized = true;
    }
    // Its pause may have been the repeat of another's, whose hold an administrator could end.
    if has_lapsed || is_excused && (!is_cleared || is_confined) {
        Arc::make_mut(&mut claims).scope = claims.scope.min(Scope::Holds);
    }
    let waiter = matches!(policy.lane, Lane::Log | Lane::Console).then(|| parts.clone());
    if let Some(id) = &claims.guest_id {
        parts.extensions.insert(confinement::Checked(id.clone()));
    }
    parts.extensions.insert(claims);
    parts.extensions.insert(due);
    // After a freeze, a call and its cancellation are read together. This lets the connection
    // notice the second, and drop this future before anything has been done.
    let yielded = Instant::now();
    tokio::task::yield_now().await;
    api.lanes.keep_up(policy.lane, yielded.elapsed())?;
    check_pace(policy.lane, yielded.elapsed())?;
    // In a task of its own the call runs to its end even if the client leaves.
    let call = api.runtime_for(policy.lane).spawn(confine_panics(async move {
        let _room = room;
        on_behalf_of(bearer, next.run(Request::from_parts(parts, body.into()))).await
    }));
    let failed = |_| Problem::unreachable("the server failed while serving the call");
    let response = call.await.map_err(failed)?;
    // What has happened during the wait is not for a token that has ended, or lost the guest.
    if let Some(parts) = waiter {
        let claims = authenticate(api, &parts.headers)?;
        // What this node knows already decides before the first wait.
        let verdict = check_revocation(api, route, (&parts, &[]), &claims, due.0).now_or_never();
        verdict.and_then(Result::err).filter(|it| !it.retryable).map_or(Ok(()), Err)?;
        if let Some(guest) = parts.extensions.get() {
            confinement::check_again(api, &claims.labels, guest).await?;
        }
    }
    Ok(response)
}

async fn check_revocation(
    api: &Api,
    route: &str,
    (parts, body): (&Parts, &[u8]),
    claims: &Claims,
    due: Instant,
) -> Result<Option<Judge>, Problem> {
    let bearer = Bearer::from(claims);
    let tokens = match &api.side {
        Side::Controller(controller) => &controller.tokens,
        Side::Host(host) => return host.check_token(&bearer).await.map(|()| None),
    };
    let subject = subject_of(route, parts, body);
    let concern = concern(&parts.method, route, &subject);
    let judge = tokens.check_token(&bearer, concern, due).await?;
    if concern != Concern::Metrics && judge.is_none() {
        let origin = Origin { is_founding: claims.founding, signed_at_ms: claims.signed_at_ms };
        tokens.check_origin(&claims.id, origin)?;
    }
    Ok(judge)
}

/// The guest or snapshot that a call is about, if it is about one.
fn subject_of<'a>(route: &str, parts: &'a Parts, body: &[u8]) -> Cow<'a, str> {
    let subject = parts.uri.path().split('/').nth(3).unwrap_or_default();
    // A resume reaches the guest whose id it gives, whatever its path says.
    let resume =
        (route == RESUME).then(|| serde_json::from_slice::<Resume>(json_of(body)).ok()).flatten();
    let addressee = resume.and_then(|resume| resume.guest_id).map(Cow::Owned);
    addressee.unwrap_or_else(|| percent_decode_str(subject).decode_utf8_lossy())
}

/// Whether this resume takes back a pause by an id that only its sender has.
fn is_withdrawal(parts: &Parts, body: &[u8]) -> bool {
    match serde_json::from_slice(body) {
        Ok(Resume { epoch: None, pause_request_id: Some(pause), try_id, .. }) => {
            try_id.is_some() || parts.headers.contains_key(OWN_ID) && is_automatic_id(&pause)
        }
        _ => false,
    }
}

fn concern<'a>(method: &Method, route: &str, subject: &'a str) -> Concern<'a> {
    match route {
        "/v1/snapshots/{id}" | "/v1/snapshots/{id}/file" => Concern::Snapshot(subject),
        // Rules are changed in the ledger, and not on the guest's host.
        "/v1/guests/{guest}" if method == Method::PATCH => Concern::Fleet,
        "/metrics" => Concern::Metrics,
        _ => match route.strip_prefix("/v1/guests/{guest}") {
            // Not a pause, which earns its token the right to withdraw it.
            Some(
                "/resume" | "/renew" | "/suspend" | "/wake" | "/reboot" | "/shutdown" | "/start",
            ) => Concern::Command(subject),
            // The host checks the token and its labels again, so the controller's view may be old.
            Some(
                "" | "/pause" | "/history" | "/checksum" | "/console" | "/meter" | "/meter/restart"
                | "/snapshots" | "/backups" | "/backups/{id}" | "/backups/{id}/file",
            ) => Concern::Guest(subject),
            _ => Concern::Fleet,
        },
    }
}

fn check_head(parts: &Parts) -> Result<(), Refusal> {
    let target = parts.uri.path_and_query().map_or(0, |target| target.as_str().len());
    let fields = parts.headers.iter().map(|(name, value)| name.as_str().len() + value.len());
    if target + fields.sum::<usize>() <= MAX_HEAD_BYTES {
        return Ok(());
    }
    let limit = Size(MAX_HEAD_BYTES as u64);
    let detail = format!("the path and the headers are larger than the limit of {limit}");
    Err(Refusal::invalid_as(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, detail))
}

async fn authorize(api: &Api, parts: &Parts, needed: Scope) -> Result<Arc<Claims>, Problem> {
    let visitor = Visitor::of(parts);
    if !visitor.is_welcome() {
        api.door.refusals.pass().await;
    }
    let claims = authenticate(api, &parts.headers)?;
    visitor.welcome(&claims.id)?;
    // Its path is checked below.
    let is_for_a_console = claims.scope == Scope::Console && claims.only.is_some();
    if !claims.scope.includes(needed) && !is_for_a_console {
        let held = claims.scope;
        let detail = format!("this call needs a token of scope {needed}, and this one has {held}");
        return Err(Problem::new(Code::Forbidden, detail));
    }
    let path = || percent_decode_str(parts.uri.path());
    if claims.only_path().is_some_and(|only| !path().eq(only.bytes())) {
        return Err(Problem::new(Code::Forbidden, "this token is for another path"));
    }
    Ok(claims)
}

pub fn authenticate(api: &Api, headers: &HeaderMap) -> Result<Arc<Claims>, Problem> {
    let claims = api.checker.check(bearer_token(headers)?)?;
    if api.guests.is_revoked(&claims.id) {
        return Err(revoked_token());
    }
    Ok(claims)
}

pub fn bearer_token(headers: &HeaderMap) -> Result<&str, Problem> {
    let credentials = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    match credentials.and_then(|credentials| credentials.split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => Ok(token.trim()),
        _ => Err(Problem::new(Code::Unauthorized, "send the header Authorization: Bearer TOKEN")),
    }
}

async fn read_body(api: &Api, body: &mut Body, limit: usize) -> Result<Bytes, Refusal> {
    let too_large = || {
        let detail = format!("the body is larger than the limit of {}", Size(limit as u64));
        Refusal::invalid_as(StatusCode::PAYLOAD_TOO_LARGE, detail)
    };
    if body.size_hint().lower() > limit as u64 {
        return Err(too_large());
    }
    let at_most = body.size_hint().upper().unwrap_or(u64::MAX).min(limit as u64);
    let Door { small_bodies, large_bodies, .. } = &api.door;
    let lobby = if at_most > SMALL_BODY_BYTES as u64 { large_bodies } else { small_bodies };
    let whole = tokio::time::timeout(BODY_WITHIN, Limited::new(body, limit).collect());
    let crowded = || Problem::new(Code::Overloaded, "too many bodies are arriving slowly");
    match lobby.wait(whole).await.ok_or_else(crowded)? {
        Ok(Ok(whole)) => Ok(whole.to_bytes()),
        Ok(Err(cause)) if cause.is::<LengthLimitError>() => Err(too_large()),
        Ok(Err(cause)) => Err(Problem::invalid(format!("the body broke off: {cause}")).into()),
        Err(_) => Err(Refusal::new(
            StatusCode::REQUEST_TIMEOUT,
            Problem::unsent(format!("the body did not arrive within {BODY_WITHIN:?}")),
        )),
    }
}

/// Closing a socket with unread bytes resets it, and most clients would then miss the refusal.
async fn discard(api: Arc<Api>, mut body: Body) {
    let rest = api.door.refusals.each_step(async { while let Some(Ok(_)) = body.frame().await {} });
    api.door.refused_bodies.wait(tokio::time::timeout(LINGER, rest)).await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ledger_judges_the_token_of_a_call_that_changes_a_guest_there() {
        let of = |method, rest| concern(&method, &format!("/v1/guests/{{guest}}{rest}"), "web");
        assert!(of(Method::PATCH, "") == Concern::Fleet);
        assert!(of(Method::POST, "/recover") == Concern::Fleet);
        assert!(of(Method::GET, "/maintenance") == Concern::Fleet);
        assert!(of(Method::POST, "/maintenance/ack") == Concern::Fleet);
        // These must work without a ledger.
        for (method, rest) in [(Method::GET, ""), (Method::DELETE, ""), (Method::POST, "/pause")] {
            assert!(of(method, rest) == Concern::Guest("web"));
        }
    }
}
