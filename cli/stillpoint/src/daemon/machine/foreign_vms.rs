//! VMs that something else runs on this machine, such as libvirt. A reboot would end them.

use std::io;
use std::path::Path;

use clap::ValueEnum;
use stillpoint_os::off_thread;
use stillpoint_qemu::FIRST_ARGUMENTS;
use stillpoint_supervisor::SUBCOMMAND;
use tokio::sync::Mutex;

use super::processes::{self, PROC, Process};

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum ForeignVms {
    /// The host is not safe to reboot while one runs
    Block,
    /// A reboot may end them
    Ignore,
}

/// Says why a reboot may end such a VM.
pub async fn obstacle() -> Option<String> {
    // A hung process can hold up whoever reads its command line, and must not collect threads.
    static ONE_AT_A_TIME: Mutex<()> = Mutex::const_new(());
    let turn = ONE_AT_A_TIME.lock().await;
    let (found, _turn) = off_thread(move || (find(Path::new(PROC)), turn)).await;
    found.unwrap_or_else(|error| Some(format!("it cannot look for other QEMUs in {PROC}: {error}")))
}

fn find(proc: &Path) -> io::Result<Option<String>> {
    let (all, mut found) = (processes::all(proc)?, Vec::new());
    // Init is root's, so what hides other users' processes hides that too.
    let init = all.iter().find(|it| it.pid == 1).map(|it| it.is_visible()).transpose()?;
    if init != Some(true) {
        return Err(io::Error::other(
            "hidepid hides other users' processes; put the daemon in the group of that mount's gid, \
             or set foreign_vms to ignore",
        ));
    }
    for process in &all {
        if let [program, arguments @ ..] = &process.command_line()?[..]
            && is_qemu(program)
            && !is_own(process, arguments)?
        {
            let name = name_in(arguments).map(|name| format!(" ({name:.64})"));
            found.push(format!("process {}{}", process.pid, name.unwrap_or_default()));
        }
    }
    Ok(found.split_first().map(|(first, others)| {
        let more = (!others.is_empty()).then(|| format!(", and {} more", others.len()));
        format!(
            "a reboot would end a QEMU that Stillpoint does not run: {first}{}",
            more.unwrap_or_default()
        )
    }))
}

/// Those cannot outlive their supervisor, but for a daemon's trials, which have no guest.
fn is_own(qemu: &Process, arguments: &[String]) -> io::Result<bool> {
    let mut words = arguments.iter();
    let is_stillpoint =
        |line: Vec<String>| line.get(1).is_some_and(|it| it == SUBCOMMAND || it == "host");
    Ok(words.by_ref().take(FIRST_ARGUMENTS.len()).eq(FIRST_ARGUMENTS)
        && (words.take(2).eq(["-machine", "none"])
            || is_stillpoint(qemu.parent()?.command_line()?)))
}

fn is_qemu(program: &str) -> bool {
    let name = program.rsplit('/').next().unwrap_or(program);
    name.starts_with("qemu-system-") || ["qemu-kvm", "kvm", "qemu"].contains(&name)
}

fn name_in(arguments: &[String]) -> Option<&str> {
    let value = arguments.iter().skip_while(|word| *word != "-name").nth(1)?;
    value.split(',').next().map(|name| name.trim_start_matches("guest="))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_vm_that_stillpoint_has_not_started_is_foreign() {
        let own =
            format!("/usr/bin/qemu-system-x86_64 {} -machine none", FIRST_ARGUMENTS.join(" "));
        let harmless = ["", &own, "qemu-img convert a b", "/usr/sbin/qemu-ga", "man qemu-kvm"];
        assert_eq!(find(processes::fake(&harmless).path()).unwrap(), None);

        let libvirts = "/usr/bin/qemu-system-x86_64 -name guest=db,debug-threads=on -nodefaults";
        let proc =
            processes::fake(&[&own, libvirts, "/usr/libexec/qemu-kvm", "/usr/bin/kvm -id 7"]);
        let obstacle = find(proc.path()).unwrap().unwrap();
        assert!(obstacle.ends_with("process 2 (db), and 2 more"), "{obstacle}");
        find(&proc.path().join("missing")).expect_err("not knowing is no evidence");
    }

    #[test]
    fn a_proc_that_hides_other_users_processes_proves_nothing() {
        let proc = processes::fake(&["/sbin/init", "stillpoint host"]);
        std::fs::remove_dir_all(proc.path().join("1")).unwrap();
        assert!(find(proc.path()).unwrap_err().to_string().contains("hidepid"));
    }

    #[test]
    fn a_vm_with_our_arguments_is_ours_only_under_a_supervisor_or_a_daemon() {
        let vm = format!("qemu-system-x86_64 {} -name mail", FIRST_ARGUMENTS.join(" "));
        let proc = processes::fake(&[
            "init",
            "stillpoint guest-process",
            &vm,
            &vm,
            "stillpoint host",
            &vm,
        ]);
        for (pid, parent) in [(3, 2), (4, 1), (6, 5)] {
            let status = format!("Name:\tqemu\nPPid:\t{parent}\n");
            std::fs::write(proc.path().join(format!("{pid}/status")), status).unwrap();
        }
        assert!(find(proc.path()).unwrap().unwrap().ends_with("process 4 (mail)"));
    }
}
