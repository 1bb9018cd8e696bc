//! A deleted guest stays deleted, whoever forgets.

mod horizon;
mod namesakes;

use serde_json::json;
use stillpoint_protocol::SigningKey;
use stillpoint_protocol::record::{HOLDER, Offer, Version};
use stillpoint_runstate::{Tenure, recovered_generation};

use super::*;
use crate::simulator::ledger::LEDGER;

impl Scene {
    pub async fn delete_through(&self, node: &str) -> Result<GuestReply> {
        self.client.intend_to_delete();
        self.call(node, GuestCall::Delete).await
    }

    async fn assert_stays_deleted(&self) {
        for _ in 0..100 {
            sleep(ms(100)).await;
            assert!(self.client.show().await.is_err());
        }
        assert_eq!(self.client.show().await.unwrap_err().code, Code::NotFound);
    }

    async fn create_again(&self) -> Result<Guest> {
        self.operator.ask("create", |api| async move { api.create_guest(the_guest()).await }).await
    }
}

#[test]
fn a_change_that_is_repeated_by_name_leaves_a_later_guest_alone() {
    play(|scene| async move {
        let pin = async |number: u32| scene.pin_under("h", &format!("pin-{number}")).await;
        let first = scene.create_idle("h", B).await;
        // The record keeps the last eight, and receipts the others.
        for number in 0..10 {
            pin(number).await.unwrap();
        }
        scene.delete_idle(first).await;
        let second = scene.create_idle("h", B).await;
        for number in [0, 9] {
            assert_eq!(pin(number).await.expect_err("it has acted again").code, Code::TooOld);
        }
        assert!(pin(10).await.unwrap().rules.pinned);
        scene.delete_idle(second).await;
        scene.create_idle("h", B).await;
        assert_eq!(pin(9).await.expect_err("it has acted on the third").code, Code::TooOld);
        scene.roll_back(Backup::default()).await;
        sleep(ms(15_000)).await;
        assert_eq!(pin(9).await.expect_err("it has acted after the loss").code, Code::TooOld);
    });
}

/// See `journal/bugs/repeated-change-acts-on-a-namesake.md`.
#[test]
#[should_panic(expected = "a new change is refused")]
fn a_new_change_by_a_reused_name_is_taken_after_a_lost_ledger() {
    play(|scene| async move {
        scene.pin_and_delete(scene.create_idle("h", B).await).await;
        scene.create_idle("h", B).await;
        scene.roll_back(Backup::default()).await;
        sleep(ms(15_000)).await;
        scene.pin_under("h", "another").await.expect("a new change is refused");
    });
}

impl Scene {
    async fn pin_under(&self, guest: &str, request_id: &str) -> Result<Guest> {
        let (guest, request_id) = (guest.to_owned(), Some(request_id.into()));
        let change = GuestChange { pinned: Some(Some(true)), request_id, ..Default::default() };
        self.operator.ask("pin", |api| async move { api.change_guest(&guest, change).await }).await
    }

    /// Returns once B has dropped its rules.
    async fn pin_and_delete(&self, guest: Guest) {
        self.pin_under("h", "once").await.unwrap();
        self.delete_idle(guest).await;
        sleep(ms(10_000)).await;
    }
}

#[test]
fn a_repeated_change_spares_a_namesake_if_the_ledger_is_lost_while_the_name_is_free() {
    async fn script(scene: Scene, has_an_old_disk: bool) {
        let first = scene.create_idle("h", B).await;
        let disk = has_an_old_disk.then(|| scene.fleet.store.memory.backup());
        scene.pin_and_delete(first).await;
        scene.roll_back(disk.unwrap_or_default()).await;
        sleep(ms(15_000)).await;
        let second = scene.create_idle("h", B).await;
        let repeat = scene.pin_under("h", "once").await;
        assert_eq!(repeat.expect_err("it has acted again").code, Code::TooOld);
        assert!(scene.pin_under(&second.id, "another").await.unwrap().rules.pinned);
    }
    play(|scene| script(scene, false));
    play(|scene| script(scene, true));
}

#[test]
fn a_repeated_change_spares_a_namesake_if_the_earlier_guests_host_is_lost_with_the_ledger() {
    play(|scene| async move {
        scene.pin_and_delete(scene.create_idle("h", B).await).await;
        scene.lose_b_and_restart_on(Backup::default()).await;
        scene.excuse_b().await;
        scene.create_idle("h", A).await;
        let repeat = scene.pin_under("h", "once").await;
        assert_eq!(repeat.expect_err("it has acted again").code, Code::TooOld);
    });
}

#[test]
fn a_deletion_outlives_a_daemon_that_dies_in_it() {
    play(|scene| async move {
        scene.fault(Kind::HostDisk, A, ms(3000)).await;
        scene.cut(Some(A), None, ms(3000)).await;
        let kill = async {
            scene.until_copy(A, |copy| copy.state().tenure == Tenure::Ended).await;
            sleep(ms(20)).await;
            scene.fault(Kind::KillHost, A, ms(100)).await;
        };
        drop(tokio::join!(biased; scene.delete_through(A), kill));
        scene.assert_stays_deleted().await;
    });
}

#[test]
fn an_acknowledged_deletion_outlives_the_hosts_power() {
    play(|scene| async move {
        let outage = scene.fault(Kind::KillController, CONTROLLER, ms(3000)).await;
        scene.delete_through(A).await.unwrap();
        scene.fault(Kind::PowerOff, A, ms(100)).await;
        outage.await.unwrap();
        scene.assert_stays_deleted().await;
    });
}

#[test]
fn an_acknowledged_deletion_outlives_its_host() {
    play(|scene| async move {
        scene.delete_through(A).await.unwrap();
        scene.fault(Kind::WipeHost, A, ms(100)).await;
        scene.assert_stays_deleted().await;
    });
}

#[test]
fn a_deletion_outlives_a_ledger_from_before_the_guests_last_move() {
    play(|scene| async move {
        let disk = scene.fleet.store.memory.backup();
        let id = scene.start(move_to(B)).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
        scene.delete_through(CONTROLLER).await.unwrap();
        sleep(ms(3000)).await;
        scene.roll_back(disk).await;
        scene.assert_stays_deleted().await;
    });
}

#[test]
fn a_repeated_create_does_not_act_after_the_ledger_has_lost_its_disk() {
    play(|scene| async move {
        scene.roll_back(Backup::default()).await;
        sleep(ms(200)).await;
        assert_eq!(scene.create_again().await.unwrap().id, scene.client.created.id);
        scene.delete_through(CONTROLLER).await.unwrap();
        sleep(ms(3000)).await;
        scene.roll_back(Backup::default()).await;
        sleep(ms(200)).await;
        assert_eq!(scene.create_again().await.unwrap_err().code, Code::NotFound);
    });
}

#[test]
fn a_controller_that_lags_does_not_call_a_deleted_guest_lost() {
    play_with_three_controllers(|scene| async move {
        scene.fault(Kind::PowerOff, A, ms(100)).await;
        sleep(ms(5000)).await;
        assert!(scene.call("c1", GuestCall::History).await.unwrap_err().code == Code::Lost);
        scene.cut(Some(LEDGER), Some("c1"), ms(2000)).await;
        scene.delete_through("c0").await.unwrap();
        assert!(scene.call("c1", GuestCall::History).await.unwrap_err().retryable);
        sleep(ms(5000)).await;
        scene.assert_stays_deleted().await;
    });
}

#[test]
fn a_deletion_outlives_a_ledger_from_the_middle_of_the_guests_last_move() {
    play(|scene| async move {
        let (id, reached) = scene.hold_at(Step::FinalPause, move_to(B)).await;
        let disk = scene.fleet.store.memory.backup();
        drop(reached);
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
        scene.delete_through(CONTROLLER).await.unwrap();
        sleep(ms(3000)).await;
        // The ledger hears of the deletion first, and then of the move.
        scene.fault(Kind::KillHost, A, ms(8000)).await;
        scene.fleet.wires.lose_all("question", ms(3000));
        scene.roll_back(disk).await;
        scene.assert_stays_deleted().await;
    });
}

#[test]
fn a_repeated_create_waits_for_the_carriers_of_its_name_after_an_old_ledger_disk() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        let disk = scene.fleet.store.memory.backup();
        let request_id = Some("create-h".into());
        let order = NewGuest { name: "h".into(), host: None, request_id, ..the_guest() };
        let first = scene.operator.create_as(order.clone()).await.unwrap().created.clone();
        sleep(ms(2000)).await;
        scene.fault(Kind::KillHost, &first.host, ms(20_000)).await;
        scene.roll_back(disk).await;
        sleep(ms(10_000)).await;

        scene.record(CONTROLLER, Harm::HostDisturbed, ms(1000));
        scene.fleet.wires.lose_all(r#"{"exchange""#, ms(1000));
        let repeat =
            scene.operator.ask("create", |api| async move { api.create_guest(order).await });
        assert!(repeat.await.expect_err("a second guest is made").retryable);
    });
}

#[test]
fn a_host_says_of_which_recovery_its_deleted_copy_was_and_forgets_one_that_is_superseded() {
    play(|scene| async move {
        let outage = scene.fault(Kind::KillController, CONTROLLER, ms(5000)).await;
        scene.delete_through(A).await.unwrap();
        let id = scene.client.guest;
        let asked = scene.as_controller(A, async |host| {
            assert_eq!(host.inventory(true, Vec::new(), None).await?.deleted_at, [(id, 0)]);
            assert_eq!(
                host.traces(id, None, None).await?.outdated_below,
                recovered_generation(0, 0)
            );
            Ok::<_, Problem>(())
        });
        asked.await.unwrap();
        outage.await.unwrap();
        scene.assert_stays_deleted().await;

        let graves = scene.as_controller(A, async |host| {
            host.forget_deleted(Vec::new(), Some(vec![id]), None, None).await?;
            host.inventory(true, Vec::new(), None).await.map(|it| it.graves)
        });
        assert_eq!(graves.await.unwrap(), []);
    });
}

impl Scene {
    pub(super) async fn guests(&self, filter: Filter) -> Vec<GuestSummary> {
        let list = |api: Arc<dyn FleetService>| async move { api.guests(filter).await };
        self.operator.ask("guests", list).await.unwrap().items
    }

    pub(super) async fn listed(&self, name: &str) -> Option<GuestSummary> {
        self.guests(Filter::default()).await.into_iter().find(|it| it.name == name)
    }

    /// One that no client calls.
    pub(super) async fn delete_idle(&self, guest: Guest) {
        self.fleet.truth.allow_deletion(guest.id.parse().unwrap());
        let delete = |api: Arc<dyn FleetService>| async move {
            api.guest_call(&guest.id, GuestCall::Delete).await
        };
        self.operator.ask("delete", delete).await.unwrap();
    }

    /// Simulated hosts do not say which machines they are, so no entry has their addresses.
    async fn tell_a_where_b_is(&self) {
        let entry = json!({
            "subject": format!("{HOLDER}{B}"),
            "version": Version::default(),
            "value": json!({"machine": {"address": B}}).to_string(),
        });
        let put = vec![SigningKey::insecure(0).sign("", &serde_json::from_value(entry).unwrap())];
        let offer = Offer { put, ..Offer::default() };
        self.as_controller(A, async |host| host.exchange(offer).await).await.unwrap();
    }

    /// The ledger has yet to return.
    async fn delete_without_the_ledger(&self) -> JoinHandle<()> {
        sleep(ms(3000)).await;
        let outage = self.fault(Kind::KillController, CONTROLLER, ms(3000)).await;
        self.tell_a_where_b_is().await;
        self.delete_through(A).await.unwrap();
        assert!(self.fleet.has_grave(self.client.guest));
        outage
    }
}

#[test]
fn a_deleted_guest_is_not_listed_while_its_host_is_cut_off() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        scene.tell_a_where_b_is().await;
        scene.cut(Some(A), Some(CONTROLLER), ms(20_000)).await;
        scene.delete_through(A).await.unwrap();
        assert!(scene.fleet.has_grave(scene.client.guest));
        sleep(ms(10_000)).await;
        assert!(scene.listed("g").await.is_none(), "a deleted guest is listed");
    });
}

#[test]
fn a_deletion_that_only_its_host_knew_of_outlives_that_hosts_disk() {
    play(|scene| async move {
        let outage = scene.delete_without_the_ledger().await;
        scene.swap_disk(A, Files::new()).await;
        outage.await.unwrap();
        sleep(ms(10_000)).await;
        assert!(scene.listed("g").await.is_none(), "a deleted guest is listed");
    });
}

#[test]
fn a_deletion_that_only_its_host_knew_of_outlives_that_hosts_retirement() {
    play(|scene| async move {
        let outage = scene.delete_without_the_ledger().await;
        scene.fleet.lose_for_good(&scene.node(A));
        outage.await.unwrap();
        sleep(ms(10_000)).await;
        scene.operator.retire_the_dead().await.unwrap();
        assert!(scene.listed("g").await.is_none(), "a deleted guest is listed");
    });
}

#[test]
fn a_deleted_guests_create_does_not_act_again_once_only_carriers_know_of_it() {
    async fn script(scene: Scene, is_lost: bool) {
        if is_lost {
            scene.fault(Kind::PowerOff, A, ms(100)).await;
        }
        sleep(ms(5000)).await;
        scene.delete_through(CONTROLLER).await.unwrap();
        sleep(ms(3000)).await;
        scene.swap_disk(A, Files::new()).await;
        scene.roll_back(Backup::default()).await;
        sleep(ms(8000)).await;
        assert_eq!(scene.create_again().await.expect_err("it acts again").code, Code::NotFound);
    }
    play(|scene| script(scene, false));
    play(|scene| script(scene, true));
}

#[test]
fn a_guest_is_unconfirmed_while_its_host_is_cut_off() {
    play(|scene| async move {
        sleep(ms(3000)).await;
        scene.cut(None, Some(A), ms(15_000)).await;
        let cut = scene.cut(Some(A), None, ms(15_000)).await;
        sleep(ms(10_000)).await;
        assert!(scene.listed("g").await.unwrap().doubts.unconfirmed);
        cut.await.unwrap();
        sleep(ms(5000)).await;
        assert_eq!(scene.listed("g").await.unwrap().doubts, Doubts::default());
    });
}

#[test]
fn a_host_with_an_empty_disk_does_not_say_that_its_guest_has_no_labels() {
    play(|scene| async move {
        let labels = Labels::from([("tier".into(), "web".into())]);
        let new = NewGuest { name: "h".into(), request_id: None, labels, ..the_guest() };
        let scene = Scene { client: scene.operator.create_as(new).await.unwrap(), ..scene };
        scene.fault(Kind::KillController, CONTROLLER, ms(2000)).await;
        scene.swap_disk(A, Files::new()).await;
        let mut answers = Vec::new();
        for _ in 0..8000 {
            if let Ok(GuestReply::Guest(shown)) = scene.call(A, GuestCall::Show).await {
                answers.push((shown.doubts.rules_unknown, shown.rules.labels.len()));
            }
            sleep(ms(1)).await;
        }
        answers.dedup();
        assert_eq!(answers, [(true, 0), (false, 1)]);
    });
}

#[test]
fn carriers_that_have_missed_a_deletion_do_not_make_its_guest_plainly_lost() {
    play(|scene| async move {
        let guest = scene.create_idle("h", B).await;
        sleep(ms(3000)).await;
        for host in [A, "h2"] {
            scene.fault(Kind::KillHost, host, ms(10_000)).await;
        }
        scene.delete_idle(guest).await;
        sleep(ms(8000)).await;
        scene.lose_b_and_restart_on(Backup::default()).await;
        scene.retire_b().await;
        assert!(scene.listed("h").await.unwrap().doubts.maybe_deleted);
    });
}
