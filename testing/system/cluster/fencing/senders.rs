//! A host that only sends, and leaves no half-open connection.

use super::*;

#[tokio::test]
async fn a_sender_that_gets_syn_cookies_keeps_its_power() {
    let fenced = |config: &mut LabConfig| {
        (config.fence, config.network) = (Some(Fencing::PowerOff), Some(Network::default()))
    };
    let lab = Lab::with(fenced).await;
    with_switches(&lab, async {
        lab.create(small("g")).await;
        let controller = lab.node(CONTROLLER).unwrap().pid.unwrap().to_string();
        let mut inside = tokio::process::Command::new("nsenter");
        inside.args(["-U", "-n", "--preserve-credentials", "-t", &controller]);
        inside.args(["sh", "-c", "echo 2 > /proc/sys/net/ipv4/tcp_syncookies"]);
        assert!(inside.status().await.unwrap().success());
        lab.fault(FaultKind::Deafen, A).await;
        assert_spared(&lab, "SYN cookies").await;
    })
    .await
}
