//! What all the machines of a lab agree on: its keys, and where its controllers and ledger are.
//!
//! A plan is a folder. It has `plan.json`, `client.json`, the authority's keys, and the identity
//! folder of each controller and etcd member. Hosts are not in it: each machine enrols its own.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use stillpoint_api::Problem;
use stillpoint_http::ClientConfig;
use stillpoint_http::access::{Claims, Scope, Signer};
use stillpoint_protocol::Identity;
use stillpoint_transport::pki::{Authority, CA_FILE, Credentials, write_private};

use crate::addresses::Address;

const VERSION: u32 = 1;
const PLAN_FILE: &str = "plan.json";
pub const CLIENT_FILE: &str = "client.json";

/// A controller or an etcd member.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seat {
    pub name: String,
    pub address: Address,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Plan {
    version: u32,
    pub controllers: Vec<Seat>,
    /// Empty if the ledger is embedded.
    pub ledger: Vec<Seat>,
    #[serde(skip)]
    dir: PathBuf,
}

/// Signs for hosts.
pub struct Enroller {
    authority: Authority,
    signer: Signer,
}

impl Enroller {
    pub fn enrol_host(&self, name: &str, address: &Address, identity: &Path) -> Result<()> {
        self.certify(&Identity::Host(name.into()), address)?.save(identity)?;
        Ok(self.signer.save_for_host(identity)?)
    }

    fn certify(&self, identity: &Identity, address: &Address) -> Result<Credentials> {
        Ok(self.authority.issue(identity, std::slice::from_ref(&address.machine))?)
    }
}

fn seats(role: &str, addresses: Vec<Address>) -> Vec<Seat> {
    let seat = |(number, address)| Seat { name: format!("{role}-{number}"), address };
    addresses.into_iter().enumerate().map(seat).collect()
}

impl Plan {
    pub fn create(dir: &Path, controllers: Vec<Address>, ledger: Vec<Address>) -> Result<Self> {
        let (controllers, ledger) = (seats("controller", controllers), seats("ledger", ledger));
        let plan = Self { version: VERSION, controllers, ledger, dir: dir.into() };
        let keys = Enroller { authority: Authority::generate()?, signer: Signer::generate() };
        keys.authority.save(dir)?;
        keys.signer.save_for_controller(dir)?;
        for Seat { name, address } in &plan.controllers {
            keys.certify(&Identity::Controller, address)?.save(&plan.identity(name))?;
            keys.signer.save_for_controller(&plan.identity(name))?;
        }
        if !plan.ledger.is_empty() {
            // etcd checks the address from which a member dials, and on loopback that is this one.
            let names = |seat: &Seat| vec![seat.address.machine.clone(), "127.0.0.1".into()];
            stillpoint_etcd::provision(
                plan.controllers.iter().map(|seat| plan.identity(&seat.name)),
                plan.ledger.iter().map(|seat| (plan.identity(&seat.name), names(seat))),
            )?;
        }
        let client = ClientConfig {
            api: plan.controllers.iter().map(|seat| seat.address.url()).collect(),
            ca: CA_FILE.into(),
            token: keys.signer.sign(&Claims::new("admin", Scope::Admin, None)),
        };
        write_private(dir, CLIENT_FILE, &serde_json::to_string_pretty(&client)?)?;
        write_private(dir, PLAN_FILE, &serde_json::to_string_pretty(&plan)?)?;
        Ok(plan)
    }

    pub fn load(dir: &Path) -> Result<Self> {
        let read = || {
            let plan: Self = serde_json::from_slice(&std::fs::read(dir.join(PLAN_FILE))?)?;
            ensure!(plan.version == VERSION, "it has version {}, not {VERSION}", plan.version);
            Ok(Self { dir: dir.canonicalize()?, ..plan })
        };
        read().map_err(|cause| {
            Problem::invalid(format!("cannot read the plan in {}: {cause}", dir.display())).into()
        })
    }

    pub fn identity(&self, seat: &str) -> PathBuf {
        self.dir.join(seat)
    }

    pub fn enroller(&self) -> Result<Enroller> {
        Ok(Enroller { authority: Authority::load(&self.dir)?, signer: Signer::load(&self.dir)? })
    }

    pub fn client_config(&self) -> Result<ClientConfig> {
        Ok(ClientConfig::load(&self.dir.join(CLIENT_FILE))?)
    }

    pub fn cluster_id(&self) -> Result<String> {
        let controller = self.controllers.first().context("the plan has no controller")?;
        Ok(Credentials::load(&self.identity(&controller.name))?.cluster_id())
    }
}
