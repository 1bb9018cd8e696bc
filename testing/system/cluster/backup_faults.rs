//! A backup that succeeded is good, and one that cannot succeed costs its guest little.

use std::fs;
use std::os::unix::fs::{FileExt, FileTypeExt, symlink};
use std::path::Path;

use futures_util::TryStreamExt;
use stillpoint_machine::snapshot::{Header, Reader};

use crate::disks::{lab_with_a_guest, spoil};
use crate::harness::*;
use crate::recovery::{lose_in_a_move_after, recover};
use crate::snapshots::assert_whole;

fn under(request_id: &str) -> NewSnapshot {
    NewSnapshot { request_id: Some(request_id.into()), ..NewSnapshot::default() }
}

async fn lab_with_a_snapshot() -> (Lab, Snapshot) {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let snapshot = lab.api.take_snapshot("g", under("backup")).await.unwrap();
    (lab, snapshot)
}

async fn list(lab: &Lab) -> SnapshotList {
    lab.api.snapshots(Filter::default()).await.unwrap()
}

/// More than a daemon buffers, so that a stalled disk keeps it held.
async fn create_large(lab: &Lab) {
    let workload = Workload { fill: 0.001, working_set: 0.001, ..small("").workload };
    lab.create(NewGuest { memory: unit("1GiB"), workload, ..small("large") }).await;
}

async fn snapshot_hold(lab: &Lab, guest: &str) -> u64 {
    eventually("the snapshot holds the guest", async || {
        let holds = lab.show(guest).await.holds;
        holds.first().map(|hold| hold.epoch).ok_or_else(|| anyhow::anyhow!("it has no hold"))
    })
    .await
}

#[tokio::test]
async fn a_flipped_bit_anywhere_fails_the_fetch_and_the_restore() {
    let (lab, snapshot) = lab_with_a_snapshot().await;
    let whole = fs::read(&snapshot.path).unwrap();
    let (dir, id) = (scratch(), &snapshot.id);
    let in_vcpus = Header::length(&whole).unwrap() - 70;
    for at in [in_vcpus, whole.len() / 2, whole.len() - 1] {
        let mut flipped = whole.clone();
        flipped[at] ^= 2;
        fs::write(&snapshot.path, flipped).unwrap();
        let fetched =
            run(lab.command(&format!("snapshot fetch {id} -o file")).current_dir(&dir)).await;
        assert!(fetched.code != 0 && fetched.stderr.contains("damaged"), "{fetched:?}");
        assert_eq!(dir.path().read_dir().unwrap().count(), 0);
        let unchecked = async { lab.api.snapshot_file(id).await?.try_collect::<Vec<_>>().await };
        unchecked.await.map(drop).expect_err("a client that checks nothing must not get it all");
        lab.cli(&format!("snapshot restore {id} --name twin")).await.assert_fails(2, "damaged");
    }
    fs::write(&snapshot.path, "not even a header").unwrap();
    lab.api.delete_snapshot(id).await.unwrap();
}

/// Flips a bit of the page `bytes` behind the guest's back.
fn damage_memory(pid: u32, bytes: &[u8; 4096]) {
    let memory =
        fs::File::options().read(true).write(true).open(format!("/proc/{pid}/mem")).unwrap();
    let maps = fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
    let ranges = maps.lines().filter(|line| line.contains(" rw")).map(|line| {
        let mut ends = line.split(['-', ' ']).map(|hex| u64::from_str_radix(hex, 16).unwrap());
        ends.next().unwrap()..ends.next().unwrap()
    });
    let mut page = [0; 4096];
    for address in ranges.filter(|it| it.end - it.start >= 8 << 20).flat_map(|it| it.step_by(4096))
    {
        if memory.read_exact_at(&mut page, address).is_ok() && page == *bytes {
            return memory.write_all_at(&[bytes[0] ^ 1], address).unwrap();
        }
    }
    panic!("the page is not in the process");
}

/// Makes the paused guest `g`. Returns its process, a snapshot, and one of its pages.
async fn guest_to_damage(lab: &Lab) -> (u32, Snapshot, [u8; 4096]) {
    let guest = lab.create_in(GuestState::Paused, "g").await;
    let good = lab.api.take_snapshot("g", NewSnapshot::default()).await.unwrap();
    let mut page = [0; 4096];
    Reader::open(fs::File::open(&good.path).unwrap()).unwrap().next_page(&mut page).unwrap();
    (guest.pid.unwrap(), good, page)
}

#[tokio::test]
async fn a_last_copy_that_is_damaged_is_saved_as_it_is_and_never_started() {
    let lab = Lab::start().await;
    let (pid, _, mut page) = guest_to_damage(&lab).await;
    let saved = lose_in_a_move_after(&lab, || damage_memory(pid, &page)).await;
    let sound = page;
    Reader::open(fs::File::open(&saved.path).unwrap()).unwrap().next_page(&mut page).unwrap();
    assert_eq!((page[0], &page[1..]), (sound[0] ^ 1, &sound[1..]));
    let problem = refused(recover(&lab, Recover::default()).await, Code::Invalid);
    assert!(problem.detail.contains("damaged"), "{problem}");
    lab.api.snapshot(&saved.id).await.unwrap();
}

#[tokio::test]
async fn a_capture_of_damaged_memory_fails_and_leaves_no_file() {
    let lab = Lab::start().await;
    let (pid, good, page) = guest_to_damage(&lab).await;
    damage_memory(pid, &page);
    let problem = refused(lab.api.take_snapshot("g", NewSnapshot::default()).await, Code::Failed);
    assert!(problem.detail.contains("memory is damaged"), "{problem}");
    assert_eq!(list(&lab).await.items, [good]);
}

#[tokio::test]
async fn a_guest_from_a_file_of_version_1_keeps_its_checksum_through_moves_and_snapshots() {
    let lab = Lab::start().await;
    let old =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../machines/interface/tests/version-1.snapshot");
    fs::copy(old, lab.node(A).unwrap().data_dir.join(format!("{A}.old.2.snapshot"))).unwrap();
    lab.cli(&format!("snapshot fetch {A}.old.2 -o /dev/null")).await.done();
    lab.cli(&format!("snapshot restore {A}.old.2 --name g --state suspended")).await.done();
    assert_eq!(lab.show("g").await.steps, [257, 258]);
    lab.move_to("g", B).await;
    let again = lab.api.take_snapshot("g", NewSnapshot::default()).await.unwrap();
    lab.cli(&format!("snapshot restore {} --name h --state paused", again.id)).await.done();
    for guest in ["g", "h"] {
        assert_eq!(lab.checksum(guest).await, "4f440fd3d5ef6781");
    }
    lab.wake("g", lab.show("g").await.suspended_at.unwrap()).await;
    lab.move_to("g", C).await;
    lab.assert_at("g", C, GuestState::Running).await;
}

#[tokio::test]
async fn a_fetch_reaches_a_pipe_the_end_of_a_link_and_standard_output() {
    let (lab, snapshot) = lab_with_a_snapshot().await;
    let (whole, dir) = (fs::read(&snapshot.path).unwrap(), scratch());
    let at = |name: &str| dir.path().join(name);
    let fetch = async |name: &str| {
        let mut fetch = lab.command(&format!("snapshot fetch {} -o {name}", snapshot.id));
        let output = patiently("the fetch", fetch.current_dir(&dir).output()).await.unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    };
    for name in ["-", "/dev/stdout"] {
        assert!(fetch(name).await == whole, "{name}");
    }

    symlink("target", at("link")).unwrap();
    fetch("link").await;
    assert!(at("link").is_symlink() && fs::read(at("target")).unwrap() == whole);

    assert!(std::process::Command::new("mkfifo").arg(at("pipe")).status().unwrap().success());
    let (_, piped) = tokio::join!(fetch("pipe"), tokio::fs::read(at("pipe")));
    assert!(piped.unwrap() == whole && at("pipe").metadata().unwrap().file_type().is_fifo());
}

#[tokio::test]
async fn a_list_follows_the_folder_and_names_what_it_could_not_read() {
    let (lab, kept) = lab_with_a_snapshot().await;
    let gone = lab.api.take_snapshot("g", NewSnapshot::default()).await.unwrap();
    let aside = Path::new(&kept.path).with_extension("aside");
    fs::rename(&kept.path, &aside).unwrap();
    fs::create_dir(&kept.path).unwrap();
    lab.bounce(FaultKind::Kill, A).await;
    assert!(lab.api.snapshot(&kept.id).await.unwrap_err().retryable);
    let SnapshotList { items, unlisted, .. } = list(&lab).await;
    assert_eq!(items, std::slice::from_ref(&gone));
    assert!(matches!(&*unlisted, [it] if it.host == A && it.detail.contains(&kept.id)));

    fs::remove_dir(&kept.path).unwrap();
    fs::rename(&aside, &kept.path).unwrap();
    fs::remove_file(&gone.path).unwrap();
    assert_eq!(list(&lab).await, SnapshotList { items: vec![kept], ..SnapshotList::default() });

    let _dead = lab.fault(FaultKind::PowerOff, B).await;
    for _before_and_after_it_is_called_silent in 0..2 {
        let listed = lab.cli("snapshot list").await;
        assert!(listed.done().contains(A) && listed.stderr.contains(B), "{listed:?}");
        eventually("the host is silent", async || {
            anyhow::ensure!(lab.host(B).await.state == HostState::Silent);
            Ok(())
        })
        .await;
    }
}

#[tokio::test]
async fn pages_of_a_long_list_miss_nothing() {
    let (lab, snapshot) = lab_with_a_snapshot().await;
    for (host, number) in itertools::iproduct!([A, C], 0..1200) {
        let name = format!("{host}.copy.{number}.snapshot");
        fs::hard_link(&snapshot.path, lab.node(host).unwrap().data_dir.join(name)).unwrap();
    }
    let (mut paged, mut filter) = (Vec::new(), Filter { limit: Some(700), ..Filter::default() });
    while paged.is_empty() || filter.after.is_some() {
        let page = lab.api.snapshots(filter.clone()).await.unwrap();
        paged.extend(page.items);
        filter.after = page.next;
    }
    assert!(paged.len() == 2401 && paged == list(&lab).await.items);
}

#[tokio::test]
async fn a_repeat_tries_again_if_its_daemon_died_before_there_was_a_file() {
    for ends_on in [A, B] {
        let lab = lab_with_a_guest().await;
        let stalled = spoil(&lab, A, "stalled");
        let (direct, before) = (lab.host_client(A).unwrap(), lab.show("g").await.epoch);
        let first = tokio::spawn(async move { direct.take_snapshot("g", under("backup")).await });
        eventually("the capture has begun", async || {
            anyhow::ensure!(lab.show("g").await.epoch > before);
            Ok(())
        })
        .await;
        first.abort();
        let outage = lab.fault(FaultKind::Kill, A).await;
        drop(stalled);
        lab.recover(outage).await;
        lab.assert_runs("g").await;
        if ends_on == B {
            lab.move_to("g", B).await;
        }

        let taken = lab.api.take_snapshot("g", under("backup")).await.unwrap();
        assert_whole(&taken);
        assert_eq!(lab.api.take_snapshot("g", under("backup")).await.unwrap(), taken);
        assert_eq!((&*taken.host, list(&lab).await.items.len()), (ends_on, 1));
        lab.api.delete_snapshot(&taken.id).await.unwrap();
        refused(lab.api.take_snapshot("g", under("backup")).await, Code::TooLate);
    }
}

#[tokio::test]
async fn the_host_that_has_the_file_answers_a_repeat_after_the_guest_has_left() {
    let (lab, snapshot) = lab_with_a_snapshot().await;
    lab.move_to("g", B).await;
    let direct = lab.host_client(A).unwrap();
    for guest in ["g", &snapshot.guest_id] {
        assert_eq!(direct.take_snapshot(guest, under("backup")).await.unwrap(), snapshot);
        refused(direct.take_snapshot(guest, under("another")).await, Code::NotHere);
    }
}

#[tokio::test]
async fn a_slow_disk_holds_a_guest_no_longer_than_the_caller_allows() {
    let lab = lab_with_a_guest().await;
    create_large(&lab).await;
    let _stalled = spoil(&lab, A, "stalled");
    let snapshot = "guest snapshot large --max-hold 300ms --request-id backup";
    let given_up = lab.cli(snapshot).await;
    assert!(given_up.code != 0 && given_up.stderr.contains("max_hold"), "{given_up:?}");
    let epoch = lab.assert_runs("large").await.epoch;
    assert_ne!(lab.cli(snapshot).await.code, 0);
    assert_eq!(lab.show("large").await.epoch, epoch, "a repeat must not hold the guest again");
    lab.cli("guest snapshot large --max-hold 2h").await.assert_fails(2, "30m");
}

#[tokio::test]
async fn the_repeat_of_a_resume_that_called_a_snapshot_off_succeeds_on_any_host() {
    let lab = lab_with_a_guest().await;
    create_large(&lab).await;
    let stalled = spoil(&lab, A, "stalled");
    let call_off = async {
        let hold = snapshot_hold(&lab, "large").await;
        let resume = Resume { request_id: Some("end".into()), ..Resume::at(hold) };
        lab.api.resume("large", resume.clone()).await.unwrap();
        resume
    };
    let (taken, resume) = tokio::join!(lab.api.take_snapshot("large", under("backup")), call_off);
    refused(taken, Code::TooLate);
    drop(stalled);
    lab.move_to("large", B).await;
    lab.api.resume("large", resume).await.unwrap();
}

#[tokio::test]
async fn only_its_caller_or_an_administrator_calls_a_snapshot_off() {
    let lab = lab_with_a_guest().await;
    create_large(&lab).await;
    let client_of = async |name: &str| {
        let new = NewToken {
            labels: Labels::new(),
            name: name.into(),
            guest: None,
            scope: access::Scope::Holds,
            ttl: None,
            request_id: None,
        };
        let token = lab.api.create_token(new).await.unwrap().token;
        Client::new(&ClientConfig { token, ..lab.client_config().clone() }).unwrap()
    };
    let (job, other) = (client_of("job").await, client_of("other").await);
    let stalled = spoil(&lab, A, "stalled");
    for (caller, request_id) in [(&job, "first"), (&lab.api, "second")] {
        let call_off = async {
            let by_epoch = Resume::at(snapshot_hold(&lab, "large").await);
            let by_request =
                Resume { pause_request_id: Some(request_id.into()), ..Resume::default() };
            let resume = if request_id == "first" { by_request } else { by_epoch };
            refused(other.resume("large", resume.clone()).await, Code::Forbidden);
            assert_eq!(caller.resume("large", resume).await.unwrap().holds_left, 0);
        };
        let (taken, ()) = tokio::join!(job.take_snapshot("large", under(request_id)), call_off);
        assert!(refused(taken, Code::TooLate).detail.contains("called off"));
        lab.assert_runs("large").await;
    }
    drop(stalled);
    assert_eq!(list(&lab).await.items, []);
}

#[tokio::test]
async fn a_new_ledger_denies_no_snapshot_of_a_host_that_it_has_not_heard_from() {
    let (lab, snapshot) = lab_with_a_snapshot().await;
    lab.move_to("g", B).await;
    let away = lab.fault(FaultKind::Kill, A).await;
    lab.undo(lab.fault(FaultKind::Wipe, CONTROLLER).await).await.unwrap();
    lab.assert_runs("g").await;
    let restore = Restore { name: "twin".into(), ..Restore::default() };
    refused(lab.api.snapshot(&snapshot.id).await, Code::Unreachable);
    refused(lab.api.delete_snapshot(&snapshot.id).await, Code::Unreachable);
    refused(lab.api.restore(&snapshot.id, restore).await, Code::Unreachable);
    refused(lab.api.take_snapshot("g", under("backup")).await, Code::Unreachable);
    assert_eq!(Vec::from_iter(list(&lab).await.unlisted.into_iter().map(|it| it.host)), [A]);

    lab.recover(away).await;
    assert_eq!(lab.api.take_snapshot("g", under("backup")).await.unwrap(), snapshot);
}

#[tokio::test]
async fn a_deleted_snapshot_is_not_taken_again_though_its_guest_left_before_it_was_written() {
    let lab = lab_with_a_guest().await;
    let stalled = spoil(&lab, A, "stalled");
    let (direct, before) = (lab.host_client(A).unwrap(), lab.show("g").await.epoch);
    let first = tokio::spawn(async move { direct.take_snapshot("g", under("backup")).await });
    eventually("the capture has begun", async || {
        anyhow::ensure!(lab.show("g").await.epoch > before);
        Ok(())
    })
    .await;
    lab.move_to("g", B).await;
    drop(stalled);
    lab.api.delete_snapshot(&first.await.unwrap().unwrap().id).await.unwrap();
    refused(lab.api.take_snapshot("g", under("backup")).await, Code::TooLate);
}

#[tokio::test]
async fn a_snapshot_that_was_answered_unreachable_and_deleted_is_not_taken_again() {
    let lab = lab_with_a_guest().await;
    let stalled = spoil(&lab, A, "stalled");
    let (direct, before) = (lab.host_client(A).unwrap(), lab.show("g").await.epoch);
    let first = tokio::spawn(async move { direct.take_snapshot("g", under("backup")).await });
    eventually("the capture has begun", async || {
        anyhow::ensure!(lab.show("g").await.epoch > before);
        Ok(())
    })
    .await;
    lab.move_to("g", B).await;
    let away = lab.fault(FaultKind::Kill, B).await;
    drop(stalled);
    refused(first.await.unwrap(), Code::Unreachable);

    lab.undo(lab.fault(FaultKind::Kill, A).await).await.unwrap();
    let on_a = || Filter { host: Some(A.into()), ..Filter::default() };
    let list = async || Ok(lab.api.snapshots(on_a()).await?.items);
    let id = eventually("its host answers", list).await.remove(0).id;
    let waits = refused(lab.api.delete_snapshot(&id).await, Code::Unreachable);
    assert!(waits.detail.contains("its guest has heard"), "{waits}");
    lab.recover(away).await;
    eventually("it is deleted", async || Ok(lab.api.delete_snapshot(&id).await?)).await;
    refused(lab.api.take_snapshot("g", under("backup")).await, Code::TooLate);
}

#[tokio::test]
async fn a_snapshot_whose_guest_left_meanwhile_can_be_deleted_while_that_is_out_of_reach() {
    let lab = lab_with_a_guest().await;
    let (stalled, before) = (spoil(&lab, A, "stalled"), lab.show("g").await.epoch);
    let leave = async {
        eventually("the capture has begun", async || {
            anyhow::ensure!(lab.show("g").await.epoch > before);
            Ok(())
        })
        .await;
        lab.move_to("g", B).await;
        drop(stalled);
    };
    let (taken, ()) = tokio::join!(lab.api.take_snapshot("g", under("backup")), leave);
    let away = lab.fault(FaultKind::Kill, B).await;
    lab.api.delete_snapshot(&taken.unwrap().id).await.unwrap();
    lab.recover(away).await;
    refused(lab.api.take_snapshot("g", under("backup")).await, Code::TooLate);
}

#[tokio::test]
async fn a_retirement_names_a_snapshot_of_the_hosts_last_moment() {
    let (lab, first) = lab_with_a_snapshot().await;
    let last = lab.api.take_snapshot("g", under("last")).await.unwrap();
    lab.fault(FaultKind::PowerOff, A).await;
    let retired = eventually("the host is retired", async || Ok(lab.api.retire(A).await?)).await;
    let kept = retired.gave_up.unwrap().snapshots;
    assert!([first.id, last.id].iter().all(|id| kept.snapshots.contains(id)), "{kept:?}");
    assert_eq!(kept.snapshot_count, 2);
}

#[tokio::test]
async fn a_retirement_names_a_snapshot_that_the_hosts_own_api_has_just_taken() {
    let (lab, _) = lab_with_a_snapshot().await;
    let direct = lab.host_client(A).unwrap();
    direct.take_snapshot("g", under("second")).await.unwrap();
    let last = direct.take_snapshot("g", under("last")).await.unwrap();
    lab.fault(FaultKind::PowerOff, A).await;
    let retired = eventually("the host is retired", async || Ok(lab.api.retire(A).await?)).await;
    let kept = retired.gave_up.unwrap().snapshots;
    assert!(kept.snapshots.contains(&last.id), "{kept:?}");
}

#[tokio::test]
async fn a_snapshot_that_the_disk_has_stored_wrongly_is_not_acknowledged() {
    let lab = lab_with_a_guest().await;
    let lying = spoil(&lab, A, "lying");
    let problem = refused(lab.api.take_snapshot("g", under("backup")).await, Code::Failed);
    assert!(problem.detail.contains("read back"), "{problem}");
    assert_eq!(list(&lab).await.items, []);
    drop(lying);
    assert_whole(&lab.api.take_snapshot("g", under("backup")).await.unwrap());
}

#[tokio::test]
async fn a_host_denies_no_repeat_whose_file_it_cannot_read() {
    let (lab, snapshot) = lab_with_a_snapshot().await;
    lab.move_to("g", B).await;
    fs::remove_file(&snapshot.path).unwrap();
    fs::create_dir_all(Path::new(&snapshot.path).join("unreadable")).unwrap();
    let repeat = lab.host_client(A).unwrap().take_snapshot("g", under("backup")).await;
    assert!(refused(repeat, Code::Unreachable).detail.contains("cannot read"));
}

#[tokio::test]
async fn a_controller_serves_a_file_while_etcd_has_no_majority() {
    let lab = Lab::with(|config| config.ledger = stillpoint_lab::LedgerKind::Etcd).await;
    lab.create(small("g")).await;
    let snapshot = lab.api.take_snapshot("g", under("backup")).await.unwrap();
    for member in ["ledger-0", "ledger-1"] {
        lab.fault(FaultKind::Kill, member).await;
    }
    let file = lab.api.snapshot_file(&snapshot.id).await.unwrap();
    let chunks: Vec<_> = file.try_collect().await.unwrap();
    assert!(chunks.concat() == fs::read(&snapshot.path).unwrap());
}

#[tokio::test]
async fn a_snapshot_is_waited_for_while_its_host_writes_it() {
    let lab = lab_with_a_guest().await;
    let _stalled = spoil(&lab, A, "stalled");
    let order = NewSnapshot { max_hold: Some(unit("5s")), ..under("backup") };
    let ended = tokio::time::timeout(PATIENCE * 2, lab.api.take_snapshot("g", order)).await;
    assert!(ended.is_err(), "the call has given up on a host that is up: {ended:?}");
}
