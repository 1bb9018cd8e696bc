//! The real streams under any dirtying and any pattern of link faults.

use proptest::prelude::*;
use stillpoint_transfer::TransferError;
use stillpoint_transfer::testing::Fate;
use tokio::time::Instant;

use crate::rig::{RATE, Setup, ms, on_a_simulated_clock};

/// At this rate a stream has under three batches of 32 pages unconfirmed.
const WINDOW_PAGES: u64 = 3 * 32;

fn faults() -> impl Strategy<Value = Vec<(u32, Fate)>> {
    let late = (0u64..300).prop_map(|delay| Fate::Late(ms(delay)));
    let fate = prop_oneof![4 => Just(Fate::Reset), 4 => late, 1 => Just(Fate::Silenced)];
    prop::collection::vec((prop_oneof![0u32..4, 0u32..200], fate), 0..12)
}

proptest! {
    /// Each fault comes after so many good writes. `forever` repeats them until the end.
    #[test]
    fn a_copy_is_exact_or_ends_by_its_deadline(
        (pages, filled, working_set) in (1u32..300).prop_flat_map(|n| (Just(n), 0..=n, 1..=n)),
        writes_s in prop_oneof![0u32..1000, 0u32..10_000],
        obeys_limit in any::<bool>(),
        faults in faults(),
        records_writes in any::<bool>(),
        forever in any::<bool>(),
    ) {
        let setup = Setup::new(pages, Some(RATE));
        let setup = Setup { filled, working_set, writes_s, obeys_limit, records_writes, ..setup };
        assert_exact_or_ended(setup, faults, forever);
    }
}

#[test]
fn a_copy_that_is_sealed_just_before_its_deadline_is_handed_over() {
    use Fate::{Late, Reset, Silenced};
    let setup = Setup::new(90, Some(RATE));
    let setup = Setup { filled: 52, working_set: 50, writes_s: 7731, ..setup };
    let faults = vec![
        (3, Late(ms(283))),
        (105, Late(ms(125))),
        (1, Late(ms(52))),
        (74, Silenced),
        (13, Reset),
        (82, Reset),
        (1, Late(ms(123))),
        (1, Late(ms(159))),
    ];
    assert_exact_or_ended(
        Setup { obeys_limit: false, records_writes: false, ..setup },
        faults,
        true,
    );
}

fn assert_exact_or_ended(setup: Setup, faults: Vec<(u32, Fate)>, forever: bool) {
    on_a_simulated_clock(async {
        let deadline = ms(if forever { 2000 } else { 60_000 });
        let (pages, rig) = (setup.pages, Setup { deadline, ..setup }.rig());
        let silences = faults.iter().filter(|(_, fate)| *fate == Fate::Silenced).count();
        let script = faults.into_iter().flat_map(|(good, fate)| {
            std::iter::repeat_n(Fate::Delivered, good as usize).chain([fate])
        });
        let length = if forever { usize::MAX } else { script.clone().count() };
        let mut script = script.cycle().take(length);
        rig.network.decide_fates(move |_, _| script.next().unwrap_or(Fate::Delivered));

        let began = Instant::now();
        // This compares the two memories whenever it succeeds.
        let outcome = rig.migrate().await;
        // Only the sealed state, which may be the last, is sent beyond the deadline.
        let (sealed, handed_over) = rig.handing_over.lock().unwrap_or((began, began));
        assert!(sealed <= began + deadline);
        assert!(Instant::now() <= handed_over.max(began + deadline));
        assert!(began.elapsed() <= ms(60_000));
        match outcome {
            Ok(_) => {}
            Err(TransferError::Deadline { .. } | TransferError::Late(_)) if forever => {}
            Err(TransferError::Blackout { .. }) if forever => {}
            Err(TransferError::LinkLost(_)) if silences >= 2 => {}
            Err(cause) => panic!("{cause}"),
        }
        let progress = rig.progress.lock();
        let retried = u64::from(progress.link_retries + 1) * WINDOW_PAGES;
        let bound = u64::from(progress.rounds) * u64::from(pages) + retried;
        assert!(rig.destination.pages_stored() <= bound);
    });
}
