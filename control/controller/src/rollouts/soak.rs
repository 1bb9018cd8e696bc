//! Holds a rollout back until its canaries have run guests for a while.
//!
//! A canary comes back empty. So a few further hosts are emptied onto it, and then wait again.

use std::collections::BTreeSet;

use stillpoint_api::Blocker;
use stillpoint_handoff::GuestId;
use stillpoint_state::drains::losses::losses;
use stillpoint_state::drains::record::Loss;
use stillpoint_state::rollouts::record::{Rollout, Stage, Stop, Watch};
use stillpoint_state::rollouts::standing::{Count, Standing};
use stillpoint_state::view::HostEntry;
use tokio::time::Instant;

/// For each canary: the hosts that are emptied before it is taken that no guest will go there.
const DONORS: usize = 3;

/// What the chore remembers. If that is lost, the soak's time begins anew, since nobody was looking.
#[derive(Default)]
pub struct Soaking {
    canaries: usize,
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

fn boots(host: &HostEntry) -> [u64; 2] {
    host.record.as_ref().map_or([0; 2], |record| [record.facts.machine.boot, record.boot])
}

fn can_give(rollout: Standing, host: &HostEntry) -> bool {
    running(rollout, host).any(|id| !rollout.view.rules.of(id).may_stay())
}

fn running(rollout: Standing, host: &HostEntry) -> impl Iterator<Item = GuestId> {
    let guests = host.guests.iter().map(|(_, id)| *id);
    guests.filter(move |id| !rollout.view.is_stopped(&rollout.view.guests[id]))
}

/// The rollout's `losses` have the guests that were restarted before anybody looked.
fn watch(rollout: Standing, host: &HostEntry, losses: &[Loss]) -> Watch {
    let earlier = losses.iter().filter(|loss| loss.host == host.name).map(|loss| (loss.id, None));
    let lost = host.lost.iter().map(|id| (*id, Some(rollout.view.guests[id].generation)));
    Watch { boots: boots(host), lost: earlier.chain(lost).collect() }
}

fn trouble(rollout: Standing, host: &HostEntry, first: &Watch, now: &Watch) -> Option<String> {
    let is_new = |(id, generation): &(&GuestId, &Option<u64>)| {
        first.lost.get(id).is_none_or(|known| generation.is_some() && known != *generation)
    };
    let baseline = host.intent.turn(rollout.id).and_then(|turn| turn.baseline.as_ref());
    let what = match now.lost.iter().find(is_new) {
        _ if host.is_fenced() => "it was fenced".into(),
        _ if now.boots[0] != first.boots[0] => "it has rebooted".into(),
        _ if now.boots != first.boots => "its daemon has restarted".into(),
        Some((id, _)) => {
            let name = rollout.view.guests.get(id).map(|guest| guest.facts.name.clone());
            format!("it has lost the guest {}", name.unwrap_or(id.to_string()))
        }
        None => baseline?.shortfall(&host.record.as_ref()?.facts)?,
    };
    Some(format!("the canary {} has failed its soak: {what}", host.name))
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
        !self.lacks_donors && self.donors.len() < DONORS * self.canaries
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

    /// Writes into `terms` how the soak stands.
    pub fn review(&mut self, rollout: Standing, count: Count, terms: &mut Rollout, wall_ms: u64) {
        let is_on = rollout.is_soaking(count) && rollout.terms.soak_trouble().is_none();
        let Some(soak) = terms.soak.as_mut().filter(|_| is_on) else {
            *self = Self::default();
            return;
        };
        let canaries = Vec::from_iter(rollout.healthy_canaries());
        let has_more = count.waiting + count.emptying + count.patching > 0;
        let losses = losses(rollout.view, rollout.id, rollout.order);
        let judge = |host: &&HostEntry| {
            let now = watch(rollout, host, &losses);
            let first = soak.watched.entry(host.name.clone()).or_insert_with(|| now.clone());
            trouble(rollout, host, first, &now)
        };
        self.canaries = canaries.len();
        soak.trouble = match canaries.is_empty() {
            true => Some("its canaries were retired before they had soaked".into()),
            false => canaries.iter().filter(|host| host.record.is_some()).find_map(judge),
        };
        if soak.trouble.is_some() {
            (terms.stop, soak.until_ms) = (Some(Stop::CanariesFailed), None);
            return;
        }
        for host in canaries.iter().filter(|host| running(rollout, host).next().is_some()) {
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
            || count.starting > 0
            || rollout.active().any(is_out)
            || canaries.iter().any(|host| !host.is_usable())
        {
            (self.since, soak.until_ms) = (None, None);
            return;
        }
        let (since, since_ms) = *self.since.get_or_insert((Instant::now(), wall_ms));
        soak.is_over = since.elapsed() >= soak.length;
        soak.idle.retain(|_| !soak.is_over);
        soak.watched.retain(|_, _| !soak.is_over);
        let length_ms = u64::try_from(soak.length.as_millis()).unwrap_or(u64::MAX);
        soak.until_ms = (!soak.is_over).then_some(since_ms.saturating_add(length_ms));
    }
}
