//! How a new host gets its certificate.
//!
//! An invitation is a token of scope `join`, which carries the host's name and addresses. So the
//! administrator chooses what the certificate says, and the host only brings a key.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::{Extension, Json};
use stillpoint_api::{Code, Problem, Span, check_name};
use stillpoint_net::pki::{Authority, check_address};
use stillpoint_wire::Identity;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::exchange::{Body, Name, Reply};
use super::{Api, Shared};
use crate::access::{Claims, Scope};
use crate::{Invitation, Invite, Join, Joined};

const DEFAULT_TTL: Duration = Duration::from_secs(3600);
const MAX_TTL: Duration = Duration::from_secs(7 * 24 * 3600);
const MAX_ADDRESSES: usize = 8;

/// What a controller needs to let hosts join.
pub struct Registrar {
    pub authority: Box<Authority>,
    /// Where hosts reach the controllers that are up.
    pub controllers: Box<dyn Fn() -> Vec<String> + Send + Sync>,
}

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new().routes(routes!(invite)).routes(routes!(join))
}

impl Api {
    fn registrar(&self) -> Result<&Registrar, Problem> {
        let detail = "this controller does not have the authority's key, so no host can join here";
        self.controller()?.registrar.as_ref().ok_or_else(|| Problem::new(Code::NotHere, detail))
    }
}

/// Invite a host
///
/// Until it expires, the token yields certificates for this name and these addresses, and allows
/// nothing else.
#[utoipa::path(post, path = "/v1/hosts/{host}/invite", request_body = Invite,
    responses((status = OK, body = Invitation)))]
async fn invite(
    State(api): Shared,
    Name(host): Name,
    Body(invite): Body<Invite>,
) -> Reply<Invitation> {
    let Invite { addresses, ttl, request_id: _ } = invite;
    check_name("host", &host)?;
    if !(1..=MAX_ADDRESSES).contains(&addresses.len()) {
        Err(Problem::invalid(format!("a host has 1 to {MAX_ADDRESSES} addresses")))?;
    }
    addresses.iter().try_for_each(|address| check_address(address)).map_err(Problem::invalid)?;
    let ttl = ttl.map_or(DEFAULT_TTL, |Span(ttl)| ttl);
    if !(Duration::from_secs(1)..=MAX_TTL).contains(&ttl) {
        Err(Problem::invalid("an invitation's ttl is 1 s to 7 days"))?;
    }
    api.registrar()?;
    let claims = Claims { addresses, ..Claims::new(&host, Scope::Join, Some(ttl)) };
    tracing::info!(host, token = claims.id, "invited a host");
    let token = api.controller()?.signer.sign(&claims);
    Ok(Json(Invitation { token, id: claims.id, expires_in_s: ttl.as_secs() }))
}

/// Join as a host
///
/// The bearer token is an invitation.
#[utoipa::path(post, path = "/v1/join", request_body = Join,
    responses((status = OK, body = Joined)))]
async fn join(
    State(api): Shared,
    Extension(claims): Extension<Arc<Claims>>,
    Body(join): Body<Join>,
) -> Reply<Joined> {
    if claims.scope != Scope::Join {
        Err(Problem::new(Code::Forbidden, "only an invitation says which host may join"))?;
    }
    let (registrar, Claims { name, addresses, .. }) = (api.registrar()?, Claims::clone(&claims));
    let identity = Identity::Host(name.clone());
    let certificate = registrar.authority.certify(&identity, &addresses, &join.public_key);
    let certificate = certificate.map_err(Problem::invalid)?;
    tracing::info!(host = name, token = claims.id, "gave a host its certificate");
    Ok(Json(Joined {
        name,
        addresses,
        certificate,
        token_key: api.controller()?.signer.checking_key().to_vec(),
        controllers: (registrar.controllers)(),
    }))
}
