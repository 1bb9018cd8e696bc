//! Fills in the identities of a VM that was made without them, as its host finds them.
//!
//! A running VM's definition cannot change, so this is no new edition. Its next process gets them.

use std::collections::BTreeMap;

use stillpoint_api::{Problem, Result, Vm};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::GuestFacts;
use stillpoint_state::key::Key;
use stillpoint_state::records::{GuestRecord, Life};
use stillpoint_state::store::Edit;

pub fn note_ids(
    edit: &mut Edit,
    host: &str,
    (id, edition): (GuestId, u32),
    found: &BTreeMap<String, String>,
) -> Result<()> {
    let known = edit.view.guests.get(&id).filter(|known| {
        matches!(known.life, Life::Live | Life::Lost)
            && (&*known.host, known.facts.edition()) == (host, edition)
            && known.change.is_none()
    });
    let known = known.ok_or_else(|| Problem::unsent("the ledger has the VM otherwise"))?;
    if let Some(mut vm) = Vm::shown(&known.facts.machine)
        && vm.learn_ids(found)
    {
        let facts = GuestFacts { machine: Some(vm.describe()), ..known.facts.clone() };
        edit.put(Key::Guest(id), &GuestRecord { facts, ..known.record.clone() });
    }
    Ok(())
}
