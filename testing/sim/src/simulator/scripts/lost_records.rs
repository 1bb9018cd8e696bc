//! The ledger loses its disk, and so do the hosts that carry what it had.

use super::*;
use crate::simulator::operator::OWNER;

const C: &str = "h2";

impl Scene {
    /// Only saved copies are left.
    async fn wipe_with_the_ledger(&self, hosts: &[&str]) {
        self.wipe_all_but(".rescue", hosts).await;
    }

    async fn wipe_all_but(&self, spared: &str, hosts: &[&str]) {
        let frozen = self.fault(Kind::FreezeController, CONTROLLER, ms(1000)).await;
        for host in hosts {
            let mut files = self.node(host).disk.files.lock().clone();
            files.retain(|name, _| name.ends_with(spared));
            self.swap_disk(host, files).await;
        }
        self.roll_back(Backup::default()).await;
        frozen.await.unwrap();
        sleep(ms(15_000)).await;
    }

    /// B is handed out, and then these hosts lose their disks. Returns the id of the rollout.
    async fn wipe_while_b_is_patched(&self, hosts: &[&str]) -> String {
        let order = NewRollout { hosts: vec![B.into()], ..NewRollout::default() };
        let started =
            self.operator.ask("roll", |api| async move { api.start_rollout(order, OWNER).await });
        let id = started.await.unwrap().id;
        self.until_b_is(&id, TurnState::Ready).await;
        let own = id.clone();
        let begun =
            self.operator.ask("begin", |api| async move { api.begin_patch(&own, B, &own).await });
        begun.await.unwrap();
        sleep(ms(1000)).await;
        self.wipe_with_the_ledger(hosts).await;
        id
    }

    async fn try_to_create_on_b(&self) -> Result<Guest> {
        let new =
            NewGuest { name: "h".into(), host: Some(B.into()), request_id: None, ..the_guest() };
        self.operator.ask("create", |api| async move { api.create_guest(new).await }).await
    }

    async fn assert_patched_host_stays_empty(self, hosts: &[&str]) {
        let id = self.wipe_while_b_is_patched(hosts).await;
        let made = self.try_to_create_on_b().await;
        assert_eq!(
            made.expect_err("a host that is being patched gets a guest").code,
            Code::NoCapacity
        );
        let finish = |api: Arc<dyn FleetService>| async move {
            api.finish_patch(&id, B, Finish::new(Ok(()))).await
        };
        self.operator.ask("finish", finish).await.unwrap();
    }
}

#[test]
fn a_dead_host_that_nobody_remembers_blocks_no_recovery() {
    play(|scene| async move {
        scene.lose_in_a_move().await;
        scene.fleet.lose_for_good(&scene.node(C));
        scene.wipe_with_the_ledger(&[A, B]).await;
        let shown = scene.operator.ask("host", |api| async move { api.host(C).await }).await;
        assert_eq!(shown.unwrap_err().code, Code::NotFound);
        scene.operator.retire_the_dead().await.unwrap();
        let order = Recover { powered_off: vec![C.into()], ..Recover::default() };
        let recovered =
            scene.operator.ask("recover", |api| async move { api.recover_guest("g", order).await });
        recovered.await.unwrap();
    });
}

#[test]
fn any_one_disk_keeps_guests_from_a_host_that_is_being_patched() {
    play(|scene| scene.assert_patched_host_stays_empty(&[A, B]));
    play(|scene| scene.assert_patched_host_stays_empty(&[A, C]));
    play(|scene| scene.assert_patched_host_stays_empty(&[B, C]));
}

#[test]
#[should_panic(expected = "a host that is being patched gets a guest")]
fn a_host_that_is_being_patched_stays_empty_although_every_disk_is_lost() {
    play(|scene| async move {
        scene.wipe_while_b_is_patched(&[A, B, C]).await;
        scene.try_to_create_on_b().await.expect_err("a host that is being patched gets a guest");
    });
}

impl Scene {
    /// B is handed out, and all but C then lose their disks. Says whether any record of that is left.
    async fn is_hand_out_on_record(&self, reaches_c: bool) -> bool {
        let order = NewRollout { hosts: vec![B.into()], ..NewRollout::default() };
        let start =
            |api: Arc<dyn FleetService>| async move { api.start_rollout(order, OWNER).await };
        let id = self.operator.ask("roll", start).await.unwrap().id;
        self.until_b_is(&id, TurnState::Ready).await;
        sleep(ms(1000)).await;
        if !reaches_c {
            self.record(C, Harm::HostDisturbed, ms(2500));
            self.fleet.wires.lose_all(r#"h2 {"exchange"#, ms(2500));
        }
        let (asked, own) = (self.fleet.stage.now(), id.clone());
        let begin = |api: Arc<dyn FleetService>| async move { api.begin_patch(&own, B, "b").await };
        let turn = self.operator.ask("begin", begin).await.unwrap();
        let stamp = format!("{:.0}", turn.patching_at.unwrap() * 1e3);
        let unaware = self.fleet.unaware_of(&stamp, asked..=self.fleet.stage.now());
        self.wipe_with_the_ledger(&[A, B]).await;

        let read = id.clone();
        let read =
            |api: Arc<dyn FleetService>| async move { api.rollout(&read, Seen::default()).await };
        let is_known =
            self.operator.ask("rollout", read).await.unwrap().hosts[0].state == TurnState::Patching;
        assert_eq!(self.fleet.lost_all_records_since(asked, &unaware), !is_known, "the judge errs");
        let end = |api: Arc<dyn FleetService>| async move {
            if is_known {
                api.finish_patch(&id, B, Finish::new(Ok(()))).await?;
                return Ok(());
            }
            api.steer_rollout(&id, RolloutOrder::Cancel, "cancel").await.map(drop)
        };
        self.operator.ask("end", end).await.unwrap();
        is_known
    }

    /// The guest's host is the last one, and no signed entry is left that names the others.
    async fn assert_last_host_answers_a_repeat(&self, host: &str, spared: &str) {
        let suspend =
            || GuestCall::Command(CommandCall::new("s", stillpoint_runstate::Command::Suspend));
        self.call(host, suspend()).await.unwrap();
        for other in [A, B, C].into_iter().filter(|it| *it != host) {
            self.fleet.lose_for_good(&self.node(other));
        }
        self.wipe_all_but(spared, &[host]).await;
        sleep(ms(15_000)).await;
        let reply = self.call(host, suspend()).await.expect("the last host never answers");
        let GuestReply::Answer {
            answer: stillpoint_runstate::Answer::Accepted { epoch, .. }, ..
        } = reply
        else {
            panic!("a suspend is answered with {reply:?}")
        };
        let wake = CommandCall::new("w", stillpoint_runstate::Command::Wake { epoch });
        self.call(host, GuestCall::Command(wake)).await.unwrap();
    }
}

#[test]
fn a_hand_out_outlives_all_disks_but_one_only_if_its_message_reached_that() {
    play(|scene| async move { assert!(scene.is_hand_out_on_record(true).await) });
    play(|scene| async move { assert!(!scene.is_hand_out_on_record(false).await) });
}

#[test]
fn a_repeated_stop_does_not_wait_for_dead_neighbours_that_nobody_remembers() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        scene.assert_last_host_answers_a_repeat(A, "stops.json").await;
    });
}

#[test]
fn no_stop_is_durable_until_a_forgotten_source_that_was_only_cut_off_has_heard_of_it() {
    use stillpoint_runstate::{Answer, Command};

    play(|scene| async move {
        let tell = async |id: &str, command| match scene
            .call(B, GuestCall::Command(CommandCall::new(id, command)))
            .await
        {
            Ok(GuestReply::Answer { answer: Answer::Accepted { epoch, durable }, .. }) => {
                (epoch, durable)
            }
            Ok(GuestReply::Answer { answer: Answer::Released { epoch, .. }, .. }) => (epoch, None),
            other => panic!("{id} is answered with {other:?}"),
        };
        sleep(ms(3000)).await;
        scene.record(A, Harm::HostDisturbed, ms(10_000));
        scene.fleet.wires.lose_all(r#"h0 {"keep_stops"#, ms(10_000));
        scene.end_of(&scene.start(move_to(B)).await).await;
        let (epoch, _) = tell("first", Command::Suspend).await;
        tell("wake", Command::Wake { epoch }).await;
        scene.cut(Some(A), None, ms(45_000)).await;
        let cut = scene.cut(None, Some(A), ms(45_000)).await;
        scene.wipe_with_the_ledger(&[B, C]).await;
        sleep(ms(15_000)).await;
        let shown = scene.operator.ask("host", |api| async move { api.host(A).await }).await;
        assert_eq!(shown.unwrap_err().code, Code::NotFound);

        let began = Instant::now();
        let (epoch, durable) = tell("stop", Command::Suspend).await;
        assert_eq!(durable, Some(false), "the source can still vouch for a guest that runs");
        assert!(began.elapsed() < ms(400), "it has waited for the source");
        cut.await.unwrap();
        sleep(ms(10_000)).await;
        assert_eq!(tell("stop", Command::Suspend).await, (epoch, Some(true)));
        tell("end", Command::Wake { epoch }).await;
    });
}

#[test]
fn a_repeated_stop_does_not_wait_for_a_dead_source_that_nobody_remembers() {
    play(|scene| async move {
        scene.record(A, Harm::HostDisturbed, ms(10_000));
        scene.fleet.wires.lose_all(r#"h0 {"keep_stops"#, ms(10_000));
        scene.end_of(&scene.start(move_to(B)).await).await;
        scene.assert_last_host_answers_a_repeat(B, ".rescue").await;
    });
}
