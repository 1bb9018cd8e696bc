//! Nights in which some host is always down.

use super::*;

#[test]
fn a_restart_needs_each_hosts_answer_only_once() {
    play_with_hosts(7, false, 1, |scene| async move {
        let (restart, request_id) = (Restart::OnFailure, Some("create-h".into()));
        let guest =
            NewGuest { name: "h".into(), host: Some(B.into()), restart, request_id, ..the_guest() };
        let guest = scene.operator.create_as(guest).await.unwrap().guest;
        sleep(ms(3000)).await;
        scene.fault(Kind::PowerOff, "h5", ms(25_000)).await;
        scene.fault(Kind::PowerOff, B, ms(3000)).await;
        scene.fault(Kind::LedgerRestarts, CONTROLLER, ms(0)).await;
        sleep(ms(22_000)).await;
        scene.fault(Kind::PowerOff, "h6", ms(30_000)).await;
        assert_eq!(scene.fleet.truth.times_recovered(guest), 0, "h5 may have it");
        sleep(ms(25_000)).await;
        assert_eq!(scene.fleet.truth.times_recovered(guest), 1);
    });
}

impl Scene {
    async fn recover_h_afresh(&self) -> Result<Guest> {
        let order = Recover { afresh: true, ..Recover::default() };
        self.operator.ask("boot", |api| async move { api.recover_guest("h", order).await }).await
    }

    /// Its guest `h` is lost.
    async fn reboot_b(&self, with_the_ledger: bool) {
        let (host, request_id) = (Some(B.into()), Some("create-h".into()));
        let guest = NewGuest { name: "h".into(), host, request_id, ..the_guest() };
        // It comes back under another id, which no client follows.
        self.operator
            .ask("create", |api| async move { api.create_guest(guest).await })
            .await
            .unwrap();
        sleep(ms(5000)).await;
        self.fault(Kind::PowerOff, B, ms(3000)).await;
        if with_the_ledger {
            self.fault(Kind::LedgerRestarts, CONTROLLER, ms(0)).await;
        }
        sleep(ms(20_000)).await;
    }
}

#[test]
fn a_recovery_does_not_wait_for_a_host_that_never_had_the_guest() {
    play_with_hosts(7, false, 1, |scene| async move {
        scene.reboot_b(false).await;
        scene.fault(Kind::PowerOff, "h5", ms(20_000)).await;
        scene.recover_h_afresh().await.unwrap();
    });
}

#[test]
fn a_recovery_needs_each_hosts_answer_only_once() {
    play_with_hosts(7, false, 1, |scene| async move {
        scene.reboot_b(true).await;
        let first = scene.fault(Kind::PowerOff, "h5", ms(20_000)).await;
        assert!(scene.recover_h_afresh().await.unwrap_err().detail.contains("h5"));
        scene.fault(Kind::PowerOff, "h6", ms(60_000)).await;
        first.await.unwrap();
        sleep(ms(5000)).await;
        scene.recover_h_afresh().await.unwrap();
    });
}

#[test]
fn restarts_after_a_blackout_do_not_each_ask_every_host() {
    const HOSTS: usize = 24;
    play_with_hosts(HOSTS, false, 1, |scene| async move {
        let (hosts, mut guests) =
            (Vec::from_iter((0..HOSTS).map(|it| format!("h{it}"))), Vec::new());
        for host in &hosts[2..10] {
            let (name, restart) = (format!("on-{host}"), Restart::OnFailure);
            let (host, request_id) = (Some(host.clone()), Some(name.clone()));
            let guest = NewGuest { name, host, restart, request_id, ..the_guest() };
            guests.push(scene.operator.create_as(guest).await.unwrap().guest);
        }
        sleep(ms(3000)).await;
        for host in &hosts[2..] {
            scene.fault(Kind::PowerOff, host, ms(if host == "h23" { 20_000 } else { 3000 })).await;
        }
        scene.fault(Kind::LedgerRestarts, CONTROLLER, ms(0)).await;
        let restarts = || guests.iter().map(|it| scene.fleet.truth.times_recovered(*it));
        sleep(ms(18_000)).await;
        assert!(restarts().all(|times| times == 0), "h23 may have them");
        *scene.fleet.wires.calls_for_traces.lock() = 0;
        sleep(ms(20_000)).await;
        assert!(restarts().all(|times| times == 1));
        let calls = *scene.fleet.wires.calls_for_traces.lock();
        assert!(calls < guests.len() * (HOSTS - 2), "{calls} calls");
    });
}
