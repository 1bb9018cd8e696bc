//! Bases that moves have brought. Each host's are as the script says.

use stillpoint_protocol::BaseReport;

use super::dry_runs::platform::Bare;
use super::local_disks::play_with_vm;
use super::*;
use crate::simulator::local_disks::new_vm;
use crate::simulator::operator::OWNER;

fn base(path: &str, content: u8, was_brought: bool, is_in_use: bool) -> BaseReport {
    BaseReport { path: path.into(), bytes: 1, digest: [content; 32], was_brought, is_in_use }
}

impl Scene {
    async fn give_bases(&self, host: &str, bases: &[BaseReport]) -> Arc<Bare> {
        let machine = Arc::new(Bare { bases: bases.to_vec().into(), ..Bare::default() });
        *self.node(host).platform.lock() = Some(machine.clone());
        self.fault(Kind::KillHost, host, ms(10)).await.await.unwrap();
        machine
    }
}

fn paths(machine: &Bare) -> Vec<String> {
    machine.bases.lock().iter().map(|base| base.path.clone()).collect()
}

#[test]
fn a_base_goes_only_if_another_host_has_its_content_for_good_and_no_rollout_runs() {
    play_with_vm(|scene| async move {
        let unused = ["kept", "used", "other", "spare", "alone"].map(|it| base(it, 1, true, false));
        let own = scene.give_bases(B, &unused).await;
        let theirs = [
            base("kept", 1, false, false),
            base("used", 1, true, true),
            base("other", 2, false, false),
            base("spare", 1, true, false),
        ];
        let theirs = scene.give_bases("h2", &theirs).await;
        sleep(ms(3000)).await;
        let order = NewRollout { hosts: vec![B.into()], ..NewRollout::default() };
        let start =
            |api: Arc<dyn FleetService>| async move { api.start_rollout(order, OWNER).await };
        let id = scene.operator.ask("roll", start).await.unwrap().id;
        sleep(ms(80_000)).await;
        assert_eq!(paths(&own).len(), 5);
        scene.cancel_rollout(id).await;
        sleep(ms(80_000)).await;
        assert_eq!(paths(&own), ["other", "spare", "alone"]);
        assert_eq!(paths(&theirs).len(), 4);
    });
}

#[test]
fn a_base_stays_for_a_lost_clone_and_then_for_its_orphaned_disk() {
    play_with_vm(|scene| async move {
        let own = scene.give_bases(B, &[base("base", 1, true, false)]).await;
        scene.give_bases("h2", &[base("base", 1, false, false)]).await;
        sleep(ms(3000)).await;
        let folder = &scene.node(B).computer.local_folder;
        folder.put_durably("base", Arc::default());
        folder.open("base").unwrap().write.store(1, Relaxed);
        let mut clone = NewGuest { host: Some(B.into()), ..new_vm("clone") };
        let disk = &mut clone.vm.as_mut().unwrap().disks[0];
        disk.format = DiskFormat::Qcow2;
        disk.backing = vec![VmBase { path: "base".into(), format: DiskFormat::Raw }];
        let create = |api: Arc<dyn FleetService>| async move { api.create_guest(clone).await };
        let id = scene.operator.ask("create", create).await.unwrap().id;
        scene.fault(Kind::PowerOff, B, ms(100)).await;
        sleep(ms(90_000)).await;
        scene.fleet.truth.allow_deletion(id.parse().unwrap());
        scene.fleet.truth.disks.allow_deletion("clone");
        let delete = |api: Arc<dyn FleetService>| async move {
            api.guest_call(&id, GuestCall::Delete).await
        };
        scene.operator.ask("delete", delete).await.unwrap();
        sleep(ms(90_000)).await;
        assert_eq!(paths(&own), ["base"]);

        let list = |api: Arc<dyn FleetService>| async move { api.disks(Filter::default()).await };
        let all = scene.operator.ask("disks", list).await.unwrap().disks;
        let base = all.iter().find(|it| it.host == B && it.paths == ["base"]).unwrap().id.clone();
        let remove = |api: Arc<dyn FleetService>| async move {
            api.delete_disks(&base, DiskRemoval { orphaned: false }).await
        };
        assert_eq!(scene.operator.ask("remove", remove).await.unwrap_err().code, Code::NotReady);
        assert_eq!(paths(&own), ["base"]);

        let orphan = all.into_iter().find(|it| it.guest == "clone").unwrap().id;
        let remove = |api: Arc<dyn FleetService>| async move {
            api.delete_disks(&orphan, DiskRemoval { orphaned: true }).await
        };
        scene.operator.ask("remove", remove).await.unwrap();
        sleep(ms(90_000)).await;
        assert!(paths(&own).is_empty());
    });
}
