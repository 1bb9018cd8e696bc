//! Taking a running domain over from libvirt, and giving it back.

use std::collections::{BTreeMap, BTreeSet};

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Guest, NewGuest, Result, word};

/// What a VM will not have that its domain had.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Loss {
    pub kind: LossKind,
    /// In words for the operator. They quote the XML, so they may hold any character.
    pub what: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LossKind {
    /// VNC, SPICE, or the model of its display.
    Display,
    Tpm,
    /// Limits, pinning and huge pages.
    Limits,
    /// What confines a card's frames.
    Filters,
    /// Its model, flags, accelerator or NUMA nodes.
    Processor,
    /// The machine type, the firmware or a part of the board.
    Board,
    Clock,
    /// A device, or one of its settings.
    Devices,
    /// Anything that this release does not know.
    Other,
    /// The only kind that the tenant would not notice.
    Unnoticed,
}

impl LossKind {
    /// The kinds of these losses that must yet be accepted.
    pub fn unaccepted(losses: &[Loss], accepted: &BTreeSet<Self>) -> BTreeSet<Self> {
        let kinds = losses.iter().map(|loss| loss.kind);
        kinds.filter(|kind| *kind != Self::Unnoticed && !accepted.contains(kind)).collect()
    }

    /// As `--accept-loss` takes them.
    pub fn list(kinds: &BTreeSet<Self>) -> String {
        Vec::from_iter(kinds.iter().map(word)).join(",")
    }
}

/// How domains become VMs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ImportTerms {
    /// The bridge, or `hook[:NETWORK]`, for each of libvirt's networks or bridges.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub bridges: BTreeMap<String, String>,
    /// A domain that would lose anything else is refused.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub accept_loss: BTreeSet<LossKind>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewImport {
    pub host: String,
    /// The name of a running or paused domain there.
    pub domain: String,
    /// The guest's. By default the domain's.
    pub name: Option<String>,
    #[serde(default)]
    pub terms: ImportTerms,
    /// Changes nothing, and answers with all that would be refused or lost.
    #[serde(default)]
    pub dry_run: bool,
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Import {
    pub host: String,
    pub domain: String,
    /// What it becomes. None if its XML is refused, and in the answer to a repeat.
    pub definition: Option<NewGuest>,
    pub losses: Vec<Loss>,
    /// Why it cannot be taken. Only a dry run is answered with any.
    pub refusals: Vec<String>,
    /// None after a dry run.
    pub guest: Option<Guest>,
}

/// Of the running domains that the hosts of a dry run have.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DomainCount {
    pub found: u32,
    /// Each of the others is a blocker.
    pub takeable: u32,
    pub takeable_bytes: u64,
}

/// The domain that a new guest is to take the place of.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LiveDomain {
    pub name: String,
    pub terms: ImportTerms,
    /// Of what its host had made of it.
    pub digest: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewExport {
    /// Not its name, so that a repeat cannot reach a later guest.
    pub guest_id: String,
    /// libvirt starts the domain whenever the machine boots.
    #[serde(default)]
    pub autostart: bool,
    /// Changes nothing, and gives the same refusals.
    #[serde(default)]
    pub dry_run: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Export {
    pub host: String,
    pub domain: String,
    /// The domain's definition.
    pub xml: String,
}

#[async_trait]
pub trait TakeoverService: Send + Sync {
    async fn import(&self, new: NewImport) -> Result<Import>;
    async fn export(&self, new: NewExport) -> Result<Export>;
}
