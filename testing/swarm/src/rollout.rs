//! A rollout of the swarm. A patch is a wait, through which its host's daemon stays up.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use stillpoint_api::{
    Filter, GuestChange, NewRollout, RACK, Rollout, RolloutHost, RolloutState, Spread,
};
use stillpoint_http::{Client, Patcher};
use stillpoint_scenario::persist_for;
use tokio::time::{Instant, sleep};

use crate::worker::{GUESTS, HOSTS_A_RACK, guest_name};
use crate::workers::Workers;

/// For one host to change its state.
const PATIENCE: Duration = Duration::from_secs(150);

const CHANGES_AT_ONCE: usize = 128;

/// Puts every third guest in a group of three, with its likes in the two racks beside its own.
pub async fn form_groups(api: &Client, hosts: u32) -> Result<()> {
    let indexes = || (1..GUESTS.len()).step_by(3);
    let members = (0..hosts).flat_map(|host| indexes().map(move |index| (host, index)));
    let join = async |(host, index)| {
        let group = format!("g{}-{}-{index}", host / HOSTS_A_RACK / 3, host % HOSTS_A_RACK);
        let spread = Some(Some(Spread { group, by: RACK.into() }));
        let (name, change) =
            (guest_name(host, index), GuestChange { spread, ..Default::default() });
        persist_for(PATIENCE, || api.change_guest(&name, change.clone())).await.map(drop)
    };
    Ok(stream::iter(members).map(join).buffer_unordered(CHANGES_AT_ONCE).try_collect().await?)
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
    workers: &'a tokio::sync::Mutex<Workers>,
    patch_time: Duration,
    patched: Mutex<BTreeSet<String>>,
    most_hosts_down: Mutex<usize>,
    last_news: Mutex<(String, Instant)>,
}

impl Patcher for Runner<'_> {
    async fn patch(&self, host: &str) -> Result<(), String> {
        if !self.patched.lock().insert(host.into()) {
            return Err("it was handed out twice".into());
        }
        if let Some(number) = self.doomed.get(host) {
            self.workers.lock().await.power_off(*number).await.map_err(|it| it.to_string())?;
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

/// Returns the most hosts that were down at once.
pub async fn roll(
    api: &Client,
    order: NewRollout,
    patch_time: Duration,
    doomed: BTreeMap<String, u32>,
    is_bad: bool,
    workers: &tokio::sync::Mutex<Workers>,
) -> Result<usize> {
    let (patched, most_hosts_down) = Default::default();
    let last_news = (String::new(), Instant::now()).into();
    let runner =
        Runner { doomed, is_bad, workers, patch_time, patched, most_hosts_down, last_news };
    let id = api.start_rollout(order).await?.id;
    api.run_rollout(&id, &runner, PATIENCE, std::future::pending()).await?;
    let Rollout { state, detail, blockers, canary, .. } = api.rollout(&id).await?;
    let patched = runner.patched.lock().len() as u32;
    ensure!(!is_bad || Some(patched) == canary, "the bad patch was run on {patched} hosts");
    ensure!(
        state == if is_bad { RolloutState::Halted } else { RolloutState::Done },
        "the rollout is {state:?}: {detail:?} {:?}",
        blockers.first()
    );
    Ok(runner.most_hosts_down.into_inner())
}
