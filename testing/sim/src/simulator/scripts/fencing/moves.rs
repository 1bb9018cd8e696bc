//! A move waits for a silent host, which may only be cut off, and for none that is fenced.

use super::*;
use crate::simulator::night::OWNER;

impl Scene {
    async fn start_drain(&self, order: NewDrain) -> String {
        let start = |api: Arc<dyn FleetService>| async move { api.start_drain(order, OWNER).await };
        self.operator.ask("drain", start).await.unwrap().id
    }
}

#[test]
fn the_destination_of_a_source_that_lost_power_before_it_sent_the_state_can_be_drained() {
    play_fenced(6, |scene| async move {
        scene.operator.create_as(idle("h", "h2")).await.unwrap();
        let order = NewMigration { guest: "h".into(), deadline: Some(Span(s(3))), ..move_to(B) };
        let (id, _reached) = scene.hold_at(Step::Sealed, order).await;
        scene.fault(Kind::PowerOff, "h2", s(90)).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Aborted);
        scene.start_drain(NewDrain { hosts: vec![B.into()], ..NewDrain::default() }).await;
        sleep(s(30)).await;
        assert!(scene.host_as_listed(B).await.safe_to_reboot, "a dead source blocks the drain");
    });
}

#[test]
fn a_move_whose_hosts_both_lost_power_leaves_its_seat_long_before_its_deadline() {
    play_fenced(8, |scene| async move {
        for (guest, host) in [("h", "h2"), ("i", "h3")] {
            scene.operator.create_as(idle(guest, host)).await.unwrap();
        }
        let (sprung, token) = oneshot::channel();
        *scene.fleet.storm.trap.lock() = Some((Step::Copying, sprung));
        let order = NewDrain {
            hosts: vec!["h2".into(), "h3".into()],
            max_in_flight: Some(1),
            deadline: Some(Span(s(80))),
            ..NewDrain::default()
        };
        let (drain, _reached) = (scene.start_drain(order).await, token.await.unwrap());
        scene.operator.most_in_flight.lock().insert(drain, 1);
        let first = scene.operator.watch().await.unwrap().0.remove(0);
        for host in [&first.from, &first.to] {
            scene.fault(Kind::PowerOff, host, s(90)).await;
        }
        sleep(s(30)).await;
        let moves = scene.operator.watch().await.unwrap().0;
        assert!(moves.iter().any(|it| it.activated), "it keeps its seat until the deadline");
    });
}
