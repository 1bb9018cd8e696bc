//! A VM whose destination has loaded it, and says so too late.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::ensure;
use stillpoint_lab::TestGuest;
use stillpoint_qemu::probe::leave_out;

use crate::harness::*;
use crate::vm_files::vm;
use crate::vms::status_once;

const MEMORY_BYTES: u64 = 128 << 20;
/// Linux has its code there, and does not write it.
const KERNEL_AT: u64 = 16 << 20;

#[tokio::test]
async fn a_vm_outlasts_a_late_seal_with_the_pages_that_it_has_sent() {
    let guest = match TestGuest::find(Path::new(PROGRAM)) {
        Ok(guest) => guest,
        Err(cause) => return leave_out("a late seal", &cause),
    };
    let lab = Lab::with(|config| config.test_guest = Some(guest)).await;
    let mut definition = serde_json::json!(lab.define_vm("g", "nokaslr").unwrap());
    definition["compare_memory"] = true.into();
    lab.create(vm("g", &format!("{}MiB", MEMORY_BYTES >> 20), definition)).await;
    status_once(&lab, "g", |_| true).await;
    let qemu = || lab.guest_processes(Some(B))[0].children()[0].pid();

    let order = NewMigration { max_blackout: Some(unit("3s")), ..moving("g", B) };
    let (id, reached) = lab.hold_at(Step::Verified, order).await;
    let (first, sent) = (qemu(), lab.api.migration(&id).await.unwrap().progress.sent_bytes);
    // Under KVM, a load writes to a few pages.
    let maps = procfs::process::Process::new(first as i32).unwrap().maps().unwrap();
    let mut ranges = maps.iter().map(|it| it.address);
    let (ram, _) = ranges.find(|(start, end)| end - start == MEMORY_BYTES).unwrap();
    let memory = File::options().write(true).open(format!("/proc/{first}/mem")).unwrap();
    memory.write_all_at(b"written by the load", ram + KERNEL_AT).unwrap();
    eventually("it runs on its source", async || {
        ensure!(lab.api.guest("g").await?.executing);
        Ok(())
    })
    .await;
    drop(reached);

    let moved = lab.assert_commits(&id).await.progress;
    assert!(moved.final_pauses > 1 && qemu() != first, "{moved:?}");
    assert!(moved.sent_bytes < 2 * sent, "{moved:?}, after {sent} bytes");
    let before = status_once(&lab, "g", |_| true).await;
    let after = status_once(&lab, "g", |now| now.writes > before.writes + 256).await;
    assert_eq!((after.boots, after.errors), (1, 0));
}
