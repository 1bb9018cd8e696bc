//! Turns the vCPUs' own record into events.

use std::collections::HashMap;

use stillpoint_checker::{Event, Execution, Stretches};
use stillpoint_synthetic::Witness;

/// Guests that `recorded` has not identified are left out.
pub fn executions(mut witnesses: Vec<Witness>, recorded: &[Event]) -> Vec<Event> {
    let names_by_id: HashMap<&String, &String> = (recorded.iter())
        .filter_map(|event| match event {
            Event::Identified { guest, id } => Some((id, guest)),
            _ => None,
        })
        .collect();
    witnesses.sort_by_key(|copy| (copy.guest, copy.generation));
    let mut events = Vec::new();
    for copies in witnesses.chunk_by(|a, b| a.guest == b.guest) {
        let Some(&guest) = names_by_id.get(&copies[0].guest.to_string()) else { continue };
        // A vCPU that did not step in a copy stays at its count from the copies before.
        let mut counts = vec![0; copies[0].vcpus.len()];
        for copy in copies {
            let Some(span) = copy.span() else { continue };
            let mut steps_before = 0;
            for (count, vcpu) in counts.iter_mut().zip(&copy.vcpus) {
                steps_before += vcpu.map_or(*count, |vcpu| vcpu.steps_before);
                *count = vcpu.map_or(*count, |vcpu| vcpu.steps_after);
            }
            events.push(Event::Ran(Execution {
                guest: guest.clone(),
                host: copy.host.clone(),
                arrived_by: None,
                generation: copy.generation,
                clock: copy.boot_id.clone(),
                first_step: span.first_ns,
                last_step: span.last_ns,
                steps_before,
                steps_after: counts.iter().sum(),
            }));
            events.push(Event::RanUnbroken(Stretches {
                guest: guest.clone(),
                host: copy.host.clone(),
                clock: copy.boot_id.clone(),
                stretches: copy.stretches.iter().map(|it| (it.first_ns, it.last_ns)).collect(),
            }));
        }
    }
    events
}
