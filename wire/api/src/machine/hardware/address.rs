//! Where a device is plugged in.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Written as `BUS:SLOT.FUNCTION` in hex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct PciAddress {
    /// 0, or a bridge's `index`. The guest may number its buses otherwise.
    pub bus: u8,
    pub slot: u8,
    pub function: u8,
    /// Written as a final `+`. The slot claims further functions even if it has none.
    pub is_multifunction: bool,
}

impl PciAddress {
    pub fn new(bus: u8, slot: u8) -> Self {
        Self { bus, slot, function: 0, is_multifunction: false }
    }

    pub fn shares_slot_with(&self, other: &Self) -> bool {
        (self.bus, self.slot) == (other.bus, other.slot)
    }

    pub fn is_at(&self, other: &Self) -> bool {
        self.shares_slot_with(other) && self.function == other.function
    }
}

fn number(text: &str, radix: u32) -> Option<u8> {
    u8::from_str_radix(text, radix).ok().filter(|_| !text.starts_with('+'))
}

impl FromStr for PciAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let read = || {
            let plain = text.strip_suffix('+');
            let (bus, rest) = plain.unwrap_or(text).split_once(':')?;
            let (slot, function) = rest.split_once('.')?;
            let (bus, slot, function) = (number(bus, 16)?, number(slot, 16)?, number(function, 8)?);
            let address = Self { bus, slot, function, is_multifunction: plain.is_some() };
            (slot < 32 && function < 8).then_some(address)
        };
        read().ok_or_else(|| format!("a PCI address is like 00:1d.7, unlike {text:?}"))
    }
}

impl fmt::Display for PciAddress {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let mark = if self.is_multifunction { "+" } else { "" };
        write!(out, "{:02x}:{:02x}.{}{mark}", self.bus, self.slot, self.function)
    }
}

/// Written as `CONTROLLER:TARGET:UNIT`. IDE has the targets and units 0 and 1. SATA has the target 0,
/// and its six ports as units.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct DriveAddress {
    pub controller: u8,
    pub target: u8,
    pub unit: u8,
}

impl FromStr for DriveAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match Vec::from_iter(text.split(':').map(|part| number(part, 10)))[..] {
            [Some(controller), Some(target), Some(unit)] => Ok(Self { controller, target, unit }),
            _ => Err(format!("a unit is CONTROLLER:TARGET:UNIT, like 0:0:1, unlike {text:?}")),
        }
    }
}

impl fmt::Display for DriveAddress {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}:{}:{}", self.controller, self.target, self.unit)
    }
}

macro_rules! written_as_text {
    ($($name:ident),*) => {$(
        impl TryFrom<String> for $name {
            type Error = String;

            fn try_from(text: String) -> Result<Self, String> {
                text.parse()
            }
        }

        impl From<$name> for String {
            fn from(address: $name) -> Self {
                address.to_string()
            }
        }
    )*};
}

written_as_text!(PciAddress, DriveAddress);
