//! Ties a guest's epochs to the recorder's clock.

use std::ops::RangeInclusive;

use super::requests::{Fate, Request};
use super::{NEVER, Record, Verdict, require};
use crate::*;

/// A reply that named an epoch.
struct Mark {
    during: During,
    epoch: Epoch,
    kind: Kind,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// The call itself made this epoch.
    Made,
    /// The guest was at this epoch during the call.
    Current,
    /// The guest had reached it by the end of the call. Reboots may share a hold.
    Reached,
}

pub struct Timeline {
    marks: Vec<Mark>,
    /// By time of return: the highest epoch returned until then.
    floors: Vec<(Nanos, Epoch)>,
    /// By time of sending: the highest epoch that the guest can have had then.
    ceilings: Vec<(Nanos, Epoch)>,
}

impl Mark {
    fn of(request: &Request) -> Option<Self> {
        let Fate::Granted(reply) = request.fate else { return None };
        let (epoch, kind) = match (request.command, reply) {
            (Command::Reboot | Command::Renew { .. }, Reply::Stamped(at)) => (*at, Kind::Reached),
            (_, Reply::Stamped(at)) => (*at, Kind::Made),
            // It may have found nothing to end.
            (Command::CancelPause { .. }, Reply::Released { epoch, .. }) => {
                ((*epoch)?, Kind::Current)
            }
            (_, Reply::Released { epoch, .. }) => ((*epoch)?, Kind::Made),
            _ => return None,
        };
        Some(Self { during: request.during, epoch, kind })
    }

    /// The highest epoch that the guest can have had when the call was sent.
    fn ceiling(&self) -> Option<Epoch> {
        match self.kind {
            Kind::Made => Some(self.epoch.saturating_sub(1)),
            Kind::Current => Some(self.epoch),
            Kind::Reached => None,
        }
    }
}

impl Timeline {
    pub fn new(record: &Record, requests: &[Request]) -> Self {
        let current = |during, epoch| Mark { during, epoch, kind: Kind::Current };
        let marks: Vec<Mark> = (requests.iter().filter_map(Mark::of))
            .chain(record.looks.iter().map(|look| current(look.during, look.epoch)))
            .chain(record.sums.iter().map(|sum| current(sum.during, sum.epoch)))
            .collect();

        let mut floors: Vec<_> = marks.iter().map(|it| (it.during.returned(), it.epoch)).collect();
        floors.sort_unstable();
        floors.iter_mut().fold(0, |highest, (_, epoch)| {
            *epoch = highest.max(*epoch);
            *epoch
        });

        let mut ceilings: Vec<_> =
            marks.iter().filter_map(|it| Some((it.during.sent(), it.ceiling()?))).collect();
        ceilings.sort_unstable();
        ceilings.iter_mut().rfold(NEVER, |lowest, (_, epoch)| {
            *epoch = lowest.min(*epoch);
            *epoch
        });
        Self { marks, floors, ceilings }
    }

    /// The guest had at least this epoch at `time`. Equal times count as overlapping.
    pub fn floor(&self, time: Nanos) -> Epoch {
        let before = self.floors.partition_point(|(returned, _)| *returned < time);
        self.floors[..before].last().map_or(0, |(_, epoch)| *epoch)
    }

    /// The first epoch that a call sent at `time` can have made.
    pub fn next_after(&self, time: Nanos) -> Epoch {
        self.floor(time).saturating_add(1)
    }

    /// The guest had at most this epoch at `time`. It is below [`NEVER`].
    pub fn ceiling(&self, time: Nanos) -> Epoch {
        let after = self.ceilings.partition_point(|(sent, _)| *sent <= time);
        self.ceilings.get(after).map_or(NEVER, |(_, epoch)| *epoch).min(NEVER - 1)
    }

    /// The epochs at which a call can have been served.
    pub fn epochs(&self, during: During) -> RangeInclusive<Epoch> {
        self.floor(during.sent())..=self.ceiling(during.returned())
    }

    /// An epoch that falls means that a stale copy answered, or that a change was lost.
    pub fn follows_real_time(&self) -> Verdict {
        for mark in &self.marks {
            let floor = self.floor(mark.during.sent());
            require!(
                mark.ceiling().is_none_or(|ceiling| ceiling >= floor),
                Promise::P3,
                "a call sent at {} ns was served at epoch {}, after epoch {floor} had been returned",
                mark.during.sent(),
                mark.epoch
            );
        }
        Ok(())
    }

    pub fn never_repeats(&self) -> Verdict {
        let mut made: Vec<Epoch> =
            self.marks.iter().filter(|it| it.kind == Kind::Made).map(|it| it.epoch).collect();
        made.sort_unstable();
        for [earlier, later] in made.array_windows() {
            require!(earlier != later, Promise::P3, "two changes were given epoch {later}");
        }
        Ok(())
    }
}
