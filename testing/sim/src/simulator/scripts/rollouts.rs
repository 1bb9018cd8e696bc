//! A rollout with racing runners, in a storm of the usual faults.

use std::collections::BTreeSet;

use parking_lot::Mutex;

use super::*;
use crate::simulator::clients::RETRY_AFTER;
use crate::simulator::operator::OWNER;
use crate::simulator::{populate, run};

const NIGHTS: u64 = 200;
const LONGEST_NIGHT: Duration = Duration::from_secs(600);

struct Night {
    operator: Arc<Operator>,
    id: String,
    max_down: usize,
    handed_out: Mutex<BTreeSet<String>>,
    patching: Mutex<BTreeSet<String>>,
}

async fn insist<T, F: Future<Output = Result<T>>>(call: impl Fn() -> F) -> Result<T> {
    loop {
        match call().await {
            Err(problem) if problem.retryable => sleep(RETRY_AFTER).await,
            outcome => return outcome,
        }
    }
}

impl Night {
    async fn read(&self) -> Result<Rollout> {
        let id = self.id.clone();
        self.operator
            .ask("rollout", |api| async move { api.rollout(&id, Seen::default()).await })
            .await
    }

    async fn finish(&self, host: &str, force: bool) -> Result<RolloutHost> {
        let (id, host) = (self.id.clone(), host.to_owned());
        let said = Finish { force, ..Finish::new(Ok(())) };
        self.operator
            .ask("finish", |api| async move { api.finish_patch(&id, &host, said).await })
            .await
    }

    async fn run(self: Arc<Self>) {
        let dice = &self.operator.fleet.stage.dice;
        loop {
            sleep(dice.millis(200)).await;
            let Ok(rollout) = self.read().await else { continue };
            if let Some(host) = rollout.hosts_in(TurnState::Ready).next() {
                self.take_turn(&host.name).await;
            }
        }
    }

    async fn take_turn(&self, host: &str) {
        let (fleet, request) = (&self.operator.fleet, self.operator.name("begin"));
        let stage = &fleet.stage;
        let begun = insist(|| {
            let (id, host, request) = (self.id.clone(), host.to_owned(), request.clone());
            self.operator
                .ask("begin", |api| async move { api.begin_patch(&id, &host, &request).await })
        });
        if begun.await.is_err() {
            return;
        }
        if !self.handed_out.lock().insert(host.into()) {
            stage.fail(format_args!("{host} was handed out twice"));
        }
        self.patching.lock().insert(host.into());
        let down =
            self.patching.lock().iter().filter(|it| !fleet.host(it).is_written_off()).count();
        if down > self.max_down {
            stage.fail(format_args!("{down} hosts are being patched at once"));
        }
        self.operator.rely_on(host, stage.dice.millis(1000)).await;
        self.operator.reboot(host).await;
        self.patching.lock().remove(host);
        // Otherwise the runner has died.
        if stage.dice.percent(90) {
            drop(insist(|| self.finish(host, false)).await);
        }
    }

    /// As an operator would: retires the dead, and repairs the hosts that have failed.
    async fn see_it_through(&self) {
        let (fleet, began) = (&self.operator.fleet, Instant::now());
        loop {
            sleep(ms(1000)).await;
            drop(self.operator.retire_the_dead().await);
            let rollout = self.read().await;
            match &rollout {
                Ok(rollout) if rollout.state == RolloutState::Done => return,
                Ok(rollout) => {
                    for host in rollout.hosts_in(TurnState::Failed) {
                        drop(self.finish(&host.name, true).await);
                    }
                }
                // It may have ended and been trimmed, or been lost with all who carried it.
                Err(problem) if problem.code == Code::NotFound && fleet.profile.may_forget() => {
                    return;
                }
                Err(_) => {}
            }
            if began.elapsed() > LONGEST_NIGHT {
                return fleet.stage.fail(format_args!("the rollout never ended: {rollout:?}"));
            }
        }
    }
}

async fn play_a_night(fleet: Arc<Fleet>) {
    let (stage, operator) = (&fleet.stage, Operator::new(fleet.clone()));
    assert!(populate(&operator).await);
    let (_haven, hosts) = fleet.hosts.split_last().unwrap();
    let max_down = stage.dice.range(1..=2);
    let order = NewRollout {
        hosts: hosts.iter().map(|host| host.name.clone()).collect(),
        max_hosts_down: Some(max_down as u32),
        max_failures: Some(hosts.len() as u32),
        patch_timeout: Some(Span(ms(30_000))),
        request_id: Some("night".into()),
        ..NewRollout::default()
    };
    let start = insist(|| {
        let order = order.clone();
        operator.ask("roll", |api| async move { api.start_rollout(order, OWNER).await })
    });
    let (id, (handed_out, patching)) = (start.await.unwrap().id, Default::default());
    let night = Arc::new(Night { operator: operator.clone(), id, max_down, handed_out, patching });
    stage.set_stormy(true);
    operator.clients.lock().iter().for_each(|client| operator.set_going(client));
    stage.outside.spawn(fleet.clone().rage());
    let runners = [(); 3].map(|()| stage.outside.spawn(night.clone().run()));
    sleep(fleet.profile.storm).await;
    stage.set_stormy(false);
    night.see_it_through().await;
    runners.iter().for_each(JoinHandle::abort);
    operator.see_it_end().await;
}

/// `NIGHTS` in the environment plays more of them.
#[test]
fn a_rollout_keeps_its_limits_in_a_storm() {
    let profile = |dice: &Dice| {
        let mut usual = Profile::draw(dice);
        usual.faults.retain(|kind| *kind != Kind::LedgerDeceives);
        Profile { hosts: 5, guests: 3, storm: ms(6000), ..usual }
    };
    let nights = std::env::var("NIGHTS").map_or(NIGHTS, |count| count.parse().unwrap());
    let failures = |seed| run(seed, false, profile, play_a_night).failures.join("; ");
    let failed = (0..nights).map(|seed| (seed, failures(seed))).filter(|it| !it.1.is_empty());
    let failed: Vec<_> = failed.collect();
    if let Some((first, _)) = failed.first() {
        panic!("{}\n{failed:#?}", run(*first, true, profile, play_a_night).trace.join("\n"));
    }
}
