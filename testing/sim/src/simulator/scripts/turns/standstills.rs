//! A rollout goes on wherever it can, and is blocked where it cannot.

use super::*;
use crate::simulator::tenants::{Tenant, idle_guest};

impl Scene {
    async fn until_ready(&self, id: &str, host: &str) {
        self.until_rollout(id, |it| named(it, TurnState::Ready).contains(&host)).await;
    }

    async fn pass_the_check_of(&self, id: &str, host: &RolloutHost, ok: bool) {
        let (id, name, ticket) = (id.to_owned(), host.name.clone(), host.ticket.clone().unwrap());
        let said = Check { ticket, ok, reason: Some("it heals".into()), request_id: None };
        let say =
            |api: Arc<dyn FleetService>| async move { api.check_host(&id, &name, said).await };
        self.operator.ask("check", say).await.unwrap();
    }
}

#[test]
fn a_host_that_has_failed_is_patched_and_returned_by_a_new_rollout() {
    play_with_hosts(5, true, 1, |scene| async move {
        scene.in_two_racks().await;
        let order = NewRollout { max_failures: Some(1), ..rolling(&[B], 1) };
        let first = scene.order(order).await.unwrap().id;
        scene.until_ready(&first, B).await;
        scene.patch(&first, B, Err("no space".into())).await;
        assert_eq!(scene.after(2000, &first).await.state, RolloutState::Done);
        let second = scene.order(one_per_rack(rolling(&[B], 1))).await.unwrap().id;
        scene.until_ready(&second, B).await;
        scene.patch(&second, B, Ok(())).await;
        sleep(ms(2000)).await;
        let host = scene.operator.ask("host", |api| async move { api.host(B).await }).await;
        assert!(!host.unwrap().cordoned);
    });
}

#[test]
fn notices_go_to_the_hosts_that_no_limit_holds_back() {
    play_with_hosts(12, true, 1, |scene| async move {
        let hosts = Vec::from_iter((1..11).map(|number| format!("h{number}")));
        for (place, host) in hosts.iter().chain([&"h11".to_owned()]).enumerate() {
            let zone = if place == 9 { "free" } else { "held" };
            let labels = [(RACK, &**host), ("zone", zone)];
            let labels = labels.map(|(key, value)| (key.to_owned(), Some(value.to_owned())));
            let (name, change) = (
                host.clone(),
                HostChange { labels: Some(Some(labels.into())), ..HostChange::default() },
            );
            let set =
                |api: Arc<dyn FleetService>| async move { api.change_host(&name, change).await };
            scene.operator.ask("label", set).await.unwrap();
        }
        for host in &hosts {
            let guest = idle_guest(format!("on-{host}"), host.clone());
            let guest = NewGuest { notice: Some(Span(ms(2000))), ..guest };
            Tenant::create(&scene.operator, guest, Some(ms(0))).await.unwrap();
        }
        let outage = scene.fault(Kind::PowerOff, "h11", ms(40_000)).await;
        sleep(ms(10_000)).await;
        let max_down_per = [("zone".into(), 1)].into();
        let order = NewRollout { hosts, max_down_per, ..NewRollout::default() };
        let id = scene.order(order).await.unwrap().id;
        assert_eq!(named(&scene.after(20_000, &id).await, TurnState::Ready), ["h10"]);
        scene.cancel_rollout(id).await;
        outage.await.unwrap();
    });
}

#[test]
fn a_veto_that_a_resume_adds_is_asked_about_hosts_that_are_ready() {
    play(|scene| async move {
        let id = scene.order(rolling(&[B], 1)).await.unwrap().id;
        scene.until_ready(&id, B).await;
        let resume = ResumeRollout { checks: Some(true), ..ResumeRollout::default() };
        scene.tell(&id, RolloutOrder::Resume(resume)).await.unwrap();
        assert_eq!(scene.take(&id, B).await.unwrap_err().code, Code::NotReady);
        assert_eq!(named(&scene.after(3000, &id).await, TurnState::Checking), [B]);
        scene.cancel_rollout(id).await;
    });
}

#[test]
fn a_soak_that_waits_for_a_vetoed_donor_is_blocked() {
    play_with_hosts(4, true, 1, |scene| async move {
        let (checks, soak) = (true, Some(Span(ms(3000))));
        let id =
            scene.order(NewRollout { checks, soak, ..rolling(&[A, B, C], 1) }).await.unwrap().id;
        let mut was_blocked = false;
        for _ in 0..200 {
            let rollout = scene.after(300, &id).await;
            let has_canary = !named(&rollout, TurnState::Done).is_empty();
            was_blocked |= has_canary && rollout.state == RolloutState::Blocked;
            for host in rollout.hosts_in(TurnState::Checking).filter(|it| it.ticket.is_some()) {
                scene.pass_the_check_of(&id, host, host.name != A).await;
            }
            for host in named(&rollout, TurnState::Ready) {
                scene.patch(&id, host, Ok(())).await;
            }
        }
        assert!(was_blocked);
        scene.cancel_rollout(id).await;
    });
}

#[test]
fn a_soak_remembers_its_canary_through_a_change_of_controller() {
    play_with_three_controllers(|scene| async move {
        let order = NewRollout { soak: Some(Span(ms(60_000))), ..rolling(&[B, C], 1) };
        let id = scene.order(order).await.unwrap().id;
        scene.until_ready(&id, B).await;
        scene.patch(&id, B, Ok(())).await;
        sleep(ms(10_000)).await;
        scene.node(B).machine.lock().boot += 1;
        scene.fault(Kind::PowerOff, B, ms(1000)).await;
        // The one that comes back first hears of the crash before it inherits the rollout.
        for controller in ["c0", "c1", "c2"] {
            scene
                .fault(
                    Kind::KillController,
                    controller,
                    ms(3000 + 4000 * u64::from(controller != "c2")),
                )
                .await;
        }
        let rollout = scene.after(40_000, &id).await;
        assert_eq!(rollout.state, RolloutState::Halted, "{rollout:?}");
        scene.cancel_rollout(id).await;
    });
}

#[test]
fn a_host_that_was_patched_by_hand_is_no_canary() {
    play(|scene| async move {
        let order = NewRollout { soak: Some(Span(ms(3000))), ..rolling(&[B, C], 1) };
        let id = scene.order(order).await.unwrap().id;
        scene.until_ready(&id, B).await;
        scene.tell(&id, RolloutOrder::Skip(C.into())).await.unwrap();
        let (own, said) = (id.clone(), Finish { force: true, ..Finish::new(Ok(())) });
        let finish =
            |api: Arc<dyn FleetService>| async move { api.finish_patch(&own, C, said).await };
        scene.operator.ask("finish", finish).await.unwrap();
        assert_eq!(scene.after(3000, &id).await.state, RolloutState::Running);
        scene.patch(&id, B, Ok(())).await;
        assert_eq!(scene.after(3000, &id).await.state, RolloutState::Done);
    });
}

#[test]
fn a_rack_stays_limited_by_a_host_that_a_new_ledger_has_not_heard() {
    play_with_hosts(5, true, 1, |scene| async move {
        scene.in_two_racks().await;
        let id = scene.order(one_per_rack(rolling(&[C, D], 2))).await.unwrap().id;
        let first = named(&scene.after(5000, &id).await, TurnState::Ready)[0].to_owned();
        scene.take(&id, &first).await.unwrap();
        let outage = scene.fault(Kind::PowerOff, &first, ms(90_000)).await;
        sleep(ms(5000)).await;
        scene.roll_back(Backup::default()).await;
        assert_eq!(named(&scene.after(70_000, &id).await, TurnState::Ready), [""; 0]);
        outage.await.unwrap();
        sleep(ms(5000)).await;
        let (own, said) = (id.clone(), Finish::new(Ok(())));
        let finish =
            |api: Arc<dyn FleetService>| async move { api.finish_patch(&own, &first, said).await };
        scene.operator.ask("finish", finish).await.unwrap();
        scene.cancel_rollout(id).await;
    });
}

#[test]
fn a_retry_that_ends_a_halt_is_logged_as_a_resume() {
    play(|scene| async move {
        let id = scene.order(rolling(&[B, C], 1)).await.unwrap().id;
        scene.until_ready(&id, B).await;
        scene.patch(&id, B, Err("no space".into())).await;
        sleep(ms(2000)).await;
        scene.tell(&id, RolloutOrder::Retry(B.into())).await.unwrap();
        sleep(ms(2000)).await;
        let kinds = scene.kinds_of_events(&id, "rollout_halted,rollout_resumed").await;
        assert_eq!(kinds, ["rollout_halted", "rollout_resumed"]);
        scene.cancel_rollout(id).await;
    });
}
