//! Living machines whose daemons are dead, and operators who call them off.

use super::*;

/// See `journal/bugs/powered-off-is-taken-of-a-machine-that-answers.md`.
#[tokio::test]
#[should_panic(expected = "the word was taken")]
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
