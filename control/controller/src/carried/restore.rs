//! Writes entries that a host has given back into the ledger.

use serde::de::DeserializeOwned;
use stillpoint_protocol::record::{Entry, Label};
use stillpoint_state::attempts::orders::OrderBatch;
use stillpoint_state::carried::{Floor, Horizon, Subject};
use stillpoint_state::drains::record::DrainRecord;
use stillpoint_state::guests::graves::{self, Grave};
use stillpoint_state::guests::{deletions, forgotten};
use stillpoint_state::hosts::intent::Intent;
use stillpoint_state::hosts::joins::Joins;
use stillpoint_state::hosts::{fork, holder};
use stillpoint_state::key::Key;
use stillpoint_state::records::{Life, RackRecord, RulesRecord};
use stillpoint_state::store::Edit;
use stillpoint_state::view::View;

use super::living;
use crate::tokens;

/// Leaves room in a transaction's MiB for the largest entry.
const BATCH_BYTES: usize = 64 << 10;

fn parse<T: DeserializeOwned>(entry: &Entry) -> Option<T> {
    serde_json::from_str(&entry.value).ok()
}

/// Whether two entries of a host must be merged, since the higher one has missed the other.
fn is_fork(view: &View, subject: &Subject, entry: &Entry) -> bool {
    let known = view.carried.get(subject).filter(|_| matches!(subject, Subject::Host(_)));
    known.is_some_and(|known| {
        // A retirement stands whatever it has missed.
        let is_in_service = [entry.version, known.label.version].iter().all(|it| it.rank % 2 == 0);
        match entry.version > known.label.version {
            true if is_in_service => entry.has_missed(known.label),
            true => entry.forks_from(known.label),
            false => known.entry.forks_from(entry.label()),
        }
    })
}

/// Whether a ledger that had forgotten a name's machine has given another the same version.
pub(super) fn is_twin(subject: &Subject, known: Label, given: Label) -> bool {
    matches!(subject, Subject::Holder(_)) && known.version == given.version && known != given
}

/// Adds those of the verified `entries` that are news, until the edit is full.
pub fn restore(edit: &mut Edit, entries: &[Entry]) {
    let view = edit.view;
    let is_news = |(subject, entry): &(Subject, &Entry)| {
        // A view that lagged may have asked for them.
        if let Subject::Rules(id) = subject
            && view.guests.get(id).is_some_and(|guest| guest.life == Life::Deleted)
        {
            return false;
        }
        let known = view.carried.get(subject);
        known.is_none_or(|known| entry.version > known.label.version)
            || known.is_some_and(|known| is_twin(subject, known.label, entry.label()))
            || is_fork(view, subject, entry)
            || matches!(subject, Subject::Loss(id) if view.may_lack_saved_copy(*id, entry.version))
    };
    let subjects = entries.iter().filter_map(|it| Some((Subject::parse(&it.subject)?, it)));
    let mut news: Vec<_> = subjects.filter(is_news).collect();
    edit.is_restoring |= !news.is_empty();
    // Drains come after the floor and the intents, so that an ended one does not run again.
    // Machines come after intents too, and guests after their deletions and losses.
    news.sort_by_key(|(it, _)| match it {
        Subject::Horizon => 0,
        Subject::Drain(_) | Subject::Holder(_) | Subject::Loss(_) => 2,
        Subject::Guest(_) | Subject::DrainPart(..) => 3,
        _ => 1,
    });

    let (mut tokens, mut revoked) = (Vec::new(), Vec::new());
    for (subject, entry) in &news {
        match subject {
            Subject::Token(_) => tokens.extend(parse(entry)),
            Subject::Revoked(id) => revoked.push((id.as_str(), entry.expires_at_s)),
            _ => {}
        }
    }
    if tokens::restore(edit, tokens, &revoked) {
        return edit.close();
    }

    let mut bytes = 0;
    for (subject, entry) in news {
        if let Subject::Host(name) = &subject
            && !edit.is_full()
            && let Some(intent) = parse(entry)
        {
            holder::follow_intent(edit, name, &intent);
        }
        if let Subject::Host(name) = &subject
            && is_fork(view, &subject, entry)
            && let Some(forgotten) = parse(entry)
        {
            if !edit.is_full() {
                fork::merge(edit, &view.hosts[name], forgotten, entry.label());
            }
            return edit.close();
        }
        let key = match subject {
            Subject::Host(name) if parse::<Intent>(entry).is_some() => Key::Intent(name),
            Subject::Holder(name) if !edit.is_full() => {
                // A machine on record is judged by the host's intent, which the view must show first.
                let has_record = view.host_is(&name, |host| host.record.is_some());
                if has_record && edit.has_written(&Key::Intent(name.clone())) {
                    return edit.close();
                }
                parse(entry).into_iter().for_each(|given| holder::restore(edit, &name, given));
                continue;
            }
            Subject::Rules(id) if parse::<RulesRecord>(entry).is_some() => Key::Rules(id),
            Subject::Grave(id) if parse::<Grave>(entry).is_some() && !edit.is_full() => {
                graves::honour(edit, id);
                edit.put_bytes(Key::Grave(id), entry.value.clone().into());
                continue;
            }
            Subject::Deletion(id) if !edit.is_full() => {
                parse(entry).into_iter().for_each(|given| deletions::restore(edit, id, given));
                continue;
            }
            Subject::Loss(_) if !edit.is_full() => {
                parse(entry).into_iter().for_each(|guest| forgotten::restore(edit, guest));
                continue;
            }
            Subject::Guest(_) if !edit.is_full() => {
                let guest = entry.guest.as_deref().and_then(|it| serde_json::from_str(it).ok());
                guest.into_iter().for_each(|guest| living::restore(edit, guest));
                continue;
            }
            Subject::Horizon => {
                parse(entry).into_iter().for_each(|given: Horizon| given.restore(edit));
                continue;
            }
            Subject::Order(request) if parse::<u64>(entry).is_some() => Key::Order(request),
            Subject::OrderBatch(number) if parse::<OrderBatch>(entry).is_some() => {
                Key::OrderBatch(number)
            }
            Subject::Joins(name) if parse::<Joins>(entry).is_some() => Key::Joins(name),
            Subject::Rack(name) if parse::<RackRecord>(entry).is_some() => Key::Rack(name),
            Subject::Drain(id) => {
                let Some(drain) = parse::<DrainRecord>(entry) else { continue };
                let (floor, known) = (&view.carried.floor, view.drains.get(&id));
                if known.map_or(floor.covers(&drain), |known| known.version >= drain.version)
                    || floor.has_ended(id, &drain)
                {
                    continue;
                }
                Key::Drain(id)
            }
            // A part is taken only for an order that the view shows, or a stale one would stay.
            Subject::DrainPart(id, _) if edit.has_written(&Key::Drain(id)) => return edit.close(),
            Subject::DrainPart(id, number)
                if view.carried.get(&Subject::Drain(id)).is_some()
                    && parse::<Vec<String>>(entry).is_some() =>
            {
                Key::DrainPart(id, number)
            }
            Subject::Floor => {
                let Some(floor) = parse::<Floor>(entry) else { continue };
                for (id, drain) in view.running_drains() {
                    if floor.has_ended(id, drain) && !edit.is_full() {
                        edit.delete(Key::Drain(id));
                        edit.delete(Key::Turns(id));
                    }
                }
                Key::Floor
            }
            _ => continue,
        };
        if edit.is_full() {
            return;
        }
        bytes += entry.value.len();
        if bytes > BATCH_BYTES || key == Key::Floor {
            edit.close();
        }
        edit.put_bytes(key, entry.value.clone().into());
    }
}
