//! What every request passes before its handler: token, scope, size and room.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::{Body, HttpBody};
use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use stillpoint_api::{Code, Problem, Size};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::connections::Visitor;
use super::exchange::Refusal;
use super::policy::{Lane, Policy};
use super::{Api, Shared};
use crate::access::Claims;

const BODY_WITHIN: Duration = Duration::from_secs(5);
const CALLS_PER_LANE: usize = 8192;

pub struct Lanes([Arc<Semaphore>; 4]);

impl Lanes {
    pub fn new() -> Self {
        Self(std::array::from_fn(|_| Arc::new(Semaphore::new(CALLS_PER_LANE))))
    }

    fn enter(&self, lane: Lane) -> Result<OwnedSemaphorePermit, Problem> {
        self.0[lane as usize].clone().try_acquire_owned().map_err(|_| {
            let detail = format!("{CALLS_PER_LANE} calls of this kind are being served already");
            Problem::new(Code::Overloaded, detail)
        })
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
    let (mut parts, body) = request.into_parts();
    let claims = authenticate(api, &parts.headers)?;
    if let Some(visitor) = parts.extensions.get::<Visitor>() {
        visitor.welcome();
    }
    let policy = Policy::of(&parts.method, route);
    if claims.scope < policy.scope {
        let (needed, held) = (policy.scope, claims.scope);
        let detail = format!("this call needs a token of scope {needed}, and this one has {held}");
        return Err(Problem::new(Code::Forbidden, detail).into());
    }
    // The body comes first, so that a slow sender takes up no room.
    let body = read_body(body, policy.max_body_bytes).await?;
    let room = api.lanes.enter(policy.lane)?;
    parts.extensions.insert(claims);
    // In a task of its own the call runs to its end even if the client leaves.
    let call = tokio::spawn(async move {
        let _room = room;
        next.run(Request::from_parts(parts, body)).await
    });
    call.await.map_err(|_| Problem::unreachable("the server failed while serving the call").into())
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

async fn read_body(body: Body, limit: usize) -> Result<Body, Refusal> {
    let too_large = || {
        let detail = format!("the body is larger than the limit of {}", Size(limit as u64));
        Refusal::invalid_as(StatusCode::PAYLOAD_TOO_LARGE, detail)
    };
    if body.size_hint().lower() > limit as u64 {
        return Err(too_large());
    }
    match tokio::time::timeout(BODY_WITHIN, Limited::new(body, limit).collect()).await {
        Ok(Ok(whole)) => Ok(whole.to_bytes().into()),
        Ok(Err(cause)) if cause.is::<LengthLimitError>() => Err(too_large()),
        Ok(Err(cause)) => Err(Problem::invalid(format!("the body broke off: {cause}")).into()),
        Err(_) => Err(Refusal::invalid_as(
            StatusCode::REQUEST_TIMEOUT,
            format!("the body did not arrive within {BODY_WITHIN:?}"),
        )),
    }
}
