//! Hosts with power switches that the controllers may use, and a guest that restarts.

mod limits;
mod locks;
mod moves;
mod requests;
mod spared;
mod words;

use super::*;
use crate::simulator::faults::isolation;
use crate::simulator::ledger::LEDGER;
use crate::simulator::switches::POLICY;

fn s(time: u64) -> Duration {
    Duration::from_secs(time)
}

/// With three controllers on etcd, once they have run for long enough to cut.
fn play_fenced<F: Future<Output = ()> + Send + 'static>(hosts: usize, script: fn(Scene) -> F) {
    let calm = |dice: &Dice| Profile {
        hosts,
        controllers: 3,
        embedded: false,
        link_bytes_s: None,
        storm: Duration::ZERO,
        noise: Noise { loss: 0, delay: 0, repeat: 0, reset: 0, latency: 1, keeps_order: true },
        fencing: Some(POLICY),
        ..Profile::draw(dice)
    };
    for seed in 0..(24 / hosts as u64).max(1) {
        let records = crate::simulator::run(seed, true, calm, |fleet| async move {
            let operator = Operator::new(fleet.clone());
            while !operator.sees_all_hosts().await {
                sleep(ms(100)).await;
            }
            let guest = NewGuest { restart: Restart::OnFailure, ..idle("g", A) };
            let client = operator.create_as(guest).await.unwrap();
            sleep(s(35)).await;
            script(Scene { fleet, operator: operator.clone(), client }).await;
            operator.see_it_end().await;
        });
        let (trace, failures) = (records.trace.join("\n"), records.failures.join("\n"));
        assert!(failures.is_empty(), "{trace}\nseed {seed}: {failures}");
    }
}

fn idle(name: &str, host: &str) -> NewGuest {
    let workload = Workload { write_rate: Limit(Some(Rate(4 << 10))), ..the_guest().workload };
    let (request_id, host) = (Some(format!("create-{name}")), Some(host.into()));
    NewGuest { name: name.into(), request_id, host, workload, ..the_guest() }
}

impl Scene {
    fn offs_sent(&self) -> Vec<String> {
        self.fleet.switchboard.sent.lock().clone()
    }

    fn restarts(&self) -> usize {
        self.fleet.truth.times_recovered(self.client.guest)
    }

    async fn within(&self, limit: Duration, what: &str, test: impl Fn() -> bool) {
        let began = Instant::now();
        while !test() {
            assert!(began.elapsed() < limit, "not within {limit:?}: {what}");
            sleep(ms(20)).await;
        }
    }

    /// Cuts these hosts off from every other node. Each returns so much `later` than the one before.
    async fn wall_off(&self, inside: &[String], time: Duration, later: Duration) {
        let outside = Vec::from_iter(self.fleet.nodes().filter(|it| !inside.contains(&it.name)));
        for (index, host) in inside.iter().enumerate() {
            let time = time + later * index as u32;
            let ways = outside.iter().flat_map(|it| [(host, &it.name), (&it.name, host)]);
            let cuts =
                ways.map(|(from, to)| Cut { from: Some(from.clone()), to: Some(to.clone()) });
            let (fleet, cuts) = (self.fleet.clone(), cuts.collect());
            self.record(host, Harm::HostDisturbed, time);
            self.begin(async move { fleet.cut_for(cuts, time).await }).await;
        }
    }

    async fn wall_off_one(&self, host: &str, time: Duration) {
        self.wall_off(&[host.into()], time, Duration::ZERO).await;
    }

    async fn fence(&self, host: &'static str, order: FenceHost) -> Result<Host> {
        self.operator.ask("fence", |api| async move { api.fence(host, order).await }).await
    }

    pub(super) async fn put_in_rack(&self, host: &str, rack: &str) {
        let labels = Some(Some([(RACK.into(), Some(rack.into()))].into()));
        let (host, change) = (host.to_owned(), HostChange { labels, ..HostChange::default() });
        let label =
            |api: Arc<dyn FleetService>| async move { api.change_host(&host, change).await };
        self.operator.ask("label", label).await.unwrap();
    }

    async fn host_as_listed(&self, name: &'static str) -> Host {
        loop {
            match self.operator.ask("host", |api| async move { api.host(name).await }).await {
                Ok(host) => return host,
                Err(_) => sleep(ms(100)).await,
            }
        }
    }

    async fn assert_spared(&self, name: &'static str, reason: &str) {
        let problems = self.host_as_listed(name).await.problems;
        assert!(problems.iter().any(|it| it.detail.contains(reason)), "{problems:?}");
    }

    fn assert_unharmed(&self) {
        assert_eq!((self.offs_sent(), self.restarts()), (vec![], 0));
    }

    /// Offers host A a guest until it takes one, which no "off" may then end.
    async fn assert_takes_a_guest_only_once_safe(&self) {
        let began = Instant::now();
        while self.operator.create_as(idle("new", A)).await.is_err() {
            assert!(began.elapsed() < s(200), "the host never takes a guest again");
            sleep(ms(50)).await;
        }
        sleep(POLICY.lapse).await;
        assert!(!self.fleet.switchboard.ended.lock().contains(&"new".into()));
    }
}

#[test]
fn a_host_that_is_found_off_is_not_cut_and_its_guest_comes_back_once() {
    play_fenced(6, |scene| async move {
        let outage = scene.fault(Kind::PowerOff, A, s(60)).await;
        scene.within(s(15), "the guest is back", || scene.restarts() == 1).await;
        assert_eq!(scene.host_as_listed(A).await.state, HostState::Fenced);
        outage.await.unwrap();
        sleep(s(5)).await;
        assert_eq!(scene.host_as_listed(A).await.state, HostState::Up);
        assert_eq!((scene.offs_sent().len(), scene.restarts()), (0, 1));
    });
}

#[test]
fn a_host_that_answers_nobody_is_cut_and_its_guest_comes_back() {
    play_fenced(6, |scene| async move {
        scene.wall_off_one(A, s(60)).await;
        scene.within(s(40), "the guest is back", || scene.restarts() == 1).await;
        assert_eq!(scene.offs_sent(), [A]);
    });
}

#[test]
fn a_restart_waits_for_no_host_that_never_had_the_guest() {
    play_fenced(12, |scene| async move {
        scene.fault(Kind::KillHost, "h7", s(60)).await;
        scene.fault(Kind::PowerOff, A, s(60)).await;
        scene.within(s(20), "the guest is back", || scene.restarts() == 1).await;
    });
}

#[test]
fn a_guest_that_was_not_seen_since_an_election_waits_for_every_host_and_says_so() {
    play_fenced(12, |scene| async move {
        let away = scene.fault(Kind::KillHost, "h7", s(60)).await;
        scene.fault(Kind::PowerOff, A, s(100)).await;
        scene.fleet.store.term.fetch_add(1, Relaxed);
        sleep(s(55)).await;
        let controller = scene.node(CONTROLLER).fleet_door().unwrap().service;
        let census = controller.census().await.unwrap();
        assert_eq!((census.restarts_waiting, census.hosts_unaccounted), (1, 1));
        away.await.unwrap();
        assert_eq!(scene.restarts(), 0);
        scene.within(s(15), "the guest is back", || scene.restarts() == 1).await;
    });
}

#[test]
fn a_guest_that_was_seen_since_an_election_waits_for_no_dead_daemon() {
    play_fenced(12, |scene| async move {
        scene.fault(Kind::KillHost, "h7", s(90)).await;
        scene.fleet.store.term.fetch_add(1, Relaxed);
        sleep(s(8)).await;
        scene.fault(Kind::PowerOff, A, s(80)).await;
        scene.within(s(20), "the guest is back", || scene.restarts() == 1).await;
        sleep(s(10)).await;
        let host = scene.fleet.copies_of(scene.client.guest).next().unwrap();
        scene.fault(Kind::KillGuest, &host.inspect(|it| it.host.clone()), ms(1)).await;
        scene.within(s(20), "it is back again", || scene.restarts() == 2).await;
    });
}

#[test]
fn a_host_that_is_off_when_the_ledger_is_lost_holds_up_no_other_hosts_guest() {
    play_fenced(12, |scene| async move {
        scene.fault(Kind::PowerOff, "h7", s(120)).await;
        sleep(s(20)).await;
        scene.roll_back(Backup::default()).await;
        sleep(s(20)).await;
        scene.fault(Kind::PowerOff, A, s(60)).await;
        scene.within(s(20), "the guest is back", || scene.restarts() == 1).await;
    });
}

#[test]
fn a_guest_whose_move_the_ledger_forgets_does_not_start_beside_a_dead_daemon() {
    play_fenced(6, |scene| async move {
        let before = scene.fleet.store.memory.backup();
        let order = NewMigration { guest: "g".into(), to: Some(B.into()), ..Default::default() };
        scene.operator.ask("move", |api| async move { api.migrate(order).await }).await.unwrap();
        sleep(s(5)).await;
        assert_eq!(scene.client.show().await.unwrap().host, B);
        let away = scene.fault(Kind::KillHost, B, s(60)).await;
        scene.record(CONTROLLER, Harm::LedgerForgot, ms(100));
        scene.fleet.deceive(before);
        sleep(s(8)).await;
        scene.fault(Kind::PowerOff, A, s(40)).await;
        away.await.unwrap();
        assert_eq!(scene.restarts(), 0);
    });
}

#[test]
fn a_rack_that_loses_power_brings_its_guest_back_running() {
    async fn script(scene: Scene, racks: usize) {
        let hosts = Vec::from_iter(scene.fleet.hosts.iter().map(|it| it.name.clone()));
        // The worst order: A's rack has the hosts before it on the ring.
        let place =
            |it: &str| stillpoint_state::key::hash(&stillpoint_protocol::record::host_subject(it));
        let mut ring = hosts.clone();
        ring.sort_by_key(|it| place(A).wrapping_sub(place(it)));
        let size = hosts.len() / racks;
        for (index, host) in ring.iter().enumerate() {
            scene.put_in_rack(host, &format!("r{}", index / size)).await;
        }
        sleep(s(5)).await;
        for host in &ring[..size] {
            scene.fault(Kind::PowerOff, host, s(200)).await;
        }
        scene.within(s(30), "the guest is back", || scene.restarts() == 1).await;
        assert!(!scene.fleet.truth.was_restarted_in_doubt(scene.client.guest));
    }
    play_fenced(12, |scene| script(scene, 2));
    play_fenced(12, |scene| script(scene, 3));
}

#[test]
fn a_site_that_loses_power_brings_its_guest_back_running_in_whichever_order_it_boots() {
    play_fenced(6, |scene| async move {
        let mut hosts = Vec::from_iter(scene.fleet.hosts.iter().map(|it| it.name.clone()));
        hosts.rotate_left(scene.fleet.stage.dice.range(0..6));
        for (index, host) in hosts.iter().enumerate() {
            scene.fault(Kind::PowerOff, host, s(30 + 60 * index as u64)).await;
        }
        scene.within(s(360), "the guest is back", || scene.restarts() == 1).await;
        assert!(!scene.fleet.truth.was_restarted_in_doubt(scene.client.guest));
    });
}

#[test]
fn a_guest_that_keeps_dying_is_started_ever_more_seldom() {
    play_fenced(6, |scene| async move {
        for _ in 0..1000 {
            if let Some(copy) = scene.fleet.copies_of(scene.client.guest).next() {
                sleep(ms(500)).await;
                scene.fault(Kind::KillGuest, &copy.inspect(|it| it.host.clone()), ms(1)).await;
            }
            sleep(ms(100)).await;
        }
        assert!((5..=7).contains(&scene.restarts()), "{} restarts", scene.restarts());
    });
}

#[test]
fn a_guest_that_has_used_up_its_epochs_is_booted_under_a_new_id() {
    play_fenced(6, |scene| async move {
        scene.create_idle("h", B).await;
        let change =
            GuestChange { restart: Some(Some(Restart::OnFailure)), ..GuestChange::default() };
        let set = |api: Arc<dyn FleetService>| async move { api.change_guest("h", change).await };
        scene.operator.ask("set", set).await.unwrap();
        let ids = || {
            let all = scene.fleet.living_hosts().flat_map(|it| it.computer.processes());
            Vec::from_iter(all.filter(|it| it.shape.name == "h").map(|it| it.shape.id))
        };
        let first = ids();
        // Its host tells of 5,000 earlier starts.
        let aged = &[(r#""claimed":0"#, r#""claimed":21474836480000"#)];
        *scene.fleet.wires.dialect.lock() = Some((B, aged));
        scene.fault(Kind::KillGuest, B, ms(1)).await;
        scene.within(s(20), "it is back", || ids().len() == 1 && ids() != first).await;
    });
}

#[test]
fn no_host_loses_power_when_its_rack_is_cut_off_even_if_it_returns_last() {
    play_fenced(41, |scene| async move {
        let rack = ["h2", B, A];
        for host in rack {
            scene.put_in_rack(host, "r").await;
        }
        scene.wall_off(&rack.map(Into::into), s(90), s(20)).await;
        sleep(s(120)).await;
        scene.assert_spared(A, "partition").await;
        sleep(s(20)).await;
        scene.assert_unharmed();
    });
}

#[test]
fn no_host_loses_power_when_half_the_fleet_is_cut_off() {
    play_fenced(8, |scene| async move {
        scene.wall_off(&["h3", "h2", B, A].map(Into::into), s(90), s(10)).await;
        sleep(s(130)).await;
        scene.assert_unharmed();
    });
}

#[test]
fn no_host_loses_power_when_the_control_plane_has_been_down() {
    async fn script(scene: Scene, is_the_ledger: bool) {
        if is_the_ledger {
            scene.cut(None, Some(LEDGER), s(300)).await;
        } else {
            for controller in ["c0", "c1", "c2"] {
                scene.fault(Kind::KillController, controller, s(300)).await;
            }
        }
        // Its switch port is the last to come back.
        scene.wall_off_one(A, s(329)).await;
        sleep(s(350)).await;
        scene.assert_unharmed();
    }
    play_fenced(12, |scene| script(scene, false));
    play_fenced(12, |scene| script(scene, true));
}

#[test]
fn no_host_loses_power_when_its_daemon_dies() {
    play_fenced(6, |scene| async move {
        scene.fault(Kind::KillHost, A, s(120)).await;
        sleep(s(110)).await;
        scene.assert_spared(A, "answers on the network").await;
        scene.assert_unharmed();
    });
}

#[test]
fn no_host_loses_power_behind_a_one_way_firewall() {
    play_fenced(6, |scene| async move {
        scene.record(A, Harm::HostDisturbed, s(120));
        scene.fleet.wires.lose_all("h0 {", s(120));
        sleep(s(125)).await;
        scene.assert_unharmed();
    });
}

#[test]
fn no_host_loses_power_while_only_other_hosts_reach_it() {
    play_fenced(6, |scene| async move {
        for controller in ["c0", "c1", "c2"] {
            scene.cut(Some(A), Some(controller), s(120)).await;
            scene.cut(Some(controller), Some(A), s(120)).await;
        }
        sleep(s(125)).await;
        scene.assert_unharmed();
    });
}

#[test]
fn no_host_loses_power_while_all_packets_to_it_are_dropped() {
    play_fenced(6, |scene| async move {
        scene.cut(None, Some(A), s(120)).await;
        sleep(s(110)).await;
        scene.assert_unharmed();
    });
}

#[test]
fn no_host_loses_power_while_any_one_host_reaches_it() {
    play_fenced(20, |scene| async move {
        for friend in ["h3", "h7", "h11", "h15", "h19"] {
            let others = scene.fleet.nodes().map(|it| it.name.clone());
            for other in Vec::from_iter(others.filter(|it| it != friend)) {
                scene.cut(Some(A), Some(&other), s(45)).await;
                scene.cut(Some(&other), Some(A), s(45)).await;
            }
            sleep(s(55)).await;
            scene.assert_unharmed();
        }
    });
}

#[test]
fn a_cut_is_called_off_if_the_host_returns_while_the_agent_logs_in() {
    play_fenced(6, |scene| async move {
        let delay = &scene.fleet.switchboard.delays_next_off;
        *delay.lock() = Some(s(3));
        scene.record(A, Harm::HostDisturbed, s(60));
        let wall = isolation(&scene.node(A));
        wall.iter().for_each(|cut| scene.fleet.wires.cut(cut.clone()));
        scene.within(s(50), "the agent starts", || delay.lock().is_none()).await;
        wall.iter().for_each(|cut| scene.fleet.wires.mend(cut));
        scene.assert_takes_a_guest_only_once_safe().await;
        scene.assert_unharmed();
    });
}

#[test]
fn the_budget_ends_a_series_of_cuts() {
    play_fenced(12, |scene| async move {
        for host in [B, "h2", "h3", "h4"] {
            scene.wall_off_one(host, s(50)).await;
            sleep(s(if host == "h4" { 45 } else { 70 })).await;
        }
        scene.assert_spared("h4", "budget").await;
        assert_eq!(scene.offs_sent(), [B, "h2", "h3"]);
    });
}

#[test]
fn a_host_that_two_controllers_fence_takes_no_guest_until_both_cuts_have_ended() {
    play_fenced(6, |scene| async move {
        *scene.fleet.switchboard.holds_next_off.lock() = Some(s(38));
        let fence = |controller: &str| {
            let door = scene.node(controller).fleet_door().unwrap();
            door.life.spawn(async move { door.service.fence(A, FenceHost::default()).await })
        };
        let slow = fence("c0");
        scene.within(s(10), "the first is sent", || scene.offs_sent().len() == 1).await;
        assert_eq!(fence("c1").await.unwrap().unwrap().state, HostState::Fenced);
        assert!(slow.await.unwrap().is_err());
        scene.assert_takes_a_guest_only_once_safe().await;
    });
}

#[test]
fn the_end_of_one_controllers_cut_does_not_end_that_of_a_dead_one() {
    play_fenced(6, |scene| async move {
        *scene.fleet.switchboard.holds_next_off.lock() = Some(s(38));
        let fence = |controller: &str| {
            let door = scene.node(controller).fleet_door().unwrap();
            door.life.spawn(async move { door.service.fence(A, FenceHost::default()).await })
        };
        fence("c0");
        scene.within(s(10), "the first is sent", || scene.offs_sent().len() == 1).await;
        scene.fault(Kind::KillController, "c0", s(2)).await;
        assert_eq!(fence("c1").await.unwrap().unwrap().state, HostState::Fenced);
        scene.assert_takes_a_guest_only_once_safe().await;
    });
}

#[test]
fn a_late_answer_off_does_not_fence_the_next_boot() {
    play_fenced(6, |scene| async move {
        *scene.fleet.switchboard.holds_next_answer.lock() = Some(s(25));
        scene.fault(Kind::PowerOff, B, s(10)).await.await.unwrap();
        sleep(s(4)).await;
        let guest = NewGuest { restart: Restart::OnFailure, ..idle("new", B) };
        scene.operator.create_as(guest).await.unwrap();
        scene.fault(Kind::KillHost, B, s(40)).await;
        sleep(s(35)).await;
        assert_eq!(scene.host_as_listed(B).await.state, HostState::Silent);
    });
}

#[test]
fn a_cut_that_the_ledger_forgets_still_keeps_guests_away() {
    play_fenced(6, |scene| async move {
        let before = scene.fleet.store.memory.backup();
        *scene.fleet.switchboard.holds_next_off.lock() = Some(s(30));
        let fence =
            |api: Arc<dyn FleetService>| async move { api.fence(A, FenceHost::default()).await };
        scene.operator.ask("fence", fence).await.expect_err("its agent has timed out");
        scene.record(CONTROLLER, Harm::LedgerForgot, ms(100));
        scene.fleet.deceive(before);
        scene.assert_takes_a_guest_only_once_safe().await;
    });
}

#[test]
fn a_cut_that_the_ledger_forgets_as_its_controller_dies_still_keeps_guests_away() {
    play_fenced(6, |scene| async move {
        let before = scene.fleet.store.memory.backup();
        *scene.fleet.switchboard.holds_next_off.lock() = Some(s(30));
        let door = scene.node("c1").fleet_door().unwrap();
        door.life.spawn(async move { door.service.fence(A, FenceHost::default()).await });
        scene.within(s(10), "it is sent", || scene.offs_sent().len() == 1).await;
        scene.fault(Kind::KillController, "c1", s(2)).await;
        scene.record(CONTROLLER, Harm::LedgerForgot, ms(100));
        scene.fleet.deceive(before);
        scene.assert_takes_a_guest_only_once_safe().await;
    });
}

#[test]
fn a_ledger_that_goes_back_to_a_fence_starts_nothing_beside_the_next_boot() {
    play_fenced(6, |scene| async move {
        let change = GuestChange { pinned: Some(Some(true)), ..GuestChange::default() };
        let pin =
            scene.operator.ask("pin", |api| async move { api.change_guest("g", change).await });
        pin.await.unwrap();
        scene.fault(Kind::PowerOff, A, s(20)).await;
        sleep(s(18)).await;
        assert_eq!(scene.host_as_listed(A).await.state, HostState::Fenced);
        let fenced = scene.fleet.store.memory.backup();
        scene.within(s(20), "the guest is back on its host", || scene.restarts() == 1).await;
        sleep(s(2)).await;

        let away = scene.fault(Kind::KillHost, A, s(60)).await;
        scene.record(CONTROLLER, Harm::LedgerForgot, ms(100));
        scene.fleet.deceive(fenced);
        sleep(s(5)).await;
        let change = GuestChange { pinned: Some(None), ..GuestChange::default() };
        drop(
            scene
                .operator
                .ask("unpin", |api| async move { api.change_guest("g", change).await })
                .await,
        );
        away.await.unwrap();
        assert_eq!(scene.restarts(), 1);
    });
}
