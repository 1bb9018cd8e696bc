//! Each workload key, as seen in memory and in the dirty log.

use std::collections::{BTreeSet, HashSet};

use serde_json::json;
use stillpoint_machine::checksum::Formula;
use stillpoint_machine::{PAGE_BYTES, Start};
use stillpoint_runstate::Command;

use crate::rig::*;

type Page = [u8; PAGE_BYTES];

fn lz4_ratio(pages: &[Page]) -> f64 {
    let packed: usize = pages.iter().map(|page| lz4_flex::block::compress(page).len()).sum();
    (pages.len() * PAGE_BYTES) as f64 / packed as f64
}

#[tokio::test]
async fn fill_and_seed_decide_the_content_and_no_two_pages_are_alike() {
    let rig = Rig::new();
    let mut sums = Vec::new();
    for (seed, content) in [(1, "random"), (1, "random"), (2, "random"), (1, "mixed")] {
        let workload = json!({"seed": seed, "content": content, "fill": 0.75});
        let guest = rig.guest(shape(2, 5), Start::Paused, workload).await;
        let pages = read_pages(&guest).await;
        let filled: Vec<_> = pages.iter().filter(|page| **page != [0; PAGE_BYTES]).collect();
        assert_eq!((filled.len(), filled.iter().collect::<HashSet<_>>().len()), (960, 960));
        let terms = (0..).zip(&pages).map(|(number, page)| Formula::NEWEST.of_page(number, page));
        sums.push(terms.fold(0, u64::wrapping_add));
        assert_eq!(sums.last(), Some(&assert_checksums_agree(&guest).await));
    }
    assert!(sums[0] == sums[1] && sums[0] != sums[2] && sums[0] != sums[3]);
    let empty = rig.running(json!({"fill": 0})).await;
    assert_eq!(assert_checksums_agree(&empty).await, 0);
}

#[tokio::test]
async fn writes_keep_the_kind_of_content() {
    let rig = Rig::new();
    for (content, write_bytes, expected) in [
        ("random", 64, 0.99..1.0),
        ("mixed", 32, 1.9..2.1),
        ("mixed", 128, 1.9..2.1),
        ("mixed", 4096, 1.9..2.1),
    ] {
        let workload = json!({
            "content": content, "write_bytes": write_bytes, "write_rate": "max",
            "fill": 1.0, "working_set": 1.0, "skew": 0,
        });
        let guest = rig.guest(shape(2, 1), Start::Running, workload).await;
        let many_times_over = (8 << 20) / write_bytes;
        until("it is rewritten", async || meter(&guest, false).await.writes > many_times_over)
            .await;
        pause(&guest).await;
        let ratio = lz4_ratio(&read_pages(&guest).await);
        assert!(expected.contains(&ratio), "{content}, {write_bytes} bytes: {ratio}");
    }
}

#[tokio::test]
async fn a_write_changes_write_bytes_and_the_log_names_exactly_the_changed_pages() {
    let rig = Rig::new();
    let workload = json!({"write_rate": "400KiB/s", "write_bytes": 13, "working_set": 0.7, "skew": 0, "seed": 1});
    let guest = rig.guest(shape(2, 16), Start::Suspended, workload).await;
    let before = read_pages(&guest).await;
    submit(&guest, Command::Wake { epoch: 1 }).await.unwrap();
    until("it has written", async || meter(&guest, false).await.writes >= 10).await;
    pause(&guest).await;
    let after = read_pages(&guest).await;
    let (mut changed, mut offsets, mut lengths) = (Vec::new(), BTreeSet::new(), Vec::new());
    for (number, (old, new)) in (0..).zip(before.iter().zip(&after)).filter(|(_, (a, b))| a != b) {
        let differing: Vec<_> = (0..PAGE_BYTES).filter(|at| old[*at] != new[*at]).collect();
        changed.push(number);
        offsets.insert(differing[0]);
        lengths.push(differing[differing.len() - 1] - differing[0] + 1);
    }
    assert_eq!(guest.pages().take_dirty().await.unwrap(), changed);
    assert!(guest.pages().take_dirty().await.unwrap().is_empty());
    lengths.sort();
    assert!(lengths[lengths.len() / 2] == 13 && offsets.len() > 5, "{lengths:?} at {offsets:?}");
}

#[tokio::test]
async fn the_working_set_is_scattered_among_the_filled_pages() {
    let rig = Rig::new();
    let guest = rig
        .running(json!({"write_rate": "max", "fill": 0.5, "working_set": 0.125, "skew": 0}))
        .await;
    until("all are written", async || meter(&guest, false).await.writes > 30_000).await;
    pause(&guest).await;
    let dirty = guest.pages().take_dirty().await.unwrap();
    assert_eq!(dirty.len(), 512);
    assert_eq!(dirty.iter().map(|page| page / 256).collect::<BTreeSet<_>>().len(), 16);
    assert_eq!(
        read_pages(&guest).await.iter().filter(|page| **page != [0; PAGE_BYTES]).count(),
        2048
    );
}

#[tokio::test]
async fn skew_makes_few_pages_hot_and_drift_moves_them() {
    let rig = Rig::new();
    let workload =
        |drift| json!({"write_rate": "40MiB/s", "skew": 10, "working_set": 0.5, "drift": drift});
    let (still, drifting) =
        (rig.running(workload(None)).await, rig.running(workload(Some("2ms"))).await);
    until("both have written", async || meter(&drifting, false).await.writes > 3000).await;
    assert!((1..10).contains(&still.pages().take_dirty().await.unwrap().len()));
    assert!(drifting.pages().take_dirty().await.unwrap().len() >= 10);
}

#[tokio::test]
async fn writes_and_reboots_go_by_running_time() {
    let rig = Rig::new();
    let guest = rig.running(json!({"write_rate": "4MiB/s", "reboot_every": "100ms"})).await;
    let hold = pause(&guest).await;
    sleep_ms(500).await;
    resume(&guest, hold).await;
    until("it has run", async || meter(&guest, false).await.meant_to_run_s > 1.5).await;
    until("none is pending", async || holds(&guest).await == 0).await;
    let figures = meter(&guest, false).await;
    let asked = figures.asked_writes_per_s.unwrap() * figures.meant_to_run_s;
    assert!((0.7 * asked..asked + 2.0).contains(&(figures.writes as f64)), "{figures:?}");
    let mean_s = figures.meant_to_run_s / figures.reboots_due as f64;
    assert!((0.07..0.14).contains(&mean_s) && figures.reboots >= 8, "{figures:?}");
    assert!(figures.fewest_writes.unwrap() <= 256 && figures.longest_stall_ms == 0.0);
}
