//! Drains among hosts that stall, or whose links carry far less than they say.

use std::collections::BTreeSet;

use super::*;

/// A guest crosses it in about a second.
const LINK_BYTES_S: u64 = 512 << 10;

/// Hosts with room for many guests. Only those in `free` take any.
#[derive(Clone)]
struct Night {
    scene: Scene,
    sources: Vec<String>,
    free: Vec<String>,
}

/// What a drain has done, and what the controllers said meanwhile.
#[derive(Debug)]
struct Tale {
    moves: Vec<Migration>,
    named: Vec<(String, SlowCause)>,
    took: Duration,
}

impl Tale {
    fn arrivals(&self, host: &str) -> usize {
        self.moves.iter().filter(|it| it.to == host && it.activated).count()
    }

    fn aborts(&self) -> usize {
        self.moves.iter().filter(|it| !it.activated).count()
    }

    fn blames(&self, host: &str, cause: SlowCause) -> bool {
        self.named.contains(&(host.to_owned(), cause))
    }
}

fn play_night<F: Future<Output = ()> + Send + 'static>(
    (sources, guests): (usize, usize),
    free: usize,
    script: fn(Night) -> F,
) {
    let calm = |dice: &Dice| Profile {
        hosts: sources + free,
        controllers: 3,
        embedded: false,
        // It gives each host much room.
        has_disks: true,
        link_bytes_s: Some(LINK_BYTES_S),
        storm: Duration::ZERO,
        noise: Noise { loss: 0, delay: 0, repeat: 0, reset: 0, latency: 1, keeps_order: true },
        ..Profile::draw(dice)
    };
    for seed in 0..3 {
        let records = crate::simulator::run(seed, false, calm, move |fleet| async move {
            let operator = Operator::new(fleet.clone());
            while !operator.sees_all_hosts().await {
                sleep(ms(100)).await;
            }
            let mut names = Vec::from_iter(fleet.hosts.iter().map(|it| it.name.clone()));
            let (free, mut client) = (names.split_off(sources), None);
            for (number, host) in names.iter().cycle().take(sources * guests).enumerate() {
                let (name, host, idle) = (format!("g{number}"), Some(host.clone()), the_guest());
                let write_rate = Limit(Some(Rate(1)));
                let workload = Workload { fill: 0.9, write_rate, ..idle.workload.clone() };
                let guest =
                    NewGuest { request_id: Some(name.clone()), name, host, workload, ..idle };
                client = Some(operator.create_as(guest).await.unwrap());
            }
            let scene = Scene { fleet, operator, client: client.unwrap() };
            script(Night { scene, sources: names, free }).await;
        });
        assert!(records.failures.is_empty(), "seed {seed}: {}", records.failures.join("\n"));
    }
}

impl Night {
    /// It is frozen for half of that time, in short spells.
    async fn stall(&self, host: &str, time: Duration) {
        let (fleet, node) = (self.scene.fleet.clone(), self.scene.node(host));
        self.scene.record(host, Harm::HostDisturbed, time);
        let until = Instant::now() + time;
        let stalls = async move {
            while Instant::now() < until {
                fleet.inflict(Kind::FreezeHost, &node, ms(fleet.stage.dice.range(60..200))).await;
                sleep(ms(fleet.stage.dice.range(20..160))).await;
            }
        };
        self.scene.begin(stalls).await;
    }

    /// The destination of the first move of a drain that has been started.
    async fn first_destination(&self) -> String {
        loop {
            if let Some(first) = self.scene.operator.watch().await.unwrap().0.pop() {
                return first.to;
            }
            sleep(ms(5)).await;
        }
    }

    async fn start(&self) -> String {
        self.start_with(NewDrain::default()).await
    }

    async fn start_with(&self, limits: NewDrain) -> String {
        // The queue at a bottleneck here makes long round trips.
        let (deadline, max_blackout) = (Some(Span(ms(300_000))), Some(Span(ms(5000))));
        let order = NewDrain { hosts: self.sources.clone(), deadline, max_blackout, ..limits };
        let start = |api: Arc<dyn FleetService>| async move { api.start_drain(order, OWNER).await };
        self.scene.operator.ask("drain", start).await.unwrap().id
    }

    /// It asks any controller.
    async fn follow(&self, id: &str) -> Tale {
        let (began, mut named, operator) = (Instant::now(), Vec::new(), &self.scene.operator);
        loop {
            let id = id.to_owned();
            let drain = operator.ask("look", |api| async move { api.drain(&id).await });
            let drain = drain.await.unwrap();
            named.extend(drain.slow_hosts.into_iter().map(|it| (it.host, it.cause)));
            if drain.hosts.iter().all(|it| it.guests_left == 0) {
                let (moves, took) = (operator.watch().await.unwrap().0, began.elapsed());
                named.sort_by_key(|(host, cause)| (host.clone(), word(cause)));
                named.dedup();
                return Tale { moves, named, took };
            }
            assert!(began.elapsed() < ms(600_000), "{:?}", drain.blockers);
            sleep(ms(250)).await;
        }
    }
}

#[test]
fn a_stalling_destination_loses_its_places_to_an_idle_host() {
    play_night((2, 10), 4, |night| async move {
        let id = night.start().await;
        let sick = night.first_destination().await;
        night.stall(&sick, ms(60_000)).await;
        let tale = night.follow(&id).await;
        assert!(tale.arrivals(&sick) <= 3, "{} went there", tale.arrivals(&sick));
        assert_eq!(tale.named, [(sick, SlowCause::Stalls)]);
    });
}

#[test]
fn a_destination_that_stalls_before_the_drain_gets_no_guest() {
    play_night((2, 3), 3, |night| async move {
        night.stall(&night.free[0], ms(40_000)).await;
        sleep(ms(20_000)).await;
        let census = night.scene.operator.ask("census", |api| async move { api.census().await });
        assert_eq!(census.await.unwrap().hosts_slow, 1);
        let tale = night.follow(&night.start().await).await;
        assert_eq!(tale.arrivals(&night.free[0]), 0);
    });
}

#[test]
fn a_destination_that_stalls_but_keeps_its_rate_is_not_left_for_a_busy_one() {
    play_night((3, 15), 3, |night| async move {
        let id = night.start().await;
        night.stall(&night.first_destination().await, ms(60_000)).await;
        let tale = night.follow(&id).await;
        assert!(tale.took < ms(17_000), "15 s are the least, and it took {:?}", tale.took);
    });
}

#[test]
fn a_slow_destination_keeps_only_its_share_if_no_host_is_idle() {
    play_night((4, 15), 4, |night| async move {
        let id = night.start().await;
        let sick = night.first_destination().await;
        night.stall(&sick, ms(90_000)).await;
        night.scene.fleet.wires.slow_receivers.set(&sick, LINK_BYTES_S / 3);
        let tale = night.follow(&id).await;
        assert!(tale.took < ms(27_000), "staying takes 45 s, and it took {:?}", tale.took);
    });
}

#[test]
fn a_destination_earns_its_places_back() {
    play_night((2, 30), 2, |night| async move {
        let (id, wires) = (night.start().await, &night.scene.fleet.wires);
        let sick = night.first_destination().await;
        night.stall(&sick, ms(5000)).await;
        wires.slow_receivers.set(&sick, LINK_BYTES_S / 4);
        sleep(ms(5000)).await;
        wires.slow_receivers.set(&sick, u64::MAX);
        let tale = night.follow(&id).await;
        assert!(tale.blames(&sick, SlowCause::Stalls));
        assert!(tale.arrivals(&sick) >= 20, "{} went there", tale.arrivals(&sick));
    });
}

#[test]
fn a_crawling_move_is_given_up_and_its_destination_is_slow_for_all() {
    play_night((1, 6), 3, |night| async move {
        let id = night.start().await;
        let sick = night.first_destination().await;
        night.scene.fleet.wires.slow_receivers.set(&sick, LINK_BYTES_S / 16);
        let tale = night.follow(&id).await;
        assert_eq!(tale.arrivals(&sick), 0);
        assert!(tale.took < ms(20_000), "its first three need 45 s there; it took {:?}", tale.took);
        assert!(tale.blames(&sick, SlowCause::ReceivesSlowly), "{:?}", tale.named);
    });
}

#[test]
fn a_slow_source_gets_no_destination_blamed() {
    play_night((2, 8), 5, |night| async move {
        let slow = &night.sources[0];
        night.scene.fleet.wires.slow_senders.set(slow, LINK_BYTES_S / 6);
        let tale = night.follow(&night.start().await).await;
        assert_eq!(BTreeSet::from_iter(tale.named.iter().map(|it| &it.0)), [slow].into());
        assert!(tale.blames(slow, SlowCause::SendsSlowly), "{:?}", tale.named);
        assert!(tale.aborts() <= 3, "{} aborts", tale.aborts());
    });
}

#[test]
fn a_stalling_source_gets_no_destination_blamed() {
    play_night((2, 6), 3, |night| async move {
        night.stall(&night.sources[0], ms(90_000)).await;
        let tale = night.follow(&night.start().await).await;
        assert_eq!(tale.named, [(night.sources[0].clone(), SlowCause::Stalls)]);
    });
}

#[test]
fn a_fleet_in_which_every_host_is_slow_still_drains() {
    play_night((3, 5), 3, |night| async move {
        for host in night.sources.iter().chain(&night.free) {
            night.stall(host, ms(200_000)).await;
        }
        for host in &night.free {
            night.scene.fleet.wires.slow_receivers.set(host, LINK_BYTES_S / 5);
        }
        let tale = night.follow(&night.start().await).await;
        assert!(tale.took < ms(150_000), "it took {:?}", tale.took);
    });
}

#[test]
fn copies_that_share_a_link_do_not_begin_together() {
    play_night((1, 4), 1, |night| async move {
        let limits = NewDrain { per_host: Some(2), ..NewDrain::default() };
        let tale = night.follow(&night.start_with(limits).await).await;
        let mut starts = Vec::from_iter(tale.moves.iter().map(|it| it.since));
        starts.sort_by(f64::total_cmp);
        assert!((0.2..0.9).contains(&(starts[1] - starts[0])), "{starts:?}");
    });
}
