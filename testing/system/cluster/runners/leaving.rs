//! Runners that die, give up, or cannot be heard.

use super::*;

async fn assert_patch_ends_although_its_runner_gets(signal: Signal) {
    let (lab, dir) = (Lab::start().await, scratch());
    let body =
        "(setsid sh -c 'echo $$ > orphan; exec sleep 100' &); echo $$ > step; exec sleep 100";
    let script = patch_script(dir.path(), body);
    let line = format!("rollout start {A} --patch-timeout 4s -- {}", script.display());
    let runner = lab.command(&line).kill_on_drop(true).spawn().unwrap();
    let pids = [word_in(&dir.path().join("step")).await, word_in(&dir.path().join("orphan")).await];
    kill_process(Pid::from_raw(runner.id().unwrap() as i32).unwrap(), signal).unwrap();
    eventually("the patch has been ended", async || {
        ensure!(!pids.iter().any(|pid| is_alive(pid)));
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_patch_is_ended_in_time_after_its_runner_is_killed() {
    assert_patch_ends_although_its_runner_gets(Signal::KILL).await;
}

#[tokio::test]
async fn a_patch_is_ended_in_time_while_its_runner_is_frozen() {
    assert_patch_ends_although_its_runner_gets(Signal::STOP).await;
}

#[tokio::test]
async fn a_patch_goes_on_within_its_time_after_its_runner_is_killed() {
    let (lab, dir) = (Lab::start().await, scratch());
    let body = "echo > begun; until [ -e go ]; do sleep 0.02; done; sleep 0.3; echo > finished";
    let line = format!("rollout start {A} -- {}", patch_script(dir.path(), body).display());
    let mut runner = lab.command(&line).spawn().unwrap();
    word_in(&dir.path().join("begun")).await;
    runner.kill().await.unwrap();
    std::fs::write(dir.path().join("go"), "").unwrap();
    word_in(&dir.path().join("finished")).await;
}

/// It gives up once the rollout is blocked.
struct Impatient(Unlucky);

impl Patcher for Impatient {
    async fn patch(&self, host: &str, ends: tokio::time::Instant) -> Result<(), String> {
        self.0.patch(host, ends).await
    }

    fn look(&self, rollout: &Rollout) -> ControlFlow<()> {
        match rollout.state {
            RolloutState::Blocked if self.0.has_struck.load(SeqCst) => ControlFlow::Break(()),
            _ => self.0.look(rollout),
        }
    }
}

#[tokio::test]
async fn a_runner_that_gives_up_does_not_wait_for_a_host_that_was_not_handed_out() {
    let lab = Lab::with(|config| {
        (config.ledger, config.controllers) = (stillpoint_lab::LedgerKind::Etcd, 2);
        config.network = Some(Network::default());
    })
    .await;
    let (id, alone) = (lab.roll(rolling(&[A])).await, lab.host_client(CONTROLLER).unwrap());
    let runner = Impatient(Unlucky::new(&lab));
    let outage = async {
        runner.0.struck.notified().await;
        let cuts = [lab.cut(&[CONTROLLER], &[A]).await, lab.cut(&[A], &[CONTROLLER]).await];
        // So that a try at the host is sent, and gets no answer.
        sleep(Duration::from_secs(1)).await;
        lab.undo(lab.fault(FaultKind::Kill, CONTROLLER).await).await.unwrap();
        cuts.map(Result::unwrap)
    };
    let run = alone.run_rollout(&id, &runner, PATIENCE * 10, std::future::pending());
    tokio::join!(patiently("the runner", run), outage).0.unwrap();
    assert_eq!(runner.0.patches.load(SeqCst), 0);
}

#[tokio::test]
async fn a_runner_has_time_to_report_after_an_outage_of_the_ledger() {
    let lab = Lab::with(|config| config.ledger = stillpoint_lab::LedgerKind::Etcd).await;
    let id = lab.roll(NewRollout { patch_timeout: Some(unit("5s")), ..rolling(&[A]) }).await;
    lab.take_next(&id).await;
    let mut frozen = Vec::new();
    for member in ["ledger-0", "ledger-1", "ledger-2"] {
        frozen.push(lab.fault(FaultKind::Freeze, member).await);
    }
    sleep(Duration::from_secs(6)).await;
    for fault in frozen {
        lab.undo(fault).await.unwrap();
    }
    lab.until_rollout(&id, |_| true).await;
    // A runner rests between its tries.
    sleep(Duration::from_secs(2)).await;
    let finish = async || Ok(lab.api.finish_patch(&id, A, &crate::rollouts::ok()).await?);
    eventually("its word is taken", finish).await;
    lab.next_in(&id, TurnState::Done).await;
}
