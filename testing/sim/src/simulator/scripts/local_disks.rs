//! Local folders in which somebody else has been at work.

use stillpoint_runstate::Command;

use super::dry_runs::platform::Bare;
use super::*;
use crate::simulator::local_disks::{Folder, new_vm};

pub fn play_with_vm<F: Future<Output = ()> + Send + 'static>(script: fn(Scene) -> F) {
    let calm = |dice: &Dice| Profile {
        hosts: 3,
        controllers: 1,
        embedded: true,
        guests: 3,
        has_disks: true,
        link_bytes_s: None,
        storm: Duration::ZERO,
        noise: Noise { loss: 0, delay: 0, repeat: 0, reset: 0, latency: 1, keeps_order: true },
        ..Profile::draw(dice)
    };
    for seed in 0..SEEDS {
        let records = crate::simulator::run(seed, true, calm, |fleet| async move {
            let operator = Operator::new(fleet.clone());
            while !operator.sees_all_hosts().await {
                sleep(ms(100)).await;
            }
            let bystander = NewGuest { host: Some("h2".into()), ..the_guest() };
            let client = operator.create_as(bystander).await.unwrap();
            let scene = Scene { fleet, operator, client };
            scene.create_vm(new_vm("vm")).await;
            script(scene).await;
        });
        let (trace, failures) = (records.trace.join("\n"), records.failures.join("\n"));
        assert!(failures.is_empty(), "{trace}\nseed {seed}: {failures}");
    }
}

impl Scene {
    async fn create_vm(&self, vm: NewGuest) {
        let new = NewGuest { host: Some(A.into()), ..vm };
        self.operator
            .ask("create", |api| async move { api.create_guest(new).await })
            .await
            .unwrap();
    }

    fn folder(&self, host: &str) -> Arc<Folder> {
        self.node(host).computer.local_folder.clone()
    }

    fn copy_of_folder(&self, host: &str) -> Folder {
        let copy = Folder::default();
        copy.copy_from(&self.folder(host));
        copy
    }

    /// Through that node's own API.
    async fn command_vm(&self, node: &str, command: Command) {
        let call = GuestCall::Command(CommandCall::new(self.operator.name("command"), command));
        let door = self.node(node).guest_door().unwrap();
        let served = door.life.spawn(async move { door.service.guest_call("vm", call).await });
        served.await.unwrap().unwrap();
    }

    async fn recover_vm(&self, order: Recover) -> Result<Guest> {
        let order = Recover { afresh: true, ..order };
        self.operator
            .ask("recover", |api| async move { api.recover_guest("vm", order).await })
            .await
    }

    async fn assert_does_not_boot_from(&self, old: Folder) {
        self.assert_does_not_boot_after(|| self.folder(A).copy_from(&old)).await;
    }

    async fn assert_does_not_boot_after(&self, going_back: impl FnOnce()) {
        self.reboot_with(A, going_back).await;
        let refusal = self.recover_vm(Recover::default()).await.expect_err("an older disk boots");
        assert!(refusal.detail.contains("from before"), "{refusal}");
    }

    /// Its folder may be mounted late.
    async fn reboot_with(&self, host: &str, meanwhile: impl FnOnce()) {
        let off = self.fault(Kind::PowerOff, host, ms(1000)).await;
        sleep(ms(500)).await;
        meanwhile();
        off.await.unwrap();
        sleep(ms(60_000)).await;
    }
}

#[test]
fn a_host_that_goes_back_within_one_run_of_its_vm_boots_no_older_disk() {
    play_with_vm(|scene| async move {
        let (old, files) = (Folder::default(), scene.node(A).disk.files.lock().clone());
        old.copy_from(&scene.folder(A));
        sleep(ms(310_000)).await;
        let restore = || {
            scene.folder(A).copy_from(&old);
            *scene.node(A).disk.files.lock() = files;
        };
        scene.reboot_with(A, restore).await;
        let order = Recover { afresh: true, ..Recover::default() };
        let booted = scene
            .operator
            .ask("recover", |api| async move { api.recover_guest("vm", order).await });
        let refusal = booted.await.expect_err("an older disk boots");
        assert!(refusal.detail.contains("from before"), "{refusal}");
        scene.operator.bring_back("vm", Some(A)).await.unwrap();
    });
}

#[test]
fn a_folder_that_is_copied_once_its_vm_has_ended_is_current_after_a_move_and_many_ticks() {
    play_with_vm(|scene| async move {
        let id = scene.start(NewMigration { guest: "vm".into(), ..unhurried(B) }).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
        sleep(ms(610_000)).await;
        scene.reboot_with(B, || {}).await;
        let backup = scene.copy_of_folder(B);
        scene.reboot_with(B, || scene.folder(B).restore_from(&backup)).await;
        assert_eq!(scene.operator.bring_back("vm", None).await.unwrap().host, B);
    });
}

#[test]
fn namesakes_that_replace_incoming_files_are_neither_booted_nor_removed() {
    const PATHS: [&str; 2] = ["vm.root", "vm/data"];
    play_with_vm(|scene| async move {
        let order = NewMigration { guest: "vm".into(), ..unhurried(B) };
        let (_, reached) = scene.hold_at(Step::Copying, order).await;
        let replace = || {
            drop(reached);
            PATHS.iter().for_each(|path| scene.folder(B).put_durably(path, Arc::default()));
        };
        scene.reboot_with(B, replace).await;
        scene.reboot_with(A, || {}).await;
        assert_eq!(scene.operator.bring_back("vm", None).await.unwrap().host, A);
        assert!(PATHS.iter().all(|path| scene.folder(B).open(path).is_some()));
    });
}

#[test]
fn a_deleted_vms_disk_stays_while_it_is_a_lost_clones_base() {
    play_with_vm(|scene| async move {
        scene.operator.delete_vm("vm").await.unwrap();
        sleep(ms(5000)).await;
        let mut clone = new_vm("clone");
        let disk = &mut clone.vm.as_mut().unwrap().disks[0];
        disk.format = DiskFormat::Qcow2;
        disk.backing.push(VmBase { path: "vm.root".into(), format: DiskFormat::Raw });
        scene.create_vm(clone).await;
        scene.reboot_with(A, || {}).await;
        let copies = scene.operator.disk_copies().await.unwrap();
        let base = copies.into_iter().find(|it| it.guest == "vm").unwrap();
        assert_eq!(base.state, DiskState::InUse);
        scene.operator.remove_copy(base.id, true).await.expect_err("a clone's base is removed");
        assert!(scene.folder(A).open("vm.root").is_some());
    });
}

#[test]
fn a_dry_run_waits_for_a_new_daemon_to_read_its_local_folder() {
    play_with_vm(|scene| async move {
        sleep(ms(3000)).await;
        scene.node(B).disk.troubles.least_delay.store(200, Relaxed);
        scene.fault(Kind::KillHost, B, ms(100)).await;
        let began = Instant::now();
        while began.elapsed() < ms(5000) {
            let order = NewRollout { hosts: vec![B.into()], dry_run: true, ..Default::default() };
            let is_drain = scene.fleet.stage.dice.percent(50);
            let rehearse = |api: Arc<dyn FleetService>| async move {
                match is_drain {
                    true => {
                        let order = NewDrain { dry_run: true, ..order.drain() };
                        api.start_drain(order, "ops").await.map(|it| it.blockers)
                    }
                    false => api.start_rollout(order, "ops").await.map(|it| it.blockers),
                }
            };
            assert_eq!(scene.operator.ask("dry run", rehearse).await.unwrap(), []);
            sleep(ms(50)).await;
        }
    });
}

#[test]
fn a_disk_that_was_given_up_does_not_boot_under_an_old_ledger_while_the_accepted_one_is_away() {
    play_with_vm(|scene| async move {
        let order = NewMigration { guest: "vm".into(), ..unhurried(B) };
        let (_, reached) = scene.hold_at(Step::Committed, order).await;
        let source_is_off = scene.fault(Kind::PowerOff, A, ms(10_000)).await;
        drop(reached);
        scene.until_copy(B, runs).await;
        sleep(ms(2000)).await;
        scene.fault(Kind::PowerOff, B, ms(1000)).await;
        sleep(ms(6000)).await;
        let is_away = scene.cut(Some(B), None, ms(60_000)).await;
        scene.cut(None, Some(B), ms(60_000)).await;
        source_is_off.await.unwrap();
        sleep(ms(20_000)).await;

        let old = scene.fleet.store.memory.backup();
        scene.fleet.truth.disks.allow_acceptance("vm", A);
        let (host, away) = (Some(A.into()), vec![B.to_owned()]);
        let (excuse, powered_off) = (away.clone(), away);
        let accept =
            Recover { host, accept_older_disks: true, excuse, powered_off, ..Recover::default() };
        let cut_off_once_accepted = async {
            let folder = scene.folder(A);
            let note = folder.names().into_iter().find(|it| it.starts_with(".notes")).unwrap();
            while String::from_utf8_lossy(&folder.open(&note).unwrap().text).contains(r#""line":0"#)
            {
                pass(ms(1)).await;
            }
            scene.cut(Some(A), None, ms(120_000)).await;
            scene.cut(None, Some(A), ms(120_000)).await;
        };
        let cut_off_once_accepted = tokio::time::timeout(ms(20_000), cut_off_once_accepted);
        let (answer, accepted) =
            tokio::join!(biased; scene.recover_vm(accept), cut_off_once_accepted);
        assert!(accepted.is_ok() && answer.is_err(), "{answer:?}");

        scene.roll_back(old).await;
        is_away.await.unwrap();
        sleep(ms(20_000)).await;
        let (excuse, powered_off) = (vec![A.to_owned()], vec![A.to_owned()]);
        let booted = scene.recover_vm(Recover { excuse, powered_off, ..Recover::default() }).await;
        let refusal = booted.expect_err("a disk that was given up boots");
        assert!(refusal.detail.contains(&format!("{A} may know")), "{refusal}");
        let copies = scene.operator.disk_copies().await.unwrap();
        assert!(copies.iter().all(|it| it.state != DiskState::Current), "{copies:?}");

        scene.fleet.truth.disks.allow_acceptance("vm", B);
        let (excuse, powered_off, host) = (vec![A.to_owned()], vec![A.to_owned()], Some(B.into()));
        let accept =
            Recover { host, accept_older_disks: true, excuse, powered_off, ..Recover::default() };
        assert_eq!(scene.recover_vm(accept).await.unwrap().host, B);
    });
}

#[test]
fn a_reboot_during_a_move_that_aborts_dates_the_folder() {
    play_with_vm(|scene| async move {
        let old = scene.copy_of_folder(A);
        let order = NewMigration { guest: "vm".into(), ..unhurried(B) };
        let (id, reached) = scene.hold_at(Step::Copying, order).await;
        scene.command_vm(CONTROLLER, Command::Reboot).await;
        let cancel = |api: Arc<dyn FleetService>| async move { api.cancel_migration(&id).await };
        scene.operator.ask("cancel", cancel).await.unwrap();
        drop(reached);
        sleep(ms(5000)).await;
        scene.assert_does_not_boot_from(old).await;
    });
}

#[test]
fn a_daemons_restart_puts_off_no_tick() {
    play_with_vm(|scene| async move {
        let old = scene.copy_of_folder(A);
        sleep(ms(200_000)).await;
        scene.fault(Kind::KillHost, A, ms(1000)).await;
        sleep(ms(105_000)).await;
        scene.assert_does_not_boot_from(old).await;
    });
}

#[test]
fn a_suspension_at_the_round_puts_off_no_tick() {
    play_with_vm(|scene| async move {
        let old = scene.copy_of_folder(A);
        sleep(ms(270_000)).await;
        scene.command_vm(CONTROLLER, Command::Suspend).await;
        sleep(ms(50_000)).await;
        let epoch = scene.process().peek(|it| it.state().suspended_at).unwrap();
        scene.command_vm(CONTROLLER, Command::Wake { epoch }).await;
        sleep(ms(30_000)).await;
        scene.assert_does_not_boot_from(old).await;
    });
}

#[test]
fn a_frozen_vm_puts_off_no_other_vms_tick() {
    play_with_vm(|scene| async move {
        for name in ["first", "second", "third"] {
            scene.create_vm(new_vm(name)).await;
        }
        let (old, mut others) = (scene.copy_of_folder(A), scene.node(A).computer.processes());
        others.retain(|it| it.shape.name != "vm");
        scene.record(A, Harm::HostDisturbed, ms(305_000));
        others.iter().for_each(|it| it.freeze());
        sleep(ms(305_000)).await;
        scene.assert_does_not_boot_from(old).await;
    });
}

#[test]
fn a_tick_that_only_the_host_has_noted_keeps_an_older_disk_from_booting() {
    play_with_vm(|scene| async move {
        let old = scene.copy_of_folder(A);
        // The controller gets no heartbeat that has a tick.
        scene.record(A, Harm::HostDisturbed, ms(20_000));
        scene.fleet.wires.lose_all("ticks", ms(20_000));
        scene.command_vm(A, Command::Reboot).await;
        sleep(ms(1000)).await;
        let off = scene.fault(Kind::PowerOff, A, ms(1000)).await;
        sleep(ms(500)).await;
        scene.folder(A).copy_from(&old);
        off.await.unwrap();
        for _ in 0..300 {
            assert!(scene.recover_vm(Recover::default()).await.is_err(), "an older disk boots");
            sleep(ms(100)).await;
        }
        scene.operator.bring_back("vm", Some(A)).await.unwrap();
    });
}

#[test]
fn a_run_that_no_daemon_has_seen_dates_the_folder() {
    play_with_vm(|scene| async move {
        sleep(ms(1000)).await;
        let old = scene.copy_of_folder(A);
        let away = scene.fault(Kind::KillHost, A, ms(400_000)).await;
        sleep(ms(390_000)).await;
        scene.fault(Kind::KillGuest, A, ms(1)).await;
        away.await.unwrap();
        sleep(ms(10_000)).await;
        scene.assert_does_not_boot_from(old).await;
    });
}

#[test]
fn a_move_that_takes_long_puts_off_no_tick() {
    play_with_vm(|scene| async move {
        let old = scene.copy_of_folder(A);
        sleep(ms(280_000)).await;
        let order = NewMigration { guest: "vm".into(), ..unhurried(B) };
        let _reached = scene.hold_at(Step::Copying, order).await;
        sleep(ms(20_000)).await;
        scene.assert_does_not_boot_from(old).await;
    });
}

#[test]
fn a_folder_that_is_restored_before_its_daemon_returns_does_not_boot() {
    play_with_vm(|scene| async move {
        let old = scene.copy_of_folder(A);
        let away = scene.fault(Kind::KillHost, A, ms(400_000)).await;
        sleep(ms(390_000)).await;
        scene.fault(Kind::KillGuest, A, ms(1)).await;
        scene.folder(A).restore_from(&old);
        away.await.unwrap();
        sleep(ms(10_000)).await;
        scene.recover_vm(Recover::default()).await.expect_err("an older disk boots");
    });
}

#[test]
fn an_image_whose_unpacked_size_is_still_being_read_does_not_move() {
    play_with_vm(|scene| async move {
        let slow = Bare { compressed: Some((ms(60_000), 1 << 50)), ..Bare::default() };
        *scene.node(A).platform.lock() = Some(Arc::new(slow));
        scene.fault(Kind::KillHost, A, ms(10)).await;
        sleep(ms(10_000)).await;
        let id = scene.start(NewMigration { guest: "vm".into(), ..unhurried(B) }).await;
        scene.record(A, Harm::HostDisturbed, ms(20_000));
        assert_eq!(scene.outcome_of(&id).await, Outcome::Aborted, "it fills its destination");
    });
}

#[test]
fn a_daemons_second_restart_puts_off_no_tick() {
    play_with_vm(|scene| async move {
        sleep(ms(1000)).await;
        scene.fault(Kind::KillHost, A, ms(1000)).await;
        sleep(ms(15_000)).await;
        let old = scene.copy_of_folder(A);
        sleep(ms(200_000)).await;
        scene.fault(Kind::KillHost, A, ms(1000)).await;
        sleep(ms(105_000)).await;
        scene.assert_does_not_boot_from(old).await;
    });
}

#[test]
fn a_dead_guest_leaves_its_successors_date_alone() {
    play_with_vm(|scene| async move {
        sleep(ms(1000)).await;
        scene.fault(Kind::PowerOff, A, ms(1000)).await.await.unwrap();
        // Its folder may be mounted late.
        let began = Instant::now();
        while let Err(refusal) = scene.operator.bring_back("vm", None).await {
            assert!(began.elapsed() < ms(60_000), "{refusal}");
            sleep(ms(100)).await;
        }
        scene.command_vm(CONTROLLER, Command::Reboot).await;
        let folder = scene.folder(A);
        let note = folder.names().into_iter().find(|it| it.starts_with(".notes")).unwrap();
        let before = folder.open(&note).unwrap().text.clone();
        sleep(ms(15_000)).await;
        assert!(folder.open(&note).unwrap().text == before, "the dead guest has had a tick");
    });
}

#[test]
fn a_folder_that_is_restored_just_after_its_daemon_has_returned_does_not_boot() {
    play_with_vm(|scene| async move {
        let old = scene.copy_of_folder(A);
        let away = scene.fault(Kind::KillHost, A, ms(400_000)).await;
        sleep(ms(390_000)).await;
        scene.fault(Kind::KillGuest, A, ms(1)).await;
        away.await.unwrap();
        scene.assert_does_not_boot_after(|| scene.folder(A).restore_from(&old)).await;
    });
}

#[test]
fn a_restored_folder_that_lacks_only_a_minute_of_its_vms_run_boots_once_it_is_accepted() {
    play_with_vm(|scene| async move {
        sleep(ms(10_000)).await;
        let old = scene.copy_of_folder(A);
        sleep(ms(60_000)).await;
        scene.assert_does_not_boot_after(|| scene.folder(A).restore_from(&old)).await;
        assert_eq!(scene.operator.disk_copies().await.unwrap()[0].state, DiskState::InDoubt);
        scene.operator.bring_back("vm", Some(A)).await.unwrap();
    });
}

#[test]
fn a_folder_that_is_copied_as_its_vm_arrives_does_not_boot_once_it_is_restored() {
    play_with_vm(|scene| async move {
        let id = scene.start(NewMigration { guest: "vm".into(), ..unhurried(B) }).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
        let old = scene.copy_of_folder(B);
        scene.reboot_with(B, || scene.folder(B).restore_from(&old)).await;
        scene.recover_vm(Recover::default()).await.expect_err("an older disk boots");
    });
}

#[test]
fn a_restore_that_puts_the_note_back_long_before_the_disks_does_not_boot() {
    play_with_vm(|scene| async move {
        sleep(ms(10_000)).await;
        let (old, folder) = (scene.copy_of_folder(A), scene.folder(A));
        scene.reboot_with(A, || {}).await;
        let note = folder.names().into_iter().find(|it| it.starts_with(".notes")).unwrap();
        scene.reboot_with(A, || folder.put_durably(&note, old.open(&note).unwrap())).await;
        let note_by_then = folder.open(&note).unwrap();
        let disks_follow = || {
            folder.restore_from(&old);
            folder.put_durably(&note, note_by_then);
        };
        scene.assert_does_not_boot_after(disks_follow).await;
    });
}
