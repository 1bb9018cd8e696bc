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

use super::connections::Visitor;
use super::exchange::Refusal;
use super::policy::Policy;
use super::{Api, Shared};
use crate::access::Claims;

const BODY_WITHIN: Duration = Duration::from_secs(5);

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
    let visitor = parts.extensions.remove().expect("each request came on a connection");
    let claims = authenticate(api, &visitor, bearer_token(&parts.headers)?).await?;
    let policy = Policy::of(&parts.method, route);
    if claims.scope < policy.scope {
        let (needed, held) = (policy.scope, claims.scope);
        let detail = format!("this call needs a token of scope {needed}, and this one has {held}");
        return Err(Problem::new(Code::Forbidden, detail).into());
    }
    // The body comes first, so that a slow sender takes up no room.
    let body = read_body(body, policy.max_body_bytes).await?;
    let room = api.lanes.enter(policy.lane, parts.uri.path()).await?;
    parts.extensions.insert(claims);
    // In a task of its own the call runs to its end even if the client leaves.
    let call = tokio::spawn(async move {
        let _room = room;
        next.run(Request::from_parts(parts, body)).await
    });
    call.await.map_err(|_| Problem::unreachable("the server failed while serving the call").into())
}

async fn authenticate(api: &Api, visitor: &Visitor, token: &str) -> Result<Arc<Claims>, Problem> {
    let _turn = if api.checker.remembers(token) { None } else { Some(visitor.take_turn().await) };
    let claims = api.checker.check(token)?;
    if api.guests.is_revoked(&claims.id) {
        return Err(Problem::new(Code::Unauthorized, "the token has been revoked"));
    }
    visitor.welcome();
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
