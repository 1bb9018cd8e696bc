//! Turns the API's replies into events.

use std::time::Duration;

use stillpoint_api::{self as api, Code, GuestReply, GuestState, Problem};
use stillpoint_runstate::{self as runstate, Answer};

use crate::*;

fn nanos(duration: Duration) -> Nanos {
    duration.as_nanos().try_into().unwrap_or(Nanos::MAX)
}

impl Command {
    /// `None` for a withdrawal, which no client sends, and for the commands that the checker does not judge.
    pub fn of(command: &runstate::Command) -> Option<Self> {
        use runstate::Command as Sent;
        Some(match command {
            Sent::Pause { ttl, .. } => Self::Pause { ttl: ttl.map(nanos) },
            Sent::Renew { epoch, ttl } => Self::Renew { epoch: *epoch, ttl: ttl.map(nanos) },
            Sent::Resume { epoch } => Self::Resume { epoch: *epoch },
            Sent::CancelPause { request_id } => Self::CancelPause { request: request_id.clone() },
            Sent::Suspend => Self::Suspend,
            Sent::Wake { epoch } => Self::Wake { epoch: *epoch },
            Sent::Reboot => Self::Reboot,
            Sent::Snapshot { .. } => Self::Snapshot,
            Sent::Withdraw | Sent::Shutdown { .. } | Sent::Start { .. } => return None,
        })
    }
}

impl Reply {
    /// The reply to a command, a snapshot or a delete.
    pub fn of(result: &Result<GuestReply, Problem>) -> Self {
        match result {
            Ok(GuestReply::Answer { answer, .. }) => Self::of_answer(answer),
            Ok(GuestReply::Snapshot(snapshot)) => Self::Stamped(snapshot.epoch),
            Ok(GuestReply::Deleted) => Self::Deleted,
            Ok(_) => Self::Unknown,
            Err(problem) => Self::of_problem(problem),
        }
    }

    pub fn of_answer(answer: &Answer) -> Self {
        match answer {
            Answer::Held { epoch, .. }
            | Answer::Accepted { epoch, .. }
            | Answer::CapturedBefore { epoch, .. } => Self::Stamped(*epoch),
            Answer::Released { state, epoch, .. } => {
                Self::Released { state: RunState::of(*state), epoch: Some(*epoch) }
            }
        }
    }

    pub fn of_problem(problem: &Problem) -> Self {
        // A guest can act on a command and die before it answers.
        let unknown = problem.outcome_unknown() || problem.code == Code::Lost;
        if unknown { Self::Unknown } else { Self::Refused(api::word(&problem.code)) }
    }
}

impl RunState {
    pub fn of(state: runstate::RunState) -> Self {
        match state {
            runstate::RunState::Running => Self::Running,
            runstate::RunState::Paused => Self::Paused,
            runstate::RunState::Suspended => Self::Suspended,
            runstate::RunState::Stopped => Self::Stopped,
        }
    }

    /// `None` if the guest is lost.
    pub fn shown(state: GuestState) -> Option<Self> {
        match state {
            GuestState::Running => Some(Self::Running),
            GuestState::Paused => Some(Self::Paused),
            GuestState::Suspended => Some(Self::Suspended),
            GuestState::Stopped => Some(Self::Stopped),
            GuestState::Lost => None,
        }
    }
}

impl Look {
    /// Files the look under the guest's name. `None` if the guest is lost.
    pub fn of(guest: &api::Guest, during: During) -> Option<Self> {
        Some(Self {
            guest: guest.name.clone(),
            during,
            host: guest.host.clone(),
            epoch: guest.epoch,
            state: RunState::shown(guest.state)?,
            executing: guest.executing,
            holds: guest.holds.iter().map(Hold::of).collect(),
            suspended_at: guest.suspended_at,
            steps: guest.steps.clone(),
            reboots: guest.reboots,
            moves: guest.moves,
        })
    }
}

impl Hold {
    fn of(hold: &api::Hold) -> Self {
        let kind = match hold.kind {
            runstate::HoldKind::Pause => HoldKind::Pause,
            runstate::HoldKind::Reboot => HoldKind::Reboot,
            runstate::HoldKind::Snapshot => HoldKind::Snapshot,
            runstate::HoldKind::Checksum => HoldKind::Checksum,
            runstate::HoldKind::Migration => HoldKind::Migration,
            runstate::HoldKind::PowerOff | runstate::HoldKind::Panic => HoldKind::Halt,
            runstate::HoldKind::DiskError => HoldKind::DiskError,
        };
        Self { epoch: hold.epoch, kind, request: hold.request_id.clone() }
    }
}

impl Sum {
    pub fn of(guest: &str, sums: &api::Checksums, during: During) -> Self {
        Self {
            guest: guest.to_owned(),
            during,
            epoch: sums.epoch,
            running: sums.running.clone(),
            recomputed: sums.memory.clone(),
        }
    }
}

impl MigrationLook {
    /// Files the look under the guest's name.
    pub fn of(migration: &api::Migration, during: During) -> Self {
        Self {
            id: migration.id.clone(),
            guest: migration.guest.clone(),
            during,
            from: migration.from.clone(),
            to: migration.to.clone(),
            deadline: (migration.deadline_s * 1e9) as Nanos,
            elapsed: (migration.elapsed_s * 1e9) as Nanos,
            not_before: None,
            outcome: migration.outcome.map(|outcome| match outcome {
                api::Outcome::Committed => Outcome::Committed,
                api::Outcome::Aborted => Outcome::Aborted,
                api::Outcome::Unknown => Outcome::Unknown,
            }),
            landed: migration.landed.map(|landed| match landed {
                api::Landed::Source => Landed::Source,
                api::Landed::Destination => Landed::Destination,
                api::Landed::Saved => Landed::Saved,
                api::Landed::Lost => Landed::Lost,
            }),
            source_checksum: migration.progress.source_checksum.clone(),
            destination_checksum: migration.progress.destination_checksum.clone(),
        }
    }
}
