//! Notes all that clients are told about the move and its guest, also if it is taken back later.

use std::cell::RefCell;
use std::time::Duration;

use stillpoint_api::{Filter, GuestState, Migration};
use stillpoint_checker::{During, Landed, MigrationLook};
use stillpoint_scenario::Recorder;
use tokio::time::{Instant, sleep};

use crate::case::MOVER;

const LOOK_EVERY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Sightings {
    /// The id of the move that meets the fault.
    pub id: String,
    /// The last look at it.
    pub migration: Option<Migration>,
    /// Each value of `landed` that it has shown.
    pub landings: Vec<Landed>,
    /// When the last call was sent that found it without an outcome, before any found one.
    pub last_undecided: Option<Instant>,
    /// When its outcome was first seen, and how long the controller said that it had taken.
    pub decided: Option<(Instant, f64)>,
    pub was_called_lost: bool,
}

impl Sightings {
    pub fn note(&mut self, migration: Migration, asked: Instant) {
        match (migration.outcome, self.decided) {
            (None, None) => self.last_undecided = Some(asked),
            (Some(_), None) => self.decided = Some((Instant::now(), migration.elapsed_s)),
            (_, Some(_)) => {}
        }
        let landed = MigrationLook::of(&migration, During::default()).landed;
        self.landings.extend(landed.filter(|place| !self.landings.contains(place)));
        self.migration = Some(migration);
    }
}

/// Never returns.
pub async fn watch(recorder: &Recorder, sightings: &RefCell<Sightings>) {
    let migrations = async {
        loop {
            let asked = Instant::now();
            let all = recorder.migrations(Filter::default()).await.unwrap_or_default();
            if let Some(own) = all.into_iter().find(|it| it.id == sightings.borrow().id) {
                sightings.borrow_mut().note(own, asked);
            }
            sleep(LOOK_EVERY).await;
        }
    };
    let guest = async {
        loop {
            let shown = recorder.client().guest(MOVER).await;
            sightings.borrow_mut().was_called_lost |=
                shown.is_ok_and(|it| it.state == GuestState::Lost);
            sleep(LOOK_EVERY).await;
        }
    };
    tokio::join!(migrations, guest);
}
