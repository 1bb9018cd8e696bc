//! The same on fleets that also have VMs: with local disks and bases, running, stopped and lost.

use super::platform::Bare;
use super::*;
use crate::simulator::local_disks::new_vm;

const BASE: &str = "base";

pub async fn equip(fleet: &Arc<Fleet>) {
    for host in &fleet.hosts {
        *host.platform.lock() = Some(Arc::new(Bare::default()));
        host.computer.local_folder.put_durably(BASE, Arc::default());
        host.computer.local_folder.open(BASE).unwrap().write.store(1, Relaxed);
        fleet.inflict(Kind::KillHost, host, ms(10)).await;
    }
}

pub async fn add(operator: &Operator) {
    let (fleet, dice) = (&operator.fleet, &operator.fleet.stage.dice);
    for _ in 0..dice.range(2..=6) {
        let (name, host) = (operator.name("vm"), dice.pick(&fleet.hosts));
        let mut guest = NewGuest { host: Some(host.name.clone()), ..new_vm(&name) };
        let disk = &mut guest.vm.as_mut().unwrap().disks[0];
        if dice.percent(40) {
            disk.path = "root".into();
        }
        let is_clone = dice.percent(40);
        if is_clone {
            disk.format = DiskFormat::Qcow2;
            disk.backing = vec![VmBase { path: BASE.into(), format: DiskFormat::Raw }];
        }
        if dice.percent(30) {
            draw_rules(dice, &mut guest);
        }
        fleet.truth.note_rules(&guest);
        let made = operator.ask("create", |api| async move { api.create_guest(guest).await });
        if made.await.is_err() {
            continue;
        } else if is_clone {
            fleet.stage.mark("a clone");
        }
        match dice.range(0..4) {
            0 => stop(fleet, name).await,
            1 => {
                let (node, from) = (host.name.clone(), fleet.stage.now());
                let fault = Fault { node, harm: Harm::ProcessDied, from, until: Some(from) };
                fleet.stage.record(Event::Fault(fault));
                let processes = host.computer.processes();
                processes.iter().filter(|it| it.shape.name == name).for_each(|it| it.end(true));
                fleet.stage.mark("a lost VM");
            }
            _ => {}
        }
    }
}

async fn stop(fleet: &Fleet, name: String) {
    let shutdown = stillpoint_runstate::Command::Shutdown { timeout: ms(0), force: true };
    let call = GuestCall::Command(CommandCall::new("off", shutdown));
    let door = fleet.controllers[0].guest_door().unwrap();
    let life = door.life.clone();
    let stopped = life.spawn(async move { door.service.guest_call(&name, call).await });
    stopped.await.unwrap().unwrap();
    fleet.stage.mark("a stopped VM");
}

fn compare_with_vms<F: Future<Output = Ends> + Send + 'static>(
    runs: fn(Arc<Operator>, NewRollout) -> F,
) {
    let marks = compare_on(runs, seeds(), |dice| Profile {
        has_disks: true,
        link_bytes_s: Some(8 << 20),
        ..calm(dice)
    });
    assert!(["a clone", "a lost VM", "a stopped VM"].iter().all(|it| marks.contains(*it)));
}

#[test]
fn a_drain_of_vms_ends_as_its_dry_run_said() {
    compare_with_vms(drain);
}

#[test]
fn a_rollout_of_vms_ends_as_its_dry_run_said() {
    compare_with_vms(|operator, order| roll(operator, order, LANDING));
}
