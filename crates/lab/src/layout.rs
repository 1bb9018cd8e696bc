//! Gives each node its address, its identity and the command that starts it.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result};
use stillpoint_http::access;
use stillpoint_net::pki::Authority;
use stillpoint_wire::Identity;

use crate::addresses::{Address, Block};
use crate::daemon::Daemon;
use crate::folder::Folder;
use crate::{LabConfig, Node, Role};

pub struct Layout<'a> {
    pub config: &'a LabConfig,
    pub program: &'a Path,
    pub folder: &'a Folder,
    pub block: &'a Block,
    pub authority: &'a Authority,
    pub step_socket: Option<&'a str>,
}

/// A command line under construction.
struct Argv(Vec<String>);

impl Argv {
    fn flag(&mut self, flag: &str, value: impl ToString) -> &mut Self {
        self.0.extend([flag.into(), value.to_string()]);
        self
    }
}

impl Layout<'_> {
    /// Returns the daemons, hosts first, and an administrator's token.
    pub fn provision(&self) -> Result<(Vec<Daemon>, String)> {
        let addresses = |range: std::ops::Range<usize>| range.map(|node| self.block.address(node));
        let LabConfig { hosts, controllers, .. } = *self.config;
        let controllers: Vec<_> = addresses(0..controllers)
            .enumerate()
            .map(|(number, address)| self.controller(number, address))
            .collect::<Result<_>>()?;
        let hosts: Vec<_> = addresses(controllers.len()..controllers.len() + hosts)
            .enumerate()
            .map(|(number, address)| self.host(number, address, &controllers))
            .collect::<Result<_>>()?;
        let identity = |daemon: &Daemon| self.folder.identity(&daemon.node.name);
        let token =
            access::provision(controllers.iter().map(identity), hosts.iter().map(identity))?;
        std::fs::write(self.folder.ca(), self.authority.ca_pem())?;
        Ok((hosts.into_iter().chain(controllers).collect(), token))
    }

    fn controller(&self, number: usize, address: Address) -> Result<Daemon> {
        let name = format!("controller-{number}");
        let argv = self.enrol("controller", &name, &Identity::Controller, address)?;
        Ok(self.daemon(name, Role::Controller, address, argv))
    }

    fn host(&self, number: usize, address: Address, controllers: &[Daemon]) -> Result<Daemon> {
        let name = format!("host-{number}");
        let mut argv = self.enrol("host", &name, &Identity::Host(name.clone()), address)?;
        argv.flag("--name", &name)
            .flag("--memory", self.config.host_memory)
            .flag("--link", self.config.link);
        for controller in controllers {
            argv.flag("--controller", self.advertised(controller.address));
        }
        if self.config.witness {
            argv.flag("--witness-dir", self.folder.witness().display());
        }
        if let Some(socket) = self.step_socket {
            argv.flag(crate::hook::FLAG, socket);
        }
        Ok(self.daemon(name, Role::Host, address, argv))
    }

    /// Writes a node's credentials, and returns the flags that hosts and controllers share.
    fn enrol(&self, verb: &str, name: &str, identity: &Identity, at: Address) -> Result<Argv> {
        let identity_dir = self.folder.identity(name);
        self.authority.issue(identity, &[at.ip.to_string()])?.save(&identity_dir)?;
        let program = self.program.to_str().context("the program's path must be UTF-8")?;
        let mut argv = Argv(vec![program.into(), verb.into()]);
        argv.flag("--identity", identity_dir.display())
            .flag("--data-dir", self.folder.data(name).display())
            .flag("--listen", at.peer())
            .flag("--advertise", self.advertised(at))
            .flag("--api-listen", at.api());
        Ok(argv)
    }

    fn advertised(&self, address: Address) -> SocketAddr {
        if self.config.proxied { address.peer_proxy() } else { address.peer() }
    }

    fn daemon(&self, name: String, role: Role, address: Address, argv: Argv) -> Daemon {
        let (data_dir, log) = (self.folder.data(&name), self.folder.log(&name));
        let api = format!("https://{}", address.api());
        Daemon::new(Node { name, role, pid: None, api, data_dir, argv: argv.0 }, address, log)
    }
}
