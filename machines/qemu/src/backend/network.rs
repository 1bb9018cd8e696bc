//! Tells the host's hook where the copy stands with its guest.

use std::sync::Arc;

use stillpoint_runstate::{RunState, State};

use crate::board::Shared;
use crate::hook::activation::{self, Stance};

fn stance_of(state: &State) -> Stance {
    match state.run_state() {
        _ if !state.tenure.has_right() || state.loaded_by.is_some() => Stance::Away,
        RunState::Stopped => Stance::Stopped,
        _ => Stance::Here(state.generation),
    }
}

/// It must come before the answer to a seal, and before a stopped VM's start.
pub fn follow(shared: &Arc<Shared>) {
    let stance = shared.control.with(|authority| stance_of(authority.state()));
    activation::follow(stance, || {
        let shared = Arc::downgrade(shared);
        move || shared.upgrade().into_iter().for_each(|shared| shared.announce())
    });
}
