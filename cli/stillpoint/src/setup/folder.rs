//! The folder in which a machine keeps, for each of its daemons, `ROLE/` and `ROLE.toml`.

use std::fs::{self, Permissions};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use stillpoint_api::{Code, Problem};
use stillpoint_transport::pki::{check_address, write_private};
use tempfile::TempDir;
use toml::Table;

/// Where the package's systemd units look.
pub const SYSTEM_DIR: &str = "/etc/stillpoint";
const SYSTEM_DATA_DIR: &str = "/var/lib/stillpoint";

/// A daemon's subcommand, and the ports that it gets. They differ, so roles can share a machine.
#[derive(Clone, Copy)]
pub struct Role {
    pub name: &'static str,
    pub client_port: u16,
    pub peer_port: u16,
}

pub const CONTROLLER: Role = Role { name: "controller", client_port: 7400, peer_port: 7401 };
pub const HOST: Role = Role { name: "host", client_port: 7402, peer_port: 7403 };
pub const ETCD_MEMBER: Role = Role { name: "etcd-member", client_port: 2379, peer_port: 2380 };

impl Role {
    pub fn config_in(self, dir: &Path) -> PathBuf {
        dir.join(self.name).with_extension("toml")
    }

    /// The settings that a controller and a host share.
    pub fn node_settings(self, address: &str) -> Table {
        let (advertise, listen, api_listen) = (
            with_port(address, self.peer_port),
            listening(address, self.peer_port),
            listening(address, self.client_port),
        );
        toml::toml! {
            advertise = advertise
            listen = listen
            api_listen = api_listen
        }
    }

    pub fn how_to_start(self, dir: &Path) -> String {
        if is_system(dir) {
            format!("systemctl enable --now stillpoint-{}", self.name)
        } else {
            format!("stillpoint {} --config {}", self.name, self.config_in(dir).display())
        }
    }

    pub fn how_to_restart(self, dir: &Path) -> String {
        if is_system(dir) {
            format!("systemctl restart stillpoint-{}", self.name)
        } else {
            format!("stop the daemon, and run again: {}", self.how_to_start(dir))
        }
    }
}

pub fn is_system(dir: &Path) -> bool {
    dir == Path::new(SYSTEM_DIR)
}

/// For clap.
pub fn address(text: &str) -> Result<String, String> {
    check_address(text).map(|()| text.to_owned()).map_err(|error| error.to_string())
}

pub fn with_port(address: &str, port: u16) -> String {
    match address.parse::<IpAddr>() {
        Ok(ip) => SocketAddr::new(ip, port).to_string(),
        Err(_) => format!("{address}:{port}"),
    }
}

/// A node that is known by a name listens on all its IPv4 addresses.
pub fn listening(address: &str, port: u16) -> String {
    SocketAddr::new(address.parse().unwrap_or(Ipv4Addr::UNSPECIFIED.into()), port).to_string()
}

pub fn check_absent(paths: [PathBuf; 2]) -> Result<(), Problem> {
    let Some(path) = paths.iter().find(|path| path.exists()) else { return Ok(()) };
    let detail = format!("{} exists already, and is never replaced", path.display());
    Err(Problem::new(Code::AlreadyExists, detail))
}

/// An identity folder in the making. Unless it is finished, it leaves nothing behind.
pub struct Draft {
    role: Role,
    dir: PathBuf,
    identity: TempDir,
}

impl Draft {
    /// Never replaces an identity: without it, a host's guests or a whole cluster would be lost.
    pub fn begin(role: Role, dir: &Path) -> Result<Self> {
        check_absent([dir.join(role.name), role.config_in(dir)])?;
        let private = Permissions::from_mode(0o700);
        let identity = fs::create_dir_all(dir)
            .and_then(|()| tempfile::Builder::new().permissions(private).tempdir_in(dir))
            .with_context(|| format!("cannot write to {}; use sudo, or --dir", dir.display()))?;
        Ok(Self { role, dir: dir.to_owned(), identity })
    }

    pub fn identity(&self) -> &Path {
        self.identity.path()
    }

    /// Returns the config file. Its paths are relative to itself, so the folder can be moved, except
    /// that data goes under `/var/lib` `for_system`.
    pub fn finish(self, mut settings: Table, for_system: bool) -> Result<PathBuf> {
        let name = self.role.name;
        let data =
            if for_system { format!("{SYSTEM_DATA_DIR}/{name}") } else { format!("{name}-data") };
        settings.insert("identity".into(), name.into());
        settings.insert("data_dir".into(), data.into());
        let text = format!("# The keys are the flags of `stillpoint {name} --help`.\n{settings}");
        fs::rename(self.identity(), self.dir.join(name))
            .with_context(|| format!("cannot write to {}", self.dir.display()))?;
        write_private(&self.dir, &format!("{name}.toml"), text)?;
        Ok(self.role.config_in(&self.dir))
    }
}
