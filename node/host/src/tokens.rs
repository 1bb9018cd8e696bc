//! Judges tokens, but not by a list of revocations that this daemon has cause to doubt.

mod fetch;
mod hearsay;

use std::time::Duration;

use stillpoint_api::{Bearer, OUT_OF_TOUCH_AFTER, Problem, Result, out_of_touch, revoked_token};
use stillpoint_protocol::{Context, Pulse};
use tokio::time::{Instant, timeout, timeout_at};

pub use self::fetch::Fetch;
pub use self::hearsay::Hearsay;
use crate::Host;
use crate::registry::Registry;

/// How long a daemon holds calls back for a controller's word. It leaves a pause time to act.
const PATIENCE: Duration = Duration::from_millis(500);

/// Whether the revocations in the notes have been compared with a controller's. A daemon cannot
/// tell an old disk from a good one, so each asks.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Comparison {
    #[default]
    Unasked,
    /// No controller answers, or its ledger is still gathering.
    Unanswered,
    /// The controller's digest.
    Differs(u64),
    Agreed,
}

impl Registry {
    fn check_not_revoked(&self, bearer: &Bearer) -> Result<()> {
        let is_late = bearer.descent.iter().any(|it| self.notes.record.is_late(it));
        if is_late || self.notes.is_revoked(&bearer.token_id) {
            return Err(revoked_token());
        }
        bearer.check_key(self.notes.record.oldest_keys())?;
        bearer.check_outlives(self.notes.record.token_floor())
    }

    /// A change of labels is answered once this host has it, which may be after the call was let in.
    fn check_labels(&self, bearer: &Bearer) -> Result<()> {
        let Some((guest, needed)) = bearer.confined_to.as_deref() else { return Ok(()) };
        let rules = guest.parse().ok().and_then(|id| self.notes.record.rules(id));
        match rules.is_none_or(|it| needed.iter().all(|(key, to)| it.labels.get(key) == Some(to))) {
            true => Ok(()),
            false => Err(Problem::unsent("the guest's labels have just changed")),
        }
    }

    /// Follows a heartbeat, with the controller's digest if it gave one.
    pub fn hear_revocations(&mut self, host: &str, theirs: Option<u64>) {
        if self.comparison != Comparison::Agreed {
            self.comparison = theirs.map_or(Comparison::Unanswered, Comparison::Differs);
            self.compare_revocations(host);
        }
    }

    /// A controller that does not know that the notes were lost sends the host's entry alone.
    /// `theirs` is the digest of that controller's revocations.
    pub fn doubt_first_list(&mut self, host: &str, theirs: Option<u64>) {
        let is_whole = match self.comparison {
            Comparison::Agreed => true,
            Comparison::Differs(_) => false,
            _ => theirs == Some(self.notes.record.digests(host).revocations),
        };
        self.notes.lacks_revocations |= !is_whole && !self.notes.is_blank(host);
    }

    /// A retired machine gets no pulse, and its own API is the way to delete its guests. So a call
    /// that vouches for the digest of its own revocations counts instead.
    pub fn note_vouched(&mut self, host: &str, theirs: Option<u64>) {
        if theirs == Some(self.notes.record.digests(host).revocations) {
            self.hear_revocations(host, theirs);
            (self.in_touch, self.notes.unfetched) = (Some(Instant::now()), None);
        }
    }

    pub fn compare_revocations(&mut self, host: &str) {
        let own = self.notes.record.digests(host).revocations;
        self.notes.unfetched.take_if(|theirs| *theirs == own);
        if self.comparison == Comparison::Differs(own) {
            (self.comparison, self.notes.lacks_revocations) = (Comparison::Agreed, false);
        }
    }
}

impl Host {
    /// Comes before all that a controller has this host do for a client.
    pub(crate) async fn check_bearer(&self, context: &Context) -> Result<()> {
        context.bearer.iter().try_for_each(|it| self.registry.lock().check_labels(it))?;
        match &context.bearer {
            Some(bearer) if bearer.judge.is_some() => self.judge_for_controller(Some(bearer)).await,
            // The ledger has taken it, so this host's doubts do not count. Its news does.
            Some(bearer) => self.registry.lock().check_not_revoked(bearer),
            None => Ok(()),
        }
    }

    pub(crate) async fn judge_for_controller(&self, bearer: Option<&Bearer>) -> Result<()> {
        // Only a controller whose ledger is old still sends it calls.
        if self.registry.lock().notes.record.is_retired(&self.config.name) {
            return Err(Problem::unsent(format!("{} has been retired", self.config.name)));
        }
        match bearer {
            Some(bearer) => self.check_token(bearer).await,
            None => Ok(()),
        }
    }

    /// Refuses a token that is revoked, or may be. It waits only for a list that is on its way.
    pub async fn check_token(&self, bearer: &Bearer) -> Result<()> {
        let name = &self.config.name;
        let has_no_list = |it: &Registry| it.notes.lacks_revocations || it.notes.is_blank(name);
        let is_settled = |it: &Registry| {
            !has_no_list(it)
                && it.hearsay.has_asked
                && matches!(it.comparison, Comparison::Unanswered | Comparison::Agreed)
        };
        let settled = self.until(|registry| is_settled(registry).then_some(()));
        let _ = timeout(PATIENCE, async {
            let _ = timeout_at(self.started + PATIENCE, settled).await;
            self.until(|registry| (!registry.awaits_revocations()).then_some(())).await
        })
        .await;
        let registry = self.registry.lock();
        registry.check_not_revoked(bearer)?;
        self.config.keys.iter().try_for_each(|keys| keys.check_key_of(bearer))?;
        if has_no_list(&registry) {
            return Err(Problem::unsent(format!(
                "{name} has no list of revoked tokens, and no controller has given it one yet"
            )));
        }
        if registry.notes.unfetched.is_some() {
            return Err(Problem::unsent(format!(
                "{name} has an old list of revoked tokens, and cannot fetch the new one"
            )));
        }
        registry.hearsay.check(name, bearer)
    }

    /// Refuses if it may have missed revocations for long, as a daemon may have before it started.
    pub fn check_in_touch(&self) -> Result<()> {
        let last = self.registry.lock().in_touch;
        last.filter(|last| last.elapsed() < OUT_OF_TOUCH_AFTER).map(drop).ok_or_else(out_of_touch)
    }

    pub(crate) fn note_pulse(&self, pulse: Option<&Pulse>) {
        let has_ended = self.update(|registry| {
            let lacked = registry.notes.lacks_revocations;
            registry.has_names |= pulse.is_some_and(|pulse| pulse.has_names);
            registry.has_all_revocations |= pulse.is_some_and(|pulse| pulse.has_all_revocations);
            registry.hear_revocations(&self.config.name, pulse.and_then(|it| it.revocations));
            lacked && !registry.notes.lacks_revocations
        });
        if has_ended {
            self.notes_changed.notify_one();
        }
    }
}
