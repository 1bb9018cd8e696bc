//! What two looks at a guest say of its speed.

use std::time::Duration;

use stillpoint_machine::Status;
use stillpoint_precopy::Stride;
use stillpoint_runstate::{HoldKind, State};

pub(super) fn between(
    before: &Status,
    now: &Status,
    elapsed: Duration,
    dirtied: u64,
) -> Option<Stride> {
    let made = now.steps.iter().zip(&before.steps).map(|(now, was)| now.saturating_sub(*was));
    let (steps, busiest) = made.fold((0, 0), |(sum, most), it| (sum + it, it.max(most)));
    let counts =
        was_meant_to_run(&before.state, &now.state) && (steps > 0 || !now.state.holds.is_empty());
    counts.then_some(Stride { elapsed, steps, busiest, dirtied })
}

/// A caller's stop says nothing of the guest's speed. A reboot does, since the limit makes it wait.
fn was_meant_to_run(before: &State, now: &State) -> bool {
    // A reboot takes one epoch for its hold, and one when that ends.
    let other_changes = |state: &State| {
        let is_free = state.suspended_at.is_none()
            && state.holds.iter().all(|hold| hold.kind == HoldKind::Reboot);
        is_free.then(|| state.epoch.wrapping_sub(2 * state.reboots + state.holds.len() as u64))
    };
    other_changes(before).is_some_and(|count| other_changes(now) == Some(count))
}

#[cfg(test)]
mod tests {
    use stillpoint_runstate::{Authority, Command, Order, Request};

    use super::*;

    #[test]
    fn a_reboot_counts_against_a_guests_speed_and_a_pause_does_not() {
        let mut guest = Authority::owner();
        let before = guest.state().clone();
        guest.order(&Order::Reboot).unwrap();
        assert!(was_meant_to_run(&before, guest.state()), "a reset's wait is left out");
        guest.reset_finished();
        assert!(was_meant_to_run(&before, guest.state()));

        let pause = Command::Pause { ttl: None, holder: "test".into() };
        guest.submit(&Request::new("p", pause)).unwrap();
        let held = guest.state().clone();
        assert!(!was_meant_to_run(&held, &held));
        guest.submit(&Request::new("r", Command::Resume { epoch: held.epoch })).unwrap();
        assert!(!was_meant_to_run(&before, guest.state()));
    }
}
