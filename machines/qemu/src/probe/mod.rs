//! Asks the host's QEMU what it can run.

mod log_trial;
mod processor;
mod rehearsal;
mod virtio;

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Error, Result, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::{Value, json};
use stillpoint_api::{Accelerator, QemuOffer};

use self::rehearsal::rehearse;
use crate::definition::models::{edition_of, rank_of, vendor_under};
use crate::files::Policy;
pub use crate::needs::leave_out;
use crate::process::confine;
use crate::process::launch::{Complaints, card_roms};

pub const PROGRAM: &str = "qemu-system-x86_64";
const OLDEST_MAJOR: u64 = 10;
const PATIENCE: Duration = Duration::from_secs(30);
const INSTALL: &str = "on Debian 12, install qemu-system-x86 from bookworm-backports";

/// Where the program is, by way of `PATH` if it is a bare name.
pub fn locate(program: &Path) -> PathBuf {
    let path = std::env::var_os("PATH").filter(|_| program.parent() == Some(Path::new("")));
    let mut places = path.iter().flat_map(std::env::split_paths).map(|it| it.join(program));
    let found = places.find(|place| place.is_file()).unwrap_or_else(|| program.into());
    found.canonicalize().unwrap_or(found)
}

/// A QEMU that is missing, is too old or fails a trial move makes an offer that says so.
pub fn offer(policy: &Policy) -> QemuOffer {
    let with = |accelerator| {
        let mut offer = QemuOffer {
            folders: policy.folders.iter().map(|folder| folder.display().to_string()).collect(),
            local_folder: policy.local_folder.as_ref().map(|it| it.display().to_string()),
            makes_disks: true,
            places_cards: true,
            reads_0_6: true,
            has_uefi: crate::definition::firmware::is_installed(),
            bridges: policy.bridges.clone(),
            networks: policy.networks.clone(),
            devices: policy.devices.iter().map(|path| path.display().to_string()).collect(),
            accelerator: Some(accelerator),
            cpu_vendor: vendor_under(accelerator),
            ..QemuOffer::default()
        };
        let tried = question(&policy.program, &mut offer).and_then(|()| rehearse(policy, &offer));
        match tried {
            Ok(write_log) => offer.write_log = write_log,
            Err(cause) => offer.unusable = Some(cause.to_string()),
        }
        offer
    };
    if let Some(accelerator) = policy.accelerator {
        return with(accelerator);
    }
    let fast = check_kvm().map(|()| with(Accelerator::Kvm));
    fast.and_then(|offer| offer.unusable.clone().map_or(Ok(offer), Err))
        .unwrap_or_else(|cause| QemuOffer { no_kvm: Some(cause), ..with(Accelerator::Tcg) })
}

/// Some paravirtual KVMs open without the processor's help, and then cannot boot a stock kernel.
fn check_kvm() -> std::result::Result<(), String> {
    let processors = fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
    if !processors.split_whitespace().any(|flag| flag == "vmx" || flag == "svm") {
        return Err("the processor offers neither VT-x nor AMD-V".into());
    }
    let device = File::options().read(true).write(true).open("/dev/kvm");
    device.map(drop).map_err(|cause| format!("cannot open /dev/kvm: {cause}"))
}

fn question(program: &Path, offer: &mut QemuOffer) -> Result<()> {
    if !program.is_file() {
        return Err(Error::other(format!("{} is not installed; {INSTALL}", program.display())));
    }
    let (ours, theirs) = UnixStream::pair()?;
    ours.set_read_timeout(Some(PATIENCE))?;
    let accelerator = if offer.accelerator == Some(Accelerator::Kvm) { "kvm" } else { "tcg" };
    let (complaints, stderr) = Complaints::new()?;
    let mut qemu = confine::qemu(program, &[], Vec::new(), None)?
        .args(["-machine", "none", "-accel", accelerator, "-qmp", "stdio"])
        .stdin(OwnedFd::from(theirs.try_clone()?))
        .stdout(OwnedFd::from(theirs))
        .stderr(stderr)
        .spawn()
        .map_err(|cause| Error::other(format!("cannot start {}: {cause}", program.display())))?;
    let outcome = converse(&ours, offer);
    qemu.kill()?;
    qemu.wait()?;
    outcome.map_err(|cause| with_words(cause, &complaints.last_lines()))?;
    card_roms(program).map(|roms| offer.card_roms = roms)
}

fn with_words(cause: Error, qemus: &str) -> Error {
    if qemus.is_empty() { cause } else { Error::other(format!("{cause}: {qemus}")) }
}

fn converse(mut monitor: &UnixStream, offer: &mut QemuOffer) -> Result<()> {
    let mut lines = BufReader::new(monitor).lines();
    let mut read = |key: &str| -> Result<Value> {
        let line = lines.next().ok_or_else(|| Error::other("QEMU ended without an answer"))??;
        let answer = serde_json::from_str::<Value>(&line)?.get_mut(key).map(Value::take);
        answer.ok_or_else(|| Error::other(format!("QEMU answered {line}")))
    };
    let version = read("QMP")?["version"]["qemu"].take();
    offer.version = format!("{}.{}.{}", version["major"], version["minor"], version["micro"]);
    if version["major"].as_u64() < Some(OLDEST_MAJOR) {
        return Err(Error::other(format!(
            "QEMU {} is older than 10.0, and older ones can lose writes or wake a suspended guest \
             in a move; {INSTALL}",
            offer.version
        )));
    }
    let mut ask = |command: &str, arguments: Value| {
        writeln!(monitor, "{}", json!({"execute": command, "arguments": arguments}))?;
        read("return")
    };
    let mut list = |command| -> Result<Vec<Value>> {
        Ok(ask(command, json!({}))?.as_array().cloned().unwrap_or_default())
    };
    let name = |item: &Value| item["name"].as_str().map(String::from);
    list("qmp_capabilities")?;
    // Deprecated ones too, since a VM keeps its own for life.
    offer.machine_types = list("query-machines")?.iter().filter_map(name).collect();
    offer.machine_types.retain(|name| edition_of(name).is_some());
    offer.machine_types.sort_by_key(|name| rank_of(name));
    let moves_safely =
        |cpu: &&Value| cpu["migration-safe"] == true && cpu["unavailable-features"] == json!([]);
    let models = list("query-cpu-definitions")?;
    offer.cpus = models.iter().filter(moves_safely).filter_map(name).collect();
    offer.partial_cpus = processor::partial_cpus(&models);
    // This model has every flag that the host can give to a VM that moves.
    let most =
        ask("query-cpu-model-expansion", json!({"type": "static", "model": {"name": "max"}}))?;
    let flags = most["model"]["props"].as_object().into_iter().flatten();
    offer.cpu_flags =
        flags.filter(|(_, value)| **value == true).map(|(flag, _)| flag.clone()).collect();
    offer.host_model = processor::host_model(offer, ask)?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_qemu_that_is_missing_or_old_is_refused_with_the_reason() {
        let program = locate(Path::new("no-such-qemu"));
        let missing = offer(&Policy { program, ..Policy::default() }).unusable.unwrap();
        assert!(missing.contains("not installed") && missing.contains("backports"), "{missing}");

        let (ours, mut theirs) = UnixStream::pair().unwrap();
        let version = json!({"major": 7, "minor": 2, "micro": 22});
        writeln!(theirs, "{}", json!({"QMP": {"version": {"qemu": version}}})).unwrap();
        let old = converse(&ours, &mut QemuOffer::default()).unwrap_err().to_string();
        assert!(old.contains("7.2.22 is older than 10.0"), "{old}");
    }

    #[test]
    fn a_host_that_falls_back_to_emulation_says_why() {
        let offer = offer(&Policy { program: "no-such-qemu".into(), ..Policy::default() });
        assert_eq!((offer.accelerator, offer.no_kvm.is_some()), (Some(Accelerator::Tcg), true));
    }

    #[test]
    fn what_is_deprecated_is_still_offered() {
        let (ours, mut theirs) = UnixStream::pair().unwrap();
        writeln!(theirs, "{}", json!({"QMP": {"version": {"qemu": {"major": 11}}}})).unwrap();
        for answer in [
            json!({}),
            json!([{"name": "pc-q35-7.1", "deprecated": true}, {"name": "pc-i440fx-11.2"}, {"name": "pc"}, {"name": "pc-q35-noble"}, {"name": "pc-q35-rhel9.6.0"}, {"name": "pc-q35-rhel10.0.0"}, {"name": "pc-q35-11.1"}]),
            json!([{"name": "old", "deprecated": true, "migration-safe": true, "unavailable-features": []}]),
            json!({"model": {"props": {"ssbd": true, "hle": false, "family": 6}}}),
        ] {
            theirs.write_all(format!("{}\n", json!({"return": answer})).as_bytes()).unwrap();
        }
        let (mut offer, mut asked) = (QemuOffer::default(), theirs.try_clone().unwrap());
        std::thread::spawn(move || std::io::copy(&mut asked, &mut std::io::sink()));
        converse(&ours, &mut offer).unwrap();
        let q35s =
            ["11.1", "7.1", "rhel10.0.0", "rhel9.6.0", "noble"].map(|it| format!("pc-q35-{it}"));
        assert_eq!(offer.machine_types, [&q35s[..], &["pc-i440fx-11.2".into()]].concat());
        assert_eq!((offer.cpus, offer.cpu_flags), (["old".into()].into(), ["ssbd".into()].into()));
    }

    #[test]
    fn a_library_is_found_wherever_it_lies_and_named_when_it_is_missing() {
        let folder = tempfile::tempdir().unwrap();
        let script = r#"
            echo 'char *words = "built by hand";' | cc -xc -shared -fPIC -o libown.so - &&
            echo 'extern char *words; int main() { return write(2, words, 13) != 13; }' |
                cc -xc -include unistd.h -o qemu - -L. -lown -Wl,-rpath,"$PWD"
        "#;
        let mut shell = std::process::Command::new("sh");
        assert!(shell.args(["-c", script]).current_dir(&folder).status().unwrap().success());
        let policy = Policy { program: folder.path().join("qemu"), ..Policy::default() };
        if let Err(cause) = confine::qemu(&policy.program, &[], Vec::new(), None) {
            return leave_out("a QEMU's own library", &cause);
        }
        let said = offer(&policy).unusable.unwrap();
        assert!(said.ends_with("built by hand"), "{said}");
        fs::remove_file(folder.path().join("libown.so")).unwrap();
        let said = offer(&policy).unusable.unwrap();
        assert!(said.contains("libown.so"), "{said}");
    }
}
