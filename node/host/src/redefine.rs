//! Changes a stopped VM's definition. Its process decides, and the notes and the ledger follow.

use stillpoint_api::{Problem, Result, Vm};
use stillpoint_machine::{MachineError, Shape};
use stillpoint_protocol::{Ability, GuestFacts, Release};
use tokio::time::{Instant, timeout_at};

use crate::Host;
use crate::copy::{GuestCopy, facts_of, shape_of};

/// Keeps room for what a change adds.
struct Growth<'a>(&'a Host, u64);

impl Drop for Growth<'_> {
    fn drop(&mut self) {
        self.0.registry.lock().growing_bytes -= self.1;
    }
}

impl GuestCopy {
    /// For a move that has begun, after which no change is taken. Its destination has `planned`.
    pub fn check_edition(&self, planned: &GuestFacts) -> Result<(), MachineError> {
        match facts_of(self.machine.shape()).edition() == planned.edition() {
            true => Ok(()),
            false => Err(MachineError::Failed("the VM's definition has just been changed".into())),
        }
    }
}

/// A VM keeps the supervisor that started it, whose `build` may be older than its daemon's.
fn check_is_readable(new: &Shape, build: Option<&str>) -> Result<(), MachineError> {
    let release = Release::of_build(build);
    match Vm::shown(&new.machine).and_then(|vm| vm.beyond_0_5()) {
        Some(keys) if !release.can(Ability::ReadSlotsAndDevices) => {
            Err(MachineError::Invalid(format!(
                "release {release} started this VM, and cannot keep {keys}; first move it to \
                 another host, or delete it and create it again on its files"
            )))
        }
        _ => Ok(()),
    }
}

impl Host {
    pub(crate) async fn redefine_guest(&self, new: GuestFacts, deadline: Instant) -> Result<()> {
        let shape = &shape_of(&new);
        self.check_change(&new)?;
        let growth = self.keep_room_for(&new)?;
        let reshape = |copy: std::sync::Arc<GuestCopy>| async move {
            check_is_readable(shape, copy.machine.status().await?.build.as_deref())?;
            copy.machine.reshape(shape).await
        };
        self.at_owner(new.id, deadline, reshape).await?;
        drop(growth);
        self.note_residents();
        let noted = self.until(|it| {
            let is_new = |noted: &GuestFacts| noted.edition() >= new.edition();
            it.stored_notes.resident(new.id).is_some_and(is_new).then_some(())
        });
        let name = &self.config.name;
        let late = |_| Problem::unreachable(format!("{name} cannot write its notes"));
        timeout_at(deadline, noted).await.map_err(late)
    }

    /// A controller of an earlier release allows changes that cannot take effect.
    fn check_change(&self, new: &GuestFacts) -> Result<()> {
        let copy = self.registry.lock().addressee(new.id).cloned();
        let old = copy.and_then(|copy| Vm::shown(&copy.machine.shape().machine));
        old.zip(Vm::shown(&new.machine)).map_or(Ok(()), |(old, new)| old.check_may_become(&new))
    }

    fn keep_room_for(&self, new: &GuestFacts) -> Result<Growth<'_>> {
        let mut registry = self.registry.lock();
        let old = registry.addressee(new.id).map(|copy| copy.machine.shape().memory_bytes);
        let more = old.map_or(0, |old| new.memory_bytes.saturating_sub(old));
        registry.check_room(&self.config.name, self.config.facts.memory_bytes, more)?;
        registry.growing_bytes += more;
        Ok(Growth(self, more))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_supervisor_is_not_asked_for_slots_and_the_refusal_says_what_helps() {
        let check = |card: &str, build| {
            let machine = Some(format!(r#"{{"nics": [{{"bridge": "br0"{card}}}]}}"#));
            let (id, name) = (stillpoint_handoff::GuestId(1), "g".into());
            check_is_readable(&Shape { id, name, vcpus: 1, memory_bytes: 0, machine }, Some(build))
        };
        let refusal = check(r#", "slot": 2"#, "0.5.0+1f2e3d4c").unwrap_err().to_string();
        assert!(refusal.contains("0.5.0 started") && refusal.contains("move it"), "{refusal}");
        check(r#", "slot": 2"#, "0.5.1+1f2e3d4c").and(check("", "0.5.0+1f2e3d4c")).unwrap();
    }
}
