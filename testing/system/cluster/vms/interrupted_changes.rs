//! A VM's new definition, its new rules and the request's id are recorded together.

use std::fs;

use anyhow::ensure;

use super::hook_calls::lab_with_hook;
use super::*;
use crate::vm_files::{idle_image, on_disk};

const CHANGE: &str = "guest set g --memory 32MiB --pinned=true --request-id first";

/// Does `meanwhile` while the host tries the change.
async fn change_during<T>(
    meanwhile: impl AsyncFnOnce(&Lab) -> T,
) -> Option<(Lab, impl Sized, Ran, T)> {
    let (lab, hook) = lab_with_hook().await?;
    let guest = on_disk("g", &idle_image(&lab, "disk"), false, None);
    lab.create(NewGuest { state: Some(GuestState::Stopped), ..guest }).await;
    fs::write(hook.path().join("gate"), "").unwrap();
    let interrupt = async {
        eventually("it is tried", async || Ok(fs::metadata(hook.path().join("waits"))?)).await;
        let outcome = meanwhile(&lab).await;
        fs::remove_file(hook.path().join("gate")).unwrap();
        outcome
    };
    let (ran, outcome) = tokio::join!(lab.cli(CHANGE), interrupt);
    Some((lab, hook, ran, outcome))
}

#[tokio::test]
async fn a_change_whose_controller_died_is_not_made_again_by_its_repeat() {
    let kill = async |lab: &Lab| lab.fault(FaultKind::Kill, CONTROLLER).await;
    let Some((lab, _hook, _, killed)) = change_during(kill).await else { return };
    eventually("its host has made it", async || {
        ensure!(lab.host_client(A)?.guest("g").await?.memory_bytes == 32 << 20);
        Ok(())
    })
    .await;
    lab.recover(killed).await;
    eventually("a later one is made", async || {
        let ran = lab.cli("guest set g --memory 48MiB").await;
        ensure!(ran.code == 0, "{ran:?}");
        Ok(())
    })
    .await;
    lab.cli(CHANGE).await.done();
    let guest = lab.show("g").await;
    assert_eq!((guest.memory_bytes, guest.rules.pinned), (48 << 20, true));
}

#[tokio::test]
async fn a_move_that_begins_during_a_change_does_not_leave_it_half_made() {
    let begin_move = async |lab: &Lab| {
        // The destination waits at the gate too, and then stays behind.
        lab.api.migrate(unhurried("g", B)).await.unwrap();
        lab.fault(FaultKind::Freeze, B).await
    };
    let Some((lab, _hook, ran, _frozen)) = change_during(begin_move).await else { return };
    let guest = lab.show("g").await;
    let is_open = ran.stderr.contains("(unreachable)");
    let expected = if ran.code == 0 || is_open && guest.rules.pinned {
        (32 << 20, true)
    } else {
        (16 << 20, false)
    };
    assert_eq!((guest.memory_bytes, guest.rules.pinned), expected, "{ran:?}");
}
