//! A rollout of the swarm. A patch is a wait, through which its host's daemon stays up.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use stillpoint_api::{NewRollout, Rollout, RolloutState};
use stillpoint_http::{Client, Patcher};
use tokio::time::{Instant, sleep};

/// For one host to change its state.
const PATIENCE: Duration = Duration::from_secs(150);

struct Runner {
    patch_time: Duration,
    patched: Mutex<BTreeSet<String>>,
    most_hosts_down: Mutex<usize>,
    last_news: Mutex<(String, Instant)>,
}

impl Patcher for Runner {
    async fn patch(&self, host: &str) -> Result<(), String> {
        if !self.patched.lock().insert(host.into()) {
            return Err("it was handed out twice".into());
        }
        sleep(self.patch_time).await;
        Ok(())
    }

    fn look(&self, rollout: &Rollout) -> ControlFlow<()> {
        let (most, news) = (&mut *self.most_hosts_down.lock(), &mut *self.last_news.lock());
        *most = rollout.hosts.iter().filter(|host| host.cordoned).count().max(*most);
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
pub async fn roll(api: &Client, order: NewRollout, patch_time: Duration) -> Result<usize> {
    let (patched, most_hosts_down) = Default::default();
    let last_news = (String::new(), Instant::now()).into();
    let runner = Runner { patch_time, patched, most_hosts_down, last_news };
    let id = api.start_rollout(order).await?.id;
    api.run_rollout(&id, &runner, PATIENCE, std::future::pending()).await?;
    let Rollout { state, detail, blockers, .. } = api.rollout(&id).await?;
    ensure!(
        state == RolloutState::Done,
        "the rollout is {state:?}: {detail:?} {:?}",
        blockers.first()
    );
    Ok(runner.most_hosts_down.into_inner())
}
