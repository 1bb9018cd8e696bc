//! Rollouts, while controllers, the ledger, runners and hosts fail.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::ensure;
use stillpoint_api::TurnState::*;
use stillpoint_lab::{LedgerKind, host_name};

use crate::harness::*;
use crate::rollouts::{ok, patch_script, ran_in, rolling};

#[tokio::test]
async fn a_lost_ledger_hands_out_no_host_again() {
    let lab = Lab::with(|config| config.hosts = 5).await;
    let hosts = [A, B, C, "host-3"];
    lab.settle(&hosts).await;
    let id = lab.roll(NewRollout { max_hosts_down: Some(2), ..rolling(&hosts) }).await;
    let done = lab.patch_next(&id).await;
    let (rebooting, still_up) = (lab.take_next(&id).await, lab.take_next(&id).await);
    let down = lab.fault(FaultKind::PowerOff, &rebooting).await;
    lab.undo(lab.fault(FaultKind::Wipe, CONTROLLER).await).await.unwrap();

    eventually("the ledger has caught up", async || Ok(lab.cordoned().await?)).await;
    let rollout = lab.until_rollout(&id, |_| true).await;
    let counts = [Done, Patching, Waiting].map(|state| rollout.hosts_in(state).count());
    assert_eq!(counts, [1, 2, 1], "{rollout:?}");
    refused(lab.api.begin_patch(&id, &done, "again").await, Code::TooLate);
    for host in [&rebooting, &still_up] {
        refused(lab.api.begin_patch(&id, host, "again").await, Code::AlreadyExists);
    }
    assert_eq!(lab.cordoned().await.unwrap().len(), 2);

    lab.recover(down).await;
    for host in [&rebooting, &still_up] {
        lab.api.finish_patch(&id, host, &ok()).await.unwrap();
    }
    let last = lab.patch_next(&id).await;
    assert_eq!(BTreeSet::from([done, rebooting, still_up, last]).len(), 4);
    lab.until_rollout(&id, |it| it.state == RolloutState::Done).await;
}

#[tokio::test]
async fn a_pause_outlives_a_lost_ledger() {
    let lab = Lab::start().await;
    let id = lab.roll(rolling(&[A, B])).await;
    let host = lab.take_next(&id).await;
    lab.api.pause_rollout(&id).await.unwrap();
    lab.bounce(FaultKind::Wipe, CONTROLLER).await;
    eventually("it is done", async || Ok(lab.api.finish_patch(&id, &host, &ok()).await?)).await;
    sleep(10 * A_WHILE).await;
    assert_eq!(lab.api.rollout(&id).await.unwrap().state, RolloutState::Paused);
    assert!(lab.cordoned().await.unwrap().is_empty());
}

/// Two runners race. Each command waits until the test has rebooted its host.
#[tokio::test]
async fn the_limits_hold_while_controllers_the_leader_a_runner_and_a_host_fail() {
    const MAX_DOWN: usize = 3;
    let lab = Lab::with(|config| {
        (config.hosts, config.controllers, config.ledger) = (10, 3, LedgerKind::Etcd)
    })
    .await;
    let names = Vec::from_iter((0..9).map(host_name));
    let hosts = Vec::from_iter(names.iter().map(String::as_str));
    lab.settle(&hosts).await;
    let dir = scratch();
    let body = "echo $PPID > runner-$STILLPOINT_HOST
        for _ in $(seq 3000); do [ -e back-$STILLPOINT_HOST ] && exit; sleep 0.02; done; exit 1";
    let script = patch_script(dir.path(), body);
    let new = NewRollout {
        max_hosts_down: Some(MAX_DOWN as u32),
        max_failures: Some(MAX_DOWN as u32 - 1),
        patch_timeout: Some(unit("30s")),
        ..rolling(&hosts)
    };
    let id = lab.roll(new).await;
    let line = format!("rollout run {id} -- {}", script.display());
    let runner = || lab.command(&line).spawn().unwrap();
    let (mut runners, mut dead) = (vec![runner(), runner()], String::new());

    let night = async {
        for number in 0..hosts.len() {
            let host = eventually("a host is handed out", async || {
                ran_in(dir.path()).get(number).cloned().ok_or(anyhow::anyhow!("not yet"))
            });
            let host = host.await;
            assert!(lab.guest_processes(Some(&host)).is_empty(), "{host} has a guest");
            if number == 4 {
                // Every turn's command then runs, so the test knows which hosts to account for.
                let is_full = |it: &Rollout| it.hosts_in(Done).count() == number;
                lab.until_rollout(&id, |it| is_full(it) && ran_in(dir.path()).len() == 7).await;
                let owner = |host: &String| dir.path().join(format!("runner-{host}"));
                let pid = eventually("it has said whose it is", async || {
                    Ok(std::fs::read_to_string(owner(&host))?.trim().parse::<u32>()?)
                });
                let pid = pid.await;
                let at = runners.iter().position(|it| it.id() == Some(pid)).unwrap();
                std::mem::replace(&mut runners[at], runner()).kill().await.unwrap();
            }
            let off = lab.fault(FaultKind::PowerOff, &host).await;
            let control = match number {
                0..3 => Some((FaultKind::Kill, format!("controller-{number}"))),
                3 => Some((FaultKind::Kill, lab.ledger_node().await.unwrap())),
                5 => Some((FaultKind::Freeze, CONTROLLER.into())),
                _ => None,
            };
            let fault = match control {
                Some((kind, node)) => Some(lab.fault(kind, &node).await),
                None => None,
            };
            if number == 6 {
                dead = host.clone();
            } else {
                lab.undo(off).await.unwrap();
            }
            std::fs::write(dir.path().join(format!("back-{host}")), "").unwrap();
            if let Some(fault) = fault {
                sleep(Duration::from_secs(1)).await;
                lab.undo(fault).await.unwrap();
            }
            if (4..7).contains(&number) {
                // What an operator does for the hosts of a runner that has died.
                let said = ok();
                eventually("it is heard", async || {
                    Ok(lab.api.finish_patch(&id, &host, &said).await?)
                })
                .await;
            }
        }
        lab.until_rollout(&id, |it| it.state == RolloutState::Done).await
    };
    let watch = async {
        loop {
            let cordoned = lab.cordoned().await.unwrap_or_default();
            assert!(cordoned.len() <= MAX_DOWN, "{cordoned:?}");
            sleep(Duration::from_millis(5)).await;
        }
    };
    let rollout = tokio::select! { rollout = night => rollout, () = watch => unreachable!() };

    let mut patched = ran_in(dir.path());
    patched.sort();
    assert_eq!(patched, names, "each host once");
    assert_eq!(Vec::from_iter(rollout.hosts_in(Failed).map(|host| &host.name)), [&dead]);
    assert!(rollout.hosts_in(Failed).all(|host| host.cordoned) && rollout.lost.is_empty());
    for runner in runners {
        finish(runner).await.assert_fails(1, &format!("{dead} is failed: its daemon did not come"));
    }
    for guest in hosts.iter().flat_map(|host| [format!("{host}-0"), format!("{host}-1")]) {
        eventually("the guest is whole", async || {
            ensure!(lab.api.guest(&guest).await?.state == GuestState::Running);
            Ok(())
        })
        .await;
        lab.checksum(&guest).await;
    }
}

#[tokio::test]
async fn a_rollout_names_the_guests_of_a_host_that_died_waiting() {
    let lab = Lab::start().await;
    lab.settle(&[A]).await;
    let _dead = lab.fault(FaultKind::PowerOff, A).await;
    eventually("it is silent", async || {
        ensure!(lab.host(A).await.state == HostState::Silent);
        Ok(())
    })
    .await;
    let id = lab.roll(rolling(&[A, B])).await;
    assert_eq!(lab.patch_next(&id).await, B);
    lab.cli(&format!("rollout watch {id} --wait-blocked 0s")).await.assert_fails(1, "is silent");
    lab.api.retire(A).await.unwrap();
    let rollout = lab.until_rollout(&id, |it| it.state == RolloutState::Done).await;
    assert_eq!(rollout.lost.len(), 2);
    lab.cli(&format!("rollout report {id}")).await.assert_fails(1, "guests were lost");
}

#[tokio::test]
async fn a_rollout_counts_the_hosts_that_a_cancelled_one_is_still_patching() {
    let lab = Lab::start().await;
    let first = lab.roll(rolling(&[A, B])).await;
    let rebooting = lab.take_next(&first).await;
    lab.api.cancel_rollout(&first).await.unwrap();
    let second = lab.roll(rolling(&[A, B])).await;
    let waiting = lab.until_rollout(&second, |it| !it.blockers.is_empty()).await;
    assert_eq!(lab.cordoned().await.unwrap(), [&*rebooting]);
    assert_eq!(waiting.state, RolloutState::Running);
    lab.api.finish_patch(&first, &rebooting, &ok()).await.unwrap();
    lab.patch_next(&second).await;
    lab.patch_next(&second).await;
}
