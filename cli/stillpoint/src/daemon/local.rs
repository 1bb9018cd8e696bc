//! What a host's HTTPS server and metrics need from its daemon.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use stillpoint_api::{Bearer, Guest, Handoff, HoldKind, OldestHold, Result, Snapshot};
use stillpoint_host::Host;
use stillpoint_machine::Pipe;
use stillpoint_protocol::{Context, HostService, Identity};
use stillpoint_server::{HostSide, Reading};
use stillpoint_transfer::Link;

const SURVEY_EVERY: Duration = Duration::from_secs(2);
/// After so many quiet surveys. The second follows what a start or a move leaves to be done later.
const DROPS_AT: [u32; 2] = [1, 8];

pub struct Local(pub Arc<Host>);

fn context() -> Context {
    Context { from: Identity::Controller, budget: Duration::from_secs(60), bearer: None }
}

#[async_trait]
impl HostSide for Local {
    async fn check_token(&self, bearer: &Bearer) -> Result<()> {
        self.0.check_token(bearer).await
    }

    fn check_in_touch(&self) -> Result<()> {
        self.0.check_in_touch()
    }

    async fn snapshot(&self, id: &str) -> Result<Snapshot> {
        self.0.check_is_keeper_of(id)?;
        self.0.snapshot(context(), id.into()).await
    }

    async fn delete_snapshot(&self, id: &str) -> Result<()> {
        self.0.delete_snapshot(context(), id.into(), None).await
    }

    async fn open_backup(&self, guest_id: &str, id: &str, disk: &str) -> Result<Arc<dyn Pipe>> {
        self.0.open_backup(guest_id, id, disk).await
    }

    fn handoffs(&self) -> Vec<Handoff> {
        self.0.handoffs()
    }

    async fn readings(&self) -> Vec<Reading> {
        let (guests, answered) = self.0.guests().await;
        let holds = guests.iter().map(|guest| guest.holds.len()).sum();
        vec![
            Reading::count("host_guests", "Guests that are on this host and answer", answered),
            Reading::count("host_holds", "Holds on this host's guests", holds),
            Reading::oldest_hold(oldest_hold(&guests)),
        ]
    }
}

/// Keeps the heartbeats' word on the oldest hold fresh. A guest that is slow to answer delays only
/// this, and never a heartbeat.
pub async fn survey_holds(host: Arc<Host>, link: Arc<Link>) {
    let (mut seen, mut quiet_looks) = ((Vec::new(), None), 0u32);
    loop {
        tokio::time::sleep(SURVEY_EVERY).await;
        let guests = host.guests_with_current_holds().await;
        host.report_oldest_hold(oldest_hold(&guests));
        // Once guests have stopped coming and going, the code for that need not stay mapped.
        // One may have come and gone between two looks, which only its copy shows.
        let now = (Vec::from_iter(guests.into_iter().map(|guest| guest.id)), link.copies().pop());
        quiet_looks = if now == seen { quiet_looks.saturating_add(1) } else { 0 };
        if DROPS_AT.contains(&quiet_looks) {
            stillpoint_synthetic::drop_startup_pages();
        }
        seen = now;
    }
}

fn oldest_hold(guests: &[Guest]) -> Option<OldestHold> {
    let firsts = guests.iter().filter_map(|guest| {
        // A VM may be off for good, and a reset only waits for whatever else stops its guest.
        let left_out = [HoldKind::PowerOff, HoldKind::Panic, HoldKind::Reboot];
        let first = guest.holds.iter().find(|hold| !left_out.contains(&hold.kind))?;
        Some((&guest.name, first.age_s))
    });
    let (guest, age_s) = firsts.max_by(|a, b| a.1.total_cmp(&b.1))?;
    Some(OldestHold { guest: guest.clone(), age_s })
}
