//! Ends a move that the VM's old supervisor cannot make safely.

use std::time::Duration;

use stillpoint_api::{Accelerator, Vm};
use stillpoint_machine::{Machine, MachineError, Status};
use stillpoint_protocol::{Ability, Plan, Release};
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// From this machine type on, QEMU stops its guest by itself, unless it was started with a flag.
const FIRST_TYPE_THAT_DOES_NOT_WAIT: (u32, u32) = (11, 1);

/// Returns as soon as the move is not safe. Any other failure is left to the copy.
pub async fn until_unsafe(machine: &dyn Machine, plan: &Plan) -> MachineError {
    if let Some(vm) = Vm::shown(&machine.shape().machine).filter(may_be_at_risk) {
        while let Ok(status) = machine.status().await
            && is_old(&status)
        {
            match danger(&vm, &status, plan.destination) {
                Some(cause) => return MachineError::Invalid(cause.into()),
                None => sleep(LOOK_EVERY).await,
            }
        }
    }
    std::future::pending().await
}

fn may_be_at_risk(vm: &Vm) -> bool {
    does_not_wait(vm) || needs_checks(vm)
}

fn is_old(status: &Status) -> bool {
    status.build.is_some() && !Release::of_build(status.build.as_deref()).can(Ability::HoldStreams)
}

fn danger(vm: &Vm, status: &Status, destination: Option<Release>) -> Option<&'static str> {
    let is_checked = Release::of_build(status.build.as_deref()).can(Ability::CheckOwnStream)
        || destination.is_some_and(|it| it.can(Ability::CheckOldStream));
    if does_not_wait(vm) && !status.state.is_at_rest() {
        return Some(
            "a release before 0.5.0 started this VM, whose machine type could then run despite a \
             pause during the move; pause it without a ttl for this one move",
        );
    }
    (needs_checks(vm) && !is_checked).then_some(
        "release 0.3.0 started this VM, and its destination is not known to check its memory and \
         read-only disks; upgrade that host and the controllers",
    )
}

fn does_not_wait(vm: &Vm) -> bool {
    let version = || {
        let (major, minor) = vm.machine_type.as_ref()?.rsplit_once('-')?.1.split_once('.')?;
        Some((major.parse().ok()?, minor.parse().ok()?))
    };
    version() >= Some(FIRST_TYPE_THAT_DOES_NOT_WAIT)
}

fn needs_checks(vm: &Vm) -> bool {
    vm.accelerator == Some(Accelerator::Tcg) && !vm.compare_memory
        || vm.disks.iter().any(|disk| disk.read_only)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};
    use stillpoint_runstate::{Authority, HoldKind};

    use super::*;

    fn is_refused(vm: Value, build: &str, guest: &Authority, to: Option<Release>) -> bool {
        let status = json!({"state": guest.state(), "steps": [], "build": build});
        let (vm, status) =
            (serde_json::from_value(vm).unwrap(), serde_json::from_value(status).unwrap());
        may_be_at_risk(&vm) && is_old(&status) && danger(&vm, &status, to).is_some()
    }

    #[test]
    fn an_old_vm_of_a_new_machine_type_moves_only_while_it_is_at_rest() {
        let (running, mut held) = (Authority::owner(), Authority::owner());
        held.halted(HoldKind::DiskError).unwrap();
        for (kind, build, guest, expected) in [
            ("pc-q35-11.1", "0.4.0", &running, true),
            ("pc-q35-11.1", "0.4.0", &held, false),
            ("pc-q35-11.0", "0.4.0", &running, false),
            ("pc-q35-11.1", "0.5.0", &running, false),
        ] {
            let vm = json!({"machine_type": kind});
            assert_eq!(is_refused(vm, build, guest, None), expected, "{kind} of {build}");
        }
    }

    #[test]
    fn a_vm_of_0_3_goes_only_to_a_host_that_checks_it() {
        let reader = json!({"disks": [{"path": "/base", "read_only": true}]});
        for vm in [json!({"accelerator": "tcg"}), reader] {
            let is_refused = |build, to| is_refused(vm.clone(), build, &Authority::owner(), to);
            assert!(is_refused("0.3.0", Some(Release(0, 4, 0))) && is_refused("0.3.0", None));
            assert!(!is_refused("0.3.0", Some(Release(0, 5, 0))) && !is_refused("0.4.0", None));
        }
        assert!(!is_refused(json!({"accelerator": "kvm"}), "0.3.0", &Authority::owner(), None));
    }
}
