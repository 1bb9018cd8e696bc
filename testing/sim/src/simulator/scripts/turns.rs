//! Whose turn it is: racks, vetoes, soaks, retries and skips.

mod repeats;
mod shutdowns;
mod standstills;

use super::*;
use crate::simulator::operator::OWNER;

pub(super) const C: &str = "h2";
const D: &str = "h3";

pub(super) fn rolling(hosts: &[&str], max_hosts_down: u32) -> NewRollout {
    let hosts = hosts.iter().map(|host| host.to_string()).collect();
    NewRollout { hosts, max_hosts_down: Some(max_hosts_down), ..NewRollout::default() }
}

fn one_per_rack(order: NewRollout) -> NewRollout {
    NewRollout { max_down_per: [(RACK.into(), 1)].into(), ..order }
}

pub(super) fn named(rollout: &Rollout, state: TurnState) -> Vec<&str> {
    rollout.hosts_in(state).map(|host| &*host.name).collect()
}

fn says(rollout: &Rollout, host: &str, words: &str) -> bool {
    rollout.blockers.iter().any(|it| it.host == host && it.reason.contains(words))
}

impl Scene {
    pub(super) async fn order(&self, order: NewRollout) -> Result<Rollout> {
        self.operator.ask("roll", |api| async move { api.start_rollout(order, OWNER).await }).await
    }

    pub(super) async fn after(&self, time: u64, id: &str) -> Rollout {
        sleep(ms(time)).await;
        self.rollout(id).await
    }

    pub(super) async fn tell(&self, id: &str, order: RolloutOrder) -> Result<Rollout> {
        let (id, request) = (id.to_owned(), self.operator.name("steer"));
        let steer = |api: Arc<dyn FleetService>| async move {
            api.steer_rollout(&id, order, &request).await
        };
        self.operator.ask("steer", steer).await
    }

    async fn take(&self, id: &str, host: &str) -> Result<RolloutHost> {
        let (id, host, request) = (id.to_owned(), host.to_owned(), self.operator.name("begin"));
        self.operator
            .ask("begin", |api| async move { api.begin_patch(&id, &host, &request).await })
            .await
    }

    pub(super) async fn patch(&self, id: &str, host: &str, outcome: Result<(), String>) {
        let patch_number = self.take(id, host).await.unwrap().patch_number;
        let (id, host, said) =
            (id.to_owned(), host.to_owned(), Finish { patch_number, ..Finish::new(outcome) });
        self.operator.returned.lock().insert(host.clone());
        let finish =
            |api: Arc<dyn FleetService>| async move { api.finish_patch(&id, &host, said).await };
        self.operator.ask("finish", finish).await.unwrap();
    }

    /// For the rollout's first host.
    async fn answer_check(&self, id: &str, ok: bool) {
        let (id, host) = (id.to_owned(), self.rollout(id).await.hosts.remove(0));
        let (name, ticket) = (host.name, host.ticket.unwrap());
        let said = Check { ticket, ok, reason: Some("it heals".into()), request_id: None };
        let say =
            |api: Arc<dyn FleetService>| async move { api.check_host(&id, &name, said).await };
        self.operator.ask("check", say).await.unwrap();
    }

    async fn in_two_racks(&self) {
        for (host, rack) in [(A, "one"), (B, "one"), (C, "two"), (D, "two")] {
            self.put_in_rack(host, rack).await;
        }
    }

    async fn restart_the_controller(&self) {
        self.fault(Kind::KillController, CONTROLLER, ms(100)).await.await.unwrap();
        sleep(ms(5000)).await;
    }

    async fn kinds_of_events(&self, id: &str, kinds: &str) -> Vec<String> {
        let (drain, kind) = (Some(id.to_owned()), Some(kinds.to_owned()));
        let query = EventQuery { drain, kind, ..EventQuery::default() };
        let page = self.operator.ask("events", |api| async move { api.events(query).await }).await;
        page.unwrap().events.into_iter().map(|event| event.kind).collect()
    }
}

#[test]
fn turns_are_spread_over_the_racks_as_the_dry_run_says() {
    play_with_hosts(5, true, 1, |scene| async move {
        scene.in_two_racks().await;
        let order = rolling(&[A, B, C, D], 2);
        let dry = scene.order(NewRollout { dry_run: true, ..order.clone() }).await.unwrap();
        let id = scene.order(order).await.unwrap().id;
        let real = scene.after(5000, &id).await;
        let mut first = dry.waves[0].clone();
        first.sort();
        assert_eq!(named(&real, TurnState::Ready), first);
        assert!([A, B].contains(&&*first[0]) && [C, D].contains(&&*first[1]), "{first:?}");
        scene.cancel_rollout(id).await;
    });
}

#[test]
fn a_limit_on_racks_binds_another_rollout_and_counts_a_silent_host() {
    play_with_hosts(5, false, 3, |scene| async move {
        scene.in_two_racks().await;
        let refusal = scene.order(one_per_rack(rolling(&[A, "h4"], 1))).await.unwrap_err();
        assert!(refusal.detail.contains("which h4 lacks"), "{refusal}");
        let limited = scene.order(one_per_rack(rolling(&[B], 1))).await.unwrap().id;
        sleep(ms(3000)).await;
        let other = scene.order(rolling(&[A, C], 2)).await.unwrap().id;
        let rollout = scene.after(5000, &other).await;
        assert_eq!(
            (rollout.state, named(&rollout, TurnState::Ready)),
            (RolloutState::Running, vec![C])
        );

        scene.fault(Kind::PowerOff, D, ms(30_000)).await;
        sleep(ms(6000)).await;
        assert_eq!(scene.take(&other, C).await.unwrap_err().code, Code::NotReady);
        let rollout = scene.after(6000, &other).await;
        assert!(says(&rollout, C, "rack=two has h3 down"), "{rollout:?}");
        let dry = scene.order(NewRollout { dry_run: true, ..rolling(&["h4"], 1) }).await;
        assert_eq!(dry.unwrap().state, RolloutState::Done, "a host in no rack is held back");

        scene.patch(&limited, B, Ok(())).await;
        assert_eq!(named(&scene.after(8000, &other).await, TurnState::Ready), [A, C]);
        scene.cancel_rollout(other).await;
    });
}

#[test]
fn a_veto_keeps_every_guest_in_place_and_is_still_shown_in_the_morning() {
    play(|scene| async move {
        let until = Some(Until::Text("60s".into()));
        let id =
            scene.order(NewRollout { checks: true, until, ..rolling(&[A], 1) }).await.unwrap().id;
        scene.restart_the_controller().await;
        sleep(ms(5000)).await;
        scene.answer_check(&id, false).await;
        let rollout = scene.after(2000, &id).await;
        assert_eq!((rollout.state, rollout.hosts[0].cordoned), (RolloutState::Blocked, false));
        sleep(ms(60_000)).await;
        scene.restart_the_controller().await;
        let rollout = scene.rollout(&id).await;
        assert!(says(&rollout, A, "it heals"), "{rollout:?}");
        assert_eq!((rollout.state, rollout.moved_guests), (RolloutState::Paused, 0));

        scene.tell(&id, RolloutOrder::Resume(Default::default())).await.unwrap();
        sleep(ms(2000)).await;
        scene.answer_check(&id, true).await;
        assert_eq!(named(&scene.after(5000, &id).await, TurnState::Ready), [A]);
        let kinds = scene.kinds_of_events(&id, "host_vetoed,host_emptying,host_uncordoned").await;
        assert_eq!(kinds, ["host_vetoed", "host_emptying"]);
        scene.cancel_rollout(id).await;
    });
}

#[test]
fn a_retry_that_is_vetoed_rests_and_says_why() {
    play(|scene| async move {
        let id = scene.order(NewRollout { checks: true, ..rolling(&[B, C], 1) }).await.unwrap().id;
        sleep(ms(3000)).await;
        scene.answer_check(&id, true).await;
        sleep(ms(3000)).await;
        scene.patch(&id, B, Err("no space".into())).await;
        sleep(ms(1000)).await;
        scene.tell(&id, RolloutOrder::Retry(B.into())).await.unwrap();
        sleep(ms(1000)).await;
        for rest in [5000, 10_000] {
            scene.answer_check(&id, false).await;
            let rollout = scene.after(rest - 1000, &id).await;
            assert_eq!((rollout.state, rollout.hosts[0].cordoned), (RolloutState::Blocked, true));
            assert!(says(&rollout, B, "it heals"), "{rollout:?}");
            assert_eq!(named(&scene.after(2000, &id).await, TurnState::Checking), [B]);
        }
        scene.answer_check(&id, true).await;
        assert_eq!(named(&scene.after(3000, &id).await, TurnState::Ready), [B]);
        scene.patch(&id, B, Ok(())).await;
        scene.cancel_rollout(id).await;
    });
}

#[test]
fn a_host_that_is_tried_again_stays_cordoned_through_a_pause_and_a_lost_ledger() {
    play(|scene| async move {
        let id = scene.order(rolling(&[B, C], 1)).await.unwrap().id;
        sleep(ms(3000)).await;
        scene.patch(&id, B, Err("no space".into())).await;
        assert_eq!(scene.after(1000, &id).await.state, RolloutState::Halted);
        let retried = scene.tell(&id, RolloutOrder::Retry(B.into())).await.unwrap();
        assert_eq!(retried.state, RolloutState::Running);
        sleep(ms(3000)).await;
        scene.patch(&id, B, Err("no space".into())).await;
        sleep(ms(1000)).await;
        scene.tell(&id, RolloutOrder::Pause).await.unwrap();
        let retried = scene.tell(&id, RolloutOrder::Retry(B.into())).await.unwrap();
        assert_eq!(retried.state, RolloutState::Paused, "a retry has ended a pause");
        scene.tell(&id, RolloutOrder::Resume(Default::default())).await.unwrap();
        assert_eq!(named(&scene.after(3000, &id).await, TurnState::Ready), [B]);

        scene.tell(&id, RolloutOrder::Pause).await.unwrap();
        scene.tell(&id, RolloutOrder::Skip(C.into())).await.unwrap();
        scene.roll_back(Backup::default()).await;
        let rollout = scene.after(15_000, &id).await;
        let hosts = rollout.hosts.iter().map(|it| (it.state, it.cordoned, it.skipped));
        let expected = [(TurnState::Waiting, true, false), (TurnState::Failed, false, true)];
        assert_eq!((rollout.state, Vec::from_iter(hosts)), (RolloutState::Paused, expected.into()));

        scene.tell(&id, RolloutOrder::Resume(Default::default())).await.unwrap();
        sleep(ms(5000)).await;
        scene.patch(&id, B, Ok(())).await;
        let rollout = scene.after(1000, &id).await;
        assert_eq!(
            (rollout.state, named(&rollout, TurnState::Done)),
            (RolloutState::Done, vec![B])
        );
    });
}

#[test]
fn a_canary_gets_a_guest_and_must_run_it_without_a_reboot() {
    play_with_hosts(4, true, 1, |scene| async move {
        let order = NewRollout { soak: Some(Span(ms(60_000))), ..rolling(&[A, B, C], 2) };
        let dry = NewRollout { dry_run: true, patch_time: Some(Span(ms(1000))), ..order.clone() };
        assert!(scene.order(dry).await.unwrap().time_left_s > Some(62.0));
        // So that B goes first, and comes back empty.
        let fault = scene.fault(Kind::KillHost, A, ms(10_000)).await;
        sleep(ms(5000)).await;
        let id = scene.order(order).await.unwrap().id;
        fault.await.unwrap();
        sleep(ms(3000)).await;
        scene.patch(&id, B, Ok(())).await;
        scene.until_copy(B, runs).await;
        let rollout = scene.after(40_000, &id).await;
        assert_eq!(
            (rollout.state, named(&rollout, TurnState::Waiting)),
            (RolloutState::Running, vec![A, C])
        );

        let order = NewMigration { request_id: Some("away".into()), ..move_to(D) };
        scene.outcome_of(&scene.start(order).await).await;
        scene.node(B).machine.lock().boot += 1;
        scene.fault(Kind::PowerOff, B, ms(1000)).await;
        let rollout = scene.after(30_000, &id).await;
        let why = Some("the canary h1 has failed its soak: it has rebooted");
        assert_eq!((rollout.state, rollout.detail.as_deref()), (RolloutState::Halted, why));
        assert_eq!(rollout.time_left_s, None);

        scene.tell(&id, RolloutOrder::Resume(Default::default())).await.unwrap();
        sleep(ms(30_000)).await;
        scene.restart_the_controller().await;
        assert_eq!(named(&scene.after(20_000, &id).await, TurnState::Waiting), [A, C]);
        assert_eq!(named(&scene.after(50_000, &id).await, TurnState::Ready), [A, C]);
        let kinds = scene.kinds_of_events(&id, "soak_began,soak_ended").await;
        assert_eq!(kinds, ["soak_began", "soak_began", "soak_began", "soak_ended"]);
        scene.cancel_rollout(id).await;
    });
}

#[test]
fn a_soak_ends_although_only_a_retry_is_left() {
    play(|scene| async move {
        let (soak, canary, max_failures) = (Some(Span(ms(10_000))), Some(2), Some(1));
        let order = NewRollout { soak, canary, max_failures, ..rolling(&[B, C], 2) };
        let id = scene.order(order).await.unwrap().id;
        sleep(ms(3000)).await;
        scene.take(&id, B).await.unwrap();
        scene.patch(&id, C, Err("no space".into())).await;
        scene.tell(&id, RolloutOrder::Pause).await.unwrap();
        scene.tell(&id, RolloutOrder::Retry(C.into())).await.unwrap();
        let own = id.clone();
        let finish = |api: Arc<dyn FleetService>| async move {
            api.finish_patch(&own, B, Finish::new(Ok(()))).await
        };
        scene.operator.ask("finish", finish).await.unwrap();
        scene.tell(&id, RolloutOrder::Resume(Default::default())).await.unwrap();
        assert_eq!(named(&scene.after(5000, &id).await, TurnState::Waiting), [C]);
        assert_eq!(named(&scene.after(10_000, &id).await, TurnState::Ready), [C]);
        scene.patch(&id, C, Ok(())).await;
    });
}
