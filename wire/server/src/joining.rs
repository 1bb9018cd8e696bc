//! How a host gets its certificate, and how it loses it.
//!
//! An invitation is a token of scope `join`, which carries the host's name and addresses. So the
//! administrator chooses what the certificate says, and the host only brings a key.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::{Extension, Json};
use stillpoint_api::{Code, Filter, HostState, Problem, Span, check_name};
use stillpoint_http::access::{Claims, Scope};
use stillpoint_http::{Certification, Invitation, Invite, Join, Joined, Revoke};
use stillpoint_protocol::{FIRST_KEYS, InvitationUse};
use stillpoint_transport::pki::{Subject, check_address, fingerprint};
use tokio::time::{Instant, sleep};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::exchange::{Body, Name, Reply, request_id};
use crate::tokens::id_for;
use crate::{Api, Shared};

const DEFAULT_TTL: Duration = Duration::from_secs(3600);
const MAX_TTL: Duration = Duration::from_secs(7 * 24 * 3600);
const MAX_ADDRESSES: usize = 8;

/// How long a join waits for the moves of a retired host's guests to end.
const BURIAL: Duration = Duration::from_secs(4);

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(invite))
        .routes(routes!(join))
        .routes(routes!(certification))
        .routes(routes!(revoke_host))
}

impl Api {
    /// The first one that this node has not heard to be revoked.
    fn generation(&self, host: &str) -> u32 {
        let is_revoked =
            |old: &u32| self.guests.is_revoked(&Subject::host(host, *old).revocation_id());
        (0..).take_while(is_revoked).count() as u32
    }

    async fn state_of(&self, host: &str) -> Result<Option<HostState>, Problem> {
        let filter = Filter { host: Some(host.into()), ..Filter::default() };
        let found = self.fleet()?.hosts(filter).await?.items;
        Ok(found.first().map(|host| host.state))
    }

    /// Returns the generation that it has revoked. A join that got there first holds the next.
    async fn revoke_generation(&self, host: &str, mut generation: u32) -> Result<u32, Problem> {
        let id = |generation| Subject::host(host, generation).revocation_id();
        while !self.fleet()?.revoke_certificates(host, &id(generation)).await? {
            generation += 1;
        }
        Ok(generation)
    }

    /// Reinstating spends the invitation, so all that a repeat could cure comes before it.
    async fn replace_retired(&self, host: &str, generation: u32) -> Result<(), Problem> {
        let deadline = Instant::now() + BURIAL;
        while self.fleet()?.host(host).await?.guests > 0 {
            if Instant::now() >= deadline {
                return Err(Problem::unsent(format!("{host}'s guests are still being given up")));
            }
            sleep(Duration::from_millis(50)).await;
        }
        self.fleet()?.reinstate(host, &Subject::host(host, generation).revocation_id()).await
    }

    async fn certification(&self, host: String) -> Result<Certification, Problem> {
        check_name("host", &host)?;
        // Waits until a ledger that has restarted has its revocations back.
        self.fleet()?.tokens().await?;
        Ok(Certification { generation: self.generation(&host), host })
    }
}

/// Invite a host
///
/// Until it expires, the token certifies one key for this name and these addresses, and allows nothing
/// else. One for a retired name also shuts out the retired machine, and ends the retirement.
#[utoipa::path(post, path = "/v1/hosts/{host}/invite", request_body = Invite,
    responses((status = OK, body = Invitation)))]
async fn invite(
    State(api): Shared,
    Extension(by): Extension<Arc<Claims>>,
    Name(host): Name,
    Body(invite): Body<Invite>,
) -> Reply<Invitation> {
    let Invite { addresses, ttl, request_id: given_id } = invite;
    check_name("host", &host)?;
    if !(1..=MAX_ADDRESSES).contains(&addresses.len()) {
        Err(Problem::invalid(format!("a host has 1 to {MAX_ADDRESSES} addresses")))?;
    }
    addresses.iter().try_for_each(|address| check_address(address)).map_err(Problem::invalid)?;
    let ttl = ttl.map_or(DEFAULT_TTL, |Span(ttl)| ttl);
    if !(Duration::from_secs(1)..=MAX_TTL).contains(&ttl) {
        Err(Problem::invalid("an invitation's ttl is 1 s to 7 days"))?;
    }
    let cluster_id = Some(api.keeper()?.authority()?.cluster_id().into());
    let generation = Some(api.generation(&host));
    let reinstates = api.state_of(&host).await? == Some(HostState::Retired);
    let id = id_for(&format!("{host}/{}", request_id(given_id)?));
    let terms = format!("{addresses:?} {ttl:?} {generation:?} {reinstates}");
    let (roster, invitation) = (&api.controller()?.keys.roster, format!("invite/{id}"));
    let now_s = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    // Hosts carry this, but only the last few. It ends now, so that dropping it voids no invitation.
    let made =
        InvitationUse { invitation, key: fingerprint(terms.as_bytes()), expires_at_s: now_s };
    if !roster.note_use(&host, &made).await? || !roster.bind(&made.invitation, &terms).await? {
        Err(Problem::invalid(format!(
            "the request id was used before for another invitation, or {host} has been revoked or \
             retired since"
        )))?;
    }
    let claims = Claims { once: true, ..Claims::new(&host, Scope::Join, Some(ttl)).dated() };
    let founding = api.fleet()?.census().await.map(|it| it.hosts_up + it.hosts_silent == 0)?;
    let (outlasts, descent) = (by.outlasts, by.descent_of_next());
    let claims =
        Claims { id, addresses, generation, reinstates, founding, outlasts, descent, ..claims };
    tracing::info!(host, token = claims.id, "invited a host");
    let token = api.keeper()?.signer()?.sign(&claims);
    Ok(Json(Invitation { token, id: claims.id, expires_in_s: ttl.as_secs(), cluster_id }))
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
    let authority = api.keeper()?.authority()?;
    let Claims { name, addresses, .. } = Claims::clone(&claims);
    let roster = &api.controller()?.keys.roster;
    let used = InvitationUse {
        invitation: claims.id.clone(),
        key: fingerprint(join.public_key.as_bytes()),
        expires_at_s: claims.expires_at.unwrap_or(u64::MAX),
    };
    // The first try has ended the retirement, and begun the next generation.
    let has_reinstated = claims.reinstates && roster.has_noted_use(&name, &used);
    let reinstates = claims.reinstates && !has_reinstated;
    let generation = claims.generation.unwrap_or(0) + u32::from(has_reinstated);
    if api.guests.is_revoked(&Subject::host(&name, generation).revocation_id()) {
        let detail = format!("{name} has been revoked since this invitation was made");
        Err(Problem::new(Code::Unauthorized, detail))?;
    }
    let state = api.state_of(&name).await?;
    if !reinstates && state == Some(HostState::Retired) {
        let detail =
            format!("{name} has been retired since this invitation was made; invite it again");
        Err(Problem::new(Code::Unauthorized, detail))?;
    }
    if state.is_some() && !claims.once && !claims.reinstates {
        let detail = format!(
            "{name} may have joined with this invitation under an earlier release; invite it again"
        );
        Err(Problem::new(Code::Unauthorized, detail))?;
    }
    let subject = Subject::host(&name, generation + u32::from(reinstates));
    let certificate = authority.certify(&subject, &addresses, &join.public_key);
    let certificate = certificate.map_err(Problem::invalid)?;
    if reinstates {
        api.replace_retired(&name, generation).await?;
    }
    if !roster.note_use(&name, &used).await? {
        let detail = format!("another key has joined with this invitation; invite {name} again");
        Err(Problem::new(Code::Unauthorized, detail))?;
    }
    tracing::info!(host = name, token = claims.id, "gave a host its certificate");
    let keyring = api.keeper()?.keyring().for_hosts();
    Ok(Json(Joined {
        name,
        cluster_id: authority.cluster_id().into(),
        addresses,
        certificate,
        token_key: keyring.sets[&keyring.signs_tokens].token_public.clone(),
        keyring: Some(keyring).filter(|it| it.newest() != FIRST_KEYS),
        controllers: api.controller()?.keys.controllers(),
    }))
}

/// Show which of a host's certificates are honoured
#[utoipa::path(get, path = "/v1/hosts/{host}/certificate",
    responses((status = OK, body = Certification)))]
async fn certification(State(api): Shared, Name(host): Name) -> Reply<Certification> {
    Ok(Json(api.certification(host).await?))
}

/// Revoke a host's certificates and invitations
///
/// The host is cut off, with its guests running, until it joins again with a new invitation.
#[utoipa::path(post, path = "/v1/hosts/{host}/revoke", request_body = Revoke,
    responses((status = OK, body = Certification)))]
async fn revoke_host(
    State(api): Shared,
    Extension(by): Extension<Arc<Claims>>,
    Name(host): Name,
    Body(revoke): Body<Revoke>,
) -> Reply<Certification> {
    request_id(revoke.request_id)?;
    let Certification { host, generation } = api.certification(host).await?;
    // Any other error means that the host may exist.
    if let Err(unknown) = api.fleet()?.host(&host).await
        && unknown.code == Code::NotFound
        && !revoke.unlisted
    {
        let detail = format!("{unknown}; if it has joined and never started, use --unlisted");
        Err(Problem::new(Code::NotFound, detail))?;
    }
    if revoke.generation > generation {
        Err(Problem::invalid(format!("{host} has only reached generation {generation}")))?;
    }
    let revoked = api.revoke_generation(&host, revoke.generation).await?;
    tracing::warn!(by = by.name, host, generation = revoked, "revoked a host's certificates");
    Ok(Json(Certification { generation: generation.max(revoked + 1), host }))
}
