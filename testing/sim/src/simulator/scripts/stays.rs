//! Pinned guests that stay on host B, shut down, through its patch.

mod returns;

use stillpoint_runstate::{Answer, Command, RunState};

use super::*;
use crate::simulator::operator::OWNER;
use crate::simulator::tenants::{Tenant, idle_guest};

const START: Command = Command::Start { after: None };

impl Scene {
    async fn pin_to_b(&self, name: &str, obeys_after: Option<Duration>) -> Arc<Tenant> {
        let guest = idle_guest(name.into(), B.into());
        let guest = NewGuest { pinned: true, if_pinned: IfPinned::Shutdown, ..guest };
        Tenant::create(&self.operator, guest, obeys_after).await.unwrap()
    }

    async fn roll_b(&self, dry_run: bool) -> Rollout {
        let order = NewRollout { hosts: vec![B.into()], dry_run, ..NewRollout::default() };
        let start =
            |api: Arc<dyn FleetService>| async move { api.start_rollout(order, OWNER).await };
        self.operator.ask("roll", start).await.unwrap()
    }

    /// Returns the rollout's id.
    async fn begin_patch_of_b(&self) -> String {
        self.take_b(self.roll_b(false).await.id).await
    }

    async fn take_b(&self, id: String) -> String {
        self.until_rollout(&id, |it| it.hosts[0].state == TurnState::Ready).await;
        let own = id.clone();
        let begin = |api: Arc<dyn FleetService>| async move { api.begin_patch(&own, B, "b").await };
        self.operator.ask("begin", begin).await.unwrap();
        id
    }

    async fn end_patch_of_b(&self, id: &str, said: Finish) {
        let id = id.to_owned();
        let finish =
            |api: Arc<dyn FleetService>| async move { api.finish_patch(&id, B, said).await };
        self.operator.ask("finish", finish).await.unwrap();
    }

    pub(super) async fn until_rollout(&self, id: &str, test: impl Fn(&Rollout) -> bool) -> Rollout {
        let began = Instant::now();
        loop {
            let id = id.to_owned();
            let read =
                |api: Arc<dyn FleetService>| async move { api.rollout(&id, Seen::default()).await };
            match self.operator.ask("rollout", read).await {
                Ok(rollout) if test(&rollout) => return rollout,
                seen => assert!(began.elapsed() < ms(400_000), "it never got there: {seen:?}"),
            }
            sleep(ms(100)).await;
        }
    }

    /// As a runner does, until a copy on B passes the test.
    async fn follow_until(&self, id: &str, test: impl Fn(&Copy) -> bool) {
        tokio::select! {
            biased;
            _ = self.until_copy(B, test) => {}
            _ = self.until_rollout(id, |_| false) => {}
        }
    }

    async fn until_blocked_by(&self, id: &str, words: &str) {
        let says_so = |it: &Rollout| it.blockers.iter().any(|it| it.reason.contains(words));
        self.until_rollout(id, |it| it.state == RolloutState::Blocked && says_so(it)).await;
    }

    async fn until_done(&self, id: &str) {
        self.until_rollout(id, |it| it.state == RolloutState::Done).await;
    }

    async fn uncordon_b(&self, id: &str) {
        let which = Uncordon { drain: Some(id.into()), ..Uncordon::default() };
        let end = |api: Arc<dyn FleetService>| async move { api.uncordon(B, which, OWNER).await };
        self.operator.ask("uncordon", end).await.unwrap();
    }

    async fn reboot_b_slowly(&self) {
        self.fault(Kind::PowerOff, B, ms(2000)).await.await.unwrap();
        sleep(ms(10_000)).await;
    }

    fn state_of(&self, tenant: &Tenant) -> Option<RunState> {
        Some(self.fleet.copies_of(tenant.id).next()?.inspect(|copy| copy.state().run_state()))
    }

    pub(super) async fn events_of(&self, tenant: &Tenant) -> Vec<String> {
        let query = EventQuery { guest: Some(tenant.name.clone()), ..EventQuery::default() };
        let page = self.operator.ask("events", |api| async move { api.events(query).await }).await;
        page.unwrap().events.into_iter().map(|event| event.kind).collect()
    }
}

#[test]
fn a_pinned_guest_stays_off_through_a_reboot_and_a_lost_ledger_and_starts_again() {
    async fn script(scene: Scene) {
        let vm = scene.pin_to_b("vm", Some(ms(700))).await;
        let rehearsal = scene.roll_b(true).await;
        assert_eq!(
            (rehearsal.blockers, &rehearsal.hosts[0].shut_down),
            (vec![], &vec!["vm".into()])
        );
        let id = scene.begin_patch_of_b().await;
        assert!(scene.events_of(&vm).await.contains(&"guest_stays".into()));
        for _ in 0..2 {
            assert_eq!(scene.state_of(&vm), Some(RunState::Stopped));
            assert_eq!(vm.send(START).await.unwrap_err().code, Code::NotReady);
            assert_eq!(vm.send(Command::Reboot).await.unwrap_err().code, Code::NotReady);
            scene.reboot_b_slowly().await;
            scene.roll_back(Backup::default()).await;
            sleep(ms(12_000)).await;
        }
        assert_eq!(vm.maintenance().await.unwrap().shut_down_by, Some(id.clone()));
        scene.end_patch_of_b(&id, Finish::new(Ok(()))).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(100)).await;
        scene.until_done(&id).await;
        assert_eq!(scene.state_of(&vm), Some(RunState::Running));
        assert_eq!(scene.rollout(&id).await.lost, []);
    }
    play(script);
    play_on_etcd(script);
}

#[test]
fn a_drain_shuts_no_guest_down_and_calls_no_host_safe_under_one_that_stays() {
    play(|scene| async move {
        let vm = scene.pin_to_b("vm", Some(ms(0))).await;
        let drain = async || {
            let order = NewDrain { hosts: vec![B.into()], ..NewDrain::default() };
            let start =
                |api: Arc<dyn FleetService>| async move { api.start_drain(order, OWNER).await };
            let id = scene.operator.ask("drain", start).await.unwrap().id;
            sleep(ms(15_000)).await;
            let own = id.clone();
            let shown =
                scene.operator.ask("drain", |api| async move { api.drain(&own).await }).await;
            let shown = shown.unwrap();
            assert_eq!((shown.state, shown.hosts[0].safe_to_reboot), (DrainState::Blocked, false));
            let host = scene.operator.ask("host", |api| async move { api.host(B).await }).await;
            assert!(!host.unwrap().safe_to_reboot);
            scene.uncordon_b(&id).await;
        };
        drain().await;
        assert_eq!(scene.state_of(&vm), Some(RunState::Running));
        let id = scene.begin_patch_of_b().await;
        tokio::join!(biased; drain(), scene.reboot_b_slowly());
        scene.end_patch_of_b(&id, Finish::new(Ok(()))).await;
        scene.until_done(&id).await;
    });
}

#[test]
fn a_guest_that_is_held_or_suspended_blocks_its_host_and_no_other_goes_down_for_it() {
    play(|scene| async move {
        let (vm, other) =
            (scene.pin_to_b("vm", Some(ms(0))).await, scene.pin_to_b("other", Some(ms(0))).await);
        let pause = Command::Pause { ttl: Some(ms(60_000)), holder: "client".into() };
        vm.send(pause).await.unwrap();
        assert_eq!(scene.roll_b(true).await.blockers[0].reason, "it is held");
        let id = scene.roll_b(false).await.id;
        scene.until_blocked_by(&id, "it is held").await;
        let Ok(Answer::Accepted { epoch, .. }) = vm.send(Command::Suspend).await else { panic!() };
        scene.until_blocked_by(&id, "it is suspended").await;
        sleep(ms(60_000)).await;
        assert_eq!(other.wishes(|it| it.shutdowns), 0);
        vm.send(Command::Wake { epoch }).await.unwrap();
        scene.until_rollout(&id, |it| it.hosts[0].state == TurnState::Ready).await;

        scene.cancel_rollout(id).await;
        sleep(ms(3000)).await;
        assert_eq!([scene.state_of(&vm), scene.state_of(&other)], [Some(RunState::Running); 2]);
    });
}

#[test]
fn a_guest_that_ignores_its_button_keeps_its_power_and_is_not_asked_again() {
    play(|scene| async move {
        let (deaf, other) =
            (scene.pin_to_b("deaf", None).await, scene.pin_to_b("other", Some(ms(0))).await);
        let id = scene.roll_b(false).await.id;
        scene.until_blocked_by(&id, "has not obeyed its power button").await;
        scene.fault(Kind::KillController, CONTROLLER, ms(100)).await;
        sleep(ms(60_000)).await;
        for tenant in [&deaf, &other] {
            assert_eq!(scene.state_of(tenant), Some(RunState::Running));
            assert_eq!(tenant.wishes(|it| it.shutdowns), 1);
        }
        scene.until_blocked_by(&id, "has not obeyed its power button").await;
        scene.cancel_rollout(id).await;
    });
}

#[test]
fn a_guest_that_ignores_its_owners_shutdown_blocks_its_host_by_name() {
    play(|scene| async move {
        let deaf = scene.pin_to_b("deaf", None).await;
        deaf.shut_down().await.unwrap();
        let id = scene.roll_b(false).await.id;
        sleep(ms(5000)).await;
        let rollout = scene.rollout(&id).await;
        assert_eq!((rollout.state, &*rollout.blockers[0].guest), (RolloutState::Blocked, "deaf"));
        scene.cancel_rollout(id).await;
        deaf.leave().await;
    });
}

#[test]
fn a_guest_that_was_off_or_that_its_owner_shuts_down_stays_off() {
    play(|scene| async move {
        let mut all = Vec::new();
        for name in ["off", "early", "late", "plain"] {
            let guest = NewGuest {
                pinned: true,
                if_pinned: IfPinned::Shutdown,
                ..idle_guest(name.into(), B.into())
            };
            // A host may have room for only two.
            all.extend(Tenant::create(&scene.operator, guest, Some(ms(300))).await);
        }
        all[0].shut_down().await.unwrap();
        let id = scene.begin_patch_of_b().await;
        all[1].shut_down().await.unwrap();
        scene.reboot_b_slowly().await;
        if let Some(late) = all.get(2) {
            late.shut_down().await.unwrap();
        }
        assert_eq!(all[0].wishes(|it| it.shutdowns), 0);
        scene.end_patch_of_b(&id, Finish::new(Ok(()))).await;
        scene.until_done(&id).await;
        for tenant in &all {
            let expected =
                if tenant.name == "plain" { RunState::Running } else { RunState::Stopped };
            assert_eq!(scene.state_of(tenant), Some(expected), "{}", tenant.name);
            tenant.leave().await;
        }
    });
}

#[test]
fn after_a_failed_patch_the_guest_is_named_and_waits_for_finish_even_past_a_cancel() {
    play(|scene| async move {
        let vm = scene.pin_to_b("vm", Some(ms(0))).await;
        let id = scene.begin_patch_of_b().await;
        scene.reboot_b_slowly().await;
        scene.end_patch_of_b(&id, Finish::new(Err("apt failed".into()))).await;
        scene.cancel_rollout(id.clone()).await;
        sleep(ms(30_000)).await;
        assert_eq!(scene.rollout(&id).await.hosts[0].shut_down, ["vm"]);
        assert_eq!(vm.send(START).await.unwrap_err().code, Code::NotReady);
        scene.end_patch_of_b(&id, Finish { force: true, ..Finish::new(Ok(())) }).await;
        sleep(ms(3000)).await;
        assert_eq!(scene.state_of(&vm), Some(RunState::Running));
    });
}

#[test]
fn an_uncordon_starts_no_guest_in_the_middle_of_a_patch() {
    play(|scene| async move {
        let vm = scene.pin_to_b("vm", Some(ms(0))).await;
        let id = scene.begin_patch_of_b().await;
        scene.uncordon_b(&id).await;
        sleep(ms(5000)).await;
        assert_eq!(scene.state_of(&vm), Some(RunState::Stopped));
        assert_eq!(vm.send(START).await.unwrap_err().code, Code::NotReady);
        scene.reboot_b_slowly().await;
        scene.end_patch_of_b(&id, Finish::new(Ok(()))).await;
        scene.until_done(&id).await;
        assert_eq!(scene.state_of(&vm), Some(RunState::Running));
        assert_eq!(scene.rollout(&id).await.lost, []);
    });
}

#[test]
fn a_patch_that_fails_or_times_out_after_an_uncordon_starts_no_guest() {
    async fn script(scene: Scene, times_out: bool) {
        let vm = scene.pin_to_b("vm", Some(ms(0))).await;
        let (hosts, patch_timeout) = (vec![B.into()], Some(Span(ms(20_000))));
        let rollout = scene.order(NewRollout { hosts, patch_timeout, ..NewRollout::default() });
        let id = scene.take_b(rollout.await.unwrap().id).await;
        scene.uncordon_b(&id).await;
        if !times_out {
            scene.end_patch_of_b(&id, Finish::new(Err("apt failed".into()))).await;
        }
        scene.until_rollout(&id, |it| it.hosts[0].state == TurnState::Failed).await;
        for _ in 0..2 {
            sleep(ms(15_000)).await;
            assert_eq!(scene.state_of(&vm), Some(RunState::Stopped));
            assert_eq!(vm.send(START).await.unwrap_err().code, Code::NotReady);
            scene.roll_back(Backup::default()).await;
        }
        sleep(ms(15_000)).await;
        assert_eq!(scene.rollout(&id).await.hosts[0].shut_down, ["vm"]);
        match times_out {
            true => scene.uncordon_b(&id).await,
            false => scene.end_patch_of_b(&id, Finish { force: true, ..Finish::new(Ok(())) }).await,
        }
        sleep(ms(3000)).await;
        assert_eq!(scene.state_of(&vm), Some(RunState::Running));
        scene.cancel_rollout(id).await;
    }
    play(|scene| script(scene, false));
    play(|scene| script(scene, true));
}

#[test]
fn a_retry_leaves_a_guest_off_that_may_no_longer_stay_until_it_has_moved() {
    play(|scene| async move {
        let vm = scene.pin_to_b("vm", Some(ms(0))).await;
        let id = scene.begin_patch_of_b().await;
        scene.end_patch_of_b(&id, Finish::new(Err("no space".into()))).await;
        vm.change(GuestChange { if_pinned: Some(None), ..GuestChange::default() }).await.unwrap();
        scene.tell(&id, RolloutOrder::Retry(B.into())).await.unwrap();
        sleep(ms(20_000)).await;
        assert_eq!(scene.state_of(&vm), Some(RunState::Stopped), "it runs on a failed host");
        scene.until_blocked_by(&id, "it is pinned").await;

        vm.unpin().await.unwrap();
        scene.until_rollout(&id, |it| it.hosts[0].state == TurnState::Ready).await;
        sleep(ms(3000)).await;
        assert_ne!(vm.wishes(|it| it.home.clone()), B);
        assert_eq!(scene.state_of(&vm), Some(RunState::Running));
        scene.patch(&id, B, Ok(())).await;
        scene.until_done(&id).await;
    });
}

#[test]
fn a_guest_that_stays_is_logged_as_lost_only_if_it_does_not_come_back() {
    play(|scene| async move {
        let vm = scene.pin_to_b("vm", Some(ms(0))).await;
        let fate = async || {
            let is_fate = |it: &String| it == "guest_lost" || it.starts_with("guest_re");
            Vec::from_iter(scene.events_of(&vm).await.into_iter().filter(is_fate))
        };
        let id = scene.begin_patch_of_b().await;
        scene.reboot_b_slowly().await;
        assert_eq!((scene.state_of(&vm), fate().await), (Some(RunState::Stopped), vec![]));

        scene.fleet.lose_for_good(scene.fleet.host(B));
        sleep(ms(30_000)).await;
        scene.operator.retire_the_dead().await.unwrap();
        sleep(ms(10_000)).await;
        assert_eq!(fate().await, ["guest_lost"]);
        scene.cancel_rollout(id).await;
    });
}

#[test]
fn a_guest_that_is_booted_afresh_while_it_stays_is_started_under_its_new_id() {
    play(|scene| async move {
        let vm = scene.pin_to_b("vm", Some(ms(0))).await;
        let id = scene.begin_patch_of_b().await;
        scene.uncordon_b(&id).await;
        // Each return by itself waits longer, so that the operator is quicker at last.
        for rest in [5000, 7000, 9000, 3000] {
            scene.fault(Kind::KillGuest, B, ms(0)).await;
            sleep(ms(rest)).await;
        }
        let order = Recover { afresh: true, ..Recover::default() };
        let boot = |api: Arc<dyn FleetService>| async move { api.recover_guest("vm", order).await };
        let heir = scene.operator.ask("boot", boot).await.unwrap().id.parse().unwrap();
        assert_ne!(heir, vm.id);
        let state =
            || scene.fleet.copies_of(heir).next().unwrap().inspect(|copy| copy.state().run_state());
        sleep(ms(3000)).await;
        assert_eq!(state(), RunState::Stopped);
        scene.end_patch_of_b(&id, Finish::new(Ok(()))).await;
        scene.until_done(&id).await;
        assert_eq!(state(), RunState::Running);
    });
}

#[test]
fn a_guest_that_a_failed_patch_keeps_off_blocks_the_next_rollout_by_name() {
    play(|scene| async move {
        let vm = scene.pin_to_b("vm", Some(ms(0))).await;
        let old = scene.begin_patch_of_b().await;
        scene.end_patch_of_b(&old, Finish::new(Err("apt failed".into()))).await;
        scene.cancel_rollout(old.clone()).await;
        let command = format!("host uncordon {B} --drain {old}");
        let blockers = scene.roll_b(true).await.blockers;
        assert!(blockers.iter().any(|it| it.reason.contains(&command)), "{blockers:?}");
        let id = scene.roll_b(false).await.id;
        scene.until_blocked_by(&id, &command).await;
        scene.uncordon_b(&old).await;
        scene.until_rollout(&id, |it| it.hosts[0].state == TurnState::Ready).await;
        scene.cancel_rollout(id).await;
        sleep(ms(3000)).await;
        assert_eq!(scene.state_of(&vm), Some(RunState::Running));
    });
}

#[test]
fn the_intent_to_start_outlives_a_power_cut_before_the_ledger_has_heard_of_the_shutdown() {
    play_on_etcd(|scene| async move {
        let vm = scene.pin_to_b("vm", Some(ms(0))).await;
        let id = scene.roll_b(false).await.id;
        scene.follow_until(&id, |copy| copy.state().shutdown.is_some()).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(4000)).await;
        sleep(ms(2000)).await;
        scene.reboot_b_slowly().await;
        scene.cancel_rollout(id).await;
        sleep(ms(10_000)).await;
        assert_eq!(scene.state_of(&vm), Some(RunState::Running));
    });
}

#[test]
fn its_owner_can_start_it_or_withdraw_the_permission_until_the_host_is_ready() {
    play(|scene| async move {
        let (vm, slow) =
            (scene.pin_to_b("vm", Some(ms(0))).await, scene.pin_to_b("slow", Some(ms(8000))).await);
        let id = scene.roll_b(false).await.id;
        scene.follow_until(&id, |copy| copy.state().is_off()).await;
        vm.send(START).await.unwrap();
        scene.until_blocked_by(&id, "a caller has started it").await;
        sleep(ms(30_000)).await;
        assert_eq!([scene.state_of(&vm), scene.state_of(&slow)], [Some(RunState::Running); 2]);

        vm.shut_down().await.unwrap();
        scene.until_rollout(&id, |it| it.hosts[0].state == TurnState::Ready).await;
        slow.change(GuestChange { if_pinned: Some(None), ..GuestChange::default() }).await.unwrap();
        assert_ne!(scene.rollout(&id).await.hosts[0].state, TurnState::Ready);
        scene.until_blocked_by(&id, "it is pinned").await;
        assert_eq!(scene.state_of(&slow), Some(RunState::Running));
        scene.cancel_rollout(id).await;
        sleep(ms(3000)).await;
        vm.leave().await;
    });
}

#[test]
fn the_guest_returns_although_its_neighbours_reboot_with_its_host_at_once() {
    play(|scene| async move {
        let vm = scene.pin_to_b("vm", Some(ms(700))).await;
        let id = scene.begin_patch_of_b().await;
        sleep(ms(2000)).await;
        scene.client.delete().await;
        for host in [A, "h2"] {
            scene.fault(Kind::PowerOff, host, ms(1000)).await;
        }
        scene.reboot_b_slowly().await;
        scene.end_patch_of_b(&id, Finish::new(Ok(()))).await;
        scene.until_done(&id).await;
        assert_eq!(scene.state_of(&vm), Some(RunState::Running));
    });
}

#[test]
fn no_guest_is_shut_down_while_its_host_cannot_store_the_intent_to_start_it() {
    play(|scene| async move {
        let vm = scene.pin_to_b("vm", Some(ms(0))).await;
        let full = &scene.node(B).disk.troubles.full;
        full.fetch_add(1, Relaxed);
        let id = scene.roll_b(false).await.id;
        for _ in 0..30 {
            scene.after(1000, &id).await;
        }
        assert_eq!(vm.wishes(|it| it.shutdowns), 0);
        full.fetch_sub(1, Relaxed);
        scene.until_rollout(&id, |it| it.hosts[0].state == TurnState::Ready).await;
        scene.cancel_rollout(id).await;
        sleep(ms(3000)).await;
        assert_eq!(scene.state_of(&vm), Some(RunState::Running));
    });
}

#[test]
fn a_host_gets_no_turn_until_the_notice_of_a_shutdown_has_run() {
    play(|scene| async move {
        let vm = scene.pin_to_b("vm", Some(ms(0))).await;
        let notice = Some(Some(Span(ms(60_000))));
        vm.change(GuestChange { notice, ..GuestChange::default() }).await.unwrap();
        let id = scene.roll_b(false).await.id;
        sleep(ms(55_000)).await;
        assert_eq!(scene.rollout(&id).await.hosts[0].state, TurnState::Waiting);
        assert_eq!(vm.wishes(|it| it.shutdowns), 0);
        scene.until_rollout(&id, |it| it.hosts[0].state == TurnState::Ready).await;
        scene.cancel_rollout(id).await;
        sleep(ms(3000)).await;
    });
}
