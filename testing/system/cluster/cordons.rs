//! Cordons: whose they are, what ends them, and what "safe to reboot" rests on.

use anyhow::ensure;
use stillpoint_http::access::Scope;

use crate::harness::*;

impl Lab {
    async fn administrator(&self, name: &str) -> Client {
        let new = NewToken::new(name, Scope::Admin);
        let token = self.api.create_token(new).await.unwrap().token;
        Client::new(&ClientConfig { token, ..self.client_config().clone() }).unwrap()
    }

    async fn assert_takes_no_guest(&self, host: &str) {
        let guest = NewGuest { host: Some(host.into()), ..small("stray") };
        refused(self.api.create_guest(guest).await, Code::NoCapacity);
        assert_eq!(self.guest_processes(Some(host)), []);
    }

    async fn owners(&self, host: &str) -> Vec<String> {
        self.host(host).await.cordons.into_iter().filter_map(|cordon| cordon.owner).collect()
    }
}

fn of_drain(id: &str) -> Uncordon {
    Uncordon { drain: Some(id.into()), ..Uncordon::default() }
}

fn by_id(id: &str) -> Uncordon {
    Uncordon { id: Some(id.into()), ..Uncordon::default() }
}

#[tokio::test]
async fn one_jobs_uncordon_sends_no_guest_to_a_host_that_another_is_about_to_power_off() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let firmware = lab.administrator("firmware").await;
    let order =
        NewDrain { hosts: vec![A.into()], reason: Some("BIOS".into()), ..NewDrain::default() };
    let (theirs, ours) = (firmware.start_drain(order).await.unwrap().id, lab.drain(&[A]).await);
    for id in [&theirs, &ours] {
        assert!(lab.wait_for_drain(id, DrainState::Done).await.hosts[0].safe_to_reboot);
    }

    let host = lab.api.uncordon(A).await.unwrap();
    let [Cordon { id, owner, reason, drain, since }] = &host.cordons[..] else {
        panic!("{host:?}")
    };
    assert_eq!((owner.as_deref(), reason.as_deref()), (Some("firmware"), Some("BIOS")));
    assert!(drain.as_ref() == Some(&theirs) && *since > 1.7e9 && host.safe_to_reboot, "{host:?}");
    assert!(!lab.api.drain(&ours).await.unwrap().hosts[0].safe_to_reboot, "it holds no cordon");
    assert!(lab.api.uncordon(A).await.unwrap().cordoned);
    refused(lab.api.uncordon_with(A, by_id(id)).await, Code::Forbidden);
    refused(lab.api.uncordon_with(A, of_drain(&theirs)).await, Code::Forbidden);
    lab.assert_takes_no_guest(A).await;

    let forced = Uncordon { force: true, ..of_drain(&theirs) };
    assert!(!lab.api.uncordon_with(A, forced).await.unwrap().cordoned);
    lab.create(small("back")).await;
    eventually("the log names both", async || {
        let log = std::fs::read_to_string(lab.log_of(CONTROLLER))?;
        let names =
            |line: &str| ["by force", "admin", "firmware"].iter().all(|it| line.contains(it));
        ensure!(log.lines().any(names), "{log}");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn two_jobs_with_one_token_must_name_their_drains() {
    let lab = Lab::start().await;
    let (first, second) = (lab.drain(&[A]).await, lab.drain(&[A]).await);
    for id in [&first, &second] {
        lab.wait_for_drain(id, DrainState::Done).await;
    }
    // Also while the host reboots, and the controller has restarted.
    let reboot = lab.fault(FaultKind::PowerOff, A).await;
    lab.undo(lab.fault(FaultKind::Kill, CONTROLLER).await).await.unwrap();
    let refusal = eventually("the ledger answers", async || match lab.api.uncordon(A).await {
        Err(problem) if problem.retryable => Err(problem.into()),
        outcome => Ok(outcome),
    });
    assert!(refused(refusal.await, Code::Invalid).detail.contains(&first));
    lab.recover(reboot).await;

    let ended = lab.cli(&format!("host uncordon {A} --drain {first}")).await;
    assert!(ended.done() == "host-0 has other cordons" && ended.stderr.contains(&second));
    lab.assert_takes_no_guest(A).await;
    assert_eq!(lab.cli("host uncordon host-0").await.done(), "host-0 takes guests again");
    lab.create(small("back")).await;
}

#[tokio::test]
async fn cordons_are_counted_and_each_ends_by_its_id() {
    let lab = Lab::start().await;
    let first = lab.cli("host cordon host-0 --reason fan\x1b[2J --json").await.json();
    let (first, second) = (first["cordon"].as_str().unwrap(), lab.api.cordon(A).await.unwrap());
    let listed = lab.cli("host cordons").await;
    assert!(listed.done().contains(first) && listed.stdout.contains(&second.cordon), "{listed:?}");
    assert!(listed.stdout.contains("fan") && !listed.stdout.contains('\x1b'), "{listed:?}");

    refused(lab.api.uncordon_with(B, by_id(first)).await, Code::NotFound);
    refused(lab.api.uncordon_with(A, of_drain(first)).await, Code::NotFound);
    let both = Uncordon { id: Some(first.into()), ..of_drain(first) };
    refused(lab.api.uncordon_with(A, both).await, Code::Invalid);
    let long = NewCordon { reason: Some("x".repeat(201)), ..NewCordon::default() };
    refused(lab.api.cordon_with(A, long).await, Code::Invalid);

    lab.cli(&format!("host uncordon host-0 --id {first}")).await.done();
    assert_eq!(lab.host(A).await.cordons, second.host.cordons[1..]);
    lab.assert_takes_no_guest(A).await;
    lab.administrator("other").await.cordon(A).await.unwrap();
    lab.bounce(FaultKind::Wipe, CONTROLLER).await;
    assert_eq!(lab.owners(A).await, ["admin", "other"]);
    assert_eq!(lab.cli("host uncordon host-0 --force").await.done(), "host-0 takes guests again");
}

#[tokio::test]
async fn a_repeated_cordon_or_uncordon_does_not_act_however_many_came_between() {
    let lab = Lab::start().await;
    let cordon = NewCordon { request_id: Some("on".into()), ..NewCordon::default() };
    let uncordon = Uncordon { request_id: Some("off".into()), ..Uncordon::default() };
    let first = lab.api.cordon_with(A, cordon.clone()).await.unwrap();
    lab.api.uncordon_with(A, uncordon.clone()).await.unwrap();
    for _ in 0..10 {
        lab.api.cordon(A).await.unwrap();
        lab.api.uncordon(A).await.unwrap();
    }
    lab.bounce(FaultKind::Kill, CONTROLLER).await;
    assert_eq!(lab.api.cordon_with(A, cordon).await.unwrap().cordon, first.cordon);
    assert!(!lab.host(A).await.cordoned);
    lab.api.cordon(A).await.unwrap();
    lab.api.uncordon_with(A, uncordon).await.unwrap();
    assert!(lab.host(A).await.cordoned);
}

/// Two jobs take turns, so that cordons end and begin at every distance, while guests keep coming.
#[tokio::test]
async fn no_guest_is_on_a_host_between_its_being_called_safe_and_the_end_of_that_cordon() {
    let lab = Lab::with(|config| (config.hosts, config.steps) = (2, false)).await;
    lab.create(NewGuest { host: Some(B.into()), ..small("rover") }).await;
    let job = async |name: &str, rest_ms: u64| {
        let api = lab.administrator(name).await;
        for round in 0..12 {
            let order = NewDrain { hosts: vec![A.into()], ..NewDrain::default() };
            let id = api.start_drain(order).await.unwrap().id;
            eventually("the host is safe", async || {
                ensure!(api.drain(&id).await?.hosts[0].safe_to_reboot);
                Ok(())
            })
            .await;
            for _ in 0..3 {
                assert_eq!(lab.guest_processes(Some(A)), [], "{name}, in round {round}");
                sleep(A_WHILE / 6).await;
            }
            api.uncordon(A).await.unwrap();
            sleep(std::time::Duration::from_millis(round * rest_ms)).await;
        }
    };
    let arrivals = std::cell::Cell::new(0);
    let create = async {
        for number in 0.. {
            let name = format!("g{number}");
            if lab.api.create_guest(small(&name)).await.is_ok() {
                arrivals.set(arrivals.get() + 1);
                drop(lab.api.delete_guest(&name).await);
            }
        }
    };
    let migrate = async {
        loop {
            drop(lab.api.migrate(moving("rover", A)).await);
        }
    };
    tokio::select! {
        _ = async { tokio::join!(job("kernel", 20), job("firmware", 30)) } => {}
        _ = async { tokio::join!(create, migrate) } => {}
    }
    assert!(arrivals.get() > 0, "the host was never open");
}

#[tokio::test]
async fn a_repeated_cordon_or_uncordon_shows_the_host_as_it_is() {
    let lab = Lab::start().await;
    let (on, off) = ("host cordon host-0 --request-id on", "host uncordon host-0 --request-id off");
    lab.cli(on).await.done();
    lab.cli(off).await.done();
    lab.cli(on).await.assert_fails(3, "has ended");
    lab.api.cordon(A).await.unwrap();
    assert_eq!(lab.cli(off).await.done(), "host-0 has other cordons");
}
