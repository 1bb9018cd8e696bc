//! The ledger's [`Era`].

use stillpoint_handoff::Era;

use crate::store::{Edit, Store};
use crate::view::View;

impl Store {
    /// It is as recent as the last [`sync`](Self::sync).
    pub fn era(&self, view: &View) -> Era {
        Era { incarnation: view.incarnation, term: self.term() }
    }
}

impl Edit<'_> {
    /// The edit is written in this one, or in a later term of its incarnation.
    pub fn era(&self) -> Era {
        Era { incarnation: self.view.incarnation, term: self.term }
    }
}
