//! Rebalances. The order is a drain's record that cordons nothing and reserves nothing. One
//! controller plans and starts its moves; the next simply plans anew.

mod api;
pub mod course;
mod tend;

use stillpoint_handoff::GuestId;
use stillpoint_state::drains::record::DrainRecord;
use stillpoint_state::view::HostEntry;

use crate::Controller;
use crate::drains::model::Model;

/// Keeps the record small.
const MOST_REASONS: usize = 20;

impl Controller {
    /// With the model that the steps leave. Only the guests that `may_move` do.
    async fn plan_rebalance(
        &self,
        order: DrainRecord,
        may_move: impl Fn(GuestId) -> bool + Send + 'static,
    ) -> (Model, Vec<stillpoint_planning::Step>) {
        let this = self.shared();
        let plan = move || {
            let (mut model, hosts, terms) = {
                let view = this.store.view();
                let hosts = order.hosts.iter().filter_map(|name| view.hosts.get(name));
                let hosts = Vec::from_iter(hosts.filter(|host| host.takes_guests()));
                let sum =
                    |of: fn(&HostEntry) -> u64| hosts.iter().map(|it| of(it) as f64).sum::<f64>();
                let share = sum(|host| host.used_bytes) / sum(HostEntry::memory_bytes);
                let full = hosts
                    .iter()
                    .filter(|it| it.used_bytes as f64 > share * it.memory_bytes() as f64);
                let model = this.model_at_rest(
                    &view,
                    &Vec::from_iter(full.map(|it| it.name.clone())),
                    false,
                );
                let hosts = Vec::from_iter(hosts.iter().filter_map(|host| model.index(&host.name)));
                let terms = model.terms(&view, &order);
                (model, hosts, terms)
            };
            model.fleet.hold_back(|guest| !may_move(GuestId(guest.id)));
            let steps = model.fleet.rebalance(&hosts, &terms);
            (model, steps)
        };
        self.planner.dry_runs.compute(plan).await
    }
}
