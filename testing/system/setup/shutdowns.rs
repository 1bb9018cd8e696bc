//! A machine does not go down over its guests, whatever keeps them from being seen.

use std::fs;
use std::time::Duration;

use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType, connect, socket_with};
use rustix::process::{Pid, Signal, kill_process};
use stillpoint_supervisor::own_guests;
use stillpoint_transport::pki::cluster_id_in;

use crate::isolation::{Machine, until};
use crate::site::Site;

const WAIT: &str = "$program host --config a/host.toml --hold-up-shutdown";

/// Hides the processes that have a capability from one that has none.
const HIDDEN: &str = "mount -o remount,hidepid=ptraceable /proc; setpriv --bounding-set=-all";

/// Host a, with a guest, on a machine of its own, and the ordinary host b.
fn site(on_shutdown: &str) -> (Site, Machine) {
    let mut site = Site::with_controller();
    site.join("a", "a");
    let machine = Machine::boot(&site, "a");
    fs::create_dir(machine.file("run/stillpoint-shutdown")).unwrap();
    machine.start(&site, "a", 11, &format!("--memory 1GiB --on-shutdown {on_shutdown}"));
    site.wait_until_up_at("a", 11);
    site.join_and_start("b", "@21");
    site.ok("guest create web --host a --memory 1MiB");
    (site, machine)
}

fn shut_down(machine: &Machine, wait: &str) {
    fs::write(machine.file("run/stillpoint-shutdown/begun"), "").unwrap();
    machine.begin(wait);
    until("it waits or ends", || {
        machine.exit_code().is_some() || machine.log().contains("the shutdown waits")
    });
}

fn assert_waits_until_empty(site: &Site, machine: &Machine) {
    assert_eq!(machine.exit_code(), None, "the shutdown went on over a guest");
    site.ok("migrate web --to b");
    until("the shutdown goes on", || machine.exit_code() == Some(0));
}

#[test]
fn a_shutdown_waits_although_the_settings_and_the_key_cannot_be_read() {
    let (site, machine) = site("wait");
    fs::write(site.path("a/host.toml"), "lable = 1").unwrap();
    fs::rename(site.path("a/host"), site.path("a/moved")).unwrap();
    shut_down(&machine, WAIT);
    assert_waits_until_empty(&site, &machine);
}

#[test]
fn a_shutdown_waits_if_the_daemon_has_left_no_word() {
    let (site, machine) = site("proceed");
    fs::write(machine.file("run/stillpoint-shutdown/host.json"), "{").unwrap();
    shut_down(&machine, "$program host --hold-up-shutdown");
    assert_waits_until_empty(&site, &machine);
}

#[test]
fn a_shutdown_goes_on_if_the_running_daemon_was_told_so() {
    let (_site, machine) = site("proceed");
    shut_down(&machine, WAIT);
    assert_eq!(machine.exit_code(), Some(0));
}

#[test]
fn a_shutdown_waits_although_a_daemon_of_another_name_was_refused() {
    let (site, machine) = site("wait");
    machine.stop_daemon();
    site.join("c", "c");
    machine
        .begin("$program host --config c/host.toml --data-dir a/host-data --on-shutdown proceed");
    until("it is refused", || machine.exit_code() == Some(2));
    shut_down(&machine, WAIT);
    assert_eq!(machine.exit_code(), None, "the shutdown went on over a guest");
}

#[test]
fn a_shutdown_waits_for_guests_that_proc_hides() {
    let (site, machine) = site("wait");
    shut_down(&machine, &format!("{HIDDEN} {WAIT}"));
    assert_waits_until_empty(&site, &machine);
}

/// Each look leaves a connection in the queue of a frozen guest, until that takes no more.
#[test]
fn a_shutdown_waits_for_a_hidden_guest_that_takes_no_more_connections() {
    let (site, machine) = site("wait");
    shut_down(&machine, &format!("{HIDDEN} {WAIT}"));
    assert_waits_for(&machine, freeze_and_fill_queue(&site));
}

#[test]
fn a_shutdown_waits_for_a_hidden_guest_that_took_no_connections_before_it_began() {
    let (site, machine) = site("wait");
    let pid = freeze_and_fill_queue(&site);
    shut_down(&machine, &format!("{HIDDEN} {WAIT}"));
    assert_waits_for(&machine, pid);
}

fn freeze_and_fill_queue(site: &Site) -> Pid {
    let cluster = cluster_id_in(&site.path("a/host")).unwrap();
    let guest = own_guests(&cluster, Some("a")).unwrap().remove(0);
    let pid = Pid::from_raw(guest.pid as i32).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    let address = SocketAddrUnix::new_abstract_name(guest.badge.socket_name().as_bytes()).unwrap();
    let call = |_| {
        let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
        connect(socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?, &address)
    };
    assert_eq!((0..u32::MAX).try_for_each(call), Err(Errno::AGAIN));
    pid
}

fn assert_waits_for(machine: &Machine, pid: Pid) {
    // Nothing shows that it has looked again.
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(machine.exit_code(), None, "the shutdown went on over a guest");
    kill_process(pid, Signal::KILL).unwrap();
    until("the shutdown goes on", || machine.exit_code() == Some(0));
}

#[test]
fn a_daemon_does_not_start_while_proc_hides_a_guest() {
    let (site, machine) = site("wait");
    machine.stop_daemon();
    machine.begin(&format!("{HIDDEN} $program host --config a/host.toml --memory 1GiB"));
    until("the daemon has ended", || {
        assert_ne!(site.json("guest list")["guests"][0]["lost"], true, "a living guest is lost");
        machine.exit_code().is_some()
    });
    assert!(machine.log().contains("hidepid"), "{}", machine.log());

    machine.start(&site, "a", 11, "--memory 1GiB");
    site.ok("migrate web --to b");
}

/// systemd stops units in the reverse of their order.
#[test]
fn remote_storage_outlasts_the_wait() {
    let unit = include_str!("../../../packaging/systemd/stillpoint-shutdown.service");
    let mut after =
        unit.lines().filter_map(|it| it.strip_prefix("After=")).flat_map(|it| it.split(' '));
    assert!(after.any(|unit| unit == "remote-fs.target"));
}

/// systemd orders nothing through a unit that has stopped, as the daemon's may have.
#[test]
fn the_network_outlasts_the_wait() {
    let unit = include_str!("../../../packaging/systemd/stillpoint-shutdown.service");
    assert!(unit.contains("\nAfter=network.target network-online.target\n"));
}

/// Its own is 30 minutes, and a large host takes longer to empty.
#[test]
fn the_package_lifts_systemds_limit_on_a_shutdown() {
    let settings = include_str!("../../../packaging/systemd/no-shutdown-limit.conf");
    assert!(settings.contains("[Unit]\nJobTimeoutSec=infinity\n"));
    let build = include_str!("../../../packaging/build-deb");
    assert!(build.contains("in reboot poweroff ") && build.contains("no-shutdown-limit.conf"));
}

/// systemd restarts nothing during a shutdown, and no guest moves without a daemon.
#[test]
fn the_wait_starts_a_daemon_in_place_of_one_that_has_died() {
    let (site, machine) = site("drain");
    let unit = include_str!("../../../packaging/systemd/stillpoint-shutdown.service");
    let stop = unit.lines().rfind(|line| line.starts_with("ExecStop=")).unwrap();
    let script = stop.split('\'').nth(1).unwrap().replace("/usr/bin/stillpoint", "$program");
    let at = format!("{}.11", site.network);
    let addresses = format!("--listen {at}:7403 --advertise {at}:7403 --api-listen {at}:7402");
    let settings = format!("a/host.toml --memory 1GiB {addresses}");
    machine.stop_daemon();
    shut_down(&machine, &script.replace("/etc/stillpoint/host.toml", &settings));
    until("the shutdown goes on", || machine.exit_code() == Some(0));
    assert_eq!(site.json("guest show web")["host"], "b");
}
