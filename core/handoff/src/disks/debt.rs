//! What a source owes the destination's copy of a disk.

use std::mem::take;

use crate::AttemptId;

/// A set of places on a disk. The default is empty.
pub trait Extents: Default + PartialEq {
    fn add(&mut self, other: &Self);
    fn remove(&mut self, other: &Self);
}

/// It lives and dies with the source's process, which alone sees every write.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Debt<E> {
    attempt: Option<AttemptId>,
    owed: E,
    /// Sent, but a power cut there would lose it.
    unflushed: E,
}

impl<E: Extents> Debt<E> {
    /// `reused` is the attempt whose files the destination has kept. Returns whether they count.
    /// If not, the destination must empty them.
    pub fn begin(&mut self, attempt: AttemptId, reused: Option<AttemptId>, all: E) -> bool {
        self.owed.add(&take(&mut self.unflushed));
        let goes_on = reused.is_some() && reused == self.attempt;
        if !goes_on {
            self.owed = all;
        }
        self.attempt = Some(attempt);
        goes_on
    }

    pub fn owed(&self) -> &E {
        &self.owed
    }

    pub fn dirty(&mut self, extents: &E) {
        self.owed.add(extents);
    }

    /// Call it before they are read.
    pub fn send(&mut self, extents: &E) {
        self.owed.remove(extents);
        self.unflushed.add(extents);
    }

    /// The destination has answered a flush, and nothing was sent after that flush.
    pub fn flushed(&mut self) {
        self.flushed_but(E::default());
    }

    /// The same, if `later` was sent after it.
    pub fn flushed_but(&mut self, later: E) {
        self.unflushed = later;
    }

    /// Whether the destination may say ready, once the guest is stopped and its last writes are counted.
    pub fn is_paid(&self) -> bool {
        self.attempt.is_some() && self.owed == E::default() && self.unflushed == E::default()
    }
}
