//! Keeps the router's directory in step with the view.

use std::ops::Bound;
use std::sync::Arc;

use stillpoint_handoff::GuestId;
use stillpoint_protocol::spawn;
use stillpoint_router::{Directory, GuestHint, HostHint, Outline};
use stillpoint_state::records::Life;
use stillpoint_state::view::{Event, HostEntry, View};

use super::slow_path::hosts_of;
use crate::Controller;

/// So many guests take about a millisecond to list.
const SLICE: usize = 512;

impl Controller {
    /// Comes before anyone else can learn of the changes, so that no command which follows a
    /// retirement or a deletion is sent by an older hint.
    pub(crate) fn update_directory(&self, view: &View, events: &[Event]) {
        let directory = &self.router.directory;
        let old = directory.outline();
        let has_an_answer = old.has_an_answer && old.incarnation == view.incarnation
            || self.has_revocations_back(view);
        let mut is_outdated =
            old.has_gathered == view.is_gathering() || has_an_answer != old.has_an_answer;
        for event in events {
            match event {
                Event::Loaded => {
                    let guests = directory.clear(|host| view.hosts.get(host).is_some());
                    view.hosts.values().for_each(|host| list_host(directory, view, host));
                    self.note_new_view(view);
                    self.router.hearsay.forget();
                    spawn(self.shared().list_all_guests(guests));
                    is_outdated = true;
                }
                Event::Members => is_outdated = true,
                Event::Host(name) => {
                    let Some(host) = view.hosts.get(name) else { continue };
                    list_host(directory, view, host);
                    self.known_hosts.lock().learn_retirements(view, [host]);
                }
                Event::Guest(id) => list_guest(directory, view, *id),
                _ => {}
            }
        }
        if is_outdated {
            directory.set_outline(Outline {
                incarnation: view.incarnation,
                has_gathered: !view.is_gathering(),
                has_an_answer,
                controllers: view.members.keys().cloned().collect(),
            });
        }
    }

    /// Changes go on between the slices. A guest that is not listed yet takes the slow path.
    async fn list_all_guests(self: Arc<Self>, earlier: Box<dyn Send>) {
        drop(earlier);
        let mut after = Bound::Unbounded;
        loop {
            let last = self.read_slice(|view| {
                let ids = view.guests.range((after, Bound::Unbounded)).map(|(id, _)| *id);
                ids.take(SLICE).inspect(|id| list_guest(&self.router.directory, view, *id)).max()
            });
            let Some(last) = last.await else { return };
            after = Bound::Excluded(last);
        }
    }
}

fn list_host(directory: &Directory, view: &View, host: &HostEntry) {
    let hint = HostHint {
        peer: host.peer(),
        api: host.record.as_ref().map(|it| it.facts.api.clone()).unwrap_or_default(),
        is_up: host.is_up(),
        is_retired: host.intent.retired,
        rank: view.carried.own(&host.name).label.version.rank,
        // A blank host must be asked first, since it may refuse all.
        judges_tokens: host.record.as_ref().is_some_and(|it| !it.may_lack_revocations),
    };
    directory.set_host(&host.name, hint);
}

fn list_guest(directory: &Directory, view: &View, id: GuestId) {
    let Some(guest) = view.guests.get(&id) else { return directory.remove_guest(id) };
    let (name, (host, heading)) = (&guest.facts.name, hosts_of(view, guest));
    if guest.life != Life::Live {
        directory.remove_guest(id);
    } else if !directory.set_guest(id, GuestHint { name, host, heading }) {
        return;
    }
    let mut named = view.guests_named(name);
    let only = named.next().filter(|it| it.life == Life::Live && named.next().is_none());
    directory.set_name(name, only.map(|it| it.facts.id));
}
