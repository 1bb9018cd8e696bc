//! A machine that was given up, and is heard again.

use std::time::Duration;

use futures_util::future::join_all;
use stillpoint_api::{Code, Problem, Result};
use stillpoint_protocol::record::Offer;
use stillpoint_protocol::{CopyReport, Heartbeat, Identity, Peer, Role, spawn};
use stillpoint_runstate::{Command, Request, moves_of};

use super::{mark, ownership};
use crate::Controller;
use crate::record::Subject;
use crate::records::Life;
use crate::view::View;

const CALL_BUDGET: Duration = Duration::from_millis(1500);
const HOLDER: &str = "its host is retired";
const STRAYS_HOLDER: &str = "it was deleted or recovered as lost";

pub(super) fn peer_of(name: &str, beat: &Heartbeat) -> Peer {
    Peer { identity: Identity::Host(name.into()), address: beat.facts.address.clone() }
}

/// Whether the guest has been recovered, booted afresh or deleted since its host was given up.
fn is_superseded(view: &View, copy: &CopyReport) -> bool {
    match view.guests.get(&copy.guest.id) {
        Some(known) if known.life == Life::Deleted => true,
        Some(known) if known.life == Life::Live => known.generation > copy.generation,
        _ if view.has_grave(copy.guest.id) => true,
        _ => view.guests_named(&copy.guest.name).any(|it| it.life == Life::Live),
    }
}

/// The same for a host that is not retired, whose older copies are mostly those of moves.
fn is_stray(view: &View, copy: &CopyReport) -> bool {
    let recoveries = |generation| generation - moves_of(generation);
    let is_recovered = view.guests.get(&copy.guest.id).is_some_and(|known| {
        known.life == Life::Live && recoveries(known.generation) > recoveries(copy.generation)
    });
    matches!(copy.role, Role::Owner(_)) && (is_recovered || view.has_grave(copy.guest.id))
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
            if has.own != this.store.view().record.own(&name).label.digest {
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
            view.host_is(name, |host| host.mark.retirees.has_boot(boot))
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
            if !host.mark.retired && host.mark.retirees.has_boot(boot) {
                mark::amend(edit, host, self.wall_ms(), |mark| mark.retirees.forget_boot(boot));
            }
            Ok(())
        });
        write.await?;
        self.publish([Subject::Host(name.into())]).await;
        Ok(())
    }

    /// Like [`Self::stop_superseded`], for a host that has just been audited. If this fails, the next
    /// audit does the same.
    pub(super) async fn stop_strays(&self, name: &str, peer: &Peer, copies: &[CopyReport]) {
        let strays = Vec::from_iter(copies.iter().filter(|it| is_stray(&self.store.view(), it)));
        let pause = |copy: &CopyReport| {
            let pause = Command::Pause { ttl: None, holder: STRAYS_HOLDER.into() };
            let request = Request::new(format!("given up on {name}"), pause);
            self.host_client(peer, CALL_BUDGET).command(copy.guest.id, request)
        };
        join_all(strays.into_iter().map(pause)).await;
    }

    /// With a hold, since the copy may have the only trace of what it did meanwhile.
    async fn stop_superseded(&self, name: &str, peer: &Peer) -> Result<()> {
        let host = self.host_client(peer, CALL_BUDGET);
        let revision = self.store.view().revision;
        let all = host.inventory(false, Vec::new(), None).await?.copies;
        let mut copies = all.clone();
        {
            let view = self.store.view();
            let runs = |copy: &CopyReport| matches!(copy.role, Role::Owner(_));
            copies.retain(|it| runs(it) && !view.is_gathering() && is_superseded(&view, it));
        }
        let pause = |copy: &CopyReport| {
            let pause = Command::Pause { ttl: None, holder: HOLDER.into() };
            host.command(copy.guest.id, Request::new(format!("{name} is retired"), pause))
        };
        // The next heartbeat tries again.
        let paused = join_all(copies.iter().map(pause)).await;
        let noted = self.store.transact(|edit| {
            // Once it has a successor, the name's disputes are that one's.
            if edit.view.host_is(name, |host| host.mark.retired) {
                ownership::drop_disputes_of(edit, name, &all, revision);
                copies
                    .iter()
                    .for_each(|copy| ownership::note_stray(edit, name, &peer.address, copy));
            }
            Ok(())
        });
        noted.await?;
        paused.into_iter().try_for_each(|it| it.map(drop))
    }
}
