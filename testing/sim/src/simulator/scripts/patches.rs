//! Patches after which a host can do less than it could.

use parking_lot::Mutex;

use super::*;
use crate::simulator::operator::OWNER;

const PATCH_TIMEOUT: Duration = Duration::from_secs(40);

/// A machine whose daemon knows of a change to QEMU only once it has tried that.
#[derive(Default)]
struct Patchable {
    installed: Mutex<QemuOffer>,
    tried: Mutex<QemuOffer>,
    problems: Mutex<Vec<HostProblem>>,
}

#[async_trait::async_trait]
impl stillpoint_host::Platform for Patchable {
    fn qemu(&self) -> Option<Arc<QemuOffer>> {
        Some(self.tried.lock().clone().into())
    }

    async fn try_qemu(&self) {
        sleep(ms(500)).await;
        *self.tried.lock() = self.installed.lock().clone();
    }

    fn problems(&self) -> Vec<HostProblem> {
        self.problems.lock().clone()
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

impl Scene {
    /// A rollout of B, which has been handed out.
    async fn hand_out_b(&self) -> (String, Arc<Patchable>) {
        let machine = Arc::new(Patchable::default());
        machine.installed.lock().has_uefi = true;
        machine.tried.lock().has_uefi = true;
        *self.node(B).platform.lock() = Some(machine.clone());
        self.fault(Kind::KillHost, B, ms(100)).await.await.unwrap();
        let patch_timeout = Some(Span(PATCH_TIMEOUT));
        let order = NewRollout { hosts: vec![B.into()], patch_timeout, ..NewRollout::default() };
        let start =
            |api: Arc<dyn FleetService>| async move { api.start_rollout(order, OWNER).await };
        sleep(ms(3000)).await;
        let id = self.operator.ask("roll", start).await.unwrap().id;
        self.until_b_is(&id, TurnState::Ready).await;
        let own = id.clone();
        let begin = |api: Arc<dyn FleetService>| async move { api.begin_patch(&own, B, "b").await };
        self.operator.ask("begin", begin).await.unwrap();
        (id, machine)
    }

    async fn finish_b(&self, id: &str, force: bool, accept_changes: bool) -> Result<RolloutHost> {
        let (id, said) = (id.to_owned(), Finish { force, accept_changes, ..Finish::new(Ok(())) });
        self.operator.ask("finish", |api| async move { api.finish_patch(&id, B, said).await }).await
    }

    async fn assert_b_is(&self, id: &str, state: TurnState, words: &str) {
        let host = self.rollout(id).await.hosts.remove(0);
        assert_eq!((host.state, host.cordoned), (state, true));
        assert!(host.detail.as_ref().is_some_and(|it| it.contains(words)), "{host:?}");
    }
}

#[test]
fn a_host_whose_patch_breaks_qemu_fails_and_is_done_only_once_that_is_repaired() {
    play(|scene| async move {
        let (id, machine) = scene.hand_out_b().await;
        machine.installed.lock().unusable = Some("libaio.so.1 is missing".into());
        scene.finish_b(&id, false, false).await.unwrap();
        scene.assert_b_is(&id, TurnState::Patching, "libaio.so.1 is missing").await;
        sleep(PATCH_TIMEOUT + ms(2000)).await;
        scene.assert_b_is(&id, TurnState::Failed, "libaio.so.1 is missing").await;
        assert_eq!(scene.rollout(&id).await.state, RolloutState::Halted);
        let host = scene.operator.ask("host", |api| async move { api.host(B).await }).await;
        assert_eq!(host.unwrap().problems[0].code, "qemu_unusable");

        assert_eq!(scene.finish_b(&id, true, false).await.unwrap_err().code, Code::NotReady);
        machine.installed.lock().unusable = None;
        assert_eq!(scene.finish_b(&id, true, false).await.unwrap().state, TurnState::Done);
    });
}

#[test]
fn what_a_host_could_do_is_known_after_its_reboot_and_a_lost_ledger() {
    async fn script(scene: Scene) {
        let (id, machine) = scene.hand_out_b().await;
        *machine.installed.lock() = QemuOffer::default();
        *machine.tried.lock() = QemuOffer::default();
        scene.fault(Kind::PowerOff, B, ms(1000)).await.await.unwrap();
        sleep(ms(3000)).await;
        scene.roll_back(Backup::default()).await;
        sleep(ms(12_000)).await;
        scene.finish_b(&id, false, false).await.unwrap();
        scene.fault(Kind::KillController, CONTROLLER, ms(100)).await;
        sleep(ms(12_000)).await;
        scene.assert_b_is(&id, TurnState::Patching, "it has lost the firmware UEFI").await;
        assert_eq!(scene.finish_b(&id, false, true).await.unwrap().state, TurnState::Done);
    }
    play(script);
    play_on_etcd(script);
}

#[test]
fn a_host_is_done_once_a_problem_of_its_boot_has_passed() {
    play(|scene| async move {
        let (id, machine) = scene.hand_out_b().await;
        let reboot = scene.fault(Kind::PowerOff, B, ms(2000)).await;
        machine.problems.lock().push(HostProblem::new("bridge_down", "br0 has no carrier"));
        scene.finish_b(&id, false, false).await.unwrap();
        reboot.await.unwrap();
        sleep(ms(10_000)).await;
        scene.assert_b_is(&id, TurnState::Patching, "br0 has no carrier").await;
        machine.problems.lock().clear();
        sleep(ms(5000)).await;
        assert_eq!(scene.rollout(&id).await.state, RolloutState::Done);
    });
}

#[test]
fn a_host_of_0_5_1_is_judged_by_its_heartbeats() {
    const AS_0_5_1: (&str, &str) = (r#"{"examine":"#, r#"{"unknown":"#);
    play(|scene| async move {
        *scene.fleet.wires.dialect.lock() = Some((B, &[AS_0_5_1]));
        let (id, machine) = scene.hand_out_b().await;
        machine.tried.lock().has_uefi = false;
        scene.fault(Kind::PowerOff, B, ms(1000)).await;
        scene.finish_b(&id, false, false).await.unwrap();
        sleep(ms(10_000)).await;
        scene.assert_b_is(&id, TurnState::Patching, "it has lost the firmware UEFI").await;
        machine.tried.lock().has_uefi = true;
        sleep(ms(5000)).await;
        assert_eq!(scene.rollout(&id).await.state, RolloutState::Done);
    });
}

#[test]
fn a_host_whose_heartbeats_no_longer_arrive_is_not_done() {
    play(|scene| async move {
        let (id, _) = scene.hand_out_b().await;
        scene.record(B, Harm::HostDisturbed, ms(20_000));
        scene.fleet.wires.lose_all("h1>heartbeat", ms(20_000));
        scene.fault(Kind::KillHost, B, ms(100)).await.await.unwrap();
        sleep(ms(2000)).await;
        scene.finish_b(&id, false, false).await.unwrap();
        sleep(ms(12_000)).await;
        scene.assert_b_is(&id, TurnState::Patching, "no_controller").await;
        scene.until_b_is(&id, TurnState::Done).await;
    });
}
