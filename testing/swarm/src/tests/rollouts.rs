//! Rollouts that go on past failed hosts, and halt on a bad patch.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use stillpoint_lab::host_name;

use super::rig::*;

/// A runner whose patches last two seconds.
#[derive(Default)]
struct Runner {
    id: String,
    patched: usize,
    /// By the number of hosts that were done, the most that were down.
    most_down: BTreeMap<usize, usize>,
}

impl Runner {
    async fn start(rig: &Rig, terms: NewRollout) -> Self {
        let hosts = (0..rig.hosts.len() as u32).map(host_name).collect();
        let rollout = rig.api().start_rollout(NewRollout { hosts, ..terms }, "ops").await.unwrap();
        Self { id: rollout.id, ..Self::default() }
    }

    /// Until the rollout has not been running for five seconds. `is_ok` gets the number of the patch.
    async fn run(&mut self, rig: &Rig, is_ok: impl Fn(usize) -> bool) -> Rollout {
        let (api, id, deadline) = (rig.api(), &self.id, Instant::now() + SECOND * 600);
        let (mut patches, mut ran) = (Vec::new(), Instant::now());
        loop {
            let rollout = api.rollout(id, Seen::default()).await.unwrap();
            let most = self.most_down.entry(rollout.hosts_in(TurnState::Done).count()).or_default();
            *most =
                rollout.hosts.iter().filter(|it| it.cordoned && !it.replaced).count().max(*most);
            if rollout.state == RolloutState::Running {
                ran = Instant::now();
            } else if ran.elapsed() > SECOND * 5 {
                return rollout;
            }
            assert!(Instant::now() < deadline, "{rollout:?}");
            for RolloutHost { name, .. } in rollout.hosts_in(TurnState::Ready) {
                if api.begin_patch(id, name, name).await.is_ok() {
                    patches.push((Instant::now() + SECOND * 2, name.clone(), is_ok(self.patched)));
                    self.patched += 1;
                }
            }
            for (_, name, ok) in patches.extract_if(.., |it| it.0 <= Instant::now()) {
                let said = Finish::new(if ok { Ok(()) } else { Err("it is broken".into()) });
                api.finish_patch(id, &name, said).await.unwrap();
            }
            sleep(SECOND / 10).await;
        }
    }
}

fn down(hosts: u32) -> NewRollout {
    NewRollout { max_hosts_down: Some(hosts), max_failures: Some(100), ..NewRollout::default() }
}

fn counts(rollout: &Rollout) -> (RolloutState, [usize; 2]) {
    (rollout.state, [TurnState::Done, TurnState::Failed].map(|it| rollout.hosts_in(it).count()))
}

#[tokio::test(start_paused = true)]
async fn failed_hosts_give_up_their_turns_only_if_they_are_to_be_replaced() {
    for (replace_failed, outcome) in
        [(false, (RolloutState::Halted, [0, 2])), (true, (RolloutState::Done, [7, 5]))]
    {
        let rig = Rig::start(3, Limits::default(), &roomy(6, 2)).await;
        let mut runner = Runner::start(&rig, NewRollout { replace_failed, ..down(2) }).await;
        let rollout = runner.run(&rig, |number| number >= 5).await;
        assert_eq!(counts(&rollout), outcome);
        assert!(
            rollout
                .hosts_in(TurnState::Failed)
                .all(|it| it.cordoned && it.replaced == replace_failed)
        );
        assert_eq!(runner.most_down.values().max(), Some(&2));
    }
}

#[tokio::test(start_paused = true)]
async fn failed_hosts_are_replaced_only_while_there_is_room_and_budget() {
    for (max_failures, outcome) in
        [(100, (RolloutState::Blocked, [0, 3])), (1, (RolloutState::Halted, [0, 2]))]
    {
        let rig = Rig::start(1, Limits::default(), &vec![(4, vec![1, 1]); 6]).await;
        let terms =
            NewRollout { replace_failed: true, max_failures: Some(max_failures), ..down(1) };
        assert_eq!(counts(&Runner::start(&rig, terms).await.run(&rig, |_| false).await), outcome);
    }
}

#[tokio::test(start_paused = true)]
async fn canaries_double_as_hosts_return() {
    let rig = Rig::start(3, Limits::default(), &roomy(20, 1)).await;
    let terms = NewRollout { canary: Some(2), ..down(10) };
    let dry =
        NewRollout { hosts: (0..20).map(host_name).collect(), dry_run: true, ..terms.clone() };
    assert_eq!(rig.api().start_rollout(dry, "ops").await.unwrap().waves[0].len(), 2);
    let mut runner = Runner::start(&rig, terms).await;
    assert_eq!(counts(&runner.run(&rig, |_| true).await), (RolloutState::Done, [40, 0]));
    let most =
        [0..2, 2..6, 6..14, 14..40].map(|done| runner.most_down.range(done).map(|it| *it.1).max());
    assert_eq!(most, [2, 4, 8, 10].map(Some));
}

#[tokio::test(start_paused = true)]
async fn a_bad_patch_is_run_only_on_the_canaries_and_on_as_many_after_each_resume() {
    for replace_failed in [false, true] {
        let rig = Rig::start(3, Limits::default(), &roomy(10, 2)).await;
        let terms = NewRollout { canary: Some(3), replace_failed, ..down(10) };
        let mut runner = Runner::start(&rig, terms).await;
        for failed in [3, 6] {
            let rollout = runner.run(&rig, |_| false).await;
            assert_eq!(
                (counts(&rollout), runner.patched),
                ((RolloutState::Halted, [0, failed]), failed)
            );
            let resume = RolloutOrder::Resume(ResumeRollout::default());
            rig.api().steer_rollout(&runner.id, resume, &failed.to_string()).await.unwrap();
        }
        let rollout = runner.run(&rig, |number| number >= 8).await;
        assert_eq!(counts(&rollout), (RolloutState::Done, [12, 8]));
    }
}

#[tokio::test(start_paused = true)]
async fn partial_answers_from_any_controller_add_up_to_the_whole() {
    let rig = Rig::start(3, Limits::default(), &roomy(30, 1)).await;
    let mut runner = Runner::start(&rig, NewRollout { replace_failed: true, ..down(3) }).await;
    let id = runner.id.clone();
    let follow = async {
        let (mut hosts, mut changed_since) = (BTreeMap::new(), None);
        for (round, (api, _)) in rig.controllers.iter().cycle().take(7).enumerate() {
            let seen = Seen { seen: None, changed_since };
            let answers =
                tokio::try_join!(api.rollout(&id, seen), api.rollout(&id, Seen::default()));
            let (part, whole) = answers.unwrap();
            assert_eq!((part.partial, part.hosts.len() < 20), (round > 0, round > 0));
            hosts.extend(part.hosts.into_iter().map(|host| (host.name.clone(), host)));
            assert!(whole.hosts.iter().all(|host| hosts[&host.name] == *host));
            changed_since = part.cursor;
            sleep(SECOND * 6).await;
        }
    };
    tokio::join!(runner.run(&rig, |number| number != 4), follow);
}

#[tokio::test(start_paused = true)]
async fn a_patch_is_late_only_once_the_ledger_has_taken_writes_for_a_while() {
    for (rest, state) in [(2, TurnState::Patching), (15, TurnState::Failed)] {
        let rig = Rig::start(1, Limits::default(), &[(4, vec![])]).await;
        let terms = NewRollout { patch_timeout: Some(Span(SECOND * 20)), ..down(1) };
        let id = Runner::start(&rig, terms).await.id;
        sleep(SECOND * 5).await;
        rig.api().begin_patch(&id, "host-0", "patch").await.unwrap();
        rig.writes.is_disk_full.store(true, Relaxed);
        for _ in 0..15 {
            rig.api().finish_patch(&id, "host-0", Finish::new(Ok(()))).await.unwrap_err();
            sleep(SECOND * 2).await;
        }
        rig.writes.is_disk_full.store(false, Relaxed);
        sleep(SECOND * rest).await;
        assert_eq!(rig.api().rollout(&id, Seen::default()).await.unwrap().hosts[0].state, state);
    }
}
