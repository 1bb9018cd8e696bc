//! A rollout ends well only if the guests that it has shut down run again.

use super::*;
use crate::simulator::scripts::turns::{C, named, rolling};

impl Scene {
    async fn pin(&self, name: &str, host: &str, spread: Option<&str>) -> Arc<Tenant> {
        let spread = spread.map(|group| Spread { group: group.into(), by: "host".into() });
        let guest = idle_guest(name.into(), host.into());
        let guest = NewGuest { pinned: true, if_pinned: IfPinned::Shutdown, spread, ..guest };
        Tenant::create(&self.operator, guest, Some(ms(0))).await.unwrap()
    }

    /// Patches the first host that is ready, and returns its name.
    async fn patch_next(&self, id: &str) -> String {
        let rollout = self.until_rollout(id, |it| !named(it, TurnState::Ready).is_empty()).await;
        let host = named(&rollout, TurnState::Ready)[0];
        self.patch(id, host, Ok(())).await;
        host.into()
    }

    /// Of B and C, where the first guest to be started again fails to boot.
    async fn break_the_first_boot(&self, soak: Option<Span>) -> (String, [Arc<Tenant>; 2]) {
        let mut both = [self.pin("b", B, None).await, self.pin("c", C, None).await];
        both.iter().for_each(|vm| vm.wishes(|it| it.breaks_in_its_patch = true));
        let id = self.order(NewRollout { soak, ..rolling(&[B, C], 1) }).await.unwrap().id;
        if self.patch_next(&id).await == C {
            both.reverse();
        }
        both[1].wishes(|it| it.breaks_in_its_patch = false);
        (id, both)
    }
}

#[test]
fn a_failed_start_is_named_and_keeps_the_next_replica_up() {
    async fn script(scene: Scene, soak: Option<Span>) {
        let (id, [first, second]) = scene.break_the_first_boot(soak).await;
        sleep(ms(60_000)).await;
        assert_eq!(second.wishes(|it| it.shutdowns), 0);
        scene.until_blocked_by(&id, "its disk is missing").await;
        assert!(scene.events_of(&first).await.contains(&"guest_not_started".into()));
        first.send(START).await.unwrap();
        scene.patch_next(&id).await;
        scene.until_done(&id).await;
        assert_eq!([scene.state_of(&first), scene.state_of(&second)], [Some(RunState::Running); 2]);
    }
    play(|scene| script(scene, None));
    play(|scene| script(scene, Some(Span(ms(5000)))));
}

#[test]
fn a_silent_host_ends_no_rollout_that_owes_its_guest_a_start() {
    play(|scene| async move {
        let vm = scene.pin_to_b("vm", Some(ms(0))).await;
        vm.wishes(|it| it.breaks_in_its_patch = true);
        let id = scene.begin_patch_of_b().await;
        scene.end_patch_of_b(&id, Finish::new(Ok(()))).await;
        let outage = scene.fault(Kind::KillHost, B, ms(30_000)).await;
        sleep(ms(25_000)).await;
        assert_eq!(scene.rollout(&id).await.state, RolloutState::Blocked);
        outage.await.unwrap();
        scene.until_blocked_by(&id, "its disk is missing").await;
        // Its owner's word ends the wait too.
        vm.shut_down().await.unwrap();
        scene.until_done(&id).await;
        vm.leave().await;
    });
}

#[test]
fn a_guest_that_dies_on_a_patched_host_is_lost_to_the_rollout() {
    play(|scene| async move {
        let _both = [scene.pin("b", B, None).await, scene.pin("c", C, None).await];
        let id = scene.order(rolling(&[B, C], 1)).await.unwrap().id;
        let first = scene.patch_next(&id).await;
        sleep(ms(5000)).await;
        scene.fault(Kind::PowerOff, &first, ms(1000)).await.await.unwrap();
        sleep(ms(10_000)).await;
        scene.patch_next(&id).await;
        let rollout = scene.until_rollout(&id, |it| it.state == RolloutState::Done).await;
        assert_eq!(rollout.lost.len(), 1, "{rollout:?}");
    });
}

#[test]
fn no_guest_stays_off_for_a_host_that_cannot_be_handed_out() {
    play_with_hosts(5, true, 1, |scene| async move {
        let vm = scene.pin_to_b("vm", Some(ms(8000))).await;
        let outage = scene.fault(Kind::PowerOff, C, ms(120_000)).await;
        sleep(ms(10_000)).await;
        let id = scene.order(rolling(&[B, C], 1)).await.unwrap().id;
        scene.until_rollout(&id, |it| it.hosts[0].state == TurnState::Emptying).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(100)).await;
        sleep(ms(55_000)).await;
        assert_eq!(scene.state_of(&vm), Some(RunState::Running));
        assert_eq!(scene.rollout(&id).await.state, RolloutState::Blocked);
        scene.cancel_rollout(id).await;
        outage.await.unwrap();
    });
}

#[test]
fn a_guest_is_shut_down_only_for_a_runner_and_starts_again_without_one() {
    play(|scene| async move {
        let vm = scene.pin_to_b("vm", Some(ms(0))).await;
        let id = scene.roll_b(false).await.id;
        sleep(ms(60_000)).await;
        assert_eq!(vm.wishes(|it| it.shutdowns), 0);
        scene.until_rollout(&id, |it| it.hosts[0].state == TurnState::Ready).await;
        sleep(ms(300_000)).await;
        assert_eq!(scene.state_of(&vm), Some(RunState::Running));
        assert_eq!(vm.wishes(|it| it.shutdowns), 1);
        scene.patch_next(&id).await;
        scene.until_done(&id).await;
    });
}

#[test]
fn a_host_is_tried_again_soon_after_a_long_hold_has_ended() {
    play(|scene| async move {
        let vm = scene.pin_to_b("vm", Some(ms(0))).await;
        vm.send(Command::Pause { ttl: Some(ms(40_000)), holder: "client".into() }).await.unwrap();
        let (id, began) = (scene.roll_b(false).await.id, Instant::now());
        scene.patch_next(&id).await;
        assert!(began.elapsed() < ms(55_000), "{:?}", began.elapsed());
        scene.until_done(&id).await;
    });
}

#[test]
fn one_guest_of_a_spread_group_is_off_at_a_time() {
    play_with_hosts(4, false, 3, |scene| async move {
        let both = [scene.pin("b", B, Some("db")).await, scene.pin("c", C, Some("db")).await];
        let id = scene.order(rolling(&[B, C], 2)).await.unwrap().id;
        for _ in 0..2 {
            for _ in 0..20 {
                scene.after(1000, &id).await;
                assert!(both.iter().any(|vm| scene.state_of(vm) == Some(RunState::Running)));
            }
            scene.patch_next(&id).await;
        }
        scene.until_done(&id).await;
    });
}

#[test]
fn no_guest_is_shut_down_while_no_other_host_could_store_that() {
    play_with_hosts(2, true, 1, |scene| async move {
        let vm = scene.pin_to_b("vm", Some(ms(0))).await;
        scene.client.delete().await;
        let outage = scene.fault(Kind::PowerOff, A, ms(60_000)).await;
        sleep(ms(10_000)).await;
        assert_eq!(scene.roll_b(true).await.state, RolloutState::Blocked);
        let id = scene.roll_b(false).await.id;
        scene.until_blocked_by(&id, "could store").await;
        assert_eq!(vm.wishes(|it| it.shutdowns), 0);
        outage.await.unwrap();
        scene.patch_next(&id).await;
        scene.until_done(&id).await;
    });
}

#[test]
fn a_guest_that_an_earlier_rollout_has_given_up_stays_off() {
    play_with_hosts(5, true, 1, |scene| async move {
        let vm = scene.pin_to_b("vm", Some(ms(0))).await;
        let first = scene.begin_patch_of_b().await;
        scene.fleet.lose_for_good(scene.fleet.host(B));
        sleep(ms(30_000)).await;
        scene.operator.retire_the_dead().await.unwrap();
        scene.cancel_rollout(first).await;
        vm.unpin().await.unwrap();
        sleep(ms(10_000)).await;
        if scene.state_of(&vm).is_none() {
            vm.start_by_hand().await;
        }
        let vm = vm.as_it_is_now();
        vm.change(GuestChange { pinned: Some(Some(true)), ..Default::default() }).await.unwrap();
        assert_eq!(scene.state_of(&vm), Some(RunState::Stopped));
        let home = vm.wishes(|it| it.home.clone());
        let second = scene.order(rolling(&[&home], 1)).await.unwrap().id;
        scene.patch_next(&second).await;
        scene.until_done(&second).await;
        assert_eq!(scene.state_of(&vm), Some(RunState::Stopped));
        vm.leave().await;
    });
}

#[test]
fn a_start_that_a_patch_keeps_back_may_be_repeated() {
    play(|scene| async move {
        let vm = scene.pin_to_b("vm", Some(ms(0))).await;
        let id = scene.begin_patch_of_b().await;
        assert!(vm.send(START).await.unwrap_err().retryable);
        scene.end_patch_of_b(&id, Finish::new(Ok(()))).await;
        scene.until_done(&id).await;
    });
}

#[test]
fn a_press_that_the_guest_has_missed_is_repeated() {
    play(|scene| async move {
        let vm = scene.pin_to_b("vm", Some(ms(0))).await;
        vm.wishes(|it| it.misses_next_press = true);
        let (id, began) = (scene.roll_b(false).await.id, Instant::now());
        scene.patch_next(&id).await;
        assert!(began.elapsed() < ms(40_000), "{:?}", began.elapsed());
        scene.until_done(&id).await;
    });
}

impl Scene {
    /// Every host loses power just as the guest on B powers off for its patch.
    async fn black_out_in_a_shutdown(&self) -> (String, Arc<Tenant>) {
        let vm = self.pin_to_b("vm", Some(ms(0))).await;
        self.client.delete().await;
        let id = self.roll_b(false).await.id;
        self.follow_until(&id, |copy| copy.state().shutdown.is_some()).await;
        for host in [A, B, C] {
            self.fault(Kind::PowerOff, host, ms(1000)).await;
        }
        self.patch_what_is_ready(&id).await;
        (id, vm)
    }

    async fn patch_what_is_ready(&self, id: &str) {
        sleep(ms(15_000)).await;
        for _ in 0..60 {
            if !named(&self.after(1000, id).await, TurnState::Ready).is_empty() {
                self.patch_next(id).await;
            }
        }
    }
}

#[test]
fn a_guest_that_is_lost_in_its_shutdown_blocks_the_rollout_until_it_is_recovered() {
    play(|scene| async move {
        let (id, vm) = scene.black_out_in_a_shutdown().await;
        if scene.state_of(&vm) != Some(RunState::Running) {
            scene.until_blocked_by(&id, "to be started").await;
            vm.start_by_hand().await;
            sleep(ms(5000)).await;
            vm.as_it_is_now().end_doubt().await;
            scene.patch_what_is_ready(&id).await;
        }
        scene.until_done(&id).await;
        assert_eq!(scene.state_of(&vm.as_it_is_now()), Some(RunState::Running));
    });
}

/// See `journal/bugs/rollout-seeds-with-vms-that-stay.md`.
#[test]
#[should_panic(expected = "it has not come back by itself")]
fn a_vm_that_is_powering_off_for_a_patch_comes_back_after_every_host_has_lost_power() {
    play(|scene| async move {
        let (_, vm) = scene.black_out_in_a_shutdown().await;
        assert!(scene.state_of(&vm) == Some(RunState::Running), "it has not come back by itself");
    });
}

#[test]
fn a_vm_that_stays_through_a_reboot_is_never_counted_as_lost() {
    play(|scene| async move {
        scene.pin_to_b("vm", Some(ms(0))).await;
        let id = scene.begin_patch_of_b().await;
        scene.fault(Kind::PowerOff, B, ms(2000)).await;
        let api = scene.node(CONTROLLER).fleet_door().unwrap().service;
        for _ in 0..3000 {
            assert_eq!(api.census().await.unwrap().guests_lost, 0);
            sleep(ms(5)).await;
        }
        scene.end_patch_of_b(&id, Finish::new(Ok(()))).await;
    });
}

#[test]
fn a_rollout_that_has_ended_names_a_guest_that_fails_to_start_after_a_repair() {
    play(|scene| async move {
        let vm = scene.pin_to_b("vm", Some(ms(0))).await;
        vm.wishes(|it| it.breaks_in_its_patch = true);
        let order = NewRollout { max_failures: Some(1), ..rolling(&[B], 1) };
        let id = scene.take_b(scene.order(order).await.unwrap().id).await;
        scene.end_patch_of_b(&id, Finish::new(Err("no space".into()))).await;
        scene.until_done(&id).await;
        sleep(ms(1000)).await;
        scene.end_patch_of_b(&id, Finish { force: true, ..Finish::new(Ok(())) }).await;
        assert_eq!(scene.after(3000, &id).await.blockers[0].guest, "vm");
        vm.send(START).await.unwrap();
        assert_eq!(scene.after(3000, &id).await.blockers, []);
    });
}
