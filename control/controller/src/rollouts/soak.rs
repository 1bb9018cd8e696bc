//! Holds a rollout back until its canaries have run guests for a while.
//!
//! A canary comes back empty. So a few further hosts are emptied onto it, and then wait again.

use std::collections::{BTreeMap, BTreeSet};

use stillpoint_api::Blocker;
use stillpoint_handoff::GuestId;
use stillpoint_state::rollouts::record::{Rollout, Stage, Stop};
use stillpoint_state::rollouts::standing::{Count, Standing};
use stillpoint_state::view::HostEntry;
use tokio::time::Instant;

/// For each canary: the hosts that are emptied before it is taken that no guest will go there.
const DONORS: usize = 3;

/// What the chore remembers. If that is lost, the soak begins anew, since nobody was looking.
#[derive(Default)]
pub struct Soaking {
    /// Each canary's boots and lost guests, when it was first seen.
    first: BTreeMap<String, ([u64; 2], BTreeSet<GuestId>)>,
    /// The canaries that have had guests.
    loaded: BTreeSet<String>,
    donors: BTreeSet<String>,
    lacks_donors: bool,
    since: Option<(Instant, u64)>,
}

/// The canaries that cannot be watched.
pub fn blockers(rollout: Standing, count: Count) -> Vec<Blocker> {
    let canaries = rollout.healthy_canaries().take_while(|_| rollout.is_soaking(count));
    let blocker = |host: &HostEntry| Blocker {
        guest: String::new(),
        host: host.name.clone(),
        reason: format!("this canary is to soak, but {}", host.why_away()),
    };
    canaries.filter(|host| !host.is_usable()).map(blocker).collect()
}

/// Of its machine, and of its daemon.
fn boots(host: &HostEntry) -> [u64; 2] {
    host.record.as_ref().map_or([0; 2], |record| [record.facts.machine.boot, record.boot])
}

fn can_give(rollout: Standing, host: &HostEntry) -> bool {
    host.guests.iter().any(|(_, id)| !rollout.view.rules.of(*id).may_stay())
}

impl Soaking {
    /// Whether the host should be emptied for the canaries' sake.
    pub fn wants(&self, rollout: Standing, host: &HostEntry) -> bool {
        self.wants_donors(rollout) && can_give(rollout, host) && !self.donors.contains(&host.name)
    }

    pub fn wants_donors(&self, rollout: Standing) -> bool {
        let idle = rollout.terms.soak.as_ref().map_or(0, |soak| soak.idle.len());
        idle > 0 && self.may_find_donors()
    }

    fn may_find_donors(&self) -> bool {
        !self.lacks_donors && self.donors.len() < DONORS * self.first.len()
    }

    /// After a choice of donors. One that its check has refused `may_pass` later.
    pub fn note_donors(&mut self, chosen: &[String], count: Count, may_pass: bool) {
        self.lacks_donors = chosen.is_empty() && count.emptying + count.patching == 0 && !may_pass;
    }

    /// Whether a host that gives the canaries guests can wait again.
    pub fn is_done_with(rollout: Standing, host: &HostEntry) -> bool {
        let Some(soak) = rollout.terms.soak.as_ref().filter(|it| !it.is_over) else { return false };
        host.intent.turn(rollout.id).is_some_and(|turn| turn.trial.is_none())
            && (soak.idle.is_empty() || !can_give(rollout, host))
    }

    fn trouble(&mut self, rollout: Standing, host: &HostEntry) -> Option<String> {
        let (view, name) = (rollout.view, &host.name);
        let first = || (boots(host), host.lost.clone());
        let (first_boots, lost) = self.first.entry(name.clone()).or_insert_with(first);
        let lost = host.lost.difference(lost).map(|id| &view.guests[id]).next();
        let baseline = host.intent.turn(rollout.id).and_then(|turn| turn.baseline.as_ref());
        let what = match lost {
            _ if host.is_fenced() => "it was fenced".into(),
            _ if boots(host)[0] != first_boots[0] => "it has rebooted".into(),
            _ if boots(host) != *first_boots => "its daemon has restarted".into(),
            Some(guest) => format!("it has lost the guest {}", guest.facts.name),
            None => baseline?.shortfall(&host.record.as_ref()?.facts)?,
        };
        Some(format!("the canary {name} has failed its soak: {what}"))
    }

    /// Writes into `terms` how the soak stands.
    pub fn review(&mut self, rollout: Standing, count: Count, terms: &mut Rollout, wall_ms: u64) {
        let is_on = rollout.is_soaking(count) && rollout.terms.soak_trouble().is_none();
        let Some(soak) = terms.soak.as_mut().filter(|_| is_on) else {
            *self = Self::default();
            return;
        };
        let canaries = Vec::from_iter(rollout.healthy_canaries());
        let has_more = count.waiting + count.emptying + count.patching > 0;
        soak.trouble = match canaries.is_empty() {
            true => Some("its canaries were retired before they had soaked".into()),
            false => canaries.iter().find_map(|host| self.trouble(rollout, host)),
        };
        if soak.trouble.is_some() {
            (terms.stop, soak.until_ms) = (Some(Stop::CanariesFailed), None);
            return;
        }
        for host in canaries.iter().filter(|host| !host.guests.is_empty()) {
            self.since.take_if(|_| !self.loaded.contains(&host.name));
            self.loaded.insert(host.name.clone());
        }
        let gives =
            |it: &&HostEntry| it.intent.is_emptying_for(rollout.id) && !rollout.may_patch(it);
        self.donors.extend(rollout.active().filter(gives).map(|host| host.name.clone()));
        let names = canaries.iter().map(|host| &host.name);
        soak.idle = names.filter(|name| !self.loaded.contains(*name)).cloned().collect();
        let is_out = |host: &HostEntry| {
            host.intent.turn(rollout.id).is_some_and(|turn| turn.stage != Stage::Failed)
        };
        // Hosts that wait for their retries may hold all the turns.
        let may_get_guests =
            !soak.idle.is_empty() && self.may_find_donors() && rollout.vacancies(count) > 0;
        if may_get_guests
            || !has_more
            || rollout.active().any(is_out)
            || canaries.iter().any(|host| !host.is_usable())
        {
            (self.since, soak.until_ms) = (None, None);
            return;
        }
        let (since, since_ms) = *self.since.get_or_insert((Instant::now(), wall_ms));
        soak.is_over = since.elapsed() >= soak.length;
        soak.idle.retain(|_| !soak.is_over);
        let length_ms = u64::try_from(soak.length.as_millis()).unwrap_or(u64::MAX);
        soak.until_ms = (!soak.is_over).then_some(since_ms.saturating_add(length_ms));
    }
}
