//! A pinned VM stays through its host's patch.

use super::power::{lab_with_vm, qemus_of, until_off};
use super::*;
use crate::rollouts::{ok, rolling};

#[tokio::test]
async fn a_pinned_vm_is_shut_down_stays_through_a_reboot_and_boots_again() {
    let Some(lab) = lab_with_vm("").await else { return };
    lab.cli("guest set g --pinned --if-pinned shutdown --notice 1s").await.done();
    let guest = lab.show("g").await.id;
    assert!(lab.cli(&format!("rollout start {A} --dry-run")).await.done().contains("g on host-0"));
    let id = lab.roll(rolling(&[A])).await;
    lab.next_in(&id, TurnState::Ready).await;
    lab.api.begin_patch(&id, A, "first").await.unwrap();
    assert!(qemus_of(&lab).await.is_empty() && !lab.host(A).await.safe_to_reboot);

    lab.bounce(FaultKind::PowerOff, A).await;
    until_off(&lab).await;
    lab.cli("guest start g").await.assert_fails(3, "is being patched");
    let shown = lab.cli("guest show g").await.done().to_owned();
    assert!(shown.contains("host's turn") && !shown.contains("guest start"), "{shown}");
    assert!(lab.cli(&format!("rollout show {id}")).await.done().contains("for the patch: g"));
    lab.api.finish_patch(&id, A, &ok()).await.unwrap();
    assert_eq!(lab.until_rollout(&id, |it| it.state == RolloutState::Done).await.lost, []);
    assert_eq!(status_once(&lab, "g", |status| status.boots == 2).await.errors, 0);
    assert_eq!(lab.show("g").await.id, guest);
}
