use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use stillpoint_lab::host_name;
use stillpoint_ledger::Backup;

use super::rig::*;

/// A tenth of the fleet is drained, and then the ledger is lost with every twentieth host.
async fn lose_the_ledger(hosts: usize) {
    let rig = Rig::start(3, Limits::default(), &vec![(256, vec![1; 3]); hosts]).await;
    sleep(SECOND * 20).await;
    let drain = rig.drain(0..hosts as u32 / 10, NewDrain::default()).await;
    assert_eq!(rig.outcome(&drain).await.state, DrainState::Done);
    sleep(SECOND * 10).await;

    let frozen: BTreeSet<_> = (0..hosts as u32).step_by(20).map(host_name).collect();
    rig.hosts.iter().step_by(20).for_each(|(_, tasks)| tasks.freeze());
    let counts = || (rig.writes.made.load(Relaxed), rig.calls.load(Relaxed));
    let (began, before) = (Instant::now(), counts());
    rig.ledger.restore(Backup::default());
    sleep(SECOND).await;
    while rig.api().guests(Filter { limit: Some(1), ..Filter::default() }).await.is_err() {
        assert!(began.elapsed() < SECOND * 70);
    }
    let (writes, calls) = (counts().0 - before.0, counts().1 - before.1);
    println!("{hosts} hosts: {:?}, {writes} writes, {calls} calls", began.elapsed());
    assert!(writes < hosts * 4, "{writes} writes");

    let listed = rig.api().hosts(Filter::default()).await.unwrap().items;
    let silent = listed.iter().filter(|host| host.state == HostState::Silent);
    assert_eq!(BTreeSet::from_iter(silent.map(|host| host.name.clone())), frozen);
    assert_eq!((listed.len(), listed.iter().filter(|it| it.cordoned).count()), (hosts, hosts / 10));
    assert_eq!(rig.api().drain(&drain).await.unwrap().state, DrainState::Done);
    let absent = async || rig.api().guest_call("nobody", GuestCall::Show).await.unwrap_err().code;
    assert_eq!(absent().await, Code::Unreachable);

    rig.hosts.iter().for_each(|(_, tasks)| tasks.thaw());
    sleep(SECOND * 30).await;
    assert_eq!(absent().await, Code::NotFound);
    assert_eq!(rig.api().census().await.unwrap().guests, hosts * 3);
    let settled = counts().1;
    sleep(SECOND * 10).await;
    // Each controller also times two hosts twice a second.
    assert!(counts().1 - settled <= (hosts + 3 * 2 * 2) * 10, "more than heartbeats are sent");
}

#[tokio::test(start_paused = true)]
async fn a_lost_ledger_gets_back_every_host_and_cordon_also_of_silent_hosts() {
    lose_the_ledger(500).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "takes minutes"]
async fn a_lost_ledger_gets_back_40000_hosts_and_their_cordons() {
    lose_the_ledger(40_000).await;
}

#[tokio::test(start_paused = true)]
async fn a_drain_is_not_crowded_onto_the_hosts_that_answer_a_restarted_ledger_first() {
    let mut busiest = Vec::new();
    for restarts in [false, true] {
        let rig = Rig::start(3, Limits::default(), &roomy(10, 20)).await;
        let drain = rig.drain(0..10, NewDrain::default()).await;
        sleep(SECOND).await;
        if restarts {
            let late = &rig.hosts[13..];
            late.iter().for_each(|(_, tasks)| tasks.freeze());
            rig.ledger.restart();
            sleep(SECOND * 2).await;
            late.iter().for_each(|(_, tasks)| tasks.thaw());
        }
        assert_eq!(rig.outcome(&drain).await.state, DrainState::Done);
        busiest.push(rig.logs().iter().map(|log| log.owned).max().unwrap());
    }
    assert!(busiest[1] <= busiest[0], "{busiest:?}");
}
