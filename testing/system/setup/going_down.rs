//! Machines that are about to go down, during drains and rollouts.

use std::fs;

use crate::isolation::{Machine, until};
use crate::site::Site;

/// Host a on a machine of its own, and the ordinary hosts b and c.
fn site() -> (Site, Machine) {
    let mut site = Site::with_controller();
    site.join("a", "a");
    let machine = Machine::boot(&site, "a");
    machine.start(&site, "a", 11, "");
    site.wait_until_up_at("a", 11);
    site.join_and_start("b", "@21");
    site.join_and_start("c", "@22");
    (site, machine)
}

fn begin_shutdown(machine: &Machine) {
    let begun = machine.file("run/stillpoint-shutdown/begun");
    fs::create_dir_all(begun.parent().unwrap()).unwrap();
    fs::write(&begun, "").unwrap();
}

#[test]
fn a_host_that_shuts_down_does_not_wait_for_its_turn_in_a_drain() {
    let (site, machine) = site();
    site.ok("guest create resident --host a --memory 1MiB");
    site.ok("guest create slow --host b --memory 16MiB --write-rate 0B/s");
    site.ok("host set b --link 1Mbit");
    site.ok("drain b a --max-hosts-at-once 1 --detach");
    begin_shutdown(&machine);
    until("it is empty", || site.json("guest show resident")["host"] == "c");
    assert_eq!(site.json("guest show slow")["host"], "b");
}

#[test]
fn a_host_that_shuts_down_sends_its_guests_to_an_avoided_host_rather_than_lose_them() {
    let (site, machine) = site();
    site.ok("guest create resident --host a --memory 1MiB");
    site.ok("drain a --avoid b --avoid c --detach");
    begin_shutdown(&machine);
    until("it is empty", || site.json("guest show resident")["host"] != "a");
}

#[test]
fn only_the_guests_that_have_no_other_place_go_to_an_avoided_host() {
    let (site, machine) = site();
    site.ok("guest create wide --host a --memory 2MiB --vcpus 8");
    site.ok("guest create narrow --host a --memory 1MiB --vcpus 2");
    site.ok("host set c --vcpus 2");
    site.ok("drain a --avoid b --detach");
    begin_shutdown(&machine);
    let host_of = |name: &str| site.json(&format!("guest show {name}"))["host"].clone();
    until("it is empty", || host_of("wide") != "a" && host_of("narrow") != "a");
    assert_eq!([host_of("wide"), host_of("narrow")], ["b", "c"]);
}

#[test]
fn one_aborted_move_sends_no_guest_to_an_avoided_host() {
    let (site, machine) = site();
    site.ok("guest create wide --host a --memory 32MiB --vcpus 8 --write-rate 0B/s");
    site.ok("guest create narrow --host a --memory 16MiB --vcpus 2 --write-rate 0B/s");
    site.ok("host set c --vcpus 2 --link 1Mbit");
    site.ok("drain a --avoid b --detach");
    begin_shutdown(&machine);
    let moves = || {
        let listed = site.json("migration list --guest narrow");
        listed["migrations"].as_array().unwrap().clone()
    };
    until("it moves", || !moves().is_empty());
    site.ok(&format!("migration cancel {}", moves()[0]["id"].as_str().unwrap()));
    until("it is tried again", || moves().len() > 1);
    assert!(moves().iter().all(|it| it["to"] == "c"), "{:?}", moves());
}

#[test]
fn a_drain_that_is_ordered_during_a_shutdown_does_not_hold_it_up() {
    let (site, machine) = site();
    site.ok("guest create resident --host a --memory 1MiB");
    site.ok("host cordon b");
    site.ok("host cordon c");
    begin_shutdown(&machine);
    until("it drains itself", || site.ok("host cordons a").contains("shutting down"));
    site.ok("drain a --avoid c --detach");
    site.ok("host uncordon c");
    until("it is empty", || site.json("guest show resident")["host"] == "c");
}

#[tokio::test]
async fn a_host_is_not_done_while_the_reboot_that_its_patch_has_scheduled_is_to_come() {
    let (site, machine) = site();
    let config = stillpoint_http::ClientConfig::load(&site.path("first/client.json")).unwrap();
    let api = stillpoint_http::Client::new(&config).unwrap();
    let id = site.ok("rollout start a --detach");
    let state = || site.json(&format!("rollout show {id}"))["hosts"][0]["state"].clone();
    until("it is ready", || state() == "ready");
    api.begin_patch(&id, "a", "patch").await.unwrap();

    let schedule = machine.file("run/systemd/shutdown/scheduled");
    fs::write(&schedule, "USEC=1800000000000000\nMODE=reboot\n").unwrap();
    site.ok(&format!("rollout finish {id} a --ok"));
    assert_eq!(state(), "patching");
    fs::remove_file(schedule).unwrap();
    until("it is done", || state() == "done");
}
