//! Local disks take space and time.

use std::time::Duration;

use stillpoint_planning::{Breach, Disks, Fleet, Guest, Host, Standing, Terms, Why};

const GIB: u64 = 1 << 30;

/// Each host's free disk space in GiB. The first has VMs of 1 GiB with these `disks`.
fn fleet(free: &[i64], disks: &[u64], elsewhere: &[(usize, u64)]) -> Fleet {
    let copy = |set, bytes| Disks { set, bytes, ..Disks::default() };
    let own = Vec::from_iter(disks.iter().zip(0..).map(|(size, set)| copy(set, size * GIB)));
    let partial = |host| elsewhere.iter().filter(move |it| it.0 == host).map(|it| copy(0, it.1));
    let hosts = free.iter().enumerate().map(|(index, free)| Host {
        name: format!("host-{index}"),
        standing: if index == 0 { Standing::Closed } else { Standing::Open },
        memory_bytes: 64 * GIB,
        free_bytes: (60 - index as u64) * GIB,
        free_disk_bytes: free * GIB as i64,
        disks: if index == 0 { own.clone() } else { partial(index).collect() },
        link_bytes_s: Some(GIB),
        ..Host::default()
    });
    let mut fleet = Fleet::new(hosts.collect(), |_| None);
    for (disks, id) in own.into_iter().zip(0..) {
        fleet.add_guest(Guest { id, bytes: GIB, disks, ..Guest::default() });
    }
    fleet
}

#[test]
fn each_vm_goes_where_its_disks_fit_beside_the_others_and_they_take_time() {
    let mut fleet = fleet(&[0, 5, 12, 12], &[10, 10], &[]);
    let plan = fleet.evacuate(&[(0, &Terms::default())]).remove(0).unwrap();
    assert_eq!(Vec::from_iter(plan.steps.iter().map(|step| step.to)), [2, 3]);
    assert_eq!(plan.time, Duration::from_secs(22));
    assert_eq!(fleet.hosts()[0].free_disk_bytes, 0);
    fleet.finish(&plan);
    assert_eq!(fleet.hosts()[0].free_disk_bytes, 20 * GIB as i64);
}

#[test]
fn a_lack_of_space_is_named() {
    for disks in [&[13][..], &[10, 10]] {
        let outcome = fleet(&[0, 5, 12], disks, &[]).evacuate(&[(0, &Terms::default())]).remove(0);
        assert_eq!(outcome.unwrap_err()[0].why, Why::Rule(Breach::Disk), "{disks:?}");
    }
}

#[test]
fn what_an_earlier_try_has_left_needs_no_more_space() {
    let mut fleet = fleet(&[0, 2], &[10], &[(1, 9 * GIB)]);
    assert!(fleet.evacuate(&[(0, &Terms::default())])[0].is_ok());
}

// Known issue: no plan counts on a guest's space before it has left.
#[test]
#[should_panic(expected = "no room is made")]
fn a_vm_is_moved_aside_to_make_room_on_a_local_disk() {
    let mut fleet = fleet(&[0, 6, 6], &[10], &[]);
    let disks = Disks { set: 1, bytes: 5 * GIB, ..Disks::default() };
    fleet.replace_host(1, Host { disks: vec![disks.clone()], ..fleet.hosts()[1].clone() });
    fleet.add_guest(Guest { id: 1, host: 1, bytes: GIB / 2, disks, ..Guest::default() });
    assert!(fleet.evacuate(&[(0, &Terms::default())])[0].is_ok(), "no room is made");
}
