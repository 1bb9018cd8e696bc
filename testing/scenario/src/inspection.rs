//! The last look at every guest, once nothing disturbs it any more.

use std::time::Duration;

use stillpoint_api::{Guest, GuestState, Result, Workload};
use stillpoint_checker::{During, HoldKind, Look, STUCK_AFTER};
use tokio::time::{Instant, sleep};

use crate::Recorder;
use crate::retry::Grace;

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// Whether a guest that runs must be seen to step well within [`STUCK_AFTER`].
pub fn steps_often(workload: &Workload) -> bool {
    let writes_often = workload.write_rate.0.is_none_or(|rate| rate.0 >= 16 << 10);
    writes_often && workload.fill > 0.0 && workload.working_set > 0.0
}

struct Subject<'a> {
    name: &'a str,
    steps_often: bool,
    first_seen: Option<(Instant, Vec<u64>)>,
    last: Option<Guest>,
    done: bool,
}

impl Recorder {
    /// Declares the run settled, looks at each guest until it shows that all is well or clearly is
    /// not, and has it sum its memory. `guests` are names, each with whether it [`steps_often`].
    /// Returns their last looks, with `None` for a missing guest.
    pub async fn inspect(&self, guests: &[(&str, bool)]) -> Vec<Option<Guest>> {
        self.inspect_within(Grace::begin(), guests).await
    }

    pub(crate) async fn inspect_within(
        &self,
        grace: Grace,
        guests: &[(&str, bool)],
    ) -> Vec<Option<Guest>> {
        self.settled();
        let mut subjects: Vec<_> = (guests.iter())
            .map(|&(name, steps_often)| Subject {
                name,
                steps_often,
                first_seen: None,
                last: None,
                done: false,
            })
            .collect();
        // Ends, since a subject is done at most `STUCK_AFTER` after it was first seen.
        while subjects.iter().any(|subject| !subject.done) {
            let open = Vec::from_iter(subjects.iter_mut().filter(|subject| !subject.done));
            let look = async |it: &&mut Subject| Ok((Instant::now(), self.look(it.name).await?));
            let looks = grace.ask_each(&open, look).await;
            open.into_iter().zip(looks).for_each(|(subject, look)| self.note_look(subject, look));
            sleep(LOOK_AGAIN_AFTER).await;
        }
        let found = Vec::from_iter(subjects.iter_mut().filter(|subject| subject.last.is_some()));
        let sums = grace.ask_each(&found, |subject| self.sum(subject.name)).await;
        for (subject, _) in found.into_iter().zip(sums).filter(|(_, sum)| sum.is_err()) {
            self.missing(subject.name, subject.last.take().map(|guest| guest.host));
        }
        subjects.into_iter().map(|subject| subject.last).collect()
    }

    /// The `outcome` says when its look was asked for.
    fn note_look(&self, subject: &mut Subject<'_>, outcome: Result<(Instant, Guest)>) {
        let Ok((asked, guest)) = outcome else {
            (subject.last, subject.done) = (None, true);
            return self.missing(subject.name, None);
        };
        subject.last = Some(guest).filter(|guest| guest.state != GuestState::Lost);
        let Some(look) = subject.last.as_ref().and_then(|it| Look::of(it, During::default()))
        else {
            subject.done = true;
            return;
        };
        let (since, steps) =
            subject.first_seen.get_or_insert_with(|| (Instant::now(), look.steps.clone()));
        let running = subject.last.as_ref().is_some_and(|it| it.state == GuestState::Running);
        let owes_a_step = running && subject.steps_often && *steps == look.steps;
        let engine_holds =
            look.holds.iter().any(|it| !matches!(it.kind, HoldKind::Pause | HoldKind::Reboot));
        let waited_enough =
            asked.saturating_duration_since(*since) > Duration::from_nanos(STUCK_AFTER);
        subject.done = waited_enough || !(owes_a_step || engine_holds);
    }
}
