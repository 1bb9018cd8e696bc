//! Plans follow what copies have measured.

use stillpoint_api::{Progress, RACK};
use stillpoint_state::records::RackRecord;

use super::*;
use crate::drains::setbacks::Setbacks;
use crate::drains::slow_hosts;

/// Hosts that begin with `s` have four guests each, and are drained. A rack is a name's first letter.
fn draining(names: &[(&str, u64)]) -> Fleet {
    let mut fleet = Fleet::new(names);
    for (name, _) in names {
        let mut record = fleet.host(name).record.as_ref().unwrap().record.clone();
        record.facts.labels.insert(RACK.into(), name[..1].into());
        fleet.edit(|edit| edit.put(Key::Host(name.to_string()), &record));
    }
    let sources = Vec::from_iter(names.iter().map(|it| it.0).filter(|it| it.starts_with('s')));
    for source in &sources {
        (0..4).for_each(|_| _ = fleet.add_guest(source, 1));
    }
    fleet.drain(&sources, DrainRecord::default());
    fleet
}

fn end(fleet: &mut Fleet, setbacks: &mut Setbacks, attempt: &Attempt, mb_s: u64, mb: u64) {
    let (path_bytes_s, sent_bytes) = (Some(mb_s * 1_000_000), mb * 1_000_000);
    let progress = Progress { path_bytes_s, sent_bytes, ..Progress::default() };
    fleet.edit(|edit| amend(edit, attempt, 0, |it| it.progress = Some(progress))).unwrap();
    fleet.complete(attempt);
    setbacks.note_figures(
        &fleet.view,
        &fleet.view.attempts[&attempt.ticket.attempt],
        Instant::now(),
    );
}

/// Where a source's first two guests go, if the first sends `mb` at this rate.
fn destinations(names: &[(&str, u64)], mb_s: u64, mb: u64) -> [String; 2] {
    let (mut fleet, mut setbacks) = (draining(names), Setbacks::default());
    [(); 2].map(|()| {
        let attempt = fleet.step("s", &setbacks).unwrap();
        end(&mut fleet, &mut setbacks, &attempt, mb_s, mb);
        attempt.ticket.to
    })
}

#[test]
fn one_long_slow_copy_turns_a_source_away_from_its_destination_and_that_rack() {
    let hosts = [("s", 8), ("x1", 64), ("x2", 32), ("y", 16)];
    assert_eq!(destinations(&hosts, 100, 1000), ["x1", "x1"]);
    assert_eq!(destinations(&hosts, 10, 5), ["x1", "x1"]);
    assert_eq!(destinations(&hosts, 10, 1000), ["x1", "y"]);
    assert_eq!(destinations(&hosts[..3], 10, 1000), ["x1", "x2"]);
}

#[test]
fn sources_that_crowd_an_untold_uplink_go_elsewhere_after_one_copy() {
    let sources = ["s1", "s2", "s3"];
    let hosts = [("x1", 64), ("x2", 64), ("x3", 64), ("y1", 16), ("y2", 16), ("y3", 16)];
    let mut fleet = draining(&[&sources.map(|name| (name, 8))[..], &hosts].concat());
    let mut setbacks = Setbacks::default();
    let first = sources.map(|source| fleet.step(source, &setbacks).unwrap());
    assert!(first.iter().all(|attempt| attempt.ticket.to.starts_with('x')));
    end(&mut fleet, &mut setbacks, &first[0], 40, 1000);
    for source in sources {
        assert!(fleet.step(source, &setbacks).unwrap().ticket.to.starts_with('y'));
    }
}

fn limit_uplink(fleet: &mut Fleet, rack: &str, bytes_s: u64) {
    let record = RackRecord {
        stamp: 1,
        uplink_bytes_s: Some(bytes_s),
        is_raised: false,
        served: Default::default(),
        digests: Default::default(),
        terms: Default::default(),
    };
    fleet.edit(|edit| edit.put(Key::Rack(rack.into()), &record));
}

#[test]
fn a_limit_on_destinations_lets_no_more_copies_onto_an_uplink() {
    let started = |per_destination| {
        let sources = ["s1", "s2", "s3", "s4"];
        let hosts = [sources, ["x1", "x2", "x3", "x4"]].concat();
        let mut fleet = draining(&Vec::from_iter(hosts.into_iter().map(|name| (name, 8))));
        limit_uplink(&mut fleet, "s", GIB);
        fleet.drain(&sources, DrainRecord { per_destination, ..DrainRecord::default() });
        sources.iter().filter(|source| fleet.step(source, &Setbacks::default()).is_ok()).count()
    };
    assert_eq!([started(None), started(Some(1))], [2, 2]);
}

#[test]
fn the_time_that_a_drain_has_left_counts_its_uplinks() {
    let mut fleet = draining(&[("s1", 8), ("s2", 8), ("x1", 8), ("x2", 8)]);
    limit_uplink(&mut fleet, "x", GIB / 4);
    assert!(fleet.try_plan(&Setbacks::default()));
    assert_eq!(fleet.report(fleet.host("s1").drain().unwrap()).time_left_s, Some(32.0));
}

#[tokio::test(start_paused = true)]
async fn the_time_that_a_drain_has_left_falls_during_a_copy_but_not_to_nothing() {
    let mut fleet = Fleet::new(&[("s", 16), ("x", 16)]);
    fleet.add_guest("s", 10);
    let id = fleet.drain(&["s"], DrainRecord::default());
    fleet.step("s", &Setbacks::default()).unwrap();
    let mut times = Vec::new();
    for seconds in [0, 4, 20] {
        tokio::time::advance(std::time::Duration::from_secs(seconds)).await;
        times.extend(fleet.report(id).time_left_s);
    }
    assert_eq!(times, [10.0, 6.0, 1.0]);
}

#[tokio::test(start_paused = true)]
async fn a_slow_destination_is_tried_again_ever_more_seldom() {
    let mut fleet = draining(&[("s", 16), ("x", 64), ("y", 64)]);
    let mut setbacks = Setbacks::default();
    for probation_s in [10, 20] {
        for (to, mb_s) in [("x", 10), ("y", 500)] {
            assert_eq!(setbacks.pace.slow_hosts(Instant::now()).count(), 0);
            let guest = fleet.add_guest("s", 1);
            let attempt = fleet.start(guest, to);
            end(&mut fleet, &mut setbacks, &attempt, mb_s, 1000);
        }
        tokio::time::sleep(std::time::Duration::from_secs(probation_s - 1)).await;
        assert_eq!(Vec::from_iter(setbacks.pace.slow_hosts(Instant::now())), ["x"]);
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_time_left_is_unknown_while_a_copy_crawls_and_each_slow_path_is_named() {
    let mut fleet = draining(&[("s", 16), ("x", 64), ("y", 64)]);
    let (id, mut setbacks) = (fleet.host("s").drain().unwrap(), Setbacks::default());
    let shown = |fleet: &Fleet, setbacks: &Setbacks| {
        slow_hosts::add_to(fleet.report(id), &fleet.view, &setbacks.pace, id)
    };
    let first = fleet.step("s", &setbacks).unwrap();
    assert!(shown(&fleet, &setbacks).time_left_s.is_some());
    end(&mut fleet, &mut setbacks, &first, 10, 1000);

    let second = fleet.step("s", &setbacks).unwrap();
    let (path_bytes_s, sent_bytes) = (Some(4_000_000), 8_000_000);
    let progress = Progress { path_bytes_s, sent_bytes, ..Progress::default() };
    fleet.edit(|edit| amend(edit, &second, 0, |it| it.progress = Some(progress))).unwrap();
    let record = &fleet.view.attempts[&second.ticket.attempt];
    setbacks.note_figures(&fleet.view, record, Instant::now());
    let drain = shown(&fleet, &setbacks);
    assert_eq!(drain.time_left_s, None);
    let reason = &drain.slow_hosts[0].reason;
    assert!(reason.contains("path to x") && reason.contains("path to y"), "{reason}");

    // The copy can outlast what was concluded from it.
    tokio::time::advance(std::time::Duration::from_secs(121)).await;
    assert_eq!(shown(&fleet, &setbacks).time_left_s, None);
}
