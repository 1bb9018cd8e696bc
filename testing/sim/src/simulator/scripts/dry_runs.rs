//! A dry run says what the real run then does, on random fleets with rules, cordons, limits and
//! moves under way.

pub mod platform;
mod vms;

use std::collections::BTreeSet;

use super::*;
use crate::simulator::operator::OWNER;
use crate::simulator::placement::draw_rules;

/// A run that is blocked for this long, with nothing in flight, stays so.
const SETTLED: Duration = Duration::from_secs(20);
/// After this long, the moves that were under way have landed.
const LANDING: Duration = Duration::from_secs(5);
const PATCH_TIME: Duration = Duration::from_secs(30);
const LONGEST: Duration = Duration::from_secs(900);

/// The hosts that are, or would be, left with guests, and why.
type Stuck = BTreeSet<(String, String)>;

struct Ends {
    foretold: Stuck,
    doubts: Vec<String>,
    happened: Stuck,
}

fn stuck(blockers: &[Blocker]) -> Stuck {
    blockers.iter().map(|blocker| (blocker.host.clone(), blocker.reason.clone())).collect()
}

/// `FLEETS=FIRST..END` tries other seeds.
fn seeds() -> Vec<u64> {
    let seeds = std::env::var("FLEETS").unwrap_or("0..300".into());
    let (first, end) = seeds.split_once("..").unwrap();
    (first.parse().unwrap()..end.parse().unwrap()).collect()
}

fn compare<F: Future<Output = Ends> + Send + 'static>(
    runs: fn(Arc<Operator>, NewRollout) -> F,
    seeds: Vec<u64>,
) {
    compare_on(runs, seeds, calm);
}

fn calm(dice: &Dice) -> Profile {
    Profile {
        hosts: dice.range(4..=7),
        guests: dice.range(3..=14),
        has_rules: true,
        link_bytes_s: Some(512 << 10),
        storm: Duration::ZERO,
        noise: Noise { loss: 0, delay: 0, repeat: 0, reset: 0, latency: 1, keeps_order: true },
        ..Profile::draw(dice)
    }
}

/// Returns the marks of all runs.
fn compare_on<F: Future<Output = Ends> + Send + 'static>(
    runs: fn(Arc<Operator>, NewRollout) -> F,
    seeds: Vec<u64>,
    profile: fn(&Dice) -> Profile,
) -> BTreeSet<String> {
    let (mut failures, mut marks) = (Vec::new(), BTreeSet::new());
    for seed in seeds {
        let records = crate::simulator::run(seed, false, profile, |fleet| async move {
            let operator = Operator::new(fleet.clone());
            let order = arrange(&operator).await;
            let Ends { foretold, happened, doubts } = runs(operator, order).await;
            fleet.stage.mark(if doubts.is_empty() { "sure" } else { "in doubt" });
            fleet.stage.mark(if happened.is_empty() { "done" } else { "blocked" });
            if foretold.is_empty() != happened.is_empty() {
                fleet.stage.fail(format_args!("{foretold:?} would stick, and {happened:?} did"));
            }
        });
        failures.extend(records.failures.iter().map(|failure| format!("seed {seed}: {failure}")));
        marks.extend(records.marks.iter().map(ToString::to_string));
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(marks.contains("done") && marks.contains("blocked") && marks.contains("sure"));
    marks
}

/// Fills the fleet as far as its rules and limits allow, and returns an order for some of its hosts.
async fn arrange(operator: &Operator) -> NewRollout {
    let (fleet, dice) = (&operator.fleet, &operator.fleet.stage.dice);
    if fleet.profile.has_disks {
        vms::equip(fleet).await;
    }
    while !operator.sees_all_hosts().await {
        sleep(ms(100)).await;
    }
    let names = Vec::from_iter(fleet.hosts.iter().map(|host| host.name.clone()));
    let some = |percent| Vec::from_iter(names.iter().filter(|_| dice.percent(percent)).cloned());
    let limit = async |host: String, most| {
        let change = HostChange { vcpus: Some(Some(dice.range(1..=most))), ..Default::default() };
        let set = |api: Arc<dyn FleetService>| async move { api.change_host(&host, change).await };
        operator.ask("limit", set).await.unwrap();
    };
    for host in some(70) {
        limit(host, 12).await;
    }
    if fleet.profile.has_disks {
        vms::add(operator).await;
    }
    let mut guests = Vec::new();
    for _ in 0..fleet.profile.guests {
        let name = operator.name("g");
        let mut guest = NewGuest {
            request_id: Some(format!("create-{name}")),
            host: Some(dice.pick(&names)),
            workload: Workload { write_rate: Limit(Some(Rate(4 << 10))), ..the_guest().workload },
            ..NewGuest::new(&name, dice.range(1..=4), Size(GUEST_BYTES))
        };
        if dice.percent(50) {
            draw_rules(dice, &mut guest);
        }
        fleet.truth.note_rules(&guest);
        guests.extend(operator.create_as(guest).await.ok().map(|_| name));
    }
    for host in some(10) {
        limit(host, 4).await;
    }
    for host in some(10) {
        let take = |api: Arc<dyn FleetService>| async move {
            api.cordon(&host, NewCordon::default(), "another").await
        };
        operator.ask("cordon", take).await.unwrap();
    }
    sleep(ms(3000)).await;
    for guest in guests.into_iter().filter(|_| dice.percent(15)) {
        let order = NewMigration { guest, ..NewMigration::default() };
        drop(operator.ask("migrate", |api| async move { api.migrate(order).await }).await);
    }
    NewRollout {
        hosts: [some(35), vec![dice.pick(&names)]].concat(),
        avoid: some(10),
        max_in_flight: dice.pick(&[None, Some(1)]),
        max_hosts_at_once: dice.pick(&[None, None, Some(1)]),
        max_hosts_down: Some(dice.range(1..=3)),
        patch_time: Some(Span(PATCH_TIME)),
        ..NewRollout::default()
    }
}

/// `look` gives None while the run gets on.
async fn until_settled<F: Future<Output = Option<Stuck>>>(look: impl Fn() -> F) -> Stuck {
    let (began, mut busy) = (Instant::now(), Instant::now());
    loop {
        match look().await {
            Some(stuck) if stuck.is_empty() || busy.elapsed() >= SETTLED => return stuck,
            Some(_) => {}
            None => busy = Instant::now(),
        }
        assert!(began.elapsed() < LONGEST, "it neither ends nor says why");
        sleep(ms(250)).await;
    }
}

async fn drain(operator: Arc<Operator>, order: NewRollout) -> Ends {
    let start = |dry_run| {
        let order = NewDrain { dry_run, ..order.drain() };
        operator.ask("drain", |api| async move { api.start_drain(order, OWNER).await })
    };
    let dry_run = start(true).await.unwrap();
    sleep(LANDING).await;
    let id = start(false).await.unwrap().id;
    let look = || async {
        let id = id.clone();
        let drain = operator.ask("look", |api| async move { api.drain(&id).await }).await;
        drain.ok().filter(|it| it.state != DrainState::Running).map(|it| stuck(&it.blockers))
    };
    let (foretold, doubts) = (stuck(&dry_run.blockers), dry_run.doubts);
    Ends { foretold, doubts, happened: until_settled(look).await }
}

async fn roll(operator: Arc<Operator>, order: NewRollout, delay: Duration) -> Ends {
    let start = |dry_run| {
        let order = NewRollout { dry_run, ..order.clone() };
        operator.ask("roll", |api| async move { api.start_rollout(order, OWNER).await })
    };
    let dry_run = start(true).await.unwrap();
    sleep(delay).await;
    let id = start(false).await.unwrap().id;
    let look = || async {
        let id = id.clone();
        let patch_all = |api: Arc<dyn FleetService>| async move {
            let rollout = api.rollout(&id, Seen::default()).await?;
            for host in rollout.hosts_in(TurnState::Ready) {
                api.begin_patch(&id, &host.name, "patch").await?;
            }
            let patched = rollout.since + rollout.elapsed_s - PATCH_TIME.as_secs_f64();
            let hosts = rollout.hosts_in(TurnState::Patching);
            for host in hosts.filter(|host| host.patching_at <= Some(patched)) {
                api.finish_patch(&id, &host.name, Finish::new(Ok(()))).await?;
            }
            Ok(rollout)
        };
        let rollout = operator.ask("look", patch_all).await.ok();
        rollout.filter(|it| it.state != RolloutState::Running).map(|it| stuck(&it.blockers))
    };
    let (foretold, doubts) = (stuck(&dry_run.blockers), dry_run.doubts);
    Ends { foretold, doubts, happened: until_settled(look).await }
}

#[test]
fn a_drain_ends_as_its_dry_run_said() {
    // With a guest that comes from a cordoned host, and with room that an earlier host's moves make.
    compare(drain, [seeds(), vec![616, 1665, 1654]].concat());
}

#[test]
fn a_rollout_ends_as_its_dry_run_said() {
    compare(
        |operator, order| roll(operator, order, LANDING),
        [seeds(), vec![2053, 11193]].concat(),
    );
}

/// One that does better than its dry run counts as having agreed.
async fn roll_at_once(operator: Arc<Operator>, order: NewRollout) -> Ends {
    match roll(operator, order, Duration::ZERO).await {
        ends if !ends.foretold.is_empty() => Ends { happened: ends.foretold.clone(), ..ends },
        ends => ends,
    }
}

#[test]
fn a_rollout_that_begins_beside_other_moves_is_done_if_its_dry_run_was() {
    // In each, the first turn that could be given takes room that a later host needs.
    compare(roll_at_once, [seeds(), vec![351, 1249, 1524, 2477]].concat());
}

/// The spare host has room for two guests. The cordoned host gives none back, so it must go last.
#[test]
fn a_host_that_was_passed_over_for_a_move_keeps_its_place() {
    play_with_hosts(5, true, 1, |scene| async move {
        let (operator, [cordoned, first, spare]) = (&scene.operator, ["h2", "h3", "h4"]);
        for host in [first, cordoned] {
            let guest = NewGuest {
                name: format!("on-{host}"),
                request_id: Some(format!("create-on-{host}")),
                host: Some(host.into()),
                ..the_guest()
            };
            operator.create_as(guest).await.unwrap();
        }
        let tighten = |api: Arc<dyn FleetService>| async move {
            let change = HostChange { vcpus: Some(Some(4)), ..Default::default() };
            api.change_host(spare, change).await?;
            api.cordon(cordoned, NewCordon::default(), "another").await
        };
        operator.ask("tighten", tighten).await.unwrap();
        sleep(ms(3000)).await;

        let (sprung, token) = oneshot::channel();
        *scene.fleet.storm.trap.lock() = Some((Step::Copying, sprung));
        scene.start(move_to(B)).await;
        let reached = token.await.unwrap();
        let order = NewRollout {
            hosts: [first, B, cordoned].map(Into::into).into(),
            avoid: [first, A].map(Into::into).into(),
            max_hosts_down: Some(1),
            patch_time: Some(Span(PATCH_TIME)),
            ..NewRollout::default()
        };
        let land_in_the_first_turn = async {
            sleep(ms(1000)).await;
            drop(reached);
        };
        let night = roll(operator.clone(), order, Duration::ZERO);
        let (ends, ()) = tokio::join!(night, land_in_the_first_turn);
        assert_eq!((ends.foretold, ends.happened), Default::default());
    });
}

/// One counts as having agreed if its doubts name the cause of every blocker.
fn unless_doubted(ends: Ends) -> Ends {
    let is_tight = ends.doubts.iter().any(|doubt| doubt.starts_with("room is so tight"));
    let is_named = |(_, reason): &(String, String)| {
        is_tight && ["no room", "no plan found"].iter().any(|it| reason.starts_with(it))
    };
    match ends.foretold.iter().chain(&ends.happened).all(is_named) {
        true => Ends { foretold: ends.happened.clone(), ..ends },
        false => ends,
    }
}

#[test]
fn a_rollout_ends_otherwise_only_for_a_cause_that_its_dry_run_doubted() {
    let runs =
        |operator, order| async { unless_doubted(roll(operator, order, Duration::ZERO).await) };
    compare(runs, seeds());
}
