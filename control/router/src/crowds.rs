//! Keeps a sick host's commands from taking the room of all others.

use std::collections::HashMap;

use parking_lot::Mutex;
use stillpoint_api::{Code, Problem, Result};

/// More than the server admits for one guest, and under a third of what it admits of one kind.
const COMMANDS_PER_HOST: usize = 2560;

/// The commands under way, by host.
#[derive(Default)]
pub(crate) struct Crowds(Mutex<HashMap<String, usize>>);

/// A command's room, until it is dropped.
pub(crate) struct Place<'a>(&'a Crowds, &'a str);

impl Crowds {
    pub fn enter<'a>(&'a self, host: &'a str) -> Result<Place<'a>> {
        let mut crowds = self.0.lock();
        let crowd = crowds.entry(host.into()).or_default();
        if *crowd >= COMMANDS_PER_HOST {
            let detail = format!("{crowd} commands are waiting for {host} already");
            return Err(Problem { unsent: true, ..Problem::new(Code::Overloaded, detail) });
        }
        *crowd += 1;
        Ok(Place(self, host))
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut crowds = self.0.0.lock();
        match crowds.get_mut(self.1) {
            Some(crowd @ 2..) => *crowd -= 1,
            _ => _ = crowds.remove(self.1),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_host_refuses_only_its_own_commands() {
        let crowds = Crowds::default();
        let places: Vec<_> = std::iter::from_fn(|| crowds.enter("sick").ok()).collect();
        assert_eq!(places.len(), COMMANDS_PER_HOST);
        assert!(crowds.enter("sound").is_ok());
        drop(places);
        assert!(crowds.0.lock().is_empty());
    }
}
