//! `stillpoint init` and `stillpoint add`: the nodes that are set up from a controller's own keys.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::{Args, ValueEnum};
use stillpoint_api::Problem;
use stillpoint_etcd::TLS_FOLDER;
use stillpoint_http::ClientConfig;
use stillpoint_http::access::{Claims, Scope, Signer};
use stillpoint_keys::{note_added_controller, store_keyring};
use stillpoint_protocol::{Identity, Keyring};
use stillpoint_transport::pki::{
    Authority, CA_FILE, CERTIFICATE_FILE, KEY_FILE, stored_keyring, write_private,
};

use super::Outcome;
use super::folder::*;

const CLIENT_FILE: &str = "client.json";

#[derive(Args)]
pub struct Init {
    /// This machine's IP address or DNS name. Repeat it for more; nodes dial the first
    #[arg(long, required = true, value_delimiter = ',', value_parser = address)]
    address: Vec<String>,
    /// Keep the ledger in etcd on these machines, as several controllers need
    #[arg(long, value_name = "ADDRESS,..", value_delimiter = ',', value_parser = address)]
    etcd: Vec<String>,
    /// Where to write the keys and config files
    #[arg(long, default_value = SYSTEM_DIR)]
    dir: PathBuf,
}

#[derive(Args)]
pub struct Add {
    role: NewRole,
    /// That machine's IP address or DNS name. Repeat it for more; nodes dial the first
    #[arg(long, required = true, value_delimiter = ',', value_parser = address)]
    address: Vec<String>,
    /// Where to write the files, for you to copy to that machine
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The folder of a controller that exists
    #[arg(long, default_value = SYSTEM_DIR)]
    dir: PathBuf,
}

#[derive(Clone, Copy, ValueEnum)]
enum NewRole {
    Controller,
    EtcdMember,
}

/// What every controller holds.
struct Keys {
    nodes: Authority,
    etcd: EtcdKeys,
    tokens: Signer,
    /// None until the keys are rotated.
    keyring: Option<Keyring>,
}

enum EtcdKeys {
    Ours(Box<Authority>),
    /// A client's files for an etcd of the operator's own, and why they are not our authority.
    Theirs(Vec<(&'static str, Vec<u8>)>, String),
}

impl EtcdKeys {
    fn load(dir: &Path) -> Result<Self, Problem> {
        let cause = match Authority::load(dir) {
            Ok(authority) => return Ok(Self::Ours(Box::new(authority))),
            Err(cause) => cause.to_string(),
        };
        let read = |file| match std::fs::read(dir.join(file)) {
            Ok(bytes) => Ok((file, bytes)),
            Err(error) => Err(Problem::invalid(format!("{}: {error}", dir.join(file).display()))),
        };
        let files = [CA_FILE, CERTIFICATE_FILE, KEY_FILE].into_iter().map(read);
        Ok(Self::Theirs(files.collect::<Result<_, _>>()?, cause))
    }

    fn save_for_controller(&self, dir: &Path) -> Result<()> {
        match self {
            Self::Ours(authority) => {
                authority.save(dir)?;
                authority.issue(&Identity::Controller, &[])?.save(dir)?;
            }
            Self::Theirs(files, _) => {
                files.iter().try_for_each(|(file, bytes)| write_private(dir, file, bytes))?;
            }
        }
        Ok(())
    }

    fn authority(&self) -> Result<&Authority, Problem> {
        match self {
            Self::Ours(authority) => Ok(authority),
            Self::Theirs(_, cause) => Err(Problem::invalid(format!(
                "no member can be added to an etcd of your own: {cause}"
            ))),
        }
    }
}

impl Keys {
    fn load(identity: &Path) -> Result<Self, Problem> {
        Ok(Self {
            nodes: Authority::load(identity).map_err(Problem::invalid)?,
            etcd: EtcdKeys::load(&identity.join(TLS_FOLDER))?,
            tokens: Signer::load_first(identity).map_err(Problem::invalid)?,
            keyring: stored_keyring(identity).map_err(Problem::invalid)?,
        })
    }

    fn make_controller(
        &self,
        draft: &Draft,
        addresses: &[String],
        ledger: Vec<String>,
    ) -> Result<toml::Table> {
        let (identity, etcd) = (draft.identity(), draft.identity().join(TLS_FOLDER));
        self.nodes.save(identity)?;
        self.nodes.issue(&Identity::Controller, addresses)?.save(identity)?;
        self.etcd.save_for_controller(&etcd)?;
        self.tokens.save_for_controller(identity)?;
        self.keyring.iter().try_for_each(|keyring| store_keyring(identity, keyring))?;
        let mut settings = CONTROLLER.node_settings(&addresses[0]);
        settings.insert("ledger".into(), ledger.into());
        Ok(settings)
    }

    fn make_member(
        &self,
        draft: &Draft,
        addresses: &[String],
        ledger: &[String],
    ) -> Result<toml::Table> {
        let Role { client_port, peer_port, .. } = ETCD_MEMBER;
        let address = &addresses[0];
        let Some(number) = ledger.iter().position(|member| *member == url(ETCD_MEMBER, address))
        else {
            let detail = format!(
                "{address} is not among the ledger's members, {}; to replace one, first put this \
                 address in its place in `ledger` in controller.toml",
                ledger.join(", ")
            );
            return Err(Problem::invalid(detail).into());
        };
        self.etcd
            .authority()?
            .issue(&Identity::Controller, addresses)?
            .save(&draft.identity().join(TLS_FOLDER))?;
        let members = ledger.iter().enumerate().map(|(number, url)| {
            let client = url.trim_start_matches("https://");
            let machine = client.rsplit_once(':').map_or(client, |(machine, _)| machine);
            format!("etcd-{number}={client},{machine}:{peer_port}")
        });
        let (name, members) = (format!("etcd-{number}"), members.collect::<Vec<_>>());
        let [listen, peer_listen] = [client_port, peer_port].map(|port| listening(address, port));
        Ok(toml::toml! {
            name = name
            listen = listen
            peer_listen = peer_listen
            member = members
        })
    }
}

fn url(role: Role, address: &str) -> String {
    format!("https://{}", with_port(address, role.client_port))
}

impl Init {
    pub(super) fn run(self) -> Result<Outcome> {
        let Self { address: addresses, etcd, dir } = self;
        if (1..etcd.len()).any(|index| etcd[..index].contains(&etcd[index])) {
            Err(Problem::invalid("--etcd names a machine twice"))?;
        }
        let draft = Draft::begin(CONTROLLER, &dir)?;
        super::folder::check_absent([CLIENT_FILE, CA_FILE].map(|file| dir.join(file)))?;
        let (nodes, tokens) = (Authority::generate()?, Signer::generate());
        let ours = EtcdKeys::Ours(Box::new(Authority::generate()?));
        let keys = Keys { nodes, etcd: ours, tokens, keyring: None };
        let members: Vec<_> = etcd.iter().map(|member| url(ETCD_MEMBER, member)).collect();
        let ledger = if members.is_empty() { vec!["embedded".into()] } else { members };
        let settings = keys.make_controller(&draft, &addresses, ledger)?;
        let client = ClientConfig {
            api: vec![url(CONTROLLER, &addresses[0])],
            ca: CA_FILE.into(),
            token: keys.tokens.sign(&Claims::new("admin", Scope::Admin, None)),
        };
        write_private(&dir, CA_FILE, keys.nodes.ca_pem())?;
        write_private(&dir, CLIENT_FILE, serde_json::to_string_pretty(&client)? + "\n")?;
        let config = draft.finish(settings, is_system(&dir))?;

        let elsewhere =
            if is_system(&dir) { String::new() } else { format!(" --dir {}", dir.display()) };
        let add =
            |member| format!("stillpoint add etcd-member --address {member} --out DIR{elsewhere}");
        let steps = etcd.iter().map(add).chain([
            CONTROLLER.how_to_start(&dir),
            format!("export STILLPOINT_CONFIG={}", dir.join(CLIENT_FILE).display()),
            "stillpoint invite HOST --address ITS_ADDRESS".into(),
        ]);
        let advice = format!(
            "Made a new cluster. Back up {}: it holds the cluster's keys.\nNext:\n  {}",
            dir.join(CONTROLLER.name).display(),
            steps.collect::<Vec<_>>().join("\n  "),
        );
        Ok(Outcome { config, advice })
    }
}

impl Add {
    pub(super) fn run(self) -> Result<Outcome> {
        let Self { role, address: addresses, out, dir } = self;
        let keys = Keys::load(&dir.join(CONTROLLER.name))?;
        let ledger = etcd_members(&CONTROLLER.config_in(&dir))?;
        let (role, draft, settings, last_step) = match role {
            NewRole::Controller => {
                let draft = Draft::begin(CONTROLLER, &out)?;
                let settings = keys.make_controller(&draft, &addresses, ledger)?;
                let source = dir.join(CONTROLLER.name);
                crate::daemon::revocations::copy(&source, draft.identity())?;
                let address = with_port(&addresses[0], CONTROLLER.peer_port);
                // The source may be a backup that cannot be written.
                if let Err(cause) = note_added_controller(&source, keys.keyring.as_ref(), &address)
                {
                    crate::terminal::note(format!(
                        "`keys finish` will not know of it until it has started: {cause}"
                    ));
                }
                let url = url(CONTROLLER, &addresses[0]);
                (
                    CONTROLLER,
                    draft,
                    settings,
                    format!("\nThen add \"{url}\" to \"api\" in {CLIENT_FILE}."),
                )
            }
            NewRole::EtcdMember => {
                let draft = Draft::begin(ETCD_MEMBER, &out)?;
                let settings = keys.make_member(&draft, &addresses, &ledger)?;
                (ETCD_MEMBER, draft, settings, String::new())
            }
        };
        let config = draft.finish(settings, is_system(&dir))?;
        let first_step = if out == dir {
            "Next".into()
        } else {
            let (from, to, machine) = (out.display(), dir.display(), &addresses[0]);
            format!("Move what is in {from} to {to} on {machine}, and run there")
        };
        let advice = format!("{first_step}:\n  {}{last_step}", role.how_to_start(&dir));
        Ok(Outcome { config, advice })
    }
}

/// The URLs that a controller's config file gives as its `ledger`.
fn etcd_members(config: &Path) -> Result<Vec<String>, Problem> {
    let refuse =
        |cause: &dyn std::fmt::Display| Problem::invalid(format!("{}: {cause}", config.display()));
    let text = std::fs::read_to_string(config).map_err(|cause| refuse(&cause))?;
    let mut settings: toml::Table = text.parse().map_err(|cause| refuse(&cause))?;
    let ledger = settings.remove("ledger").and_then(|urls| urls.try_into::<Vec<String>>().ok());
    ledger.filter(|urls| urls.iter().any(|url| url != "embedded")).ok_or_else(|| {
        refuse(&"the embedded ledger serves one controller alone; list etcd's members as `ledger` first")
    })
}
