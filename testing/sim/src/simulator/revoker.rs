//! Revokes a token, and then shows it to the controllers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stillpoint_api::{Bearer, Concern};
use stillpoint_checker::Nanos;
use tokio::time::{Instant, sleep};

use super::clients::RETRY_AFTER;
use super::costs::Cost;
use super::fleet::Node;
use super::operator::Operator;
use super::scheduler::Life;
use super::stage::note;

pub const TOKEN: &str = "0123456789abcdef0123456789abcdef";

/// How long a controller may take a token for one guest on the word of its own view.
const GRACE: Duration = Duration::from_secs(1);

impl Operator {
    /// Acts until every fault is over.
    pub async fn revoke(self: Arc<Self>) {
        let (fleet, stage) = (&self.fleet, &self.fleet.stage);
        if stage.dice.percent(60) {
            return;
        }
        sleep(stage.dice.millis(2000)).await;
        let unheard = loop {
            match self.ask("revoke", |api| async move { api.revoke_token(TOKEN).await }).await {
                Ok(_) => break None,
                // A host has stored it, and it names those that have not.
                Err(problem) if problem.detail.contains("these hosts have not") => {
                    break Some(problem.detail);
                }
                Err(_) => sleep(RETRY_AFTER).await,
            }
        };
        // A host that is named may have got its list back just before the revocation.
        let (answered, unheard) = (stage.now(), unheard.unwrap_or_default());
        self.check_all_have_heard_but(&unheard);
        let binds_from = |host: &str| if unheard.contains(host) { answered } else { 0 };
        self.has_revoked.store(true, Relaxed);
        let is_kept = fleet.hosts.iter().any(|host| host.notes_contain(TOKEN));
        // A ledger that knows no host takes itself for a new cluster's, in which none could.
        let forgot = fleet.storm.ledger_forgot();
        if !is_kept && !forgot && fleet.storm.wipes.lock().is_empty() {
            stage.fail("a revocation is acknowledged, and no host's disk has it");
        }
        let (revoked, mut keepers) = (Instant::now(), BTreeSet::new());
        let mut refusers = Vec::new();
        while stage.is_stormy() || fleet.storm.in_force.load(Relaxed) > 0 {
            self.check_no_daemon_relents(&mut refusers);
            for host in fleet.hosts.iter().filter(|host| !fleet.was_wiped(&host.name, |_| true)) {
                keepers.extend(host.notes_contain(TOKEN).then_some(&host.name));
                let takes_it = host.guest_door().is_ok_and(|door| !door.service.is_revoked(TOKEN));
                if takes_it && keepers.contains(&host.name) {
                    stage.fail(format_args!("{} has forgotten a revocation", host.name));
                }
            }
            self.show_to_a_wiped_host(&binds_from).await;
            let controller = stage.dice.pick(&fleet.controllers);
            let is_known = revoked.elapsed() > GRACE
                && fleet.hosts.iter().all(|host| host.notes_contain(TOKEN));
            let guest = (is_known && stage.dice.percent(50))
                .then(|| stage.dice.pick(&self.clients.lock()).created.id.clone());
            let is_for_a_guest = guest.is_some();
            if self.takes_token(&controller, guest).await
                && (!is_for_a_guest || fleet.storm.wipes.lock().is_empty())
            {
                // Only a controller that embeds the ledger loses its own list with that. It then
                // asks a host, which may be one that a failed revocation has named.
                let may_lapse = fleet.profile.embedded && !unheard.is_empty();
                let cost = if may_lapse { Cost::Lapse } else { Cost::Mistake };
                stage.charge(cost(format!("{} takes a revoked token", controller.name)));
            }
            sleep(stage.dice.millis(1000)).await;
        }
        // With every host well again, it must succeed.
        while !fleet.hosts.iter().any(|host| host.is_written_off())
            && self.ask("revoke", |api| async move { api.revoke_token(TOKEN).await }).await.is_err()
        {
            sleep(RETRY_AFTER).await;
        }
    }

    /// A ledger that forgot may not know every host.
    fn check_all_have_heard_but(&self, named: &str) {
        let fleet = &self.fleet;
        let is_due = |host: &&Arc<Node>| {
            !fleet.storm.ledger_forgot()
                && !named.contains(&host.name)
                && !host.is_written_off()
                && !fleet.was_wiped(&host.name, |_| true)
        };
        for host in fleet.hosts.iter().filter(is_due) {
            if host.guest_door().is_ok_and(|door| !door.service.is_revoked(TOKEN)) {
                fleet.stage.fail(format_args!("{} takes a token that was revoked", host.name));
            }
            if !host.notes_contain(TOKEN) {
                fleet.stage.fail(format_args!("{}'s disk lacks a revocation", host.name));
            }
        }
    }

    /// A daemon that has refused the token goes on doing so, whatever its disk and the ledger say.
    fn check_no_daemon_relents(&self, refusers: &mut Vec<Arc<Life>>) {
        for host in &self.fleet.hosts {
            let Ok(door) = host.guest_door() else { continue };
            let has_refused = refusers.iter().any(|life| Arc::ptr_eq(life, &door.life));
            match (has_refused, door.service.is_revoked(TOKEN)) {
                (false, true) => refusers.push(door.life),
                (true, false) => {
                    self.fleet.stage.fail(format_args!("{} has forgotten a revocation", host.name));
                }
                _ => {}
            }
        }
    }

    /// One without notes knows that it does not know, whatever else has failed.
    async fn show_to_a_wiped_host(&self, binds_from: impl Fn(&str) -> Nanos) {
        let (fleet, stage) = (&self.fleet, &self.fleet.stage);
        let host = stage.dice.pick(&fleet.hosts);
        let is_blank = fleet.was_wiped(&host.name, |at| *at >= binds_from(&host.name))
            && !host.notes_contain(&format!("host/{}", host.name));
        let Some(door) = host.host_door().ok().filter(|_| is_blank) else { return };
        let verdict =
            door.life.spawn(async move { door.service.check_token(&Bearer::of(TOKEN)).await });
        stage.mark("token: a revoked one is shown to a wiped host");
        if matches!(verdict.await, Ok(Ok(()))) && !fleet.storm.ledger_forgot() {
            stage.fail(format_args!("{} has lost its disk, and takes a revoked token", host.name));
        }
    }

    async fn takes_token(&self, controller: &Node, guest: Option<String>) -> bool {
        let Ok(door) = controller.token_door() else { return false };
        let (stage, due) = (&self.fleet.stage, (Instant::now() + GRACE).into_std());
        note!(stage, "thief -> {} for {guest:?}", controller.name);
        let verdict = door.life.spawn(async move {
            let concern = guest.as_deref().map_or(Concern::Fleet, Concern::Guest);
            match door.service.check_token(&Bearer::of(TOKEN), concern, due).await? {
                Some(_judge) => Ok(()),
                None => door.service.check_origin(TOKEN, Default::default()),
            }
        });
        let verdict = verdict.await.ok();
        note!(stage, "thief <- {} {verdict:?}", controller.name);
        stage.mark("token: a revoked one is shown");
        matches!(verdict, Some(Ok(())))
    }

    /// A node that has yet to hear of the revocation, although a living host has it.
    pub fn unaware_of_revocation(&self) -> Option<&str> {
        let fleet = &self.fleet;
        let is_kept = fleet.living_hosts().any(|host| host.notes_contain(TOKEN));
        let is_due = self.has_revoked.load(Relaxed) && (is_kept || !fleet.storm.ledger_forgot());
        let mut nodes = fleet.controllers.iter().chain(fleet.living_hosts()).filter(|_| is_due);
        let is_unaware =
            |node: &&Arc<Node>| !node.guest_door().is_ok_and(|it| it.service.is_revoked(TOKEN));
        nodes.find(is_unaware).map(|node| &*node.name)
    }
}
