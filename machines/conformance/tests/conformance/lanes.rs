//! What lanes carry of a VM.

use stillpoint_machine::{MachineError, PAGE_BYTES, Start};

use crate::qemu::says;
use crate::rig::*;

fn on_a_fast_link() -> Option<Rig> {
    let mut rig = Rig::qemu()?.with_vm(|vm| vm.compare_memory = false);
    rig.link_bytes_s = Some(10_000_000_000);
    Some(rig)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_kernel_that_the_destination_has_is_not_sent() {
    let Some(rig) = on_a_fast_link() else { return };
    // It has not begun to boot, so its memory is empty.
    let mut attempt = rig.begin(&rig.start(Start::Paused).await).await;
    let saved = attempt.seal().await.unwrap();
    let sent_bytes = attempt.progress.lock().sent_bytes;
    assert!(sent_bytes < 4 << 20, "{sent_bytes} bytes were sent");
    attempt.commit(&saved).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_page_that_was_not_sent_stops_the_arrival_and_none_lands_after_it() {
    let Some(rig) = on_a_fast_link() else { return };
    let guest = rig.start(Start::Running).await;
    until("it has booted", async || says(&rig, "boots") == 1).await;
    let mut attempt = rig.begin(&guest).await;
    let saved = attempt.seal().await.unwrap();
    let mut lane = attempt.destination.pages().open_lane().await.unwrap();
    lane.buffer()[..PAGE_BYTES].fill(0xa7);
    lane.write(&[300], &[]).await.unwrap();
    let arrival = attempt.destination.arrive(&saved).await;
    assert!(matches!(arrival, Err(MachineError::Mismatch { .. })), "{arrival:?}");
    attempt.abort().await;

    let mut attempt = rig.begin(&guest).await;
    let saved = attempt.seal().await.unwrap();
    let guest = attempt.commit(&saved).await;
    let late = guest.pages().open_lane().await.unwrap().write(&[], &[300]).await;
    assert!(matches!(late, Err(MachineError::Refused(_))), "{late:?}");
}
