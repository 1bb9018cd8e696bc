//! Local folders in which somebody else has been at work.

use super::*;
use crate::simulator::local_disks::{Folder, new_vm};

fn play_with_vm<F: Future<Output = ()> + Send + 'static>(script: fn(Scene) -> F) {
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
fn a_folder_that_is_copied_whole_after_a_move_and_many_ticks_is_current() {
    play_with_vm(|scene| async move {
        let id = scene.start(NewMigration { guest: "vm".into(), ..unhurried(B) }).await;
        assert_eq!(scene.outcome_of(&id).await, Outcome::Committed);
        sleep(ms(610_000)).await;
        let copy = || {
            let other = Folder::default();
            other.copy_from(&scene.folder(B));
            scene.folder(B).copy_from(&other);
        };
        scene.reboot_with(B, copy).await;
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
        let orphan = copies.into_iter().find(|it| it.state == DiskState::Orphaned).unwrap();
        scene.operator.remove_copy(orphan.id, true).await.expect_err("a clone's base is removed");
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
