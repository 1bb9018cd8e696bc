//! A host whose daemon gets a processor only now and then.

use std::time::Duration;

use stillpoint_lab::Process;

use crate::harness::*;

/// The link needs 2.8 s, and the daemon's share of the time would do for far more bytes, if the kernel
/// has enough to send while the daemon does not run.
#[tokio::test]
async fn a_move_meets_its_deadline_on_a_host_that_is_short_of_cpu() {
    let lab = Lab::with(|config| config.link = unit("12500kbit")).await;
    let (state, host) = (Some(GuestState::Suspended), Some(A.into()));
    lab.create(NewGuest { state, host, ..full("g", "4MiB") }).await;
    let daemon = Process::find(lab.node(A).unwrap().pid.unwrap()).unwrap();
    let tight = NewMigration { deadline: Some(unit("7s")), ..moving("g", B) };
    let id = lab.api.migrate(tight).await.unwrap().id;
    let starve = move || {
        for _ in 0..40 {
            Process::freeze_all(&[daemon]).unwrap();
            std::thread::sleep(Duration::from_millis(190));
            daemon.thaw();
            std::thread::sleep(Duration::from_millis(10));
        }
    };
    tokio::task::spawn_blocking(starve).await.unwrap();
    let ended = lab.outcome_of(&id).await;
    assert_eq!(ended.outcome, Some(Outcome::Committed), "it has aborted with no fault: {ended:?}");
}
