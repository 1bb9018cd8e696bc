//! Rebalances even hosts out, and stay out of others' way.

use stillpoint_lab::host_name;

use super::rig::*;
use crate::report::peak_in_flight;

fn of_all(rig: &Rig) -> NewDrain {
    NewDrain { hosts: (0..rig.hosts.len() as u32).map(host_name).collect(), ..NewDrain::default() }
}

async fn end_of(api: &Controller, id: &str) -> Rebalance {
    for _ in 0..300 {
        sleep(SECOND).await;
        match api.rebalance(id).await {
            Ok(ended) if ended.state != DrainState::Running => return ended,
            _ => {}
        }
    }
    panic!("the rebalance does not end");
}

fn guests(rig: &Rig) -> Vec<usize> {
    rig.logs().iter().map(|log| log.owned).collect()
}

fn lopsided() -> Vec<Shape> {
    [vec![(16, vec![1; 12]); 4], vec![(16, vec![]); 2]].concat()
}

#[tokio::test(start_paused = true)]
async fn a_rebalance_does_what_its_dry_run_said_within_its_limit() {
    let rig = Rig::start(3, Limits::default(), &lopsided()).await;
    let (api, request_id) = (rig.api(), Some("once".to_owned()));
    let order = NewDrain { max_in_flight: Some(1), request_id, ..of_all(&rig) };
    let dry =
        api.start_rebalance(NewDrain { dry_run: true, ..order.clone() }, "ops").await.unwrap();
    assert_eq!((dry.moves.len(), rig.sent().len()), (16, 0));

    let id = api.start_rebalance(order.clone(), "ops").await.unwrap().id;
    assert_eq!(api.start_rebalance(order.clone(), "ops").await.unwrap().id, id);
    assert!(api.start_drain(order, "ops").await.is_err() && api.drain(&id).await.is_err());
    assert!(api.drains(Filter::default()).await.unwrap().items.is_empty());
    let ended = end_of(api, &id).await;
    assert_eq!((ended.state, ended.moved_guests, ended.hosts), (DrainState::Done, 16, dry.hosts));
    assert_eq!((guests(&rig), peak_in_flight(rig.sent().iter())), (vec![8; 6], 1));
}

#[tokio::test(start_paused = true)]
async fn a_host_that_is_cordoned_meanwhile_gets_nothing_more() {
    let rig = Rig::start(1, Limits::default(), &lopsided()).await;
    let id = rig.api().start_rebalance(of_all(&rig), "ops").await.unwrap().id;
    sleep(SECOND * 2).await;
    let drain = rig.drain(5..6, NewDrain::default()).await;
    assert_eq!(rig.outcome(&drain).await.state, DrainState::Done);
    assert_eq!(end_of(rig.api(), &id).await.state, DrainState::Done);
    let guests = guests(&rig);
    assert!(guests[5] == 0 && guests[..5].iter().all(|it| (9..=10).contains(it)), "{guests:?}");
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_rebalance_moves_no_more() {
    let rig = Rig::start(1, Limits::default(), &lopsided()).await;
    let id = rig.api().start_rebalance(of_all(&rig), "ops").await.unwrap().id;
    sleep(SECOND * 3).await;
    assert_eq!(rig.api().cancel_rebalance(&id).await.unwrap().state, DrainState::Cancelled);
    sleep(SECOND * 3).await;
    let then = guests(&rig);
    sleep(SECOND * 30).await;
    assert!(guests(&rig) == then && then != [8; 6], "{then:?}");
}

#[tokio::test(start_paused = true)]
async fn another_controller_finishes_it() {
    for frozen in 0..3 {
        let rig = Rig::start(3, Limits::default(), &lopsided()).await;
        let id = rig.api().start_rebalance(of_all(&rig), "ops").await.unwrap().id;
        sleep(SECOND * 2).await;
        rig.controllers[frozen].1.freeze();
        let ended = end_of(&rig.controllers[(frozen + 1) % 3].0, &id).await;
        assert_eq!((ended.state, guests(&rig)), (DrainState::Done, vec![8; 6]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_rebalance_waits_for_a_host_that_is_briefly_silent() {
    let rig = Rig::start(1, Limits::default(), &[(16, vec![1; 12]), (16, vec![])]).await;
    let id = rig.api().start_rebalance(of_all(&rig), "ops").await.unwrap().id;
    sleep(SECOND * 2).await;
    rig.hosts[1].1.freeze();
    sleep(SECOND * 25).await;
    rig.hosts[1].1.thaw();
    end_of(rig.api(), &id).await;
    assert_eq!(guests(&rig), [6, 6]);
}

#[tokio::test(start_paused = true)]
async fn a_rebalance_says_what_it_has_given_up() {
    let rig = Rig::start(1, Limits::default(), &[(16, vec![1; 12]), (16, vec![])]).await;
    let id = rig.api().start_rebalance(of_all(&rig), "ops").await.unwrap().id;
    rig.hosts[1].1.freeze();
    let ended = end_of(rig.api(), &id).await;
    assert!(format!("{ended:?}").contains("host-1 does not answer"), "{ended:?}");
}

#[tokio::test(start_paused = true)]
async fn the_next_controller_waits_for_a_silent_host_too() {
    for frozen in 0..3 {
        let rig = Rig::start(3, Limits::default(), &[(16, vec![1; 12]), (16, vec![])]).await;
        let id = rig.api().start_rebalance(of_all(&rig), "ops").await.unwrap().id;
        rig.hosts[1].1.freeze();
        sleep(SECOND * 10).await;
        rig.controllers[frozen].1.freeze();
        let ended = end_of(&rig.controllers[(frozen + 1) % 3].0, &id).await;
        assert!(format!("{ended:?}").contains("host-1 does not answer"), "{ended:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_hosts_silence_is_not_counted_from_the_last_plan() {
    let shapes = [(128, vec![1; 100]), (128, vec![]), (128, vec![1; 50])];
    let rig = Rig::start(1, Limits::default(), &shapes).await;
    let id = rig.api().start_rebalance(of_all(&rig), "ops").await.unwrap().id;
    while guests(&rig)[1] < 35 {
        sleep(SECOND).await;
    }
    rig.hosts[2].1.freeze();
    sleep(SECOND * 28).await;
    rig.hosts[2].1.thaw();
    let ended = end_of(rig.api(), &id).await;
    assert!(!format!("{ended:?}").contains("does not answer"), "{ended:?}");
}
