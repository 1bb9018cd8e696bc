//! A QEMU that cannot start a thread aborts, so its host gives those threads to nobody else.

use std::fs;
use std::path::Path;

use stillpoint_lab::TestGuest;

use crate::real_limits::site;

#[test]
fn no_arrival_start_backup_or_move_takes_the_threads_that_a_vm_may_need() {
    if let Err(cause) = TestGuest::find(Path::new(env!("CARGO_BIN_EXE_stillpoint"))) {
        return stillpoint_qemu::probe::leave_out("a VM's threads", &cause);
    }
    let folder = tempfile::tempdir().unwrap();
    let flags = format!("--vm-folder {}", folder.path().display());
    let (mut site, machine) = site(1 << 20, &flags);
    site.stop(1);
    site.start(&format!("host --config b/host.toml {flags}"));
    site.run("host list --host b --json", |it| it.contains(folder.path().to_str().unwrap()));
    let leave = |threads: u32| {
        fs::write(machine.file("sys/fs/cgroup/pids.max"), threads.to_string()).unwrap();
    };
    let disk = folder.path().join("disk");
    fs::write(&disk, [0; 4096]).unwrap();
    let create = "guest create vm --host a --machine qemu --vcpus 1 --memory 16MiB --disk";
    let create = format!("{create} {}", disk.display());

    leave(64);
    site.refused(&create, 3, "threads");
    leave(128);
    site.ok(&create);
    leave(64);
    site.refused("guest create beside --host a --memory 1MiB", 3, "threads");
    site.refused("backup take vm backups", 3, "threads");
    site.ok("guest shutdown vm --force --timeout 0s");
    site.refused("guest start vm", 3, "threads");
    leave(128);
    site.ok("guest start vm");
    site.ok("backup take vm backups");
    leave(8);
    site.refused("migrate vm --to b --max-blackout 20s --deadline 3s", 1, "threads");
    // As release 0.5.0 leaves a full host.
    leave(32);
    site.ok("migrate vm --to b --max-blackout 20s");
}
