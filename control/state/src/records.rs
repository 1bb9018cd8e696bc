//! The ledger's values, which are stored as JSON.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize};
use stillpoint_api::{Progress, Rules, Workload};
use stillpoint_handoff::disks::Lineage;
use stillpoint_handoff::{Decision, GuestId, Incarnation, Landing, Side, Ticket};
use stillpoint_protocol::{Attempt, GuestFacts, HostFacts};

use crate::attempts::Panel;
use crate::drains::losses;
use crate::guests::ownership::Dispute;
use crate::key::Seat;
use crate::request::{Asked, Digests, Served};
use crate::view::View;

stillpoint_runstate::opaque_id! {
    /// Names a drain.
    DrainId
}

/// Orders operators' wishes, also across a ledger that forgot: the higher one wins. It is the time
/// in milliseconds, or one more than the highest known stamp if the clock is behind that.
pub type Stamp = u64;

/// What a host has said of itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostRecord {
    pub facts: HostFacts,
    pub boot: u64,
    pub silent: bool,
    /// The incarnation in which the ledger was last put right from this host's inventory.
    pub audited: Incarnation,
    /// The controller that hears this host, if the one that it hashes to does not.
    pub keeper: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rivals: Vec<Rival>,
    /// `facts` are of a retired machine, and the name is free for one without guests.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_retired: bool,
    /// It came without notes while no host had answered, so it knows only this ledger's revocations.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_lack_revocations: bool,
    /// Those that it has told of and then ceased to, while their guests are on it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_ticks: Vec<stillpoint_handoff::disks::Tenant>,
}

/// Another machine that has guests under a host's name, and is refused.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rival {
    pub facts: HostFacts,
}

/// How a host's emptying stands.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub emptied: Option<Emptied>,
    /// Why these guests cannot be moved.
    pub blockers: BTreeMap<GuestId, String>,
    /// Nothing can be started now, so another host may have this one's turn.
    pub stalled: bool,
    /// Why it is not safe to reboot although the ledger knows of nothing on it, after the name of
    /// the guest concerned, if any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub obstacle: Option<(String, String)>,
}

/// An inventory that showed nothing, from a host that knew of its cordon.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Emptied {
    #[serde(rename = "mark")]
    pub intent: Stamp,
    pub boot: u64,
    pub incarnation: Incarnation,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GuestRecord {
    pub facts: GuestFacts,
    pub host: String,
    pub generation: u64,
    pub life: Life,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dispute: Option<Box<Dispute>>,
    /// For a lost guest, the snapshot of its last copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rescued: Option<String>,
    /// The mark of the data folder in which that was last seen.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub saved_in: u64,
    /// For a lost guest that was saved, the other host of its move.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_with: Option<Box<str>>,
    /// For a lost guest, the hosts on which a recovery may be starting it. Each keeps its room.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub recovering_on: BTreeSet<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trail: Option<Box<crate::fencing::trail::Trail>>,
    /// For a lost guest, who began its last recovery or restart.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovered_by: Option<Arc<stillpoint_api::Cause>>,
    /// For a lost VM, whether it may be put back as it was, stopped. None until somebody has looked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub may_return_off: Option<bool>,
    /// For a lost guest that may live on a silent host, or stays through a patch: its loss is not an
    /// event yet.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_loss_untold: bool,
    /// For a deleted guest, whether it was known to be lost by then.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_lost: bool,
    /// It may have been deleted, by one host's word or behind the record's horizon.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub maybe_deleted: bool,
    /// For a lost guest, whether it may have left `host` by a move that the ledger has forgotten.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub host_unknown: bool,
    /// For a lost guest, whether it came back from its carriers, and no host has reported its death.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unreported: bool,
    /// For a lost guest, whether its host then ran a release that copies no stops.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stops_unknown: bool,
    /// For a lost guest, whether it was lost before it could be held for a move's lost writes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_writes: bool,
    /// The incarnation that has its place only from an earlier one's attempt, and so may lack a later move.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inferred_in: Option<Incarnation>,
    /// A stand-in's, to boot it afresh with. None for the default, and if the ledger never saw it.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "read_workload")]
    pub workload: Option<Arc<Workload>>,
    /// Until it is known to have started.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub creation: Option<Box<Creation>>,
    /// A hash of the request that made it, if this ledger saw that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub terms: Option<u32>,
    /// The same for a VM's size and definition, since `facts` follow each change.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_definition: Option<u32>,
    /// The ledger's latest stamp when it was made, if this ledger saw that. It has never run on a
    /// machine that was retired by then.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub made_after: Stamp,
    /// The lost guest in whose place it was booted afresh.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaces: Option<Box<GuestId>>,
    /// For a lost guest, the last that began to boot in its place. A controller of 0.3.0 drops
    /// `replaces` as it records that one's start.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub successor: Option<Box<GuestId>>,
    /// The drains that have moved it or whose host it has left, and must name it if it is lost.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub drains: BTreeSet<DrainId>,
    /// Losses of it that have ended, and that these drains' records could not take then.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unrecorded_losses: Vec<(DrainId, crate::drains::record::Loss)>,
    /// Once an operator has accepted an older copy of its local disks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lineage: Option<Box<Lineage<String>>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub change: Option<Box<PendingChange>>,
    /// For a lost guest whose death no host saw: an election before this era may have lost its move.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubted_in: Option<Box<stillpoint_handoff::Era>>,
}

/// What a create has asked for, in case its host dies before it answers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Creation {
    pub state: Option<stillpoint_api::GuestState>,
    pub cause: Option<Arc<stillpoint_api::Cause>>,
    /// The ledger's incarnation and revision just before, and how many hosts it then had.
    #[serde(default)]
    pub after: Option<(Incarnation, u64, usize)>,
}

/// The next edition of a VM, which has its room, addresses and devices while its host tries it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PendingChange {
    pub facts: GuestFacts,
    pub cause: Option<Arc<stillpoint_api::Cause>>,
    /// The rest of the request, and its id. They are written together with the edition.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rules: Option<RulesRecord>,
}

pub fn is_zero(stamp: &Stamp) -> bool {
    *stamp == 0
}

/// Skips a later release's fields. A workload refuses them, unless it is flattened.
fn read_workload<'a, D: Deserializer<'a>>(input: D) -> Result<Option<Arc<Workload>>, D::Error> {
    #[derive(Deserialize)]
    struct Stored {
        #[serde(flatten)]
        workload: Workload,
    }
    Ok(Option::<Stored>::deserialize(input)?.map(|stored| Arc::new(stored.workload)))
}

impl GuestRecord {
    pub fn new(facts: GuestFacts, host: String, generation: u64, life: Life) -> Self {
        Self {
            facts,
            host,
            generation,
            life,
            dispute: None,
            rescued: None,
            saved_in: 0,
            recovering_on: BTreeSet::new(),
            trail: None,
            recovered_by: None,
            may_return_off: None,
            is_loss_untold: false,
            was_lost: false,
            maybe_deleted: false,
            host_unknown: false,
            is_unreported: false,
            stops_unknown: false,
            lacks_writes: false,
            inferred_in: None,
            workload: None,
            lost_with: None,
            terms: None,
            first_definition: None,
            creation: None,
            made_after: 0,
            replaces: None,
            successor: None,
            drains: BTreeSet::new(),
            unrecorded_losses: Vec::new(),
            lineage: None,
            change: None,
            doubted_in: None,
        }
    }

    /// For a record that is made from a host's report, which knows of no request and no drain.
    pub fn with_workload_from(self, view: &View) -> Self {
        let Some(known) = view.guests.get(&self.facts.id) else { return self };
        let is_recovery =
            stillpoint_runstate::is_recovered_since(known.generation, self.generation);
        let is_outdated = self.facts.edition() < known.facts.edition();
        let (workload, replaces) = (known.workload.clone(), known.replaces.clone());
        let drains = losses::watchers(view, known, &self.host);
        Self {
            facts: if is_outdated { known.facts.clone() } else { self.facts },
            stops_unknown: known.stops_unknown && self.life == Life::Lost,
            lacks_writes: known.lacks_writes && !is_recovery,
            workload,
            replaces,
            drains,
            trail: known.trail.clone().filter(|_| self.life == Life::Lost),
            lineage: known.lineage.clone(),
            terms: known.terms,
            first_definition: known.first_definition,
            made_after: known.made_after,
            maybe_deleted: known.maybe_deleted && !is_recovery,
            ..self
        }
    }

    /// Whether a copy of this generation on a retired host is no longer the guest.
    pub fn has_gone_on_from(&self, generation: u64) -> bool {
        match self.life {
            Life::Deleted => true,
            Life::Live => self.generation > generation,
            _ => stillpoint_runstate::is_recovered_since(generation, self.generation),
        }
    }

    pub fn next_edition(&self) -> Option<&GuestFacts> {
        self.change.as_ref().filter(|_| self.life == Life::Live).map(|change| &change.facts)
    }

    pub fn is_successor_of(&self, guest: GuestId) -> bool {
        self.replaces.as_deref() == Some(&guest)
    }
}

/// Apart from the guest's own record, which hosts' reports rebuild.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RulesRecord {
    pub stamp: Stamp,
    pub rules: Rules,
    #[serde(default, skip_serializing_if = "Served::is_empty")]
    pub served: Served,
    #[serde(default, skip_serializing_if = "Asked::is_empty")]
    pub terms: Asked,
    #[serde(default, skip_serializing_if = "Digests::is_empty")]
    pub digests: Digests,
}

impl RulesRecord {
    /// What a deleted guest leaves. It has no stamp, and hosts do not carry it.
    pub fn remnant(&self) -> Self {
        let (stamp, rules, served, terms) = Default::default();
        Self { stamp, rules, served, terms, digests: self.digests.clone() }
    }

    pub fn is_remnant(&self) -> bool {
        self.stamp == 0 && self.served.is_empty() && !self.digests.is_empty()
    }
}

/// It stays when the uplink is cleared, so that an older copy cannot set that again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RackRecord {
    pub stamp: Stamp,
    pub uplink_bytes_s: Option<u64>,
    /// Whether the rate before this one was lower. A repeat must not slow the copies under way then.
    #[serde(default)]
    pub is_raised: bool,
    #[serde(default)]
    pub served: Served,
    #[serde(default, skip_serializing_if = "Asked::is_empty")]
    pub terms: Asked,
    #[serde(default, skip_serializing_if = "Digests::is_empty")]
    pub digests: Digests,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Life {
    /// Has its name and its room, and may not exist yet.
    Starting,
    Live,
    Lost,
    /// Kept for a while, so that an older report cannot bring the guest back.
    Deleted,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AttemptRecord {
    pub attempt: Attempt,
    pub decision: Decision,
    /// None if the record was rebuilt from a host's word.
    pub terms: Option<Terms>,
    pub seats: Vec<Seat>,
    /// On the recorder's wall clock, but later than that of every attempt before it. It orders them.
    pub recorded_ms: u64,
    /// From that to when it began by the wall clock, if that is another time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub offset_ms: Option<i64>,
    /// From the recording to the verdict.
    pub elapsed: Option<Duration>,
    pub reason: Option<String>,
    /// The source's, even if `reason` is somebody else's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shortfall: Option<stillpoint_protocol::Shortfall>,
    /// The host that made it fail, if that is known.
    pub blame: Option<Side>,
    pub progress: Option<Progress>,
    /// A repeat of its request has been answered with it, so no other host is tried in its place.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_answer: bool,
    /// It was called off before any clearance, and aborts by its deadline in whichever term.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_barred: bool,
    /// What the notes of hosts that have lost their marks say. The destination's doubt prevails.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_noted_uncleared: Option<bool>,
    /// The source has lost its mark, and had noted that it kept the guest.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_noted_kept: bool,
    /// The run of the controller that wrote its outcome, and so counts it in its metrics.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ended_by: Option<u64>,
    /// The one that settled it, if that is another. It counts the blackout.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settled_by: Option<u64>,
    /// The revision that settled it, if it has been written since. That is its place in the event log.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settled_at: Option<stillpoint_ledger::Revision>,
    /// It ended under the ledger before this one, which has logged and counted it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_imported: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    pub drain: Option<DrainId>,
    pub deadline: Duration,
    pub max_blackout: Duration,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_resort: Option<stillpoint_api::LastResort>,
    pub shares_link: bool,
    /// Who asked for it, unless a drain did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cause: Option<Arc<stillpoint_api::Cause>>,
    /// The boot of the controller that sends `prepare` and `send`.
    pub starter: u64,
    pub source_boot: u64,
    pub destination_boot: u64,
    /// See [`occasion`](crate::attempts::terms::occasion).
    #[serde(default)]
    pub occasion: u64,
    /// The [term](stillpoint_ledger::Ledger::term) of the ledger. While it lasts, the record has lost
    /// no write.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ledger_term: Option<u64>,
    /// A later term, before which the source had not asked for clearance. It may have lost an arbiter.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub carried_to: Option<u64>,
    /// Only a ledger with terms has one, and only until the outcome.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub panel: Option<Box<Panel>>,
    /// How long its starter had run when it drafted this. Without it the copy is never adopted: a
    /// controller of 0.4.0 may oversee it, and those show aborts that no host knows of.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub drafted_ms: Option<u64>,
}

impl AttemptRecord {
    pub fn ticket(&self) -> &Ticket {
        &self.attempt.ticket
    }

    pub fn host(&self, side: Side) -> &str {
        side.host(self.ticket())
    }

    pub fn drain(&self) -> Option<DrainId> {
        self.terms.as_ref()?.drain
    }

    /// Whether a drain counts it as a move.
    pub fn has_moved(&self) -> bool {
        self.decision.landed() == Some(Landing::Destination)
    }

    pub fn is_undecided(&self) -> bool {
        self.decision.is_undecided()
    }
}
