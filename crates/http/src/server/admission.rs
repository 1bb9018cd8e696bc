//! What every request passes before its handler: token, scope, size and room.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::{Body, HttpBody};
use axum::extract::{MatchedPath, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, Version, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use percent_encoding::percent_decode_str;
use stillpoint_api::{Code, Problem, Size};

use super::connections::Visitor;
use super::exchange::Refusal;
use super::lobby::Lobby;
use super::policy::{MAX_HEAD_BYTES, Policy, SMALL_BODY_BYTES};
use super::{Api, Shared};
use crate::access::{Claims, Scope};

const LINGER: Duration = Duration::from_secs(2);
const BODY_WITHIN: Duration = Duration::from_secs(5);

/// Calls whose bodies are still arriving.
pub struct Senders {
    small: Lobby,
    large: Lobby,
}

impl Senders {
    pub fn new() -> Self {
        Self { small: Lobby::new(8192), large: Lobby::new(16) }
    }
}

pub async fn admit(State(api): Shared, request: Request, next: Next) -> Response {
    let began = Instant::now();
    let route = request.extensions().get::<MatchedPath>().cloned();
    let route = route.as_ref().map_or("", MatchedPath::as_str);
    let response = screen_and_serve(&api, route, request, next).await.into_response();
    api.metrics.count_call(route, response.extensions().get().copied(), began.elapsed());
    response
}

async fn screen_and_serve(
    api: &Api,
    route: &str,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let (mut parts, mut unread) = request.into_parts();
    let policy = Policy::of(&parts.method, route);
    // The body comes before the lane, so that a slow sender takes up no room there.
    let screened = async {
        check_head(&parts)?;
        let claims = authorize(api, &parts, policy.scope)?;
        Ok::<_, Refusal>((claims, read_body(api, &mut unread, policy.max_body_bytes).await?))
    };
    let (claims, body) = match screened.await {
        Ok(screened) => screened,
        Err(refusal) if parts.version < Version::HTTP_2 && !unread.is_end_stream() => {
            tokio::spawn(discard(unread));
            return Ok(([(header::CONNECTION, "close")], refusal).into_response());
        }
        Err(refusal) => return Err(refusal),
    };
    let room = api.lanes.enter(policy.lane, parts.uri.path()).await?;
    parts.extensions.insert(claims);
    // After a freeze, a call and its cancellation are read together. This lets the connection
    // notice the second, and drop this future before anything has been done.
    let yielded = Instant::now();
    tokio::task::yield_now().await;
    api.lanes.keep_up(policy.lane, yielded.elapsed())?;
    // In a task of its own the call runs to its end even if the client leaves.
    let call = tokio::spawn(async move {
        let _room = room;
        next.run(Request::from_parts(parts, body)).await
    });
    call.await.map_err(|_| Problem::unreachable("the server failed while serving the call").into())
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

fn authorize(api: &Api, parts: &Parts, needed: Scope) -> Result<Arc<Claims>, Problem> {
    let visitor: &Visitor = parts.extensions.get().expect("each request came on a connection");
    let claims = visitor.screen(|| authenticate(api, &parts.headers))?;
    if claims.scope < needed {
        let held = claims.scope;
        let detail = format!("this call needs a token of scope {needed}, and this one has {held}");
        return Err(Problem::new(Code::Forbidden, detail));
    }
    let path = || percent_decode_str(parts.uri.path());
    if claims.only.as_ref().is_some_and(|only| !path().eq(only.bytes())) {
        return Err(Problem::new(Code::Forbidden, "this token is for another path"));
    }
    Ok(claims)
}

fn authenticate(api: &Api, headers: &HeaderMap) -> Result<Arc<Claims>, Problem> {
    let claims = api.checker.check(bearer_token(headers)?)?;
    if api.guests.is_revoked(&claims.id) {
        return Err(Problem::new(Code::Unauthorized, "the token has been revoked"));
    }
    Ok(claims)
}

fn bearer_token(headers: &HeaderMap) -> Result<&str, Problem> {
    let credentials = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    match credentials.and_then(|credentials| credentials.split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => Ok(token.trim()),
        _ => Err(Problem::new(Code::Unauthorized, "send the header Authorization: Bearer TOKEN")),
    }
}

async fn read_body(api: &Api, body: &mut Body, limit: usize) -> Result<Body, Refusal> {
    let too_large = || {
        let detail = format!("the body is larger than the limit of {}", Size(limit as u64));
        Refusal::invalid_as(StatusCode::PAYLOAD_TOO_LARGE, detail)
    };
    if body.size_hint().lower() > limit as u64 {
        return Err(too_large());
    }
    let at_most = body.size_hint().upper().unwrap_or(u64::MAX).min(limit as u64);
    let Senders { small, large } = &api.senders;
    let lobby = if at_most > SMALL_BODY_BYTES as u64 { large } else { small };
    let whole = tokio::time::timeout(BODY_WITHIN, Limited::new(body, limit).collect());
    let crowded = || Problem::new(Code::Overloaded, "too many bodies are arriving slowly");
    match lobby.wait(whole).await.ok_or_else(crowded)? {
        Ok(Ok(whole)) => Ok(whole.to_bytes().into()),
        Ok(Err(cause)) if cause.is::<LengthLimitError>() => Err(too_large()),
        Ok(Err(cause)) => Err(Problem::invalid(format!("the body broke off: {cause}")).into()),
        Err(_) => Err(Refusal::invalid_as(
            StatusCode::REQUEST_TIMEOUT,
            format!("the body did not arrive within {BODY_WITHIN:?}"),
        )),
    }
}

/// Closing a socket with unread bytes resets it, and most clients would then miss the refusal.
async fn discard(mut body: Body) {
    _ = tokio::time::timeout(LINGER, async { while let Some(Ok(_)) = body.frame().await {} }).await;
}
