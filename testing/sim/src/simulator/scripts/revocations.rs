//! A revocation holds on every host that can know of it, whoever brings the call.

use stillpoint_protocol::on_behalf_of;
use stillpoint_runstate::Command;

use super::*;
use crate::simulator::faults::count_during;
use crate::simulator::ledger::LEDGER;
use crate::simulator::operator::OWNER;
use crate::simulator::revoker::TOKEN;

#[test]
fn a_wiped_host_that_is_cordoned_before_its_first_audit_takes_no_revoked_token() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        let revoke = |api: Arc<dyn FleetService>| async move { api.revoke_token(TOKEN).await };
        scene.operator.ask("revoke", revoke).await.unwrap();
        sleep(ms(2000)).await;
        scene.record(B, Harm::HostDisturbed, ms(1500));
        scene.fleet.wires.lose_all(r#"h1 {"inventory""#, ms(1500));
        scene.swap_disk(B, Files::new()).await;
        sleep(ms(100)).await;
        let cordon = |api: Arc<dyn FleetService>| async move {
            api.cordon(B, NewCordon::default(), OWNER).await
        };
        scene.operator.ask("cordon", cordon).await.unwrap();

        let check = async |token: &'static str| {
            let door = scene.node(B).host_door().unwrap();
            door.life
                .spawn(async move { door.service.check_token(&Bearer::of(token)).await })
                .await
                .unwrap()
        };
        check(TOKEN).await.unwrap_err();
        sleep(ms(5000)).await;
        assert_eq!((check(TOKEN).await, check("another").await), (Err(revoked_token()), Ok(())));
    });
}

/// No heartbeat or neighbour tells it of the list, so its own entry is the first that it gets.
#[test]
fn a_wiped_host_that_is_cordoned_before_anybody_answers_it_takes_no_revoked_token() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        let revoke = |api: Arc<dyn FleetService>| async move { api.revoke_token(TOKEN).await };
        scene.operator.ask("revoke", revoke).await.unwrap();
        sleep(ms(2000)).await;
        for neighbour in [A, "h2"] {
            scene.cut(Some(B), Some(neighbour), ms(4000)).await;
        }
        scene.fleet.wires.lose_all("h1>heartbeat", ms(4000));
        scene.swap_disk(B, Files::new()).await;
        // Until it has given up on its neighbours, it refuses every token.
        sleep(ms(2000)).await;
        let cordon = |api: Arc<dyn FleetService>| async move {
            api.cordon(B, NewCordon::default(), OWNER).await
        };
        let check = async {
            for _ in 0..3000 {
                let door = scene.node(B).host_door().unwrap();
                let check = async move { door.service.check_token(&Bearer::of(TOKEN)).await };
                door.life.spawn(check).await.unwrap().expect_err("a revoked token is taken");
                sleep(ms(1)).await;
            }
        };
        let (cordoned, ()) = tokio::join!(biased; scene.operator.ask("cordon", cordon), check);
        cordoned.unwrap();
    });
}

/// A power cut would take it from that host.
#[test]
fn a_revocation_that_a_host_has_only_in_memory_fails_and_names_it() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        scene.record(B, Harm::HostDisturbed, ms(6000));
        let troubles = scene.node(B).disk.troubles.clone();
        let full = scene.begin(async move { count_during(&troubles.full, ms(6000)).await }).await;
        let revoke = |api: Arc<dyn FleetService>| async move { api.revoke_token(TOKEN).await };
        let answer = scene.operator.ask("revoke", revoke).await;
        let refusal = answer.expect_err("a disk lacks it").detail;
        assert!(refusal.contains("after a reboot: h1."), "{refusal}");
        assert!(scene.node(B).guest_door().unwrap().service.is_revoked(TOKEN));

        full.await.unwrap();
        scene.operator.ask("revoke", revoke).await.unwrap();
        assert!(scene.fleet.hosts.iter().all(|host| host.notes_contain(TOKEN)));
    });
}

#[test]
fn only_a_node_that_has_long_had_no_current_word_is_out_of_touch() {
    play_on_etcd(|scene| async move {
        let in_touch = || {
            let controller = scene.node(CONTROLLER).token_door().unwrap().service.check_in_touch();
            let host = |name| scene.node(name).host_door().unwrap().service.check_in_touch();
            [controller, host(A), host(B)].map(|verdict| verdict.is_ok())
        };
        let cut = scene.cut(Some(A), None, ms(65_000)).await;
        sleep(ms(55_000)).await;
        assert_eq!(in_touch(), [true; 3]);
        sleep(ms(7000)).await;
        assert_eq!(in_touch(), [true, false, true]);
        cut.await.unwrap();
        sleep(ms(3000)).await;
        assert_eq!(in_touch(), [true; 3]);

        // The controller still answers its hosts.
        let outage = scene.cut(Some(CONTROLLER), Some(LEDGER), ms(70_000)).await;
        sleep(ms(65_000)).await;
        assert_eq!(in_touch(), [false; 3]);
        outage.await.unwrap();
        sleep(ms(8000)).await;
        assert_eq!(in_touch(), [true; 3]);
    });
}

#[test]
fn a_retired_host_that_reaches_a_controller_is_in_touch() {
    play(|scene| async move {
        let cut = scene.cut(Some(B), None, ms(70_000)).await;
        sleep(ms(65_000)).await;
        let retire = |api: Arc<dyn FleetService>| async move { api.retire(B, "once").await };
        scene.operator.ask("retire", retire).await.unwrap();
        let in_touch = || scene.node(B).host_door().unwrap().service.check_in_touch().is_ok();
        assert!(!in_touch());
        cut.await.unwrap();
        sleep(ms(5000)).await;
        assert!(in_touch());
        scene.fleet.lose_for_good(&scene.node(B));
    });
}

const STALE: &str = "c1";

impl Scene {
    /// As the HTTPS server of that controller does it.
    async fn call_bearing(
        &self,
        token: &str,
        through: &str,
        call: GuestCall,
    ) -> Result<GuestReply> {
        let (node, bearer) = (self.node(through), Bearer::of(token));
        let (tokens, door) = (node.token_door()?.service, node.guest_door()?);
        let served = door.life.spawn(async move {
            let due = (Instant::now() + ms(1200)).into_std();
            let judge = tokens.check_token(&bearer, Concern::Guest("g"), due).await?;
            on_behalf_of(Some(Bearer { judge, ..bearer }), door.service.guest_call("g", call)).await
        });
        served.await.unwrap()
    }

    async fn ask_c0<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        call: impl FnOnce(Arc<dyn FleetService>) -> F,
    ) -> Result<T> {
        let door = self.node(CONTROLLER).fleet_door()?;
        door.life.spawn(call(door.service)).await.unwrap()
    }

    async fn show_token_to(&self, host: &str, bearer: Bearer) -> Result<(), Code> {
        let door = self.node(host).host_door().unwrap();
        let verdict = door.life.spawn(async move { door.service.check_token(&bearer).await });
        verdict.await.unwrap().map_err(|refusal| refusal.code)
    }

    /// One controller misses the guest's move to B, and A misses the revocation that follows.
    async fn move_and_revoke_unseen(&self) {
        sleep(ms(3000)).await;
        self.cut(Some(LEDGER), Some(STALE), ms(90_000)).await;
        sleep(ms(8000)).await;
        let moving = self.ask_c0(|api| async move { api.migrate(move_to(B)).await }).await;
        moving.unwrap();
        self.until_copy(B, runs).await;
        sleep(ms(3000)).await;
        for current in ["c0", "c2"] {
            self.cut(Some(current), Some(A), ms(30_000)).await;
        }
        self.ask_c0(|api| async move { api.revoke_token(TOKEN).await }).await.unwrap_err();
        assert_eq!(self.show_token_to(A, Bearer::of(TOKEN)).await, Ok(()));
    }

    async fn assert_no_call_is_served_for_the_token(&self) {
        let pause = Command::Pause { ttl: None, holder: "thief".into() };
        for call in [
            GuestCall::Show,
            GuestCall::History,
            GuestCall::Checksum,
            GuestCall::Meter { restart: None },
            GuestCall::Snapshot { request_id: "s".into(), caller: None, max_hold: ms(1000) },
            GuestCall::Command(CommandCall::new("p", pause)),
            GuestCall::Command(CommandCall::new("z", Command::Suspend)),
            GuestCall::Delete,
        ] {
            let answer = self.call_bearing(TOKEN, STALE, call.clone()).await;
            assert_eq!(answer.map_err(|it| it.code), Err(Code::Unauthorized), "{call:?}");
        }
        self.call_bearing("another", STALE, GuestCall::Show).await.unwrap();
    }
}

#[test]
fn the_host_that_acts_refuses_a_token_that_a_judge_has_just_taken() {
    play_with_three_controllers(|scene| async move {
        scene.move_and_revoke_unseen().await;
        // As if B heard of the revocation only between the question and the call.
        *scene.fleet.wires.dialect.lock() = Some((B, &[(r#""token":"#, r#""skipped":"#)]));
        scene.assert_no_call_is_served_for_the_token().await;
    });
}

#[test]
fn a_host_that_skips_the_token_of_a_call_is_asked_about_it_first() {
    play_with_three_controllers(|scene| async move {
        scene.move_and_revoke_unseen().await;
        *scene.fleet.wires.dialect.lock() = Some((B, &[(r#""bearer":"#, r#""skipped":"#)]));
        scene.assert_no_call_is_served_for_the_token().await;
    });
}

#[test]
fn a_host_that_has_just_judged_a_token_is_not_probed_before_its_pause() {
    play_with_three_controllers(|scene| async move {
        scene.cut(Some(LEDGER), Some(STALE), ms(10_000)).await;
        sleep(ms(3000)).await;
        scene.fleet.wires.lose_all(r#"{"judge":{"token":null"#, ms(3000));
        let pause = Command::Pause { ttl: Some(ms(100)), holder: "client".into() };
        let pause = GuestCall::Command(CommandCall::new("p", pause));
        scene.call_bearing("good", STALE, pause).await.unwrap();
        scene.until_copy(A, runs).await;
    });
}

#[test]
fn a_host_that_no_call_reaches_fetches_a_revocation() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        scene.record(B, Harm::HostDisturbed, ms(20_000));
        scene.fleet.wires.lose_all(r#"h1 {"exchange""#, ms(20_000));
        // More than a controller keeps apart as the latest.
        let others = (0..20).map(|number| format!("{number:032x}"));
        let revoke = |id: String| scene.ask_c0(|api| async move { api.revoke_token(&id).await });
        for ids in [vec![TOKEN.to_owned()], others.collect()] {
            futures_util::future::join_all(ids.iter().cloned().map(revoke)).await;
            for id in ids {
                assert_eq!(scene.show_token_to(B, Bearer::of(&id)).await, Err(Code::Unauthorized));
            }
            assert_eq!(scene.show_token_to(B, Bearer::of("another")).await, Ok(()));
        }
    });
}

#[test]
fn a_host_that_cannot_fetch_a_revocation_takes_only_tokens_that_the_ledger_has_taken() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        scene.record(A, Harm::HostDisturbed, ms(20_000));
        scene.fleet.wires.lose_all(r#"h0 {"exchange""#, ms(20_000));
        // As with a controller of 0.4.0.
        *scene.fleet.wires.dialect.lock() = Some((A, &[(r#"{"revocations":{"#, r#"{"later":{"#)]));
        scene.ask_c0(|api| async move { api.revoke_token(TOKEN).await }).await.unwrap_err();
        assert_eq!(scene.show_token_to(A, Bearer::of(TOKEN)).await, Err(Code::Unreachable));
        scene.call_bearing("another", CONTROLLER, GuestCall::Show).await.unwrap();

        // Its next daemon hears nobody, and still knows that the list is old.
        let cut = scene.cut(None, Some(A), ms(20_000)).await;
        scene.fleet.keep_down(&scene.node(A), ms(100), || ()).await;
        sleep(ms(3000)).await;
        assert_eq!(scene.show_token_to(A, Bearer::of(TOKEN)).await, Err(Code::Unreachable));
        cut.await.unwrap();
        sleep(ms(5000)).await;
        assert_eq!(scene.show_token_to(A, Bearer::of("another")).await, Ok(()));
    });
}

#[test]
fn a_retired_host_that_no_call_reaches_fetches_a_revocation() {
    play(|scene| async move {
        let cut = scene.cut(Some(B), None, ms(20_000)).await;
        sleep(ms(15_000)).await;
        let retire = |api: Arc<dyn FleetService>| async move { api.retire(B, "once").await };
        scene.operator.ask("retire", retire).await.unwrap();
        scene.fleet.wires.lose_all(r#"h1 {"exchange""#, ms(15_000));
        scene.ask_c0(|api| async move { api.revoke_token(TOKEN).await }).await.unwrap();
        cut.await.unwrap();
        sleep(ms(3000)).await;
        assert_eq!(scene.show_token_to(B, Bearer::of(TOKEN)).await, Err(Code::Unauthorized));
        scene.fleet.lose_for_good(&scene.node(B));
    });
}

/// No host has a clock here, so each is like one whose clock is far behind.
#[test]
fn expired_revocations_leave_every_disk_and_no_old_disk_lets_their_tokens_in() {
    play(|scene| async move {
        let bearer = |number: u64| Bearer {
            expires_at_s: Some(number),
            ..Bearer::of(&format!("{number:f>32}"))
        };
        let revoke = async |number| {
            let Bearer { token_id: id, expires_at_s, .. } = bearer(number);
            let token = Token { id: id.clone(), expires_at_s, ..Token::default() };
            let both = |api: Arc<dyn FleetService>| async move {
                api.record_token(token, None).await?;
                api.revoke_token(&id).await
            };
            scene.operator.ask("revoke", both).await.unwrap();
        };
        let first = format!("revoked/{}", bearer(1).token_id);
        let is_carried = || scene.fleet.hosts.iter().any(|host| host.notes_contain(&first));

        // A host of 0.4.0 holds the floor down.
        *scene.fleet.wires.dialect.lock() = Some((B, &[(r#","expires_revocations":true"#, "")]));
        sleep(ms(3000)).await;
        for number in 1..6 {
            revoke(number).await;
        }
        assert!(is_carried());
        let old_disk = scene.node(B).disk.files.lock().clone();
        *scene.fleet.wires.dialect.lock() = None;
        sleep(ms(3000)).await;
        revoke(6).await;
        sleep(ms(1000)).await;
        assert!(!is_carried());

        scene.swap_disk(B, old_disk).await;
        scene.roll_back(Backup::default()).await;
        sleep(ms(15_000)).await;
        assert!(!is_carried());
        for shown in (1..=7).map(bearer) {
            let verdict = if shown == bearer(7) { Ok(()) } else { Err(Code::Unauthorized) };
            for host in [A, B] {
                assert_eq!(scene.show_token_to(host, shown.clone()).await, verdict);
            }
            let (door, due) =
                (scene.node(CONTROLLER).token_door().unwrap(), Instant::now() + ms(1000));
            let check =
                async move { door.service.check_token(&shown, Concern::Fleet, due.into()).await };
            assert_eq!(
                door.life.spawn(check).await.unwrap().map(drop).map_err(|it| it.code),
                verdict
            );
        }
    });
}

/// A gathering can begin after the invitation was checked, as when a cluster's first host reports.
#[test]
fn an_invitation_that_is_used_while_the_ledger_gathers_admits_one_key() {
    play(|scene| async move {
        scene.fault(Kind::KillController, CONTROLLER, ms(100)).await.await.unwrap();
        while !scene.node(CONTROLLER).token_door().is_ok_and(|it| it.service.is_ready()) {
            sleep(ms(1)).await;
        }
        let join = async |key: &str| {
            let door = scene.node(CONTROLLER).roster_door().unwrap();
            let key = stillpoint_protocol::InvitationUse {
                invitation: TOKEN.into(),
                key: key.into(),
                expires_at_s: u64::MAX,
            };
            door.life.spawn(async move { door.service.note_use("new", &key).await }).await.unwrap()
        };
        let answers = [join("first").await, join("first").await, join("second").await];
        assert_eq!(answers, [Ok(true), Ok(true), Ok(false)]);
    });
}

/// Restarts the ledger, with the daemons of the hosts that are `restarted`, while the `silent` ones
/// stay down. Returns whether it then judges tokens.
async fn judges_tokens_after_a_restart(scene: &Scene, restarted: &[&str], silent: &[&str]) -> bool {
    sleep(ms(5000)).await;
    let mut outages = vec![scene.fault(Kind::KillController, CONTROLLER, ms(1000)).await];
    for (hosts, time) in [(restarted, ms(100)), (silent, ms(15_000))] {
        for host in hosts {
            outages.push(scene.fault(Kind::KillHost, host, time).await);
        }
    }
    sleep(ms(10_000)).await;
    let tokens = scene.node(CONTROLLER).token_door().unwrap().service;
    let verdict = tokens.check_origin(TOKEN, Default::default());
    for outage in outages {
        outage.await.unwrap();
    }
    verdict.is_ok()
}

#[test]
fn a_restarted_ledger_needs_three_hosts_or_most_that_may_have_old_disks() {
    play_with_hosts(8, true, 1, |scene| async move {
        let hosts = ["h0", "h1", "h2", "h3", "h4", "h5", "h6", "h7"];
        assert!(!judges_tokens_after_a_restart(&scene, &hosts[..2], &hosts[2..]).await);
        assert!(judges_tokens_after_a_restart(&scene, &hosts[..3], &hosts[3..]).await);
    });
    play(|scene| async move {
        assert!(!judges_tokens_after_a_restart(&scene, &[A], &[B, "h2"]).await);
        assert!(judges_tokens_after_a_restart(&scene, &[A, B], &["h2"]).await);
    });
}

#[test]
fn one_host_whose_daemon_has_outlived_the_ledger_is_enough() {
    play(|scene| async move {
        assert!(judges_tokens_after_a_restart(&scene, &[], &[B, "h2"]).await);
    });
}

#[test]
fn a_host_that_only_a_doubting_ledger_has_heard_is_not_enough_at_the_next_restart() {
    play(|scene| async move {
        let down = [B, "h2"].map(|host| scene.fault(Kind::KillHost, host, ms(40_000)));
        let down = futures_util::future::join_all(down).await;
        assert!(!judges_tokens_after_a_restart(&scene, &[A], &[]).await);
        assert!(!judges_tokens_after_a_restart(&scene, &[], &[]).await);
        futures_util::future::join_all(down).await;
    });
}

#[test]
fn wiped_hosts_do_not_pass_for_intact_ones_when_the_ledger_goes_back_once_more() {
    play(|scene| async move {
        sleep(ms(5000)).await;
        let (ledger, folder) =
            (scene.fleet.store.memory.backup(), scene.node(CONTROLLER).disk.files.lock().clone());
        scene.ask_c0(|api| async move { api.revoke_token(TOKEN).await }).await.unwrap();
        let away = scene.fault(Kind::PowerOff, "h2", ms(70_000)).await;
        for wiped in [&[A, B][..], &[]] {
            let frozen = scene.fault(Kind::FreezeController, CONTROLLER, ms(5000)).await;
            for host in wiped {
                scene.fault(Kind::PowerOff, host, ms(1000)).await;
            }
            sleep(ms(500)).await;
            wiped.iter().for_each(|host| scene.node(host).disk.files.lock().clear());
            *scene.node(CONTROLLER).disk.files.lock() = folder.clone();
            scene.roll_back(ledger.clone()).await;
            frozen.await.unwrap();
            sleep(ms(20_000)).await;
            let tokens = scene.node(CONTROLLER).token_door().unwrap().service;
            let verdict = tokens.check_origin(TOKEN, Default::default());
            assert!(verdict.is_err(), "it judges tokens, with {} hosts just wiped", wiped.len());
        }
        away.await.unwrap();
    });
}
