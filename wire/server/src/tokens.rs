//! The routes under `/v1/tokens`.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use stillpoint_api::{Filter, Problem, Token, is_token_id};
use stillpoint_http::access::Claims;
use stillpoint_http::{IssuedToken, NewToken, Once, TokenList};
use stillpoint_transport::pki::fingerprint;
use tracing::info;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::exchange::{Body, Name, Reply, request_id};
use crate::{Api, Shared};

type Bearer = Extension<Arc<Claims>>;

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(create_token, list_tokens))
        .routes(routes!(own_token))
        .routes(routes!(revoke_token))
}

/// Make a token
///
/// The token is shown only in this answer.
#[utoipa::path(post, path = "/v1/tokens", request_body = NewToken,
    responses((status = OK, body = IssuedToken)))]
async fn create_token(
    State(api): Shared,
    Extension(by): Bearer,
    Body(new): Body<NewToken>,
) -> Reply<IssuedToken> {
    let controller = api.controller()?;
    let mut claims = new.claims()?;
    (claims.id, claims.founding) = (id_for(&request_id(new.request_id)?), false);
    (claims.key_set, claims.outlasts) = (api.keeper()?.signer()?.key_set, by.outlasts);
    if let (Some(guest), None) = (&new.guest, &claims.guest_id) {
        claims.guest_id = Some(crate::confinement::show(&api, guest).await?.id);
    }
    let ttl_s = new.ttl.map(|ttl| ttl.0.as_secs());
    let wanted = Token { descent: by.descent_of_next(), ..Token::from(&claims) };
    let mut record = controller.fleet.record_token(wanted, ttl_s).await?;
    // Signatures are deterministic, so a repeat gets the very same token.
    let signer = api.keeper()?.signer_of(record.key_set)?;
    (claims.expires_at, claims.descent) = (record.expires_at_s, record.descent.take());
    let token = signer.sign(&claims);
    info!(
        by = by.name,
        token = record.id,
        name = record.name,
        scope = record.scope,
        "made a token"
    );
    Ok(Json(IssuedToken { token, record }))
}

/// List tokens
#[utoipa::path(get, path = "/v1/tokens", responses((status = OK, body = TokenList)))]
async fn list_tokens(State(api): Shared) -> Reply<TokenList> {
    // First, since a host that answers meanwhile may bring tokens back.
    let awaited = api.fleet()?.hosts(Filter { limit: Some(1), ..Filter::default() }).await?.awaited;
    Ok(Json(TokenList { tokens: api.tokens().await?, awaited }))
}

/// Describe the token that this call bears
#[utoipa::path(get, path = "/v1/tokens/self", responses((status = OK, body = Token)))]
async fn own_token(Extension(claims): Bearer) -> Json<Token> {
    Json(Token::from(&*claims))
}

/// Revoke a token
///
/// Controllers refuse it at once. The call succeeds once every host does, and otherwise names those
/// that have not heard. Its holds stay.
#[utoipa::path(post, path = "/v1/tokens/{id}/revoke", request_body = Option<Once>,
    responses((status = OK, body = Token)))]
async fn revoke_token(
    State(api): Shared,
    Extension(by): Bearer,
    Name(id): Name,
    Body(once): Body<Once>,
) -> Reply<Token> {
    request_id(once.request_id)?;
    if !is_token_id(&id) {
        return Err(Problem::invalid("a token's id is 32 hex digits in lower case").into());
    }
    let record = api.fleet()?.revoke_token(&id).await?;
    info!(by = by.name, token = id, name = record.name, "revoked a token");
    Ok(Json(record))
}

pub fn id_for(request_id: &str) -> String {
    fingerprint(request_id.as_bytes())[..32].to_owned()
}
