//! A ledger of 0.4.0 has no trace of a controller that was down when the first was upgraded. Hosts do.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use stillpoint_protocol::{Ability, spawn};
use stillpoint_state::view::{HostEntry, View};
use tokio::time::sleep;

use crate::Controller;

const BUDGET: Duration = Duration::from_secs(2);
const HOSTS_AT_ONCE: usize = 256;

#[derive(Default)]
pub enum Witnesses {
    #[default]
    Unasked,
    Asking,
    /// The controllers that they remember, and that have not been seen since.
    Named(BTreeSet<String>),
}

fn in_service(view: &View) -> impl Iterator<Item = &HostEntry> {
    view.hosts.values().filter(|host| host.record.is_some() && !host.intent.retired)
}

/// Any host may be the only one that has been there for long enough.
pub fn some_cannot_tell(view: &View) -> bool {
    in_service(view).any(|host| !host.can(Ability::NameControllers))
}

impl Controller {
    /// None until the hosts have answered.
    pub(super) fn unseen_controllers(&self, view: &View) -> Option<BTreeSet<String>> {
        let witnesses = &mut *self.witnesses.lock();
        match witnesses {
            Witnesses::Named(unseen) => {
                unseen.retain(|address| !view.members.contains_key(address));
                return Some(unseen.clone());
            }
            _ if in_service(view).next().is_none() => return Some(BTreeSet::new()),
            Witnesses::Unasked if !some_cannot_tell(view) => {
                *witnesses = Witnesses::Asking;
                spawn(self.shared().ask_witnesses());
            }
            _ => {}
        }
        None
    }

    async fn ask_witnesses(self: Arc<Self>) {
        let named = self.controllers_that_hosts_remember().await;
        if named.is_none() {
            sleep(BUDGET).await;
        }
        *self.witnesses.lock() = named.map_or(Witnesses::Unasked, Witnesses::Named);
    }

    /// None unless some host answers, and each that is up does.
    async fn controllers_that_hosts_remember(&self) -> Option<BTreeSet<String>> {
        let hosts = Vec::from_iter(
            in_service(&self.store.view()).filter_map(|host| Some((host.peer()?, host.is_up()))),
        );
        let ask = |(peer, is_up)| async move {
            (self.host_client(&peer, BUDGET).controllers().await, is_up)
        };
        let mut answers = stream::iter(hosts).map(ask).buffer_unordered(HOSTS_AT_ONCE);
        let mut named = None::<BTreeSet<_>>;
        while let Some(answer) = answers.next().await {
            match answer {
                (Ok(addresses), _) => named.get_or_insert_default().extend(addresses),
                (Err(_), true) => return None,
                (Err(_), false) => {}
            }
        }
        named
    }
}
