//! The steps of a rotation. Each is taken only once every node has stored the one before, so it can
//! stop anywhere, for any time, and any controller can go on with it.
//!
//! ```text
//!  rotate:  trust new keys ──► sign tokens with them
//!  finish:  revoke old tokens ──► renew all certificates with the new keys ──► drop the old keys
//! ```
//!
//! [etcd's authority](crate::etcd) comes last, so that no node with old keys learns the new one.

use std::collections::BTreeMap;
use std::time::{SystemTime, UNIX_EPOCH};

use futures_util::{StreamExt, stream};
use stillpoint_api::{Code, LogEvent, Problem, Result};
use stillpoint_http::access::Signer;
use stillpoint_protocol::{FIRST_KEYS, Identity, KeySet, Keyring, Nodes, Peer};
use stillpoint_transport::pki::Authority;

use crate::etcd::EtcdRotation;
use crate::warden::{CALL_BUDGET, UPGRADE, controller};
use crate::{Warden, failed};

/// Each costs a handshake, beside the fleet's own work.
const NODES_AT_ONCE: usize = 64;
const MAX_NAMED: usize = 100;

/// Ids stay exact as JSON numbers, whatever a clock says.
const LATEST_US: u128 = 1 << 52;

/// The nodes that take part, but for this one.
struct Party {
    controllers: Vec<Peer>,
    hosts: Vec<Peer>,
}

#[derive(Clone, Copy)]
enum Visit {
    Look,
    /// For a controller, before etcd's authority changes.
    LookForEtcd,
    Update,
}

impl Warden {
    /// Makes new keys, unless a rotation is open, and has them sign tokens.
    pub async fn rotate(&self, request_id: &str, without: &[String]) -> Result<()> {
        let _alone = self.rotating.lock().await;
        let first_try = self.roster.first_try(request_id, without).await?;
        let is_over = || first_try.is_some_and(|then| then < self.keeper.keyring().oldest());
        if !is_over() {
            self.call_the_roll(without).await?;
        }
        // The roll call may have brought newer keys.
        if is_over() {
            return Ok(());
        }
        let keyring = self.keeper.keyring();
        self.roster.note_try(request_id, without, first_try.unwrap_or(keyring.oldest())).await?;
        let mut id = keyring.newest();
        if keyring.sets.len() == 1 {
            let set = new_set()?;
            // An authority for etcd counts as younger than the sets with lower ids.
            id = id_after(id.max(keyring.etcd.map_or(FIRST_KEYS, |etcd| etcd.newest())));
            self.advance(|keyring| _ = keyring.sets.insert(id, set)).await?;
        }
        self.spread(without).await?;
        self.advance(|keyring| keyring.signs_tokens = id).await?;
        self.roster.log(event("keys_rotated", id, without));
        self.spread(without).await
    }

    /// Drops all keys that are older than the set `id`, and etcd's authority unless it `keeps_etcd`.
    pub async fn finish(&self, id: u64, without: &[String], keeps_etcd: bool) -> Result<()> {
        let _alone = self.rotating.lock().await;
        self.call_the_roll(without).await?;
        if id == FIRST_KEYS || !self.keeper.keyring().sets.contains_key(&id) {
            return Err(Problem::new(
                Code::NotFound,
                "no such rotation is open; use `keys rotate`",
            ));
        }
        let etcd = if keeps_etcd { None } else { EtcdRotation::plan(self, id, without).await? };
        let drops_keys = self.keeper.keyring().oldest() < id;
        if drops_keys || etcd.is_some() {
            let mut outsiders = self.unstarted_controllers(without).await?;
            if drops_keys {
                outsiders.extend(self.roster.all_nodes().await?.outsiders);
            }
            outsiders.retain(|name, _| !without.contains(name));
            refuse_for(outsiders.iter().map(|(name, why)| format!("{name}: {why}")).collect())?;
        }
        if let Some(etcd) = &etcd {
            self.visit_all(self.party(without).await?.controllers, Visit::LookForEtcd).await?;
            etcd.call_the_roll().await?;
        }
        self.spread(without).await?;
        if self.keeper.keyring().oldest() < id {
            // Now, while a host that is left out still knows the controllers' certificates.
            self.roster.revoke_keys_before(id).await?;
            self.advance(|it| (it.signs_tokens, it.signs_certificates) = (id, id)).await?;
            self.spread(without).await?;
            self.advance(|keyring| keyring.drop_before(id)).await?;
            self.roster.log(event("keys_dropped", id, without));
            self.spread(without).await?;
        }
        match etcd {
            Some(etcd) => etcd.run().await,
            None => Ok(()),
        }
    }

    /// They get no new keys. Each comes with why.
    async fn unstarted_controllers(&self, without: &[String]) -> Result<BTreeMap<String, String>> {
        let Nodes { controllers, .. } = self.roster.all_nodes().await?;
        let mut added = self.keeper.added_controllers().await?;
        for peer in self.party(without).await?.controllers {
            added.extend(self.client(&peer, CALL_BUDGET).keys_show().await?.added);
        }
        added.retain(|address| !controllers.contains(address));
        let why = "it was added as a controller, and has not started";
        Ok(added.into_iter().map(|address| (address, why.into())).collect())
    }

    pub(crate) async fn advance(&self, step: impl FnOnce(&mut Keyring)) -> Result<()> {
        let mut keyring = self.keeper.keyring();
        step(&mut keyring);
        self.keeper.merge(keyring).await.map(drop)
    }

    /// Refuses before anything has changed, if a node could not follow.
    async fn call_the_roll(&self, without: &[String]) -> Result<()> {
        self.keeper.authority()?;
        let Party { controllers, hosts } = self.party(without).await?;
        self.visit_all([controllers.clone(), hosts].concat(), Visit::Look).await?;
        self.catch_up(&controllers).await
    }

    /// Controllers come first, so that hosts rely on no key that only one disk has. The list is read
    /// anew, since hosts may have joined.
    async fn spread(&self, without: &[String]) -> Result<()> {
        let Party { controllers, hosts } = self.party(without).await?;
        self.renew_own().await?;
        self.visit_all(controllers, Visit::Update).await?;
        self.visit_all(hosts, Visit::Update).await
    }

    pub(crate) async fn spread_to_controllers(&self, without: &[String]) -> Result<()> {
        self.visit_all(self.party(without).await?.controllers, Visit::Update).await
    }

    async fn party(&self, without: &[String]) -> Result<Party> {
        let Nodes { mut controllers, mut hosts, outsiders } = self.roster.all_nodes().await?;
        for name in without {
            // Another controller may remember one that this one has never seen.
            let is_listed = controllers.remove(name) || hosts.remove(name).is_some();
            if !is_listed && !outsiders.contains_key(name) && !name.contains(':') {
                let detail =
                    format!("{name:.100} is no host in service, and no controller's address");
                return Err(Problem::invalid(detail));
            }
        }
        controllers.remove(&self.address);
        let unknown = hosts.iter().filter(|(_, peer)| peer.is_none());
        refuse_for(unknown.map(|(name, _)| format!("{name}: its address is unknown")).collect())?;
        Ok(Party {
            controllers: controllers.into_iter().map(controller).collect(),
            hosts: hosts.into_values().flatten().collect(),
        })
    }

    async fn visit_all(&self, nodes: Vec<Peer>, visit: Visit) -> Result<()> {
        let visits = stream::iter(nodes).map(|peer| self.visit(peer, visit));
        let outcomes: Vec<_> = visits.buffer_unordered(NODES_AT_ONCE).collect().await;
        refuse_for(outcomes.into_iter().filter_map(Result::err).collect())
    }

    /// An error names the node as `without` takes it.
    async fn visit(&self, peer: Peer, visit: Visit) -> Result<(), String> {
        let was_connected = self.network.is_connected(&peer);
        let outcome = match visit {
            Visit::Look => self.client(&peer, CALL_BUDGET).keys_show().await.map(drop),
            Visit::LookForEtcd => (self.client(&peer, CALL_BUDGET).keys_show().await)
                .and_then(|has| has.keeps_etcd_keys.then_some(()).ok_or(Problem::unsent(UPGRADE))),
            Visit::Update => self.update(&peer).await,
        };
        if !was_connected {
            self.network.hang_up(&peer);
        }
        let name = if let Identity::Host(name) = &peer.identity { name } else { &peer.address };
        outcome.map_err(|problem| match (visit, problem.code) {
            (Visit::Look, Code::Invalid) => format!("{name}: upgrade it first ({problem})"),
            _ => format!("{name}: {problem}"),
        })
    }
}

fn refuse_for(mut nodes: Vec<String>) -> Result<()> {
    if nodes.is_empty() {
        return Ok(());
    }
    nodes.sort();
    if let more @ 1.. = nodes.len().saturating_sub(MAX_NAMED) {
        nodes.splice(MAX_NAMED.., [format!("and {more} more")]);
    }
    let detail = format!(
        "the rotation waits for these nodes:\n{}\nMend them and run this again, or leave \
         them out with --without.",
        nodes.join("\n")
    );
    Err(Problem::new(Code::NotReady, detail))
}

fn new_set() -> Result<KeySet> {
    let (authority, signer) = (Authority::generate().map_err(failed)?, Signer::generate());
    Ok(KeySet {
        ca_pem: authority.ca_pem().into(),
        token_public: signer.checking_key().into(),
        ca_key_pem: Some(authority.key_pem()),
        token_pkcs8: Some(signer.pkcs8().into()),
    })
}

/// The time puts it after a set that only a lost disk knew, and chance keeps two controllers apart.
pub(crate) fn id_after(newest: u64) -> u64 {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    newest.max(now.as_micros().min(LATEST_US) as u64) + rand::random_range(1..=1_000_000)
}

fn event(kind: &str, id: u64, without: &[String]) -> LogEvent {
    let detail = (!without.is_empty()).then(|| format!("without {}", without.join(", ")));
    LogEvent::new(kind).subject(id).detail(detail.as_deref())
}
