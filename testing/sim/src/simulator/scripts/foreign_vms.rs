//! A machine that also runs VMs which are not Stillpoint's.

use std::sync::atomic::AtomicBool;

use super::*;
use crate::simulator::operator::OWNER;

struct Libvirt(AtomicBool);

#[async_trait::async_trait]
impl stillpoint_host::Platform for Libvirt {
    async fn reboot_obstacle(&self) -> Option<String> {
        self.0.load(Relaxed).then(|| "a VM runs".into())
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
fn a_host_is_safe_to_reboot_only_while_no_foreign_vm_runs() {
    play(|scene| async move {
        let libvirt = Arc::new(Libvirt(true.into()));
        *scene.node(B).platform.lock() = Some(libvirt.clone());
        scene.fault(Kind::KillHost, B, ms(100)).await.await.unwrap();
        let order = NewDrain { hosts: vec![B.into()], ..NewDrain::default() };
        let start =
            scene.operator.ask("drain", |api| async move { api.start_drain(order, OWNER).await });
        let id = start.await.unwrap().id;
        sleep(ms(3000)).await;
        let drain =
            scene.operator.ask("look", |api| async move { api.drain(&id).await }).await.unwrap();
        assert_eq!(drain.state, DrainState::Blocked);
        assert_eq!(drain.blockers[0].reason, "a VM runs");
        for runs in [false, true, false] {
            libvirt.0.store(runs, Relaxed);
            sleep(ms(2000)).await;
            let host = scene.operator.ask("host", |api| async move { api.host(B).await }).await;
            assert_eq!(host.unwrap().safe_to_reboot, !runs);
        }
    });
}

#[test]
fn a_dry_run_foresees_that_or_has_a_doubt() {
    const TAKES_VMS: (&str, &str) = (r#""checks_holds":"#, r#""qemu":{},"checks_holds":"#);
    const AS_0_4: (&str, &str) = (r#"{"reboot_obstacle":"#, r#"{"unknown":"#);
    play(|scene| async move {
        let libvirt = Arc::new(Libvirt(true.into()));
        *scene.node(B).platform.lock() = Some(libvirt.clone());
        *scene.fleet.wires.dialect.lock() = Some((B, &[TAKES_VMS]));
        scene.fault(Kind::KillHost, B, ms(100)).await.await.unwrap();
        sleep(ms(3000)).await;
        let foretell = async || {
            let order = NewDrain { hosts: vec![B.into()], dry_run: true, ..NewDrain::default() };
            let start =
                |api: Arc<dyn FleetService>| async move { api.start_drain(order, OWNER).await };
            let drain = scene.operator.ask("drain", start).await.unwrap();
            (drain.state, drain.doubts.len())
        };
        assert_eq!(foretell().await, (DrainState::Blocked, 0));
        libvirt.0.store(false, Relaxed);
        assert_eq!(foretell().await, (DrainState::Done, 0));
        *scene.fleet.wires.dialect.lock() = Some((B, &[TAKES_VMS, AS_0_4]));
        assert_eq!(foretell().await, (DrainState::Done, 1));
    });
}

#[test]
fn a_runner_that_repeats_its_begin_is_told_to_wait_while_its_host_is_unsafe() {
    play(|scene| async move {
        let libvirt = Arc::new(Libvirt(false.into()));
        *scene.node(B).platform.lock() = Some(libvirt.clone());
        scene.fault(Kind::KillHost, B, ms(100)).await.await.unwrap();
        let order = NewRollout { hosts: vec![B.into()], ..NewRollout::default() };
        let start =
            |api: Arc<dyn FleetService>| async move { api.start_rollout(order, OWNER).await };
        let id = scene.operator.ask("roll", start).await.unwrap().id;
        for runs in [false, true, false] {
            libvirt.0.store(runs, Relaxed);
            sleep(ms(5000)).await;
            scene.operator.ask("host", |api| async move { api.host(B).await }).await.unwrap();
            sleep(ms(2000)).await;
            let id = id.clone();
            let begin =
                |api: Arc<dyn FleetService>| async move { api.begin_patch(&id, B, "r").await };
            let refusal = scene.operator.ask("begin", begin).await.err();
            assert_eq!(refusal.map(|it| it.retryable), runs.then_some(true));
        }
    });
}

impl Scene {
    /// A rollout of A alone, whose window lasts so long, and what can start a foreign VM there.
    async fn roll_beside_libvirt(&self, runs: bool, window: &str) -> (String, Arc<Libvirt>) {
        let libvirt = Arc::new(Libvirt(runs.into()));
        *self.node(A).platform.lock() = Some(libvirt.clone());
        self.fault(Kind::KillHost, A, ms(100)).await.await.unwrap();
        sleep(ms(3000)).await;
        let until = Some(Until::Text(window.into()));
        let order = NewRollout { hosts: vec![A.into()], until, ..NewRollout::default() };
        let start =
            |api: Arc<dyn FleetService>| async move { api.start_rollout(order, OWNER).await };
        (self.operator.ask("roll", start).await.unwrap().id, libvirt)
    }

    pub(super) async fn rollout(&self, id: &str) -> Rollout {
        let id = id.to_owned();
        let read =
            |api: Arc<dyn FleetService>| async move { api.rollout(&id, Seen::default()).await };
        self.operator.ask("rollout", read).await.unwrap()
    }
}

#[test]
fn a_rollout_empties_no_host_while_a_foreign_vm_runs_there() {
    play(|scene| async move {
        let (id, libvirt) = scene.roll_beside_libvirt(true, "1h").await;
        sleep(ms(10_000)).await;
        let rollout = scene.rollout(&id).await;
        assert_eq!((rollout.state, rollout.moved_guests), (RolloutState::Blocked, 0));
        assert_eq!(rollout.blockers[0].reason, "a VM runs");
        libvirt.0.store(false, Relaxed);
        sleep(ms(15_000)).await;
        assert_eq!(scene.rollout(&id).await.hosts[0].state, TurnState::Ready);
        scene.cancel_rollout(id).await;
    });
}

#[test]
fn a_rollout_still_says_why_a_host_was_not_patched_after_its_window_and_a_restart() {
    // The VM is there from the start, or comes in the turn: long before the window ends, or just.
    async fn night(scene: Scene, comes_after: Option<Duration>) {
        let (id, libvirt) = scene.roll_beside_libvirt(comes_after.is_none(), "20s").await;
        sleep(comes_after.unwrap_or_default()).await;
        libvirt.0.store(true, Relaxed);
        // A look at the host finds the VM.
        drop(scene.operator.ask("host", |api| async move { api.host(A).await }).await);
        for _ in 0..2 {
            sleep(ms(40_000)).await;
            let rollout = scene.rollout(&id).await;
            let reasons = Vec::from_iter(rollout.blockers.iter().map(|it| &*it.reason));
            assert_eq!((rollout.state, reasons), (RolloutState::Paused, vec!["a VM runs"]));
            scene.fault(Kind::KillController, CONTROLLER, ms(100)).await;
        }
        sleep(ms(10_000)).await;
        scene.cancel_rollout(id).await;
    }
    play(|scene| night(scene, None));
    play(|scene| night(scene, Some(ms(3000))));
    play(|scene| night(scene, Some(ms(18_000))));
}
