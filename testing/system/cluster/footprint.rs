//! What idle processes cost.

use std::path::Path;

use crate::harness::*;

const MIB: u64 = 1 << 20;

/// Resident bytes, shared ones included, and threads.
fn footprint(pid: Option<u32>) -> (u64, u64) {
    let status = procfs::process::Process::new(pid.unwrap() as i32).unwrap().status().unwrap();
    (status.vmrss.unwrap() << 10, status.threads)
}

/// The bytes that are the process's own, and those with its share of the program's pages. Its
/// resident size would count all of the page cache that the kernel maps around each page it uses.
fn cost(pid: Option<u32>) -> (u64, u64) {
    let process = procfs::process::Process::new(pid.unwrap() as i32).unwrap();
    let sizes = &process.smaps_rollup().unwrap().memory_map_rollup.0[0].extension.map;
    (sizes["Pss_Anon"] + sizes["Pss_Shmem"], sizes["Pss"])
}

/// Each process relocates its own copy of the program's tables, and a debug build's are half as large again.
async fn lab_of_the_release_build() -> Lab {
    let program = Path::new(PROGRAM).ancestors().nth(2).unwrap().join("release/stillpoint");
    assert!(program.exists(), "run `cargo build --release` first");
    Lab::with(|config| (config.program, config.steps) = (program, false)).await
}

#[tokio::test]
async fn an_idle_guest_costs_under_5_mib_beyond_its_memory_even_after_a_move() {
    let lab = lab_of_the_release_build().await;
    let mut guest = full("g", "32MiB");
    guest.workload.write_rate = unit("0B/s");
    lab.create(guest).await;
    for next in [B, C] {
        eventually("the guest is small", async || {
            let guest = lab.show("g").await;
            let ((own, all), memory) = (cost(guest.pid), guest.memory_bytes);
            anyhow::ensure!(
                own < memory + 2 * MIB && all < memory + 5 * MIB,
                "{own} bytes of its own and {all} in all, on {}",
                guest.host
            );
            Ok(())
        })
        .await;
        lab.move_to("g", next).await;
    }
}

/// Its start would cost one process in 512 a huge page.
#[test]
fn a_process_that_does_not_use_mimalloc_does_not_start_it() {
    let mut program = std::process::Command::new(PROGRAM);
    let output = program.arg("--version").env("MIMALLOC_VERBOSE", "1").output().unwrap();
    assert!(output.status.success());
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
}

#[tokio::test]
async fn an_idle_host_daemon_costs_under_30_mib_and_8_threads_even_after_a_move() {
    let lab = Lab::start().await;
    lab.create(full("g", "128MiB")).await;
    lab.move_to("g", B).await;
    for host in [A, B, C] {
        eventually("the daemon is small", async || {
            let (bytes, threads) = footprint(lab.node(host)?.pid);
            anyhow::ensure!(
                bytes < 30 * MIB && threads < 8,
                "{host}: {bytes} bytes, {threads} threads"
            );
            Ok(())
        })
        .await;
    }
}
