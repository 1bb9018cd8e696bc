//! Moves under wall clocks that jump, and under deadlines of a few round trips.

use tokio::time::timeout;

use super::*;

const DAY_S: u64 = 86_400;

#[test]
fn a_moves_age_does_not_follow_a_wall_clock_that_jumps_while_its_controller_restarts() {
    async fn jump(scene: Scene, by: u64) {
        let (id, reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        sleep(ms(5000)).await;
        let outage = scene.fault(Kind::KillController, CONTROLLER, ms(100)).await;
        scene.node(CONTROLLER).clock_origin.fetch_add(by, Relaxed);
        outage.await.unwrap();
        drop(reached);
        let age = scene.until_migration(&id, |it| it.outcome.is_some()).await.elapsed_s;
        assert!((4.9..15.0).contains(&age), "its age is the clock's jump: {age}");
    }
    play(|scene| jump(scene, DAY_S));
    play(|scene| jump(scene, DAY_S.wrapping_neg()));
}

#[test]
fn moves_are_listed_in_their_order_though_the_wall_clock_goes_back() {
    play(|scene| async move {
        let mut ids = Vec::new();
        for to in [B, A, B] {
            ids.insert(0, scene.start(move_to(to)).await);
            scene.end_of(&ids[0]).await;
            scene.node(CONTROLLER).clock_origin.fetch_sub(DAY_S, Relaxed);
        }
        let list =
            |api: Arc<dyn FleetService>| async move { api.migrations(Filter::default()).await };
        let listed = scene.operator.ask("migrations", list).await.unwrap().items;
        assert!(listed[0].since < listed[2].since, "each keeps its time of day");
        assert_eq!(Vec::from_iter(listed.into_iter().map(|it| it.id)), ids);
    });
}

#[test]
fn a_short_deadline_leaves_time_for_a_pledge() {
    let far = |dice: &Dice| Profile {
        hosts: 3,
        controllers: 1,
        embedded: true,
        link_bytes_s: None,
        storm: Duration::ZERO,
        noise: Noise { loss: 0, delay: 0, repeat: 0, reset: 0, latency: 10, keeps_order: true },
        ..Profile::draw(dice)
    };
    let mut struck = 0;
    for seed in 0..150 {
        let records = crate::simulator::run(seed, false, far, move |fleet| async move {
            let operator = Operator::new(fleet.clone());
            while !operator.sees_all_hosts().await {
                sleep(ms(100)).await;
            }
            let client = operator.create_as(the_guest()).await.unwrap();
            let scene = Scene { fleet, operator, client };
            let (sprung, reached) = oneshot::channel();
            *scene.fleet.storm.trap.lock() = Some((Step::Given, sprung));
            let deadline = ms(100 + 2 * seed);
            let order = NewMigration { deadline: Some(Span(deadline)), ..move_to(B) };
            let id = scene.start(order).await;
            if let Ok(Ok(_held)) = timeout(deadline, reached).await {
                scene.fleet.stage.mark("struck");
                scene.fault(Kind::KillHost, [A, B][seed as usize % 2], ms(3000)).await;
            }
            let ended = scene.until_migration(&id, |it| it.outcome.is_some()).await;
            assert!(ended.elapsed_s <= ended.deadline_s, "it is late: {ended:?}");
            scene.operator.see_it_end().await;
        });
        assert!(records.failures.is_empty(), "seed {seed}: {}", records.failures.join("\n"));
        struck += records.marks.into_iter().filter(|mark| *mark == "struck").count();
    }
    assert!(struck >= 10, "only {struck} moves were cleared");
}
