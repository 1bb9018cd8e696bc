//! A daemon that starts finds every guest, or refuses to start.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, WaitOptions, kill_process_group, waitpgid};
use serde_json::Value;
use stillpoint_transport::pki::{
    CA_FILE, CA_KEY_FILE, CLUSTER_ID_FILE, cluster_id_in, fingerprint,
};

use crate::site::Site;

const PROGRAM: &str = env!("CARGO_BIN_EXE_stillpoint");
const HOST: &str = "host --config a/host.toml";
const GUESTS: [&str; 2] = ["db", "web"];
const NOBODY: u32 = 65534;

/// How many sites try failures side by side, and the variable that tells each which are its own.
const SHARES: usize = 8;
const SHARE: &str = "SHARE_OF_FAILURES";
const COUNTS: &str = "served and refused: ";

/// A controller, and a host that has not started.
fn joined_site() -> Site {
    let mut site = Site::new();
    site.ok("init --address @1 --dir first");
    site.start("controller --config first/controller.toml");
    let invitation = site.ok("invite a --address @2");
    site.ok(&format!("join {invitation} --dir a --memory 1GiB"));
    site
}

/// Creates the guests, and cordons their host so that only they keep it from being safe to reboot.
fn load(site: &Site) -> [Value; 2] {
    for guest in GUESTS {
        site.ok(&format!("guest create {guest} --memory 1MiB --write-rate 0B/s"));
    }
    site.ok("host cordon a");
    GUESTS.map(|guest| site.json(&format!("guest show {guest}"))["pid"].clone())
}

fn shows(site: &Site, pids: &[Value; 2]) -> bool {
    GUESTS.iter().zip(pids).all(|(guest, pid)| {
        let shown = site.output(&format!("guest show {guest} --json")).stdout;
        serde_json::from_slice(&shown).is_ok_and(|shown: Value| shown["pid"] == *pid)
    })
}

#[track_caller]
fn assert_nothing_is_given_up(site: &Site, after: &str) {
    let (guests, hosts) = (site.json("guest list"), site.json("host list"));
    let guests = guests["guests"].as_array().unwrap();
    assert!(guests.len() == 2 && guests.iter().all(|it| it["lost"] != true), "{after}: {guests:?}");
    assert_eq!(hosts["hosts"][0]["safe_to_reboot"], false, "{after}");
}

/// A process and its children, but for guests, which have groups of their own.
struct Group(Child);

impl Group {
    fn spawn(command: &mut Command) -> Self {
        Self(command.process_group(0).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    }

    /// Waits until this daemon serves the guests, or has ended. Says whether it serves them.
    fn serves(&mut self, site: &Site, pids: &[Value; 2], after: &str) -> bool {
        let began = Instant::now();
        while self.0.try_wait().unwrap().is_none() {
            std::thread::sleep(Duration::from_millis(20));
            if shows(site, pids) {
                return true;
            }
            assert_nothing_is_given_up(site, after);
            assert!(
                began.elapsed() < Duration::from_secs(40),
                "{after}: it neither serves nor ends"
            );
        }
        false
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        let group = Pid::from_child(&self.0);
        let _ = kill_process_group(group, Signal::KILL);
        let _ = self.0.wait();
        // A daemon that outlives its strace keeps its lock, and the next would refuse to start.
        while waitpgid(group, WaitOptions::empty()).is_ok() {}
    }
}

/// Runs a test again for one share of its cases, where `/proc` lists only its own processes.
/// Returns the two counts that it prints.
fn run_alone(test: &str, share: usize) -> (usize, usize) {
    let mut again = Command::new("unshare");
    again.args(["--map-root-user", "--pid", "--kill-child", "--mount-proc"]);
    again.arg(std::env::current_exe().unwrap()).args(["--exact", test, "--nocapture"]);
    let output = again.env(SHARE, share.to_string()).stderr(Stdio::inherit()).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(report.contains("ok. 1 passed"), "{report}");
    let (_, counts) = report.lines().find_map(|line| line.split_once(COUNTS)).unwrap();
    serde_json::from_str(counts).unwrap()
}

/// Waits have no number that repeats, and the others never fail.
const SPARED: [&str; 9] = [
    "futex",
    "epoll_wait",
    "epoll_pwait",
    "clock_nanosleep",
    "exit",
    "getpid",
    "gettid",
    "geteuid",
    "rt_sigreturn",
];

/// How often each system call is made until the daemon has started. strace counts in each thread.
fn count_calls(trace: &str) -> BTreeMap<&str, usize> {
    let (mut of_threads, mut most) = (BTreeMap::new(), BTreeMap::new());
    let end = trace.rfind("STLPGEST").expect("the daemon greets its guests");
    for line in trace[..end].lines().skip(1) {
        let Some((thread, rest)) = line.split_once(' ') else { continue };
        let Some((call, _)) = rest.trim_start().split_once('(') else { continue };
        if !call.starts_with(['<', '-', '+']) && !SPARED.contains(&call) {
            let count =
                of_threads.entry((thread, call)).and_modify(|count| *count += 1).or_insert(1);
            most.entry(call).and_modify(|most| *most = (*count).max(*most)).or_insert(*count);
        }
    }
    most
}

#[test]
fn no_failed_system_call_makes_a_daemon_overlook_a_guest() {
    if let Ok(share) = std::env::var(SHARE) {
        return println!("{COUNTS}{:?}", fail_each_call(share.parse().unwrap()));
    }
    let test = "adoption::no_failed_system_call_makes_a_daemon_overlook_a_guest";
    let (served, refused) = std::thread::scope(|scope| {
        let runs = Vec::from_iter((0..SHARES).map(|it| scope.spawn(move || run_alone(test, it))));
        let counts = runs.into_iter().map(|run| run.join().unwrap());
        counts.fold((0, 0), |sum, counts| (sum.0 + counts.0, sum.1 + counts.1))
    });
    eprintln!("the daemon served after {served} failures, and refused to start after {refused}");
    assert!(served > 20 && refused > 20);
}

/// Returns how often the daemon served, and how often it refused to start.
fn fail_each_call(share: usize) -> [usize; 2] {
    let mut site = joined_site();
    site.start(HOST);
    let pids = load(&site);
    site.stop(1);
    let traced = |flags: &[String]| {
        let mut strace = Command::new("strace");
        strace.args(["-f", "-o", "trace"]).args(flags).arg(PROGRAM).args(HOST.split(' '));
        Group::spawn(strace.env_remove("LD_LIBRARY_PATH").current_dir(site.path("")))
    };
    assert!(traced(&[]).serves(&site, &pids, "no failure"));
    let trace = fs::read_to_string(site.path("trace")).unwrap();

    let (mut served, mut refused) = (0, 0);
    for (call, count) in count_calls(&trace) {
        for number in (1..=count).filter(|number| (number + call.len()) % SHARES == share) {
            let failure = format!("--inject={call}:error=EIO:when={number}");
            let mut daemon = traced(&[format!("--trace={call}"), failure.clone()]);
            *if daemon.serves(&site, &pids, &failure) { &mut served } else { &mut refused } += 1;
            assert_nothing_is_given_up(&site, &failure);
        }
    }
    assert!(traced(&[]).serves(&site, &pids, "all failures"));
    [served, refused]
}

#[test]
fn a_reissued_certificate_orphans_no_guest() {
    let mut site = joined_site();
    site.stop_daemons();
    let folders = ["first/controller", "a/host"].map(|folder| site.path(folder));
    let id = cluster_id_in(&folders[0]).unwrap();
    // As release 0.2 left them.
    folders.iter().for_each(|folder| fs::remove_file(folder.join(CLUSTER_ID_FILE)).unwrap());
    site.start("controller --config first/controller.toml");
    site.start(HOST);
    let pids = load(&site);
    site.stop_daemons();

    let key = fs::read_to_string(folders[0].join(CA_KEY_FILE)).unwrap();
    let key = rcgen::KeyPair::from_pem(&key).unwrap();
    let mut params = rcgen::CertificateParams::default();
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Constrained(0));
    let name = format!("Stillpoint authority {}", &fingerprint(key.public_key_raw())[..16]);
    params.distinguished_name.push(rcgen::DnType::CommonName, name);
    let reissued = params.self_signed(&key).unwrap().pem();
    for folder in folders.iter().chain([&site.path("first")]) {
        fs::write(folder.join(CA_FILE), &reissued).unwrap();
    }

    site.start("controller --config first/controller.toml");
    let mut daemon = Group::spawn(&mut site.command(HOST));
    assert!(daemon.serves(&site, &pids, "the reissue"));
    site.join_and_start("b", "@3");
    assert_eq!(cluster_id_in(&site.path("b/host")).unwrap(), id);
}

#[test]
fn a_daemon_refuses_another_users_folder_and_guests_but_not_a_forgery() {
    let mut site = joined_site();
    if !rustix::process::geteuid().is_root() {
        // Only root can act as a second user, but anybody can name a folder of root's.
        return site.refused(&format!("{HOST} --data-dir /"), 2, "belongs to user root");
    }
    let give = |folder: &str, user: u32| {
        let mut chown = Command::new("chown");
        assert!(
            chown
                .args(["-R", &user.to_string()])
                .arg(site.path(folder))
                .status()
                .unwrap()
                .success()
        );
    };
    // The build's folder may be closed to other users.
    fs::copy(PROGRAM, site.path("stillpoint")).unwrap();
    fs::set_permissions(site.path(""), fs::Permissions::from_mode(0o755)).unwrap();
    let daemon_as = |user: u32| {
        let mut daemon = Command::new("./stillpoint");
        daemon.args(HOST.split(' '));
        Group::spawn(daemon.current_dir(site.path("")).uid(user).gid(user))
    };
    give("a", NOBODY);
    let daemon = daemon_as(NOBODY);
    let pids = load(&site);
    let _guests =
        pids.clone().map(|pid| Guest(Pid::from_raw(pid.as_i64().unwrap() as i32).unwrap()));
    let descriptors = fs::read_dir(format!("/proc/{}/fd", daemon.0.id())).unwrap();
    let mut open = descriptors.filter_map(|descriptor| fs::read_link(descriptor.ok()?.path()).ok());
    let runtime_folder = open.find(|path| path.starts_with("/dev/shm") && path.is_dir()).unwrap();
    drop(daemon);

    site.refused(HOST, 2, "host-data belongs to user nobody");
    site.refused(&format!("{HOST} --data-dir empty"), 2, "runs as user nobody");
    give("a", 0);
    site.refused(HOST, 2, "runs as user nobody");
    assert_nothing_is_given_up(&site, "the refusals");
    give("a", NOBODY);
    assert!(daemon_as(NOBODY).serves(&site, &pids, "the right user is back"));

    // To a host whose files were never theirs, these guests and their folder in memory are forged.
    fs::remove_dir_all(site.path("a/host-data")).unwrap();
    give("a", 0);
    site.start(HOST);
    site.ok("host uncordon a");
    site.ok("guest create own --memory 1MiB");
    fs::remove_dir_all(runtime_folder).unwrap();
}

/// Another user's, which the site would not end.
struct Guest(Pid);

impl Drop for Guest {
    fn drop(&mut self) {
        let _ = rustix::process::kill_process(self.0, Signal::KILL);
    }
}
