//! Moving guests, and holding a move at one of its steps.

use anyhow::{Context, ensure};
use stillpoint_api::Phase;
use stillpoint_lab::Reached;

use super::*;

pub const STEPS: [Step; 6] =
    [Step::Copying, Step::FinalPause, Step::Sealed, Step::Verified, Step::Given, Step::Committed];

pub fn moving(guest: &str, to: &str) -> NewMigration {
    NewMigration { guest: guest.into(), to: Some(to.into()), ..NewMigration::default() }
}

/// For a move that a trap holds, so that the wait does not count as a blackout that overran.
pub fn unhurried(guest: &str, to: &str) -> NewMigration {
    NewMigration { max_blackout: Some(unit("20s")), ..moving(guest, to) }
}

impl Lab {
    /// Starts a move, and returns its id once its host waits at `step`.
    pub async fn hold_at(&self, step: Step, migration: NewMigration) -> (String, Reached) {
        let guest = migration.guest.clone();
        let trap = self.trap(step, move |attempt| attempt.guest.name == guest).unwrap();
        let id = self.api.migrate(migration).await.unwrap().id;
        tokio::select! {
            reached = trap.sprung() => (id, reached),
            ended = self.outcome_of(&id), if step != Step::Committed => {
                panic!("the move never reached {step:?}: {ended:?}")
            }
            () = sleep(PATIENCE) => panic!("the move never reached {step:?}"),
        }
    }

    /// Waits for an abort, or for a commit and the destination's takeover.
    pub async fn outcome_of(&self, id: &str) -> Migration {
        eventually("the migration ends", async || {
            let now = self.api.migration(id).await?;
            ensure!(now.outcome == Some(Outcome::Aborted) || now.activated, "{now:?}");
            // The host that only heard of an abort can report before the one that knows why.
            let is_unexplained = now.reason.as_deref() == Some("a host ended it");
            ensure!(!is_unexplained || now.progress.phase == Phase::Done, "{now:?}");
            Ok(now)
        })
        .await
    }

    pub async fn landing_of(&self, id: &str) -> Landed {
        let landed = async || self.api.migration(id).await?.landed.context("not yet");
        eventually("the move has landed", landed).await
    }

    pub async fn assert_commits(&self, id: &str) -> Migration {
        let ended = self.outcome_of(id).await;
        assert_eq!(ended.outcome, Some(Outcome::Committed), "{ended:?}");
        ended
    }

    pub async fn assert_aborts(&self, id: &str) -> Migration {
        let ended = self.outcome_of(id).await;
        assert_eq!(ended.outcome, Some(Outcome::Aborted), "{ended:?}");
        assert!(ended.reason.as_ref().is_some_and(|reason| !reason.is_empty()), "{ended:?}");
        ended
    }

    /// Moves a guest, and asserts that both hosts summed the same memory.
    pub async fn move_to(&self, guest: &str, to: &str) -> Migration {
        let id = self.api.migrate(moving(guest, to)).await.unwrap().id;
        let moved = self.assert_commits(&id).await;
        let Progress { source_checksum, destination_checksum, .. } = &moved.progress;
        assert!(source_checksum.is_some() && source_checksum == destination_checksum, "{moved:?}");
        moved
    }

    /// Starts a move, and returns its id once some pages have been sent and others have not.
    pub async fn start_copying(&self, migration: NewMigration) -> String {
        let id = self.api.migrate(migration).await.unwrap().id;
        self.wait_for_progress(&id, |now| now.sent_bytes > 0 && now.remaining_bytes > 0).await;
        id
    }

    pub async fn wait_for_progress(&self, id: &str, wanted: impl Fn(&Progress) -> bool) {
        eventually("the migration gets that far", async || {
            let now = self.api.migration(id).await?;
            assert_eq!(now.outcome, None, "it ended first: {now:?}");
            ensure!(wanted(&now.progress), "{now:?}");
            Ok(())
        })
        .await;
    }

    pub async fn drain(&self, hosts: &[&str]) -> String {
        let hosts = hosts.iter().map(|host| host.to_string()).collect();
        self.api.start_drain(NewDrain { hosts, ..NewDrain::default() }).await.unwrap().id
    }

    pub async fn wait_for_drain(&self, id: &str, state: DrainState) -> Drain {
        eventually("the drain reaches that state", async || {
            let now = self.api.drain(id).await?;
            ensure!(now.state == state, "{now:?}");
            Ok(now)
        })
        .await
    }
}
