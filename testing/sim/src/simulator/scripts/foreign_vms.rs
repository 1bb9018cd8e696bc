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
