//! Pauses and resumes the drained hosts' guests on schedule, through every controller.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rand_distr::{Distribution, Zipf};
use stillpoint_api::Limit;
use stillpoint_http::{Client, ClientConfig, Pause, Resume};
use stillpoint_scenario::{Spread, persist_for};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use crate::report::Report;
use crate::worker::{GUESTS, guest_name};

const HOLD_FOR: Duration = Duration::from_millis(10);
const SLOW: Duration = Duration::from_millis(100);
const RESUME_WITHIN: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Tally {
    pause_ms: Vec<f32>,
    /// When each pause was due, and how long it took, even if it failed or is excused.
    timeline: Vec<(Instant, f32)>,
    /// With their guests, since those may turn out to have been on dead hosts.
    troubles: Vec<(String, Range<Instant>, Trouble)>,
    excused: BTreeMap<String, Vec<Range<Instant>>>,
}

enum Trouble {
    Slow,
    Refused(stillpoint_api::Code),
    NotResumed,
}

pub struct Storm {
    schedule: AbortOnDropHandle<()>,
    calls: TaskTracker,
    tally: Arc<Mutex<Tally>>,
}

impl Storm {
    /// `skew` is the exponent of Zipf's law over the guests.
    pub fn start(access: &ClientConfig, hosts: &[u32], a_second: u32, skew: f64) -> Result<Self> {
        let client = |first| {
            let mut api = access.api.clone();
            api.rotate_left(first);
            Client::new(&ClientConfig { api, ..access.clone() })
        };
        let clients: Vec<Client> = (0..access.api.len()).map(client).collect::<Result<_, _>>()?;
        let names = |host| (0..GUESTS.len()).map(move |index| guest_name(host, index));
        let mut guests: Vec<String> = hosts.iter().copied().flat_map(names).collect();
        guests.shuffle(&mut rand::rng());
        let ranks = Zipf::new(guests.len() as f64, skew)?;
        let (calls, tally) = (TaskTracker::new(), Arc::<Mutex<Tally>>::default());
        let schedule = {
            let (calls, tally, start) = (calls.clone(), tally.clone(), Instant::now());
            async move {
                let Some(gap) = Duration::from_secs(1).checked_div(a_second) else { return };
                for (number, api) in (0..).zip(clients.iter().cycle()) {
                    let due = start + gap * number;
                    sleep_until(due).await;
                    let rank = (ranks.sample(&mut rand::rng()) as usize).clamp(1, guests.len());
                    calls.spawn(hold(api.clone(), guests[rank - 1].clone(), due, tally.clone()));
                }
            }
        };
        Ok(Self { schedule: AbortOnDropHandle::new(tokio::spawn(schedule)), calls, tally })
    }

    /// The guest was on a dead host then, so its troubles are counted apart.
    pub fn excuse(&self, guest: &str, time: Range<Instant>) {
        self.tally.lock().excused.entry(guest.into()).or_default().push(time);
    }

    pub async fn end(self, report: &mut Report) {
        self.schedule.abort();
        let _ = self.schedule.await;
        self.calls.close();
        self.calls.wait().await;
        let Tally { mut pause_ms, timeline, troubles, excused } =
            std::mem::take(&mut *self.tally.lock());
        report.pause_p99_ms_by_second = p99_by_second(&timeline);
        for (guest, call, trouble) in troubles {
            let overlaps = |dead: &Range<Instant>| dead.start <= call.end && call.start <= dead.end;
            if excused.get(&guest).is_some_and(|times| times.iter().any(overlaps)) {
                report.rollout.pauses_of_the_dead += 1;
                continue;
            }
            match trouble {
                Trouble::Slow => {}
                Trouble::Refused(code) => {
                    report.pause_refused += 1;
                    *report.pause_refusals.entry(format!("{code:?}")).or_default() += 1;
                }
                Trouble::NotResumed => {
                    report.resumes_failed += 1;
                    continue;
                }
            }
            pause_ms.push((call.end - call.start).as_secs_f32() * 1e3);
        }
        report.pauses = pause_ms.len();
        report.pause_ms = pause_ms.into_iter().map(f64::from).collect();
    }
}

fn p99_by_second(timeline: &[(Instant, f32)]) -> Vec<u32> {
    let Some(first) = timeline.iter().map(|(due, _)| *due).min() else { return Vec::new() };
    let mut seconds = BTreeMap::<_, Vec<f64>>::new();
    for (due, ms) in timeline {
        seconds.entry((*due - first).as_secs()).or_default().push((*ms).into());
    }
    seconds
        .into_values()
        .map(|all| Spread::from_iter(all).p99.unwrap_or(0.0).ceil() as u32)
        .collect()
}

async fn hold(api: Client, guest: String, due: Instant, tally: Arc<Mutex<Tally>>) {
    let outcome = api.pause(&guest, Pause::lasting(Limit(None))).await;
    tally.lock().timeline.push((due, due.elapsed().as_secs_f32() * 1e3));
    let note = |trouble| tally.lock().troubles.push((guest.clone(), due..Instant::now(), trouble));
    let paused = match outcome {
        Ok(paused) => paused,
        Err(problem) => return note(Trouble::Refused(problem.code)),
    };
    match due.elapsed() {
        took if took < SLOW => tally.lock().pause_ms.push(took.as_secs_f32() * 1e3),
        _ => note(Trouble::Slow),
    }
    sleep(HOLD_FOR).await;
    let request_id = Some(stillpoint_http::new_automatic_id());
    let resume = Resume { request_id, ..Resume::of(&paused) };
    if persist_for(RESUME_WITHIN, || api.resume(&paused.guest_id, resume.clone())).await.is_err() {
        note(Trouble::NotResumed);
    }
}
