//! One controller of three is slow or half cut off.

use super::*;
use crate::simulator::ledger::LEDGER;

const SICK: &str = "c1";

impl Scene {
    /// As a sound controller sees it.
    async fn controllers_at_work(&self) -> usize {
        let door = self.node(CONTROLLER).fleet_door().unwrap();
        let census = door.life.spawn(async move { door.service.census().await });
        let census = census.await.unwrap().unwrap();
        census.controllers - census.controllers_aside
    }

    /// For so long, and at every look.
    async fn assert_at_work(&self, controllers: usize, time: Duration) {
        let began = Instant::now();
        while began.elapsed() < time {
            assert_eq!(self.controllers_at_work().await, controllers, "{:?}", began.elapsed());
            sleep(ms(50)).await;
        }
    }

    async fn delay_sick_one(&self, time: Duration) {
        self.delay_sick_one_by(ms(200), time).await;
    }

    async fn delay_sick_one_by(&self, lag: Duration, time: Duration) {
        self.record(SICK, Harm::ControlDisturbed, time);
        let store = self.fleet.store.clone();
        let delay = async move {
            store.delays.lock().insert(SICK.into(), lag);
            sleep(time).await;
            store.delays.lock().remove(SICK);
        };
        self.begin(delay).await;
    }

    /// Lets what the ledger sends to `to` through only every 200 ms.
    async fn stutter_ledger(&self, to: Option<&str>, time: Duration) {
        self.record(to.unwrap_or(LEDGER), Harm::ControlDisturbed, time);
        let (fleet, until) = (self.fleet.clone(), Instant::now() + time);
        let cut = Cut { from: Some(LEDGER.into()), to: to.map(Into::into) };
        let stutter = async move {
            while Instant::now() < until {
                fleet.cut_for(vec![cut.clone()], ms(200)).await;
                // After a mere yield, the dice could cut the link again before anything had passed.
                sleep(ms(1)).await;
            }
        };
        self.begin(stutter).await;
    }

    /// Of a sickness that has just begun, and lasts 10 s.
    async fn assert_work_leaves_and_returns(&self, within: Duration) {
        sleep(within).await;
        self.assert_at_work(2, ms(11_000) - within).await;
        sleep(ms(4000)).await;
        self.assert_at_work(3, ms(5000)).await;
    }
}

#[test]
fn work_leaves_a_controller_that_is_cut_off_from_the_ledger() {
    play_with_three_controllers(|scene| async move {
        scene.assert_at_work(3, ms(2000)).await;
        scene.cut(Some(SICK), Some(LEDGER), ms(10_000)).await;
        scene.assert_work_leaves_and_returns(ms(1700)).await;
    });
}

#[test]
fn work_leaves_a_controller_that_is_cut_off_from_the_hosts() {
    play_with_three_controllers(|scene| async move {
        scene.assert_at_work(3, ms(2000)).await;
        for host in [A, B, "h2"] {
            scene.cut(Some(SICK), Some(host), ms(10_000)).await;
            scene.cut(Some(host), Some(SICK), ms(10_000)).await;
        }
        let never_silent = async {
            for _ in 0..150 {
                let (_, hosts) = scene.operator.watch().await.unwrap();
                assert!(hosts.iter().all(|host| host.state == HostState::Up), "{hosts:?}");
                sleep(ms(100)).await;
            }
        };
        tokio::join!(biased; scene.assert_work_leaves_and_returns(ms(2100)), never_silent);
    });
}

#[test]
fn work_leaves_a_slow_controller_and_stays_away_if_it_relapses() {
    play_with_three_controllers(|scene| async move {
        scene.assert_at_work(3, ms(2000)).await;
        scene.delay_sick_one(ms(10_000)).await;
        scene.assert_work_leaves_and_returns(ms(2100)).await;
        scene.delay_sick_one(ms(3000)).await;
        sleep(ms(2100)).await;
        for _ in 0..4 {
            scene.assert_at_work(2, ms(5000)).await;
            scene.delay_sick_one(ms(2000)).await;
        }
    });
}

#[test]
fn work_leaves_a_controller_that_is_slow_at_every_other_beat() {
    play_with_three_controllers(|scene| async move {
        scene.assert_at_work(3, ms(2000)).await;
        scene.stutter_ledger(Some(SICK), ms(10_000)).await;
        scene.assert_work_leaves_and_returns(ms(3500)).await;
    });
}

#[test]
fn a_ledger_that_is_slow_for_all_moves_no_work() {
    play_with_three_controllers(|scene| async move {
        scene.assert_at_work(3, ms(2000)).await;
        scene.stutter_ledger(None, ms(10_000)).await;
        scene.assert_at_work(3, ms(15_000)).await;
    });
}

#[test]
fn work_leaves_a_controller_that_is_frozen_in_short_regular_spells() {
    play_with_three_controllers(|scene| async move {
        scene.assert_at_work(3, ms(2000)).await;
        scene.record(SICK, Harm::ControlDisturbed, ms(10_000));
        let (life, until) = (scene.node(SICK).life().unwrap(), Instant::now() + ms(10_000));
        let spells = async move {
            while Instant::now() < until {
                life.freeze();
                sleep(ms(250)).await;
                life.thaw();
                sleep(ms(20)).await;
            }
        };
        scene.begin(spells).await;
        scene.assert_work_leaves_and_returns(ms(3500)).await;
    });
}

#[test]
fn work_leaves_a_controller_whose_every_beat_takes_about_a_second() {
    play_with_three_controllers(|scene| async move {
        for lag in [650, 900, 1050, 1150, 1450] {
            scene.assert_at_work(3, ms(2000 + lag)).await;
            scene.delay_sick_one_by(ms(lag), ms(5000)).await;
            sleep(ms(1700)).await;
            scene.assert_at_work(2, ms(3000)).await;
            // Long enough for the next to be no relapse.
            sleep(ms(620_000)).await;
        }
    });
}
