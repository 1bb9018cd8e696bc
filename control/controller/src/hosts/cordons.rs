//! Taking and ending cordons.

use std::time::Duration;

use stillpoint_api as api;
use stillpoint_api::{Code, Cordoned, Host, NewCordon, Problem, Result, Uncordon};
use stillpoint_state::carried::Subject;
use stillpoint_state::hosts::cordons::{check_known, check_room};
use stillpoint_state::hosts::intent::{self, Cordon, CordonId, Intent};
use stillpoint_state::key::{Key, hash, hash_with};
use stillpoint_state::request::{MAX_RECEIPTS, Window, push_latest, reused};
use stillpoint_state::store::Edit;
use stillpoint_state::view::{HostEntry, Receipt, View};

use super::majority;
use crate::Controller;

const MAX_REASON_BYTES: usize = 200;

pub fn check_reason(reason: Option<&str>) -> Result<()> {
    match reason.map_or(0, str::len) {
        0..=MAX_REASON_BYTES => Ok(()),
        bytes => Err(Problem::invalid(format!(
            "reason is at most {MAX_REASON_BYTES} bytes, not {bytes}"
        ))),
    }
}

fn show(cordon: Cordon) -> api::Cordon {
    api::Cordon {
        id: cordon.id.to_string(),
        owner: cordon.owner,
        reason: cordon.reason,
        drain: cordon.drain.map(|id| id.to_string()),
        since: cordon.since as f64 / 1e3,
    }
}

pub fn describe(view: &View, host: &HostEntry) -> Vec<api::Cordon> {
    let with_drain = |cordon: Cordon| {
        let mut drains = host.open_drains().map(|(id, _)| id);
        let sharer = || drains.find(|id| host.intent.serves(&cordon, *id, &view.drains[id]));
        Cordon { drain: cordon.drain.or_else(sharer), ..cordon }
    };
    intent::cordons(view, host).map(with_drain).map(show).collect()
}

/// One cordon or uncordon of one host, however often it is delivered.
#[derive(Clone, Copy)]
pub struct Request<'a> {
    pub caller: &'a str,
    /// As the host's intent remembers it.
    pub hash: u64,
    pub wall_ms: u64,
    /// How long it is remembered.
    pub keep: Duration,
}

impl Request<'_> {
    /// Tells it from the same request id on another host.
    fn key(self, host: &HostEntry) -> u64 {
        hash_with(self.hash, &host.name)
    }

    fn window(self) -> Window {
        Window { wall_ms: self.wall_ms, keep: self.keep }
    }

    /// For a request that has no receipt. One that `names_its_cordon` cannot act on a later one.
    fn check_new(self, view: &View, host: &HostEntry, names_its_cordon: bool) -> Result<()> {
        if !names_its_cordon {
            host.intent.known_digests().check_whole(view, self.window())?;
        }
        intent::check_never_served(view, host, self.hash, self.wall_ms)
    }

    fn amend<T>(
        self,
        edit: &mut Edit,
        host: &HostEntry,
        change: impl FnOnce(&mut Intent) -> T,
    ) -> Result<T> {
        if host.intent.retired {
            return Err(Problem::invalid(format!("{} has been retired", host.name)));
        }
        Ok(intent::amend_for(edit, host, self.hash, self.window(), |intent| {
            push_latest(&mut intent.requests, self.hash, intent::REMEMBERED_REQUESTS);
            change(intent)
        }))
    }
}

/// Returns the cordon that this request took, now or before. Its id is the request's key and its
/// time, so a repeat finds it among the standing cordons or the ended ones.
pub fn take(
    edit: &mut Edit,
    host: &HostEntry,
    new: &NewCordon,
    request: Request,
) -> Result<Cordon> {
    let upper = u128::from(request.key(host)) << 64;
    let siblings = CordonId(upper)..=CordonId(upper | u128::from(u64::MAX));
    let cordon = |id: CordonId| Cordon {
        owner: Some(request.caller.to_owned()),
        reason: new.reason.clone(),
        ..Cordon::new(id, id.0 as u64)
    };
    if let Some(first) = host.intent.cordons.iter().find(|first| siblings.contains(&first.id)) {
        return if first.reason == new.reason { Ok(first.clone()) } else { Err(reused()) };
    }
    let remembered = host.intent.ended_ids.iter().copied().find(|id| siblings.contains(id));
    if let Some(ended) = edit.view.receipts.ended_cordon(siblings).or(remembered) {
        return Ok(cordon(ended));
    }
    if host.intent.requests.contains(&request.hash) {
        return Ok(cordon(CordonId(upper | u128::from(host.intent.stamp))));
    }
    request.check_new(edit.view, host, false)?;
    check_room(edit.view, host)?;
    request.amend(edit, host, |intent| {
        let taken = cordon(CordonId(upper | u128::from(request.wall_ms)));
        intent.cordons.push(taken.clone());
        taken
    })
}

/// Returns the cordons that this delivery ended.
pub fn end(
    edit: &mut Edit,
    host: &HostEntry,
    which: &Uncordon,
    request: Request,
) -> Result<Vec<Cordon>> {
    let (view, key) = (edit.view, request.key(host));
    let target = which.id.as_ref().or(which.drain.as_ref()).map_or(0, |id| hash(id));
    if let Some(first) = view.receipts.get(key) {
        return if first.target == target && first.forced.is_none_or(|it| it == which.force) {
            Ok(Vec::new())
        } else {
            Err(reused())
        };
    }
    if host.intent.requests.contains(&request.hash) {
        return Ok(Vec::new());
    }
    request.check_new(view, host, which.id.is_some() || which.drain.is_some())?;
    if view.receipts.len() >= MAX_RECEIPTS {
        let detail = format!("{MAX_RECEIPTS} uncordons are remembered already");
        return Err(Problem::new(Code::Overloaded, detail));
    }
    check_known(view, host)?;
    let chosen = choose(view, host, which, request.caller)?;
    let ids: Vec<CordonId> = chosen.iter().map(|cordon| cordon.id).collect();
    let cordoned = request.amend(edit, host, |intent| {
        intent.end(&ids, host.emptied());
        intent.is_cordoned()
    })?;
    if !host.intent.ledger_members.is_empty() {
        edit.touch(majority::guard());
    }
    let plain = chosen.iter().filter(|cordon| cordon.drain.is_none());
    let ended = plain.map(|cordon| cordon.id).collect();
    edit.put(Key::Receipt(key), &Receipt { target, ended, cordoned, forced: Some(which.force) });
    Ok(chosen)
}

fn is_own(cordon: &Cordon, caller: &str) -> bool {
    cordon.owner.as_deref().is_none_or(|owner| owner == caller)
}

fn choose(view: &View, host: &HostEntry, which: &Uncordon, caller: &str) -> Result<Vec<Cordon>> {
    let (name, mut all) = (&host.name, intent::cordons(view, host));
    let missing = |what| {
        let detail = format!("{name} has no cordon {what}");
        // A host that has answered has given back its own cordons.
        let doubt = view.all_answered(&detail).err().filter(|_| view.awaits(name));
        doubt.unwrap_or_else(|| Problem::new(Code::NotFound, detail))
    };
    let named = match (&which.id, &which.drain) {
        (Some(_), Some(_)) => return Err(Problem::invalid("give id or drain, not both")),
        (None, None) if which.force => return Ok(all.collect()),
        (None, None) => {
            // A rollout may be rebooting the host, and ends its cordon itself.
            let own = all.filter(|it| is_own(it, caller) && !host.intent.is_for_a_turn(it));
            return unambiguous(name, own.collect());
        }
        (Some(id), None) => all
            .find(|cordon| id.parse().ok() == Some(cordon.id))
            .ok_or_else(|| missing(format!("{id:?}")))?,
        (None, Some(drain)) => {
            let id = drain.parse().ok();
            let order = id.and_then(|id| Some((id, view.drains.get(&id)?)));
            let order = order.filter(|(_, order)| order.hosts.contains(name));
            let found = all.find(|cordon| match order {
                Some((id, order)) => host.intent.serves(cordon, id, order),
                None => id.is_some() && cordon.drain == id,
            });
            match found {
                Some(cordon) => cordon,
                None if order.is_some() => return Ok(Vec::new()),
                None => return Err(missing(format!("of a drain {drain:?}"))),
            }
        }
    };
    match &named.owner {
        Some(owner) if owner != caller && !which.force => Err(Problem::new(
            Code::Forbidden,
            format!(
                "that cordon of {name} belongs to {owner}, and ends for others only with force"
            ),
        )),
        _ => Ok(vec![named]),
    }
}

/// Two jobs may share a token. If both were told that the host is safe, either may be rebooting it.
fn unambiguous(name: &str, own: Vec<Cordon>) -> Result<Vec<Cordon>> {
    let mut told = own.iter().filter(|cordon| cordon.found_safe).filter_map(|cordon| cordon.drain);
    match (told.next(), told.next()) {
        (Some(first), Some(second)) => Err(Problem::invalid(format!(
            "the drains {first} and {second} have each called {name} safe to reboot; \
             name the drain whose cordon should end"
        ))),
        _ => Ok(own),
    }
}

impl Controller {
    fn request<'a>(&self, caller: &'a str, id: Option<&str>, cordons: bool) -> Request<'a> {
        let hash = id.map_or_else(|| self.entropy.draw(), hash) ^ u64::from(cordons);
        Request { caller, hash, wall_ms: self.wall_ms(), keep: self.config.keep_finished }
    }

    pub(crate) async fn take_cordon(
        &self,
        name: &str,
        new: NewCordon,
        caller: &str,
    ) -> Result<Cordoned> {
        check_reason(new.reason.as_deref())?;
        self.caught_up().await?;
        let request = self.request(caller, new.request_id.as_deref(), true);
        let write = self.transact_for_client(|edit| {
            take(edit, self.host_named(edit.view, name)?, &new, request)
        });
        let cordon = show(write.await?);
        tracing::info!(host = name, by = caller, cordon = cordon.id, "cordoned");
        self.entrust(Subject::Host(name.into())).await?;
        Ok(Cordoned { cordon: cordon.id, host: self.show_host(name)? })
    }

    pub(crate) async fn end_cordons(
        &self,
        name: &str,
        which: Uncordon,
        caller: &str,
    ) -> Result<Host> {
        self.caught_up().await?;
        let request = self.request(caller, which.request_id.as_deref(), false);
        let write = self.transact_for_client(|edit| {
            end(edit, self.host_named(edit.view, name)?, &which, request)
        });
        for cordon in write.await? {
            let (id, owner) = (cordon.id, cordon.owner.as_deref());
            if is_own(&cordon, caller) {
                tracing::info!(host = name, by = caller, cordon = %id, "uncordoned");
            } else {
                tracing::warn!(host = name, by = caller, cordon = %id, owner, "uncordoned by force");
            }
        }
        self.entrust(Subject::Host(name.into())).await?;
        self.show_host(name)
    }
}
