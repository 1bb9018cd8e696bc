//! What the engine relies on. A new machine adds one line to the end of this file.

use std::time::Duration;

use stillpoint_handoff::Mark;
use stillpoint_machine::Start;
use stillpoint_runstate::{Command, Order, RunState, Tenure};
use stillpoint_supervisor::protocol::monotonic_ns;
use stillpoint_transfer::testing::Fate;
use tokio::time::sleep;

use crate::rig::*;

/// Long enough for a guest that is wrongly running to show it.
const A_WHILE: Duration = Duration::from_millis(50);

async fn nothing_runs_under_a_hold_and_no_reboot_is_lost(rig: Rig) {
    let guest = rig.start(Start::Paused).await;
    sleep(A_WHILE).await;
    assert!(traces(&guest).await.0.iter().all(|steps| *steps == 0));
    let (mut epoch, mut held) = (state(&guest).await.holds[0].epoch, Vec::new());
    for reboots in 0..5 {
        submit(&guest, Command::Resume { epoch }).await.unwrap();
        until("the reset has run", async || state(&guest).await.reboots == reboots).await;
        until_it_runs(&guest).await;
        epoch = stamp(submit(&guest, pausing()).await);
        let (from_ns, before) = (monotonic_ns(), traces(&guest).await);
        submit(&guest, Command::Reboot).await.unwrap();
        sleep(A_WHILE).await;
        assert_eq!(traces(&guest).await, before);
        held.push(from_ns..monotonic_ns());
    }
    for ran in &rig.witnesses()[0].stretches {
        assert!(held.iter().all(|hold| ran.last_ns < hold.start || hold.end < ran.first_ns));
    }
}

async fn a_guest_moves_in_each_state_and_over_a_link_that_breaks(rig: Rig) {
    let guest = rig.start(Start::Running).await;
    until_it_runs(&guest).await;
    let mut attempt = rig.begin(&guest).await;
    let mut breaks_at = vec![600_000, 200_000];
    attempt.network.decide_fates(move |_, carried| match breaks_at.pop_if(|at| *at < carried) {
        Some(_) => Fate::Reset,
        None => Fate::Delivered,
    });
    let saved = attempt.seal().await.unwrap();
    let guest = attempt.commit(&saved).await;
    until_it_runs(&guest).await;

    // These two come at the last moment.
    let mut attempt = rig.begin(&guest).await;
    let hold = attempt.hold().await.unwrap();
    submit(&guest, Command::Reboot).await.unwrap();
    let pause = stamp(submit(&guest, pausing()).await);
    let before = traces(&guest).await;
    let saved = attempt.seal_under(hold).await.unwrap();
    let guest = attempt.commit(&saved).await;
    assert_eq!(state(&guest).await.run_state(), RunState::Paused);

    let asleep = stamp(submit(&guest, Command::Suspend).await);
    submit(&guest, Command::Resume { epoch: pause }).await.unwrap();
    let guest = rig.moved(&guest).await;
    sleep(A_WHILE).await;
    assert_eq!(traces(&guest).await, before);
    submit(&guest, Command::Wake { epoch: asleep }).await.unwrap();
    until("the reset has run", async || state(&guest).await.reboots == 1).await;
    until_it_runs(&guest).await;

    let spans: Vec<_> = rig.witnesses().iter().filter_map(|copy| copy.span()).collect();
    assert_eq!(spans.len(), 3);
    assert!(spans.array_windows().all(|[earlier, later]| earlier.last_ns < later.first_ns));
}

async fn an_abort_at_any_step_changes_nothing_and_the_guest_can_move_again(rig: Rig) {
    let guest = rig.start(Start::Running).await;
    until_it_runs(&guest).await;
    let mut attempt = rig.begin(&guest).await;
    attempt.seal().await.unwrap();
    attempt.abort().await;
    until_it_runs(&guest).await;

    let epoch = stamp(submit(&guest, pausing()).await);
    let before = traces(&guest).await;
    for steps in 0..3 {
        let mut attempt = rig.begin(&guest).await;
        let hold = attempt.hold().await.unwrap();
        if steps > 0 {
            let saved = attempt.seal_under(hold).await.unwrap();
            if steps > 1 {
                attempt.arrive(&saved).await;
            }
        }
        attempt.abort().await;
    }
    let guest = rig.moved(&guest).await;
    assert_eq!(traces(&guest).await, before);
    submit(&guest, Command::Resume { epoch }).await.unwrap();
    until_it_runs(&guest).await;
}

async fn a_guest_that_is_resumed_does_not_wait_for_a_clearance_that_never_comes(mut rig: Rig) {
    rig.max_blackout = Duration::from_secs(1);
    let guest = rig.start(Start::Paused).await;
    let mut attempt = rig.begin(&guest).await;
    let (asked, is_asked) = tokio::sync::oneshot::channel();
    let never = async move {
        asked.send(()).unwrap();
        std::future::pending::<()>().await;
    };
    let resume = async {
        is_asked.await.unwrap();
        let epoch = state(&guest).await.holds[0].epoch;
        submit(&guest, Command::Resume { epoch }).await.unwrap();
        until_it_runs(&guest).await;
    };
    let copy = async { panic!("{:?}", attempt.outbound.converge(never).await) };
    tokio::select! { () = resume => {}, () = copy => {} }
}

async fn a_sealed_guest_outlives_its_daemon_and_goes_on_only_if_it_was_not_given(mut rig: Rig) {
    let mut guest = rig.start(Start::Running).await;
    for is_given in [false, true] {
        until_it_runs(&guest).await;
        let mut attempt = rig.begin(&guest).await;
        let saved = attempt.seal().await.unwrap();
        attempt.arrive(&saved).await;
        assert!(!is_given || attempt.mark.replace(Mark::Frozen, Mark::Given));
        let (id, before) = (attempt.attempt, traces(&guest).await);
        let pids = [guest.pid(), attempt.destination.pid()];
        drop((attempt, guest));
        let adopted = rig.restart_daemon().adopt().await.unwrap();
        let [source, destination] =
            pids.map(|pid| adopted.iter().find(|copy| copy.pid() == pid).unwrap().clone());
        if is_given {
            assert!(matches!(state(&source).await.tenure, Tenure::Sealed(_)));
            order(&destination, Order::Activate(id)).await.unwrap();
            until_it_runs(&destination).await;
            assert_eq!(traces(&source).await, before);
        } else {
            assert_eq!(state(&source).await.tenure, Tenure::Owner);
            destination.destroy().await;
        }
        guest = source;
    }
}

macro_rules! conforms {
    ($machine:ident) => {
        conforms!($machine:
            nothing_runs_under_a_hold_and_no_reboot_is_lost
            a_guest_moves_in_each_state_and_over_a_link_that_breaks
            an_abort_at_any_step_changes_nothing_and_the_guest_can_move_again
            a_guest_that_is_resumed_does_not_wait_for_a_clearance_that_never_comes
            a_sealed_guest_outlives_its_daemon_and_goes_on_only_if_it_was_not_given
        );
    };
    ($machine:ident: $($test:ident)*) => {
        mod $machine {
            $(#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
            async fn $test() {
                if let Some(rig) = super::Rig::$machine() {
                    super::$test(rig).await;
                }
            })*
        }
    };
}

conforms!(stand_in);
conforms!(qemu);
