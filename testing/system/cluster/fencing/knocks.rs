//! Living machines whose daemons are dead, and operators who call them off.

use super::*;

#[tokio::test]
async fn a_host_on_loopback_whose_guests_live_is_not_taken_for_off() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    lab.fault(FaultKind::Kill, A).await;
    until_host(&lab, A, |host| host.state == HostState::Silent).await;
    let word = FenceHost { powered_off: true, ..FenceHost::default() };
    let refusal = eventually("the word is judged", async || {
        let refusal = lab.api.fence(A, word.clone()).await.expect_err("the word was taken");
        ensure!(!refusal.retryable, refusal);
        Ok(refusal)
    });
    assert_eq!(refusal.await.code, Code::Invalid);
}

#[tokio::test]
async fn a_host_is_retired_and_recovered_only_once_its_guests_have_ended() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    lab.fault(FaultKind::Kill, A).await;
    until_host(&lab, A, |host| host.state == HostState::Silent).await;
    let sign = "g still has a process on host-0";
    lab.cli("host retire host-0").await.assert_fails(2, sign);
    lab.cli_in_time("host retire host-0 --has-been-off").await;
    let recover = "guest recover g --afresh --powered-off host-0";
    lab.cli(recover).await.assert_fails(2, sign);
    lab.fault(FaultKind::PowerOff, A).await;
    lab.cli_in_time(recover).await;
    assert_eq!(lab.guest_processes(None).len(), 1);
}
