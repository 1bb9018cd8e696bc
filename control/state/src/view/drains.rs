//! Applies the writes of drains.

use tokio::time::Instant;

use super::apply::{shift, toggle};
use super::host::Listing;
use super::{Event, Stored, View};
use crate::carried::Subject;
use crate::carried::index::Item;
use crate::drains::parts::Part;
use crate::drains::record::{DrainRecord, Turns};
use crate::records::DrainId;

impl View {
    /// `self.drains` has the new record already.
    pub(super) fn index_drain(
        &mut self,
        id: DrainId,
        mut old: Option<Stored<DrainRecord>>,
        events: &mut Vec<Event>,
    ) {
        self.parts.incomplete.remove(&id);
        if let Some(new) = self.drains.get_mut(&id).filter(|new| new.parts > 0) {
            match self.parts.joined(id, new.parts) {
                Some(hosts) => new.record.hosts = hosts,
                None => self.parts.incomplete.extend(self.drains.remove_entry(&id)),
            }
        }
        if !self.drains.contains_key(&id) {
            // Its parts can go, or in time the order that lacks them.
            events.push(Event::Finished);
        }
        for (drain, add) in [(old.as_ref(), false), (self.drains.get(&id), true)] {
            let Some(drain) = drain else { continue };
            toggle(&mut self.drains_by_end, (drain.ended.is_some(), drain.version, id), add);
            shift(&mut self.drained_hosts, drain.hosts.len(), add);
        }
        if let Some(new) = self.drains.get(&id) {
            self.latest_stamp = self.latest_stamp.max(new.version);
            events.push(Event::Drain(id));
            events.extend(new.ended.map(|_| Event::Finished));
            // A lost guest means nothing to the drain's hosts.
            if let Some(Stored { record: old, .. }) = &mut old {
                (old.version, old.lost) = (new.version, new.lost.clone());
                if *old == new.record {
                    return;
                }
            }
        }
        self.progress.forget(id);
        let old = old.filter(|old| old.ended.is_none() && !old.is_rebalance);
        for name in old.iter().flat_map(|old| &old.hosts) {
            self.change_host(name, |host| host.drains.remove(&id));
        }
        let new = self.drains.get(&id).filter(|new| !new.is_rebalance);
        let Some(new) = new.map(|new| new.record.clone()) else { return };
        if new.ended.is_none() {
            self.progress.begin(id);
        }
        for (name, place) in new.hosts.iter().zip(0..) {
            let is_concerned = self.change_host(name, |host| {
                if new.ended.is_none() && host.drains.insert(id, Listing::of(&new)).is_none() {
                    host.filed.enter(id, place);
                }
                new.rollout.is_none() || host.intent.turn(id).is_some()
            });
            events.extend(is_concerned.then(|| Event::Load(name.clone())));
        }
    }

    /// With the names that `value` lists.
    pub(super) fn write_part(
        &mut self,
        (id, number): (DrainId, u32),
        new: Option<(Vec<String>, &[u8])>,
        now: Instant,
        events: &mut Vec<Event>,
    ) {
        let Some((hosts, value)) = new else { return drop(self.parts.all.remove(&(id, number))) };
        let item = Item::new(&Subject::DrainPart(id, number), Default::default(), value, false);
        self.parts.all.insert((id, number), Part { hosts, item, since: now });
        events.push(Event::Finished);
        if let Some(order) = self.parts.incomplete.remove(&id) {
            self.drains.insert(id, order);
            self.index_drain(id, None, events);
        }
    }

    pub(super) fn write_turns(&mut self, id: DrainId, new: Option<Turns>, events: &mut Vec<Event>) {
        let old = self.turns.remove(&id).unwrap_or_default();
        self.turns.extend(new.clone().map(|new| (id, new)));
        for name in new.unwrap_or_default().symmetric_difference(&old) {
            if self.hosts.contains_key(name) {
                self.change_host(name, |_| {});
                events.push(Event::Load(name.clone()));
            }
        }
    }
}
