//! Slow disks and cut paths between a guest and its next host.

use stillpoint_api::HostChange;

use super::*;
use crate::simulator::operator::OWNER;

#[test]
fn a_recovery_waits_for_its_keepers_slow_disk() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Given, move_to(B)).await;
        scene.fault(Kind::PowerOff, B, ms(100)).await;
        drop(reached);
        assert_eq!(scene.end_of(&id).await.1, Landed::Saved);
        sleep(ms(3000)).await;
        scene.record(A, Harm::HostDisturbed, ms(60_000));
        scene.node(A).disk.lags.lock().1 = ms(12_000);
        let order = Recover { host: Some("h2".into()), ..Recover::default() };
        let recover =
            |api: Arc<dyn FleetService>| async move { api.recover_guest("g", order).await };
        scene.operator.ask("recover", recover).await.unwrap();
        *scene.node(A).disk.lags.lock() = Default::default();
    });
}

#[test]
fn a_restore_does_not_lapse_while_its_host_reads_a_slow_disk() {
    play(|scene| async move {
        let request_id = "snapshot".into();
        let take = GuestCall::Snapshot { request_id, caller: None, max_hold: ms(30_000) };
        let GuestReply::Snapshot(taken) = scene.call(A, take).await.unwrap() else {
            panic!("a snapshot is answered with the snapshot")
        };
        scene.node(A).disk.lags.lock().0 = ms(3200);
        let restore = |api: Arc<dyn FleetService>| async move {
            api.restore_guest(&taken.id, "twin".into(), None, "restore".into()).await
        };
        // The order has got as far as the simulated machine.
        let refusal = scene.operator.ask("restore", restore).await.unwrap_err();
        assert!(refusal.detail.contains("simulated guests are not restored"), "{refusal}");
        *scene.node(A).disk.lags.lock() = Default::default();
    });
}

#[test]
fn a_drain_tries_every_destination_however_many_it_cannot_reach() {
    const HOSTS: usize = 9;
    let calm = |dice: &Dice| Profile {
        hosts: HOSTS,
        controllers: 1,
        embedded: true,
        link_bytes_s: None,
        storm: Duration::ZERO,
        noise: Noise { loss: 0, delay: 0, repeat: 0, reset: 0, latency: 1, keeps_order: true },
        ..Profile::draw(dice)
    };
    for good in 1..HOSTS {
        let records = crate::simulator::run(0, false, calm, move |fleet| async move {
            let operator = Operator::new(fleet.clone());
            while !operator.sees_all_hosts().await {
                sleep(ms(100)).await;
            }
            let client = operator.create_as(the_guest()).await.unwrap();
            let scene = Scene { fleet, operator, client };
            for host in (1..HOSTS).filter(|host| *host != good) {
                scene.cut(Some(A), Some(&format!("h{host}")), ms(100_000)).await;
            }
            let order = NewDrain { hosts: vec![A.into()], ..NewDrain::default() };
            let start =
                |api: Arc<dyn FleetService>| async move { api.start_drain(order, OWNER).await };
            scene.operator.ask("drain", start).await.unwrap();
            sleep(ms(95_000)).await;
            assert!(scene.node(A).computer.processes().is_empty(), "it has not tried h{good}");
        });
        assert!(records.failures.is_empty(), "{}", records.failures.join("\n"));
    }
}

#[test]
fn a_lowered_uplink_slows_a_copy_that_is_under_way() {
    play(|scene| async move {
        let set_uplink = async |bytes_s| {
            let change = RackChange { uplink: Some(Limit(Some(Rate(bytes_s)))), request_id: None };
            let set =
                |api: Arc<dyn FleetService>| async move { api.change_rack("r", change).await };
            scene.operator.ask("rack", set).await.unwrap();
        };
        let change = serde_json::from_str(r#"{"labels": {"rack": "r"}}"#).unwrap();
        let label = |api: Arc<dyn FleetService>| async move { api.change_host(A, change).await };
        scene.operator.ask("label", label).await.unwrap();
        set_uplink(10 << 20).await;
        let mut full = NewGuest { name: "h".into(), request_id: Some("h".into()), ..the_guest() };
        full.workload.fill = 1.0;
        scene.operator.create_as(full).await.unwrap();
        let order = |to| NewMigration { guest: "h".into(), ..unhurried(to) };
        let (id, reached) = scene.hold_at(Step::Copying, order(B)).await;
        set_uplink(128 << 10).await;
        drop(reached);
        let under_way = scene.until_migration(&id, |it| it.landed.is_some()).await.elapsed_s;
        let id = scene.start(order(A)).await;
        let later = scene.until_migration(&id, |it| it.landed.is_some()).await.elapsed_s;
        assert!(under_way > later / 2.0, "the copy has kept its rate");
    });
}

const COPIES: usize = 4;
const LOWERED: u64 = 128 << 10;

#[test]
fn the_copies_under_way_share_a_lowered_uplink() {
    change_the_uplink((4 * LOWERED, LOWERED), Paths::FanIn(None), assert_shared);
}

#[test]
fn the_copies_from_one_source_to_several_hosts_share_a_lowered_uplink() {
    change_the_uplink((4 * LOWERED, LOWERED), Paths::FanOut, assert_shared);
}

fn assert_shared(rates: &[f64]) {
    for rate in rates {
        let in_all = COPIES as f64 * rate;
        assert!(in_all < 2.5 * LOWERED as f64, "they send {in_all} bytes a second");
    }
}

#[test]
fn a_raised_uplink_slows_no_copy() {
    change_the_uplink((LOWERED, LOWERED + 1), Paths::FanIn(None), |rates| {
        assert!(rates[0] > 0.75 * LOWERED as f64, "it has been slowed: {rates:?}");
    });
}

#[test]
fn a_copy_gets_the_share_of_a_lowered_uplink_that_slow_hosts_leave() {
    change_the_uplink((4 * LOWERED + 1, 4 * LOWERED), Paths::FanIn(Some(LOWERED / 2)), |rates| {
        assert!(rates[0] > 3.0 * LOWERED as f64, "it has been slowed: {rates:?}");
    });
}

/// Between a rack's only host and the others.
#[derive(Clone, Copy)]
enum Paths {
    /// With the link of all sources but the first.
    FanIn(Option<u64>),
    FanOut,
}

/// Judges the rates of copies across an uplink that changes while they are under way.
fn change_the_uplink((before, after): (u64, u64), paths: Paths, judge: fn(&[f64])) {
    let slow_link = if let Paths::FanIn(link) = paths { link } else { None };
    let ends = move |number: usize| match paths {
        Paths::FanIn(_) => (format!("h{number}"), format!("h{COPIES}")),
        Paths::FanOut => (format!("h{COPIES}"), format!("h{number}")),
    };
    let calm = |dice: &Dice| Profile {
        hosts: COPIES + 1,
        controllers: 1,
        embedded: true,
        has_rules: false,
        link_bytes_s: None,
        storm: Duration::ZERO,
        noise: Noise { loss: 0, delay: 0, repeat: 0, reset: 0, latency: 1, keeps_order: true },
        ..Profile::draw(dice)
    };
    let records = crate::simulator::run(0, false, calm, move |fleet| async move {
        let operator = Operator::new(fleet.clone());
        while !operator.sees_all_hosts().await {
            sleep(ms(100)).await;
        }
        let set_uplink = async |bytes_s| {
            let change = RackChange { uplink: Some(Limit(Some(Rate(bytes_s)))), request_id: None };
            let set =
                |api: Arc<dyn FleetService>| async move { api.change_rack("r", change).await };
            operator.ask("rack", set).await.unwrap();
        };
        let (host, mut client, mut moves) = (format!("h{COPIES}"), None, Vec::new());
        let change = serde_json::from_str(r#"{"labels": {"rack": "r"}}"#).unwrap();
        let label =
            |api: Arc<dyn FleetService>| async move { api.change_host(&host, change).await };
        operator.ask("label", label).await.unwrap();
        set_uplink(before).await;
        for host in (1..COPIES).filter(|_| slow_link.is_some()).map(|number| format!("h{number}")) {
            let change = HostChange {
                link: Some(Some(Limit(slow_link.map(Rate)))),
                ..HostChange::default()
            };
            let set =
                |api: Arc<dyn FleetService>| async move { api.change_host(&host, change).await };
            operator.ask("link", set).await.unwrap();
        }
        for number in 0..COPIES {
            let (name, host) = (format!("g{number}"), Some(ends(number).0));
            let mut guest = NewGuest { request_id: Some(name.clone()), name, host, ..the_guest() };
            (guest.workload.fill, guest.workload.write_rate) = (1.0, Limit(Some(Rate(4 << 10))));
            client = Some(operator.create_as(guest).await.unwrap());
        }
        let scene = Scene { fleet, operator: operator.clone(), client: client.unwrap() };
        for number in 0..COPIES {
            let (guest, to) = (format!("g{number}"), ends(number).1);
            moves.push(scene.start(NewMigration { guest, ..unhurried(&to) }).await);
        }
        set_uplink(after).await;
        if after > before {
            // As after a lost reply.
            set_uplink(after).await;
        }
        let mut rates = Vec::new();
        for id in moves {
            let ended = scene.until_migration(&id, |it| it.landed.is_some()).await;
            assert_eq!(ended.landed, Some(Landed::Destination));
            rates.push(ended.progress.sent_bytes as f64 / ended.elapsed_s);
        }
        judge(&rates);
    });
    assert!(records.failures.is_empty(), "{}", records.failures.join("\n"));
}
