//! Drains and rollouts on a network in which only some paths are cut.

use super::*;

impl Scene {
    pub(super) async fn roll(&self, hosts: &[&str]) -> String {
        let hosts = hosts.iter().map(|it| it.to_string()).collect();
        let new =
            NewRollout { hosts, patch_timeout: Some(Span(ms(20_000))), ..NewRollout::default() };
        let start = |api: Arc<dyn FleetService>| async move { api.start_rollout(new, OWNER).await };
        self.operator.ask("roll", start).await.unwrap().id
    }

    pub(super) async fn until_turn(&self, id: &str, state: TurnState, within: Duration) -> Rollout {
        let began = Instant::now();
        loop {
            let id = id.to_owned();
            let rollout = self
                .operator
                .ask("rollout", |api| async move { api.rollout(&id, Seen::default()).await });
            match rollout.await {
                Ok(rollout) if rollout.hosts[0].state == state => return rollout,
                other => assert!(began.elapsed() < within, "it is not {state:?}: {other:?}"),
            }
            sleep(ms(200)).await;
        }
    }

    async fn part(&self, one: &str, other: &str, time: Duration) -> JoinHandle<()> {
        self.cut(Some(one), Some(other), time).await;
        self.cut(Some(other), Some(one), time).await
    }
}

#[test]
fn a_host_with_many_guests_that_reaches_no_other_gives_its_turn_back() {
    play(|scene| async move {
        // As many as fit: the seed gives the host its size.
        for name in (0..14).map(|it| format!("g{it}")) {
            let guest = NewGuest { request_id: Some(name.clone()), name, ..the_guest() };
            let create = |api: Arc<dyn FleetService>| async move { api.create_guest(guest).await };
            drop(scene.operator.ask("create", create).await);
        }
        scene.part(A, B, ms(90_000)).await;
        let cut = scene.part(A, "h2", ms(90_000)).await;
        let id = scene.roll(&[A]).await;
        scene.until_turn(&id, TurnState::Emptying, ms(5000)).await;
        let rollout = scene.until_turn(&id, TurnState::Waiting, ms(75_000)).await;
        assert_eq!(rollout.in_flight, 0);
        cut.await.unwrap();
        scene.until_turn(&id, TurnState::Ready, ms(90_000)).await;
    });
}

/// The last host has the guests. The script gets its name, and the others', roomiest first.
fn play_in_a_wide_fleet<F: Future<Output = ()> + Send + 'static>(
    hosts: usize,
    guests: usize,
    script: fn(Scene, String, Vec<String>) -> F,
) {
    let calm = |dice: &Dice| Profile {
        hosts,
        has_rules: false,
        link_bytes_s: None,
        storm: Duration::ZERO,
        noise: Noise { loss: 0, delay: 0, repeat: 0, reset: 0, latency: 1, keeps_order: true },
        ..Profile::draw(dice)
    };
    for seed in 0..SEEDS {
        let records = crate::simulator::run(seed, false, calm, move |fleet| async move {
            let operator = Operator::new(fleet.clone());
            while !operator.sees_all_hosts().await {
                sleep(ms(100)).await;
            }
            let source = fleet.hosts[hosts - 1].name.clone();
            let mut client = None;
            for name in (0..guests).map(|it| format!("g{it}")) {
                let (request_id, host) = (Some(name.clone()), Some(source.clone()));
                let guest = NewGuest { request_id, name, host, ..the_guest() };
                client = Some(operator.create_as(guest).await.unwrap());
            }
            let (_, mut others) = operator.watch().await.unwrap();
            others.retain(|host| host.name != source);
            others.sort_by_key(|host| std::cmp::Reverse(host.memory_bytes));
            let others = others.into_iter().map(|host| host.name).collect();
            script(Scene { fleet, operator, client: client.unwrap() }, source, others).await;
        });
        assert!(records.failures.is_empty(), "seed {seed}: {}", records.failures.join("\n"));
    }
}

#[test]
fn one_cut_path_does_not_block_a_host_with_many_guests() {
    play_in_a_wide_fleet(10, 15, |scene, source, others| async move {
        scene.part(&source, &others[0], ms(200_000)).await;
        let (hosts, prefer) = (vec![source], vec![others[0].clone()]);
        let order = NewDrain { hosts, prefer, ..NewDrain::default() };
        let start = |api: Arc<dyn FleetService>| async move { api.start_drain(order, OWNER).await };
        let (id, began) = (scene.operator.ask("drain", start).await.unwrap().id, Instant::now());
        loop {
            let id = id.clone();
            let drain = scene.operator.ask("look", |api| async move { api.drain(&id).await }).await;
            match drain.unwrap() {
                drain if drain.state == DrainState::Done => return,
                drain => assert_eq!(drain.state, DrainState::Running, "{:?}", drain.blockers),
            }
            assert!(began.elapsed() < ms(30_000), "each guest tries the cut path");
            sleep(ms(200)).await;
        }
    });
}

#[test]
fn a_rollout_finds_the_one_host_of_nine_that_its_source_can_reach() {
    play_in_a_wide_fleet(10, 2, |scene, source, others| async move {
        for host in &others[..8] {
            scene.part(&source, host, ms(200_000)).await;
        }
        let id = scene.roll(&[&source]).await;
        scene.until_turn(&id, TurnState::Ready, ms(75_000)).await;
    });
}

#[test]
fn a_host_that_reaches_none_of_many_gives_its_turn_back() {
    play_in_a_wide_fleet(20, 15, |scene, source, others| async move {
        for host in &others {
            scene.part(&source, host, ms(200_000)).await;
        }
        let id = scene.roll(&[&source]).await;
        scene.until_turn(&id, TurnState::Emptying, ms(5000)).await;
        scene.until_turn(&id, TurnState::Waiting, ms(90_000)).await;
    });
}

#[test]
fn a_patched_host_that_one_controller_cannot_reach_is_done() {
    play_with_three_controllers(|scene| async move {
        for controller in ["c0", "c1", "c2"] {
            let id = scene.roll(&[B]).await;
            scene.until_turn(&id, TurnState::Ready, ms(10_000)).await;
            let (first, second, ok) = (id.clone(), id.clone(), Finish::new(Ok(())));
            let begin =
                |api: Arc<dyn FleetService>| async move { api.begin_patch(&first, B, "r").await };
            scene.operator.ask("begin", begin).await.unwrap();
            let down = scene.fault(Kind::KillHost, B, ms(4000)).await;
            let finish =
                |api: Arc<dyn FleetService>| async move { api.finish_patch(&second, B, ok).await };
            drop(scene.operator.ask("finish", finish).await);
            let cut = scene.part(controller, B, ms(25_000)).await;
            down.await.unwrap();
            scene.until_turn(&id, TurnState::Done, ms(20_000)).await;
            cut.await.unwrap();
            sleep(ms(3000)).await;
        }
    });
}
