//! The keys of hosts and racks, and the indexes over hosts.

use stillpoint_api::HostState;

use super::{Event, Write, shift, toggle};
use crate::drains::notices::Notices;
use crate::gathering::Account;
use crate::hosts::Snapshots;
use crate::hosts::intent::Intent;
use crate::key::hash;
use crate::records::{HostRecord, RackRecord};
use crate::view::{HostEntry, Shelf, View};

impl View {
    pub(super) fn write_host(
        &mut self,
        name: &str,
        write: &Write,
        events: &mut Vec<Event>,
    ) -> serde_json::Result<()> {
        let (record, incarnation) = (write.decode::<HostRecord>()?, self.incarnation);
        self.change_host(name, |host| {
            host.audited = record.as_ref().is_some_and(|new| new.audited == incarnation);
            host.record = record.map(|new| write.store(new, host.record.as_ref()));
        });
        events.push(Event::Host(name.to_owned()));
        Ok(())
    }

    pub(super) fn write_intent(
        &mut self,
        name: &str,
        write: &Write,
        events: &mut Vec<Event>,
    ) -> serde_json::Result<()> {
        let intent: Intent = write.decode()?.unwrap_or_default();
        self.latest_stamp = self.latest_stamp.max(intent.stamp);
        toggle(&mut self.hosts_with_stays, name.to_owned(), !intent.stays.is_empty());
        self.change_host(name, |host| host.set_intent(intent, write.now));
        events.push(Event::Host(name.to_owned()));
        Ok(())
    }

    pub(super) fn write_status(
        &mut self,
        name: &str,
        write: &Write,
        events: &mut Vec<Event>,
    ) -> serde_json::Result<()> {
        let status = write.decode()?.unwrap_or_default();
        self.change_host(name, |host| host.status = status);
        events.push(Event::Load(name.to_owned()));
        Ok(())
    }

    pub(super) fn write_notices(
        &mut self,
        name: &str,
        write: &Write,
        events: &mut Vec<Event>,
    ) -> serde_json::Result<()> {
        let notices = Notices::new(write.decode()?.unwrap_or_default(), write.now);
        self.change_host(name, |host| host.notices = notices);
        events.push(Event::Load(name.to_owned()));
        Ok(())
    }

    pub(super) fn write_fence(
        &mut self,
        name: &str,
        write: &Write,
        events: &mut Vec<Event>,
    ) -> serde_json::Result<()> {
        let fence = write.decode()?.map(|new| Box::new(write.store(new, None)));
        self.change_host(name, |host| host.fence = fence);
        self.index_power(name);
        events.push(Event::Host(name.into()));
        Ok(())
    }

    pub(super) fn write_holder(&mut self, name: &str, write: &Write) -> serde_json::Result<()> {
        let holder = write.decode()?;
        self.change_host(name, |host| host.holder = holder);
        Ok(())
    }

    pub(super) fn write_snapshots(&mut self, name: &str, write: &Write) -> serde_json::Result<()> {
        let snapshots = Snapshots::new(write.decode()?.unwrap_or_default());
        self.change_host(name, |host| host.snapshots = snapshots);
        Ok(())
    }

    pub(super) fn write_account(&mut self, name: &str, write: &Write) -> serde_json::Result<()> {
        let account = write.decode::<Account>()?;
        let account = account.filter(|it| it.incarnation == self.incarnation);
        self.change_host(name, |host| host.account = account.unwrap_or_default());
        Ok(())
    }

    pub(super) fn write_rack(&mut self, name: &str, write: &Write) -> serde_json::Result<()> {
        match write.decode::<RackRecord>()? {
            Some(record) => {
                self.latest_stamp = self.latest_stamp.max(record.stamp);
                self.uplinks.insert(name.to_owned(), record);
            }
            None => _ = self.uplinks.remove(name),
        }
        Ok(())
    }

    pub(super) fn index_labels(&mut self, name: &str) {
        let (old, new) = self.change_host(name, |host| {
            host.merge_labels();
            let new = host.rack().map(str::to_owned);
            (std::mem::replace(&mut host.filed_rack, new.clone()), new)
        });
        for (rack, add) in [(old, false), (new, true)] {
            let Some(rack) = rack else { continue };
            let hosts = self.racks.entry(rack.clone()).or_default();
            toggle(hosts, name.to_owned(), add);
            if hosts.is_empty() {
                self.racks.remove(&rack);
            }
        }
    }

    /// The only way to change a host, so that the indexes over hosts cannot fall out of step.
    pub(in crate::view) fn change_host<T>(
        &mut self,
        name: &str,
        change: impl FnOnce(&mut HostEntry) -> T,
    ) -> T {
        let host = self.hosts.get_or_add(name);
        let (before, old_size) = (Filing::of(host), size_of(host));
        let result = change(host);
        self.progress.follow(host, &self.drains, &self.turns, self.revision);
        let (after, new_size) = (Filing::of(host), size_of(host));
        // A new entry is away, though nothing about it has changed.
        if host.is_up() == self.away.contains(name) {
            toggle(&mut self.away, name.to_owned(), !host.is_up());
        }
        if old_size != new_size {
            self.count_size(old_size, false);
            self.count_size(new_size, true);
        }
        if before != after {
            self.file_host(name, before, false);
            self.file_host(name, after, true);
        }
        result
    }

    fn count_size(&mut self, size: (u64, u64), add: bool) {
        if size == (0, 0) {
            return;
        }
        // A host may claim any size.
        let room = if add { size.1 } else { size.1.wrapping_neg() };
        self.tally.room_bytes = self.tally.room_bytes.wrapping_add(room);
        let count = self.sizes.entry(size).or_default();
        shift(count, 1, add);
        if *count == 0 {
            self.sizes.remove(&size);
        }
    }

    fn file_host(&mut self, name: &str, filing: Filing, add: bool) {
        if let Some(shelf) = filing.shelf {
            toggle(&mut self.openings, (shelf, hash(name), name.to_owned()), add);
        }
        if filing.stalls {
            toggle(&mut self.stalling, name.to_owned(), add);
        }
        if filing.has_retirees {
            toggle(&mut self.with_retirees, name.to_owned(), add);
        }
        shift(&mut self.tally.not_missing, (!filing.is_missing).into(), add);
        shift(&mut self.tally.retired, (filing.state == Some(HostState::Retired)).into(), add);
        let Some(state) = filing.state.filter(|state| *state != HostState::Retired) else { return };
        shift(&mut self.tally.hosts, 1, add);
        shift(&mut self.tally.cordoned, filing.is_cordoned.into(), add);
        shift(&mut self.tally.up, (state == HostState::Up).into(), add);
        shift(&mut self.tally.silent, (state == HostState::Silent).into(), add);
    }
}

/// What the indexes know of a host.
#[derive(Clone, Copy, PartialEq)]
struct Filing {
    state: Option<HostState>,
    shelf: Option<Shelf>,
    is_cordoned: bool,
    is_missing: bool,
    stalls: bool,
    has_retirees: bool,
}

impl Filing {
    fn of(host: &HostEntry) -> Self {
        let shelf = Shelf { inbound: host.inbound, fullness: host.free_bytes().leading_zeros() };
        Self {
            state: (host.record.is_some() || host.intent.retired).then(|| host.state()),
            shelf: host.takes_guests().then_some(shelf),
            is_missing: host.is_missing(),
            is_cordoned: host.is_cordoned(),
            has_retirees: host.intent.retired
                || host.intent.lives > 0
                || !host.intent.retirees.is_empty(),
            stalls: host.lost_percent().is_some(),
        }
    }
}

fn size_of(host: &HostEntry) -> (u64, u64) {
    (host.used_bytes, if host.takes_guests() { host.free_bytes() } else { 0 })
}
