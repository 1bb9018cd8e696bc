//! Decides whether a token has been revoked, and never on a view that may be old.

use std::time::Duration;

use async_trait::async_trait;
use futures_util::future::select_ok;
use stillpoint_api::{
    Bearer, Concern, Judge, OUT_OF_TOUCH_AFTER, Problem, Result, TokenCheck, out_of_touch,
    snapshot_host,
};
use stillpoint_protocol::{Identity, Peer, current_bearer, on_behalf_of};
use tokio::time::{Instant, timeout};

use crate::Controller;

/// A ledger that has been away for longer is holding no election, and is not waited for.
const GONE_AFTER: Duration = Duration::from_secs(3);
const BRIEFLY: Duration = Duration::from_millis(400);

/// An answer that is no older shows that the host's answers arrive.
const JUST_NOW: Duration = Duration::from_millis(10);

/// How many hosts are asked about a scrape's token, and for how long.
const SCRAPE_JUDGES: usize = 5;
const SCRAPE_PATIENCE: Duration = Duration::from_secs(1);

#[async_trait]
impl TokenCheck for Controller {
    fn is_ready(&self) -> bool {
        self.store.is_current()
    }

    async fn check_token(
        &self,
        bearer: &Bearer,
        concern: Concern<'_>,
        due: std::time::Instant,
    ) -> Result<Option<Judge>> {
        let due = Instant::from(due);
        self.check_not_revoked(bearer)?;
        if concern == Concern::Metrics {
            return self.check_scrape(bearer, due).await.map(|()| None);
        }
        if let (Concern::Guest(guest), Err(refusal)) = (concern, self.store.check_loaded()) {
            let (_, peer) = self.find_by_hearsay(guest).ok_or(refusal)?;
            return self.ask_judge(&peer, bearer, due).await.map(Some);
        }
        self.store.check_loaded()?;
        if concern == Concern::Fleet {
            if !self.store.was_confirmed_within(GONE_AFTER) {
                self.double_check(BRIEFLY, CUT_OFF).await?;
            }
            self.caught_up().await?;
        } else if !self.store.is_current() || self.is_behind(&self.store.view()) {
            let refusal = match self.ask_host(bearer, concern, due).await {
                Some(Err(refusal)) if refusal.retryable => refusal,
                Some(verdict) => return verdict.map(Some),
                None => Problem::unsent(CUT_OFF),
            };
            let patience = BRIEFLY.min(due.saturating_duration_since(Instant::now()));
            timeout(patience, self.caught_up()).await.map_err(|_| Problem::unsent(refusal))??;
        }
        self.check_not_revoked(bearer).map(|()| None)
    }

    fn check_origin(&self, id: &str, is_founding: bool) -> Result<()> {
        // A host has judged it then.
        if self.store.check_loaded().is_err() {
            return Ok(());
        }
        let view = self.store.view();
        if view.has_heard_a_host() || view.tokens.issued.contains_key(id) {
            return Ok(());
        }
        let way_out = match (self.known_hosts.lock().has_had_any, is_founding) {
            (false, true) => return Ok(()),
            (false, false) => "If no host has joined yet, use a token from `stillpoint token sign`",
            (true, _) => "If none ever will, see \"A lost ledger\" in recovery.md",
        };
        Err(Problem::unsent(format!(
            "the ledger is empty, and cannot tell whether the token was revoked until a host has \
             answered it. {way_out}"
        )))
    }

    fn check_in_touch(&self) -> Result<()> {
        self.store.was_confirmed_within(OUT_OF_TOUCH_AFTER).then_some(()).ok_or_else(out_of_touch)
    }
}

const CUT_OFF: &str =
    "this controller cannot get a current answer from the ledger, and so cannot check the token";

fn name_of(peer: &Peer) -> &str {
    match &peer.identity {
        Identity::Host(name) => name,
        Identity::Controller => &peer.address,
    }
}

/// Whether this host has only just answered for the token of the call that is being served.
pub fn has_just_judged(peer: &Peer) -> bool {
    let judge = current_bearer().and_then(|it| it.judge).filter(|it| it.host == name_of(peer));
    judge.and_then(|it| it.answered).is_some_and(|at| Instant::from(at).elapsed() <= JUST_NOW)
}

impl Controller {
    /// A ledger that has forgotten a revocation may not take it back at once.
    pub(crate) fn has_heard_of_revoking(&self, id: &str) -> bool {
        self.store.revoked().contains(id) || self.config.revoked.contains(id)
    }

    fn check_not_revoked(&self, bearer: &Bearer) -> Result<()> {
        self.store.revoked().check(bearer).and_then(|()| self.config.revoked.check(bearer))
    }

    /// For a call that has just brought the view up to date, and may have been let in on less.
    pub(crate) fn check_bearer_again(&self) -> Result<()> {
        current_bearer().map_or(Ok(()), |bearer| self.check_not_revoked(&bearer))
    }

    /// A host of 0.4.0 skips the token that comes with a call, so one host's verdict must not open
    /// another. The ledger's verdict opens all.
    pub(crate) async fn have_judged_by(&self, peer: &Peer, due: Instant) -> Result<()> {
        let is_anothers =
            |it: &Bearer| it.judge.as_ref().is_some_and(|it| it.host != name_of(peer));
        match current_bearer().filter(is_anothers) {
            Some(bearer) => self.ask_judge(peer, &bearer, due).await.map(drop),
            None => Ok(()),
        }
    }

    /// Metrics are needed most when all else is down, and hold no names. So if neither the ledger nor
    /// a host can judge the token, the revocations that this controller has heard of do.
    async fn check_scrape(&self, bearer: &Bearer, due: Instant) -> Result<()> {
        if self.store.is_current() && !self.is_behind(&self.store.view()) {
            return Ok(());
        }
        let judges: Vec<_> = if self.store.check_loaded().is_err() {
            self.hosts_by_hearsay(SCRAPE_JUDGES)
        } else {
            let view = self.store.view();
            let usable: Vec<_> = view.hosts.values().filter(|it| it.is_usable()).collect();
            let first = self.entropy.draw::<u32>() as usize % usable.len().max(1);
            let from_there = usable[first..].iter().chain(&usable[..first]);
            from_there.filter_map(|host| host.peer()).take(SCRAPE_JUDGES).collect()
        };
        let left = SCRAPE_PATIENCE.min(due.saturating_duration_since(Instant::now()) / 2);
        let ask = |peer| {
            Box::pin(async move {
                match self.ask_judge(peer, bearer, Instant::now() + left).await.map(drop) {
                    Err(refusal) if refusal.retryable => Err(()),
                    verdict => Ok(verdict),
                }
            })
        };
        if judges.is_empty() {
            return Ok(());
        }
        select_ok(judges.iter().map(ask)).await.map_or(Ok(()), |(verdict, _)| verdict)
    }

    /// None if the view names no host that could judge.
    async fn ask_host(
        &self,
        bearer: &Bearer,
        concern: Concern<'_>,
        due: Instant,
    ) -> Option<Result<Judge>> {
        let peer = {
            let view = self.store.view();
            let host = match concern {
                Concern::Guest(name) => self.likeliest_host(&view, name)?,
                Concern::Snapshot(id) => snapshot_host(id)?,
                Concern::Metrics | Concern::Fleet => return None,
            };
            view.hosts.get(host).filter(|host| !host.intent.retired)?.peer()?
        };
        Some(self.ask_judge(&peer, bearer, due).await)
    }

    async fn ask_judge(&self, peer: &Peer, bearer: &Bearer, due: Instant) -> Result<Judge> {
        let host = self.host_client(peer, due.saturating_duration_since(Instant::now()));
        let verdict = on_behalf_of(Some(bearer.clone()), host.judge(Some(bearer.token_id.clone())));
        verdict.await.map_err(|it| if it.retryable { Problem::unsent(it) } else { it })?;
        Ok(Judge { host: name_of(peer).into(), answered: Some(Instant::now().into_std()) })
    }
}
