//! A VM that was off when its host went down comes back off, whatever its rule on restarts says.
//!
//! That starts nothing, and spares its owner a recovery that would give it another id.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use stillpoint_api::{Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_runstate::Stops;
pub use stillpoint_state::drains::losses::may_have_been_off;
use stillpoint_state::key::Key;
use stillpoint_state::records::{GuestRecord, Life};
use stillpoint_state::view::View;

use super::stops::Copies;
use super::survey::ASK_BUDGET;
use crate::Controller;

impl Controller {
    /// Before its start, since an audit may be the first to record that.
    pub(super) async fn note_if_left_off(&self, id: GuestId, stops: &Stops) -> Result<()> {
        let was_off = stops.is_powered_off();
        let noted = self.store.transact(|edit| {
            let guest = edit.view.guests.get(&id).filter(|it| it.life == Life::Lost);
            let Some(mut record) = guest.map(|it| it.record.clone()) else { return Ok(()) };
            if let Some(trail) = record.trail.as_mut().filter(|it| it.was_off != was_off) {
                trail.was_off = was_off;
                edit.put(Key::Guest(id), &record);
            }
            Ok(())
        });
        noted.await
    }

    /// Tells drains and rebalances whether a VM that is still lost is worth waiting for.
    pub(super) async fn note_prospect(&self, id: GuestId, generation: u64, is_given_up: bool) {
        let awaited = |view: &View| -> Option<GuestRecord> {
            // A write would make a record from an old disk pass for its host's word.
            let guest = view.guests.get(&id).filter(|it| view.is_lost(it))?;
            let is_news = guest.may_return_off.is_none_or(|may| may && is_given_up);
            let is_wanted = may_have_been_off(view, guest);
            (guest.generation == generation && is_news && is_wanted).then(|| guest.record.clone())
        };
        if awaited(&self.store.view()).is_none() {
            return;
        }
        let may_return_off = Some(!is_given_up && self.was_left_off(id).await.unwrap_or(true));
        let noted = self.store.transact(|edit| {
            if let Some(record) = awaited(edit.view) {
                edit.put(Key::Guest(id), &GuestRecord { may_return_off, ..record });
            }
            Ok(())
        });
        // If this fails, drains wait a while longer.
        let _ = noted.await;
    }

    /// Only its own host and the keepers of its stops are asked, since a survey may call the whole fleet.
    pub(super) async fn was_left_off(&self, id: GuestId) -> Result<bool> {
        let host = self.store.view().guests.get(&id).map(|guest| guest.host.clone());
        let host = host.ok_or_else(|| Problem::unsent("the guest is gone"))?;
        let ask = |host: String| async move {
            let peer = self.peer_named(&host)?;
            let traces = self.host_client(&peer, ASK_BUDGET).traces(id, None, None).await?;
            match traces.are_stops_unread {
                true => Err(Problem::unsent(format!("{host} has not read its copies of stops"))),
                false => Ok(traces.stops),
            }
        };
        // Its own disk lags while its stops change often, and may have been wiped.
        let own = ask(host.clone()).await?;
        let (neighbours, silent) = {
            let view = self.store.view();
            let silent = view.silent_neighbours(&host).into_iter().find(|it| !it.intent.retired);
            (view.neighbours(&host).into_iter().map(|it| it.name), silent.map(|it| it.name.clone()))
        };
        let named = own.iter().flat_map(|kept| kept.copy.kept_by.iter().cloned());
        let is_retired = |it: &String| self.store.view().host_is(it, |it| it.intent.retired);
        let keepers = BTreeSet::from_iter(
            neighbours.chain(named).filter(|it| *it != host && !is_retired(it)),
        );
        let answers = join_all(keepers.iter().cloned().map(ask)).await;
        let answers = || keepers.iter().map(String::as_str).zip(&answers);
        let kept = answers().filter_map(|(keeper, it)| Some((keeper, it.as_ref().ok()?.as_ref()?)));
        let copies = Copies(kept.chain(own.iter().map(|it| (&*host, it))).collect());
        let stops = copies.last_stops(&self.store.view(), 0);
        let unheard = answers().find(|(_, answer)| answer.is_err()).map(|(keeper, _)| keeper);
        match unheard.or(silent.as_deref()) {
            Some(keeper) if stops.is_in_doubt && !stops.is_off() => {
                Err(Problem::unsent(format!("{keeper} may know that it was off")))
            }
            _ => Ok(stops.is_off()),
        }
    }
}
