//! The ledger loses its disk, and so do the hosts that carry what it had.

use super::*;
use crate::simulator::operator::OWNER;

const C: &str = "h2";

impl Scene {
    /// Only saved copies are left.
    async fn wipe_with_the_ledger(&self, hosts: &[&str]) {
        let frozen = self.fault(Kind::FreezeController, CONTROLLER, ms(1000)).await;
        for host in hosts {
            let mut files = self.node(host).disk.files.lock().clone();
            files.retain(|name, _| name.ends_with(".rescue"));
            self.swap_disk(host, files).await;
        }
        self.roll_back(Backup::default()).await;
        frozen.await.unwrap();
        sleep(ms(15_000)).await;
    }

    /// B is handed out, and then these hosts lose their disks.
    async fn assert_patched_host_stays_empty(self, hosts: &[&str]) {
        let order = NewRollout { hosts: vec![B.into()], ..NewRollout::default() };
        let started =
            self.operator.ask("roll", |api| async move { api.start_rollout(order, OWNER).await });
        let id = started.await.unwrap().id;
        self.until_b_is(&id, TurnState::Ready).await;
        let own = id.clone();
        let begun =
            self.operator.ask("begin", |api| async move { api.begin_patch(&own, B, &own).await });
        begun.await.unwrap();
        sleep(ms(1000)).await;
        self.wipe_with_the_ledger(hosts).await;
        let new =
            NewGuest { name: "h".into(), host: Some(B.into()), request_id: None, ..the_guest() };
        let made =
            self.operator.ask("create", |api| async move { api.create_guest(new).await }).await;
        assert_eq!(
            made.expect_err("a host that is being patched gets a guest").code,
            Code::NoCapacity
        );
        let finish = |api: Arc<dyn FleetService>| async move {
            api.finish_patch(&id, B, Finish::new(Ok(()))).await
        };
        self.operator.ask("finish", finish).await.unwrap();
    }
}

#[test]
fn a_dead_host_that_nobody_remembers_blocks_no_recovery() {
    play(|scene| async move {
        scene.lose_in_a_move().await;
        scene.fleet.lose_for_good(&scene.node(C));
        scene.wipe_with_the_ledger(&[A, B]).await;
        let shown = scene.operator.ask("host", |api| async move { api.host(C).await }).await;
        assert_eq!(shown.unwrap_err().code, Code::NotFound);
        scene.operator.retire_the_dead().await.unwrap();
        let order = Recover { powered_off: vec![C.into()], ..Recover::default() };
        let recovered =
            scene.operator.ask("recover", |api| async move { api.recover_guest("g", order).await });
        recovered.await.unwrap();
    });
}

#[test]
fn any_one_disk_keeps_guests_from_a_host_that_is_being_patched() {
    play(|scene| scene.assert_patched_host_stays_empty(&[A, B]));
    play(|scene| scene.assert_patched_host_stays_empty(&[A, C]));
    play(|scene| scene.assert_patched_host_stays_empty(&[B, C]));
}

// Known issue: patched-host-gets-a-guest-once-every-disk-is-lost.
#[test]
#[should_panic(expected = "a host that is being patched gets a guest")]
fn so_it_stays_if_every_disk_is_lost() {
    play(|scene| scene.assert_patched_host_stays_empty(&[A, B, C]));
}
