//! Folds the tries of each request into one outcome.

use std::mem::discriminant;

use super::{Verdict, require};
use crate::*;

pub const STALE_EPOCH: &str = "stale_epoch";
pub const HOLD_LAPSED: &str = "hold_lapsed";
pub const SUSPENDED: &str = "suspended";

#[derive(Clone, Copy, PartialEq)]
pub enum Fate<'a> {
    /// It holds the earliest answer.
    Granted(&'a Reply),
    /// The guest's authority said no, with this code, which settles every try.
    Denied(&'a str),
    /// Every try was turned away before it could act.
    NotServed,
    Unknown,
}

pub struct Request<'a> {
    pub id: &'a str,
    pub command: &'a Command,
    /// From the first try until the fate was known.
    pub during: During,
    pub fate: Fate<'a>,
    tries: Vec<&'a Call>,
}

impl<'a> Request<'a> {
    /// In the order in which they were first sent.
    pub fn gather(calls: &[&'a Call]) -> Vec<Self> {
        let mut calls = calls.to_vec();
        calls.sort_by_key(|call| (&call.request, call.during.sent()));
        let same = |a: &&Call, b: &&Call| {
            let both_pause = matches!(a.command, Command::Pause { .. })
                && discriminant(&a.command) == discriminant(&b.command);
            a.request == b.request && (both_pause || a.command == b.command)
        };
        let mut requests = Vec::new();
        for of_one_id in calls.chunk_by(|a, b| a.request == b.request) {
            // An id that is reused for another command makes another request.
            let mut rest = of_one_id.to_vec();
            while let Some(first) = rest.first().copied() {
                requests.push(Self::of(rest.extract_if(.., |call| same(&first, call)).collect()));
            }
        }
        requests.sort_by_key(|request| request.during.sent());
        requests
    }

    fn of(mut tries: Vec<&'a Call>) -> Self {
        let first = tries[0];
        tries.sort_by_key(|call| call.during.returned());
        let fate_of = |call: &&'a Call| (call.during.returned(), Fate::of(call));
        let earliest = |wanted: fn(Fate) -> bool| tries.iter().map(fate_of).find(|it| wanted(it.1));
        let (known_at, fate) = earliest(|fate| matches!(fate, Fate::Granted(_)))
            .or_else(|| earliest(|fate| matches!(fate, Fate::Denied(_))))
            .or_else(|| earliest(|fate| fate == Fate::Unknown))
            .unwrap_or_else(|| fate_of(&tries[tries.len() - 1]));
        let during = During(first.during.sent(), known_at);
        Self { id: &first.request, command: &first.command, during, fate, tries }
    }

    pub fn may_have_acted(&self) -> bool {
        matches!(self.fate, Fate::Granted(_) | Fate::Unknown)
    }

    pub fn stamp(&self) -> Option<Epoch> {
        match self.fate {
            Fate::Granted(Reply::Stamped(epoch)) => Some(*epoch),
            _ => None,
        }
    }

    /// When a try was first told that the hold had lapsed.
    pub fn told_lapsed(&self) -> Option<Nanos> {
        let told = self.tries.iter().find(|call| Fate::of(call) == Fate::Denied(HOLD_LAPSED));
        told.map(|call| call.during.returned())
    }
}

impl<'a> Fate<'a> {
    fn of(call: &'a Call) -> Self {
        match &call.reply {
            Reply::Unknown => Self::Unknown,
            Reply::Refused(code) if [STALE_EPOCH, HOLD_LAPSED, SUSPENDED].contains(&&**code) => {
                Self::Denied(code)
            }
            Reply::Refused(_) => Self::NotServed,
            granted => Self::Granted(granted),
        }
    }
}

pub fn repeats_get_the_first_answer(requests: &[Request]) -> Verdict {
    for request in requests {
        let Fate::Granted(first) = request.fate else { continue };
        for call in &request.tries {
            let agrees = match Fate::of(call) {
                Fate::Granted(reply) => reply == first,
                // A holder is told when its hold has lapsed, even by a repeat.
                Fate::Denied(code) => code == HOLD_LAPSED && request.stamp().is_some(),
                Fate::NotServed | Fate::Unknown => true,
            };
            require!(
                agrees,
                Promise::P1,
                "request {:?} was answered with {first:?}, and its repeat with {:?}",
                request.id,
                call.reply
            );
        }
    }
    Ok(())
}
