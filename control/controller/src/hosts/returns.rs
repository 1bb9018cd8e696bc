//! A machine that was given up, and is heard again.

use stillpoint_api::{Code, Problem, Result};
use stillpoint_protocol::record::Offer;
use stillpoint_protocol::{Heartbeat, Identity, Peer, spawn};
use stillpoint_state::carried::Subject;
use stillpoint_state::hosts::intent;
use stillpoint_state::view::View;

use crate::Controller;

pub(super) fn peer_of(name: &str, beat: &Heartbeat) -> Peer {
    Peer { identity: Identity::Host(name.into()), address: beat.facts.address.clone() }
}

pub fn still_runs_guests(name: &str) -> Problem {
    let detail = format!("this machine still runs guests from before {name} was retired");
    Problem::new(Code::Forbidden, detail + "; reboot it")
}

impl Controller {
    /// A retired host that still calls gets its own entry, and then tells any ledger that forgets.
    pub(crate) fn tell_retired(&self, from: &Identity, beat: &Heartbeat) {
        let Identity::Host(name) = from.clone() else { return };
        let (this, peer) = (self.shared(), peer_of(&name, beat));
        let (has, has_guests) = (beat.record, beat.digest != 0);
        spawn(async move {
            let has = this.tell_own(&name, &peer, has).await?;
            // One that keeps a later entry is a successor, of which the ledger has yet to hear.
            if has.own != this.store.view().carried.own(&name).label.digest {
                return this.recall_succession(&name, &peer).await;
            }
            this.vouch_for_revocations(&peer).await;
            let had_strays = this.store.view().host_is(&name, |host| !host.disputed.is_empty());
            if has_guests || had_strays { this.stop_superseded(&name, &peer).await } else { Ok(()) }
        });
    }

    /// A machine that gets no pulse deletes guests only while it is shown to have every revocation.
    /// If this fails, its next heartbeat tries again.
    async fn vouch_for_revocations(&self, peer: &Peer) {
        if self.store.is_current() && !self.store.view().is_gathering() {
            let _ = self.offer(peer, &[], Offer { vouches: true, ..Offer::default() }).await;
        }
    }

    /// Keeps out a retired machine that has been given a new key, until it has no guests.
    pub(super) fn check_not_retiree(&self, name: &str, beat: &Heartbeat) -> Result<()> {
        let boot = beat.facts.machine.boot;
        let is_retiree = move |view: &View, name: &str| {
            view.host_is(name, |host| host.intent.retirees.has_boot(boot))
        };
        if !is_retiree(&self.store.view(), name) {
            return Ok(());
        }
        let (this, host, peer) = (self.shared(), name.to_owned(), peer_of(name, beat));
        let (has, has_guests) = (beat.record, beat.digest != 0);
        spawn(async move {
            // Its own entry may say that it was let in, to a ledger that has forgotten that.
            this.recall_from(&host, &peer, has).await?;
            let is_still = is_retiree(&this.store.view(), &host);
            match (is_still, has_guests) {
                (false, _) => Ok(()),
                (true, true) => {
                    let stopped = this.stop_superseded(&host, &peer).await;
                    this.tell_own(&host, &peer, has).await?;
                    this.vouch_for_revocations(&peer).await;
                    stopped
                }
                (true, false) => this.let_in(&host, boot).await,
            }
        });
        Err(match has_guests {
            true => still_runs_guests(name),
            false => Problem::unsent(format!("{name} is being taken back")),
        })
    }

    async fn let_in(&self, name: &str, boot: u64) -> Result<()> {
        self.caught_up().await?;
        let write = self.store.transact(|edit| {
            let host = self.host_named(edit.view, name)?;
            if !host.intent.retired && host.intent.retirees.has_boot(boot) {
                intent::amend(edit, host, self.wall_ms(), |intent| {
                    intent.retirees.forget_boot(boot)
                });
            }
            Ok(())
        });
        write.await?;
        self.publish([Subject::Host(name.into())]).await;
        Ok(())
    }
}
