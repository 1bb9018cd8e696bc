//! The rotation of etcd's authority, on real members.

use std::collections::BTreeSet;
use std::fs;
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use stillpoint_etcd::connection::Route;
use stillpoint_etcd::proto::{Operation, Txn};
use stillpoint_protocol::EtcdStage;
use stillpoint_transport::pki::{Credentials, EtcdFolder};

use crate::isolation::until;
use crate::joining::{start_etcd, start_member};
use crate::keys::{CONTROLLER, two_hosts};
use crate::left_out::{SECOND, copy};
use crate::site::Site;

const MEMBERS: [u8; 3] = [31, 32, 33];

/// Its daemons are the members, two controllers and host a, which has the guest web. A rotation is
/// open, and `old` and `old-member` are folders from before it.
fn amid_a_rotation() -> Site {
    let mut site = Site::new();
    site.ok("init --address @1 --etcd @31,@32,@33 --dir first");
    site.ok("add controller --address @2 --dir first --out second");
    copy(&site, "second/controller", "old");
    start_etcd(&mut site);
    copy(&site, "31/etcd-member/etcd", "etcd");
    fs::create_dir(site.path("old-member")).unwrap();
    fs::rename(site.path("etcd"), site.path("old-member/etcd")).unwrap();
    site.start(CONTROLLER);
    site.start(SECOND);
    site.join_and_start("a", "@11");
    site.calling("2:7400", || _ = site.ok("guest create web --memory 1MiB --request-id web"));
    site.ok("keys rotate");
    site
}

impl Site {
    /// Whether that port takes the key in that folder. The caller need not trust the member.
    fn admits_at(&self, member: u8, port: u16, identity: &str) -> bool {
        let mut curl = Command::new("curl");
        curl.current_dir(self.path(identity).join(stillpoint_etcd::TLS_FOLDER));
        curl.args("-skf --http1.1 -m 10 --noproxy * --cert cert.pem --key key.pem".split(' '));
        let url = format!("https://{}.{member}:{port}/version", self.network);
        curl.arg(url).output().unwrap().status.success()
    }

    fn admits(&self, member: u8, identity: &str) -> bool {
        self.admits_at(member, 2379, identity)
    }

    #[track_caller]
    fn assert_only_new_folders_open_etcd(&self) {
        for member in MEMBERS {
            assert!(!self.admits(member, "old"), "etcd takes its key");
            assert!(!self.admits_at(member, 2380, "old-member"), "etcd takes an old member's key");
            assert!(self.admits_at(member, 2380, "31/etcd-member"));
            assert!(self.admits(member, "first/controller"));
        }
        let keys = self.json("keys show");
        assert!(keys["state"] == "settled" && keys["has_old_etcd_authority"] == false, "{keys}");
        for (controller, guest) in [("1:7400", "one"), ("2:7400", "two")] {
            let create = format!("guest create {guest} --memory 1MiB --request-id {guest}");
            self.calling(controller, || _ = self.ok(&create));
        }
    }

    fn stage_of(&self, member: u8) -> EtcdStage {
        let folder = EtcdFolder::of(&self.path(&format!("{member}/etcd-member")));
        // Its files may change between two reads.
        (0..3).find_map(|_| folder.keys().ok()).unwrap().stage()
    }

    fn listens(&self, member: u8) -> bool {
        TcpStream::connect(format!("{}.{member}:2379", self.network)).is_ok()
    }

    /// It changes when etcd has lost its majority, or a controller all its connections.
    fn incarnation(&self) -> Vec<u8> {
        let identity = self.path("first/controller");
        let cluster = Credentials::load(&identity).unwrap().cluster_id();
        let get = Operation::get(format!("stillpoint/{cluster}/incarnation").into());
        let route = Route::new(&format!("https://{}.31:2379", self.network), &identity, None);
        let read = async { route.unwrap().connect().await.unwrap().call(Txn::of(vec![get])).await };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(read).unwrap().found().next().flatten().unwrap().value
    }

    fn begin_to_finish(&self) -> Child {
        self.command("keys finish").stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
    }

    /// In one try, since a repeat could hide a failure.
    #[track_caller]
    fn finish(&self, flags: &str) -> String {
        let output = self.output(format!("keys finish {flags}").trim());
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }
}

#[test]
fn a_rotation_shuts_an_old_controllers_folder_out_of_etcd_and_keeps_the_ledger_up() {
    let site = amid_a_rotation();
    assert!(site.admits(31, "old") && site.admits_at(32, 2380, "old-member"));
    let (incarnation, is_over) = (site.incarnation(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        let watch = scope.spawn(|| {
            let mut restarted = BTreeSet::new();
            while !is_over.load(SeqCst) {
                let down = Vec::from_iter(MEMBERS.into_iter().filter(|it| !site.listens(*it)));
                assert!(down.len() < 2, "{down:?} are down together");
                restarted.extend(down);
                std::thread::sleep(Duration::from_millis(10));
            }
            restarted
        });
        let pauses = scope.spawn(|| {
            let mut refusals = Vec::new();
            while !is_over.load(SeqCst) {
                let output = site.output("guest pause web --ttl 100ms");
                refusals.extend((!output.status.success()).then_some(output));
            }
            refusals
        });
        let finished = site.output("keys finish");
        is_over.store(true, SeqCst);
        assert!(finished.status.success(), "{finished:?}");
        assert_eq!(watch.join().unwrap(), MEMBERS.into());
        assert_eq!(pauses.join().unwrap(), []);
    });
    assert_eq!(site.incarnation(), incarnation);
    site.assert_only_new_folders_open_etcd();
}

#[test]
fn a_member_that_is_replaced_after_a_rotation_joins_and_follows_the_next() {
    let mut site = amid_a_rotation();
    site.finish("");
    site.stop(0);
    fs::remove_dir_all(site.path("31")).unwrap();
    site.ok("add etcd-member --address @31,127.0.0.1 --dir second --out 31");
    start_member(&mut site, 31);
    fs::remove_dir_all(site.path("old")).unwrap();
    copy(&site, "second/controller", "old");
    site.ok("keys rotate");
    site.ok("keys finish");
    site.assert_only_new_folders_open_etcd();
}

#[test]
fn a_member_that_is_down_is_named_and_nothing_changes_unless_etcd_is_left_out() {
    let mut site = amid_a_rotation();
    let before = MEMBERS.map(|member| site.stage_of(member));
    site.stop(1);
    site.ok("guest create after-the-election --memory 1MiB --request-id after-the-election");
    site.refused("keys finish", 3, "etcd-1: it is down");
    assert_eq!(site.json("keys show")["state"], "overlapping");

    let said = site.finish("--keep-etcd-authority");
    assert!(said.contains("can still read and write etcd"), "{said}");
    assert_eq!(MEMBERS.map(|member| site.stage_of(member)), before);
    assert!(site.admits(31, "old"));

    start_member(&mut site, 32);
    site.finish("");
    site.assert_only_new_folders_open_etcd();
}

/// Like that of release 0.5.1, a frozen supervisor takes no order while its etcd serves.
#[test]
fn a_member_that_serves_and_cannot_follow_is_named_before_anything_changes() {
    let site = amid_a_rotation();
    let before = MEMBERS.map(|member| site.stage_of(member));
    kill_process(Pid::from_raw(site.pid_of(2) as i32).unwrap(), Signal::STOP).unwrap();
    site.refused("keys finish", 3, "etcd-2: it is down, or runs release 0.5.1");
    assert!(site.admits(33, "first/controller"));
    assert_eq!(MEMBERS.map(|member| site.stage_of(member)), before);
    assert_eq!(site.json("keys show")["state"], "overlapping");
}

#[test]
fn no_member_restarts_once_another_has_died_in_the_middle() {
    let mut site = amid_a_rotation();
    let (incarnation, finish) = (site.incarnation(), site.begin_to_finish());
    until("a member restarts", || MEMBERS.iter().any(|it| !site.listens(*it)));
    let first = MEMBERS.iter().position(|it| !site.listens(*it)).unwrap_or(0);
    site.stop(first);
    let others = Vec::from_iter(MEMBERS.into_iter().filter(|it| *it != MEMBERS[first]));
    for _ in 0..500 {
        assert!(others.iter().all(|it| site.listens(*it)), "a second member is down");
        std::thread::sleep(Duration::from_millis(20));
    }
    site.ok("guest create meanwhile --memory 1MiB --request-id meanwhile");
    start_member(&mut site, MEMBERS[first]);
    let finished = finish.wait_with_output().unwrap();
    assert!(finished.status.success(), "{finished:?}");
    assert_eq!(site.incarnation(), incarnation);
    site.assert_only_new_folders_open_etcd();
}

#[test]
fn a_kill_of_every_daemon_in_each_step_shuts_nobody_out_and_another_controller_goes_on() {
    let mut site = amid_a_rotation();
    let steps: [fn(&EtcdStage) -> bool; 3] =
        [|it| it.authorities.len() > 1, |it| it.signs > 0, |it| !it.authorities.contains(&0)];
    for (step, is_taken) in steps.into_iter().enumerate() {
        site.edit_client("api", vec![format!("https://{}.{}:7400", site.network, step % 2 + 1)]);
        let mut finish = site.begin_to_finish();
        until("a member has taken the step", || {
            assert!(finish.try_wait().unwrap().is_none(), "it ended before step {step}");
            MEMBERS.iter().any(|member| is_taken(&site.stage_of(*member)))
        });
        site.stop_daemons();
        assert!(!finish.wait().unwrap().success());

        MEMBERS.into_iter().for_each(|member| start_member(&mut site, member));
        for daemon in [CONTROLLER, SECOND, "host --config a/host.toml"] {
            site.start(daemon);
        }
        for controller in ["1:7400", "2:7400"] {
            let name = format!("g{step}-{}", &controller[..1]);
            let create = format!("guest create {name} --memory 1MiB --request-id {name}");
            site.calling(controller, || _ = site.ok(&create));
        }
        assert_eq!(site.json("keys show")["state"], "finishing");
    }
    site.finish("");
    site.assert_only_new_folders_open_etcd();
}

#[test]
fn no_member_restarts_while_the_host_of_another_may_reboot() {
    let mut site = amid_a_rotation();
    site.join_and_start("h31", "@31");
    site.ok("drain h31");
    site.refused("keys finish", 3, "etcd-0 is on h31, which was called safe to reboot");
    site.ok("host uncordon h31");
    site.finish("");
    site.assert_only_new_folders_open_etcd();
}

/// The manual's way out, if only a backup from before the rotation is left.
#[test]
fn a_controller_that_is_restored_from_before_it_gets_the_ledger_back_with_new_files_for_members() {
    let mut site = amid_a_rotation();
    site.finish("");
    site.stop_daemons();
    fs::remove_dir_all(site.path("second/controller")).unwrap();
    copy(&site, "old", "second/controller");
    for member in MEMBERS {
        site.ok(&format!("add etcd-member --address @{member},127.0.0.1 --dir second --out new"));
        let own = site.path(&format!("{member}/etcd-member/etcd"));
        fs::remove_dir_all(&own).unwrap();
        fs::rename(site.path("new/etcd-member/etcd"), own).unwrap();
        fs::remove_dir_all(site.path("new")).unwrap();
        start_member(&mut site, member);
    }
    site.start(SECOND);
    fs::copy(site.path("old/ca.pem"), site.path("first/ca.pem")).unwrap();
    site.edit_client("api", vec![format!("https://{}.2:7400", site.network)]);
    until("it has read of the drop", || site.path("second/controller/revoked").exists());
    until("it lists the guest", || {
        let token = site.ok("token sign me --scope admin --identity second/controller");
        site.call(&token.into(), "2:7400/v1/guests", None).1.contains(r#""name":"web""#)
    });
}

#[test]
fn a_lone_member_keeps_its_authority_and_finish_says_so() {
    let mut site = Site::new();
    site.ok("init --address @1 --etcd @31 --dir first");
    site.ok("add etcd-member --address @31,127.0.0.1 --dir first --out 31");
    start_member(&mut site, 31);
    site.start(CONTROLLER);
    site.join_and_start("a", "@11");
    let before = site.stage_of(31);
    site.ok("keys rotate");
    let said = site.finish("");
    assert!(said.contains("can still read and write etcd"), "{said}");
    assert_eq!(site.stage_of(31), before);
}

#[test]
fn an_embedded_ledgers_old_folder_opens_no_later_etcd() {
    let site = two_hosts();
    let authority = || fs::read_to_string(site.path("first/controller/etcd/ca.pem")).unwrap();
    let old = authority();
    site.ok("keys rotate");
    let finished = site.output("keys finish");
    let said = String::from_utf8_lossy(&finished.stderr);
    assert!(finished.status.success() && said.contains("can still sign the records"), "{said}");
    assert!(!authority().contains(old.trim()));
}
