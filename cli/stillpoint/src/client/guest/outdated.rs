//! `guest list --outdated`.

use futures_util::{StreamExt, stream};
use stillpoint_api::GuestSummary;
use stillpoint_http::Client;

const ASKED_AT_ONCE: usize = 64;

/// Only its host knows what a guest runs on. One whose host does not say is kept, as unconfirmed.
pub async fn among(client: &Client, listed: Vec<GuestSummary>) -> Vec<GuestSummary> {
    let judge = async |mut guest: GuestSummary| {
        let shown = client.guest(&guest.id).await;
        guest.doubts.unconfirmed |= shown.is_err();
        shown.map_or(true, |it| it.outdated).then_some(guest)
    };
    let judged = stream::iter(listed).map(judge).buffered(ASKED_AT_ONCE);
    judged.filter_map(std::future::ready).collect().await
}
