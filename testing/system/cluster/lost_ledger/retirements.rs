//! A retirement stands, and proves no death.

use super::*;

impl Lab {
    async fn retire_in_time(&self, host: &str) {
        eventually("the host is retired", async || Ok(self.api.retire(host).await?)).await;
    }

    pub async fn cli_in_time(&self, line: &str) {
        eventually("the command succeeds", async || {
            let ran = self.cli(line).await;
            ensure!(ran.code == 0, "{ran:?}");
            Ok(())
        })
        .await;
    }
}

#[tokio::test]
async fn a_retirement_outlives_the_ledger_while_the_hosts_that_carry_it_are_down() {
    let lab = Lab::with(|config| config.hosts = 2).await;
    let retired = lab.fault(FaultKind::Kill, B).await;
    lab.retire_in_time(B).await;
    let refusals = || {
        let log = std::fs::read_to_string(lab.log_of(B)).unwrap();
        (log.matches("a controller answers").count(), log.contains("has been retired"))
    };
    let (answers, _) = refusals();
    lab.fault(FaultKind::Kill, A).await;
    lab.restart_controller(FaultKind::Wipe).await;
    lab.undo(retired).await.unwrap();
    eventually("its heartbeat is answered", async || {
        ensure!(refusals() != (answers, false));
        Ok(())
    })
    .await;
    assert_eq!(refusals(), (answers, true), "the retired host is taken back");
}

#[tokio::test]
async fn a_guest_that_a_retired_host_may_have_started_waits_for_word_that_the_machine_is_off() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    crate::recovery::lose_in_a_move(&lab).await;
    let ask = format!("--powered-off {B}");
    for loses_ledger in [false, true] {
        if loses_ledger {
            lab.restart_controller(FaultKind::Wipe).await;
            lab.assert_lost("g").await;
        }
        lab.cli("guest recover g").await.assert_fails(3, &ask);
        lab.cli(&format!("guest recover g --excuse {B}")).await.assert_fails(3, &ask);
    }
    assert!(lab.guest_processes(None).is_empty());
    lab.cli_in_time(&format!("guest recover g {ask}")).await;
    lab.assert_runs("g").await;
}

#[tokio::test]
async fn a_retired_machine_that_is_heard_again_stops_the_guests_that_were_recovered() {
    let lab = Lab::start().await;
    for name in ["recovered", "spared"] {
        lab.create(on(A, name)).await;
    }
    let hidden = lab.fault(FaultKind::Kill, A).await;
    lab.retire_alive(A).await;
    lab.cli(&format!("host recover {A}")).await.assert_fails(1, &format!("--powered-off {A}"));
    lab.cli_in_time(&format!("guest recover recovered --afresh --powered-off {A} --excuse {A}"))
        .await;

    // The operator was wrong.
    lab.undo(hidden).await.unwrap();
    let retired = lab.host_client(A).unwrap();
    eventually("the old copy has stopped", async || {
        ensure!(retired.guest("recovered").await?.state == GuestState::Paused);
        Ok(())
    })
    .await;
    assert_eq!(retired.guest("spared").await.unwrap().state, GuestState::Running);
    let again = lab.cli(&format!("guest recover spared --afresh --powered-off {A}")).await;
    again.assert_fails(3, &format!("is alive on {A}"));
    lab.assert_runs("recovered").await;
}

#[tokio::test]
async fn a_repeated_excuse_excuses_nobody_on_a_later_ledger() {
    let lab = Lab::start().await;
    lab.until_noted(A, C).await;
    lab.fault(FaultKind::Kill, C).await;
    for is_repeat in [false, true] {
        lab.restart_controller(FaultKind::Wipe).await;
        lab.cli(&format!("host excuse {C} --request-id once")).await.done();
        assert_eq!(lab.host(C).await.awaited, is_repeat);
    }
}

#[tokio::test]
async fn a_host_that_was_retired_unheard_is_suspected_only_of_older_guests() {
    let lab = Lab::start().await;
    lab.create(on(A, "older")).await;
    lab.fault(FaultKind::PowerOff, C).await;
    lab.restart_controller(FaultKind::Kill).await;
    lab.retire_in_time(C).await;
    lab.create(on(A, "newer")).await;
    lab.move_to("newer", B).await;
    lab.restart_controller(FaultKind::Kill).await;
    for (host, guest) in [(A, "older"), (B, "newer")] {
        lab.fault(FaultKind::KillGuest, host).await;
        lab.assert_lost(guest).await;
    }
    lab.cli("guest recover newer --afresh").await.done();
    lab.cli("guest recover older --afresh").await.assert_fails(3, &format!("--powered-off {C}"));
}

#[tokio::test]
async fn a_host_that_was_drained_before_its_retirement_is_suspected_of_no_guest() {
    let lab = Lab::start().await;
    lab.create(on(A, "g")).await;
    lab.cli(&format!("drain {C}")).await.done();
    lab.fault(FaultKind::PowerOff, C).await;
    lab.restart_controller(FaultKind::Kill).await;
    lab.retire_in_time(C).await;
    lab.fault(FaultKind::KillGuest, A).await;
    lab.assert_lost("g").await;
    lab.cli("guest recover g --afresh").await.done();
}

#[tokio::test]
async fn a_dead_hosts_recovery_includes_the_copy_that_another_has_saved_after_a_lost_ledger() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    crate::recovery::lose_in_a_move(&lab).await;
    lab.restart_controller(FaultKind::Wipe).await;
    lab.assert_lost("g").await;
    let ran = lab.cli(&format!("host recover {B} --powered-off {B}")).await;
    assert!(!ran.done().contains("no lost guest"), "{ran:?}");
    lab.assert_runs("g").await;
}

#[tokio::test]
async fn a_retired_machine_stops_a_guest_of_which_the_ledger_has_only_the_grave() {
    let lab = Lab::start().await;
    lab.create(on(A, "g")).await;
    let hidden = lab.fault(FaultKind::Kill, A).await;
    lab.retire_alive(A).await;
    lab.api.delete_guest("g").await.unwrap();
    lab.restart_controller(FaultKind::Wipe).await;
    lab.undo(hidden).await.unwrap();
    let retired = lab.host_client(A).unwrap();
    eventually("the deleted guest has stopped", async || {
        ensure!(retired.guest("g").await?.state == GuestState::Paused);
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn recovering_a_host_that_died_with_the_ledger_fails_and_says_so() {
    let lab = Lab::start().await;
    lab.create(on(A, "g")).await;
    lab.until_noted(B, &format!("host/{A}")).await;
    lab.fault(FaultKind::PowerOff, A).await;
    lab.restart_controller(FaultKind::Wipe).await;
    lab.retire_in_time(A).await;
    let ran = lab.cli(&format!("host recover {A} --powered-off {A}")).await;
    ran.assert_fails(1, "had is unknown");
    ran.assert_fails(1, "g may have been deleted");
    assert!(lab.guest_processes(None).is_empty());
}

#[tokio::test]
async fn recovering_a_host_that_died_with_the_ledger_fails_before_its_retirement_too() {
    let lab = Lab::start().await;
    lab.create(on(A, "g")).await;
    lab.until_noted(B, &format!("host/{A}")).await;
    lab.fault(FaultKind::PowerOff, A).await;
    lab.restart_controller(FaultKind::Wipe).await;
    eventually("the host is excused", async || Ok(lab.api.excuse(A, None).await?)).await;
    for flag in [String::new(), format!(" --powered-off {A}")] {
        lab.cli(&format!("host recover {A}{flag}"))
            .await
            .assert_fails(3, "if it is dead, retire it");
    }
}

#[tokio::test]
async fn recovering_a_host_includes_guests_that_are_newer_than_the_ledgers_disk() {
    for is_old in [true, false] {
        let lab = Lab::start().await;
        lab.create(on(A, "known")).await;
        lab.create(on(B, "deleted")).await;
        let disk = lab.copy_disk(CONTROLLER).await.unwrap();
        lab.create(on(A, "g")).await;
        lab.fault(FaultKind::PowerOff, A).await;
        match is_old {
            true => lab.undo(lab.roll_back(&disk).await.unwrap()).await.unwrap(),
            false => lab.restart_controller(FaultKind::Kill).await,
        }
        // A host's answer shows that it is up, and has been asked what it carries.
        for host in [B, C] {
            eventually("the host has answered", async || {
                let hosts = lab.api.hosts(Filter::default()).await?.items;
                ensure!(hosts.iter().any(|it| it.name == host && !it.awaited));
                Ok(())
            })
            .await;
        }
        lab.api.delete_guest("deleted").await.unwrap();
        lab.retire_in_time(A).await;
        lab.assert_lost("known").await;
        let flag = if is_old { " --include-maybe-deleted" } else { "" };
        lab.cli(&format!("host recover {A} --powered-off {A}{flag}")).await.done();
        lab.assert_runs("g").await;
        lab.assert_runs("known").await;
    }
}
