//! Judges tokens, but not by a list of revocations that this daemon has cause to doubt.

use std::time::Duration;

use stillpoint_api::{OUT_OF_TOUCH_AFTER, Problem, Result, out_of_touch, revoked_token};
use stillpoint_protocol::Pulse;
use tokio::time::{Instant, timeout_at};

use crate::Host;
use crate::registry::Registry;

/// How long a new daemon holds calls back for a controller's word. It leaves a pause time to act.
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

    /// Revocations come only by a controller's call, so an answer may show that some have not.
    fn note_touch(&mut self, host: &str, pulse: &Result<Pulse>) {
        let Some(pulse) = pulse.as_ref().ok().filter(|pulse| !pulse.is_stale) else { return };
        let own = self.notes.record.digests(host).revocations;
        self.notes.is_behind =
            pulse.revocations.map_or(self.notes.is_behind, |theirs| theirs != own);
        if !self.notes.is_behind {
            self.in_touch = Some(Instant::now());
        }
    }

    /// A retired machine gets no pulse, and its own API is the way to delete its guests. So a call
    /// that vouches for the digest of its own revocations counts instead.
    pub fn note_vouched(&mut self, host: &str, theirs: Option<u64>) {
        if theirs == Some(self.notes.record.digests(host).revocations) {
            self.hear_revocations(host, theirs);
            self.in_touch = Some(Instant::now());
        }
    }

    pub fn compare_revocations(&mut self, host: &str) {
        if self.comparison == Comparison::Differs(self.notes.record.digests(host).revocations) {
            (self.comparison, self.notes.lacks_revocations) = (Comparison::Agreed, false);
        }
    }
}

impl Host {
    /// Refuses a token that is revoked, or may be. Only a new daemon waits, and only briefly.
    pub async fn check_token(&self, id: &str) -> Result<()> {
        let name = &self.config.name;
        let has_no_list = |it: &Registry| it.notes.lacks_revocations || it.notes.is_blank(name);
        let is_settled = |it: &Registry| {
            !has_no_list(it) && matches!(it.comparison, Comparison::Unanswered | Comparison::Agreed)
        };
        let settled = self.until(|registry| is_settled(registry).then_some(()));
        let _ = timeout_at(self.started + PATIENCE, settled).await;
        let registry = self.registry.lock();
        if registry.notes.is_revoked(id) {
            return Err(revoked_token());
        }
        if has_no_list(&registry) {
            return Err(Problem::unsent(format!(
                "{name} has no list of revoked tokens, and no controller has given it one yet"
            )));
        }
        Ok(())
    }

    /// Refuses if it may have missed revocations for long, as a daemon may have before it started.
    pub fn check_in_touch(&self) -> Result<()> {
        let last = self.registry.lock().in_touch;
        last.filter(|last| last.elapsed() < OUT_OF_TOUCH_AFTER).map(drop).ok_or_else(out_of_touch)
    }

    pub(crate) fn note_touch(&self, pulse: &Result<Pulse>) {
        self.registry.lock().note_touch(&self.config.name, pulse);
    }

    pub(crate) fn note_pulse(&self, pulse: Option<&Pulse>) {
        let has_ended = self.update(|registry| {
            let lacked = registry.notes.lacks_revocations;
            registry.has_names |= pulse.is_some_and(|pulse| pulse.has_names);
            registry.hear_revocations(&self.config.name, pulse.and_then(|it| it.revocations));
            lacked && !registry.notes.lacks_revocations
        });
        if has_ended {
            self.notes_changed.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use stillpoint_api::Code;

    use super::*;

    #[test]
    fn only_a_pulse_that_shows_no_missed_revocation_keeps_a_host_in_touch() {
        let pulse = |revocations| {
            let (interval, controllers) = Default::default();
            Ok(Pulse { interval, controllers, is_stale: false, revocations, has_names: false })
        };
        let mut registry = Registry::default();
        let shut_out = Err(Problem::new(Code::Forbidden, "the certificate is revoked"));
        for (answer, counts) in [
            (pulse(None), true),
            (shut_out, false),
            (pulse(Some(7)), false),
            (pulse(None), false),
            (pulse(Some(0)), true),
        ] {
            registry.note_touch("a", &answer);
            assert_eq!(registry.in_touch.take().is_some(), counts, "{answer:?}");
        }
    }
}
