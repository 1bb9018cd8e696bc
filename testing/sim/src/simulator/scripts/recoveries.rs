//! `guest recover`, when it does not go smoothly.

use std::sync::atomic::AtomicBool;

use super::*;
use crate::simulator::operator::OWNER;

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
struct Shutdown(AtomicBool);

#[async_trait::async_trait]
impl stillpoint_host::Platform for Shutdown {
    fn problems(&self) -> Vec<HostProblem> {
        let problem = || HostProblem::new("shutdown_due", "its machine is shutting down");
        Vec::from_iter(self.0.load(Relaxed).then(problem))
    }

    fn shortage(&self, _: &[u16]) -> Option<String> {
        None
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
