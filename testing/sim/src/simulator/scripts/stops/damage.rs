//! What hosts make of files that are damaged, unreadable, or were never written.

use std::path::PathBuf;

use super::successors::stamp;
use super::*;
use crate::simulator::revoker::TOKEN;

/// A machine whose daemons leave files in memory for the next.
struct Memory(tempfile::TempDir);

#[async_trait::async_trait]
impl stillpoint_host::Platform for Memory {
    fn problems(&self) -> Vec<HostProblem> {
        Vec::new()
    }

    async fn try_to_start(&self) -> Result<(), String> {
        Ok(())
    }

    fn wants_drain(&self) -> bool {
        false
    }

    fn build(&self) -> &str {
        ""
    }

    fn runtime_folder(&self) -> Option<PathBuf> {
        Some(self.0.path().into())
    }
}

impl Scene {
    fn edit_file(&self, host: &str, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
        let node = self.node(host);
        let files = &mut *node.disk.files.lock();
        let mut bytes = files[name].to_vec();
        edit(&mut bytes);
        files.insert(name.into(), bytes.into());
    }

    /// The hosts stay off for a second.
    async fn cut_all_power(&self) {
        for host in &self.fleet.hosts {
            self.fault(Kind::PowerOff, &host.name, ms(1000)).await;
        }
        sleep(ms(10)).await;
    }

    async fn until_problem(&self, host: &str, code: &str) {
        let began = Instant::now();
        loop {
            let hosts = self.operator.watch().await.map_or(Vec::new(), |(_, hosts)| hosts);
            let mut problems =
                hosts.iter().filter(|it| it.name == host).flat_map(|it| &it.problems);
            if problems.any(|it| it.code == code) {
                return;
            }
            assert!(began.elapsed() < ms(20_000), "{host} never shows {code}");
            sleep(ms(100)).await;
        }
    }
}

fn last_place_of(text: &str, file: &[u8]) -> usize {
    file.windows(text.len()).rposition(|it| it == text.as_bytes()).unwrap()
}

/// As release 0.6.0 wrote it.
fn drop_checksums(file: &mut Vec<u8>) {
    let text = String::from_utf8(std::mem::take(file)).unwrap();
    for line in text.lines() {
        let bare = line.rsplit_once(r#","sum":"#).map_or(line.into(), |it| format!("{}}}", it.0));
        file.extend(bare.bytes().chain([b'\n']));
    }
}

#[test]
fn a_flipped_bit_in_one_hosts_stops_undoes_none() {
    async fn script(scene: Scene, host: &str, has_checksums: bool) {
        let scene = scene.with_restarting_h().await;
        let epoch = stamp(scene.tell_h("stop", forever()).await);
        sleep(ms(4000)).await;
        scene.cut_all_power().await;
        // It boots first, so its copy seems the latest.
        for other in scene.fleet.hosts.iter().filter(|it| it.name != host) {
            scene.fault(Kind::KillHost, &other.name, ms(4000)).await;
        }
        scene.edit_file(host, "stops.json", |file| {
            if !has_checksums {
                drop_checksums(file);
            }
            let place = last_place_of(r#""holds""#, file) + 2;
            file[place] ^= 1;
        });
        let back = scene.until_h(|it| it.pid.is_some()).await;
        assert!(back.holds.iter().any(|it| it.epoch == epoch), "{back:?}");
        assert_eq!(is_in_doubt(&back), !has_checksums);
        if has_checksums {
            scene.until_problem(host, "records_damaged").await;
        }
        scene.let_run(&back).await;
    }
    play_with_hosts(5, true, 1, |scene| script(scene, C, true));
    play_with_hosts(5, true, 1, |scene| script(scene, C, false));
}

#[test]
fn a_guest_whose_stops_are_damaged_on_every_host_is_held() {
    play(|scene| async move {
        let scene = scene.with_restarting_h().await;
        scene.tell_h("stop", Command::Suspend).await.unwrap();
        sleep(ms(4000)).await;
        scene.cut_all_power().await;
        for host in [A, B, C] {
            scene.edit_file(host, "stops.json", |file| file.fill(b'x'));
        }
        scene.until_problem(B, "records_damaged").await;
        let back = scene.until_h(|it| it.pid.is_some()).await;
        assert!(is_in_doubt(&back), "{back:?}");
        scene.let_run(&back).await;
    });
}

#[test]
fn a_restart_waits_for_hosts_that_are_slow_to_read_their_stops() {
    play(|scene| async move {
        let scene = scene.with_restarting_h().await;
        let epoch = stamp(scene.tell_h("stop", Command::Suspend).await);
        let before = scene.until_h(|_| true).await;
        sleep(ms(4000)).await;
        scene.cut_all_power().await;
        for host in [A, B, C] {
            scene.record(host, Harm::HostDisturbed, ms(20_000));
        }
        // Each reads its notes first, and then its stops.
        for (lag, time) in [(1000, 1500), (15_000, 540), (0, 0)] {
            scene.fleet.hosts.iter().for_each(|host| host.disk.lags.lock().0 = ms(lag));
            sleep(ms(time)).await;
        }
        let back = scene.until_h(|it| it.pid.is_some()).await;
        assert_eq!((&back.id, back.suspended_at, back.holds.len()), (&before.id, Some(epoch), 0));
        scene.let_run(&back).await;
    });
}

#[test]
fn a_host_that_cannot_read_its_stops_shows_a_problem() {
    play(|scene| async move {
        let scene = scene.with_h().await;
        scene.fault(Kind::PowerOff, C, ms(1000)).await;
        scene.record(C, Harm::HostDisturbed, ms(20_000));
        let disk = &scene.node(C).disk;
        disk.files.lock().remove("notes.json");
        disk.troubles.unreadable.fetch_add(1, Relaxed);
        scene.until_problem(C, "records_damaged").await;
        disk.troubles.unreadable.fetch_sub(1, Relaxed);
    });
}

#[test]
fn no_damage_to_the_last_line_of_a_hosts_notes_brings_a_revoked_token_back() {
    async fn script(scene: Scene, damage: fn(&mut Vec<u8>)) {
        sleep(ms(3000)).await;
        let revoke = |api: Arc<dyn FleetService>| async move { api.revoke_token(TOKEN).await };
        scene.operator.ask("revoke", revoke).await.unwrap();
        for node in [CONTROLLER, A, C] {
            scene.cut(Some(B), Some(node), ms(8000)).await;
            scene.cut(Some(node), Some(B), ms(8000)).await;
        }
        scene.fault(Kind::PowerOff, B, ms(100)).await;
        sleep(ms(10)).await;
        scene.edit_file(B, "notes.json", |file| {
            let first = file.windows(TOKEN.len()).position(|it| it == TOKEN.as_bytes()).unwrap();
            file.truncate(first + file[first..].iter().position(|it| *it == b'\n').unwrap() + 1);
            damage(file);
        });
        let check = async |token: &'static str| {
            let door = scene.node(B).host_door().unwrap();
            let check = async move { door.service.check_token(&Bearer::of(token)).await };
            door.life.spawn(check).await.unwrap()
        };
        sleep(ms(5000)).await;
        check(TOKEN).await.unwrap_err();
        sleep(ms(12_000)).await;
        assert_eq!((check(TOKEN).await, check("another").await), (Err(revoked_token()), Ok(())));
    }
    play(|scene| script(scene, |file| *file.iter_mut().nth_back(1).unwrap() ^= 4));
    play(|scene| script(scene, |file| file.truncate(file.len() - 40)));
}

#[test]
fn a_keepers_next_daemon_calls_no_stop_durable_that_its_disk_lacks() {
    play_with_hosts(2, true, 1, |scene| async move {
        let memory = Memory(tempfile::tempdir().unwrap());
        *scene.node(A).platform.lock() = Some(Arc::new(memory));
        scene.fault(Kind::KillHost, A, ms(100)).await;
        let scene = scene.with_h().await;
        sleep(ms(3000)).await;
        scene.record(A, Harm::HostDisturbed, ms(20_000));
        scene.node(A).disk.troubles.full.fetch_add(1, Relaxed);
        let first = scene.tell_h("stop", Command::Suspend).await.unwrap();
        sleep(ms(2000)).await;
        scene.fault(Kind::KillHost, A, ms(100)).await;
        sleep(ms(8000)).await;
        let repeat = scene.tell_h("stop", Command::Suspend).await.unwrap();
        assert!(first.is_uncopied() && repeat.is_uncopied(), "{first:?}, then {repeat:?}");
        scene.node(A).disk.troubles.full.fetch_sub(1, Relaxed);
        sleep(ms(8000)).await;
        assert!(!scene.tell_h("stop", Command::Suspend).await.unwrap().is_uncopied());
        scene.let_run(&scene.until_h(|_| true).await).await;
    });
}

#[test]
fn an_old_mark_on_a_former_keeper_drops_no_later_stop() {
    play_with_hosts(6, true, 1, |scene| async move {
        let scene = scene.with_restarting_h().await;
        sleep(ms(3000)).await;
        let id = scene.until_h(|_| true).await.id;
        let keeps = |host: &Arc<Node>| {
            String::from_utf8_lossy(&host.disk.files.lock()["stops.json"]).contains(&id)
        };
        let (keepers, rest): (Vec<_>, Vec<_>) = scene.fleet.hosts.iter().partition(|it| keeps(it));
        let keeper = keepers.iter().rfind(|it| ![A, B].contains(&&*it.name)).unwrap();
        scene.fault(Kind::KillHost, &keeper.name, ms(15_000)).await;
        let until = Instant::now() + ms(20_000);
        while Instant::now() < until {
            let (epoch, _) = scene.stop(B, "h", forever()).await;
            sleep(ms(100)).await;
            scene.send(B, "h", Command::Resume { epoch }).await.unwrap();
            sleep(ms(100)).await;
        }
        assert!(keeps(rest[0]), "it has not stood in");
        // Whether its last copy is marked as busy depends on the moment at which that came.
        scene.edit_file(&rest[0].name, "stops.json", |file| {
            drop_checksums(file);
            let place = last_place_of(r#","age":"#, file);
            if !file[..place].ends_with(br#""is_busy":true"#) {
                file.splice(place..place, *br#","is_busy":true"#);
            }
        });
        scene.fault(Kind::KillHost, &rest[0].name, ms(100)).await;
        sleep(ms(20_000)).await;
        let (epoch, is_durable) = scene.stop(B, "h", forever()).await;
        assert!(is_durable);
        sleep(ms(25_000)).await;
        scene.cut_all_power().await;
        scene.fault(Kind::KillController, CONTROLLER, ms(2000)).await;
        let back = scene.until_h(|it| it.pid.is_some()).await;
        assert_eq!(Vec::from_iter(back.holds.iter().map(|it| it.epoch)), [epoch], "{back:?}");
        scene.let_run(&back).await;
    });
}

#[test]
fn a_guest_keeps_its_id_if_a_large_site_loses_power_just_after_its_move() {
    async fn script(scene: Scene, to: &str) {
        let scene = scene.with_restarting_h().await;
        sleep(ms(3000)).await;
        let before = scene.until_h(|_| true).await;
        let others = || scene.fleet.hosts.iter().filter(|it| ![B, to].contains(&&*it.name));
        others().for_each(|host| host.disk.lags.lock().1 = ms(3000));
        let id = scene.start(NewMigration { guest: "h".into(), ..move_to(to) }).await;
        assert_eq!(scene.end_of(&id).await.1, Landed::Destination);
        let has_it = || {
            let file = scene.node(to).disk.files.lock()["stops.json"].clone();
            String::from_utf8_lossy(&file).contains(r#""generation":1"#)
        };
        while !has_it() {
            sleep(ms(1)).await;
        }
        scene.cut_all_power().await;
        others().for_each(|host| host.disk.lags.lock().1 = ms(0));
        scene.fault(Kind::KillController, CONTROLLER, ms(2000)).await;
        let back = scene.until_h(|it| it.pid.is_some()).await;
        assert_eq!(back.id, before.id);
        scene.let_run(&back).await;
    }
    play_with_hosts(12, true, 1, |scene| script(scene, "h2"));
    play_with_hosts(12, true, 1, |scene| script(scene, "h5"));
}
