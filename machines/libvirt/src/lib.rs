//! Reads a libvirt domain as a VM's definition, with the same hardware at the same addresses, and
//! writes one again.
//!
//! It opens no file and runs no program. Whatever it does not read of the XML is named as a [`Loss`],
//! so an element that a later libvirt adds is never dropped in silence.

pub mod bar;
mod board;
mod cards;
mod choices;
mod devices;
mod disks;
mod domain;
pub mod drift;
mod live;
mod losses;
mod pending;
mod processor;
#[cfg(test)]
mod tests;
mod write;
mod xml;

use stillpoint_api::{Hardware, NewGuest, QemuOffer, Vm};

pub use self::choices::Choices;
pub use self::domain::translate;
pub use self::losses::{Loss, LossKind};
pub use self::write::{Leaving, Written, write_domain};

/// Why a domain cannot be imported, as a sentence for the operator.
pub type Refusal = String;

pub struct Imported {
    /// Its name may not be a guest's. All else has been checked.
    pub guest: NewGuest,
    pub losses: Vec<Loss>,
}

/// What has been made of a domain so far.
struct Reader<'a> {
    choices: &'a Choices,
    /// Of the hosts that might take it.
    offers: &'a [QemuOffer],
    name: String,
    vm: Vm,
    hardware: Hardware,
    /// Before any host has been asked whether it has that type.
    is_i440fx: bool,
    losses: Vec<Loss>,
    /// Those of them that would keep its stream from loading.
    replaced: Vec<String>,
}

impl Reader<'_> {
    fn lose(&mut self, kind: LossKind, what: impl Into<String>) {
        let loss = Loss { kind, what: what.into() };
        self.losses.extend((!self.losses.contains(&loss)).then_some(loss));
    }
}
