//! Plans follow what copies have measured.

use stillpoint_api::{Progress, RACK};

use super::*;
use crate::drains::setbacks::Setbacks;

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
