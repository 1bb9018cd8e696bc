use std::sync::Arc;

use bytes::Bytes;
use stillpoint_api::GAP;
use stillpoint_ledger::Memory;
use stillpoint_protocol::{Entropy, Network, Peer, PowerRequest, SigningKey, Stream};
use stillpoint_runstate::Command;
use stillpoint_state::events;
use stillpoint_state::store::Edit;

use super::*;
use crate::ControllerConfig;

struct Alone;

#[async_trait]
impl Network for Alone {
    async fn call(&self, _: &Peer, _: Bytes, _: Duration) -> Result<Bytes> {
        Err(Problem::unsent("there is no other node"))
    }

    fn stream_bytes(&self) -> u64 {
        0
    }

    async fn open_stream(&self, _: &Peer) -> std::io::Result<Box<dyn Stream>> {
        Err(std::io::ErrorKind::NotConnected.into())
    }
}

async fn start(ledger: &Arc<Memory>, number: u64) -> Arc<Controller> {
    let config = ControllerConfig::new(format!("controller-{number}"), SigningKey::insecure(0));
    let entropy = Entropy::seeded(number).into();
    let controller = Controller::start(config, Arc::new(Alone), ledger.clone(), entropy).await;
    sleep(Duration::from_secs(10)).await;
    controller
}

fn moved(number: u32) -> LogEvent {
    let event = LogEvent::new("migration_committed").guest(&format!("guest-{number}"), number);
    let blackout_ms = Some((number * 7 % 5000).into());
    LogEvent { blackout_ms, ..event.host(&format!("host-{}", number % 100)).drain(Some("night")) }
}

async fn log(controller: &Controller, events: impl IntoIterator<Item = LogEvent>) {
    for some in Vec::from_iter(events).chunks(50) {
        let write = |edit: &mut Edit| {
            edit.touch(stillpoint_state::key::Key::NameGuard(0));
            some.iter().for_each(|event| edit.log(event.clone()));
        };
        controller.store.transact_in_batches(write).await.unwrap();
    }
}

async fn read(controller: &Controller, mut query: EventQuery) -> Vec<LogEvent> {
    let mut events = Vec::new();
    loop {
        let page = controller.events(query.clone()).await.unwrap();
        events.extend(page.events);
        if !page.is_full {
            return events;
        }
        query.after = Some(page.next);
    }
}

fn after(event: &LogEvent) -> EventQuery {
    EventQuery { after: Some(event.cursor.clone()), ..EventQuery::default() }
}

#[tokio::test(start_paused = true)]
async fn packing_changes_no_event_and_no_cursor_for_any_controller() {
    let ledger = Arc::new(Memory::new());
    let first = start(&ledger, 0).await;
    log(&first, (0..5000).map(moved)).await;
    let loose = read(&first, EventQuery::default()).await;
    assert_eq!((loose.len(), first.store.view().log.first_loose()), (5001, 0));
    assert!(loose.is_sorted_by(|a, b| a.cursor < b.cursor));
    let report = first.night("night").await.unwrap();
    assert_eq!(report.counts["migration_committed"], 5000);
    let worst = Vec::from_iter(report.worst_blackouts.iter().filter_map(|it| it.blackout_ms));
    assert_eq!(worst, [4999.0, 4998.0, 4997.0, 4996.0, 4995.0]);

    let second = start(&ledger, 1).await;
    assert!(second.store.view().log.first_loose() > 0);
    assert!(loose == read(&second, EventQuery { limit: Some(333), ..Default::default() }).await);
    assert!(loose[2001..] == read(&second, after(&loose[2000])).await);
    assert_eq!(second.night("night").await.unwrap(), report);
    let of_host = EventQuery { host: Some("host-7".into()), ..EventQuery::default() };
    assert_eq!(read(&second, of_host.clone()).await.len(), 50);
    let of_both = EventQuery { guest: Some("guest-107".into()), ..of_host };
    assert_eq!(read(&second, of_both).await, [loose[108].clone()]);
}

#[tokio::test(start_paused = true)]
async fn a_reader_is_told_once_of_events_that_were_dropped_before_it_saw_them() {
    let controller = start(&Arc::new(Memory::new()), 0).await;
    log(&controller, (0..5000).map(moved)).await;
    let all = read(&controller, EventQuery::default()).await;
    sleep(Duration::from_secs(10)).await;
    controller.store.transact_in_batches(|edit| events::trim_to(edit, 0)).await.unwrap();
    for query in [EventQuery::default(), after(&all[10])] {
        let events = read(&controller, EventQuery { limit: Some(1), ..query }).await;
        assert_eq!(events[0].kind, GAP);
        assert!(events.len() < 2100 && all.ends_with(&events[1..]));
    }
    assert!(all[4001..] == read(&controller, after(&all[4000])).await);
}

#[tokio::test(start_paused = true)]
async fn a_cursor_from_before_a_rollback_gives_a_gap_and_then_every_new_event() {
    let ledger = Arc::new(Memory::new());
    let controller = start(&ledger, 0).await;
    let backup = ledger.backup();
    log(&controller, (0..5000).map(moved)).await;
    let seen = read(&controller, EventQuery::default()).await;
    ledger.restore(backup);
    sleep(Duration::from_secs(10)).await;
    log(&controller, [moved(9999)]).await;
    let events = read(&controller, after(&seen[5000])).await;
    assert_eq!(events[0].kind, GAP);
    assert_eq!(events.last().unwrap().guest, moved(9999).guest);
}

#[tokio::test(start_paused = true)]
async fn a_wait_ends_with_the_first_wanted_event_or_at_its_limit() {
    let controller = start(&Arc::new(Memory::new()), 0).await;
    let wait = Some(Span(Duration::from_secs(30)));
    let query = EventQuery { wait, guest: Some("guest-2".into()), ..EventQuery::default() };
    let began = Instant::now();
    assert_eq!(controller.events(query.clone()).await.unwrap().events, []);
    assert_eq!(began.elapsed().as_secs(), 30);
    let write = async {
        for number in 0..3 {
            sleep(Duration::from_secs(1)).await;
            log(&controller, [moved(number)]).await;
        }
    };
    let (page, ()) = tokio::join!(controller.events(query), write);
    assert_eq!((page.unwrap().events.len(), began.elapsed().as_secs()), (1, 33));
}

#[tokio::test(start_paused = true)]
async fn a_repeat_is_not_logged_again_after_its_event_was_packed() {
    let controller = start(&Arc::new(Memory::new()), 0).await;
    let guest = stillpoint_handoff::GuestId(1);
    let report = async |epoch| {
        let command = Command::Shutdown { force: false, timeout: Duration::ZERO };
        let cause = stillpoint_api::Cause { actor: "ops".into(), request_id: Some("once".into()) };
        let request = PowerRequest { guest, name: "g".into(), command, epoch, cause };
        controller.log_power_request("a", &request, Duration::ZERO).await.unwrap();
        let snapshot = LogEvent::new("snapshot_taken").guest("g", guest);
        controller.log_in_background(snapshot.subject(epoch));
        sleep(Duration::from_secs(10)).await;
        let query = EventQuery { guest: Some("g".into()), ..EventQuery::default() };
        read(&controller, query).await.len()
    };
    assert_eq!(report(1).await, 2);
    log(&controller, (0..2000).map(moved)).await;
    sleep(Duration::from_secs(20)).await;
    assert_eq!((report(1).await, report(2).await), (2, 4));
}

/// This thread's. Other work on the machine does not count.
fn cpu_time() -> Duration {
    std::thread::yield_now();
    let figures = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    Duration::from_nanos(figures.split(' ').next().unwrap().parse().unwrap())
}

/// A night of a fleet of 40,000 hosts, whose ids are as random as real ones.
#[tokio::test(start_paused = true)]
#[ignore = "a benchmark: run it with --run-ignored only --no-capture"]
async fn time_the_log_with_600_000_moves() {
    let controller = start(&Arc::new(Memory::new()), 0).await;
    let random = |number: u32| stillpoint_state::key::hash(&number.to_string());
    let id = |number: u32| format!("{:016x}{:016x}", random(number), random(!number));
    let moved = |number: u32| LogEvent {
        to: Some(format!("host-{}", random(number) % 40_000)),
        migration: Some(id(number + 600_000)),
        blackout_ms: Some((random(number) % 5000) as f64 / 10.0),
        stall_ms: Some((random(!number) % 500) as f64 / 10.0),
        ..moved(number)
            .guest(&format!("guest-{number}"), id(number))
            .host(&format!("host-{}", number / 15))
    };
    for first in (0..600_000).step_by(5000) {
        log(&controller, (first..first + 5000).map(moved)).await;
        sleep(Duration::from_secs(6)).await;
    }
    let query = |json: &str| serde_json::from_str::<EventQuery>(json).unwrap();
    let last = read(&controller, query(r#"{"guest":"guest-599000"}"#)).await.remove(0);
    let time = async |name: &str, work: &dyn Fn() -> EventQuery| {
        let (mut times, mut found) = (Vec::new(), 0);
        for _ in 0..9 {
            let began = cpu_time();
            found = match name {
                "the night's report" => controller.night("night").await.unwrap().counts.len(),
                _ => controller.events(work()).await.unwrap().events.len(),
            };
            times.push(cpu_time() - began);
        }
        times.sort();
        println!("{name}: {found} found, median {:.1?}, worst {:.1?}", times[4], times[8]);
    };
    for json in [
        "{}",
        &format!(r#"{{"limit":{MAX_EVENTS}}}"#),
        &format!(r#"{{"after":"{}"}}"#, last.cursor),
        r#"{"guest":"guest-300000"}"#,
        r#"{"host":"host-20000"}"#,
        r#"{"drain":"night"}"#,
        r#"{"kind":"guest_lost"}"#,
        r#"{"actor":"nobody"}"#,
    ] {
        time(json, &|| query(json)).await;
    }
    time("the night's report", &EventQuery::default).await;
}

#[tokio::test(start_paused = true)]
async fn a_repeat_under_another_token_is_no_second_shutdown() {
    let controller = start(&Arc::new(Memory::new()), 0).await;
    let guest = stillpoint_handoff::GuestId(1);
    for actor in ["alice", "bob"] {
        let command = Command::Shutdown { force: false, timeout: Duration::ZERO };
        let cause = stillpoint_api::Cause { actor: actor.into(), request_id: Some("once".into()) };
        let request = PowerRequest { guest, name: "g".into(), command, epoch: 1, cause };
        controller.log_power_request("a", &request, Duration::ZERO).await.unwrap();
    }
    let query = EventQuery { guest: Some("g".into()), ..EventQuery::default() };
    let events = read(&controller, query).await;
    assert_eq!(Vec::from_iter(events.iter().map(|it| &*it.actor)), ["alice"]);
}

#[tokio::test(start_paused = true)]
async fn a_report_lists_the_problems_of_its_night_but_no_planned_reboot() {
    let controller = start(&Arc::new(Memory::new()), 0).await;
    let course = |kind| LogEvent::new(kind).drain(Some("night"));
    let problem = |code| LogEvent::new("host_problem").host("a").subject(code);
    let events = [
        problem("disk_failing"),
        course("rollout_started"),
        problem("shutdown_due"),
        problem("vm_unplugged"),
        LogEvent::new("switch_broken").host("b"),
        course("rollout_done"),
    ];
    for event in events {
        log(&controller, [event]).await;
    }
    let incidents = controller.night("night").await.unwrap().incidents;
    let listed = Vec::from_iter(incidents.iter().map(|it| it.subject.as_ref().unwrap_or(&it.kind)));
    assert_eq!(listed, ["vm_unplugged", "switch_broken"]);
}
