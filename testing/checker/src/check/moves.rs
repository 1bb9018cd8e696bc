//! Judges migrations and lost guests, given the faults that the tester caused.

use std::ops::RangeInclusive;

use super::{NEVER, Record, SECOND, Verdict, World, require, seconds};
use crate::*;

/// How long controllers may take to pick up their work after a fault among them has ended.
const TAKEOVER: Nanos = 5 * SECOND;

/// How long a dead destination's last request to commit may still be on its way.
const LAST_WORD: Nanos = 2 * SECOND;

/// All the looks at one migration, oldest first.
pub struct Migration<'a> {
    pub first: &'a MigrationLook,
    pub looks: &'a [&'a MigrationLook],
}

pub fn migrations<'a>(record: &'a Record) -> impl Iterator<Item = Migration<'a>> {
    let of_each = record.migrations.chunk_by(|a, b| a.id == b.id);
    of_each.map(|looks| Migration { first: looks[0], looks })
}

impl Migration<'_> {
    pub fn outcome(&self) -> Option<Outcome> {
        let shown = self.looks.iter().filter_map(|look| look.outcome);
        shown.max_by_key(|outcome| *outcome != Outcome::Unknown)
    }

    pub fn landed(&self) -> Option<Landed> {
        self.looks.iter().rev().find_map(|look| look.landed)
    }

    /// Where it left the guest: by its outcome, until that is known better.
    pub fn ended_at(&self) -> Option<Landed> {
        self.landed().or(self.outcome().and_then(|outcome| match outcome {
            Outcome::Committed => Some(Landed::Destination),
            Outcome::Aborted => Some(Landed::Source),
            Outcome::Unknown => None,
        }))
    }

    /// Its age tells that only while it still grows, and only from a controller that saw it begin.
    pub fn not_begun_before(&self, world: &World) -> Nanos {
        if let Some(known) = self.first.not_before {
            return known;
        }
        let began = self.first.earliest_start();
        let grows = self.looks.iter().any(|look| look.elapsed > self.first.elapsed);
        let was_seen = !world.control_faults().any(|fault| fault.is_felt_in(began..=began));
        if grows && was_seen { began } else { 0 }
    }

    fn undecided(&self) -> impl Iterator<Item = &MigrationLook> {
        self.looks.iter().copied().take_while(|it| it.outcome.is_none() && it.landed.is_none())
    }

    /// It was still undecided at these times.
    fn undecided_at(&self) -> impl Iterator<Item = Nanos> {
        self.undecided().map(|look| look.during.sent())
    }

    /// It had begun by then. The quickest answer tells best.
    fn begun_by(&self) -> Nanos {
        self.undecided()
            .map(MigrationLook::latest_start)
            .fold(self.first.latest_start(), Nanos::min)
    }
}

impl World<'_> {
    pub fn control_faults(&self) -> impl Iterator<Item = &&Fault> {
        use Harm::*;
        self.faults.iter().filter(|fault| {
            matches!(
                fault.harm,
                ControlDisturbed | ControllerDisturbed | MemberDisturbed | LedgerForgot
            )
        })
    }

    pub fn forgot_in(&self, times: RangeInclusive<Nanos>) -> bool {
        let mut losses = self.faults.iter().filter(|fault| fault.harm == Harm::LedgerForgot);
        losses.any(|fault| fault.is_felt_in(times.clone()))
    }

    pub fn ledger_forgot(&self) -> bool {
        self.faults.iter().any(|fault| fault.harm == Harm::LedgerForgot)
    }

    pub fn faults_of(&self, host: &str) -> impl Iterator<Item = &&Fault> {
        self.faults.iter().filter(move |fault| fault.node == host)
    }

    /// The spans in which neither of a migration's hosts could say what it had done. One whose
    /// machine has died never can again.
    fn silences_of_both(&self, migration: &MigrationLook) -> Vec<(Nanos, Option<Nanos>)> {
        let began = migration.earliest_start();
        let silences = |host| {
            let faults = self.faults_of(host).filter(|fault| fault.harm != Harm::ProcessDied);
            faults.map(move |fault| match fault.until {
                Some(until) if !fault.harm.ends_machine() || until < began => fault.from..until,
                _ => fault.from..NEVER,
            })
        };
        let pairs = silences(&migration.from)
            .flat_map(|a| silences(&migration.to).map(move |b| (a.clone(), b)));
        let overlaps = pairs.map(|(a, b)| (a.start.max(b.start), a.end.min(b.end)));
        let overlaps = overlaps.filter(|(from, until)| *from <= until.saturating_add(TAKEOVER));
        overlaps.map(|(from, until)| (from, Some(until))).collect()
    }

    /// The spans in which one host was silent, and the other could not be asked to pledge the outcome:
    /// its source had died, the ledger may have lost a pledge, or the silent one had just been asked.
    fn waits_for_one(&self, migration: &MigrationLook) -> Vec<(Nanos, Option<Nanos>)> {
        let MigrationLook { from, to, deadline, .. } = migration;
        let began = migration.earliest_start();
        let asked_from =
            began + deadline.saturating_sub((deadline / 10).clamp(SECOND / 10, SECOND));
        // A controller that has restarted counts the age from its own start.
        let began = migration.not_before.unwrap_or(began);
        let is_second = |fault: &&&Fault| match fault.harm {
            Harm::ProcessDied => fault.node == *from && fault.from >= began,
            Harm::LedgerForgot | Harm::LedgerRestarted => fault.is_felt_in(began..=NEVER),
            _ => false,
        };
        let mut spans = Vec::new();
        for (host, other) in [(from, to), (to, from)] {
            // A destination that answers can pledge, though its source has died.
            let causes = self.faults.iter().filter(is_second);
            let causes = causes.filter(|fault| host == to || fault.harm != Harm::ProcessDied);
            let second = causes.map(|fault| fault.from).min();
            for silence in self.faults_of(host).filter(|fault| fault.harm != Harm::ProcessDied) {
                let was_asked = silence.from > asked_from
                    && self.faults_of(other).any(|it| it.is_felt_in(asked_from..=silence.from));
                let since = if was_asked {
                    Some(silence.from)
                } else {
                    second.map(|at| at.max(silence.from))
                };
                spans.extend(since.map(|since| (since, silence.until)));
            }
        }
        spans.retain(|(from, until)| until.is_none_or(|it| *from <= it.saturating_add(TAKEOVER)));
        spans
    }

    /// The spans in which faults may keep the outcome from the ledger.
    fn delays(&self, migration: &MigrationLook) -> impl Iterator<Item = (Nanos, Option<Nanos>)> {
        let of_hosts = [self.silences_of_both(migration), self.waits_for_one(migration)];
        self.control_spans().into_iter().chain(of_hosts.concat())
    }

    /// When each fault that ended copies on this host began and ended.
    fn deaths(&self, host: &str) -> impl Iterator<Item = (Nanos, Nanos)> {
        let faults = self.faults.iter().filter(move |it| it.harm.ends_copies() && it.node == host);
        faults.map(|fault| (fault.from, fault.until.unwrap_or(NEVER)))
    }

    /// Whether faults explain that a decision which was `due` had not been made `at` that time. An
    /// old disk opens a decided migration again, whose verdict is then due at once.
    fn may_be_undecided(&self, migration: &MigrationLook, due: Nanos, at: Nanos) -> bool {
        let forgot = self.faults.iter().filter(|fault| fault.harm == Harm::LedgerForgot);
        let dues = forgot.map(|fault| fault.from).filter(|from| (due..=at).contains(from));
        dues.chain([due]).any(|due| at <= self.put_off(migration, due))
    }

    /// Puts off a decision that is due at `due` for as long as faults may keep it from the ledger.
    fn put_off(&self, migration: &MigrationLook, due: Nanos) -> Nanos {
        outlast(self.delays(migration), due)
    }

    /// The spans in which no controller may have been able to write to the ledger.
    fn control_spans(&self) -> Vec<(Nanos, Option<Nanos>)> {
        let mut spans = Vec::new();
        for fault in self.control_faults() {
            if matches!(fault.harm, Harm::ControlDisturbed | Harm::LedgerForgot) {
                spans.push((fault.from, fault.until));
                continue;
            }
            if fault.harm == Harm::MemberDisturbed {
                let elections = [fault.from].into_iter().chain(fault.until);
                spans.extend(elections.map(|at| (at, Some(at))));
            }
            let peers = self.faults.iter().filter(|it| it.harm == fault.harm);
            for other in peers.filter(|it| it.node != fault.node) {
                if other.is_felt_in(fault.from..=fault.from) {
                    spans.push((fault.from, fault.until.into_iter().chain(other.until).min()));
                }
            }
        }
        spans
    }
}

impl Fault {
    /// Whether it, or the takeover after it, falls in those times.
    pub(super) fn is_felt_in(&self, times: RangeInclusive<Nanos>) -> bool {
        self.from <= *times.end()
            && self.until.is_none_or(|until| until.saturating_add(TAKEOVER) >= *times.start())
    }
}

impl MigrationLook {
    fn earliest_start(&self) -> Nanos {
        let age = if self.is_rebuilt() { NEVER } else { self.elapsed };
        self.during.sent().saturating_sub(age)
    }

    fn latest_start(&self) -> Nanos {
        let age = if self.is_rebuilt() { 0 } else { self.elapsed };
        self.during.returned().saturating_sub(age)
    }

    /// The ledger has it only from a host's word, without its deadline.
    fn is_rebuilt(&self) -> bool {
        self.deadline == 0
    }
}

/// The first time from `due` on that is in no span, nor in the takeover after one.
fn outlast(spans: impl Iterator<Item = (Nanos, Option<Nanos>)>, due: Nanos) -> Nanos {
    let mut spans: Vec<_> = spans.collect();
    spans.sort();
    spans.iter().fold(due, |due, (from, until)| match *from <= due {
        true => due.max(until.unwrap_or(NEVER).saturating_add(TAKEOVER)),
        false => due,
    })
}

/// From when both hosts may have nothing to say of it. One has lost its marks if it lost power. If the
/// guest is gone, one that restarted cannot tell that from never having been told of the migration.
fn without_trace_from(migration: &Migration, record: &Record, world: &World) -> Option<Nanos> {
    let last_look = migration.looks.last()?.during.returned();
    let is_gone = migration.landed() == Some(Landed::Lost)
        || record.deletes().any(|delete| delete.during.sent() <= last_look);
    let began = migration.not_begun_before(world);
    let erases = |fault: &&&Fault| {
        (fault.harm.ends_machine() || is_gone && fault.harm == Harm::HostDisturbed)
            && fault.is_felt_in(began..=last_look)
    };
    let erased = |host| world.faults_of(host).filter(erases).map(|fault| fault.from).min();
    // If the source's process has died, the ledger may have been the only witness of a run.
    let unwitnessed = || {
        let is_felt = |fault: &&&Fault| is_gone && fault.is_felt_in(began..=last_look);
        let mut at_source = world.faults_of(&migration.first.from).filter(is_felt);
        let death = at_source.find(|fault| fault.harm == Harm::ProcessDied)?;
        let restart =
            world.faults.iter().filter(is_felt).find(|it| it.harm.may_restart_ledger())?;
        Some(death.from.max(restart.from))
    };
    let source = erased(&migration.first.from).into_iter().chain(unwitnessed()).min()?;
    Some(source.max(erased(&migration.first.to)?))
}

pub fn end_in_time(record: &Record, world: &World) -> Verdict {
    for migration in migrations(record) {
        let MigrationLook { id, deadline, .. } = migration.first;
        let due = migration.begun_by().saturating_add(*deadline);
        if migration.outcome().is_none() {
            let closed = migration.landed().is_some();
            require!(!closed, Promise::P2, "migration {id:?} closed without an outcome");
            let healed = world.faults.iter().map(|fault| fault.until.unwrap_or(NEVER)).max();
            let overdue = healed.unwrap_or(NEVER).max(due).saturating_add(TAKEOVER);
            require!(
                migration.undecided_at().all(|at| at <= overdue),
                Promise::P2,
                "migration {id:?} has no outcome long after its deadline, and after every fault"
            );
        }
        if matches!(migration.outcome(), None | Some(Outcome::Unknown)) {
            let erased = without_trace_from(&migration, record, world);
            if erased.is_some_and(|at| world.may_be_undecided(migration.first, due, at)) {
                continue;
            }
            require!(
                migration.outcome().is_none(),
                Promise::P2,
                "migration {id:?} has an unknown outcome, though a host could have given one"
            );
        }
        for undecided in migration.undecided_at() {
            require!(
                world.may_be_undecided(migration.first, due, undecided),
                Promise::P2,
                "migration {id:?} was undecided {:.3} s after its deadline",
                seconds(undecided - due)
            );
        }
        for look in migration.looks {
            let excused = || {
                let began = migration.not_begun_before(world);
                let mut spans = world.delays(look).chain(world.waits_for_one(migration.first));
                spans.any(|(from, until)| {
                    from <= look.during.returned()
                        && until.is_none_or(|until| until.saturating_add(TAKEOVER) >= began)
                })
            };
            // An open one may have been read at the call's start, and timed at its end.
            let During(sent, returned) = look.during;
            let is_open = look.outcome.is_none() && look.landed.is_none();
            // The call that was sent first may have been answered last, by a ledger that had lost it.
            let deadline = if migration.first.is_rebuilt() { &look.deadline } else { deadline };
            let doubt = if is_open { returned.saturating_sub(sent) } else { 0 };
            require!(
                look.elapsed.saturating_sub(doubt) <= *deadline || excused(),
                Promise::P2,
                "migration {id:?} took {:.3} s, with a deadline of {:.3} s",
                seconds(look.elapsed),
                seconds(*deadline)
            );
        }
    }
    Ok(())
}

/// An outcome is final, a commit has equal checksums, and the guest is where the outcomes put it.
pub fn keep_their_outcome(record: &Record, world: &World) -> Verdict {
    for look in record.migrations.iter().filter(|it| it.outcome == Some(Outcome::Committed)) {
        if let (Some(source), Some(destination)) =
            (&look.source_checksum, &look.destination_checksum)
        {
            require!(
                source == destination,
                Promise::P3,
                "migration {:?} committed with checksums {source:?} and {destination:?}",
                look.id
            );
        }
    }
    for migration in migrations(record) {
        let decided: Vec<_> = migration.looks.iter().filter(|it| it.outcome.is_some()).collect();
        for [one, next] in decided.array_windows() {
            // A forgotten decision that no host had acted on may be made again, the other way.
            let between = one.during.sent()..=one.during.returned().max(next.during.returned());
            require!(
                [next.outcome, Some(Outcome::Unknown)].contains(&one.outcome)
                    || world.forgot_in(between),
                Promise::P2,
                "migration {:?} was both committed and aborted, or its outcome was forgotten",
                one.id
            );
        }
    }
    let Some(last) = record.settled_looks(world).pop() else { return Ok(()) };
    let committed = commits(record).count() as u64;
    require!(
        last.moves >= committed,
        Promise::P2,
        "{committed} migrations committed, but it moved {} times",
        last.moves
    );
    let to_here: Vec<_> = migrations(record).filter(|it| it.first.to == last.host).collect();
    let only_aborted = to_here.iter().all(|it| it.ended_at() == Some(Landed::Source));
    let began_here = record.created.is_none_or(|look| look.host == last.host);
    // The ledger may have forgotten the migration that brought it before anybody saw that.
    require!(
        began_here || to_here.is_empty() || !only_aborted || world.ledger_forgot(),
        Promise::P2,
        "it ended on {:?}, though every migration to that host aborted",
        last.host
    );
    Ok(())
}

/// Those that moved the guest. A move that aborted and yet landed there gets a commit of its own.
fn commits<'a>(record: &'a Record) -> impl Iterator<Item = Migration<'a>> {
    let committed = migrations(record).filter(|it| it.outcome() == Some(Outcome::Committed));
    committed.filter(|migration| migration.ended_at() == Some(Landed::Destination))
}

pub fn abort_for_a_dead_destination(record: &Record, world: &World) -> Verdict {
    for migration in commits(record) {
        let MigrationLook { id, from, to, during, .. } = migration.first;
        // The source may have heard in time that the guest ran there, and been unable to say so.
        let (began, last_open) = (migration.first.earliest_start(), migration.undecided_at().max());
        if last_open.is_some_and(|open| world.faults_of(from).any(|it| it.is_felt_in(began..=open)))
        {
            continue;
        }
        let deaths = world.faults_of(to).filter(|fault| fault.harm == Harm::HostDied);
        for died in deaths.map(|fault| fault.from).filter(|died| during.returned() < *died) {
            let due = died.saturating_add(LAST_WORD);
            require!(
                migration.undecided_at().all(|at| world.may_be_undecided(migration.first, due, at)),
                Promise::P5,
                "migration {id:?} committed, though it was undecided long after {to:?} had died"
            );
        }
    }
    Ok(())
}

pub fn lose_only_with_the_machine(record: &Record, world: &World) -> Verdict {
    let Some(missing) = record.missing else { return Ok(()) };
    let last = record.looks.last();
    let last_seen = last.map_or(0, |look| look.during.sent());
    let died = |host: &&str| {
        world.deaths(host).any(|(from, until)| from <= missing.at && until >= last_seen)
    };
    let named = |host: &&str| missing.host.as_deref().is_none_or(|named| named == *host);
    // A saved guest may be shown on either host, and the copy that died may be on either.
    let lost_a_copy = |migration: Migration| {
        let MigrationLook { from, to, .. } = migration.first;
        let mut deaths = world.deaths(from).chain(world.deaths(to));
        deaths.any(|(from, until)| from <= missing.at && until >= migration.first.earliest_start())
    };
    if migrations(record).filter(|it| it.landed() == Some(Landed::Saved)).any(lost_a_copy) {
        return Ok(());
    }
    let owners = possible_owners(record, world, missing);
    require!(
        owners.iter().copied().filter(named).any(|host| died(&host)),
        Promise::P5,
        "it is missing from {:?}, but no machine that may have owned it died; those are {owners:?}",
        missing.host
    );
    Ok(())
}

/// Where the right to run can have been, given the last proof of where it was.
fn possible_owners<'a>(record: &'a Record, world: &World, missing: &'a Missing) -> Vec<&'a str> {
    let seen = record.looks.last().map(|look| (look.moves, &*look.host));
    let ran = record.executions.last().map(|run| (run.moves(), &*run.host));
    let proof = seen.max(ran);
    let moves = proof.map_or(0, |(moves, _)| moves);
    let committed = commits(record).count() as u64;
    let mut owners = Vec::new();
    if committed <= moves || world.ledger_forgot() {
        owners.extend(proof.map(|(_, host)| host));
    }
    // It may have moved on without stepping or being seen.
    let led_there = |migration: &Migration| match migration.ended_at() {
        Some(Landed::Destination) => {
            committed > moves
                || world.ledger_forgot()
                || migration.outcome() != Some(Outcome::Committed)
        }
        Some(Landed::Source) => false,
        Some(Landed::Saved | Landed::Lost) | None => true,
    };
    owners.extend(migrations(record).filter(led_there).map(|migration| &*migration.first.to));
    // A ledger that forgot may have done so before any client saw the last migration.
    owners.extend(missing.host.as_deref().filter(|_| world.ledger_forgot()));
    owners
}
