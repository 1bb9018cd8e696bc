//! Judges a guest that was started again. Its work begins anew with each life, and its stops go on.

use std::collections::BTreeMap;

use super::{NEVER, Record, Verdict, World, require};
use crate::*;

/// Each restart skips so many epochs.
const JUMP: Epoch = 1 << 32;

#[derive(Clone, Debug, PartialEq)]
pub struct Restart {
    pub guest: String,
    /// When the fault began that ended its earlier life.
    pub died: Option<Nanos>,
    /// Its first step afterwards.
    pub ran: Option<Nanos>,
    /// It came back with a hold that nobody had asked for.
    pub is_in_doubt: bool,
}

impl Record<'_> {
    fn life_at(&self, epoch: Epoch) -> u64 {
        let first = self.looks.first().map_or(0, |look| look.epoch);
        epoch.saturating_sub(first).saturating_add(JUMP / 2) / JUMP
    }

    /// Whether it was seen after that time, in a later life than before it.
    pub fn is_back_after(&self, time: Nanos) -> bool {
        let last_life = |is_after: bool| {
            let looks = self.looks.iter().filter(|look| (look.during.sent() > time) == is_after);
            looks.map(|look| self.life_at(look.epoch)).max()
        };
        last_life(true) > last_life(false).or(Some(0))
    }

    /// Whether it was seen to have been started again, between the two epochs.
    pub fn has_restarted_within(&self, from: Epoch, to: Epoch) -> bool {
        let later = self.life_at(from) + 1..=self.life_at(to);
        self.may_restart && self.looks.iter().any(|it| later.contains(&self.life_at(it.epoch)))
    }

    pub fn is_doubt(&self, hold: &Hold) -> bool {
        hold.kind == HoldKind::Pause && hold.request.is_none() && self.life_at(hold.epoch) > 0
    }

    /// The looks, sums and executions of each of its lives, in order.
    pub fn lives(&self) -> Vec<Self> {
        let mut lives = BTreeMap::<u64, Self>::new();
        for look in &self.looks {
            lives.entry(self.life_at(look.epoch)).or_default().looks.push(look);
        }
        for sum in &self.sums {
            lives.entry(self.life_at(sum.epoch)).or_default().sums.push(sum);
        }
        for run in &self.executions {
            lives.entry(run.restarts()).or_default().executions.push(run);
        }
        for arrival in &self.arrivals {
            lives.entry(self.life_at(arrival.epoch)).and_modify(|it| it.arrivals.push(arrival));
        }
        let with_moves = |life| Self { migrations: self.migrations.clone(), ..life };
        lives.into_values().map(with_moves).collect()
    }

    fn runs_on<'r>(&'r self, clock: &'r str) -> impl Iterator<Item = &'r Execution> {
        self.executions.iter().copied().filter(move |run| run.clock == clock)
    }

    /// When and where this life was last known to exist. A sum names no host, and does not count.
    fn last_sign<'r>(&'r self, clock: &'r str) -> Option<(Nanos, &'r str)> {
        let looks = self.looks.iter().map(|look| (look.during.sent(), &*look.host));
        let runs = self.runs_on(clock).map(|run| (run.last_step, &*run.host));
        looks.chain(runs).chain(self.arrivals.iter().map(|it| (it.at, &*it.host))).max()
    }
}

/// The node and start of each fault that can have ended a copy from `alive` until `later` began.
fn deaths<'w>(
    alive: Nanos,
    later: &Record,
    world: &'w World,
) -> impl Iterator<Item = (&'w str, Nanos)> {
    let looks = later.looks.iter().map(|look| look.during.returned());
    let back = looks.chain(later.runs_on(world.clock).map(|run| run.first_step)).min();
    let in_time = world.faults.iter().filter(move |it| {
        it.from <= back.unwrap_or(NEVER) && it.until.is_none_or(|until| until >= alive)
    });
    in_time.filter(|it| it.harm.ends_copies()).map(|it| (&*it.node, it.from))
}

/// The fault that can have ended the `earlier` life before the `later` began.
fn death_between(earlier: &Record, later: &Record, world: &World) -> Option<Nanos> {
    let (alive, home) = earlier.last_sign(world.clock)?;
    let death_on = |host: &str| {
        deaths(alive, later, world).filter(|(node, _)| *node == host).map(|(_, from)| from).max()
    };
    // It may have moved on without stepping or being seen, or been lost in a switch-over.
    let had_landed = |id: &String| {
        let mut looks = earlier.migrations.iter().filter(|it| it.id == *id);
        looks.any(|it| it.landed.is_some() && it.during.returned() < alive)
    };
    let moves = earlier.migrations.iter().filter(|it| !had_landed(&it.id));
    let hosts = moves.flat_map(|it| match it.landed {
        None | Some(Landed::Source) => vec![],
        Some(Landed::Destination) => vec![&it.to],
        Some(_) => vec![&it.from, &it.to],
    });
    death_on(home).or_else(|| hosts.filter_map(|it| death_on(it)).max())
}

pub fn of(guest: &str, record: &Record, world: &World) -> Vec<Restart> {
    let restart = |[earlier, later]: &[Record; 2]| Restart {
        guest: guest.into(),
        died: death_between(earlier, later, world),
        ran: later.runs_on(world.clock).map(|run| run.first_step).min(),
        is_in_doubt: later.looks.iter().flat_map(|it| &it.holds).any(|it| record.is_doubt(it)),
    };
    record.lives().array_windows().map(restart).collect()
}

pub fn are_allowed_and_follow_a_death(record: &Record, lives: &[Record], world: &World) -> Verdict {
    let lives = &lives[usize::from(record.was_recovered).min(lives.len())..];
    require!(
        record.may_restart || lives.len() < 2,
        Promise::P8,
        "it was started again, which nobody had allowed"
    );
    for (index, later) in lives.iter().enumerate().skip(1) {
        // A life that names no host needs a death too, which can have been anywhere.
        let sign = |at: usize| Some((at, lives[at].last_sign(world.clock)?.0));
        let placed = (0..index).rev().find_map(sign);
        let (since, alive) = placed.unwrap_or_default();
        require!(
            deaths(alive, later, world).count() >= index - since
                && (placed.is_none() || death_between(&lives[since], later, world).is_some()),
            Promise::P8,
            "it was started again, though no machine or process that may have had it died"
        );
    }
    Ok(())
}

pub fn never_overlap(lives: &[Record]) -> Verdict {
    let runs = || lives.iter().flat_map(|life| &life.executions);
    for later in runs().filter(|run| run.restarts() > 0) {
        for earlier in
            runs().filter(|it| it.restarts() < later.restarts() && it.clock == later.clock)
        {
            require!(
                earlier.last_step <= later.first_step,
                Promise::P3,
                "it still stepped on {:?} after it had been started again on {:?}",
                earlier.host,
                later.host
            );
        }
    }
    Ok(())
}
