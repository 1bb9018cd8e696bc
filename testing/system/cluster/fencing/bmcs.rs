//! The real agents, against pyghmi's and sushy-tools' simulated BMCs. Those listen on the loopback of
//! the controller's own network namespace.

use std::path::Path;
use std::process::Stdio;

use stillpoint_lab::machine_uuid;
use stillpoint_qemu::probe::leave_out;
use tokio::process::{Child, Command};

use super::*;
use crate::vm_copies::{lab_for, linux};
use crate::vms::status_once;

const HOSTS: [&str; 3] = [A, B, C];
const PORT: usize = 16230;
const PASSWORD: &str = "s3cret \"of\" a\\BMC";

#[derive(Clone, Copy)]
enum Kind {
    Ipmi,
    Redfish,
}

struct Bmcs {
    lab: Lab,
    kind: Kind,
    server: Child,
}

impl Bmcs {
    async fn start(kind: Kind) -> Option<Self> {
        let python = Path::new(PROGRAM).parent().unwrap().with_file_name("python/bin/python");
        if !python.exists() {
            let advice = "make the venv target/python from .ci/requirements.txt";
            leave_out("simulated BMCs", &anyhow::anyhow!(advice));
            return None;
        }
        let fenced = |config: &mut LabConfig| {
            (config.fence, config.network) = (Some(Fencing::Check), Some(Network::default()))
        };
        let lab = lab_for("simulated BMCs", fenced).await?;
        let controller = lab.node(CONTROLLER).unwrap().argv;
        let enter = controller.split_inclusive(|word| word == "--").next().unwrap();
        let script =
            concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/system/cluster/fencing/bmc.py");
        let mut command = Command::new(&enter[0]);
        command.args(&enter[1..]).arg(python).args([
            script,
            ["ipmi", "redfish"][kind as usize],
            PROGRAM,
        ]);
        command.arg(lab.lab_file().parent().unwrap()).arg(PORT.to_string());
        command.args(HOSTS.map(|host| format!("{host}={}", machine_uuid(host))));
        command.env("BMC_PASSWORD", PASSWORD).env("TMPDIR", lab.fence_file().parent().unwrap());
        let server = command.stdin(Stdio::null()).kill_on_drop(true).spawn().unwrap();
        Some(Self { lab, kind, server })
    }

    /// Gives each host the BMC of the host at its place in `wiring`.
    fn configure(&self, password: &str, wiring: [usize; 3]) {
        let (agent, option) = match self.kind {
            Kind::Ipmi => ("fence_ipmilan", "lanplus = true, cipher = 3".to_owned()),
            Kind::Redfish => ("fence_redfish", format!("ssl_insecure = true, ipport = {PORT}")),
        };
        let mut file = format!(
            "allow = 'power-off'\ntimeout = '10s'\ncut_after = '1s'\n[[switches]]\nagent = '{agent}'\n\
             options = {{ ip = '127.0.0.1', username = 'admin', password = '{password}', {option} }}\n"
        );
        for (host, bmc) in HOSTS.iter().zip(wiring) {
            let system = machine_uuid(HOSTS[bmc]);
            file += &match self.kind {
                Kind::Ipmi => format!("by_host.{host}.ipport = {}\n", PORT + bmc),
                Kind::Redfish => {
                    format!("by_host.{host}.systems_uri = '/redfish/v1/Systems/{system}'\n")
                }
            };
        }
        std::fs::write(self.lab.fence_file(), file).unwrap();
    }

    /// Waits until a check of host A's switch says that, or with None, until it passes.
    async fn until_check_says(&self, cause: Option<&str>) {
        eventually("the check says so", async || {
            let check =
                self.lab.api.fence(A, FenceHost { check: true, ..FenceHost::default() }).await;
            match (&check, cause) {
                (Ok(_), None) => Ok(()),
                (Err(problem), Some(cause)) if problem.detail.contains(cause) => Ok(()),
                _ => anyhow::bail!("{check:?}"),
            }
        })
        .await
    }

    async fn power(&self) -> Vec<String> {
        futures_util::future::join_all(HOSTS.map(|host| press(&self.lab, host, "status"))).await
    }

    async fn assert_fences_nothing(&self, cause: &str) {
        let lab = &self.lab;
        self.until_check_says(Some(cause)).await;
        let refusal = refused(lab.api.fence(A, FenceHost::default()).await, Code::Failed);
        assert!(refusal.detail.contains(cause), "{refusal}");
        let host = until_host(lab, A, |host| host.state == HostState::Silent).await;
        assert!(host.problems.iter().any(|it| it.code == "switch_broken"), "{host:?}");
        assert!(lab.api.census().await.unwrap().switches_broken > 0);
        assert_eq!(self.power().await, ["on"; 3]);
        // A cut that was undone at once would have ended the guest.
        assert_eq!(HOSTS.map(|host| lab.guest_processes(Some(host)).len()), [1, 0, 0]);
    }
}

async fn assert_fences_only_by_a_sound_switch(kind: Kind) {
    let Some(bmcs) = Bmcs::start(kind).await else { return };
    let lab = &bmcs.lab;
    with_switches(lab, async {
        let mut vm = lab.define_vm("g", "data_mib=1 data_kib_s=640").unwrap();
        let data = format!("{}.data", vm.disks[0].path);
        std::fs::File::create_new(&data).unwrap().set_len(1 << 20).unwrap();
        vm.disks.push(VmDisk { path: data, ..VmDisk::default() });
        let before = lab.create(restarting(linux(vm))).await;
        status_once(lab, "g", |status| status.flushed > 10).await;

        bmcs.configure("wrong", [0, 1, 2]);
        bmcs.until_check_says(Some("password is wrong")).await;
        let partition = lab.fault(FaultKind::Partition, A).await;
        bmcs.assert_fences_nothing("password is wrong").await;

        bmcs.configure(PASSWORD, [1, 0, 2]);
        bmcs.assert_fences_nothing("it belongs to the machine").await;

        let server = Process::find(bmcs.server.id().unwrap()).unwrap();
        Process::freeze_all(&[server]).unwrap();
        bmcs.configure(PASSWORD, [0, 1, 2]);
        bmcs.assert_fences_nothing("answer").await;

        server.thaw();
        // It checks its last writes before it makes the next.
        let flushed = status_once(lab, "g", |it| it.boots == 2).await.flushed;
        let after = status_once(lab, "g", |it| it.flushed > flushed).await;
        assert_eq!((after.boots, after.errors), (2, 0));
        assert_ne!(until_restarted(lab, &before).await.host, A);
        assert_eq!(bmcs.power().await, ["off", "on", "on"]);

        lab.undo(partition).await.unwrap();
        press(lab, A, "on").await;
        assert_eq!(until_host(lab, A, |host| host.state == HostState::Up).await.guests, 0);

        let mut search = Command::new("grep");
        let places = ["data", "logs"].map(|folder| lab.lab_file().with_file_name(folder));
        let found = search.args(["-rlF", "s3cret"]).args(places).output().await.unwrap();
        assert_eq!(String::from_utf8_lossy(&found.stdout), "");
    })
    .await
}

#[tokio::test]
async fn a_vm_of_a_cut_off_host_restarts_once_its_ipmi_switch_is_sound() {
    assert_fences_only_by_a_sound_switch(Kind::Ipmi).await;
}

#[tokio::test]
async fn a_vm_of_a_cut_off_host_restarts_once_its_redfish_switch_is_sound() {
    assert_fences_only_by_a_sound_switch(Kind::Redfish).await;
}
