//! A ledger that fails just as a controller relies on it.

use stillpoint_ledger::{LedgerSource, Transaction};

use super::*;
use crate::simulator::faults::count_during;
use crate::simulator::ledger::LEDGER;
use crate::simulator::operator::OWNER;

impl Scene {
    async fn fill_ledger(&self, time: Duration) {
        self.record(CONTROLLER, Harm::ControlDisturbed, time);
        let troubles = self.fleet.store.troubles.clone();
        self.begin(async move { count_during(&troubles.full, time).await }).await;
    }

    /// The first record under `prefix`, or nothing.
    async fn record_of(&self, prefix: &str) -> String {
        let (entries, _) =
            self.fleet.store.memory.open().await.unwrap().range(prefix).await.unwrap();
        entries.first().map(|it| String::from_utf8_lossy(&it.value).into()).unwrap_or_default()
    }

    /// It is recorded, whether or not the answer says so.
    async fn drain(&self) {
        let drain =
            NewDrain { hosts: vec![A.into()], max_in_flight: Some(1), ..NewDrain::default() };
        drop(
            self.operator
                .ask("drain", |api| async move { api.start_drain(drain, OWNER).await })
                .await,
        );
    }
}

#[test]
fn a_creation_is_not_acknowledged_before_it_is_recorded() {
    play(|scene| async move {
        let guest =
            NewGuest { name: "h".into(), host: Some(B.into()), request_id: None, ..the_guest() };
        let create =
            scene.operator.ask("create", |api| async move { api.create_guest(guest).await });
        let fill_the_disk = async {
            scene.fault(Kind::FreezeDaemon, B, ms(200)).await;
            sleep(ms(100)).await;
            scene.fill_ledger(ms(5000)).await;
        };
        assert!(tokio::join!(biased; fill_the_disk, create).1.unwrap_err().outcome_unknown());
    });
}

/// Nor does the call with which the controller then checks on the frozen source.
#[test]
fn reading_the_ledger_again_does_not_put_off_a_deadline() {
    play_on_etcd(|scene| async move {
        let began = Instant::now();
        let order = NewMigration { deadline: Some(Span(ms(2000))), ..move_to(B) };
        let (id, _reached) = scene.hold_at(Step::Copying, order).await;
        scene.fault(Kind::FreezeDaemon, A, ms(5000)).await;
        sleep(ms(1500)).await;
        // The controller's watch falls behind a compaction.
        scene.cut(Some(LEDGER), Some(CONTROLLER), ms(50)).await;
        let ledger = scene.fleet.store.memory.open().await.unwrap();
        for _ in 0..2 {
            ledger.commit(Transaction::default()).await.unwrap();
        }
        scene.fleet.store.memory.compact();
        scene.node(B).computer.processes()[0].clone().gone.cancelled().await;
        assert!(began.elapsed() < ms(2000));
        assert_eq!(scene.outcome_of(&id).await, Outcome::Aborted);
    });
}

#[test]
fn a_drain_goes_on_after_a_move_that_the_ledger_could_not_write() {
    play(|scene| async move {
        let fill_the_disk = async {
            while scene.record_of("drain/").await.is_empty() {
                sleep(ms(1)).await;
            }
            scene.fill_ledger(ms(2000)).await;
        };
        tokio::join!(biased; scene.drain(), fill_the_disk);
        sleep(ms(15_000)).await;
        assert!(scene.node(A).computer.processes().is_empty());
    });
}

#[test]
fn hosts_that_an_empty_ledger_knows_only_from_a_move_are_not_listed_without_their_cordons() {
    play(|scene| async move {
        let (_, reached) = scene.hold_at(Step::Verified, unhurried(B)).await;
        let cordon = |api: Arc<dyn FleetService>| async move {
            api.cordon(A, Default::default(), OWNER).await
        };
        scene.operator.ask("cordon", cordon).await.unwrap();
        scene.roll_back(Backup::default()).await;
        drop(reached);
        for _ in 0..200 {
            let list =
                |api: Arc<dyn FleetService>| async move { api.hosts(Filter::default()).await };
            let hosts = scene.operator.ask("hosts", list).await.map_or(Vec::new(), |it| it.items);
            assert!(hosts.iter().all(|host| host.cordoned || host.name != A), "{hosts:?}");
            sleep(ms(5)).await;
        }
    });
}

/// The others abort a move whose starter they take for dead, if its source has not been told yet.
#[test]
fn a_move_survives_being_started_by_a_controller_that_has_only_just_restarted() {
    play_with_three_controllers(|scene| async move {
        let rounds = ["c0", "c1", "c2"].into_iter().flat_map(|name| [(name, 100), (name, 5000)]);
        for ((name, down_ms), to) in rounds.zip([B, A].into_iter().cycle()) {
            scene.fault(Kind::KillController, name, ms(down_ms)).await.await.unwrap();
            scene.fault(Kind::FreezeDaemon, to, ms(300)).await;
            let started = loop {
                if let Ok(door) = scene.node(name).fleet_door() {
                    let start = async move { door.service.migrate(move_to(to)).await };
                    if let Ok(started) = door.life.spawn(start).await.unwrap() {
                        break started;
                    }
                }
                sleep(ms(1)).await;
            };
            assert_eq!(scene.outcome_of(&started.id).await, Outcome::Committed, "{name}");
            sleep(ms(3000)).await;
        }
    });
}

/// Starts a move whose source waits, with its `given` in the ledger, until the token is dropped.
async fn give(scene: &Scene) -> (String, oneshot::Sender<()>) {
    let order = NewMigration { deadline: Some(Span(ms(2000))), ..move_to(B) };
    let (id, reached) = scene.hold_at(Step::Given, order).await;
    sleep(ms(200)).await;
    assert!(scene.record_of("attempt/").await.contains("given"));
    (id, reached)
}

/// The destination renounces, the source takes the guest back, and the deadline passes.
async fn take_back(scene: &Scene, reached: oneshot::Sender<()>) {
    sleep(ms(600)).await;
    drop(reached);
    scene.until_copy(A, runs).await;
    sleep(ms(2000)).await;
}

#[test]
fn a_controller_that_returns_after_the_deadline_does_not_commit_on_an_old_word() {
    let script = |scene: Scene| async move {
        let (id, reached) = give(&scene).await;
        scene.fault(Kind::KillController, CONTROLLER, ms(3000)).await;
        take_back(&scene, reached).await;
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Aborted), Landed::Source));
    };
    play(script);
    play_on_etcd(script);
}

#[test]
fn a_ledger_that_is_rolled_back_after_the_deadline_does_not_commit_on_an_old_word() {
    let script = |scene: Scene| async move {
        let (id, reached) = give(&scene).await;
        let disk = scene.fleet.store.memory.backup();
        take_back(&scene, reached).await;
        scene.roll_back(disk).await;
        sleep(ms(3000)).await;
        assert_eq!(scene.end_of(&id).await, (Some(Outcome::Aborted), Landed::Source));
    };
    play(script);
    play_on_etcd(script);
}
