//! Rollouts that shut VMs down needlessly, halt for good or mislead.

use stillpoint_runstate::RunState;

use super::*;
use crate::simulator::tenants::{Tenant, idle_guest};

fn of(hosts: &[&str]) -> NewRollout {
    NewRollout { hosts: hosts.iter().map(|it| it.to_string()).collect(), ..NewRollout::default() }
}

fn pinned(name: &str, host: &str) -> NewGuest {
    NewGuest { pinned: true, if_pinned: IfPinned::Shutdown, ..idle_guest(name.into(), host.into()) }
}

impl Scene {
    async fn let_to(&self, guest: NewGuest) -> Arc<Tenant> {
        Tenant::create(&self.operator, guest, Some(ms(0))).await.unwrap()
    }

    fn is_off(&self, tenant: &Tenant) -> bool {
        let mut copies = self.fleet.copies_of(tenant.id);
        copies.all(|it| it.inspect(|copy| copy.state().run_state() == RunState::Stopped))
    }

    async fn until_first_is_ready(&self, id: &str) {
        self.until_rollout(id, |it| it.hosts[0].state == TurnState::Ready).await;
    }
}

#[test]
#[should_panic(expected = "both replicas are off at once")]
fn a_rollout_shuts_down_one_member_of_a_spread_group_at_a_time() {
    play(|scene| async move {
        let spread = Some(Spread { group: "db".into(), by: "host".into() });
        let replica = |name, host| NewGuest { spread: spread.clone(), ..pinned(name, host) };
        let replicas =
            [scene.let_to(replica("one", B)).await, scene.let_to(replica("two", C)).await];
        let order = NewRollout { max_hosts_down: Some(2), ..of(&[B, C]) };
        let id = scene.order(order).await.unwrap().id;
        sleep(ms(20_000)).await;
        assert!(!replicas.iter().all(|it| scene.is_off(it)), "both replicas are off at once");
        scene.cancel_rollout(id).await;
    });
}

#[test]
#[should_panic(expected = "it is shut down for a patch that cannot begin")]
fn a_pinned_vm_runs_on_while_no_other_host_can_record_its_stop() {
    play(|scene| async move {
        let vm = scene.let_to(pinned("vm", B)).await;
        for host in [A, C] {
            scene.fault(Kind::KillHost, host, ms(60_000)).await;
        }
        sleep(ms(15_000)).await;
        let id = scene.order(of(&[B])).await.unwrap().id;
        sleep(ms(20_000)).await;
        assert!(!scene.is_off(&vm), "it is shut down for a patch that cannot begin");
        scene.cancel_rollout(id).await;
    });
}

#[test]
#[should_panic(expected = "a start that was refused for good acts on its repeat")]
fn a_start_that_is_refused_in_a_patch_is_retryable_or_stays_refused() {
    play(|scene| async move {
        scene.let_to(pinned("vm", B)).await;
        let id = scene.order(of(&[B])).await.unwrap().id;
        scene.until_first_is_ready(&id).await;
        let start = async || scene.give(B, "vm", "once", Command::Start { after: None }).await;
        let refusal = start().await.unwrap_err();
        scene.patch(&id, B, Ok(())).await;
        scene.until_rollout(&id, |it| it.state == RolloutState::Done).await;
        let is_kept = refusal.retryable || start().await.is_err();
        assert!(is_kept, "a start that was refused for good acts on its repeat");
    });
}

#[test]
#[should_panic(expected = "the retry is logged as a halt")]
fn a_retry_that_ends_a_halt_is_logged_as_no_halt() {
    play(|scene| async move {
        let id = scene.order(of(&[B, C])).await.unwrap().id;
        scene.until_first_is_ready(&id).await;
        scene.patch(&id, B, Err("no space".into())).await;
        sleep(ms(5000)).await;
        assert_eq!(scene.events_of_kind("rollout_halted").await.len(), 1);
        scene.tell(&id, RolloutOrder::Retry(B.into())).await.unwrap();
        sleep(ms(5000)).await;
        let halts = scene.events_of_kind("rollout_halted").await.len();
        assert!(halts == 1, "the retry is logged as a halt");
        scene.cancel_rollout(id).await;
    });
}

#[test]
#[should_panic(expected = "the soak halts for good")]
fn a_soak_goes_on_after_a_skipped_host_is_finished_by_hand() {
    play_with_hosts(4, true, 1, |scene| async move {
        let order = NewRollout { soak: Some(Span(ms(3000))), ..of(&[B, C, "h3"]) };
        let id = scene.order(order).await.unwrap().id;
        sleep(ms(3000)).await;
        let skipped =
            scene.rollout(&id).await.hosts_in(TurnState::Waiting).next().unwrap().name.clone();
        scene.tell(&id, RolloutOrder::Skip(skipped.clone())).await.unwrap();
        let by_hand = Finish { force: true, ..Finish::new(Ok(())) };
        scene.api().finish_patch(&id, &skipped, by_hand).await.unwrap();
        sleep(ms(5000)).await;
        scene.tell(&id, RolloutOrder::Resume(Default::default())).await.unwrap();
        sleep(ms(10_000)).await;
        assert!(scene.rollout(&id).await.state != RolloutState::Halted, "the soak halts for good");
        scene.cancel_rollout(id).await;
    });
}

#[test]
#[should_panic(expected = "the patched host stays out of service")]
fn a_failed_host_that_a_new_rollout_has_patched_takes_guests_again() {
    play(|scene| async move {
        for outcome in [Err("no space".into()), Ok(())] {
            let order = NewRollout { max_failures: Some(1), ..of(&[B]) };
            let id = scene.order(order).await.unwrap().id;
            scene.until_first_is_ready(&id).await;
            scene.patch(&id, B, outcome).await;
            sleep(ms(5000)).await;
        }
        assert!(
            !scene.api().host(B).await.unwrap().cordoned,
            "the patched host stays out of service"
        );
    });
}

#[test]
#[should_panic(expected = "a planned patch counts as a lost guest")]
fn a_vm_that_stays_through_a_reboot_is_never_counted_as_lost() {
    play(|scene| async move {
        scene.let_to(pinned("vm", B)).await;
        let id = scene.order(of(&[B])).await.unwrap().id;
        scene.until_first_is_ready(&id).await;
        scene.api().begin_patch(&id, B, "once").await.unwrap();
        scene.fault(Kind::PowerOff, B, ms(2000)).await;
        for _ in 0..3000 {
            let lost = scene.api().census().await.unwrap().guests_lost;
            assert!(lost == 0, "a planned patch counts as a lost guest");
            sleep(ms(5)).await;
        }
        scene.api().finish_patch(&id, B, Finish::new(Ok(()))).await.unwrap();
    });
}
