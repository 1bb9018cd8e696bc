//! Whatever dies before a step of a handoff with libvirt, the VM ends with one owner (P9).

mod interruptions;

use rustix::process::{Pid, Signal, kill_process};
use tokio::io::AsyncReadExt;
use tokio::net::{UnixListener, UnixStream};

use self::Strike::*;
use super::takeover::{PLAIN, domains, state_of_domain};
use super::*;

const IMPORT: &str = "Undefine LaunchOurs StartStream Freeze Confirm Mend Write KillTheirs List \
    StartOurs Forget";
const EXPORT: &str = "LaunchTheirs SealAndSend ResumeTheirs Write EndOurs Unlist Define Forget";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Strike {
    Daemon,
    Controller,
    Libvirtd,
    TheirQemu,
    OurQemu,
    /// No death: a user of libvirt's runs this.
    Virsh(&'static str),
}

/// Those of this test's namespace whose command lines begin so.
fn processes(program: &str, is_wanted: impl Fn(&str) -> bool) -> Vec<Pid> {
    let find = |entry: fs::DirEntry| {
        let line = fs::read_to_string(entry.path().join("cmdline")).ok()?;
        let is_it = line.split('\0').next()?.ends_with(program) && is_wanted(&line);
        Pid::from_raw(entry.file_name().to_str()?.parse().ok()?).filter(|_| is_it)
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(find).collect()
}

fn qemus(are_libvirts: bool) -> Vec<Pid> {
    let has_guest = |line: &str| line.contains("-kernel");
    processes("qemu-system-x86_64", |it| has_guest(it) && it.contains("guest=g,") == are_libvirts)
}

async fn kill(find: impl Fn() -> Vec<Pid>) {
    let all = find();
    all.iter().for_each(|pid| _ = kill_process(*pid, Signal::KILL));
    let has_exited = |pid: &Pid| {
        let threads = fs::read_dir(format!("/proc/{pid}/task"));
        !find().contains(pid) && threads.map_or(0, Iterator::count) <= 1
    };
    until("it exits", || all.iter().all(has_exited)).await;
}

/// It then starts every domain that has autostart, as after a boot.
async fn restart_libvirtd() {
    kill(|| processes("libvirtd", |_| true)).await;
    sh("rm -f /run/libvirt/qemu/autostarted; /usr/sbin/libvirtd --daemon");
}

struct Trial {
    rig: Rig,
    steps: UnixListener,
    record: String,
    /// None while no VM runs.
    boots: Option<u64>,
}

impl Trial {
    async fn start() -> Option<Self> {
        let rig = Rig::start().await?;
        let argv = rig.lab.node(A).unwrap().argv;
        let flag = |name| argv.iter().skip_while(|it| *it != name).nth(1).unwrap();
        let steps = UnixListener::bind(format!("\0{}-libvirt", flag("--step-socket"))).unwrap();
        let record = format!("{}/takeover.json", flag("--data-dir"));
        Some(Self { rig, steps, record, boots: None })
    }

    /// The host goes on when the stream is dropped.
    async fn next_step(&self) -> (String, UnixStream) {
        let (mut step, mut host) = (String::new(), self.steps.accept().await.unwrap().0);
        let _ = host.read_to_string(&mut step).await;
        (step, host)
    }

    async fn hold_at(&self, step: &str) -> UnixStream {
        let reach = async {
            loop {
                match self.next_step().await {
                    (reached, host) if reached.starts_with(step) => break host,
                    _ => {}
                }
            }
        };
        patiently(step, reach).await
    }

    async fn unhindered<T>(&self, work: impl Future<Output = T>) -> T {
        let wave_on = async {
            loop {
                self.next_step().await;
            }
        };
        tokio::select! { outcome = work => outcome, never = wave_on => never }
    }

    async fn strike(&self, strike: Strike) {
        match strike {
            Daemon => self.rig.lab.bounce(FaultKind::Kill, A).await,
            Controller => self.rig.lab.bounce(FaultKind::Kill, CONTROLLER).await,
            Libvirtd => restart_libvirtd().await,
            TheirQemu => kill(|| qemus(true)).await,
            OurQemu => kill(|| qemus(false)).await,
            Virsh(line) => drop(sh(&format!("cd {}; virsh {line}", self.rig.folder))),
        }
    }

    fn command(is_import: bool) -> String {
        match is_import {
            true => format!("guest import --live g --host {A}"),
            false => "guest export --live g".into(),
        }
    }

    /// Leaves a running VM with the one who is to give it up.
    async fn prepare(&mut self, is_import: bool) {
        let lab = &self.rig.lab;
        if self.boots.is_none() {
            if !self.rig.guests().await.is_empty() {
                eventually("it is deleted", async || Ok(lab.api.delete_guest("g").await?)).await;
            }
            sh("virsh destroy g || true; virsh undefine g || true");
            self.boots = Some(self.rig.boot(PLAIN).await);
        }
        if domains().is_empty() == is_import {
            self.unhindered(lab.cli(&Self::command(!is_import))).await.done();
        }
        match is_import {
            true => drop(sh("virsh autostart g")),
            false => until("it is gone", || domains().is_empty()).await,
        }
    }

    /// Returns whether Stillpoint has it.
    async fn await_one_owner(&self) -> bool {
        let settled = async || {
            anyhow::ensure!(!Path::new(&self.record).exists(), "the record is there");
            let (guests, domains) = (self.rig.guests().await, domains());
            anyhow::ensure!(guests.is_empty() != domains.is_empty(), "{guests:?} and {domains:?}");
            Ok(domains.is_empty())
        };
        let is_ours = eventually("it has one owner", settled).await;
        restart_libvirtd().await;
        assert_eq!(eventually("it still has one", settled).await, is_ours);
        assert_eq!(qemus(is_ours), [], "the other has a copy");
        is_ours
    }

    async fn case(&mut self, is_import: bool, step: &str, strike: Strike) {
        self.prepare(is_import).await;
        let (lab, case) = (&self.rig.lab, format!("import={is_import} {step} {strike:?}"));
        let leaving = self.rig.guests().await.pop().filter(|_| !is_import);
        let command = lab.command(&Self::command(is_import)).spawn().unwrap();
        let held = self.hold_at(step).await;
        self.strike(strike).await;
        drop(held);
        let (ran, is_ours) =
            self.unhindered(async { (finish(command).await, self.await_one_owner().await) }).await;
        eprintln!("{case}: ours={is_ours}, exit {}: {}", ran.code, ran.stderr.trim());

        let all = if is_import { IMPORT } else { EXPORT };
        let is_from = |other| all.find(step) >= all.find(other);
        let (is_lost, is_doubted) = match (strike, is_import) {
            (TheirQemu, true) => (!is_from("Freeze"), is_from("Freeze") && !is_from("Write")),
            (OurQemu, true) => (is_from("KillTheirs"), false),
            (TheirQemu, false) => (is_from("Write"), false),
            (OurQemu, false) => (!is_from("ResumeTheirs"), false),
            _ => (false, false),
        };
        if is_doubted {
            let guest = lab.assert_at("g", A, GuestState::Paused).await;
            assert!(guest.holds[0].holder.contains("doubt") && ran.code != 0, "{case}: {guest:?}");
        } else if is_lost && !is_import && strike == TheirQemu {
            // It has run there, so our copy is stale.
            assert!(!is_ours && state_of_domain() == "shut off", "{case}");
        } else if !is_lost {
            assert!(ran.code != 0 || is_ours == is_import, "{case}: it has claimed success");
            assert_eq!(Some(self.rig.await_work().await.boots), self.boots, "{case}");
            assert!(is_ours || state_of_domain() == "running", "{case}");
            if let Some(guest) = leaving.filter(|_| !is_ours) {
                let repeat = async || Ok(lab.api.export(&guest.id, false, false).await?);
                eventually("a repeat of the export succeeds", repeat).await;
            }
        }
        if let Virsh(_) = strike {
            assert!(!is_ours, "{case}: a stale copy runs");
        } else if !is_ours && is_import {
            assert_eq!(sh("virsh list --all --autostart --name").trim(), "g", "{case}");
        }
        self.boots.take_if(|_| is_lost || is_doubted);
    }

    async fn at_every_step(strike: Strike) {
        let Some(mut trial) = Self::start().await else { return };
        for (is_import, steps) in [(true, IMPORT), (false, EXPORT)] {
            for step in steps.split_whitespace() {
                trial.case(is_import, step, strike).await;
            }
        }
    }
}

#[tokio::test]
async fn an_import_leaves_one_owner() {
    let Some(mut trial) = Trial::start().await else { return };
    trial.case(true, "Freeze", Virsh("resume g")).await;
    trial.case(true, "Freeze", Libvirtd).await;
    trial.case(true, "Write", OurQemu).await;
    trial.case(true, "KillTheirs", Daemon).await;
    trial.case(true, "Mend", TheirQemu).await;
}

#[tokio::test]
async fn a_domain_runs_on_if_libvirtd_is_down_as_its_stream_ends() {
    let Some(mut trial) = Trial::start().await else { return };
    trial.prepare(true).await;
    let command = trial.rig.lab.command(&Trial::command(true)).spawn().unwrap();
    drop(trial.hold_at("StartStream").await);
    while !sh("virsh qemu-monitor-command g query-migrate").contains("status") {}
    kill(|| processes("libvirtd", |_| true)).await;
    // A longer stream would only make the test a weaker one.
    sleep(Duration::from_secs(3)).await;
    restart_libvirtd().await;
    trial.unhindered(finish(command)).await.assert_fails(1, "stays with libvirt");
    assert_eq!(state_of_domain(), "running");
}

#[tokio::test]
async fn an_import_is_undone_if_the_domain_gets_a_new_image_meanwhile() {
    let Some(mut trial) = Trial::start().await else { return };
    let snapshot = "snapshot-create-as g --disk-only --no-metadata";
    trial.prepare(true).await;
    let command = trial.rig.lab.command(&Trial::command(true)).spawn().unwrap();
    let held = trial.next_step().await;
    trial.strike(Virsh(snapshot)).await;
    drop(held);
    trial.unhindered(finish(command)).await.assert_fails(1, "changed meanwhile");
    assert!(!trial.await_one_owner().await && state_of_domain() == "running");
    assert_eq!(sh("virsh domblklist --inactive g"), sh("virsh domblklist g"));
}

#[tokio::test]
async fn a_new_image_stays_the_domains_although_its_qemu_dies_in_the_handoff() {
    let Some(mut trial) = Trial::start().await else { return };
    // Each pair has the step of the snapshot, and that of the death.
    for (is_import, steps) in [
        (true, ["LaunchOurs", "StartStream"]),
        (true, ["LaunchOurs", "Freeze"]),
        (false, ["ResumeTheirs", "Write"]),
        (false, ["Unlist", "Define"]),
    ] {
        trial.prepare(is_import).await;
        let command = trial.rig.lab.command(&Trial::command(is_import)).spawn().unwrap();
        let held = trial.hold_at(steps[0]).await;
        let name = steps[1];
        sh(&format!("virsh snapshot-create-as g {name} --disk-only --no-metadata"));
        let images = sh("virsh domblklist g");
        assert!(images.contains(name), "{images}");
        drop(held);
        let held = trial.hold_at(steps[1]).await;
        trial.strike(TheirQemu).await;
        sh("! virsh start g");
        drop(held);
        let ran = trial.unhindered(finish(command)).await;
        assert!(ran.stderr.contains("new image") || !steps.contains(&"Write"), "{ran:?}");
        assert!(!trial.unhindered(trial.await_one_owner()).await, "{steps:?}: the base is ours");
        assert_eq!(sh("virsh domblklist --inactive g"), images, "{steps:?}");
        assert!(!sh("virsh dumpxml --inactive g").contains("barred"));
        trial.boots = None;
    }
}

#[tokio::test]
async fn a_transient_domain_stays_so_and_leaves_no_copy_on_an_image_that_has_become_a_base() {
    let Some(mut trial) = Trial::start().await else { return };
    trial.prepare(true).await;
    sh("virsh undefine g");
    for dies in [false, true] {
        let command = trial.rig.lab.command(&Trial::command(true)).spawn().unwrap();
        let held = trial.hold_at("StartStream").await;
        sh(&format!("virsh snapshot-create-as g {dies} --disk-only --no-metadata"));
        drop(held);
        let held = trial.hold_at("Freeze").await;
        if dies {
            trial.strike(TheirQemu).await;
        }
        drop(held);
        trial.unhindered(finish(command)).await.assert_fails(1, "meanwhile");
        assert_eq!(sh("virsh list --all --persistent --name").trim(), "");
        assert_eq!(trial.rig.guests().await, []);
        assert!(dies || state_of_domain() == "running");
    }
}

#[tokio::test]
async fn an_export_leaves_one_owner() {
    let Some(mut trial) = Trial::start().await else { return };
    trial.case(false, "SealAndSend", Daemon).await;
    trial.case(false, "ResumeTheirs", TheirQemu).await;
    trial.case(false, "ResumeTheirs", Daemon).await;
    trial.case(false, "Write", TheirQemu).await;
    trial.case(false, "Define", Daemon).await;
    let snapshot = Virsh("snapshot-create-as g --disk-only --no-metadata");
    trial.case(false, "LaunchTheirs", OurQemu).await;

    trial.prepare(false).await;
    let command = trial.rig.lab.command(&Trial::command(false)).spawn().unwrap();
    let held = trial.hold_at("Unlist").await;
    trial.strike(snapshot).await;
    drop(held);
    trial.unhindered(finish(command)).await.done();
    assert_eq!(sh("virsh domblklist --inactive g"), sh("virsh domblklist g"));
}

#[tokio::test]
async fn a_domain_that_libvirt_saves_in_an_export_is_libvirts() {
    let Some(mut trial) = Trial::start().await else { return };
    trial.prepare(false).await;
    let command = trial.rig.lab.command(&Trial::command(false)).spawn().unwrap();
    let held = trial.hold_at("ResumeTheirs").await;
    sh("virsh resume g; virsh managedsave g");
    drop(held);
    trial.unhindered(finish(command)).await.assert_fails(1, "libvirt has saved it");
    assert!(!trial.await_one_owner().await);
    sh("virsh start g");
    assert_eq!(Some(trial.rig.await_work().await.boots), trial.boots);
}

#[tokio::test]
async fn an_imported_vm_takes_commands_while_libvirtd_is_down() {
    let Some(mut trial) = Trial::start().await else { return };
    trial.prepare(true).await;
    let command = trial.rig.lab.command(&Trial::command(true)).spawn().unwrap();
    let held = trial.hold_at("KillTheirs").await;
    kill(|| processes("libvirtd", |_| true)).await;
    drop(held);
    trial.unhindered(finish(command)).await.done();
    trial.rig.lab.api.pause("g", forever()).await.unwrap();
    restart_libvirtd().await;
    assert!(trial.await_one_owner().await);
}

#[tokio::test]
async fn an_interrupted_export_says_that_it_goes_on() {
    let Some(mut trial) = Trial::start().await else { return };
    trial.prepare(false).await;
    let command = trial.rig.lab.command(&Trial::command(false)).spawn().unwrap();
    let held = trial.hold_at("SealAndSend").await;
    kill_process(Pid::from_raw(command.id().unwrap() as i32).unwrap(), Signal::INT).unwrap();
    finish(command).await.assert_fails(1, "The export may go on");
    drop(held);
    assert!(!trial.unhindered(trial.await_one_owner()).await);
}

#[tokio::test]
async fn a_host_that_died_in_an_export_defines_no_domain_for_a_vm_that_runs_elsewhere() {
    let Some(mut trial) = Trial::start().await else { return };
    trial.prepare(false).await;
    let lab = &trial.rig.lab;
    let _command = lab.command("guest export --live g --autostart").spawn().unwrap();
    let held = trial.hold_at("Unlist").await;
    let outage = lab.fault(FaultKind::PowerOff, A).await;
    trial.strike(TheirQemu).await;
    drop(held);
    let word = || FenceHost { powered_off: true, ..FenceHost::default() };
    eventually("it is fenced", async || Ok(lab.api.fence(A, word()).await?)).await;
    let boot = async || Ok(lab.api.recover("g", crate::afresh::afresh("once")).await?);
    eventually("it boots elsewhere", boot).await;
    let has_returned = async {
        lab.undo(outage).await.unwrap();
        trial.await_one_owner().await
    };
    assert!(trial.unhindered(has_returned).await);
}

#[tokio::test]
async fn memory_is_dropped_once_libvirt_has_written_its_disks() {
    let Some(mut trial) = Trial::start().await else { return };
    for (is_import, step) in [(false, "ResumeTheirs"), (true, "Freeze")] {
        trial.prepare(is_import).await;
        let command = trial.rig.lab.command(&Trial::command(is_import)).spawn().unwrap();
        let held = trial.hold_at(step).await;
        sh("virsh resume g");
        let boots = trial.rig.await_work().await.boots;
        trial.strike(TheirQemu).await;
        drop(held);
        let ran = trial.unhindered(finish(command)).await;
        assert!(trial.unhindered(trial.await_one_owner()).await);
        trial.rig.lab.assert_at("g", A, GuestState::Stopped).await;
        ran.assert_fails(1, "is off");
        trial.rig.lab.cli("guest start g").await.done();
        trial.boots = Some(status_once(&trial.rig.lab, "g", |now| now.boots > boots).await.boots);
    }
}

#[tokio::test]
async fn an_export_is_undone_if_libvirts_qemu_cannot_take_the_disks() {
    let Some(mut trial) = Trial::start().await else { return };
    trial.prepare(false).await;
    let command = trial.rig.lab.command(&Trial::command(false)).spawn().unwrap();
    let held = trial.hold_at("ResumeTheirs").await;
    let mut writer = Command::new("qemu-io");
    writer.args(["-f", "raw", &format!("{}/g.disk", trial.rig.folder)]);
    let mut writer = writer.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    // Its prompt follows the lock.
    std::io::Read::read_exact(writer.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    drop(held);
    let held = trial.hold_at("KillTheirs").await;
    writer.wait().unwrap();
    drop(held);
    trial.unhindered(finish(command)).await.assert_fails(1, "stays with Stillpoint");
    assert_eq!(Some(trial.rig.await_work().await.boots), trial.boots);
}

#[tokio::test]
async fn a_users_pause_outlasts_a_daemon_that_dies_in_a_handoff_and_keeps_its_locks() {
    let Some(mut trial) = Trial::start().await else { return };
    for (is_import, step) in [(false, "ResumeTheirs"), (true, "Confirm")] {
        trial.prepare(is_import).await;
        let command = trial.rig.lab.command(&Trial::command(is_import)).spawn().unwrap();
        let held = trial.hold_at(step).await;
        if !is_import {
            sh("virsh resume g; virsh suspend g");
        }
        trial.strike(Daemon).await;
        drop(held);
        trial.unhindered(finish(command)).await;
        assert!(!trial.unhindered(trial.await_one_owner()).await);
        assert_eq!(state_of_domain(), "paused");
        trial.rig.assert_image_is_locked();
    }
}

#[tokio::test]
async fn an_import_minds_what_others_do_to_the_definition() {
    let Some(mut trial) = Trial::start().await else { return };
    trial.prepare(true).await;
    let file = trial.rig.save(&sh("virsh dumpxml --inactive g"));
    for (line, left) in [(&*format!("define {file}"), "g"), ("'destroy g; undefine g'", "")] {
        let command = trial.rig.lab.command(&Trial::command(true)).spawn().unwrap();
        let held = trial.hold_at("LaunchOurs").await;
        sh(&format!("virsh {line}"));
        drop(held);
        assert_eq!(trial.unhindered(finish(command)).await.code, 1);
        assert_eq!((&*domains(), trial.rig.guests().await), (left, vec![]));
    }
}

#[tokio::test]
async fn a_later_daemon_removes_the_barred_definition_of_an_imported_vm() {
    let Some(mut trial) = Trial::start().await else { return };
    trial.prepare(true).await;
    let command = trial.rig.lab.command(&Trial::command(true)).spawn().unwrap();
    let held = trial.hold_at("KillTheirs").await;
    kill(|| processes("libvirtd", |_| true)).await;
    drop(held);
    trial.unhindered(finish(command)).await.done();
    trial.strike(Daemon).await;
    let pause = async || Ok(trial.rig.lab.api.pause("g", forever()).await?);
    eventually("it takes commands", pause).await;
    restart_libvirtd().await;
    assert!(trial.await_one_owner().await);
}

macro_rules! at_every_step {
    ($($name:ident: $strike:expr,)*) => {$(
        #[tokio::test]
        #[ignore = "it takes minutes"]
        async fn $name() {
            Trial::at_every_step($strike).await;
        }
    )*};
}

at_every_step! {
    the_daemon_dies_at_every_step: Daemon,
    the_controller_dies_at_every_step: Controller,
    libvirtd_dies_at_every_step: Libvirtd,
    their_qemu_dies_at_every_step: TheirQemu,
    our_qemu_dies_at_every_step: OurQemu,
}
