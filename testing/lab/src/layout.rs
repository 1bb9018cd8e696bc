//! Gives each of this machine's nodes the command that starts it.

use std::path::Path;

use anyhow::{Context, Result};

use crate::addresses::{Address, Port};
use crate::cores::{Berth, Berths};
use crate::daemon::Daemon;
use crate::folder::Folder;
use crate::plan::{Plan, Seat};
use crate::wiring::Wiring;
use crate::{LabConfig, Node, Role};

pub struct Layout<'a> {
    pub config: &'a LabConfig,
    pub program: &'a Path,
    pub folder: &'a Folder,
    pub plan: &'a Plan,
    pub step_socket: Option<&'a str>,
    pub berths: &'a Berths,
    pub wiring: Option<&'a Wiring>,
}

pub fn host_name(number: impl std::fmt::Display) -> String {
    format!("host-{number}")
}

impl Layout<'_> {
    /// Enrols a host at each address, and adds the plan's nodes that belong on this machine.
    pub fn daemons(&self, hosts: impl Iterator<Item = Address>) -> Result<Vec<Daemon>> {
        let is_here = |seat: &&Seat| self.config.has(seat);
        let (enroller, berths) = (self.plan.enroller()?, self.berths);
        let mut daemons = Vec::new();
        for (index, (number, address)) in self.config.host_numbers().zip(hosts).enumerate() {
            let name = host_name(number);
            let identity = self.folder.identities().join(&name);
            enroller.enrol_host(&name, &address, &identity)?;
            let (rack, berth) = (self.config.rack_of(number), berths.of_host(index));
            daemons.push(self.host(&Seat { name, address }, rack, &identity, berth)?);
        }
        for seat in self.plan.controllers.iter().filter(is_here) {
            daemons.push(self.controller(seat, berths.of_server())?);
        }
        for seat in self.plan.ledger.iter().filter(is_here) {
            daemons.push(self.ledger_member(seat, berths.of_server())?);
        }
        Ok(daemons)
    }

    fn host(&self, seat: &Seat, rack: usize, identity: &Path, berth: Berth) -> Result<Daemon> {
        let mut flags = self.network_flags(&seat.address);
        flags.extend([
            ("--name", seat.name.clone()),
            ("--memory", self.config.host_memory.to_string()),
            ("--link", self.config.link.to_string()),
            ("--foreign-vms", "ignore".into()),
        ]);
        for controller in &self.plan.controllers {
            flags.push(("--controller", controller.address.name(Port::Peer)));
        }
        if self.config.witness {
            flags.push(("--witness-dir", text(&self.folder.witness())?));
        }
        let test_folders =
            self.config.test_guest.iter().flat_map(|it| [it.folder.clone(), self.folder.vms()]);
        for folder in test_folders.chain(self.config.vm_folders.clone()) {
            flags.push(("--vm-folder", text(&std::path::absolute(folder)?)?));
        }
        if self.config.test_guest.is_some() || !self.config.vm_folders.is_empty() {
            let local = self.folder.local_disks(&seat.name);
            std::fs::create_dir_all(&local)?;
            flags.push(("--local-folder", text(&local)?));
        }
        flags.extend(self.config.vm_bridges.iter().map(|bridge| ("--vm-bridge", bridge.clone())));
        flags.extend(self.config.share.as_ref().map(|_| ("--in-shared-lab", "true".into())));
        flags.extend(self.step_socket.map(|socket| (crate::hook::FLAG, socket.into())));
        flags
            .extend(self.config.fence.map(|_| ("--machine-uuid", crate::machine_uuid(&seat.name))));
        flags.extend(self.config.racks.map(|_| ("--label", format!("rack=r{rack}"))));
        let mut host = self.daemon(Role::Host, seat, identity, flags, berth)?;
        host.rack = Some(rack);
        Ok(host)
    }

    fn controller(&self, seat: &Seat, berth: Berth) -> Result<Daemon> {
        let mut flags = self.network_flags(&seat.address);
        let members: Vec<_> = self.plan.ledger.iter().map(|it| it.address.url()).collect();
        if !members.is_empty() {
            flags.push(("--ledger", members.join(",")));
        }
        if self.config.fence.is_some() {
            flags
                .push(("--fence-file", text(&self.folder.power().join(crate::power::FENCE_FILE))?));
        }
        self.daemon(Role::Controller, seat, &self.plan.identity(&seat.name), flags, berth)
    }

    fn ledger_member(&self, seat: &Seat, berth: Berth) -> Result<Daemon> {
        let mut flags = vec![
            ("--name", seat.name.clone()),
            ("--etcd", text(&stillpoint_etcd::find_program()?)?),
            ("--listen", seat.address.socket(Port::Api).to_string()),
            ("--peer-listen", seat.address.socket(Port::Peer).to_string()),
        ];
        for Seat { name, address } in &self.plan.ledger {
            let [client, peer] = [Port::Api, Port::Peer].map(|port| address.name(port));
            flags.push(("--member", format!("{name}={client},{peer}")));
        }
        self.daemon(Role::Ledger, seat, &self.plan.identity(&seat.name), flags, berth)
    }

    fn network_flags(&self, address: &Address) -> Vec<(&'static str, String)> {
        vec![
            ("--listen", address.socket(Port::Peer).to_string()),
            ("--advertise", address.name(Port::Peer)),
            ("--api-listen", address.socket(Port::Api).to_string()),
        ]
    }

    fn daemon(
        &self,
        role: Role,
        Seat { name, address }: &Seat,
        identity: &Path,
        flags: Vec<(&str, String)>,
        berth: Berth,
    ) -> Result<Daemon> {
        let verb = match role {
            Role::Host => "host",
            Role::Controller => "controller",
            Role::Ledger => "etcd-member",
        };
        let data_dir = self.folder.data(name);
        let folders = [("--identity", text(identity)?), ("--data-dir", text(&data_dir)?)];
        let flags = folders.into_iter().chain(flags).flat_map(|(flag, value)| [flag.into(), value]);
        let enter = self.wiring.iter().flat_map(|wiring| &wiring.entrances[&address.ip()]).cloned();
        let argv = enter.chain([text(self.program)?, verb.into()]).chain(flags).collect();
        let node = Node { name: name.clone(), role, pid: None, api: address.url(), data_dir, argv };
        let mut daemon = Daemon::new(node, address.clone(), self.folder.log(name), berth);
        daemon.syncs = self.config.fallible_syncs.then(Default::default);
        if self.config.volatile_writes && role != Role::Ledger {
            let roots = vec![self.folder.data(name), self.folder.local_disks(name)];
            daemon.syncs = Some(crate::syncs::Syncs::tracking(roots).into());
        }
        Ok(daemon)
    }
}

/// `lab.json` can hold only text.
fn text(path: &Path) -> Result<String> {
    Ok(path.to_str().with_context(|| format!("the path {path:?} must be UTF-8"))?.into())
}
