//! Hosts that stay down, or hide their trouble.

use std::os::unix::fs::symlink;

use super::*;

#[tokio::test]
async fn a_host_that_cannot_read_its_file_of_stops_has_a_problem() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let off = lab.fault(FaultKind::PowerOff, B).await;
    let file = lab.node(B).unwrap().data_dir.join("stops.json");
    drop(std::fs::remove_file(&file));
    symlink("stops.json", file).unwrap();
    lab.recover(off).await;
    lab.suspend("g").await;
    let is_told = within(PATIENCE, async || has_a_problem(&lab, B, "records_damaged").await).await;
    assert!(is_told, "nothing says that its stops cannot be stored");
}

#[tokio::test]
#[should_panic(expected = "the census and the list disagree")]
async fn the_census_counts_the_hosts_that_are_listed_as_cordoned() {
    let lab = Lab::start().await;
    lab.api.cordon(C).await.unwrap();
    let _off = lab.fault(FaultKind::PowerOff, C).await;
    lab.retire_alive(C).await;
    assert!(within(PATIENCE, async || lab.api.census().await.unwrap().hosts_retired == 1).await);
    let agree = async || {
        let listed = lab.cli("host list --state cordoned --json").await.json();
        let census = lab.api.census().await.unwrap();
        census.hosts_cordoned as usize == listed["hosts"].as_array().unwrap().len()
    };
    assert!(soon(agree).await, "the census and the list disagree");
}

#[tokio::test]
#[should_panic(expected = "its time left leaves the notice out")]
async fn a_drain_that_waits_for_a_notice_counts_it_in_its_time_left() {
    let lab = Lab::with(|config| config.link = unit("1Gbit")).await;
    lab.create(NewGuest { notice: Some(unit("1h")), ..small("g") }).await;
    let id = lab.drain(&[A]).await;
    let left = async || lab.api.drain(&id).await.unwrap().time_left_s;
    let is_short = within(PATIENCE, async || left().await.is_some_and(|it| it < 1800.0)).await;
    assert!(!is_short, "its time left leaves the notice out");
}
