//! Judges hosts by a guest's rules, and makes the judgement hold against other controllers.

use std::mem::discriminant;

use stillpoint_api::{Code, MAX_GROUP, Problem, Result, Rules, Size};
use stillpoint_handoff::{GuestId, Side};
use stillpoint_planning::{Breach, Needs, Offer, Spread, check};
use stillpoint_protocol::GuestFacts;

use super::machines::Machine;
use crate::guests::disks::DiskDemand;
use crate::key::{Key, hash};
use crate::records::{AttemptRecord, GuestRecord, Life};
use crate::request::{Digests, Window, has_lately_lost_writes};
use crate::store::Edit;
use crate::view::homes::Home;
use crate::view::{HostEntry, View};

/// What a guest asks of its host, given where the rest of its group is.
pub struct Demand<'a> {
    needs: Needs<'a>,
    machine: Machine<'a>,
    pub(super) disks: Option<DiskDemand<'a>>,
    peers: Vec<&'a HostEntry>,
    /// Of the guest if it is lost, or of the lost one whose place it takes.
    pub(super) home: Option<&'a Home>,
}

/// Whether the guest is on neither of the attempt's hosts for certain.
fn is_under_way(record: &AttemptRecord) -> bool {
    record.is_undecided() || record.decision.is_in_transit()
}

impl View {
    fn peers_of(&self, guest: GuestId, rules: &Rules) -> impl Iterator<Item = GuestId> {
        let members = rules.spread.iter().flat_map(|spread| self.rules.group(&spread.group));
        members.filter(move |member| *member != guest)
    }

    /// The hosts that have the guest, or may get it.
    pub fn hosts_of<'a>(&'a self, guest: &'a GuestRecord) -> impl Iterator<Item = &'a str> {
        let home = matches!(guest.life, Life::Starting | Life::Live).then_some(&guest.host);
        let recovering = guest.recovering_on.iter().filter(|_| guest.life == Life::Lost);
        let moves = self.open_attempts(guest.facts.id).filter(|record| is_under_way(record));
        let ends = moves.flat_map(|record| Side::BOTH.map(|side| record.host(side)));
        home.into_iter().chain(recovering).map(String::as_str).chain(ends)
    }

    /// Where it keeps the rest of its spread group away.
    pub fn places_taken_by<'a>(&'a self, guest: &'a GuestRecord) -> impl Iterator<Item = &'a str> {
        self.hosts_of(guest).chain(self.only_place_of(guest.facts.id).map(|host| &*host.name))
    }

    pub fn is_moving(&self, guest: GuestId) -> bool {
        self.open_attempts(guest).any(|record| is_under_way(record))
    }

    /// Another member of the guest's spread group that is moving now.
    pub fn moving_peer(&self, guest: GuestId) -> Option<&GuestFacts> {
        let mut moving =
            self.peers_of(guest, self.rules.of(guest)).filter(|it| self.is_moving(*it));
        moving.find_map(|peer| Some(&self.guests.get(&peer)?.facts))
    }

    /// Refuses a move that the guest's rules forbid, whatever its destination.
    pub fn check_may_move(&self, guest: &GuestRecord) -> Result<()> {
        let (name, rules) = (&guest.facts.name, self.rules.of(guest.facts.id));
        if rules.pinned {
            return Err(pinned(guest));
        }
        match rules.spread.as_ref().zip(self.moving_peer(guest.facts.id)) {
            Some((spread, peer)) => Err(Problem::new(
                Code::AlreadyMigrating,
                format!(
                    "{name} must wait for {}, which is moving: no two of the spread group {} move \
                     at once",
                    peer.name, spread.group
                ),
            )),
            None => Ok(()),
        }
    }

    /// Refuses to make the guest a member of a group that cannot take it.
    pub fn check_may_join(&self, guest: GuestId, rules: &Rules) -> Result<()> {
        let Some(own) = &rules.spread else { return Ok(()) };
        let exists = |id: &GuestId| self.guests.get(id).is_some_and(|it| it.life != Life::Deleted);
        let peers: Vec<_> = self.peers_of(guest, rules).filter(exists).collect();
        let mut spreads = peers.iter().filter_map(|peer| self.rules.of(*peer).spread.as_ref());
        let cause = match spreads.find(|other| other.by != own.by) {
            Some(other) => format!("is spread by {}, not by {}", other.by, own.by),
            None if peers.len() >= MAX_GROUP => {
                format!("has {MAX_GROUP} guests, which is the limit")
            }
            None => return Ok(()),
        };
        Err(Problem::invalid(format!("the spread group {} {cause}", own.group)))
    }

    /// The changes that earlier guests of this name have served. A repeat of one may name the next.
    pub fn changes_of_namesakes(
        &self,
        name: &str,
        lost: Option<GuestId>,
        window: Window,
    ) -> Digests {
        let earlier = lost.into_iter().chain(self.deleted_names.ids_of(name));
        let served = earlier.filter_map(|id| Some((id, &self.rules.record(id)?.digests)));
        // Each has inherited those of the one before.
        let last = served.max_by_key(|(id, _)| (Some(*id) == lost, self.guests[id].revision));
        last.map(|(_, digests)| digests.for_namesake(self, window)).unwrap_or_default()
    }

    /// No host carries those changes while the name is free, so a ledger that forgets may lack them.
    pub fn check_knows_namesakes(&self, guest: &GuestRecord) -> Result<()> {
        let GuestFacts { id, name, .. } = &guest.facts;
        let was_used = || {
            self.deleted_names.ids_of(name).next().is_some()
                || self.carried.deletions.has_name(name)
                || self.carried.graves.has_name(name)
        };
        if !has_lately_lost_writes(self) || !was_used() {
            return Ok(());
        }
        let detail = format!(
            "the ledger has lost writes, so this may repeat a change of an earlier guest named \
             {name}; if it is new, name the guest by its id, {id}"
        );
        Err(Problem::new(Code::TooOld, detail))
    }

    /// A rule that the guest breaks where it is.
    pub fn broken_rule(&self, guest: &GuestRecord) -> Option<String> {
        let host = &self.hosts[&guest.host];
        self.rules.record(guest.facts.id).filter(|_| guest.life == Life::Live)?;
        host.record.as_ref()?;
        let breach = Demand::of(self, &guest.facts).ok()?.check_rules(host).err()?;
        Some(match breach {
            Breach::Spread { group, by } => {
                format!("it shares a {by} with another of the spread group {group}")
            }
            other => format!("{} {other}", host.name),
        })
    }
}

pub fn pinned(guest: &GuestRecord) -> Problem {
    Problem::new(Code::Pinned, format!("{} is pinned to {}", guest.facts.name, guest.host))
}

impl<'a> Demand<'a> {
    pub fn of(view: &'a View, guest: &GuestFacts) -> Result<Self> {
        Self::new(view, guest, view.rules.of(guest.id))
    }

    /// Refused for now if a member of its group may be in a place that the ledger has lost.
    pub fn new(view: &'a View, guest: &GuestFacts, rules: &'a Rules) -> Result<Self> {
        let (demand, is_whole) = Self::as_known(view, guest, rules);
        // A host takes guests although one of its processes has yet to say which guest it is.
        let may_hide =
            || view.unanswered().any(|name| view.host_is(name, |it| it.account.is_unsure));
        let spread = rules.spread.as_ref().filter(|_| !is_whole);
        if let Some(spread) = spread.filter(|it| it.label().is_some() || may_hide()) {
            view.all_answered(format_args!(
                "the {} of a guest of the spread group {} is not known",
                spread.by, spread.group
            ))?;
        }
        Ok(demand)
    }

    /// With whether the place of every other member is known.
    pub fn as_known(view: &'a View, guest: &GuestFacts, rules: &'a Rules) -> (Self, bool) {
        let (mut peers, mut is_whole) = (Vec::new(), true);
        let lost = view.guests_named(&guest.name).find(|it| it.life == Life::Lost);
        let last = view.guests.get(&guest.id).or(lost);

        let lost = lost.map(|it| it.facts.id);
        for peer in view
            .peers_of(guest.id, rules)
            .filter(|id| Some(*id) != lost)
            .map(|id| view.guests.get(&id))
        {
            is_whole &= peer.is_some_and(|it| it.life != Life::Lost || view.is_lost(it));
            let places = peer.into_iter().flat_map(|peer| view.places_taken_by(peer));
            peers.extend(places.filter_map(|name| view.hosts.get(name)));
        }
        is_whole &= peers.iter().all(|host| host.record.is_some());
        let needs = Needs {
            bytes: guest.memory_bytes,
            vcpus: guest.vcpus.into(),
            requires: &rules.requires,
            spread: rules.spread.as_ref().map(|it| Spread { group: &it.group, by: &it.by }),
        };
        let home = lost.and_then(|id| view.homes.get(&id));
        (
            Self {
                needs,
                home,
                machine: Machine::of(guest, last.and_then(|it| view.hosts.get(&it.host))),
                disks: DiskDemand::of(view, guest),
                peers,
            },
            is_whole,
        )
    }

    pub fn bytes(&self) -> u64 {
        self.needs.bytes
    }

    pub fn check(&self, host: &HostEntry) -> Result<(), Breach> {
        self.check_with(host, host.free_bytes(), host.vcpus().map(|_| host.free_vcpus()))
    }

    /// For a host that already keeps room for the guest.
    pub fn check_rules(&self, host: &HostEntry) -> Result<(), Breach> {
        self.check_with(host, u64::MAX, None)
    }

    pub fn check_with(
        &self,
        host: &HostEntry,
        free_bytes: u64,
        free_vcpus: Option<u32>,
    ) -> Result<(), Breach> {
        let lack =
            self.machine.obstacle(host.qemu()).or_else(|| self.disks.as_ref()?.obstacle(host));
        lack.map_or(Ok(()), |cause| Err(Breach::Machine(cause)))?;
        let mut offer = Offer { name: &host.name, labels: host.labels(), free_bytes, free_vcpus };
        if let Some(home) = self.home.filter(|home| home.host == host.name) {
            // A return is no new placement. If memory has shrunk, the first to return gets it.
            let taken = host.used_bytes + host.reserved_bytes - host.kept_bytes;
            offer.free_bytes = free_bytes.max(host.memory_bytes().saturating_sub(taken));
            offer.free_vcpus = free_vcpus.map(|free| free.saturating_add(home.vcpus));
            if home.is_only_place {
                let room = Needs { requires: &Default::default(), spread: None, ..self.needs };
                return check(&room, &offer, []);
            }
        }
        check(&self.needs, &offer, self.peers.iter().map(|peer| (&*peer.name, peer.labels())))
    }

    /// Whether the guest is lost, and a cordon that has not been found safe must not keep it so.
    pub fn is_tied_to(&self, host: &HostEntry) -> bool {
        self.disks.as_ref().is_some_and(|disks| disks.ties_to(host))
            || self.home.is_some_and(|home| {
                home.is_only_place && home.host == host.name && !host.intent.is_shut_to(home.guest)
            })
    }

    pub fn describe(&self, host: &HostEntry, breach: &Breach) -> String {
        let (name, Needs { bytes, vcpus, .. }) = (&host.name, self.needs);
        match breach {
            Breach::Memory if host.kept_bytes > 0 => format!(
                "{name} has {} free beside the {} that its lost guests keep, and the guest needs {}",
                Size(host.free_bytes()),
                Size(host.kept_bytes),
                Size(bytes)
            ),
            Breach::Memory => format!(
                "{name} has {} free, and the guest needs {}",
                Size(host.free_bytes()),
                Size(bytes)
            ),
            Breach::Vcpus => format!(
                "{name} has {} of its vcpus free, and the guest needs {vcpus}",
                host.free_vcpus()
            ),
            rule => format!("{name} {rule}"),
        }
    }

    /// Why none of `hosts` takes the guest, with one host for each cause. None if they lack only
    /// memory.
    fn obstacles<'h>(&self, hosts: impl Iterator<Item = &'h HostEntry>) -> Option<String> {
        let mut examples: Vec<(&HostEntry, Breach)> = Vec::new();
        for host in hosts.filter(|host| host.takes_guests()) {
            let is_new = |breach: &Breach| {
                examples.iter().all(|(_, seen)| discriminant(seen) != discriminant(breach))
            };
            let breach = self.check(host).err().filter(is_new);
            examples.extend(breach.map(|breach| (host, breach)));
        }
        examples.iter().find(|(_, breach)| *breach != Breach::Memory)?;
        let causes: Vec<_> = examples.iter().map(|(host, it)| self.describe(host, it)).collect();
        Some(format!("no host can take the guest: {}", causes.join("; ")))
    }

    /// The refusal for a guest that is on no host yet, and fits none.
    pub fn fits_nowhere(&self, view: &View) -> Problem {
        let no_room = format!("no host that takes guests has {} free", Size(self.bytes()));
        self.fits_none_of(view.hosts.values(), no_room)
    }

    /// The refusal is final only if no host among them is ruled out by its silence alone.
    pub fn fits_none_of<'h>(
        &self,
        hosts: impl Iterator<Item = &'h HostEntry> + Clone,
        no_room: String,
    ) -> Problem {
        let detail = self.obstacles(hosts.clone()).unwrap_or(no_room);
        let may_fit = |host: &&HostEntry| {
            let is_open = !host.intent.retired && !host.is_fenced() && !host.is_cordoned();
            let is_unknown = host.record.is_none();
            is_open && !host.is_usable() && (is_unknown || self.check(host).is_ok())
        };
        let mut silent = hosts.filter(may_fit);
        let Some(first) = silent.next() else { return Problem::new(Code::NoCapacity, detail) };
        let name = &first.name;
        Problem::unsent(match silent.count() {
            0 => format!("{detail}; {name} may take it, but is silent"),
            more => format!("{detail}; {name} and {more} more may take it, but are silent"),
        })
    }
}

impl Edit<'_> {
    /// Fails the transaction if the guest's rules change, or another of its group is placed first.
    pub fn guard_rules(&mut self, guest: GuestId, rules: &Rules) {
        self.require(Key::Rules(guest));
        if let Some(spread) = &rules.spread {
            self.touch(Key::name_guard(hash(&spread.group)));
        }
    }

    /// The requests that they have served stay until the guest's record goes, for a namesake.
    pub fn forget_rules(&mut self, guest: GuestId) {
        match self.view.rules.record(guest).filter(|old| !old.is_remnant()) {
            Some(old) if old.digests.is_empty() => self.delete(Key::Rules(guest)),
            Some(old) => self.put(Key::Rules(guest), &old.remnant()),
            None => {}
        }
    }
}
