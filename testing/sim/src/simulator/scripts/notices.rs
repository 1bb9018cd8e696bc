//! Guests that want notice of a drain. The tenants' judge sees whether each has had it.

use super::*;
use crate::simulator::operator::OWNER;
use crate::simulator::tenants::{Tenant, idle_guest};

const NOTICE: Duration = Duration::from_secs(60);

impl Scene {
    async fn with_notice(&self, name: &str, host: &str, notice: Duration) -> Arc<Tenant> {
        let guest = NewGuest { notice: Some(Span(notice)), ..idle_guest(name.into(), host.into()) };
        Tenant::create(&self.operator, guest, Some(ms(0))).await.unwrap()
    }

    async fn order_drain(&self, order: NewDrain) -> Drain {
        let start = |api: Arc<dyn FleetService>| async move { api.start_drain(order, OWNER).await };
        self.operator.ask("drain", start).await.unwrap()
    }

    async fn end_drain(&self, id: String) {
        self.operator
            .ask("cancel", |api| async move { api.cancel_drain(&id).await })
            .await
            .unwrap();
    }

    fn is_on(&self, tenant: &Tenant, host: &str) -> bool {
        self.fleet.copies_of(tenant.id).any(|it| it.peek(|copy| copy.host == host))
    }
}

fn of(hosts: &[&str]) -> NewDrain {
    NewDrain { hosts: hosts.iter().map(|it| it.to_string()).collect(), ..NewDrain::default() }
}

#[test]
fn a_waiting_guest_holds_no_seat_nor_turn_and_its_wait_outlives_the_controller() {
    play_with_three_controllers(|scene| async move {
        let tenant = scene.with_notice("t", B, NOTICE * 3).await;
        let order = NewDrain { max_in_flight: Some(1), max_hosts_at_once: Some(1), ..of(&[B, A]) };
        let rehearsal = scene.order_drain(NewDrain { dry_run: true, ..order.clone() }).await;
        assert!(rehearsal.hosts[0].notices == 1 && rehearsal.time_left_s >= Some(180.0));
        let id = scene.order_drain(order).await.id;
        sleep(ms(5000)).await;
        assert!(scene.node(A).computer.processes().is_empty());

        sleep(ms(120_000)).await;
        let shown = scene.operator.ask("drain", |api| async move { api.drain(&id).await }).await;
        assert_eq!(shown.unwrap().state, DrainState::Running);
        for controller in ["c0", "c1", "c2"] {
            scene.fault(Kind::KillController, controller, ms(100)).await;
        }
        sleep(ms(75_000)).await;
        assert!(!scene.is_on(&tenant, B));
        let kinds = scene.events_of(&tenant).await;
        assert_eq!(
            Vec::from_iter(kinds.iter().filter(|it| it.starts_with("notice"))),
            ["notice_given"]
        );
    });
}

#[test]
fn an_acknowledgement_ends_only_the_wait_that_it_names() {
    play(|scene| async move {
        let tenant = scene.with_notice("t", B, NOTICE).await;
        let id = scene.order_drain(of(&[B])).await.id;
        sleep(ms(1000)).await;
        let first = tenant.maintenance().await.unwrap().notice.unwrap();
        scene.end_drain(id).await;
        sleep(ms(2000)).await;
        assert_eq!(scene.events_of(&tenant).await.last().unwrap(), "notice_withdrawn");

        scene.order_drain(of(&[B])).await;
        sleep(ms(1000)).await;
        assert_eq!(tenant.acknowledge(first.id).await.unwrap_err().code, Code::TooLate);
        let second = tenant.maintenance().await.unwrap().notice.unwrap();
        assert!((58.0..60.0).contains(&second.left_s) && scene.is_on(&tenant, B));
        assert!(tenant.acknowledge(second.id).await.unwrap().notice.unwrap().acknowledged);
        sleep(ms(3000)).await;
        assert!(!scene.is_on(&tenant, B));
    });
}

#[test]
fn neither_an_urgent_drain_nor_a_clients_own_move_waits() {
    play(|scene| async move {
        let (one, other) = (
            scene.with_notice("one", B, NOTICE).await,
            scene.with_notice("other", B, NOTICE).await,
        );
        scene.order_drain(of(&[B])).await;
        scene.fleet.truth.tenants.waive_notice("one");
        let moved =
            scene.start(NewMigration { guest: "one".into(), ..NewMigration::default() }).await;
        assert_eq!(scene.outcome_of(&moved).await, Outcome::Committed);
        sleep(ms(3000)).await;
        assert!(!scene.is_on(&one, B) && scene.is_on(&other, B));

        scene.fleet.truth.tenants.waive_notice("other");
        scene.order_drain(NewDrain { urgent: true, ..of(&[B]) }).await;
        sleep(ms(3000)).await;
        assert!(!scene.is_on(&other, B));
    });
}

/// Of eight hosts, two at a time, with patches of 90 s.
async fn time_a_rollout(scene: Scene, notice: Option<Duration>) -> Duration {
    let hosts = Vec::from_iter(scene.fleet.hosts[..8].iter().map(|host| host.name.clone()));
    for host in &hosts {
        let guest =
            NewGuest { notice: notice.map(Span), ..idle_guest(format!("on-{host}"), host.clone()) };
        Tenant::create(&scene.operator, guest, None).await.unwrap();
    }
    let order = NewRollout {
        hosts,
        max_hosts_down: Some(2),
        prefer: vec!["h8".into()],
        ..NewRollout::default()
    };
    let start = |api: Arc<dyn FleetService>| async move { api.start_rollout(order, OWNER).await };
    let (id, began) = (scene.operator.ask("roll", start).await.unwrap().id, Instant::now());
    loop {
        let has_news = |it: &Rollout| {
            it.state == RolloutState::Done || it.hosts_in(TurnState::Ready).next().is_some()
        };
        let rollout = scene.until_rollout(&id, has_news).await;
        let Some(host) = rollout.hosts_in(TurnState::Ready).next() else { return began.elapsed() };
        let (own, name) = (id.clone(), host.name.clone());
        let begin =
            |api: Arc<dyn FleetService>| async move { api.begin_patch(&own, &name, &name).await };
        scene.operator.ask("begin", begin).await.unwrap();
        let (operator, id, name) = (scene.operator.clone(), id.clone(), host.name.clone());
        scene.fleet.stage.outside.spawn(async move {
            sleep(ms(90_000)).await;
            let finish = |api: Arc<dyn FleetService>| async move {
                api.finish_patch(&id, &name, Finish::new(Ok(()))).await
            };
            operator.ask("finish", finish).await.unwrap();
        });
    }
}

#[test]
fn only_the_first_wave_of_a_rollout_waits_for_notices() {
    play_with_hosts(9, true, 1, |scene| async move {
        let took = time_a_rollout(scene, Some(ms(30_000))).await;
        // Four patches and one notice.
        assert!((ms(390_000)..ms(396_000)).contains(&took), "{took:?}");
    });
}
