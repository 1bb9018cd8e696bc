//! What is on this host.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stillpoint_api::{Code, Guest, Problem, Size};
use stillpoint_handoff::{GuestId, Incarnation};
use stillpoint_protocol::CopyReport;
use tokio::time::Instant;

use crate::attempt::Attempts;
use crate::copy::GuestCopy;
use crate::notes::Notes;
use crate::recent::Recent;
use crate::tokens::Comparison;

#[derive(Default)]
pub struct Registry {
    /// A guest has several copies here if it comes back while its old one is still kept.
    copies: BTreeMap<GuestId, Vec<Arc<GuestCopy>>>,
    /// Processes that are being started.
    pub launching: Vec<CopyReport>,
    /// Those of them that a recovery has started, and that may run already.
    pub unshown: BTreeSet<GuestId>,
    /// The guest of a handoff with libvirt. Only that reaches its process, and speaks for it.
    pub with_libvirt: Option<CopyReport>,
    /// The memory that changes of stopped VMs are about to add.
    pub growing_bytes: u64,
    /// Of the moves that it is sending, if it has VMs.
    pub reserved_threads: u64,
    pub attempts: Attempts,
    /// The share of its time that this host loses, if that is much.
    pub lost_percent: Option<u8>,
    /// Guests that this daemon was asked to create. One that has died must not start afresh.
    pub created: Recent<GuestId, ()>,
    /// Who has asked to delete these guests, for the event log.
    pub deleters: Recent<GuestId, stillpoint_api::Cause>,
    pub passes: crate::restart::Passes,
    pub stays: crate::stays::Stays,
    /// The last ledger that has learned from an inventory which guests are here.
    pub auditor: Incarnation,
    pub notes: Notes,
    /// As the disk is known to have them.
    pub stored_notes: Notes,
    /// The next write of the notes is to make a new file, which tries more of the disk than an append.
    pub doubts_disk: bool,
    pub comparison: Comparison,
    /// A controller has found its revocations whole since this daemon started.
    pub has_all_revocations: bool,
    pub fetch: crate::tokens::Fetch,
    pub hearsay: crate::tokens::Hearsay,
    /// The guests of the last census, and when each last answered.
    pub census: BTreeMap<GuestId, (Guest, Instant)>,
    /// When a controller with a current view last answered a heartbeat.
    pub in_touch: Option<tokio::time::Instant>,
    /// A controller has given or confirmed the guests' names in the notes since this daemon started.
    /// Until then they may lack the guests that were made while it was down.
    pub has_names: bool,
}

impl Registry {
    pub fn new(notes: Notes, stored_notes: Notes) -> Self {
        Self { notes, stored_notes, ..Self::default() }
    }

    pub fn add(&mut self, copy: Arc<GuestCopy>) {
        self.copies.entry(copy.machine.shape().id).or_default().push(copy);
    }

    pub fn remove(&mut self, copy: &Arc<GuestCopy>) {
        let guest = copy.machine.shape().id;
        if let Some(copies) = self.copies.get_mut(&guest) {
            copies.retain(|other| !Arc::ptr_eq(other, copy));
            if copies.is_empty() {
                self.copies.remove(&guest);
            }
        }
    }

    pub fn copies(&self) -> impl Iterator<Item = &Arc<GuestCopy>> {
        self.copies.values().flatten()
    }

    pub fn copies_of(&self, guest: GuestId) -> &[Arc<GuestCopy>] {
        self.copies.get(&guest).map_or(&[], Vec::as_slice)
    }

    /// The copy to which a command for this guest goes.
    pub fn addressee(&self, guest: GuestId) -> Option<&Arc<GuestCopy>> {
        best(self.copies_of(guest).iter()).filter(|_| !self.is_with_libvirt(guest))
    }

    pub fn is_with_libvirt(&self, guest: GuestId) -> bool {
        self.with_libvirt.as_ref().is_some_and(|it| it.guest.id == guest)
    }

    pub fn guest_named(&self, name: &str) -> Option<GuestId> {
        let named = self.copies.values().flatten().filter(|copy| copy.machine.shape().name == name);
        best(named).map(|copy| copy.machine.shape().id)
    }

    pub fn owners(&self) -> impl Iterator<Item = &Arc<GuestCopy>> {
        self.copies.values().flatten().filter(|copy| copy.has_right())
    }

    pub fn is_launching(&self, guest: GuestId) -> bool {
        self.launching.iter().chain(&self.with_libvirt).any(|launch| launch.guest.id == guest)
    }

    /// Every process, and every one that is about to be.
    pub fn reports(&self) -> impl Iterator<Item = CopyReport> {
        let running = self.copies.values().flatten().map(|copy| copy.report());
        let all = running.chain(self.launching.iter().cloned());
        all.filter(|it| !self.is_with_libvirt(it.guest.id)).chain(self.with_libvirt.clone())
    }

    pub fn check_open(&self, host: &str) -> Result<(), Problem> {
        let refusal = |cordon| Problem::new(Code::NoCapacity, format!("{host} {cordon}"));
        self.notes.cordon(host).map(refusal).map_or(Ok(()), Err)
    }

    /// The controllers count room too, but a ledger that has forgotten counts it wrong.
    pub fn check_room(&self, host: &str, capacity: u64, wanted: u64) -> Result<(), Problem> {
        let free = capacity
            .saturating_sub(self.reports().map(|copy| copy.guest.memory_bytes).sum())
            .saturating_sub(self.growing_bytes);
        if wanted > free {
            let detail =
                format!("{host} has {} free, and the guest needs {}", Size(free), Size(wanted));
            return Err(Problem::new(Code::NoCapacity, detail));
        }
        Ok(())
    }
}

fn best<'a>(copies: impl Iterator<Item = &'a Arc<GuestCopy>>) -> Option<&'a Arc<GuestCopy>> {
    let ranked = copies.filter_map(|copy| Some((copy.rank()?, copy)));
    ranked.max_by_key(|(rank, _)| *rank).map(|(_, copy)| copy)
}
