//! The route by which a host says what it has done in its migrations.

use std::sync::Arc;

use axum::extract::State;
use stillpoint_api::{Code, HandoffList, Problem};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::bulk::Bulky;
use crate::{Api, Shared, Side};

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new().routes(routes!(list_handoffs))
}

/// List a host's parts in migrations
///
/// Only hosts serve it, and they need no controller for it. Those under way come first.
#[utoipa::path(get, path = "/v1/handoffs", responses((status = OK, body = HandoffList)))]
async fn list_handoffs(State(api): Shared) -> Bulky {
    match &api.side {
        Side::Host(host) => {
            let list = async {
                let handoffs = host.handoffs();
                Ok((handoffs.len(), HandoffList { handoffs }))
            };
            api.bulk.reply(None, list).await
        }
        Side::Controller(_) => {
            Err(Problem::new(Code::NotHere, "only a host knows its handoffs; ask its own API")
                .into())
        }
    }
}
