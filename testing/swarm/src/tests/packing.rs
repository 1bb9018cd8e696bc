use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::rig::*;
use crate::report::Sending;

const SOURCES: usize = 8;
const DESTINATIONS: usize = 40;

/// Each destination's room is cut into guests, which are dealt to the sources. So they do all fit,
/// with `spare` GiB left on each destination.
fn nearly_full(seed: u64, spare: u64) -> Vec<Shape> {
    let random = &mut StdRng::seed_from_u64(seed);
    let sizes = [2, 2, 4, 4, 8, 8, 8, 8, 8, 16, 16, 16, 16, 32, 64];
    let cut = |_| (0..random.random_range(1..=5)).map(|_| *sizes.choose(random).unwrap()).collect();
    let cuts: Vec<Vec<u64>> = (0..DESTINATIONS).map(cut).collect();
    let mut guests = cuts.concat();
    guests.shuffle(random);
    let sources = (0..SOURCES)
        .map(|first| (1024, guests.iter().copied().skip(first).step_by(SOURCES).collect()));
    sources.chain(cuts.iter().map(|cut| (cut.iter().sum::<u64>() + spare, vec![]))).collect()
}

#[tokio::test(start_paused = true)]
async fn three_controllers_pack_a_fleet_that_has_no_room_to_spare() {
    for seed in 0..5 {
        let rig = Rig::start(3, Limits::default(), &nearly_full(seed, 0)).await;
        let drain = rig.outcome(&rig.drain(0..SOURCES as u32, NewDrain::default()).await).await;
        assert_eq!((drain.state, drain.blockers), (DrainState::Done, vec![]), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn few_copies_share_a_link_even_when_every_destination_ends_full() {
    let guests = vec![64, 32, 16, 16, 16, 16, 8, 8, 8, 8, 8, 4, 4, 2, 2];
    let shapes = [vec![(212, guests); 30], vec![(212, vec![]); 30]].concat();
    let rig = Rig::start(3, Limits::default(), &shapes).await;
    assert_eq!(
        rig.outcome(&rig.drain(0..30, NewDrain::default()).await).await.state,
        DrainState::Done
    );
    let sent = rig.sent();
    let is_shared = |own: &&Sending| {
        let midway = (own.began_s + own.ended_s) / 2.0;
        let beside = sent.iter().filter(|other| other.to == own.to);
        beside.filter(|other| (other.began_s..other.ended_s).contains(&midway)).count() > 1
    };
    assert!(sent.iter().filter(is_shared).count() < sent.len() / 5);
}

#[tokio::test(start_paused = true)]
async fn the_first_copies_wait_for_no_timer() {
    let rig = Rig::start(1, Limits::default(), &roomy(200, 1)).await;
    let asked_s = crate::report::now_s();
    rig.outcome(&rig.drain(0..200, NewDrain::default()).await).await;
    let latest = rig.sent().iter().map(|sending| sending.began_s - asked_s).fold(0.0, f64::max);
    assert!(latest < 0.1, "a source began after {latest} s");
}

#[tokio::test(start_paused = true)]
async fn sources_do_not_share_a_destination_while_another_is_idle() {
    let rig = Rig::start(3, Limits::default(), &roomy(30, 6)).await;
    assert_eq!(
        rig.outcome(&rig.drain(0..30, NewDrain::default()).await).await.state,
        DrainState::Done
    );
    for (host, _) in &rig.hosts[30..] {
        let sent = rig.sent();
        assert_eq!(
            crate::report::peak_in_flight(sent.iter().filter(|s| s.to == host.facts.address)),
            1
        );
    }
    assert!(rig.logs().iter().all(|log| log.longest_idle_s() == 0.0), "no link waited for a plan");
}

/// The ten hosts to empty hold about as much as the others have free, and mostly in small holes.
#[tokio::test(start_paused = true)]
async fn unequal_hosts_at_95_percent_are_drained_by_making_room() {
    for seed in 0..5 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut shape = |memory: u64| {
            let (mut guests, mut room) = (Vec::new(), memory * 95 / 100);
            while room >= 2 {
                let size = *[2, 4, 8, 8, 16, 16, 32, 64].choose(random).unwrap();
                guests.extend(room.checked_sub(size).map(|_| size));
                room = room.checked_sub(size).unwrap_or(room);
            }
            (memory, guests)
        };
        let shapes: Vec<Shape> = (0..240).map(|host| shape([128, 256, 512][host % 3])).collect();
        let rig = Rig::start(3, Limits::default(), &shapes).await;
        let drain = rig.outcome(&rig.drain(0..10, NewDrain::default()).await).await;
        assert_eq!((drain.state, drain.blockers), (DrainState::Done, vec![]), "seed {seed}");
        let guests: usize = shapes[..10].iter().map(|(_, guests)| guests.len()).sum();
        println!("{} moves for {guests} guests in {} s", drain.moved_guests, drain.elapsed_s);
    }
}
