//! A kernel's log that misses a write, and the comparisons that find it.

use stillpoint_runstate::{Command, Epoch, LOST_WRITES_HOLDER};

use super::*;
use crate::simulator::guest::Log;
use crate::simulator::local_disks::new_vm;

const C: &str = "h2";
const AUDIT_MS: u64 = 2000;

fn play_with_devices<F: Future<Output = ()> + Send + 'static>(script: fn(Scene) -> F) {
    let calm = |dice: &Dice| Profile {
        hosts: 3,
        controllers: 1,
        embedded: true,
        has_disks: true,
        log: Some(Log::Sound),
        link_bytes_s: None,
        storm: Duration::ZERO,
        noise: Noise { loss: 0, delay: 0, repeat: 0, reset: 0, latency: 1, keeps_order: true },
        ..Profile::draw(dice)
    };
    for seed in 0..SEEDS {
        let records = crate::simulator::run(seed, true, calm, |fleet| async move {
            let operator = Operator::new(fleet.clone());
            while !operator.sees_all_hosts().await {
                sleep(ms(100)).await;
            }
            let client = operator.create_as(the_guest()).await.unwrap();
            *fleet.host(A).computer.audit_takes.lock() = Some(ms(AUDIT_MS));
            script(Scene { fleet, operator, client }).await;
        });
        let (trace, failures) = (records.trace.join("\n"), records.failures.join("\n"));
        assert!(failures.is_empty(), "{trace}\nseed {seed}: {failures}");
    }
}

fn hold_for_lost_writes(copy: &Copy) -> Option<Epoch> {
    copy.state().holds.iter().find(|it| it.holder == LOST_WRITES_HOLDER).map(|it| it.epoch)
}

fn is_held(copy: &Copy) -> bool {
    hold_for_lost_writes(copy).is_some()
}

impl Scene {
    /// The log misses a write when it is too late for its check. Returns once the guest runs on B.
    async fn move_with_late_miss(&self) -> String {
        let (id, reached) = self.hold_at(Step::FinalPause, unhurried(B)).await;
        self.process().post(Copy::write_unlogged);
        drop(reached);
        self.until_copy(B, runs).await;
        id
    }

    async fn lose_a_write(&self) -> String {
        self.fleet.stage.expect_failure("lacks writes from before the seal");
        self.move_with_late_miss().await
    }

    async fn comparison_of(&self, id: &str) -> Option<Comparison> {
        self.until_migration(id, |it| it.progress.phase == Phase::Done).await.progress.comparison
    }

    async fn host_a(&self) -> Host {
        self.operator.ask("host", |api| async move { api.host(A).await }).await.unwrap()
    }

    async fn has_missed_on_a(&self) -> bool {
        sleep(ms(3000)).await;
        self.host_a().await.problems.iter().any(|it| it.code == HostProblem::WRITE_LOG_MISSED)
    }

    async fn resume_on(&self, host: &str) {
        let epoch = self.node(host).computer.processes()[0].inspect(hold_for_lost_writes).unwrap();
        let resume = CommandCall::new("decided", Command::Resume { epoch });
        self.call(host, GuestCall::Command(resume)).await.unwrap();
    }

    async fn drain_a(&self, dry_run: bool) -> Drain {
        let order = NewDrain { hosts: vec![A.into()], dry_run, ..NewDrain::default() };
        let order = NewDrain { per_host: Some(1), max_in_flight: Some(1), ..order };
        let drain =
            self.operator.ask("drain", |api| async move { api.start_drain(order, "op").await });
        drain.await.unwrap()
    }
}

#[test]
fn a_vm_whose_comparison_fits_its_limit_never_runs_without_a_write_that_its_log_has_missed() {
    play_with_devices(|scene| async move {
        *scene.node(A).computer.audit_takes.lock() = Some(Duration::ZERO);
        let id = scene.move_with_late_miss().await;
        assert_eq!(scene.comparison_of(&id).await, Some(Comparison::EqualBeforeHandoff));
        assert!(scene.has_missed_on_a().await);
        assert!(scene.node(B).computer.processes()[0].inspect(runs));
    });
}

/// See `journal/comparing-before-go.md`.
#[test]
#[should_panic(expected = "lacks writes from before the seal")]
fn a_vm_that_is_too_large_to_compare_first_never_runs_without_such_a_write() {
    play_with_devices(|scene| async move {
        scene.move_with_late_miss().await;
    });
}

#[test]
fn a_move_counts_no_memory_as_compared_that_its_final_pause_has_not_read() {
    play_with_devices(|scene| async move {
        let id = scene.start(unhurried(B)).await;
        let done = scene.until_migration(&id, |it| it.progress.phase == Phase::Done).await;
        assert_eq!((done.outcome, done.progress.compared_bytes), (Some(Outcome::Committed), None));
    });
}

#[test]
fn a_lost_write_holds_the_guest_until_it_is_resumed_and_raises_every_alarm() {
    play_with_devices(|scene| async move {
        let id = scene.lose_a_write().await;
        assert_eq!(scene.comparison_of(&id).await, Some(Comparison::Differed));
        assert!(scene.node(B).computer.processes()[0].inspect(is_held));
        assert!(scene.node(A).computer.processes().is_empty() && scene.has_missed_on_a().await);
        let events = scene.events_of_kind("memory_differed").await;
        assert_eq!(Vec::from_iter(events.iter().flat_map(|it| &it.migration)), [&id]);
        scene.resume_on(B).await;
        scene.fault(Kind::KillHost, A, ms(100)).await;
        assert!(scene.has_missed_on_a().await);
        assert!(scene.node(B).computer.processes()[0].inspect(runs));
    });
}

#[test]
fn a_lost_write_to_a_page_that_was_sent_is_found_too() {
    play_with_devices(|scene| async move {
        scene.fleet.stage.expect_failure("lacks writes from before the seal");
        let (id, reached) = scene.hold_at(Step::FinalPause, unhurried(B)).await;
        scene.process().post(Copy::overwrite_unlogged);
        drop(reached);
        assert_eq!(scene.comparison_of(&id).await, Some(Comparison::Differed));
    });
}

#[test]
fn a_source_is_not_safe_before_its_comparisons_end_and_no_copy_waits_for_one() {
    play_with_devices(|scene| async move {
        let second = NewGuest { name: "h".into(), request_id: Some("h".into()), ..the_guest() };
        scene.operator.create_as(second).await.unwrap();
        scene.drain_a(false).await;
        sleep(ms(AUDIT_MS * 3 / 4)).await;
        let (moves, _) = scene.operator.watch().await.unwrap();
        let states = Vec::from_iter(moves.iter().map(|it| (it.outcome, it.progress.comparison)));
        assert_eq!(states, [(Some(Outcome::Committed), Some(Comparison::Pending)); 2]);
        assert!(!scene.host_a().await.safe_to_reboot);
        for Migration { id, .. } in moves {
            assert_eq!(scene.comparison_of(&id).await, Some(Comparison::EqualAfterHandoff));
        }
        assert!(!scene.has_missed_on_a().await && scene.host_a().await.safe_to_reboot);
    });
}

#[test]
fn a_lost_write_is_found_whenever_either_daemon_dies() {
    play_with_devices(|scene| async move {
        let (id, dice) = (scene.lose_a_write().await, &scene.fleet.stage.dice);
        for host in [A, B, A, B] {
            sleep(ms(dice.range(0..AUDIT_MS + 500))).await;
            scene.fault(Kind::KillHost, host, ms(dice.range(10..1000))).await;
        }
        scene.until_copy(B, is_held).await;
        scene.until_migration(&id, |it| it.progress.comparison == Some(Comparison::Differed)).await;
        assert!(scene.has_missed_on_a().await);
    });
}

#[test]
fn a_guest_is_held_for_a_lost_write_without_any_controller() {
    play_with_devices(|scene| async move {
        scene.lose_a_write().await;
        scene.fault(Kind::KillController, CONTROLLER, ms(20_000)).await;
        assert!(scene.until_copy(B, is_held).await < ms(AUDIT_MS + 1000));
    });
}

#[test]
fn a_guest_that_has_moved_on_is_held_where_it_is() {
    play_with_devices(|scene| async move {
        scene.end_of(&scene.lose_a_write().await).await;
        scene.start(move_to(C)).await;
        scene.until_copy(C, runs).await;
        scene.until_copy(C, is_held).await;
    });
}

#[test]
fn a_guest_that_is_saved_in_a_later_move_before_its_hold_is_recovered_with_it() {
    play_with_devices(|scene| async move {
        scene.end_of(&scene.lose_a_write().await).await;
        let (id, reached) = scene.hold_at(Step::Given, move_to(C)).await;
        scene.fault(Kind::PowerOff, C, ms(100)).await;
        drop(reached);
        assert_eq!(scene.end_of(&id).await.1, Landed::Saved);
        // The judge of stops knows no hold that a recovery adds.
        scene.fleet.stage.expect_failure("has the stops [(Some(Pause), ");
        sleep(ms(AUDIT_MS + 10_000)).await;
        assert!(scene.node(A).computer.processes().is_empty());
        let holds = scene.recover_on(B).await.unwrap().holds;
        assert!(holds.iter().any(|it| it.holder == LOST_WRITES_HOLDER), "{holds:?}");
    });
}

#[test]
fn a_difference_outlives_the_process_and_the_daemon_that_found_it() {
    play_with_devices(|scene| async move {
        let id = scene.lose_a_write().await;
        scene.until_migration(&id, |it| it.progress.comparison.is_some()).await;
        scene.fault(Kind::KillHost, B, ms(AUDIT_MS + 6000)).await;
        sleep(ms(AUDIT_MS + 1000)).await;
        scene.process().end(true);
        sleep(ms(500)).await;
        scene.fault(Kind::KillHost, A, ms(100)).await;
        scene.until_copy(B, is_held).await;
        assert_eq!(scene.comparison_of(&id).await, Some(Comparison::Differed));
    });
}

#[test]
fn a_source_that_has_left_is_never_run_or_saved_though_its_guest_dies() {
    play_with_devices(|scene| async move {
        let id = scene.start(move_to(B)).await;
        scene.until_migration(&id, |it| it.progress.comparison.is_some()).await;
        scene.fault(Kind::KillGuest, B, ms(100)).await;
        scene.fault(Kind::KillHost, A, ms(100)).await;
        sleep(ms(AUDIT_MS + 5000)).await;
        assert_eq!(scene.comparison_of(&id).await, Some(Comparison::EqualAfterHandoff));
        assert!(scene.node(A).computer.processes().is_empty());
        assert!(!scene.node(A).disk.has_rescue(id.parse().unwrap()));
    });
}

#[test]
fn a_comparison_that_could_not_be_made_says_so() {
    async fn script(scene: Scene, kind: Kind, time: Duration) {
        let id = scene.start(move_to(B)).await;
        scene.until_migration(&id, |it| it.progress.comparison.is_some()).await;
        sleep(ms(200)).await;
        scene.fault(kind, A, time).await.await.unwrap();
        sleep(ms(5000)).await;
        assert_eq!(scene.comparison_of(&id).await, Some(Comparison::NotMade));
        assert_eq!(scene.events_of_kind("memory_not_compared").await.len(), 1);
        assert!(scene.node(A).computer.processes().is_empty() && !scene.has_missed_on_a().await);
    }
    play_with_devices(|scene| script(scene, Kind::KillGuest, ms(100)));
    play_with_devices(|scene| script(scene, Kind::FreezeGuest, ms(8000)));
    play_with_devices(|scene| script(scene, Kind::PowerOff, ms(1000)));
}

#[test]
fn after_one_miss_a_host_reads_all_memory_in_each_final_pause_even_once_it_has_rebooted() {
    play_with_devices(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Copying, unhurried(B)).await;
        scene.process().post(Copy::write_unlogged);
        drop(reached);
        assert_eq!(scene.comparison_of(&id).await, Some(Comparison::EqualBeforeHandoff));
        assert!(scene.has_missed_on_a().await);
        scene.fault(Kind::PowerOff, A, ms(100)).await.await.unwrap();
        assert!(scene.has_missed_on_a().await);

        scene.comparison_of(&scene.start(move_to(A)).await).await;
        let id = scene.move_with_late_miss().await;
        assert_eq!(scene.comparison_of(&id).await, Some(Comparison::EqualBeforeHandoff));
    });
}

#[test]
fn the_final_pause_of_a_vm_with_nested_guests_reads_all_memory_and_a_dry_run_says_so() {
    play_with_devices(|scene| async move {
        let mut new = NewGuest { host: Some(A.into()), ..new_vm("nest") };
        new.vm.as_mut().unwrap().cpu = Some("qemu64,+svm".into());
        let created =
            scene.operator.ask("create", |api| async move { api.create_guest(new).await });
        created.await.unwrap();
        let Drain { doubts, .. } = scene.drain_a(true).await;
        assert!(doubts.iter().any(|it| it.contains("reads all the memory of nest,")), "{doubts:?}");

        let order = NewMigration { guest: "nest".into(), ..unhurried(B) };
        let (id, reached) = scene.hold_at(Step::FinalPause, order).await;
        scene.node(A).computer.processes()[1].post(Copy::write_unlogged);
        drop(reached);
        assert_eq!(scene.comparison_of(&id).await, Some(Comparison::EqualBeforeHandoff));
        assert!(!scene.has_missed_on_a().await, "the log is known not to cover that");
    });
}

#[test]
fn a_guest_that_dies_before_its_hold_is_restarted_and_its_source_is_freed() {
    play_with_devices(|scene| async move {
        let (name, request_id) = ("h".into(), Some("h".into()));
        let new = NewGuest { name, request_id, restart: Restart::OnFailure, ..the_guest() };
        scene.operator.create_as(new).await.unwrap();
        scene.fleet.stage.expect_failure("lacks writes from before the seal");
        let order = NewMigration { guest: "h".into(), ..unhurried(B) };
        let (id, reached) = scene.hold_at(Step::FinalPause, order).await;
        scene.node(A).computer.processes()[1].post(Copy::write_unlogged);
        drop(reached);
        scene.until_migration(&id, |it| it.progress.comparison.is_some()).await;
        scene.fault(Kind::KillGuest, B, ms(100)).await;
        assert_eq!(scene.comparison_of(&id).await, Some(Comparison::Differed));
        sleep(ms(30_000)).await;
        let copies = scene.fleet.hosts.iter().flat_map(|host| host.computer.processes());
        let its = Vec::from_iter(copies.filter(|it| it.shape.name == "h"));
        assert!(its.len() == 1 && its[0].inspect(|it| it.state().tenure.has_right()));
    });
}

#[test]
fn a_source_that_owes_a_hold_tells_a_ledger_that_has_forgotten_the_move() {
    play_with_devices(|scene| async move {
        let id = scene.lose_a_write().await;
        scene.until_migration(&id, |it| it.progress.comparison.is_some()).await;
        sleep(ms(500)).await;
        let frozen = scene.fault(Kind::FreezeGuest, B, ms(40_000)).await;
        sleep(ms(AUDIT_MS)).await;
        scene.process().end(true);
        scene.fault(Kind::KillHost, A, ms(100)).await.await.unwrap();
        sleep(ms(2000)).await;
        scene.roll_back(Default::default()).await;
        sleep(ms(10_000)).await;
        scene.drain_a(false).await;
        sleep(ms(10_000)).await;
        assert!(!scene.host_a().await.safe_to_reboot);
        frozen.await.unwrap();
        scene.until_copy(B, is_held).await;
        sleep(ms(10_000)).await;
        assert!(scene.host_a().await.safe_to_reboot);
    });
}

struct TrustsAfter(String);

#[async_trait::async_trait]
impl stillpoint_host::Platform for TrustsAfter {
    fn trusts_log_after(&self) -> Option<&str> {
        Some(&self.0)
    }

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

    fn runtime_folder(&self) -> Option<std::path::PathBuf> {
        None
    }
}

#[test]
fn an_operator_restores_the_trust_in_a_log_until_its_next_miss() {
    play_with_devices(|scene| async move {
        let first = scene.lose_a_write().await;
        scene.comparison_of(&first).await;
        *scene.node(A).platform.lock() = Some(Arc::new(TrustsAfter(first)));
        sleep(ms(3000)).await;
        scene.fault(Kind::KillHost, A, ms(100)).await.await.unwrap();
        assert!(!scene.has_missed_on_a().await);
        scene.resume_on(B).await;
        scene.comparison_of(&scene.start(move_to(A)).await).await;
        let second = scene.move_with_late_miss().await;
        assert_eq!(scene.comparison_of(&second).await, Some(Comparison::Differed));
        assert!(scene.has_missed_on_a().await);
    });
}
