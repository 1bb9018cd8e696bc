//! Why a host cannot be emptied.

use crate::choice::{LAST_RESORT, Terms};
use crate::fleet::Fleet;
use crate::rules::Breach;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub guest: usize,
    pub why: Why,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Why {
    Pinned,
    Failing,
    /// Every host that takes guests breaks a rule. This is the one that the closest breaks.
    Rule(Breach),
    /// Proved: no moves make room.
    NoRoom,
    /// There may be a plan. What the closest host lacks.
    NoPlanFound(Breach),
}

impl Refusal {
    pub(crate) fn is_proved(&self) -> bool {
        // Another member of its group could be moved out of the way.
        !matches!(self.why, Why::NoPlanFound(_) | Why::Rule(Breach::Spread { .. }))
    }

    pub(crate) fn note_proof(&mut self) {
        match &self.why {
            Why::NoPlanFound(Breach::Memory) => self.why = Why::NoRoom,
            Why::NoPlanFound(breach) => self.why = Why::Rule(breach.clone()),
            _ => {}
        }
    }
}

/// How far a host got in the checks.
fn closeness(breach: &Breach) -> u8 {
    match breach {
        Breach::Machine(_) | Breach::Requires { .. } => 0,
        Breach::NoDomain { .. } => 1,
        Breach::Spread { .. } | Breach::DiskName => 2,
        Breach::Disk => 3,
        Breach::Vcpus => 4,
        Breach::Memory => 5,
    }
}

impl Fleet {
    /// Whether its group has a member in every domain. None of them can then leave its own.
    pub(crate) fn is_shut_out(&self, guest: usize, terms: &Terms) -> bool {
        let open = self.by_room.iter().map(|(.., host)| *host);
        open.filter(|host| self.is_allowed(*host, terms)).all(|host| {
            matches!(self.check(guest, host), Err(Breach::Spread { .. } | Breach::NoDomain { .. }))
        })
    }

    /// For guests of `host` that found no place beside its others.
    pub(crate) fn explain(&self, host: usize, homeless: &[usize], terms: &Terms) -> Vec<Refusal> {
        let allowed = || {
            self.by_room
                .iter()
                .rev()
                .map(|(.., host)| *host)
                .filter(|it| self.is_allowed(*it, terms))
        };
        let needed: u64 = self.leavers(host).iter().map(|guest| self.guests[*guest].bytes).sum();
        let disk_bytes: u64 =
            self.leavers(host).iter().map(|it| self.guests[*it].disks.bytes).sum();
        let mut sums = allowed().scan(0, |sum, host| {
            *sum += self.hosts[host].free_bytes;
            Some(*sum)
        });
        let lacks_memory = !sums.any(|sum| sum >= needed);
        let explain = |&guest: &usize| {
            let labelled = self.labelled_for(guest).unwrap_or_default().iter().copied();
            let labelled = labelled.filter(|host| self.is_allowed(*host, terms));
            let mut closest = None;
            for host in labelled.chain(allowed().take(LAST_RESORT)) {
                // One that would take it has gone to the host's other guests.
                let breach = self.check(guest, host).err().unwrap_or_else(|| {
                    let is_disk = self.guests[guest].disks.bytes > 0
                        && self.hosts[host].free_bytes >= needed
                        && self.hosts[host].free_disk_bytes < disk_bytes as i64;
                    if is_disk { Breach::Disk } else { Breach::Memory }
                });
                closest = closest.into_iter().chain([breach]).max_by_key(closeness);
                if closest == Some(Breach::Memory) {
                    break;
                }
            }
            let bytes = self.guests[guest].bytes;
            let why = match closest.unwrap_or(Breach::Memory) {
                Breach::Memory
                    if lacks_memory || allowed().all(|it| self.hosts[it].memory_bytes < bytes) =>
                {
                    Why::NoRoom
                }
                breach @ (Breach::Memory | Breach::Vcpus | Breach::Disk) => {
                    Why::NoPlanFound(breach)
                }
                breach => Why::Rule(breach),
            };
            Refusal { guest, why }
        };
        homeless.iter().map(explain).collect()
    }
}
