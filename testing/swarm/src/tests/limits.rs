use stillpoint_lab::host_name;

use std::collections::BTreeSet;

use super::rig::*;
use crate::report::peak_in_flight;

/// As many at once from each host as the other limits allow.
fn eager() -> NewDrain {
    NewDrain { per_host: Some(4), ..NewDrain::default() }
}

#[tokio::test(start_paused = true)]
async fn a_drains_limit_is_reached_and_never_passed_by_three_controllers() {
    for limit in [1, 7, 50] {
        let rig = Rig::start(3, Limits::default(), &roomy(20, 6)).await;
        let id = rig.drain(0..20, NewDrain { max_in_flight: Some(limit), ..eager() }).await;
        assert_eq!(rig.outcome(&id).await.state, DrainState::Done);
        assert_eq!((peak_in_flight(rig.sent().iter()), rig.sent().len()), (limit.into(), 120));
    }
}

#[tokio::test(start_paused = true)]
async fn the_fleets_limit_holds_across_drains() {
    let rig = Rig::start(3, Limits { fleet: 9, ..Limits::default() }, &roomy(20, 6)).await;
    for id in [rig.drain(0..10, eager()).await, rig.drain(10..20, eager()).await] {
        assert_eq!(rig.outcome(&id).await.state, DrainState::Done);
    }
    assert_eq!(peak_in_flight(rig.sent().iter()), 9);
}

#[tokio::test(start_paused = true)]
async fn the_limits_of_each_source_and_destination_hold() {
    let shapes = [vec![(64, vec![1; 6]); 12], vec![(256, vec![]); 3]].concat();
    let rig = Rig::start(3, Limits::default(), &shapes).await;
    let terms = NewDrain { per_host: Some(2), per_destination: Some(5), ..NewDrain::default() };
    assert_eq!(rig.outcome(&rig.drain(0..12, terms).await).await.state, DrainState::Done);
    assert_eq!(rig.logs().iter().map(|log| peak_in_flight(log.sent.iter())).max(), Some(2));
    for destination in (12..15).map(host_name) {
        assert_eq!(
            peak_in_flight(rig.sent().iter().filter(|sending| sending.to == destination)),
            5
        );
    }
}

#[tokio::test(start_paused = true)]
async fn hosts_take_turns_in_order_and_a_dead_one_starves_nobody() {
    let rig = Rig::start(3, Limits::default(), &roomy(8, 4)).await;
    rig.hosts[0].1.freeze();
    let terms =
        NewDrain { max_hosts_at_once: Some(2), max_in_flight: Some(2), ..NewDrain::default() };
    let id = rig.drain(0..8, terms).await;
    let drain = rig.outcome(&id).await;
    assert_eq!(drain.state, DrainState::Blocked);
    assert!(
        drain.blockers.len() == 4 && drain.blockers.iter().all(|blocker| blocker.host == "host-0")
    );
    assert!(drain.hosts[1..].iter().all(|host| host.safe_to_reboot));

    let logs = rig.logs();
    let at_work = logs[1..8].iter().map(|log| {
        let (first, last) = (log.sent[0].clone(), log.sent.last().unwrap());
        crate::report::Sending { ended_s: last.ended_s, ..first }
    });
    let at_work: Vec<_> = at_work.collect();
    assert_eq!(peak_in_flight(at_work.iter()), 2);
    assert!(at_work[1..].is_sorted_by_key(|turn| turn.began_s));

    rig.hosts[0].1.thaw();
    sleep(SECOND * 2).await;
    assert_eq!(rig.outcome(&id).await.state, DrainState::Done);
}

#[tokio::test(start_paused = true)]
async fn a_patch_night_by_label_fills_the_preferred_hosts_and_never_the_avoided() {
    let shapes = [8, 8, 8, 8, 8, 8, 8, 64].map(|memory| (memory, vec![1; 3]));
    let rig = Rig::start(2, Limits::default(), &shapes).await;
    let night = NewDrain {
        labels: [("parity".to_owned(), "0".to_owned())].into(),
        prefer: vec!["host-1".into()],
        avoid: vec!["host-7".into(), "host-5".into()],
        ..NewDrain::default()
    };
    let rehearsal =
        rig.api().start_drain(NewDrain { dry_run: true, ..night.clone() }, "ops").await.unwrap();
    assert_eq!((rehearsal.hosts.len(), rehearsal.blockers.len()), (4, 2));
    assert!(
        rig.api().hosts(Filter::default()).await.unwrap().items.iter().all(|host| !host.cordoned)
    );

    let drain = rig.outcome(&rig.api().start_drain(night, "ops").await.unwrap().id).await;
    assert_eq!((drain.state, drain.blockers.len()), (DrainState::Blocked, 2));
    let mut sent = rig.sent();
    sent.sort_by(|a, b| a.began_s.total_cmp(&b.began_s));
    assert_eq!(sent[0].to, "host-1");
    assert_eq!(
        BTreeSet::from_iter(sent.iter().map(|sending| &*sending.to)),
        ["host-1", "host-3"].into()
    );
}

/// The seats allow no less than 9 s. A source that is kept to one of them needs 15 s.
#[tokio::test(start_paused = true)]
async fn scarce_seats_are_shared_so_that_no_source_is_left_for_last() {
    let rig = Rig::start(5, Limits::default(), &roomy(150, 15)).await;
    let terms = NewDrain { max_in_flight: Some(250), per_host: Some(2), ..NewDrain::default() };
    let start = Instant::now();
    assert_eq!(rig.outcome(&rig.drain(0..150, terms).await).await.state, DrainState::Done);
    let took = start.elapsed();
    println!("took {took:?}");
    assert_eq!(peak_in_flight(rig.sent().iter()), 250);
    assert!(took < SECOND * 12, "it took {took:?}");
}
