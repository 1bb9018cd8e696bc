//! The lost guests that `host recover` cannot simply take for its host's.

use std::collections::BTreeSet;

use anyhow::Result;
use stillpoint_api::{Doubts, Filter, GuestSummary, Host, HostState};
use stillpoint_http::Client;

/// Those whose last known host is another, which is up and knows nothing of them. Nobody would
/// think of recovering that one.
pub async fn of_no_host(client: &Client, host: &str) -> Result<Vec<GuestSummary>> {
    let lost = Filter { state: Some("lost".into()), ..Filter::default() };
    let mut guests = client.guests(lost).await?.items;
    guests.retain(|it| it.doubts.host_unknown && it.host != host);
    for last in BTreeSet::from_iter(guests.iter().map(|it| it.host.clone())) {
        let listed = client.hosts(Filter { host: Some(last.clone()), ..Filter::default() }).await?;
        if listed.items.iter().any(|it| it.state != HostState::Up) {
            guests.retain(|it| it.host != last);
        }
    }
    Ok(guests)
}

/// None if the guest is to be recovered with `host`.
pub fn why_left_alone(guest: &GuestSummary, doubts: Doubts, host: &Host) -> Option<String> {
    let GuestSummary { name, id, .. } = guest;
    let afresh = if guest.rescued.is_none() { " --afresh" } else { "" };
    let recover = format!("`stillpoint guest recover {id}{afresh}`");
    if doubts.maybe_deleted {
        return Some(format!(
            "{name} may have been deleted, so it was left alone; \
             use {recover} or `stillpoint guest delete {id}`, or add --include-maybe-deleted"
        ));
    }
    // A host that is up would have reported its dead.
    let may_be_its = guest.host == host.name || host.guests_unknown || host.state != HostState::Up;
    (doubts.host_unknown && !may_be_its)
        .then(|| format!("{name} is lost, and may have been on {}; use {recover}", host.name))
}
