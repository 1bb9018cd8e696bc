//! A rollout of the swarm. A patch is a wait, through which its host's daemon stays up.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use serde::Serialize;
use stillpoint_api::{
    Filter, GuestChange, NewRollout, RACK, Restart, Rollout, RolloutHost, RolloutState, Span,
    Spread, TurnState,
};
use stillpoint_http::{Client, Patcher};
use stillpoint_lab::host_name;
use stillpoint_scenario::{Spread as Times, persist_for};
use tokio::time::{Instant, sleep};

use crate::deaths::{Reaper, Restarts};
use crate::options::{PATCH_SLACK, SwarmArgs};
use crate::report::Report;
use crate::worker::{GUESTS, HOSTS_A_RACK, guest_name};

/// For one host to change its state.
const PATIENCE: Duration = Duration::from_secs(150);

const CHANGES_AT_ONCE: usize = 128;

/// The last death leaves this share of the floor for its guests to come back in.
const CALM_SHARE: f64 = 0.1;

#[derive(Default, Serialize)]
pub struct Figures {
    /// To give the guests their rules.
    pub rules_s: f64,
    pub most_hosts_down: usize,
    /// How long it took to hand out each tenth of the hosts.
    pub tenths_s: Vec<f64>,
    /// From a host's turn until it was handed out, and from then until it was done.
    pub emptying_s: Times,
    pub patching_s: Times,
    pub restarts: Restarts,
    /// Calls that failed or were slow while their guests were on dead hosts. No other figure has them.
    pub pauses_of_the_dead: usize,
}

/// Puts every third guest of the rolled hosts in a group of three, with its likes in the two racks
/// beside its own. If hosts are to die, all those guests restart.
pub async fn set_rules(api: &Client, args: &SwarmArgs) -> Result<()> {
    let restart = (args.deaths > 0).then_some(Some(Restart::OnFailure));
    let is_spread = |index: usize| index % 3 == 1;
    let indexes = || (0..GUESTS.len()).filter(|index| is_spread(*index) || restart.is_some());
    let guests =
        args.drained().into_iter().flat_map(|host| indexes().map(move |index| (host, index)));
    let set = async |(host, index)| {
        let group = format!("g{}-{}-{index}", host / HOSTS_A_RACK / 3, host % HOSTS_A_RACK);
        let spread = is_spread(index).then(|| Some(Spread { group, by: RACK.into() }));
        let (name, change) =
            (guest_name(host, index), GuestChange { spread, restart, ..Default::default() });
        persist_for(PATIENCE, || api.change_guest(&name, change.clone())).await.map(drop)
    };
    Ok(stream::iter(guests).map(set).buffer_unordered(CHANGES_AT_ONCE).try_collect().await?)
}

pub fn order(args: &SwarmArgs, patch_time: Duration) -> NewRollout {
    let doomed = args.never_return + args.deaths;
    NewRollout {
        hosts: args.drained().into_iter().map(host_name).collect(),
        max_hosts_down: Some(args.max_hosts_down()),
        max_in_flight: Some(args.max_in_flight()),
        max_failures: Some(if args.bad_patch { u32::MAX } else { doomed }),
        replace_failed: doomed > 0 || args.bad_patch,
        canary: args.canary,
        patch_timeout: (doomed > 0).then_some(Span(patch_time * PATCH_SLACK)),
        ..Default::default()
    }
}

pub async fn check_groups(api: &Client) -> Result<()> {
    let mut places = BTreeSet::new();
    for guest in api.guests(Filter::default()).await?.items {
        let rack = guest.host.trim_start_matches("host-").parse::<u32>()? / HOSTS_A_RACK;
        let is_alone = guest.rules.spread.is_none_or(|it| places.insert((it.group, rack)));
        ensure!(is_alone, "{} shares a rack with another of its group", guest.name);
    }
    Ok(())
}

struct Runner<'a> {
    /// The hosts that never return, with their numbers.
    doomed: BTreeMap<String, u32>,
    is_bad: bool,
    reaper: &'a Reaper<'a>,
    patch_time: Duration,
    patched: Mutex<BTreeSet<String>>,
    most_hosts_down: Mutex<usize>,
    last_news: Mutex<(String, Instant)>,
}

impl Patcher for Runner<'_> {
    async fn patch(&self, host: &str, _: Instant) -> Result<(), String> {
        if !self.patched.lock().insert(host.into()) {
            return Err("it was handed out twice".into());
        }
        if let Some(number) = self.doomed.get(host) {
            self.reaper.kill(*number, false).await.map_err(|it| it.to_string())?;
            return std::future::pending().await;
        }
        sleep(self.patch_time).await;
        if self.is_bad { Err("the patch is bad".into()) } else { Ok(()) }
    }

    fn look(&self, rollout: &Rollout) -> ControlFlow<()> {
        let (most, news) = (&mut *self.most_hosts_down.lock(), &mut *self.last_news.lock());
        let is_down = |host: &&RolloutHost| host.cordoned && !host.replaced;
        *most = rollout.hosts.iter().filter(is_down).count().max(*most);
        if news.0 != rollout.version {
            *news = (rollout.version.clone(), Instant::now());
        }
        let goes_on = matches!(rollout.state, RolloutState::Running | RolloutState::Blocked);
        match goes_on && news.1.elapsed() < PATIENCE + self.patch_time {
            true => ControlFlow::Continue(()),
            false => ControlFlow::Break(()),
        }
    }
}

/// Calls `stop_watch` as soon as the rollout has ended.
pub async fn roll(
    reaper: &Reaper<'_>,
    args: &SwarmArgs,
    order: NewRollout,
    patch_time: Duration,
    report: &mut Report,
    stop_watch: impl FnOnce(&mut Report),
) -> Result<()> {
    let mut hosts = args.drained();
    hosts.shuffle(&mut rand::rng());
    let (victims, rest) = hosts.split_at(args.deaths as usize);
    let doomed =
        rest[..args.never_return as usize].iter().map(|it| (host_name(*it), *it)).collect();
    let (api, is_bad, (patched, most_hosts_down)) =
        (reaper.api, args.bad_patch, Default::default());
    let last_news = (String::new(), Instant::now()).into();
    let runner = Runner { doomed, is_bad, reaper, patch_time, patched, most_hosts_down, last_news };
    let id = api.start_rollout(order).await?.id;
    let run = async {
        let ran = api.run_rollout(&id, &runner, PATIENCE, std::future::pending()).await;
        stop_watch(report);
        ran
    };
    let deadly = Duration::from_secs_f64(args.floor_s() * (1.0 - CALM_SHARE));
    let (ran, restarts) = tokio::join!(run, reaper.reap(victims, deadly));
    ran?;
    let Rollout { state, detail, blockers, canary, hosts, .. } = api.rollout(&id).await?;
    let (figures, most) = (&mut report.rollout, runner.most_hosts_down.into_inner());
    figures.most_hosts_down = most;
    figures.time_turns(&hosts);
    figures.restarts = restarts?;
    reaper.check_only_the_dead_are_off()?;
    ensure!(most <= args.max_hosts_down() as usize, "{most} hosts were down at once");
    let patched = runner.patched.lock().len() as u32;
    ensure!(!is_bad || Some(patched) == canary, "the bad patch was run on {patched} hosts");
    ensure!(
        state == if is_bad { RolloutState::Halted } else { RolloutState::Done },
        "the rollout is {state:?}: {detail:?} {:?}",
        blockers.first()
    );
    Ok(())
}

impl Figures {
    fn time_turns(&mut self, hosts: &[RolloutHost]) {
        let done = || hosts.iter().filter(|host| host.state == TurnState::Done);
        self.emptying_s = done().filter_map(|it| Some(it.patching_at? - it.emptying_at?)).collect();
        self.patching_s = done().filter_map(|it| Some(it.ended_at? - it.patching_at?)).collect();
        let mut times = Vec::from_iter(hosts.iter().filter_map(|host| host.patching_at));
        times.sort_by(f64::total_cmp);
        let at = |tenths: usize| times.get(times.len().checked_sub(1)? * tenths / 10);
        let length = |tenth| Some(((at(tenth + 1)? - at(tenth)?) * 10.0).round() / 10.0);
        self.tenths_s = (0..10).filter_map(length).collect();
    }
}
