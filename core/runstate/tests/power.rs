//! Shutdowns and starts.

use std::time::Duration;

use stillpoint_runstate::{
    Admission, Answer, AttemptId, Authority, Command, Epoch, HoldKind, Order, Refusal, Request,
    RunState, Switch,
};

const MINUTE: Duration = Duration::from_secs(60);

fn send(guest: &mut Authority, id: &str, command: Command) -> Result<Epoch, Refusal> {
    guest.submit(&Request::new(id, command)).map(|answer| match answer {
        Answer::Held { epoch, .. }
        | Answer::Accepted { epoch, .. }
        | Answer::Released { epoch, .. }
        | Answer::CapturedBefore { epoch, .. } => epoch,
    })
}

fn shut_down(guest: &mut Authority, id: &str, force: bool) -> Epoch {
    send(guest, id, Command::Shutdown { timeout: MINUTE, force }).unwrap()
}

fn pause(guest: &mut Authority) -> Epoch {
    send(guest, "pause", Command::Pause { ttl: None, holder: "job".into() }).unwrap()
}

#[test]
fn a_press_waits_for_a_hold_but_not_beyond_its_timeout() {
    for (held_for, is_pressed) in [(MINUTE / 2, true), (MINUTE, false)] {
        let mut guest = Authority::owner();
        let (epoch, stamp) = (pause(&mut guest), shut_down(&mut guest, "a", false));
        assert_eq!(guest.state().switch_due(), None);
        guest.advance(held_for);
        send(&mut guest, "resume", Command::Resume { epoch }).unwrap();
        assert_eq!(guest.state().switch_due(), is_pressed.then_some(Switch::Press(stamp)));
        assert_eq!(guest.state().stops().is_off(), is_pressed);
    }
}

#[test]
fn a_cut_keeps_holds_and_no_gentler_shutdown_puts_it_off() {
    let mut guest = Authority::owner();
    let epoch = pause(&mut guest);
    shut_down(&mut guest, "a", true);
    guest.advance(MINUTE / 2);
    shut_down(&mut guest, "b", false);
    assert_eq!(guest.state().next_lapse(), Some(MINUTE / 2));
    guest.advance(MINUTE / 2);
    assert_eq!(guest.state().switch_due(), Some(Switch::Cut));
    guest.power_cut().unwrap();
    assert_eq!((guest.state().run_state(), guest.state().switch_due()), (RunState::Stopped, None));
    send(&mut guest, "start", Command::Start { after: None }).unwrap();
    assert_eq!(guest.state().admission(), Admission::Closed);
    send(&mut guest, "resume", Command::Resume { epoch }).unwrap();
    assert_eq!(guest.state().admission(), Admission::Reset);
}

#[test]
fn a_start_that_crosses_a_cut_boots_the_guest() {
    let mut guest = Authority::owner();
    shut_down(&mut guest, "a", true);
    guest.advance(MINUTE);
    send(&mut guest, "start", Command::Start { after: None }).unwrap();
    guest.power_cut().unwrap();
    assert_eq!(guest.state().admission(), Admission::Reset);
}

#[test]
fn a_later_shutdown_cancels_a_start_that_is_pending_or_names_an_earlier_one() {
    let mut guest = Authority::owner();
    let first = shut_down(&mut guest, "a", false);
    guest.halted(HoldKind::PowerOff).unwrap();
    let second = shut_down(&mut guest, "b", false);
    let late = send(&mut guest, "late", Command::Start { after: Some(first) });
    assert_eq!(late, Err(Refusal::StaleEpoch(first)));
    pause(&mut guest);
    send(&mut guest, "start", Command::Start { after: Some(second) }).unwrap();
    assert_eq!(guest.state().run_state(), RunState::Paused);
    shut_down(&mut guest, "c", false);
    assert_eq!(guest.state().run_state(), RunState::Stopped);
    assert!(guest.state().hold_of(HoldKind::Reboot).is_none());
}

#[test]
fn a_recovery_keeps_a_shutdown_that_was_under_way() {
    let mut lost = Authority::owner();
    let stamp = shut_down(&mut lost, "a", false);
    lost.button_pressed(stamp);
    let back = Authority::owner().inheriting(lost.state().stops());
    assert_eq!(back.state().switch_due(), Some(Switch::Press(stamp)));
}

const ATTEMPT: AttemptId = AttemptId(7);

fn off_for_a_move() -> Authority {
    let mut guest = Authority::owner();
    guest.order(&Order::ShutDownFor { attempt: ATTEMPT, within: MINUTE }).unwrap();
    let Some(Switch::Press(stamp)) = guest.state().switch_due() else { panic!("no press is due") };
    guest.button_pressed(stamp);
    guest.halted(HoldKind::PowerOff).unwrap();
    assert!(guest.state().is_off() && guest.state().stops().is_empty());
    guest
}

#[test]
fn a_guest_that_was_shut_down_for_a_move_starts_however_that_ends_unless_a_caller_stops_it() {
    let endings: [fn(&mut Authority); 2] =
        [|it| _ = it.order(&Order::Abandon(ATTEMPT)), |it| it.advance(MINUTE)];
    for end in endings {
        let mut guest = off_for_a_move();
        end(&mut guest);
        assert_eq!(guest.state().admission(), Admission::Reset);

        let mut guest = off_for_a_move();
        shut_down(&mut guest, "owner", false);
        end(&mut guest);
        assert!(guest.state().run_state() == RunState::Stopped && guest.state().stops().is_off());
    }
}

#[test]
fn a_move_shuts_down_no_guest_that_is_held_and_starts_none_that_a_caller_has_shut_down() {
    let order = Order::ShutDownFor { attempt: ATTEMPT, within: MINUTE };
    let mut held = Authority::owner();
    pause(&mut held);
    held.order(&order).unwrap();
    assert_eq!(held.state().shutdown, None);

    let mut guest = Authority::owner();
    shut_down(&mut guest, "owner", false);
    guest.order(&order).unwrap();
    guest.halted(HoldKind::PowerOff).unwrap();
    guest.order(&Order::Abandon(ATTEMPT)).unwrap();
    assert_eq!(guest.state().run_state(), RunState::Stopped);
}

/// Its button has been pressed for a move, and it has yet to obey.
fn pressed_for_a_move() -> Authority {
    let mut guest = Authority::owner();
    guest.order(&Order::ShutDownFor { attempt: ATTEMPT, within: MINUTE }).unwrap();
    guest.button_pressed(guest.state().shutdown.unwrap().epoch);
    guest
}

#[test]
fn a_guest_that_is_started_while_it_obeys_its_button_boots_again() {
    let mut guest = pressed_for_a_move();
    send(&mut guest, "start", Command::Start { after: None }).unwrap();
    guest.halted(HoldKind::PowerOff).unwrap();
    assert_eq!(guest.state().admission(), Admission::Reset);
}

#[test]
fn a_press_that_lands_after_a_start_leaves_no_guest_off() {
    for (wait, admission) in [(MINUTE, Admission::Reset), (10 * MINUTE, Admission::Closed)] {
        let mut guest = Authority::owner();
        let stamp = shut_down(&mut guest, "a", false);
        assert!(guest.pressing_button(stamp));
        guest.advance(MINUTE);
        send(&mut guest, "start", Command::Start { after: Some(stamp) }).unwrap();
        assert!(guest.state().switch_due().is_none() && guest.state().stops().is_empty());
        guest.advance(wait);
        guest.halted(HoldKind::PowerOff).unwrap();
        assert_eq!(guest.state().admission(), admission);
    }
}

#[test]
fn no_move_starts_a_guest_that_has_panicked() {
    let mut guest = pressed_for_a_move();
    guest.order(&Order::Abandon(ATTEMPT)).unwrap();
    guest.halted(HoldKind::Panic).unwrap();
    guest.advance(MINUTE);
    assert_eq!(guest.state().run_state(), RunState::Stopped);
}

#[test]
fn a_brief_pause_only_puts_a_moves_shutdown_off() {
    let mut guest = Authority::owner();
    let pause = Command::Pause { ttl: Some(MINUTE / 60), holder: "job".into() };
    send(&mut guest, "pause", pause).unwrap();
    guest.order(&Order::ShutDownFor { attempt: ATTEMPT, within: MINUTE }).unwrap();
    guest.advance(MINUTE / 60);
    assert!(matches!(guest.state().switch_due(), Some(Switch::Press(_))));
}

#[test]
fn a_hold_under_which_the_power_was_cut_ends_with_no_plain_success() {
    let mut guest = Authority::owner();
    let of_job = |id, command| Request { caller: Some("job".into()), ..Request::new(id, command) };
    guest.submit(&of_job("pause", Command::Pause { ttl: None, holder: "job".into() })).unwrap();
    let epoch = guest.state().holds[0].epoch;
    shut_down(&mut guest, "a", true);
    guest.advance(MINUTE);
    guest.power_cut().unwrap();
    assert!(guest.state().hold_of(HoldKind::Pause).is_some());
    let resumed = guest.submit(&of_job("resume", Command::Resume { epoch }));
    assert_eq!(resumed, Err(Refusal::HoldLapsed(epoch)));
    assert!(guest.state().hold_of(HoldKind::Pause).is_none());
}

#[test]
fn a_shutdowns_id_is_refused_with_another_timeout() {
    let mut guest = Authority::owner();
    let first = shut_down(&mut guest, "once", true);
    let other = send(&mut guest, "once", Command::Shutdown { timeout: MINUTE * 2, force: true });
    assert_eq!(other, Err(Refusal::RequestIdReused), "other terms pass");
    assert_eq!(shut_down(&mut guest, "once", true), first);
}
