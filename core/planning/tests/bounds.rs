//! A search that finds nothing takes little memory. This is a program of its own, to measure that.

use stillpoint_planning::{Fleet, Guest, Host, Standing, Terms};

fn peak_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() >> 10
}

/// Eight roomy hosts of eight guests that all differ. The first `members` have one of a group each,
/// which requires a label that only those hosts have.
fn fleet(members: usize) -> Fleet {
    let label = || [("disk".to_owned(), "ssd".to_owned())].into();
    let hosts = (0..8).map(|index| Host {
        name: format!("host-{index}"),
        labels: if index < members { label() } else { Default::default() },
        standing: if index == 0 { Standing::Closed } else { Standing::Open },
        memory_bytes: 1 << 30,
        free_bytes: 1 << 29,
        ..Host::default()
    });
    let mut fleet = Fleet::new(hosts.collect(), |_| None);
    for id in 0..64 {
        let host = id / 8;
        let mut guest = Guest { id: id as u128, host, bytes: 1 + id as u64, ..Guest::default() };
        if id % 8 == 0 && host < members {
            (guest.spread, guest.requires) = (Some(("web".into(), "host".into())), label());
        }
        fleet.add_guest(guest);
    }
    fleet
}

#[test]
fn a_host_that_no_sequence_of_moves_empties_is_refused_within_64_mib() {
    for members in [8, 7] {
        let outcome = fleet(members).evacuate(&[(0, &Terms::default())]).remove(0);
        assert_eq!(outcome.unwrap_err().len(), 1);
        assert!(peak_mib() < 64, "it took {} MiB", peak_mib());
    }
}
