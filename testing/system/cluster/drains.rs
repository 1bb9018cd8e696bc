//! Emptying hosts.

use crate::harness::*;

#[tokio::test]
async fn a_drain_empties_its_host_and_keeps_every_run_state() {
    let lab = Lab::start().await;
    let states = RUN_STATES.repeat(3);
    for (number, &state) in states.iter().enumerate() {
        lab.create_in(state, &format!("guest-{number}")).await;
    }
    let done = lab.wait_for_drain(&lab.drain(&[A]).await, DrainState::Done).await;
    assert_eq!(lab.guest_processes(Some(A)), []);
    assert!(done.hosts[0].safe_to_reboot && done.hosts[0].guests_left == 0, "{done:?}");
    for (number, &state) in states.iter().enumerate() {
        let guest = lab.show(&format!("guest-{number}")).await;
        assert_eq!(lab.assert_at(&guest.name, &guest.host, state).await.moves, 1);
    }

    lab.bounce(FaultKind::PowerOff, A).await;
    assert!(lab.host(A).await.cordoned, "a cordon lasts through the reboot");
    lab.api.create_guest(small("late")).await.unwrap_err();
    lab.api.uncordon(A).await.unwrap();
    lab.create(small("late")).await;
    lab.assert_tidy().await;
}

#[tokio::test]
async fn a_drain_names_the_guest_that_blocks_it_and_goes_on_when_there_is_room() {
    let lab = Lab::with(|config| (config.hosts, config.host_memory) = (2, unit("32MiB"))).await;
    lab.create(full("large", "24MiB")).await;
    lab.create(small("small")).await;
    lab.create(NewGuest { host: Some(B.into()), ..full("squatter", "16MiB") }).await;
    let id = lab.drain(&[A]).await;
    let blocked = lab.wait_for_drain(&id, DrainState::Blocked).await;
    assert_eq!(Vec::from_iter(blocked.blockers.iter().map(|blocker| &blocker.guest)), ["large"]);
    assert!(!blocked.hosts[0].safe_to_reboot && !blocked.blockers[0].reason.is_empty());
    lab.api.delete_guest("squatter").await.unwrap();
    lab.wait_for_drain(&id, DrainState::Done).await;
    lab.assert_at("large", B, GuestState::Running).await;
}

#[tokio::test]
async fn a_drain_tries_elsewhere_when_a_destination_dies() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let trap = lab.trap(Step::Copying, |_| true).unwrap();
    let id = lab.drain(&[A]).await;
    let reached = patiently("the first attempt", trap.sprung()).await;
    let first_choice = reached.attempt.ticket.to.clone();
    lab.fault(FaultKind::PowerOff, &first_choice).await;
    drop(reached);
    lab.wait_for_drain(&id, DrainState::Done).await;
    lab.assert_at("g", if first_choice == B { C } else { B }, GuestState::Running).await;
}

#[tokio::test]
async fn a_host_is_not_safe_to_reboot_while_it_keeps_a_stopped_copy() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let trap = lab.trap(Step::Committed, |_| true).unwrap();
    let id = lab.drain(&[A]).await;
    let reached = patiently("the commit", trap.sprung()).await;
    // A destination that merely waits would give the guest back.
    let silence = lab.fault(FaultKind::Freeze, &reached.attempt.ticket.to).await;
    for _ in 0..10 {
        assert!(!lab.api.drain(&id).await.unwrap().hosts[0].safe_to_reboot);
        assert_eq!(lab.guest_processes(Some(A)).len(), 1);
        sleep(A_WHILE).await;
    }
    let blocked = lab.wait_for_drain(&id, DrainState::Blocked).await;
    assert!(blocked.blockers[0].reason.contains("stopped copy"), "{blocked:?}");
    assert!(!blocked.hosts[0].safe_to_reboot && blocked.moved_guests == 0, "{blocked:?}");
    drop(reached);
    lab.recover(silence).await;
    lab.wait_for_drain(&id, DrainState::Done).await;
}

#[tokio::test]
async fn a_silent_host_is_never_safe_to_reboot() {
    let lab = Lab::start().await;
    let silence = lab.fault(FaultKind::Freeze, A).await;
    let id = lab.drain(&[A]).await;
    for _ in 0..10 {
        assert!(!lab.api.drain(&id).await.unwrap().hosts[0].safe_to_reboot);
        sleep(A_WHILE).await;
    }
    lab.recover(silence).await;
    assert!(lab.wait_for_drain(&id, DrainState::Done).await.hosts[0].safe_to_reboot);
}

#[tokio::test]
async fn a_cancelled_drain_ends_its_moves_and_keeps_its_cordon() {
    let lab = Lab::with(|config| config.link = unit("1MiB/s")).await;
    for guest in ["one", "two", "three"] {
        lab.create(full(guest, "48MiB")).await;
    }
    let trap = lab.trap(Step::Copying, |_| true).unwrap();
    let id = lab.drain(&[A]).await;
    drop(patiently("the first attempt", trap.sprung()).await);
    assert_eq!(lab.api.cancel_drain(&id).await.unwrap().state, DrainState::Cancelled);
    lab.assert_tidy().await;
    let host = lab.host(A).await;
    assert!(host.cordoned && host.guests == 3, "{host:?}");
}

fn on(host: usize, name: &str, memory: &str) -> NewGuest {
    NewGuest { host: Some(format!("host-{host}")), ..full(&format!("{name}-{host}"), memory) }
}

#[tokio::test]
async fn a_drain_with_room_for_half_its_hosts_empties_those_and_goes_on_as_they_return() {
    let lab = Lab::with(|config| (config.hosts, config.host_memory) = (6, unit("32MiB"))).await;
    for (host, name) in (0..4).flat_map(|host| ["a", "b", "c", "d"].map(|name| (host, name))) {
        lab.create(on(host, name, "8MiB")).await;
    }
    let id = lab.drain(&[A, B, C, "host-3"]).await;
    let blocked = lab.wait_for_drain(&id, DrainState::Blocked).await;
    assert_eq!(Vec::from_iter(blocked.hosts.iter().map(|host| host.guests_left)), [0, 0, 4, 4]);
    for host in [A, B] {
        lab.api.uncordon(host).await.unwrap();
    }
    assert_eq!(lab.wait_for_drain(&id, DrainState::Done).await.moved_guests, 16);
}

#[tokio::test]
async fn a_small_guest_is_moved_aside_for_a_large_one() {
    let lab = Lab::with(|config| (config.hosts, config.host_memory) = (3, unit("32MiB"))).await;
    for guest in [on(0, "large", "28MiB"), on(1, "small", "8MiB"), on(2, "other", "16MiB")] {
        lab.create(guest).await;
    }
    let id = lab.drain(&[A]).await;
    assert_eq!(lab.wait_for_drain(&id, DrainState::Done).await.moved_guests, 2);
    lab.assert_at("large-0", B, GuestState::Running).await;
    lab.assert_at("small-1", C, GuestState::Running).await;
}

/// Each takes 2.7 s alone, and all three would take 8 s together.
#[tokio::test]
async fn large_guests_with_tight_deadlines_take_turns_at_their_one_destination() {
    // One copy takes 2.8 s and three at once 8.4 s. The link is slow so that it sets those times,
    // and not the machine's load.
    let lab = Lab::with(|config| (config.hosts, config.link) = (4, unit("12500kbit"))).await;
    for host in 0..3 {
        lab.create(NewGuest { state: Some(GuestState::Suspended), ..on(host, "g", "4MiB") }).await;
    }
    let hosts = [A, B, C].map(String::from).into();
    let order = NewDrain { hosts, deadline: Some(unit("7s")), ..NewDrain::default() };
    let id = lab.api.start_drain(order).await.unwrap().id;
    lab.wait_for_drain(&id, DrainState::Done).await;
    let moves = lab.api.migrations(Filter::default()).await.unwrap().items;
    assert_eq!(moves.len(), 3, "{moves:?}");
}
