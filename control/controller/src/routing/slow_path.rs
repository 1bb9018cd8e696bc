//! Finds a guest by the view, and says that it is lost or does not exist.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::{COMMAND_BUDGET, Peer};
use stillpoint_router::{SlowPath, Whereabouts, name_of};
use stillpoint_state::guests::being_recovered;
use stillpoint_state::key::Key;
use stillpoint_state::records::{GuestRecord, Life};
use stillpoint_state::view::{Stored, View};
use tokio::time::{Instant, sleep, timeout};

use crate::Controller;
use crate::guests::DOUBLE_CHECK;

/// Where the guest most likely is, and the other host of its attempt, if it has one.
pub(super) fn hosts_of<'a>(view: &'a View, guest: &'a GuestRecord) -> (&'a str, Option<&'a str>) {
    let moving = view.open_attempts(guest.facts.id).find(|it| it.decision.is_in_transit());
    (&guest.host, moving.map(|record| &*record.ticket().to))
}

impl SlowPath for Controller {
    fn check_loaded(&self) -> Result<()> {
        self.store.check_loaded()
    }

    async fn hearsay_of(&self, guest: &str) -> Option<(GuestId, Peer)> {
        self.find_by_hearsay(guest).await
    }

    async fn whereabouts(&self, id: GuestId, has_left: bool, by: Instant) -> Result<Whereabouts> {
        match self.placement_of(id, has_left) {
            // Another controller may have just acknowledged its deletion.
            Err(problem) if problem.code == Code::Lost => {
                let left = || by.saturating_duration_since(Instant::now()).min(DOUBLE_CHECK);
                let doubt = "the ledger does not say whether it is lost or deleted";
                self.double_check(left(), doubt).await?;
                self.check_not_recovered(id, left()).await?;
                self.placement_of(id, has_left)
            }
            found => found,
        }
    }

    fn home_of(&self, id: GuestId) -> Option<Arc<str>> {
        self.placement_of(id, true).ok().map(|found| found.host)
    }

    fn address_of(&self, host: &str) -> Result<Peer> {
        self.peer_named(host)
    }

    async fn check_in_service(&self, host: &str) -> Result<()> {
        self.check_not_retired(host).await
    }

    fn report_absence(&self, host: &str) {
        self.suspect(host);
    }
}

impl Controller {
    /// By name or id.
    pub(crate) fn guest_named<'a>(
        &self,
        view: &'a View,
        name: &str,
    ) -> Result<&'a Stored<GuestRecord>> {
        let found = match name.parse::<GuestId>() {
            Ok(id) => view.guests.get(&id).filter(|guest| guest.life != Life::Deleted),
            Err(_) => {
                // One that is being booted afresh has passed its name on.
                let is_replaced = |old: &GuestRecord| {
                    old.life == Life::Lost
                        && view.guests_named(name).any(|new| {
                            new.is_successor_of(old.facts.id)
                                || old.successor.as_deref() == Some(&new.facts.id)
                                || view.has_taken_disks(new, old)
                        })
                };
                let mut named = view.guests_named(name).filter(|guest| !is_replaced(guest));
                match (named.next(), named.next()) {
                    (Some(one), Some(other)) => {
                        let (one, other) = (one.facts.id, other.facts.id);
                        let detail = format!("both {one} and {other} are named {name:?}");
                        return Err(match view.is_gathering() {
                            true => Problem::unsent(detail + ", but the hosts are still reporting"),
                            false => Problem::invalid(detail + "; use an id"),
                        });
                    }
                    (only, _) => only,
                }
            }
        };
        found.ok_or_else(|| self.absent(view, "guest", name))
    }

    pub(crate) fn likeliest_host<'a>(&self, view: &'a View, guest: &str) -> Option<&'a str> {
        Some(hosts_of(view, self.guest_named(view, guest).ok()?).0)
    }

    fn placement_of(&self, id: GuestId, has_left: bool) -> Result<Whereabouts> {
        let view = self.store.view();
        match view.guests.get(&id) {
            Some(guest) if guest.life == Life::Deleted => {
                Err(Problem::new(Code::NotFound, format!("{} has been deleted", guest.facts.name)))
            }
            Some(guest) if guest.life == Life::Lost => Err(view.lost(guest)),
            Some(guest) => {
                let (host, other) = hosts_of(&view, guest);
                Ok(Whereabouts { host: host.into(), heading: other.map(Into::into) })
            }
            None if has_left => {
                Err(Problem::unreachable("the ledger has just forgotten the guest"))
            }
            None => Err(self.absent(&view, "guest", &id.to_string())),
        }
    }

    /// Brings the view up to date `within` so long, or refuses with `doubt`.
    pub(crate) async fn double_check(&self, within: Duration, doubt: &str) -> Result<()> {
        timeout(within, self.store.sync()).await.map_err(|_| Problem::unsent(doubt))??;
        self.check_bearer_again()
    }

    /// A recovered guest runs before the ledger records it, so only the hosts that were chosen for it
    /// can say that it is still lost.
    pub async fn check_not_recovered(&self, id: GuestId, within: Duration) -> Result<()> {
        let (name, hosts) = match self.store.view().guests.get(&id) {
            Some(guest) => (guest.facts.name.clone(), guest.recovering_on.clone()),
            None => return Ok(()),
        };
        let ask = |host: String| async {
            let shown = async { self.host_client(&self.peer_named(&host)?, within).show(id).await };
            match shown.await {
                Err(problem) if problem.code == Code::NotHere => Ok(()),
                _ => Err(being_recovered(&name, host)),
            }
        };
        try_join_all(hosts.into_iter().map(ask)).await.map(drop)
    }

    /// See [`stillpoint_router::Router::follow`].
    pub(crate) async fn follow<T, F: Future<Output = Result<T>>>(
        &self,
        id: GuestId,
        deadline: Instant,
        call: impl Fn(Peer, Duration) -> F,
    ) -> Result<T> {
        let call = &call;
        let judged = |peer: Peer| async move {
            self.router
                .have_judged_by(&peer, deadline.min(Instant::now() + COMMAND_BUDGET))
                .await?;
            let budget = deadline.saturating_duration_since(Instant::now());
            self.unless_silent(name_of(&peer), budget, call(peer.clone(), budget)).await
        };
        self.router.follow(self, id, deadline, judged).await
    }

    /// Cuts a long call short if its host is, or falls, silent.
    pub async fn unless_silent<T>(
        &self,
        host: &str,
        budget: Duration,
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if budget <= COMMAND_BUDGET {
            return call.await;
        }
        let silence = async {
            let is_silent = |view: &View| !view.host_is(host, |host| host.is_up());
            self.store
                .wait_for(Key::Host(host.to_owned()), Instant::now() + budget, is_silent)
                .await;
            sleep(COMMAND_BUDGET).await;
        };
        tokio::select! {
            biased;
            outcome = call => outcome,
            () = silence => Err(Problem::unreachable(format!("{host} is silent"))),
        }
    }
}
