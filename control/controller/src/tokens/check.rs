//! Decides whether a token has been revoked, and never on a view that may be old.

use std::time::Duration;

use async_trait::async_trait;
use futures_util::future::select_ok;
use stillpoint_api::{
    Bearer, Concern, Judge, OUT_OF_TOUCH_AFTER, Origin, Problem, Result, TokenCheck, out_of_touch,
    snapshot_host,
};
use stillpoint_protocol::{Peer, current_bearer};
use stillpoint_router::{HostHint, name_of};
use stillpoint_state::view::{HostEntry, View};
use tokio::time::{Instant, timeout};

use crate::Controller;

/// A ledger that has been away for longer is holding no election, and is not waited for.
const GONE_AFTER: Duration = Duration::from_secs(3);
const BRIEFLY: Duration = Duration::from_millis(400);

/// An older view may have missed that a host was put back to a release which skips tokens.
const ONLY_LAGGING: Duration = Duration::from_secs(5);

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
        if let (Concern::Guest(guest) | Concern::Command(guest), Err(refusal)) =
            (concern, self.store.check_loaded())
        {
            let (_, peer) = Box::pin(self.find_by_hearsay(guest)).await.ok_or(refusal)?;
            return self.router.ask_judge(&peer, bearer, due).await.map(Some);
        }
        self.store.check_loaded()?;
        if concern == Concern::Fleet {
            if !self.store.was_confirmed_within(GONE_AFTER) {
                self.double_check(BRIEFLY, CUT_OFF).await?;
            }
            self.caught_up().await?;
        } else if !self.store.is_current() || !self.has_heard_the_hosts() {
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

    fn check_origin(&self, id: &str, origin: Origin) -> Result<()> {
        // Without a ledger, a host has judged it.
        if self.store.check_loaded().is_err() || self.router.directory.outline().has_an_answer {
            return Ok(());
        }
        let view = self.store.view();
        // This controller would know if a token that was signed while it ran had been revoked.
        let now_ms = self.wall_ms();
        let this_run = now_ms.saturating_sub(self.born.elapsed().as_millis() as u64)..=now_ms;
        let is_new = origin.signed_at_ms.is_some_and(|it| this_run.contains(&it));
        if view.has_heard_a_host() {
            return match self.missing_host(&view, "") {
                _ if is_new => Ok(()),
                Some(host) => Err(Problem::unsent(format!(
                    "{NO_ANSWER}. It waits for {host}, which only hosts.json names; if that is \
                     gone for good, see \"A lost ledger\" in recovery.md"
                ))),
                None if view.unanswered().len() > 0 => Err(Problem::unsent(NO_ANSWER)),
                None => Ok(()),
            };
        }
        // Lists then name the missing hosts, and do not pass for whole.
        if view.tokens.issued.contains_key(id) || is_new && self.missing_host(&view, "").is_some() {
            return Ok(());
        }
        let way_out = match (self.known_hosts.lock().has_had_any, origin.is_founding) {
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
const NO_ANSWER: &str = "the ledger has restarted, and cannot tell whether the token was revoked \
    until a host has answered it whose daemon ran before, or enough others have. If they will \
    not, use a new token from `stillpoint token sign`";

impl Controller {
    fn has_heard_the_hosts(&self) -> bool {
        let outline = self.router.directory.outline();
        outline.has_gathered && outline.has_an_answer
    }

    /// Whether a ledger that has restarted has heard from enough hosts to judge tokens.
    pub(crate) fn has_revocations_back(&self, view: &View) -> bool {
        let unlisted = || {
            self.missing_hosts(view, "", usize::MAX).iter().filter(|it| !view.awaits(it)).count()
        };
        view.has_enough_vouchers()
            || view.have_most_vouched(unlisted)
            || view.has_all_answers() && self.missing_host(view, "").is_none()
    }

    /// Whether a host other than `but` may have a revocation that the ledger has forgotten.
    pub(crate) fn may_lack_revocations(&self, view: &View, but: &str) -> bool {
        if self.router.directory.outline().has_an_answer {
            return false;
        }
        let may_know_more = |name: &str| name != but && view.host_is(name, |it| !it.audited);
        // A new cluster's first hosts await each other, and know nothing.
        view.has_heard_a_host() && view.unanswered().any(may_know_more)
            || self.missing_host(view, but).is_some()
    }

    /// One other than `but` that this controller remembers, and the ledger has not heard of.
    fn missing_host(&self, view: &View, but: &str) -> Option<String> {
        self.missing_hosts(view, but, 1).pop()
    }

    pub(crate) fn missing_hosts(&self, view: &View, but: &str, at_most: usize) -> Vec<String> {
        let is_settled =
            |it: &HostEntry| it.record.is_some() || it.intent.retired || it.account.excused;
        let known = self.known_hosts.lock();
        let names = known.holders.keys().filter(|name| *name != but);
        let missing =
            names.filter(|name| !view.host_is(name, is_settled) && !known.is_retired(name));
        missing.take(at_most).cloned().collect()
    }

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

    /// Metrics are needed most when all else is down, and hold no names. So if neither the ledger nor
    /// a host can judge the token, the revocations that this controller has heard of do.
    async fn check_scrape(&self, bearer: &Bearer, due: Instant) -> Result<()> {
        if self.store.is_current() && !self.is_behind(&self.store.view()) {
            return Ok(());
        }
        let judges: Vec<_> = if self.store.check_loaded().is_err() {
            self.router.hearsay.hosts_up_to(self.entropy.draw(), SCRAPE_JUDGES)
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
                match self.router.ask_judge(peer, bearer, Instant::now() + left).await.map(drop) {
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
        let listed = match concern {
            Concern::Guest(guest) | Concern::Command(guest) => self.router.directory.host_of(guest),
            _ => None,
        };
        let peer = if let Some(HostHint { peer: Some(peer), judges_tokens, .. }) = listed.as_deref()
        {
            let will_judge = *judges_tokens && self.store.was_confirmed_within(ONLY_LAGGING);
            if will_judge && matches!(concern, Concern::Command(_)) {
                return Some(Ok(Judge { host: name_of(peer).into(), answered: None }));
            }
            peer.clone()
        } else {
            let view = self.store.view();
            let host = match concern {
                Concern::Guest(name) | Concern::Command(name) => {
                    self.likeliest_host(&view, name)?
                }
                Concern::Snapshot(id) => snapshot_host(id)?,
                Concern::Metrics | Concern::Fleet => return None,
            };
            view.hosts.get(host).filter(|host| !host.intent.retired)?.peer()?
        };
        let verdict = self.router.ask_judge(&peer, bearer, due).await;
        // A move that was cleared ends without the ledger.
        if let (Err(refusal), Concern::Guest(guest) | Concern::Command(guest)) = (&verdict, concern)
            && let Some(other) = self.destination_of(guest).filter(|_| refusal.retryable)
        {
            return Some(self.router.ask_judge(&other, bearer, due).await);
        }
        Some(verdict)
    }

    fn destination_of(&self, guest: &str) -> Option<Peer> {
        let directory = &self.router.directory;
        directory.host(&directory.whereabouts(directory.find(guest)?)?.heading?).peer.clone()
    }
}
