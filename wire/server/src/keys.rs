//! The routes under `/v1/keys`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use axum::extract::State;
use axum::{Extension, Json};
use stillpoint_api::{Code, FinishRotation, Keys, KeysState, Problem, Result, RotateKeys, Token};
use stillpoint_http::access::{Claims, Scope};
use stillpoint_transport::pki::ca_bundle;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::exchange::{Body, Reply, request_id};
use crate::{Api, Shared};

type Bearer = Extension<Arc<Claims>>;

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(show_keys))
        .routes(routes!(rotate_keys))
        .routes(routes!(finish_rotation))
}

fn succeeds(new: &Token, old: &Token) -> bool {
    // `keys update` asks for the time that is left, by its own clock.
    const SLACK_S: u64 = 300;
    let end = |token: &Token| token.expires_at_s.unwrap_or(u64::MAX);
    (&new.name, &new.scope) == (&old.name, &old.scope)
        && end(new).saturating_add(SLACK_S) >= end(old)
}

impl Api {
    pub(crate) async fn tokens(&self) -> Result<Vec<Token>> {
        let oldest = self.keeper()?.keyring().oldest();
        let judge = |it: Token| Token { key_dropped: !it.revoked && it.key_set < oldest, ..it };
        Ok(self.fleet()?.tokens().await?.into_iter().map(judge).collect())
    }

    /// The names of the good tokens that none like them will outlive, once `key_set` is the oldest.
    async fn old_tokens(&self, key_set: u64) -> Result<Vec<String>> {
        let now_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let mut good = self.tokens().await?;
        good.retain(|it| !it.revoked && !it.key_dropped);
        good.retain(|it| it.expires_at_s.is_none_or(|end| end >= now_s));
        let (new, old): (Vec<_>, Vec<_>) = good.into_iter().partition(|it| it.key_set >= key_set);
        let left = old.into_iter().filter(|old| !new.iter().any(|new| succeeds(new, old)));
        let names = BTreeSet::from_iter(left.filter_map(|it| it.name));
        Ok(names.into_iter().collect())
    }

    async fn keys(&self, by: &Claims) -> Reply<Keys> {
        let keyring = self.keeper()?.keyring();
        let key_set = keyring.newest();
        let is_amid_etcd = keyring.etcd.as_ref().is_some_and(|it| it.enforced < it.newest());
        let state = match key_set {
            id if id == keyring.oldest() && is_amid_etcd => KeysState::Finishing,
            id if id == keyring.oldest() => KeysState::Settled,
            id if id == keyring.signs_certificates => KeysState::Finishing,
            id if id == keyring.signs_tokens => KeysState::Overlapping,
            _ => KeysState::Spreading,
        };
        let lists_tokens = by.scope == Scope::Admin && state != KeysState::Settled;
        let old_tokens = if lists_tokens { self.old_tokens(key_set).await? } else { Vec::new() };
        let has_old_etcd_authority =
            self.controller().is_ok_and(|it| it.keys.has_old_etcd_authority());
        Ok(Json(Keys {
            state,
            key_set,
            ca_pem: ca_bundle(&keyring),
            old_tokens,
            has_old_etcd_authority,
        }))
    }
}

/// Show the authorities, and how far a rotation has come
#[utoipa::path(get, path = "/v1/keys", responses((status = OK, body = Keys)))]
async fn show_keys(State(api): Shared, Extension(by): Bearer) -> Reply<Keys> {
    api.keys(&by).await
}

/// Give every node a new authority and token key, beside the old
///
/// New tokens then have the new key, and all else works as before. It is `not_ready` while a node
/// cannot follow, and names those.
#[utoipa::path(post, path = "/v1/keys/rotate", request_body = Option<RotateKeys>,
    responses((status = OK, body = Keys)))]
async fn rotate_keys(
    State(api): Shared,
    Extension(by): Bearer,
    Body(order): Body<RotateKeys>,
) -> Reply<Keys> {
    api.controller()?.keys.rotate(&request_id(order.request_id)?, &order.without).await?;
    api.keys(&by).await
}

/// Renew every node's certificate, and drop the old keys
///
/// Clients then need the new authority and a new token. It is `not_ready` while that would shut out
/// the caller, a node or a token on record. etcd then gets a new authority, for which each member
/// restarts three times.
#[utoipa::path(post, path = "/v1/keys/finish", request_body = FinishRotation,
    responses((status = OK, body = Keys)))]
async fn finish_rotation(
    State(api): Shared,
    Extension(by): Bearer,
    Body(order): Body<FinishRotation>,
) -> Reply<Keys> {
    request_id(order.request_id)?;
    let old_tokens = api.old_tokens(order.key_set).await?;
    if by.key_set < order.key_set {
        let detail = "this call's own token would stop working; get a new one from `keys rotate`";
        Err(Problem::new(Code::NotReady, detail))?;
    }
    if !old_tokens.is_empty() && !order.drop_tokens {
        let detail = format!(
            "these tokens would stop working: {}. Replace each with `token create`, or revoke it, \
             or add --drop-tokens",
            old_tokens.join(", ")
        );
        Err(Problem::new(Code::NotReady, detail))?;
    }
    api.controller()?.keys.finish(order.key_set, &order.without, order.keep_etcd_authority).await?;
    api.keys(&by).await
}
