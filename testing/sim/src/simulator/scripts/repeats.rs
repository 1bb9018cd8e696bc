//! A controller's calls that reach a host again, and late.

use stillpoint_handoff::{AttemptId, GuestId, Ticket};
use stillpoint_protocol::{
    Attempt, GuestFacts, HostClient, Identity, Mandate, Peer, Plan, SigningKey,
};

use super::*;
use crate::simulator::operator::OWNER;

fn peer(host: &str) -> Peer {
    Peer { identity: Identity::Host(host.into()), address: host.into() }
}

impl Scene {
    pub(super) async fn as_controller<T>(
        &self,
        host: &str,
        call: impl AsyncFnOnce(HostClient<'_>) -> T,
    ) -> T {
        let network =
            self.fleet.wires.plug("echo", Identity::Controller, &self.fleet.stage.outside);
        call(HostClient { network: &*network, peer: &peer(host), budget: ms(5000) }).await
    }

    /// For the guest's first move, to B.
    fn plan(&self, attempt: AttemptId) -> Plan {
        let guest = GuestFacts {
            id: self.client.guest,
            name: "g".into(),
            vcpus: 2,
            memory_bytes: GUEST_BYTES,
            machine: None,
        };
        let ticket = Ticket { attempt, from: A.into(), to: B.into(), generation: 0 };
        Plan {
            attempt: Attempt { guest, ticket },
            time_left: ms(10_000),
            max_blackout: DEFAULT_MAX_BLACKOUT,
            min_progress: None,
            restarts: false,
            destination: None,
            link_bytes_s: None,
            shares_link: false,
        }
    }

    async fn prepare(&self, plan: Plan) -> Result<()> {
        let mandate = mandate(&plan, A);
        self.as_controller(B, async move |host| {
            host.prepare(plan, mandate, host.boot().await?).await
        })
        .await
    }
}

fn mandate(plan: &Plan, other: &str) -> Mandate {
    Mandate {
        signed: SigningKey::insecure(0).sign("ticket", &plan.attempt),
        peer: peer(other),
        resolved: Vec::new(),
    }
}

#[test]
fn a_late_create_does_not_start_a_dead_guest_afresh() {
    play(|scene| async move {
        scene.fault(Kind::KillGuest, A, ms(0)).await.await.unwrap();
        sleep(ms(10)).await;
        let id = scene.client.guest;
        scene
            .as_controller(A, async |host| {
                host.create(id, the_guest(), 0, None, None, None, None).await
            })
            .await
            .unwrap_err();
    });
}

#[test]
fn a_late_prepare_does_not_replace_a_copy_that_may_have_run() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Committed, move_to(B)).await;
        scene.fault(Kind::KillGuest, B, ms(0)).await.await.unwrap();
        sleep(ms(10)).await;
        let plan = scene.plan(id.parse().unwrap());
        let refusal = scene.prepare(plan).await;
        assert_eq!(refusal.unwrap_err().code, Code::TooLate);
        drop(reached);
    });
}

#[test]
fn a_move_that_was_recorded_for_an_earlier_daemon_makes_no_copy() {
    play(|scene| async move {
        let boot = scene.as_controller(B, async |host| host.boot().await).await.unwrap();
        scene.fault(Kind::KillHost, B, ms(10)).await.await.unwrap();
        sleep(ms(1000)).await;
        let plan = scene.plan(AttemptId(1));
        let mandate = mandate(&plan, A);
        let late =
            scene.as_controller(B, async move |host| host.prepare(plan, mandate, boot).await);
        assert_eq!(late.await.unwrap_err().code, Code::TooLate);
        let id = scene.start(move_to(B)).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
    });
}

#[test]
fn a_late_send_does_not_start_a_second_copy() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::Copying, move_to(B)).await;
        let plan = scene.plan(AttemptId(1));
        let refusal = scene
            .as_controller(A, async |host| host.send(plan.clone(), mandate(&plan, B)).await)
            .await;
        assert_eq!(refusal.unwrap_err().code, Code::AlreadyMigrating);
        drop(reached);
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
    });
}

#[test]
fn a_late_send_does_not_touch_a_guest_that_has_left_and_come_back() {
    play(|scene| async move {
        for host in [B, A] {
            let id = scene.start(move_to(host)).await;
            assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
        }
        let plan = scene.plan(AttemptId(1));
        let refusal = scene
            .as_controller(A, async |host| host.send(plan.clone(), mandate(&plan, B)).await)
            .await;
        assert_eq!(refusal.unwrap_err().code, Code::NotHere);
        sleep(ms(1000)).await;
        scene.until_copy(A, runs).await;
    });
}

#[test]
fn a_prepare_that_overtakes_its_twin_does_not_abort_the_move() {
    play(|scene| async move {
        let cut = scene.cut(Some(CONTROLLER), Some(B), ms(100)).await;
        let id = scene.start(move_to(B)).await;
        let plan = scene.plan(id.parse().unwrap());
        scene.prepare(plan).await.unwrap();
        cut.await.unwrap();
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
    });
}

#[test]
fn a_create_that_arrives_after_it_was_given_up_makes_no_guest() {
    play(|scene| async move {
        let guest = NewGuest {
            name: "h".into(),
            host: Some(B.into()),
            request_id: Some("create-h".into()),
            ..the_guest()
        };
        scene.record(B, Harm::HostDisturbed, ms(0));
        scene.fleet.wires.lose_next("create");
        let first = guest.clone();
        let create =
            scene.operator.ask("create", |api| async move { api.create_guest(first).await });
        let find_id = async {
            sleep(ms(100)).await;
            let list =
                |api: Arc<dyn FleetService>| async move { api.guests(Filter::default()).await };
            scene
                .operator
                .ask("guests", list)
                .await
                .unwrap()
                .items
                .pop()
                .unwrap()
                .id
                .parse()
                .unwrap()
        };
        let (refusal, id) = tokio::join!(biased; create, find_id);
        assert!(refusal.unwrap_err().outcome_unknown());
        scene.operator.create_as(guest.clone()).await.unwrap();
        scene
            .as_controller(B, async |host| host.create(id, guest, 0, None, None, None, None).await)
            .await
            .unwrap_err();
    });
}

#[test]
fn a_create_that_was_refused_does_not_act_when_it_comes_again() {
    play(|scene| async move {
        let cordon = async |on| {
            let call = |api: Arc<dyn FleetService>| async move {
                match on {
                    true => api.cordon(B, Default::default(), OWNER).await.map(drop),
                    false => api.uncordon(B, Default::default(), OWNER).await.map(drop),
                }
            };
            scene.operator.ask("cordon", call).await.unwrap();
        };
        for is_cordoned in [true, false] {
            cordon(is_cordoned).await;
            let guest = NewGuest { name: "h".into(), ..the_guest() };
            scene
                .as_controller(B, async |host| {
                    host.create(GuestId(1), guest, 0, None, None, None, None).await
                })
                .await
                .unwrap_err();
        }
    });
}

#[test]
fn a_create_that_an_empty_ledgers_audit_has_overtaken_makes_no_guest() {
    play(|scene| async move {
        let lost = scene.as_controller(B, async |host| host.auditor().await).await.unwrap();
        scene.roll_back(Backup::default()).await;
        sleep(ms(2000)).await;
        let guest = NewGuest { name: "h".into(), ..the_guest() };
        let late = scene.as_controller(B, async |host| {
            host.create(GuestId(1), guest, 0, Some(lost), None, None, None).await
        });
        assert_eq!(late.await.unwrap_err().code, Code::TooLate);
        assert!(scene.node(B).computer.processes().is_empty());
    });
}

#[test]
fn a_daemon_that_no_ledger_has_audited_yet_takes_a_create() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        scene.record(B, Harm::HostDisturbed, ms(1500));
        scene.fleet.wires.lose_all(r#"h1 {"inventory""#, ms(1500));
        scene.fault(Kind::KillHost, B, ms(10)).await.await.unwrap();
        sleep(ms(200)).await;
        let guest = NewGuest {
            name: "h".into(),
            host: Some(B.into()),
            request_id: Some("create-h".into()),
            ..the_guest()
        };
        let began = Instant::now();
        scene.operator.create_as(guest).await.unwrap();
        assert!(began.elapsed() < ms(1000));
    });
}

#[test]
fn a_create_whose_claim_the_ledger_has_lost_starts_no_guest() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        // It waits a second for the carriers of its name, between its claim and its call.
        scene.record(B, Harm::HostDisturbed, ms(1000));
        scene.fleet.wires.lose_all(r#""add_name":["#, ms(1000));
        let guest = NewGuest {
            name: "h".into(),
            host: Some(B.into()),
            request_id: Some("create-h".into()),
            ..the_guest()
        };
        let create =
            scene.operator.ask("create", |api| async move { api.create_guest(guest).await });
        let forget = async {
            sleep(ms(100)).await;
            scene.roll_back(Backup::default()).await;
            // So that the new ledger hears from it at once.
            scene.fault(Kind::KillHost, B, ms(10)).await;
        };
        let (refusal, ()) = tokio::join!(biased; create, forget);
        assert!(refusal.unwrap_err().retryable);
        assert!(scene.node(B).computer.processes().is_empty());
    });
}

#[test]
fn a_slow_create_starts_no_guest_on_a_host_that_the_new_ledger_has_not_heard() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        scene.record(B, Harm::HostDisturbed, ms(2000));
        for carrier in [A, "h2"] {
            scene.cut(Some(CONTROLLER), Some(carrier), ms(1500)).await;
        }
        scene.fleet.wires.lose_all("heartbeat", ms(2000));
        let (host, request_id) = (Some(B.into()), Some("create-h".into()));
        let guest = NewGuest { name: "h".into(), host, request_id, ..the_guest() };
        let create =
            scene.operator.ask("create", |api| async move { api.create_guest(guest).await });
        let forget = async {
            sleep(ms(100)).await;
            scene.roll_back(Backup::default()).await;
        };
        let (outcome, ()) = tokio::join!(biased; create, forget);
        assert!(scene.node(B).computer.processes().is_empty(), "it has started: {outcome:?}");
    });
}

#[test]
fn a_create_that_stalls_as_it_is_sent_starts_no_guest_that_the_new_ledger_cannot_know_of() {
    play_on_etcd(|scene| async move {
        sleep(ms(3000)).await;
        for carrier in [A, "h2"] {
            scene.cut(Some(CONTROLLER), Some(carrier), ms(1500)).await;
        }
        scene.fleet.wires.stall_next("create", ms(4000));
        let (host, request_id) = (Some(B.into()), Some("create-h".into()));
        let guest = NewGuest { name: "h".into(), host, request_id, ..the_guest() };
        let create =
            scene.operator.ask("create", |api| async move { api.create_guest(guest).await });
        let forget = async {
            sleep(ms(1300)).await;
            scene.record(B, Harm::HostDisturbed, ms(5000));
            scene.fleet.wires.lose_all("h1 {\"inventory", ms(5000));
            scene.roll_back(Backup::default()).await;
            sleep(ms(4500)).await;
        };
        let (outcome, ()) = tokio::join!(biased; create, forget);
        assert!(scene.node(B).computer.processes().is_empty(), "it has started: {outcome:?}");
    });
}

#[test]
fn a_migration_before_the_last_1100_is_not_repeated_after_a_lost_ledger() {
    play(|scene| async move {
        let order = |id: String, to| NewMigration { request_id: Some(id), ..move_to(to) };
        let (once, began) = (order("once".into(), B), Instant::now());
        let first = scene.start(once.clone()).await;
        assert_eq!(scene.end_of(&first).await.1, Landed::Destination);
        let back = scene.start(move_to(A)).await;
        assert_eq!(scene.end_of(&back).await.1, Landed::Destination);
        // Moves that abort at once count too, and take less time.
        for number in 0..1100 {
            let later =
                NewMigration { deadline: Some(Span(ms(1))), ..order(format!("n{number}"), B) };
            let migrate = || {
                let later = later.clone();
                scene.operator.ask("migrate", |api| async move { api.migrate(later).await })
            };
            while let Err(problem) = migrate().await {
                assert_eq!(problem.code, Code::AlreadyMigrating, "{problem}");
                sleep(ms(5)).await;
            }
        }
        sleep(ms(5000)).await;
        scene.operator.watch().await.unwrap();
        scene.roll_back(Backup::default()).await;
        sleep(ms(8000)).await;
        let repeat =
            scene.operator.ask("migrate", |api| async move { api.migrate(once).await }).await;
        assert!(began.elapsed() < crate::simulator::profile::KEEP_FINISHED, "its id is free again");
        match repeat {
            Ok(again) => assert_eq!(again.id, first, "the repeat has begun another move"),
            Err(problem) => assert_eq!(problem.code, Code::TooOld),
        }
        let new = scene.start(order("new".into(), B)).await;
        assert_eq!(scene.end_of(&new).await.1, Landed::Destination);
    });
}

#[test]
fn no_cordon_or_uncordon_is_repeated_after_an_old_or_empty_ledger_however_many_came_between() {
    play(|scene| async move {
        let send = async |cordons: bool, id: String| {
            let request_id = Some(id);
            let call = |api: Arc<dyn FleetService>| async move {
                if cordons {
                    let new = NewCordon { request_id, reason: None };
                    return api.cordon(B, new, OWNER).await.map(drop);
                }
                api.uncordon(B, Uncordon { request_id, ..Default::default() }, OWNER)
                    .await
                    .map(drop)
            };
            scene.operator.ask("cordon", call).await
        };
        for is_empty in [false, true] {
            let mut disk = Backup::default();
            for job in 0..20 {
                for cordons in [true, false] {
                    send(cordons, format!("{is_empty}-{job}")).await.unwrap();
                }
                if job == 0 && !is_empty {
                    disk = scene.fleet.store.memory.backup();
                }
            }
            scene.roll_back(disk).await;
            sleep(ms(5000)).await;
            // The second repeat follows a change by the new ledger.
            for cordons in [true, false] {
                let repeat = send(cordons, format!("{is_empty}-1")).await;
                assert_eq!(repeat.expect_err("it has acted again").code, Code::TooOld);
                send(cordons, format!("{is_empty}-new")).await.unwrap();
            }
        }
    });
}

#[test]
fn the_repeat_of_a_rollouts_resume_undoes_no_pause_however_many_came_between() {
    play(|scene| async move {
        let new = NewRollout { hosts: vec![B.into()], ..Default::default() };
        let start = |api: Arc<dyn FleetService>| async move { api.start_rollout(new, OWNER).await };
        let rollout = scene.operator.ask("rollout", start).await.unwrap().id;
        let steer = async |order: RolloutOrder, request: String| {
            let id = rollout.clone();
            let call = |api: Arc<dyn FleetService>| async move {
                api.steer_rollout(&id, order, &request).await.map(|rollout| rollout.state)
            };
            scene.operator.ask("steer", call).await
        };
        let resume = || steer(RolloutOrder::Resume(Default::default()), "resume".into());
        resume().await.unwrap();
        for number in 0..70 {
            steer(RolloutOrder::Pause, number.to_string()).await.unwrap();
        }
        assert_eq!(resume().await.unwrap(), RolloutState::Paused, "it has acted again");
        steer(RolloutOrder::Cancel, "end".into()).await.unwrap();
    });
}

#[test]
fn a_migration_whose_order_has_reached_no_host_is_not_repeated_after_a_lost_ledger() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        scene.fleet.wires.lose_all("order/", ms(3000));
        let (request_id, deadline) = (Some("once".into()), Some(Span(ms(1))));
        let once = NewMigration { request_id, deadline, ..move_to(B) };
        let send = async || {
            let once = once.clone();
            scene.operator.ask("migrate", |api| async move { api.migrate(once).await }).await
        };
        let first = match send().await {
            Err(problem) if problem.outcome_unknown() => send().await,
            answer => answer,
        };
        let first = first.unwrap().id;
        sleep(ms(1000)).await;
        scene.roll_back(Backup::default()).await;
        sleep(ms(15_000)).await;
        assert!(!send().await.is_ok_and(|it| it.id != first), "the repeat has begun another move");
    });
}

#[test]
fn a_migration_that_got_unreachable_moves_its_guest_at_most_once_across_a_lost_ledger() {
    async fn script(scene: Scene, unheard_for: Duration, moves: bool) {
        sleep(ms(3000)).await;
        scene.record(CONTROLLER, Harm::LedgerForgot, ms(40_000));
        scene.fleet.wires.lose_all("order/", unheard_for);
        // It names no host, so it would move the guest wherever that is.
        let once = NewMigration { request_id: Some("once".into()), to: None, ..move_to(B) };
        let send = async |order: NewMigration| {
            scene.operator.ask("migrate", |api| async move { api.migrate(order).await }).await
        };
        assert!(send(once.clone()).await.is_err_and(|it| it.outcome_unknown()));
        sleep(ms(3000)).await;
        let has_moved = scene.node(A).computer.processes().is_empty();
        assert_eq!(has_moved, moves, "it moves once a host has its request, and no sooner");
        if has_moved {
            // So that its host no longer knows the first move.
            let back = send(NewMigration { request_id: None, ..move_to(A) }).await.unwrap();
            assert_eq!(scene.end_of(&back.id).await.1, Landed::Destination);
        }
        scene.roll_back(Backup::default()).await;
        sleep(ms(20_000)).await;
        match send(once).await {
            Ok(_) => assert!(!has_moved, "the repeat has moved the guest again"),
            Err(refusal) => assert!(has_moved && refusal.code == Code::TooOld, "{refusal}"),
        }
    }
    play(|scene| script(scene, ms(15_000), false));
    play(|scene| script(scene, ms(4500), true));
}
