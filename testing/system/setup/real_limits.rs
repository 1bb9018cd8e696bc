//! A host takes no guest that its machine cannot keep.

use std::fs;

use crate::isolation::{Machine, until};
use crate::site::Site;

const MIB: u64 = 1 << 20;

/// Host a on a machine of its own, and the ordinary hosts b and c.
pub fn site(limit_mib: u64, flags: &str) -> (Site, Machine) {
    let mut site = Site::with_controller();
    site.join("a", "a");
    let machine = Machine::boot(&site, "a");
    fs::write(machine.file("sys/fs/cgroup/memory.max"), (limit_mib * MIB).to_string()).unwrap();
    machine.start(&site, "a", 11, flags);
    site.wait_until_up_at("a", 11);
    site.join_and_start("b", "@21");
    site.join_and_start("c", "@22");
    (site, machine)
}

#[test]
fn a_host_offers_most_of_its_cgroup_and_takes_only_what_is_left_of_it() {
    let (site, machine) = site(1000, "");
    assert_eq!(site.host("a")["memory_bytes"], 900 * MIB);
    site.ok("guest create mover --host b --memory 64MiB");

    let use_up = |mib: u64| {
        fs::write(machine.file("sys/fs/cgroup/memory.current"), (mib * MIB).to_string()).unwrap()
    };
    use_up(930);
    site.refused("guest create new --host a --memory 64MiB", 3, "real memory");
    site.refused("migrate mover --to a", 1, "real memory");
    assert_eq!(site.json("guest show mover")["host"], "b");

    use_up(800);
    site.ok("migrate mover --to a");
}

#[test]
fn a_create_goes_on_to_a_host_that_really_has_the_memory() {
    let (site, _machine) = site(64, "--memory 1TiB");
    assert_ne!(site.json("guest create vm --memory 64MiB")["host"], "a");
}

#[test]
fn memory_that_an_accepted_copy_has_not_touched_is_not_given_twice() {
    let (site, _machine) = site(64, "--memory 1GiB --link 1Mbit");
    site.ok("guest create first --host b --memory 16MiB");
    site.ok("guest create second --host c --memory 16MiB");
    let id = site.json("migrate first --to a --detach")["id"].as_str().unwrap().to_owned();
    until("pages flow", || {
        site.json(&format!("migration show {id}"))["sent_bytes"].as_u64() > Some(0)
    });
    site.refused("migrate second --to a", 1, "real memory");
    site.refused("guest create third --host a --memory 16MiB", 3, "real memory");

    site.ok(&format!("migration cancel {id}"));
    site.ok("guest create third --host a --memory 16MiB");
}

#[test]
fn a_host_whose_shutdown_is_due_takes_no_guests_and_can_be_drained() {
    let (site, machine) = site(1 << 20, "--memory 1TiB");
    site.ok("guest create resident --host a --memory 1MiB");
    site.ok("guest create mover --host b --memory 1MiB");
    let schedule = machine.file("run/systemd/shutdown/scheduled");
    fs::write(&schedule, "USEC=1800000000000000\nWARN_WALL=1\nMODE=reboot\n").unwrap();

    // Before the next heartbeat, only the host itself knows.
    site.refused("guest create new --host a --memory 1MiB", 3, "a reboot is scheduled");
    until("a is flagged", || site.host("a")["problems"][0]["code"] == "shutdown_due");
    assert_eq!(site.host("a")["state"], "up");
    assert!(site.ok("host list").contains("shutdown_due"));
    site.refused("migrate mover --to a", 3, "a reboot is scheduled");

    // It has by far the most room, and is not even tried.
    assert_ne!(site.json("guest create new --memory 1MiB")["host"], "a");
    assert_eq!(site.json("migrate mover")["to"], "c");
    site.ok("drain c");
    assert_eq!(site.json("guest show mover")["host"], "b");
    assert_eq!(site.json("migration list --state aborted")["migrations"], serde_json::json!([]));
    site.ok("drain a");

    site.ok("host uncordon a");
    fs::remove_file(schedule).unwrap();
    site.ok("migrate mover --to a");
}

#[test]
fn a_copy_under_way_does_not_land_where_a_shutdown_has_become_due() {
    let (site, machine) = site(1024, "--link 8Mbit");
    site.ok("guest create mover --host b --memory 4MiB --write-rate 0B/s");
    let id = site.json("migrate mover --to a --detach")["id"].as_str().unwrap().to_owned();
    let show = || site.json(&format!("migration show {id}"));
    until("pages flow", || show()["sent_bytes"].as_u64() > Some(0));
    fs::write(machine.file("run/systemd/shutdown/scheduled"), "MODE=poweroff\n").unwrap();
    until("the move ends", || !show()["outcome"].is_null());
    assert!(show()["reason"].to_string().contains("poweroff is scheduled"), "{}", show());
    assert_eq!(site.json("guest show mover")["host"], "b");
}

#[test]
fn a_host_whose_machine_shuts_down_drains_itself_and_is_opened_when_it_is_back() {
    let (site, machine) = site(1024, "");
    site.ok("guest create resident --host a --memory 1MiB");
    let begun = machine.file("run/stillpoint-shutdown/begun");
    fs::create_dir(begun.parent().unwrap()).unwrap();
    fs::write(&begun, "").unwrap();
    until("it is empty", || site.host("a")["safe_to_reboot"] == true);
    assert_eq!(site.host("a")["cordons"][0]["owner"], "host:a");
    assert_ne!(site.json("guest show resident")["host"], "a");

    site.ok("host cordon a");
    let rebooted = Machine::boot(&site, "a");
    drop(machine);
    fs::remove_file(begun).unwrap();
    rebooted.start(&site, "a", 11, "");
    until("only the operator's cordon is left", || {
        let cordons = site.host("a")["cordons"].as_array().unwrap().clone();
        cordons.len() == 1 && cordons[0]["owner"] != "host:a"
    });
}

#[test]
fn a_host_keeps_back_threads_and_starts_with_none_to_spare() {
    let (site, machine) = site(1024, "");
    site.ok("guest create resident --host a --memory 1MiB");
    let leave = |threads: u32| {
        fs::write(machine.file("sys/fs/cgroup/pids.max"), threads.to_string()).unwrap();
    };
    leave(64);
    site.refused("guest create wide --host a --memory 1MiB --vcpus 32", 3, "threads");
    site.ok("guest create narrow --host a --memory 1MiB");

    leave(0);
    machine.stop_daemon();
    machine.start(&site, "a", 11, "");
    until("a is flagged", || site.host("a")["problems"][0]["code"] == "few_threads");
    site.ok("drain a");
}

/// The limit never shows a thread as taken, which is how it is until a guest has started its own.
#[test]
fn guests_that_arrive_together_leave_the_host_its_reserve_of_threads() {
    let (site, machine) = site(1 << 20, "--memory 1TiB");
    fs::write(machine.file("sys/fs/cgroup/pids.max"), "133").unwrap();
    // Guests then start only once the gate is open.
    machine.begin("cat $program >$root/real; chmod +x $root/real");
    let gate = machine.file("gate");
    let script = format!(
        "#!/bin/sh\n[ $1 != guest-process ] || until [ -e {gate:?} ]; do touch {gate:?}.reached; sleep 0.02; done\nexec {:?} \"$@\"\n",
        machine.file("real")
    );
    until("the program is copied", || machine.exit_code().is_some());
    fs::write(machine.file("gated"), script).unwrap();
    machine.begin("chmod +x $root/gated; mount --bind $root/gated $program");
    until("the program is gated", || machine.exit_code() == Some(0));

    let create = |name: &str| {
        site.command(&format!("guest create {name} --host a --memory 1MiB --vcpus 64"))
    };
    let mut first = create("first").spawn().unwrap();
    until("the first is starting", || machine.file("gate.reached").exists());
    let mut second = create("second").stderr(std::process::Stdio::piped()).spawn().unwrap();
    let began = std::time::Instant::now();
    until("the second is refused, or has had its time", || {
        second.try_wait().unwrap().is_some() || began.elapsed().as_secs() >= 5
    });
    fs::write(gate, "").unwrap();
    first.wait().unwrap();
    let refusal = second.wait_with_output().unwrap();
    assert!(
        String::from_utf8_lossy(&refusal.stderr).contains("threads"),
        "it was not refused: {refusal:?}"
    );
}

#[test]
fn a_snapshot_buffers_only_in_memory_that_no_guest_needs() {
    let (site, machine) = site(1000, "");
    site.ok("guest create large --host a --memory 256MiB --fill 1 --write-rate 0B/s");
    let peak_mib = || {
        machine.begin("grep VmHWM /proc/$daemon/status >$root/peak");
        until("the peak is read", || machine.exit_code().is_some());
        let line = fs::read_to_string(machine.file("peak")).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
    };
    let before = peak_mib();
    fs::write(machine.file("sys/fs/cgroup/memory.current"), (968 * MIB).to_string()).unwrap();
    site.ok("guest snapshot large --max-hold 5m");
    let taken = peak_mib() - before;
    assert!(taken < 32, "the daemon took {taken} MiB more, and 32 were left");
}

#[test]
fn memory_that_a_vm_and_its_qemu_have_yet_to_touch_is_not_given_twice() {
    if let Err(cause) = stillpoint_lab::TestGuest::find(env!("CARGO_BIN_EXE_stillpoint").as_ref()) {
        return stillpoint_qemu::probe::leave_out("a VM's real memory", &cause);
    }
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (disk, vms) = (folder.path().join("disk"), folder.path().display());
    fs::write(&disk, vec![0; MIB as usize]).unwrap();
    let flags = format!("--memory 1TiB --vm-folder {vms}");
    let (site, machine) = site(1000, &flags);
    let create = |name: &str, mib: u64| {
        let vm = format!("--machine qemu --vcpus 1 --disk read-only:{}", disk.display());
        format!("guest create {name} --host a --memory {mib}MiB {vm}")
    };
    site.refused(&create("without-its-qemu", 920), 3, "real memory");
    site.ok(&create("first", 512));
    site.refused(&create("second", 512), 3, "real memory");
    machine.stop_daemon();
    machine.start(&site, "a", 12, &flags);
    site.wait_until_up_at("a", 12);
    site.refused(&create("second", 512), 3, "real memory");
    site.ok(&create("small", 64));

    site.ok("guest delete first");
    site.ok(&create("second", 512));
}
