//! Tries on an empty VM what the runner relies on, since QEMU's versions differ in it.

use std::io::{Error, Result};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use stillpoint_api::{QemuOffer, Vm, WriteLog};
use stillpoint_machine::Shape;

use super::log_trial;
use crate::definition::Opened;
use crate::files::Policy;
use crate::process::launch::Qemu;
use crate::process::memory::Ram;
use crate::process::qmp::Qmp;
use crate::runner;

const MEMORY_BYTES: u64 = 16 << 20;
const PATIENCE: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(1);
/// A QEMU that ends a stream by itself has done so by then.
const PASSES: u64 = 20;

/// One QEMU serves both trials, unless one fails.
pub fn rehearse(policy: &Policy, offer: &QemuOffer) -> Result<WriteLog> {
    let both = with_empty_vm(policy, offer, log_trial::open_with_devices, |qmp, ram| {
        log_trial::prove(qmp, ram, |_| {}).and_then(|()| try_a_stream(qmp))
    });
    let Err(cause) = both else { return Ok(WriteLog::default()) };
    with_empty_vm(policy, offer, open_bare, |qmp, _| try_a_stream(qmp))?;
    Ok(WriteLog { unproved: Some(cause.to_string()), ..WriteLog::default() })
}

fn open_bare(vm: &mut Vm) -> Result<Opened> {
    Opened::without_devices(vm).map_err(Error::other)
}

fn with_empty_vm(
    policy: &Policy,
    offer: &QemuOffer,
    open: fn(&mut Vm) -> Result<Opened>,
    trial: impl FnOnce(&mut Qmp, &Ram) -> Result<()>,
) -> Result<()> {
    // A paravirtual KVM may lack every default model.
    let cpu = offer.cpus.first().filter(|_| !offer.cpus.contains("qemu64")).cloned();
    let mut vm = Vm { cpu, ..Vm::default() }.completed(0, offer);
    let opened = open(&mut vm)?;
    let id = "0".repeat(32).parse().expect("an id has 32 digits");
    let shape = Shape { id, name: "".into(), vcpus: 1, memory_bytes: MEMORY_BYTES, machine: None };
    let policy = Policy { version: offer.version.clone(), ..policy.clone() };
    let mut qemu = Qemu::start(&shape, vm, opened, policy, false)?;
    let outcome = qemu.monitor.try_clone().and_then(|monitor| {
        monitor.set_read_timeout(Some(PATIENCE))?;
        let mut qmp = Qmp::greet(monitor)?;
        runner::configure(&mut qmp)?;
        let mut ram = Ram::find(&mut qmp, qemu.child.id(), MEMORY_BYTES, qemu.opened.accelerator)?;
        ram.faults.clone_from(&qemu.faults);
        trial(&mut qmp, &ram)
    });
    qemu.child.kill().and_then(|()| qemu.child.wait())?;
    outcome.map_err(|cause| super::with_words(cause, &qemu.last_words()))
}

/// A stream must not stop a guest that runs, nor run one that was stopped for it.
fn try_a_stream(qmp: &mut Qmp) -> Result<()> {
    let uri = qmp.hand_sink()?;
    qmp.call("cont", json!({}))?;
    qmp.call("migrate", json!({"uri": uri}))?;
    let goes_on = |stream: &Value| stream["status"] == "setup" || stream["status"] == "active";
    let stream = until(qmp, "query-migrate", |stream| {
        !goes_on(stream) || stream["ram"]["dirty-sync-count"].as_u64() > Some(PASSES)
    })?;
    if let Some(cause) = stream["error-desc"].as_str() {
        return Err(Error::other(format!("QEMU cannot send a VM: {cause}")));
    } else if !goes_on(&stream) {
        return Err(Error::other("this QEMU stops a VM by itself in a move"));
    }
    qmp.call("stop", json!({}))?;
    until(qmp, "query-migrate", |stream| !goes_on(stream))?;
    qmp.call("migrate_cancel", json!({}))?;
    match until(qmp, "query-status", |guest| guest["status"] != "finish-migrate")? {
        guest if guest["status"] == "paused" => Ok(()),
        _ => Err(Error::other("this QEMU does not keep a VM paused when its move fails")),
    }
}

fn until(qmp: &mut Qmp, question: &str, is_wanted: impl Fn(&Value) -> bool) -> Result<Value> {
    let began = Instant::now();
    while began.elapsed() < PATIENCE {
        let answer = qmp.call(question, json!({}))?;
        if is_wanted(&answer) {
            return Ok(answer);
        }
        std::thread::sleep(LOOK_EVERY);
    }
    Err(Error::other("QEMU's trial move does not get on"))
}

#[cfg(test)]
mod tests {
    use stillpoint_machine::tracker::LoggedRam;

    use super::*;
    use crate::probe;

    #[test]
    fn a_log_is_proved_unless_it_is_missing_or_forgets_a_write() {
        let policy =
            Policy { program: probe::locate(probe::PROGRAM.as_ref()), ..Policy::default() };
        let offer = probe::offer(&policy);
        if let Some(cause) = offer.unusable.as_ref().or(offer.write_log.unproved.as_ref()) {
            return probe::leave_out("a trial of the write log", cause);
        }
        let fault = |trial: fn(&mut Qmp, &Ram) -> Result<()>| {
            let tried = with_empty_vm(&policy, &offer, log_trial::open_with_devices, trial);
            tried.unwrap_err().to_string()
        };
        let forgetful = fault(|qmp, ram| {
            log_trial::prove(qmp, ram, |log| drop(log.scan(0..log.pages(), true).unwrap()))
        });
        assert!(forgetful.contains("missed a trial VM's writes"), "{forgetful}");
        let missing = fault(|qmp, ram| {
            let mut ram = ram.clone();
            ram.faults = None;
            log_trial::prove(qmp, &ram, |_| {})
        });
        assert!(missing.contains("userfaultfd"), "{missing}");
    }

    /// Without that capability, any QEMU does what 11.1 does by default.
    #[test]
    fn a_qemu_that_ends_a_stream_by_itself_is_found_out() {
        let policy =
            Policy { program: probe::locate(probe::PROGRAM.as_ref()), ..Policy::default() };
        let offer = probe::offer(&policy);
        if let Some(cause) = &offer.unusable {
            return probe::leave_out("a trial move", cause);
        }
        let found = with_empty_vm(&policy, &offer, open_bare, |qmp, _| {
            let off = json!([{"capability": "switchover-ack", "state": false}]);
            qmp.call("migrate-set-capabilities", json!({"capabilities": off}))?;
            try_a_stream(qmp)
        });
        assert!(found.unwrap_err().to_string().contains("stops a VM by itself"));
    }
}
