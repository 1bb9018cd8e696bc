//! A request that is repeated by name must not act on a later guest of that name.

use std::cmp::Reverse;

use futures_util::future::join_all;
use stillpoint_api::{Problem, Result};
use stillpoint_handoff::GuestId;
use stillpoint_runstate::Stops;
use stillpoint_state::records::GuestRecord;

use super::DOUBLE_CHECK;
use super::survey::ASK_BUDGET;
use crate::Controller;

/// How many deleted guests of one name are compared.
const MAX_COMPARED: usize = 64;

impl Controller {
    /// Unless a copy has given the `new` guest its `stops`, it gets what the last of its name has served.
    pub(super) async fn or_requests_of_namesake(
        &self,
        new: &GuestRecord,
        stops: Option<Stops>,
    ) -> Result<Option<Stops>> {
        if stops.as_ref().is_some_and(|it| it.epoch > 0 || !it.served.is_empty()) {
            return Ok(stops);
        }
        let is_in_doubt = stops.as_ref().is_some_and(|it| it.is_in_doubt);
        Ok(self.requests_of_namesake(new).await?.map(|it| Stops { is_in_doubt, ..it }).or(stops))
    }

    async fn requests_of_namesake(&self, new: &GuestRecord) -> Result<Option<Stops>> {
        let (earlier, is_rebuilt, was_lost) = {
            let view = self.store.view();
            let deleted = view.deleted_names.ids_of(&new.facts.name).map(|id| &view.guests[&id]);
            let mut earlier = Vec::from_iter(deleted);
            earlier.sort_by_key(|it| Reverse(it.revision));
            let replaced = new.replaces.as_deref().and_then(|lost| view.guests.get(lost));
            earlier.splice(..0, replaced);
            let Some(last) = earlier.first() else { return Ok(None) };
            let places = earlier.iter().take(MAX_COMPARED).map(|it| (it.facts.id, it.host.clone()));
            // Hosts give deletions back to a lost ledger in any order, and without the terms.
            let is_rebuilt = replaced.is_none() && last.terms.is_none();
            (Vec::from_iter(places), is_rebuilt, replaced.is_some() || last.was_lost)
        };
        let mut found = vec![self.requests_of(new, earlier[0].clone()).await?];
        // One that was lost may never have started, and so have passed nothing on.
        if is_rebuilt || was_lost && found[0].is_none() {
            let asked = earlier.into_iter().skip(1).map(|it| self.requests_of(new, it));
            found.extend(join_all(asked).await.into_iter().collect::<Result<Vec<_>>>()?);
        }
        Ok(found.into_iter().flatten().rev().max_by_key(|it| it.served.namesakes()))
    }

    async fn requests_of(
        &self,
        new: &GuestRecord,
        (id, host): (GuestId, String),
    ) -> Result<Option<Stops>> {
        let mut names = Vec::new();
        for budget in [DOUBLE_CHECK, ASK_BUDGET] {
            let answers = self.ask_keepers(id, &host, budget).await;
            let (view, copies) = (self.store.view(), answers.copies());
            // A recovery has had its own rules for silent hosts.
            match answers.awaited(&view, &host).filter(|_| new.replaces.is_none()) {
                Some(awaited) => names = Vec::from_iter(awaited),
                None => {
                    // It was deleted at least so long ago.
                    let age = view.guests.get(&id).map(|it| it.written.elapsed());
                    if new.replaces.is_none()
                        && age.is_some_and(|it| answers.reach_back_less_than(it))
                    {
                        return Ok(Some(Stops::of_forgotten_namesake()));
                    }
                    let stops = copies.newest().map(|it| copies.stops_of(&view, it));
                    return Ok(stops.and_then(Stops::for_namesake));
                }
            }
        }
        Err(Problem::unsent(format!(
            "the hosts that know the requests of the last guest named {} do not answer: {}. Wait for \
             them, retire them, or use another name",
            new.facts.name,
            names.join(", ")
        )))
    }
}
