//! `guest recover`, when it does not go smoothly.

use std::sync::atomic::AtomicBool;

use stillpoint_runstate::Command;

use super::*;
use crate::simulator::operator::OWNER;
use crate::simulator::profile::KEEP_FINISHED;

const C: &str = "h2";

impl Scene {
    /// B loses power when it may run the guest, and A saves its copy.
    pub(super) async fn lose_in_a_move(&self) {
        let (id, reached) = self.hold_at(Step::Given, move_to(B)).await;
        self.fault(Kind::PowerOff, B, ms(100)).await;
        drop(reached);
        assert_eq!(self.end_of(&id).await.1, Landed::Saved);
        sleep(ms(3000)).await;
    }

    pub(super) async fn recover_on(&self, host: &str) -> Result<Guest> {
        let order = Recover { host: Some(host.into()), ..Recover::default() };
        self.operator.ask("recover", |api| async move { api.recover_guest("g", order).await }).await
    }

    async fn reserved_on(&self, host: &'static str) -> u64 {
        let host = self.operator.ask("host", |api| async move { api.host(host).await }).await;
        host.unwrap().reserved_bytes
    }
}

#[test]
fn a_keeper_that_cannot_read_its_copy_is_not_safe_after_a_lost_ledger_nor_its_guest_denied() {
    play(|scene| async move {
        scene.lose_in_a_move().await;
        let troubles = scene.node(A).disk.troubles.clone();
        scene.record(A, Harm::HostDisturbed, ms(50_000));
        troubles.unreadable.fetch_add(1, Relaxed);
        sleep(ms(31_000)).await;
        scene.roll_back(Backup::default()).await;
        sleep(ms(8000)).await;
        let cordon = |api: Arc<dyn FleetService>| async move {
            api.cordon(A, Default::default(), OWNER).await
        };
        scene.operator.ask("cordon", cordon).await.unwrap();
        sleep(ms(5000)).await;
        let (_, hosts) = scene.operator.watch().await.unwrap();
        assert!(hosts[0].cordoned && !hosts[0].safe_to_reboot, "{hosts:?}");
        let shown = scene.call(CONTROLLER, GuestCall::Show).await;
        assert!(shown.err().is_none_or(|problem| problem.retryable));
        troubles.unreadable.fetch_sub(1, Relaxed);
    });
}

#[test]
fn a_host_has_no_problem_once_its_copy_of_a_deleted_guest_has_ended() {
    play(|scene| async move {
        scene.lose_in_a_move().await;
        let troubles = scene.node(C).disk.troubles.clone();
        scene.record(C, Harm::HostDisturbed, ms(30_000));
        troubles.slow.fetch_add(1, Relaxed);
        let delete = async {
            sleep(ms(500)).await;
            scene.delete_through(CONTROLLER).await
        };
        let _ = tokio::join!(biased; scene.recover_on(C), delete);
        troubles.slow.fetch_sub(1, Relaxed);
        sleep(ms(10_000)).await;
        let (_, hosts) = scene.operator.watch().await.unwrap();
        assert!(hosts.iter().all(|host| host.problems.is_empty()), "{hosts:?}");
    });
}

#[derive(Default)]
pub(super) struct Shutdown(pub AtomicBool);

#[async_trait::async_trait]
impl stillpoint_host::Platform for Shutdown {
    fn problems(&self) -> Vec<HostProblem> {
        let problem = || HostProblem::new("shutdown_due", "its machine is shutting down");
        Vec::from_iter(self.0.load(Relaxed).then(problem))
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

/// The shutdown has found no guest's process, so it waits for nothing.
#[test]
fn a_recovery_starts_no_guest_where_a_shutdown_has_begun_during_its_fetch() {
    play(|scene| async move {
        let (node, shutdown) = (scene.node(C), Arc::new(Shutdown::default()));
        *node.platform.lock() = Some(shutdown.clone());
        scene.fault(Kind::KillHost, C, ms(100)).await.await.unwrap();
        scene.lose_in_a_move().await;
        scene.record(C, Harm::HostDisturbed, ms(30_000));
        node.disk.lags.lock().1 = ms(2000);
        let is_claimed =
            || scene.node(A).disk.files.lock().keys().any(|name| name.ends_with(".recoveries"));
        let begin = async {
            while !is_claimed() {
                sleep(ms(1)).await;
            }
            shutdown.0.store(true, Relaxed);
        };
        let (recovered, ()) = tokio::join!(biased; scene.recover_on(C), begin);
        assert_eq!(recovered.err().map(|it| it.code), Some(Code::NoCapacity), "it has started");
        *node.disk.lags.lock() = Default::default();
        shutdown.0.store(false, Relaxed);
        scene.recover_on(A).await.unwrap();
    });
}

#[test]
fn a_recovery_whose_order_is_lost_frees_its_room() {
    play(|scene| async move {
        scene.lose_in_a_move().await;
        scene.record(C, Harm::HostDisturbed, ms(1000));
        scene.fleet.wires.lose_all(r#"{"recover""#, ms(1000));
        let kill = async {
            sleep(ms(500)).await;
            assert_eq!(scene.reserved_on(C).await, GUEST_BYTES);
            scene.fault(Kind::KillController, CONTROLLER, ms(100)).await;
        };
        assert!(tokio::join!(biased; scene.recover_on(C), kill).0.unwrap_err().outcome_unknown());
        sleep(ms(5000)).await;
        let refusal = scene.call(CONTROLLER, GuestCall::History).await.unwrap_err();
        assert_eq!((refusal.code, scene.reserved_on(C).await), (Code::Lost, GUEST_BYTES));
        sleep(ms(15_000)).await;
        assert_eq!(scene.reserved_on(C).await, 0);
    });
}

#[test]
fn a_keeper_is_drained_once_a_saved_guest_that_no_client_knows_is_recovered() {
    play(|scene| async move {
        scene.lose_in_a_move().await;
        scene.operator.clients.lock().clear();
        let order = NewDrain { hosts: vec![A.into()], ..NewDrain::default() };
        let drain = |api: Arc<dyn FleetService>| async move { api.start_drain(order, OWNER).await };
        let id = scene.operator.ask("drain", drain).await.unwrap().id;
        scene.operator.drains.lock().push(id);
    });
}

#[test]
fn a_recovery_waits_for_a_host_that_the_ledger_knows_only_from_a_move() {
    play(|scene| async move {
        scene.lose_in_a_move().await;
        let guest =
            NewGuest { name: "h".into(), request_id: Some("create-h".into()), ..the_guest() };
        scene.operator.create_as(guest).await.unwrap();
        let order = NewMigration { guest: "h".into(), ..unhurried(C) };
        let (_, reached) = scene.hold_at(Step::Committed, order).await;
        // Nobody's notes name C any more, but A still reports its move.
        scene.fault(Kind::FreezeDaemon, C, ms(20_000)).await;
        scene.fault(Kind::KillHost, B, ms(20_000)).await;
        let mut files = scene.node(A).disk.files.lock().clone();
        files.remove("notes.json");
        scene.swap_disk(A, files).await;
        scene.roll_back(Backup::default()).await;
        drop(reached);
        sleep(ms(8000)).await;
        let problem = scene.recover_on(A).await.unwrap_err();
        assert!(problem.retryable && problem.detail.contains(C), "{problem}");
    });
}

#[test]
fn a_recovered_guest_is_not_called_lost_before_the_ledger_has_recorded_it() {
    play(|scene| async move {
        scene.lose_in_a_move().await;
        let look = async {
            scene.until_copy(C, |_| true).await;
            scene.cut(Some(C), Some(CONTROLLER), ms(3000)).await;
            while scene.call(C, GuestCall::Show).await.is_err() {
                sleep(ms(1)).await;
            }
            assert!(scene.call(CONTROLLER, GuestCall::Show).await.unwrap_err().retryable);
            let moved =
                scene.operator.ask("migrate", |api| async move { api.migrate(move_to(A)).await });
            assert!(moved.await.unwrap_err().retryable);
            let list =
                |api: Arc<dyn FleetService>| async move { api.guests(Filter::default()).await };
            assert!(!scene.operator.ask("guests", list).await.unwrap().items[0].lost);
        };
        tokio::join!(biased; scene.recover_on(C), look).0.unwrap();
        scene.fleet.truth.acknowledge_recovery(scene.client.guest);
    });
}

#[test]
fn a_recovery_whose_daemon_dies_as_the_guest_starts_answers_its_repeat_and_uses_up_the_copy() {
    async fn script(scene: Scene, host: &'static str, when: fn(&Copy) -> bool) {
        scene.lose_in_a_move().await;
        let (host_name, request_id) = (Some(host.into()), Some("once".into()));
        let order = Recover { host: host_name, request_id, ..Recover::default() };
        let recover = || {
            let order = order.clone();
            scene.operator.ask("recover", |api| async move { api.recover_guest("g", order).await })
        };
        // So neither host can note the start before the daemon dies.
        scene.record(A, Harm::HostDisturbed, ms(10_000));
        scene.record(host, Harm::HostDisturbed, ms(10_000));
        scene.fleet.wires.lose_all("use_up_rescue", ms(10_000));
        scene.node(host).disk.lags.lock().1 = ms(200);
        let kill = async {
            scene.until_copy(host, when).await;
            scene.fault(Kind::KillHost, host, ms(100)).await;
        };
        assert!(tokio::join!(biased; recover(), kill).0.unwrap_err().outcome_unknown());
        *scene.node(host).disk.lags.lock() = Default::default();
        let repeat = loop {
            match recover().await {
                Err(problem) if problem.retryable => sleep(ms(20)).await,
                answer => break answer,
            }
        };
        assert_eq!(repeat.unwrap().host, host);
        scene.fleet.truth.acknowledge_recovery(scene.client.guest);
        sleep(ms(5000)).await;
        assert!(!scene.node(A).disk.files.lock().keys().any(|name| name.ends_with(".rescue")));
        assert_eq!(recover().await.unwrap().host, host);
    }
    play(|scene| script(scene, A, |_| true));
    play(|scene| script(scene, C, |_| true));
    play(|scene| script(scene, A, runs));
    play(|scene| script(scene, C, runs));
}

async fn assert_outlives(scene: Scene, guest: &'static str) {
    sleep(ms(250)).await;
    let outage = scene.fault(Kind::PowerOff, B, ms(3000)).await;
    sleep(ms(2000)).await;
    scene.roll_back(Backup::default()).await;
    outage.await.unwrap();
    sleep(ms(8000)).await;
    let list = |api: Arc<dyn FleetService>| async move { api.guests(Filter::default()).await };
    let listed = scene.operator.ask("guests", list).await.unwrap().items;
    assert!(listed.iter().any(|it| it.name == guest && it.lost), "it is forgotten: {listed:?}");
}

#[test]
fn a_guest_that_dies_just_after_it_came_to_its_host_outlives_the_ledger() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        let id = scene.start(move_to(B)).await;
        scene.until_migration(&id, |it| it.progress.phase == Phase::Done).await;
        assert_outlives(scene, "g").await;
    });
    play(|scene| async move {
        sleep(ms(3000)).await;
        let (host, request_id) = (Some(B.into()), Some("create-h".into()));
        let guest = NewGuest { name: "h".into(), host, request_id, ..the_guest() };
        scene.operator.create_as(guest).await.unwrap();
        assert_outlives(scene, "h").await;
    });
}

#[test]
fn a_guest_that_dies_before_its_hosts_slow_disk_has_noted_it_outlives_the_ledger() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        scene.record(B, Harm::HostDisturbed, ms(10_000));
        scene.node(B).disk.lags.lock().1 = ms(600);
        let id = scene.start(move_to(B)).await;
        scene.until_migration(&id, |it| it.progress.phase == Phase::Done).await;
        assert_outlives(scene, "g").await;
    });
}

impl Scene {
    /// Makes the call on a lost guest's id while the order to boot it afresh is on its way.
    async fn while_booting_afresh<T, F>(
        &self,
        call: fn(Arc<dyn FleetService>, String) -> F,
    ) -> Result<T>
    where
        T: std::fmt::Debug + Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let guest =
            NewGuest { name: "h".into(), host: Some(B.into()), request_id: None, ..the_guest() };
        let create = |api: Arc<dyn FleetService>| async move { api.create_guest(guest).await };
        let id = self.operator.ask("create", create).await.unwrap().id;
        self.fault(Kind::KillGuest, B, ms(0)).await;
        sleep(ms(5000)).await;
        self.fleet.wires.stall_next("create", ms(800));
        let order = Recover { afresh: true, ..Recover::default() };
        let boot =
            self.operator.ask("recover", |api| async move { api.recover_guest("h", order).await });
        let call = async {
            sleep(ms(400)).await;
            self.operator.ask("call", move |api| call(api, id)).await
        };
        let (booted, answer) = tokio::join!(biased; boot, call);
        booted.unwrap();
        answer
    }
}

#[test]
fn an_old_ledger_does_not_keep_a_guest_beside_the_one_that_was_booted_in_its_place() {
    async fn script(scene: Scene, has_the_loss: bool) {
        sleep(ms(3000)).await;
        scene.create_idle("h", B).await;
        sleep(ms(3000)).await;
        let before_the_loss = scene.fleet.store.memory.backup();
        scene.fault(Kind::KillGuest, B, ms(0)).await;
        sleep(ms(5000)).await;
        let old = if has_the_loss { scene.fleet.store.memory.backup() } else { before_the_loss };
        let order = Recover { afresh: true, ..Recover::default() };
        let boot = |api: Arc<dyn FleetService>| async move { api.recover_guest("h", order).await };
        let forget = async {
            scene.until_copy(B, |_| true).await;
            scene.roll_back(old).await;
        };
        drop(tokio::join!(biased; scene.operator.ask("recover", boot), forget));
        sleep(ms(15_000)).await;
        let list = |api: Arc<dyn FleetService>| async move { api.guests(Filter::default()).await };
        let all = scene.operator.ask("guests", list).await.unwrap().items;
        let lost = Vec::from_iter(all.iter().filter(|it| it.name == "h").map(|it| it.lost));
        assert_eq!(lost, [false]);
    }
    play(|scene| script(scene, false));
    play(|scene| script(scene, true));
}

#[test]
fn a_lost_guest_is_not_deleted_while_it_is_booted_afresh() {
    play(|scene| async move {
        let deleted = scene.while_booting_afresh(|api, id| async move {
            api.guest_call(&id, GuestCall::Delete).await
        });
        assert!(deleted.await.is_err_and(|it| it.retryable), "it is deleted, and booted");
    });
}

#[test]
fn a_lost_guests_rules_do_not_change_while_it_is_booted_afresh() {
    play(|scene| async move {
        let changed = scene.while_booting_afresh(|api, id| async move {
            api.change_guest(&id, GuestChange { pinned: Some(Some(true)), ..Default::default() })
                .await
        });
        assert!(changed.await.is_err_and(|it| it.retryable), "the successor lacks the change");
    });
}

#[test]
fn a_member_of_a_full_spread_group_is_booted_afresh() {
    play(|scene| async move {
        for number in 0..MAX_GROUP {
            let spread = Some(Spread { group: "full".into(), by: "host".into() });
            let (name, host) = (format!("m{number}"), Some(B.into()));
            let guest = NewGuest { name, host, spread, request_id: None, ..the_guest() };
            let create = |api: Arc<dyn FleetService>| async move { api.create_guest(guest).await };
            scene.operator.ask("create", create).await.unwrap();
            scene.fault(Kind::KillGuest, B, ms(0)).await;
            sleep(ms(1500)).await;
        }
        let order = Recover { afresh: true, ..Recover::default() };
        let boot = |api: Arc<dyn FleetService>| async move { api.recover_guest("m0", order).await };
        scene.operator.ask("recover", boot).await.unwrap();
    });
}

/// Kills the guest so long after it was loaded, which its host takes `lag` to note.
async fn recover_and_die(
    scene: &Scene,
    host: &str,
    lag: Duration,
    after: Duration,
) -> Result<Guest> {
    scene.lose_in_a_move().await;
    scene.record(host, Harm::HostDisturbed, ms(30_000));
    scene.node(host).disk.lags.lock().1 = lag;
    let kill = async {
        scene.until_copy(host, |_| true).await;
        let shown = tokio::join!(biased; scene.call(CONTROLLER, GuestCall::Show), sleep(after)).0;
        assert!(shown.unwrap_err().retryable, "it is there, and is called lost");
        scene.fault(Kind::KillGuest, host, ms(0)).await;
    };
    let answer = tokio::join!(biased; scene.recover_on(host), kill).0;
    *scene.node(host).disk.lags.lock() = Default::default();
    answer
}

#[test]
fn a_recovery_whose_guest_dies_at_once_keeps_the_copy() {
    async fn script(scene: Scene, host: &str, lag: Duration) {
        let problem = recover_and_die(&scene, host, lag, ms(100)).await.unwrap_err();
        sleep(ms(5000)).await;
        let is_kept = scene.node(A).disk.files.lock().keys().any(|name| name.ends_with(".rescue"));
        assert!(is_kept, "the copy is gone");
        assert_eq!(problem.code, Code::Failed, "{problem}");
        assert!(scene.client.show().await.unwrap().rescued.is_some());
        scene.recover_on(host).await.expect("its last copy is refused");
        scene.fleet.truth.acknowledge_recovery(scene.client.guest);
    }
    play(|scene| script(scene, A, ms(200)));
    play(|scene| script(scene, C, ms(200)));
    play(|scene| script(scene, A, ms(1500)));
    play(|scene| script(scene, C, ms(1500)));
}

#[test]
fn a_recovery_whose_guest_could_take_commands_uses_up_the_copy_and_is_not_refused() {
    async fn script(scene: Scene, host: &str) {
        scene.lose_in_a_move().await;
        scene.record(host, Harm::HostDisturbed, ms(30_000));
        scene.node(host).disk.lags.lock().1 = ms(1500);
        let kill = async {
            scene.until_copy(host, runs).await;
            scene.fault(Kind::KillGuest, host, ms(0)).await;
        };
        tokio::join!(biased; scene.recover_on(host), kill).0.unwrap();
        *scene.node(host).disk.lags.lock() = Default::default();
        sleep(ms(5000)).await;
        assert_eq!(scene.recover_on(host).await.unwrap_err().code, Code::Lost);
    }
    play(|scene| script(scene, A));
    play(|scene| script(scene, C));
}

#[test]
fn a_recovered_guest_runs_only_once_its_saved_copy_is_used_up() {
    async fn script(scene: Scene, host: &str, kills_daemon: bool, death: Kind) {
        scene.lose_in_a_move().await;
        scene.record(host, Harm::HostDisturbed, ms(30_000));
        scene.node(host).disk.lags.lock().1 = ms(700);
        let kill = async {
            scene.until_copy(host, |_| true).await;
            if kills_daemon {
                scene.fault(Kind::KillHost, host, ms(3000)).await;
            }
            scene.until_copy(host, runs).await;
            scene.fault(death, host, ms(1)).await;
        };
        let _ = tokio::join!(biased; scene.recover_on(host), kill);
        *scene.node(host).disk.lags.lock() = Default::default();
        sleep(ms(20_000)).await;
        let refusal = scene.recover_on(host).await.expect_err("its saved copy is used twice");
        assert!(matches!(refusal.code, Code::Lost | Code::TooLate), "{refusal}");
    }
    play(|scene| script(scene, A, false, Kind::KillGuest));
    play(|scene| script(scene, C, false, Kind::PowerOff));
    play(|scene| script(scene, A, true, Kind::PowerOff));
    play(|scene| script(scene, C, true, Kind::KillGuest));
}

impl Scene {
    /// The guest is loaded on its keeper, whose disk is then full.
    async fn load_beside_a_full_disk(&self) {
        self.record(A, Harm::HostDisturbed, ms(30_000));
        self.node(A).disk.lags.lock().1 = ms(200);
        let slow = async {
            // The claim is on disk by then, and the guest is about to be loaded.
            while !self.node(A).disk.files.lock().keys().any(|it| it.ends_with(".recoveries")) {
                sleep(ms(1)).await;
            }
            self.node(A).disk.troubles.full.fetch_add(1, Relaxed);
        };
        let answer = tokio::join!(biased; self.recover_on(A), slow).0;
        assert!(answer.unwrap_err().outcome_unknown());
    }
}

async fn check_an_unused_copy_outlives_its_process(scene: Scene, restarts_daemon: bool) {
    scene.lose_in_a_move().await;
    scene.load_beside_a_full_disk().await;
    if restarts_daemon {
        scene.fault(Kind::KillHost, A, ms(100)).await;
    }
    sleep(ms(5000)).await;
    scene.fault(Kind::KillGuest, A, ms(1)).await;
    sleep(ms(2000)).await;
    scene.node(A).disk.troubles.full.fetch_sub(1, Relaxed);
    sleep(ms(20_000)).await;
    scene.recover_on(A).await.expect("a copy that never ran is used up");
    scene.fleet.truth.acknowledge_recovery(scene.client.guest);
}

#[test]
fn a_guest_that_dies_while_it_waits_for_a_disk_keeps_its_copy() {
    play(|scene| check_an_unused_copy_outlives_its_process(scene, false));
}

#[test]
fn a_waiting_guest_that_dies_after_its_daemon_has_restarted_keeps_its_copy() {
    play(|scene| check_an_unused_copy_outlives_its_process(scene, true));
}

#[test]
fn a_waiting_guest_is_neither_lost_nor_deleted_after_the_ledger_has_forgotten_its_recovery() {
    async fn script(scene: Scene, is_empty: bool, restarts_daemon: bool) {
        scene.lose_in_a_move().await;
        let old = scene.fleet.store.memory.backup();
        scene.load_beside_a_full_disk().await;
        if restarts_daemon {
            scene.fault(Kind::KillHost, A, ms(100)).await;
        }
        scene.roll_back(if is_empty { Backup::default() } else { old }).await;
        for _ in 0..100 {
            sleep(ms(200)).await;
            for call in [GuestCall::Show, GuestCall::Delete] {
                let answer = scene.call(CONTROLLER, call).await;
                assert!(answer.as_ref().is_err_and(|it| it.retryable), "{answer:?}");
            }
        }
        scene.fault(Kind::KillGuest, A, ms(1)).await;
        sleep(ms(2000)).await;
        scene.node(A).disk.troubles.full.fetch_sub(1, Relaxed);
        sleep(ms(20_000)).await;
        scene.recover_on(A).await.expect("a copy that never ran is used up");
        scene.fleet.truth.acknowledge_recovery(scene.client.guest);
    }
    play(|scene| script(scene, false, false));
    play(|scene| script(scene, true, false));
    play(|scene| script(scene, false, true));
    play(|scene| script(scene, true, true));
}

#[test]
fn a_suspend_that_only_a_saved_copy_has_is_not_told_that_its_guest_is_lost() {
    async fn script(scene: Scene, has_acted: bool) {
        let suspend = || GuestCall::Command(CommandCall::new("stop", Command::Suspend));
        sleep(ms(3000)).await;
        if has_acted {
            scene.fleet.wires.lose_all(r#"{"keep_stops""#, ms(30_000));
            scene.call(A, suspend()).await.unwrap();
        }
        scene.lose_in_a_move().await;
        let mut files = scene.node(A).disk.files.lock().clone();
        files.remove("stops.json");
        scene.fault(Kind::PowerOff, A, ms(1000)).await;
        scene.swap_disk(A, files).await;
        sleep(ms(8000)).await;
        let refusal = scene.call(CONTROLLER, suspend()).await.unwrap_err();
        assert_eq!(refusal.code, if has_acted { Code::TooOld } else { Code::Lost });
        let back = scene.operator.recover(&scene.client).await.unwrap();
        assert_eq!(back.suspended_at.is_some(), has_acted);
    }
    play(|scene| script(scene, true));
    play(|scene| script(scene, false));
}

#[test]
fn a_recovered_guest_waits_while_no_disk_can_note_its_start_and_is_not_shown_as_running() {
    play(|scene| async move {
        scene.lose_in_a_move().await;
        scene.load_beside_a_full_disk().await;
        sleep(ms(5000)).await;
        assert!(!scene.process().inspect(runs), "it runs while its saved copy can be used again");
        let stop = GuestCall::Command(CommandCall::new("stop", Command::Suspend));
        for call in [GuestCall::Show, stop] {
            assert!(scene.call(CONTROLLER, call).await.unwrap_err().retryable);
        }
        scene.node(A).disk.troubles.full.fetch_sub(1, Relaxed);
        assert!(scene.until_copy(A, runs).await < ms(3000));
        scene.fleet.truth.acknowledge_recovery(scene.client.guest);
    });
}

impl Scene {
    /// One that no client calls.
    pub(super) async fn create_idle(&self, name: &str, host: &str) -> Guest {
        let (name, host) = (name.into(), Some(host.into()));
        let guest = NewGuest { name, host, request_id: None, ..the_guest() };
        let create = |api: Arc<dyn FleetService>| async move { api.create_guest(guest).await };
        self.operator.ask("create", create).await.unwrap()
    }

    /// B dies for good, and the ledger restarts on that disk.
    pub(super) async fn lose_b_and_restart_on(&self, disk: Backup) {
        self.fleet.lose_for_good(&self.node(B));
        self.roll_back(disk).await;
        sleep(ms(8000)).await;
    }

    /// Returns whether it then shows `guests_unknown`.
    pub(super) async fn retire_b(&self) -> bool {
        while self.operator.retire_the_dead().await.is_err() {}
        let host = self.operator.ask("host", |api| async move { api.host(B).await }).await;
        host.unwrap().guests_unknown
    }

    /// Waits until the other hosts have dropped the names that the ledger lacks.
    pub(super) async fn excuse_b(&self) {
        let excuse = |api: Arc<dyn FleetService>| async move { api.excuse(B, "excuse").await };
        self.operator.ask("excuse", excuse).await.unwrap();
        sleep(ms(8000)).await;
    }
}

#[test]
fn an_excuse_before_the_retirement_does_not_hide_what_an_old_ledger_forgot() {
    async fn script(scene: Scene, is_old: bool, restarts: bool) {
        sleep(ms(3000)).await;
        let (store, old) = (&scene.fleet.store.memory, scene.fleet.store.memory.backup());
        scene.create_idle("h", B).await;
        sleep(ms(3000)).await;
        scene.lose_b_and_restart_on(if is_old { old } else { store.backup() }).await;
        scene.excuse_b().await;
        if restarts {
            scene.roll_back(store.backup()).await;
            sleep(ms(8000)).await;
        }
        assert!(!scene.retire_b().await, "a false alarm");
        assert!(scene.listed("h").await.is_some_and(|it| it.lost && it.host == B));
    }
    play(|scene| script(scene, true, false));
    play(|scene| script(scene, true, true));
    play(|scene| script(scene, false, false));
}

#[test]
fn an_excused_host_that_has_answered_since_has_no_unknown_guests() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        let (store, old) = (&scene.fleet.store.memory, scene.fleet.store.memory.backup());
        scene.create_idle("h", B).await;
        sleep(ms(3000)).await;
        let away = scene.fault(Kind::KillHost, B, ms(20_000)).await;
        scene.roll_back(old).await;
        sleep(ms(8000)).await;
        scene.excuse_b().await;
        away.await.unwrap();
        sleep(ms(8000)).await;
        scene.lose_b_and_restart_on(store.backup()).await;
        assert!(!scene.retire_b().await);
    });
}

#[test]
fn a_guest_that_moved_after_the_ledgers_disk_was_copied_is_lost_on_its_dead_host() {
    play(|scene| async move {
        scene.create_idle("h", C).await;
        sleep(ms(3000)).await;
        let old = scene.fleet.store.memory.backup();
        let id = scene.start(NewMigration { guest: "h".into(), ..move_to(B) }).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
        sleep(ms(4000)).await;
        scene.lose_b_and_restart_on(old).await;
        scene.retire_b().await;
        sleep(ms(3000)).await;
        let list = |api: Arc<dyn FleetService>| async move { api.guests(Filter::default()).await };
        let listed = scene.operator.ask("guests", list).await.unwrap().items;
        let host = &listed.iter().find(|it| it.name == "h" && it.lost).unwrap().host;
        assert_eq!(host, B, "nothing shows that it died there");
    });
}

#[test]
fn a_deletion_that_is_trimmed_while_a_host_is_awaited_is_not_taken_for_a_forgotten_guest() {
    play(|scene| async move {
        let guest = scene.create_idle("h", C).await;
        scene.fleet.truth.allow_deletion(guest.id.parse().unwrap());
        let delete = |api: Arc<dyn FleetService>| async move {
            api.guest_call("h", GuestCall::Delete).await
        };
        scene.operator.ask("delete", delete).await.unwrap();
        sleep(ms(3000)).await;
        scene.lose_b_and_restart_on(scene.fleet.store.memory.backup()).await;
        sleep(KEEP_FINISHED + ms(10_000)).await;
        assert!(!scene.retire_b().await, "it has forgotten nothing");
    });
}

#[test]
fn a_create_that_was_given_up_is_not_taken_for_a_forgotten_guest() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        scene.cut(Some(CONTROLLER), Some(C), ms(1000)).await;
        let (name, host) = ("h".into(), Some(C.into()));
        let guest = NewGuest { name, host, request_id: None, ..the_guest() };
        let door = scene.node(CONTROLLER).fleet_door().unwrap();
        drop(door.life.spawn(async move { door.service.create_guest(guest).await }));
        sleep(ms(500)).await;
        scene.fault(Kind::PowerOff, C, ms(1000)).await;
        scene.lose_b_and_restart_on(scene.fleet.store.memory.backup()).await;
        sleep(ms(14_000)).await;
        scene.excuse_b().await;
        assert!(!scene.retire_b().await, "a false alarm");
    });
}

impl Scene {
    /// The ledger's disk is empty, or from before the guest.
    async fn assert_outlives_its_host_and(&self, disk: Backup) {
        self.create_idle("h", B).await;
        sleep(ms(3000)).await;
        self.lose_b_and_restart_on(disk).await;
        self.retire_b().await;
        sleep(ms(3000)).await;
        assert!(self.listed("g").await.is_some());
        let listed = self.listed("h").await.expect("its guest is forgotten");
        assert_eq!(
            (listed.lost, listed.host.as_str(), listed.doubts),
            (true, B, Doubts { maybe_deleted: true, ..Doubts::default() })
        );
    }
}

#[test]
fn a_guest_is_listed_as_lost_after_its_host_has_died_with_the_ledger() {
    play(|scene| async move { scene.assert_outlives_its_host_and(Backup::default()).await });
}

#[test]
fn a_dead_hosts_guest_that_is_newer_than_the_ledgers_disk_is_listed_as_lost() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        scene.assert_outlives_its_host_and(scene.fleet.store.memory.backup()).await;
    });
}

impl Scene {
    /// Returns the ledger's disk from before the move.
    pub(super) async fn move_a_new_guest_to_b(&self, from: &str) -> Backup {
        self.create_idle("h", from).await;
        sleep(ms(3000)).await;
        let old = self.fleet.store.memory.backup();
        let id = self.start(NewMigration { guest: "h".into(), ..move_to(B) }).await;
        assert_eq!(self.end_of(&id).await.1, Landed::Destination);
        sleep(ms(4000)).await;
        old
    }

    async fn assert_host_is_unknown_after(&self, old: Backup) {
        self.lose_b_and_restart_on(old).await;
        self.retire_b().await;
        sleep(ms(3000)).await;
        let listed = self.listed("h").await.unwrap();
        assert!(listed.lost);
        assert!(listed.doubts.host_unknown, "it is said to have died on {}", listed.host);
    }
}

#[test]
fn a_lost_guests_host_is_unknown_if_its_former_one_is_dead_too() {
    play(|scene| async move {
        let old = scene.move_a_new_guest_to_b(A).await;
        scene.fleet.lose_for_good(&scene.node(A));
        scene.assert_host_is_unknown_after(old).await;
    });
}

#[test]
fn a_lost_guests_host_is_unknown_if_128_have_left_its_former_one_since() {
    play(|scene| async move {
        let old = scene.move_a_new_guest_to_b(C).await;
        for number in 0..128 {
            let guest = scene.create_idle(&format!("n{number}"), C).await;
            let id = scene.start(NewMigration { guest: guest.id.clone(), ..move_to(A) }).await;
            assert_eq!(scene.end_of(&id).await.1, Landed::Destination);
            scene.delete_idle(guest).await;
        }
        sleep(ms(4000)).await;
        scene.assert_host_is_unknown_after(old).await;
    });
}

impl Scene {
    /// C's daemon dies as the guest starts there, before the keeper can note that.
    async fn recover_once_and_kill_the_daemon(&self, when: fn(&Copy) -> bool) {
        self.record(A, Harm::HostDisturbed, ms(10_000));
        self.record(C, Harm::HostDisturbed, ms(10_000));
        self.fleet.wires.lose_all("use_up_rescue", ms(10_000));
        self.node(C).disk.lags.lock().1 = ms(200);
        let kill = async {
            self.until_copy(C, when).await;
            self.fault(Kind::KillHost, C, ms(100)).await;
        };
        assert!(tokio::join!(biased; self.recover_once(), kill).0.unwrap_err().outcome_unknown());
        *self.node(C).disk.lags.lock() = Default::default();
    }

    async fn recover_once(&self) -> Result<Guest> {
        let (host, request_id) = (Some(C.into()), Some("once".into()));
        let order = Recover { host, request_id, ..Recover::default() };
        self.operator.ask("recover", |api| async move { api.recover_guest("g", order).await }).await
    }

    async fn assert_repeat_succeeds(&self) {
        let repeat = loop {
            match self.recover_once().await {
                Err(problem) if problem.retryable => sleep(ms(20)).await,
                answer => break answer,
            }
        };
        self.until_copy(C, runs).await;
        assert_ne!(
            repeat.as_ref().err().map(|it| it.code),
            Some(Code::TooLate),
            "its own repeat is refused"
        );
        assert_eq!(repeat.unwrap().host, C);
        self.fleet.truth.acknowledge_recovery(self.client.guest);
    }
}

#[test]
fn a_recovery_whose_daemon_dies_answers_its_repeat_beside_a_silent_keeper() {
    async fn script(scene: Scene, when: fn(&Copy) -> bool) {
        scene.lose_in_a_move().await;
        scene.recover_once_and_kill_the_daemon(when).await;
        scene.fault(Kind::KillHost, A, ms(20_000)).await;
        scene.assert_repeat_succeeds().await;
    }
    play(|scene| script(scene, |_| true));
    play(|scene| script(scene, runs));
}

#[test]
fn a_guest_stays_lost_on_its_later_host_although_its_former_one_has_lost_its_disk() {
    play(|scene| async move {
        let old = scene.move_a_new_guest_to_b(C).await;
        scene.fault(Kind::PowerOff, B, ms(1000)).await.await.unwrap();
        sleep(ms(10_000)).await;
        let listed = scene.listed("h").await.unwrap();
        assert!(listed.lost && listed.host == B);
        scene.swap_disk(C, Files::default()).await;
        sleep(ms(5000)).await;
        scene.roll_back(old).await;
        sleep(ms(20_000)).await;
        let listed = scene.listed("h").await.unwrap();
        assert!(listed.lost);
        assert_eq!(listed.host, B, "it is listed under its former host");
    });
}

#[test]
fn a_guest_outlives_its_host_and_the_ledger_from_the_moment_that_its_create_is_answered() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        let id = scene.create_idle("h", B).await.id;
        for host in [A, C] {
            scene.fault(Kind::PowerOff, host, ms(100)).await;
        }
        scene.lose_b_and_restart_on(Backup::default()).await;
        let listed = scene.listed("h").await.expect("it is forgotten");
        assert!(listed.id == id && listed.doubts.unconfirmed && !listed.lost, "{listed:?}");

        // It may run on B, with rules that the ledger lacks.
        let change = GuestChange { pinned: Some(Some(true)), ..Default::default() };
        let pin = |api: Arc<dyn FleetService>| async move { api.change_guest("h", change).await };
        assert!(scene.operator.ask("pin", pin).await.is_err_and(|it| it.retryable));
        scene.excuse_b().await;
        assert!(scene.listed("h").await.is_some_and(|it| it.doubts.unconfirmed && !it.lost));
    });
}

#[test]
fn a_guest_that_only_its_carriers_know_of_is_not_said_to_have_died_where_it_was_made() {
    play(|scene| async move {
        scene.move_a_new_guest_to_b(C).await;
        scene.lose_b_and_restart_on(Backup::default()).await;
        scene.retire_b().await;
        let listed = scene.listed("h").await.expect("it is forgotten");
        assert!(listed.lost && listed.doubts.host_unknown, "{listed:?}");
    });
}

#[test]
fn a_create_succeeds_while_the_other_hosts_are_heard_and_cannot_be_called() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        scene.record(CONTROLLER, Harm::HostDisturbed, ms(20_000));
        scene.fleet.wires.lose_all(r#"{"exchange":{"offer""#, ms(20_000));
        scene.create_idle("h", A).await;
    });
}
