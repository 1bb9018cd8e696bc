//! A machine that is rebooted without a rollout.

use std::sync::atomic::AtomicBool;

use super::*;

/// Whether its shutdown has begun.
#[derive(Default)]
struct Rebooting(AtomicBool);

#[async_trait::async_trait]
impl stillpoint_host::Platform for Rebooting {
    fn problems(&self) -> Vec<HostProblem> {
        Vec::from_iter(self.wants_drain().then(|| HostProblem::new("shutdown_due", "a reboot")))
    }

    async fn try_to_start(&self) -> Result<(), String> {
        Ok(())
    }

    fn wants_drain(&self) -> bool {
        self.0.load(Relaxed)
    }

    fn build(&self) -> &str {
        ""
    }

    fn runtime_folder(&self) -> Option<std::path::PathBuf> {
        None
    }
}

#[test]
fn a_host_that_has_taken_its_leave_is_not_missing() {
    async fn script(scene: Scene, name: &str) {
        let (machine, node) = (Arc::new(Rebooting::default()), scene.node(name));
        *node.platform.lock() = Some(machine.clone());
        scene.fault(Kind::KillHost, name, ms(100)).await.await.unwrap();
        sleep(ms(3000)).await;
        machine.0.store(true, Relaxed);
        while !node.computer.processes().is_empty() {
            sleep(ms(1)).await;
        }
        let (door, began) = (node.host_door().unwrap(), Instant::now());
        door.life.spawn(async move { door.service.take_leave().await }).await.unwrap();
        assert!(began.elapsed() < ms(3000), "{:?}", began.elapsed());
        let outage = scene.fault(Kind::PowerOff, name, ms(20_000)).await;
        sleep(ms(15_000)).await;
        let census = scene.operator.ask("census", |api| async move { api.census().await }).await;
        let Census { hosts_silent, hosts_missing, drains_blocked, .. } = census.unwrap();
        assert_eq!((hosts_silent, hosts_missing, drains_blocked), (1, 0, 0));
        machine.0.store(false, Relaxed);
        outage.await.unwrap();
    }
    play(|scene| script(scene, A));
    play(|scene| script(scene, B));
}
