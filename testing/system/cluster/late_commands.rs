//! What a command may still do after it has been answered with an error.

use std::time::Duration;

use anyhow::{bail, ensure};
use stillpoint_http::access::Scope;
use stillpoint_lab::LedgerKind;

use crate::harness::*;

/// Longer than TCP waits to send again what a partition of a few seconds has dropped.
const RETRANSMISSION: Duration = Duration::from_secs(4);

#[tokio::test]
async fn commands_that_a_partition_held_back_do_not_act_when_it_heals() {
    let lab = Lab::networked().await;
    lab.create(small("held")).await;
    let asleep = lab.create_in(GuestState::Suspended, "sleeper").await.suspended_at.unwrap();
    let hold = lab.pause("held").await.epoch;
    let cut = lab.cut(&[CONTROLLER], &[A]).await.unwrap();
    let (renewal, wake) = tokio::join!(
        lab.api.renew("held", Renew::new(hold, unit("1ms"))),
        lab.api.wake("sleeper", Wake::at(asleep)),
    );
    assert!(renewal.unwrap_err().outcome_unknown() && wake.unwrap_err().outcome_unknown());
    lab.host_client(A).unwrap().renew("held", Renew::new(hold, unit("1h"))).await.unwrap();
    lab.recover(cut).await;
    sleep(RETRANSMISSION).await;
    lab.assert_at("held", A, GuestState::Paused).await;
    lab.assert_at("sleeper", A, GuestState::Suspended).await;
}

/// By a caller that withdraws nothing: its client's tasks end with the call.
async fn pause_plainly(lab: &Lab, through: &str) -> Result<Paused> {
    let api = vec![lab.node(through).unwrap().api];
    let config = ClientConfig { api, ..lab.client_config().clone() };
    let call = move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(Client::new(&config)?.pause("g", forever()))
    };
    tokio::task::spawn_blocking(call).await.unwrap()
}

#[tokio::test]
async fn a_host_whose_answers_are_lost_is_sent_no_pause() {
    let lab = Lab::networked().await;
    let before = lab.create(small("g")).await.epoch;
    let _cut = lab.cut(&[A], &[CONTROLLER]).await.unwrap();
    pause_plainly(&lab, CONTROLLER).await.unwrap_err();
    assert_eq!(lab.host_client(A).unwrap().guest("g").await.unwrap().epoch, before);
}

/// The guest is frozen with a pause before it, and takes the hold once its host is cut off. On a
/// busy machine the pause may miss that moment, and another is sent.
async fn lose_a_pauses_answer(lab: &Lab) -> Fault {
    let (guest, host) = (lab.process_of("g").await, lab.host_client(A).unwrap());
    eventually("a pause is refused with its hold taken", async || {
        lab.api.guest("g").await?;
        Process::freeze_all(&[guest])?;
        let strike = async {
            sleep(Duration::from_millis(400)).await;
            let cut = lab.inject(FaultKind::Partition, A).await;
            guest.thaw();
            cut
        };
        let (outcome, cut) = tokio::join!(pause_plainly(lab, CONTROLLER), strike);
        let is_answered = outcome.unwrap_err().detail.contains("cannot reach host");
        if is_answered && !host.guest("g").await?.holds.is_empty() {
            return cut;
        }
        lab.recover(cut?).await;
        bail!("the pause missed its moment")
    })
    .await
}

#[tokio::test]
async fn a_withdrawal_outlives_a_restart_of_its_controller() {
    let lab = Lab::networked().await;
    lab.create(small("g")).await;
    let cut = lose_a_pauses_answer(&lab).await;
    let death = lab.fault(FaultKind::Kill, CONTROLLER).await;
    lab.undo(cut).await.unwrap();
    lab.recover(death).await;
    lab.assert_runs("g").await;
}

#[tokio::test]
async fn another_controller_withdraws_what_a_dead_one_owed_and_nothing_else() {
    let lab = Lab::with(|config| {
        (config.ledger, config.controllers) = (LedgerKind::Etcd, 2);
        config.network = Some(Network::default());
    })
    .await;
    lab.create(small("g")).await;
    let cut = lose_a_pauses_answer(&lab).await;
    let told = lab.host_client(A).unwrap().pause("g", forever()).await.unwrap().epoch;
    let _death = lab.fault(FaultKind::PowerOff, CONTROLLER).await;
    lab.undo(cut).await.unwrap();
    eventually("only the hold that its caller knows is left", async || {
        let holds = lab.api.guest("g").await?.holds;
        ensure!(holds.iter().map(|hold| hold.epoch).eq([told]), "{holds:?}");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn no_stamp_matches_on_a_later_guest_of_the_same_name_even_if_the_ledger_forgets() {
    let lab = Lab::start().await;
    let mut stamps = Vec::new();
    for forgets in [false, true, false] {
        let asleep = lab.create_in(GuestState::Suspended, "g").await.suspended_at.unwrap();
        let hold = lab.pause("g").await.epoch;
        for &stamp in &stamps {
            refused(lab.api.wake("g", Wake::at(stamp)).await, Code::StaleEpoch);
            refused(lab.api.resume("g", Resume::at(stamp)).await, Code::StaleEpoch);
            refused(lab.api.renew("g", Renew::new(stamp, unit("1ms"))).await, Code::StaleEpoch);
        }
        stamps.extend([asleep, hold]);
        lab.move_to("g", B).await;
        lab.resume("g", hold).await;
        lab.wake("g", asleep).await;
        lab.assert_runs("g").await;
        lab.api.delete_guest("g").await.unwrap();
        if forgets {
            lab.bounce(FaultKind::Wipe, CONTROLLER).await;
        }
    }
    assert_eq!(stamps[..2], [1, 2], "a new name has small epochs");
}

#[tokio::test]
async fn a_jobs_resume_by_request_id_fails_if_an_administrator_has_ended_its_hold() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let job = lab.bearing(&lab.issue("backup", Scope::Holds).await, CONTROLLER);
    let paused = job.pause("g", forever()).await.unwrap();
    lab.resume("g", paused.epoch).await;
    lab.move_to("g", B).await;
    let by_id = Resume { pause_request_id: Some(paused.request_id), ..Resume::default() };
    refused(job.resume("g", by_id).await, Code::StaleEpoch);
}
