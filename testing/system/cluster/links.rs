//! Page streams that break, and the limit on a link.

use crate::harness::*;

const PAGE: u64 = 4096;

/// Cuts the link after each of some counts of bytes, given how many a whole move takes.
async fn survives_cuts(state: GuestState, cuts: impl Fn(u64) -> Vec<u64>) {
    let lab = Lab::with(|config| {
        (config.network, config.link) = (Some(Network::default()), unit("1Gbit"))
    })
    .await;
    // A guest that writes nothing takes about the same bytes each time, so the cuts land where meant.
    let mut guest = NewGuest { state: Some(state), ..full("g", "32MiB") };
    guest.workload.working_set = 0.0;
    let memory = lab.create(guest).await.memory_bytes;
    let sum = lab.checksum("g").await;
    lab.move_to("g", B).await;
    let (mut whole, mut done) = (lab.bytes_passed(A, B).unwrap(), 0);
    for [from, to] in [[B, A], [A, B]].into_iter().cycle() {
        let Some(&cut_at) = cuts(whole).get(done) else { break };
        let before = lab.bytes_passed(from, to).unwrap();
        let mut cut = lab.cut_link_after(from, to, cut_at).unwrap();
        lab.move_to("g", to).await;
        assert_eq!((lab.show("g").await.state, lab.checksum("g").await), (state, sum.clone()));
        let sent = lab.bytes_passed(from, to).unwrap() - before;
        assert!(sent < whole * 5 / 4, "after a cut at {cut_at}, {sent} bytes and not {whole}");
        if cut.has_fired() {
            done += 1;
        } else {
            // Pings and frames vary with the timing. The cut is made again, in a move as short as this.
            assert!(sent < whole && sent > memory, "no cut at {cut_at} of {sent}");
            whole = sent;
        }
    }
    lab.assert_tidy().await;
}

/// The steps are shorter than a page, and span the handshake and the greeting as well.
#[tokio::test]
async fn a_link_is_cut_at_the_first_page() {
    survives_cuts(GuestState::Running, |_| (0..6).map(|step| step * PAGE / 2).collect()).await;
}

#[tokio::test]
async fn a_link_is_cut_at_a_middle_page_and_what_was_confirmed_is_kept() {
    survives_cuts(GuestState::Suspended, |whole| vec![whole / 3, whole / 2, whole * 2 / 3]).await;
}

#[tokio::test]
async fn a_link_is_cut_at_the_last_page() {
    let ends = |whole| (1..7).map(|step| whole - step * PAGE / 2).collect();
    survives_cuts(GuestState::Paused, ends).await;
}

#[tokio::test]
async fn a_writing_guest_loses_nothing_to_a_link_that_keeps_breaking() {
    let lab = Lab::with(|config| {
        (config.network, config.link) = (Some(Network::default()), unit("200Mbit"))
    })
    .await;
    let mut guest = full("g", "32MiB");
    guest.workload.reboot_every = unit("50ms");
    lab.create(guest).await;
    let id = lab.api.migrate(moving("g", B)).await.unwrap().id;
    for _ in 0..5 {
        let mut cut = lab.cut_link_after(A, B, 5 << 20).unwrap();
        eventually("the link is cut", async || {
            anyhow::ensure!(cut.has_fired(), "{:?}", lab.api.migration(&id).await);
            Ok(())
        })
        .await;
    }
    lab.assert_commits(&id).await;
    lab.assert_at("g", B, GuestState::Running).await;
}

#[tokio::test]
async fn a_link_that_is_cut_in_the_final_pause_loses_nothing() {
    let lab = Lab::networked().await;
    for (number, step) in [Step::FinalPause, Step::Sealed].into_iter().enumerate() {
        let guest = &lab.create(small(&format!("guest-{number}"))).await.name;
        let (id, reached) = lab.hold_at(step, unhurried(guest, B)).await;
        let mut cut = lab.cut_link_after(A, B, 10).unwrap();
        drop(reached);
        let host = if lab.outcome_of(&id).await.activated { B } else { A };
        assert!(cut.has_fired());
        lab.assert_at(guest, host, GuestState::Running).await;
        lab.assert_tidy().await;
    }
}

#[tokio::test]
async fn a_links_limit_binds_moves_out_of_one_host_and_into_one() {
    let rate: Rate = unit("32MiB/s");
    let lab = Lab::with(|config| config.link = Limit(Some(rate))).await;
    let mut memory = 0;
    for guest in ["one", "two"] {
        memory += lab.create(full(guest, "16MiB")).await.memory_bytes;
    }
    for (one, two) in [(B, C), (A, A)] {
        let both = async { tokio::join!(lab.move_to("one", one), lab.move_to("two", two)) };
        let took = timed(both).await.1;
        assert!(took.as_secs_f64() >= 0.99 * memory as f64 / rate.0 as f64, "{took:?}");
    }
}

#[tokio::test]
async fn a_hot_guest_and_a_quiet_one_both_arrive_over_one_slow_link() {
    let lab = Lab::with(|config| config.link = unit("100Mbit")).await;
    let mut hot = full("hot", "8MiB");
    (hot.workload.working_set, hot.workload.skew) = (0.8, 0.0);
    hot.workload.write_rate = unit("30MiB/s");
    for guest in [hot, full("quiet", "8MiB")] {
        lab.create(guest).await;
    }
    tokio::join!(lab.move_to("hot", B), lab.move_to("quiet", C));
    lab.assert_at("hot", B, GuestState::Running).await;
    lab.assert_at("quiet", C, GuestState::Running).await;
    lab.assert_tidy().await;
}

#[tokio::test]
async fn pages_of_zeros_do_not_cross_the_link() {
    let lab = Lab::networked().await;
    let mut guest = NewGuest { state: Some(GuestState::Paused), ..full("g", "64MiB") };
    guest.workload.fill = 0.1;
    let memory = lab.create(guest).await.memory_bytes;
    lab.move_to("g", B).await;
    let share = lab.bytes_passed(A, B).unwrap() as f64 / memory as f64;
    assert!((0.09..0.12).contains(&share), "{share}");
    lab.assert_at("g", B, GuestState::Paused).await;
}

#[tokio::test]
async fn a_guest_whose_reboots_outrun_the_link_is_slowed_and_moves() {
    let lab = Lab::with(|config| config.link = unit("100Mbit")).await;
    // Its resets alone rewrite 2.6 times what the link carries.
    let mut guest = full("g", "16MiB");
    guest.workload.reboot_every = unit("5ms");
    lab.create(guest).await;
    lab.move_to("g", B).await;
    lab.assert_at("g", B, GuestState::Running).await;
}

#[tokio::test]
async fn a_copy_keeps_to_the_uplink_that_it_crosses() {
    let lab = Lab::start().await;
    for line in [format!("host set {A} --label rack=r0"), format!("host set {B} --label rack=r1")] {
        lab.cli(&line).await.done();
    }
    lab.cli("rack set r0 --uplink 20Mbit").await.done();
    lab.create(full("g", "8MiB")).await;
    let (moved, took) = timed(lab.move_to("g", B)).await;
    let bits_s = moved.progress.sent_bytes as f64 * 8.0 / took.as_secs_f64();
    assert!(bits_s <= 21e6, "it sent {bits_s} bits a second");
}

#[tokio::test]
async fn a_copy_gets_on_although_each_batch_takes_its_destination_long() {
    let lab = Lab::with(|config| config.link = unit("1Gbit")).await;
    lab.cli(&format!("host set {B} --link 384KiB/s")).await.done();
    lab.create(NewGuest { state: Some(GuestState::Paused), ..full("g", "2MiB") }).await;
    lab.move_to("g", B).await;
}
