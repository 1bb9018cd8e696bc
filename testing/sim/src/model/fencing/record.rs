//! What the model's ledger has of the guest. It decides nothing: the daemons' rules read it.

use std::collections::BTreeSet;

use stillpoint_handoff::Era;
use stillpoint_handoff::restart::Suspects;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Record {
    /// Where it has been, or has been sent.
    pub hosts: BTreeSet<usize>,
    /// When its move was recorded, unless a start has been ordered since.
    pub moved_in: Option<Era>,
    seen_in: Era,
    was_sighted: bool,
    /// Voids a survey from before an order, also if that names the same host.
    orders: u8,
}

impl Record {
    pub fn new(host: usize, era: Era) -> Self {
        Self { hosts: [host].into(), moved_in: None, seen_in: era, was_sighted: false, orders: 0 }
    }

    pub fn suspects(&self, era: Era) -> Suspects {
        Suspects::of(Some(self.seen_in), self.was_sighted, era)
    }

    /// A host's first report in an era shows a process of the guest.
    pub fn find_on(&mut self, host: usize, era: Era) {
        self.hosts.insert(host);
        self.was_sighted &= self.seen_in == era;
        self.seen_in = era;
    }

    /// A call has found it on the host with the right to run. That shows nothing if it `is_leaving`
    /// by a move of which the ledger may have lost a part.
    pub fn sight(&mut self, host: usize, is_leaving: bool, era: Era) {
        if !is_leaving || self.moved_in == Some(era) {
            self.find_on(host, era);
            self.was_sighted = true;
        }
    }

    pub fn begin_move(&mut self, to: usize, era: Era) {
        self.hosts.insert(to);
        self.moved_in = Some(era);
    }

    /// The move is settled, and the guest went on at the other host. A restart may have overtaken that.
    pub fn end_move(&mut self, emptied: usize, era: Era) {
        if self.moved_in == Some(era) {
            self.hosts.remove(&emptied);
        }
    }

    pub fn order_start(&mut self, on: usize) {
        (self.hosts, self.moved_in) = ([on].into(), None);
        self.orders += 1;
    }
}
