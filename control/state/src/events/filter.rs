//! Which events a reader wants.

use stillpoint_api::{GAP, LogEvent};

#[derive(Clone, Debug, Default)]
pub struct Filter<'a> {
    pub since: Option<f64>,
    pub guest: Option<&'a str>,
    /// The ids of further guests that pass for that one.
    pub kin: &'a [String],
    pub host: Option<&'a str>,
    pub drain: Option<&'a str>,
    pub actor: Option<&'a str>,
    /// Empty for every kind.
    pub kinds: Vec<&'a str>,
    /// A gap may hide events of any kind.
    pub with_gaps: bool,
}

/// Every word of the event that a filter can ask for.
pub fn words(event: &LogEvent) -> impl Iterator<Item = &str> {
    let names = [&event.guest, &event.guest_id, &event.host, &event.to, &event.drain];
    names.into_iter().flatten().chain([&event.actor, &event.kind]).map(String::as_str)
}

impl Filter<'_> {
    pub fn passes(&self, event: &LogEvent) -> bool {
        let is_among = |wanted: Option<&str>, names: &[&Option<String>]| {
            wanted.is_none() || names.iter().any(|name| name.as_deref() == wanted)
        };
        let is_kin = event.guest_id.as_ref().is_some_and(|id| self.kin.contains(id));
        let is_wanted = (is_kin || is_among(self.guest, &[&event.guest, &event.guest_id]))
            && is_among(self.host, &[&event.host, &event.to])
            && is_among(self.drain, &[&event.drain])
            && self.actor.is_none_or(|actor| actor == event.actor)
            && (self.kinds.is_empty() || self.kinds.contains(&&*event.kind));
        Some(event.time) >= self.since && (is_wanted || self.with_gaps && event.kind == GAP)
    }

    /// False if nothing passes that has only the words which `may_have` allows.
    pub(super) fn may_pass(&self, may_have: impl Fn(&str) -> bool) -> bool {
        (self.guest.is_none_or(&may_have) || self.kin.iter().any(|id| may_have(id)))
            && [self.host, self.drain, self.actor].into_iter().flatten().all(&may_have)
            && (self.kinds.is_empty() || self.kinds.iter().any(|kind| may_have(kind)))
            || self.with_gaps && may_have(GAP)
    }
}
