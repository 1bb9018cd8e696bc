//! The routes of the event log, and what it is told of a caller.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use stillpoint_api::{Cause, EventPage, EventQuery, Night};
use stillpoint_http::MAX_LABEL_BYTES;
use stillpoint_http::access::Claims;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::bulk::Bulky;
use crate::confinement::Checked;
use crate::exchange::{Name, Options, Reply, json_of};
use crate::lanes::Lane;
use crate::{Api, Shared};

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new().routes(routes!(list_events)).routes(routes!(report_rollout))
}

/// None for a run-state command, which is not logged and must stay cheap.
pub fn cause(claims: &Claims, lane: Lane, body: &[u8]) -> Option<Arc<Cause>> {
    #[derive(serde::Deserialize)]
    struct Named {
        request_id: String,
    }
    matches!(lane, Lane::Memory | Lane::Other).then(|| {
        let request_id = serde_json::from_slice(json_of(body)).ok().map(|it: Named| it.request_id);
        let request_id = request_id.filter(|id| id.len() <= MAX_LABEL_BYTES);
        Arc::new(Cause { actor: claims.name.clone(), request_id })
    })
}

/// Read the event log
///
/// Every controller gives the same events, in the same order. Where some are missing, there is one
/// of the kind `gap`, which passes every filter but `since`.
#[utoipa::path(get, path = "/v1/events", params(EventQuery),
    responses((status = OK, body = EventPage)))]
async fn list_events(
    State(api): Shared,
    own: Option<Extension<Checked>>,
    Options(query): Options<EventQuery>,
) -> Bulky {
    let (fleet, is_confined) = (api.fleet()?, own.is_some());
    // By id, since an earlier guest of the name may have been another tenant's.
    let guest = own.map(|Extension(Checked(id))| id).or(query.guest);
    let read = |query| async move {
        let mut page = fleet.events(query).await?;
        if is_confined {
            // A request's id may be that of a drain, and lets its holder repeat it.
            page.events.iter_mut().for_each(|event| event.request_id = None);
        }
        Ok(page)
    };
    api.bulk.events(EventQuery { guest, ..query }, read).await
}

/// Say what happened in a rollout
///
/// It comes from the event log, so it outlasts the rollout's own record. A drain's id works too.
#[utoipa::path(get, path = "/v1/rollouts/{id}/report", responses((status = OK, body = Night)))]
async fn report_rollout(State(api): Shared, Name(id): Name) -> Reply<Night> {
    Ok(Json(api.fleet()?.night(&id).await?))
}
