//! Starts QEMU so that a guest which takes it over reaches neither the host's key nor another guest.
//!
//! It runs as the daemon's user, but without capabilities, in a Landlock domain of its own, and
//! unable to make a socket.

use std::fs::File;
use std::io::{self, Error};
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use landlock::{
    ABI, Access as _, AccessFs, CompatLevel, Compatible, PathBeneath, Ruleset, RulesetAttr,
    RulesetCreated, RulesetCreatedAttr, RulesetError, Scope, path_beneath_rules,
};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

use super::trap;
use crate::files::Access;

/// The first that keeps signals within a domain.
const LANDLOCK: ABI = ABI::V6;
const SANDBOX: &str = "on,obsolete=deny,elevateprivileges=deny,spawn=deny,resourcecontrol=deny";
const READABLE: &[&str] = &[
    "/etc/ld.so.cache",
    "/lib",
    "/lib64",
    "/usr/lib",
    "/usr/lib64",
    "/usr/share",
    "/dev/urandom",
    "/sys/devices/system/cpu",
    "/sys/kernel/mm/transparent_hugepage",
];
const LOADER: &str = "/lib64/ld-linux-x86-64.so.2";
const WRITABLE: &[&str] = &["/dev/null", "/dev/kvm"];

/// What Landlock leaves open. It sees to signals, and to all calls that need the right to trace.
const FORBIDDEN_CALLS: &[i64] = &[
    // Sockets. The trap sees to `socket`.
    libc::SYS_socketpair,
    libc::SYS_io_uring_setup,
    // Like that, it would let a disk write to memory with no thread in a call. See `pins`.
    libc::SYS_io_setup,
    // These take a pid, and ask only for the same user. So does `prlimit64`.
    libc::SYS_setpriority,
    libc::SYS_ioprio_set,
    libc::SYS_sched_setaffinity,
    libc::SYS_sched_setattr,
    libc::SYS_sched_setparam,
    libc::SYS_sched_setscheduler,
    libc::SYS_setpgid,
    // What a user's processes share outside the file system.
    libc::SYS_shmget,
    libc::SYS_shmat,
    libc::SYS_shmctl,
    libc::SYS_semget,
    libc::SYS_semop,
    libc::SYS_semtimedop,
    libc::SYS_semctl,
    libc::SYS_msgget,
    libc::SYS_msgsnd,
    libc::SYS_msgrcv,
    libc::SYS_msgctl,
    libc::SYS_mq_open,
    libc::SYS_mq_unlink,
    libc::SYS_add_key,
    libc::SYS_request_key,
    libc::SYS_keyctl,
    // Files' attributes. A changed time would make another VM's image a new edition.
    libc::SYS_utime,
    libc::SYS_utimes,
    libc::SYS_futimesat,
    libc::SYS_utimensat,
    libc::SYS_removexattr,
    libc::SYS_lremovexattr,
    libc::SYS_fremovexattr,
    SYS_REMOVEXATTRAT,
    SYS_FILE_SETATTR,
    libc::SYS_chmod,
    libc::SYS_fchmod,
    libc::SYS_fchmodat,
    libc::SYS_fchmodat2,
    libc::SYS_chown,
    libc::SYS_fchown,
    libc::SYS_lchown,
    libc::SYS_fchownat,
    libc::SYS_setxattr,
    libc::SYS_lsetxattr,
    libc::SYS_fsetxattr,
    SYS_SETXATTRAT,
];
const SYS_SETXATTRAT: i64 = 463;
const SYS_REMOVEXATTRAT: i64 = 466;
const SYS_FILE_SETATTR: i64 = 469;
/// The families of `ioctl` that reach past a block device's blocks: those of ATA, RAID, SCSI (two),
/// loop devices, NVMe, reservations, NBD and the device mapper.
const FORBIDDEN_CONTROLS: [u64; 9] = [0x03, 0x09, 0x22, 0x53, 0x4c, 0x4e, 0x70, 0xab, 0xfd];

/// Hosts tell Stillpoint's QEMUs from others by these, so they must be the same in every release.
pub const FIRST_ARGUMENTS: [&str; 6] =
    ["-nodefaults", "-no-user-config", "-display", "none", "-sandbox", SANDBOX];

/// It inherits `files` and `others` under their numbers, and may open `files` again. It enters a
/// [`trap`] by `entrance`.
pub fn qemu(
    program: &Path,
    files: &[(&File, Access)],
    others: Vec<RawFd>,
    entrance: Option<trap::Entrance>,
) -> io::Result<Command> {
    let mut command = confined(program, files, others, entrance)?;
    command.args(FIRST_ARGUMENTS);
    Ok(command)
}

#[allow(unsafe_code)]
fn confined(
    program: &Path,
    files: &[(&File, Access)],
    mut kept: Vec<RawFd>,
    entrance: Option<trap::Entrance>,
) -> io::Result<Command> {
    let mut domain = Some(domain(program, files).map_err(|cause| {
        Error::other(format!("QEMU can be confined only by Linux 6.12 with Landlock on: {cause}"))
    })?);
    let filter = filter().map_err(Error::other)?;
    kept.extend(files.iter().map(|(file, _)| file.as_raw_fd()));
    let enter = move || {
        for number in &kept {
            // SAFETY: the descriptor is only named in this one call, which fails if it is closed.
            fcntl_setfd(unsafe { BorrowedFd::borrow_raw(*number) }, FdFlags::empty())?;
        }
        let none = CapabilitySet::empty();
        let sets = CapabilitySets { effective: none, permitted: none, inheritable: none };
        set_capabilities(None, sets)?;
        // This also sets `no_new_privs`, so that root does not get its capabilities back.
        domain.take().and_then(|it| it.restrict_self().ok()).ok_or_else(Error::last_os_error)?;
        trap::enter(entrance.as_ref())?;
        seccompiler::apply_filter(&filter).map_err(|_| Error::last_os_error())
    };
    let mut command = Command::new(program);
    // SAFETY: `enter` makes only system calls, and does not allocate.
    unsafe { command.env_clear().pre_exec(enter) };
    Ok(command)
}

fn domain(program: &Path, files: &[(&File, Access)]) -> Result<RulesetCreated, RulesetError> {
    let write = AccessFs::ReadFile | AccessFs::WriteFile | AccessFs::Truncate;
    // A QEMU that was built by hand keeps its firmware and modules under its own prefix.
    let prefix = program.ancestors().nth(2).unwrap_or(Path::new("/usr"));
    let own = [program.to_owned(), prefix.join("share/qemu"), prefix.join("lib/qemu")];
    let mut domain = Ruleset::default()
        .set_compatibility(CompatLevel::HardRequirement)
        .handle_access(AccessFs::from_all(LANDLOCK))?
        .scope(Scope::from_all(LANDLOCK))?
        .create()?
        .add_rules(path_beneath_rules(READABLE, AccessFs::from_read(LANDLOCK)))?
        .add_rules(path_beneath_rules(own, AccessFs::from_read(LANDLOCK)))?
        .add_rules(path_beneath_rules(libraries_of(program), AccessFs::from_read(LANDLOCK)))?
        .add_rules(path_beneath_rules(WRITABLE, write | AccessFs::IoctlDev))?;
    for (file, access) in files {
        let allowed = if *access == Access::Write { write } else { AccessFs::ReadFile.into() };
        // A discard on a block device is an `ioctl`.
        domain = domain.add_rule(PathBeneath::new(file, allowed | AccessFs::IoctlDev))?;
    }
    Ok(domain)
}

/// The very files, since their folders may hold anything. The loader lists them and runs nothing. It
/// lists none if one is missing, which QEMU's own start then names.
fn libraries_of(program: &Path) -> Vec<PathBuf> {
    let listed = Command::new(LOADER).env_clear().arg("--list").arg(program).output();
    let lines = listed.map(|it| it.stdout).unwrap_or_default();
    let path = |line: &str| Some(line[line.find('/')?..].rsplit_once(" (0x")?.0.into());
    String::from_utf8_lossy(&lines).lines().filter_map(path).collect()
}

fn filter() -> Result<BpfProgram, seccompiler::BackendError> {
    let of_family = |family: &u64| {
        let is_of = SeccompCmpOp::MaskedEq(0xff00);
        SeccompRule::new(vec![SeccompCondition::new(
            1,
            SeccompCmpArgLen::Dword,
            is_of,
            family << 8,
        )?])
    };
    let controls = FORBIDDEN_CONTROLS.iter().map(of_family).collect::<Result<_, _>>()?;
    let calls = FORBIDDEN_CALLS.iter().map(|call| (*call, Vec::new()));
    let of_another = SeccompCondition::new(0, SeccompCmpArgLen::Dword, SeccompCmpOp::Ne, 0)?;
    let limits = vec![SeccompRule::new(vec![of_another])?];
    let calls = calls.chain([(libc::SYS_ioctl, controls), (libc::SYS_prlimit64, limits)]).collect();
    let refuse = SeccompAction::Errno(libc::EPERM as u32);
    let arch = std::env::consts::ARCH.try_into()?;
    SeccompFilter::new(calls, SeccompAction::Allow, refuse, arch)?.try_into()
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::net::TcpListener;
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn a_confined_program_reaches_its_own_files_and_nothing_else() {
        let folder = tempfile::tempdir().unwrap();
        let bash = Path::new("/bin/bash").canonicalize().unwrap();
        if let Err(cause) = domain(&bash, &[]) {
            return crate::needs::leave_out("QEMU's confinement", &cause);
        }
        for name in ["disk", "kernel", "key"] {
            fs::write(folder.path().join(name), "text\n").unwrap();
        }
        let open = |name| File::open(folder.path().join(name)).unwrap();
        let files = [(&open("disk"), Access::Write), (&open("kernel"), Access::Read)];
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let connect = format!(": </dev/tcp/127.0.0.1/{}", listener.local_addr().unwrap().port());
        let reopen = format!("echo >/proc/self/fd/{}", files[0].0.as_raw_fd());
        let works = |mut shell: Command, script: &str| {
            shell.args(["-c", script]).current_dir(&folder).output().unwrap().status.success()
        };
        for script in ["read <kernel", &reopen] {
            assert!(works(confined(&bash, &files, Vec::new(), None).unwrap(), script), "{script}");
        }
        let parent = ["kill -0 $PPID", ": </proc/$PPID/environ"];
        for script in ["read <key", "echo >kernel", "echo >new", &connect].iter().chain(&parent) {
            assert!(!works(confined(&bash, &files, Vec::new(), None).unwrap(), script), "{script}");
            let (ours, theirs) = UnixStream::pair().unwrap();
            let mut shell =
                confined(&bash, &files, Vec::new(), Some(trap::Entrance::new(theirs, None)))
                    .unwrap();
            let mut trapped = shell.args(["-c", script]).current_dir(&folder).spawn().unwrap();
            trap::Trap::receive(&ours, None).unwrap();
            assert!(!trapped.wait().unwrap().success(), "{script}");
            assert!(works(Command::new(&bash), script), "{script}");
        }
    }

    #[test]
    fn a_confined_program_changes_nothing_about_another_process_or_its_files() {
        let file = tempfile::NamedTempFile::new().unwrap();
        if let Err(cause) = domain(Path::new("/usr/bin/cat"), &[]) {
            return crate::needs::leave_out("QEMU's confinement", &cause);
        }
        // The kernel would protect one that has more capabilities than its attacker.
        let start = |name| confined(&Path::new("/usr/bin").join(name), &[], Vec::new(), None);
        let mut other = start("cat").unwrap().stdin(std::process::Stdio::piped()).spawn().unwrap();
        let lines = [
            "prlimit --cpu=1000 --pid PID",
            "renice -n 19 -p PID",
            "chrt --batch -p 0 PID",
            "taskset -p ffffffffffffffff PID",
            "ionice -c 3 -p PID",
            "touch -c FILE",
        ];
        let works = |mut command: Command, line: &str| {
            let line = line.replace("PID", &other.id().to_string());
            let line = line.replace("FILE", file.path().to_str().unwrap());
            command.args(line.split(' ').skip(1)).output().unwrap().status.success()
        };
        let allowed = Vec::from_iter(lines.into_iter().filter(|line| {
            let program = line.split(' ').next().unwrap();
            assert!(works(Command::new(program), line), "{line}");
            works(start(program).unwrap(), line)
        }));
        assert!(works(start("prlimit").unwrap(), "prlimit --cpu=1000"));
        other.wait().unwrap();
        assert!(allowed.is_empty(), "{allowed:?}");
    }
}
