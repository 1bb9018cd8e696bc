//! A change of a stopped VM leaves every device that stays where it was.

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use super::{CardDevice, Device, DeviceModel, PciAddress};
use crate::{Problem, Result, Vm, VmDisk};

/// A change of some devices, which leaves the others as they are by then.
#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DeviceEdits {
    /// Each is a PCI address, or a model of which the VM has one.
    pub remove: Vec<String>,
    pub add: Vec<Device>,
}

impl DeviceEdits {
    /// Among the keys of a change.
    pub const KEY: &str = "device_edits";

    fn apply_to(self, devices: &mut Vec<Device>) -> Result<()> {
        for name in &self.remove {
            let address = name.parse::<PciAddress>().ok();
            let model = DeviceModel::deserialize(json!(name)).ok();
            let is_meant = |it: &Device| {
                Some(it.model) == model || it.address.zip(address).is_some_and(|(a, b)| a.is_at(&b))
            };
            let cause = match devices.iter().filter(|it| is_meant(it)).count() {
                0 => format!("the VM has no device {name}"),
                1 => {
                    devices.retain(|it| !is_meant(it));
                    continue;
                }
                _ => {
                    format!("the VM has several of {name}; give one's address, or all its devices")
                }
            };
            return Err(Problem::invalid(cause));
        }
        // A repeat of the change must not add it again.
        let has = |new: &Device| devices.iter().any(|it| is_made_from(it, new));
        let added = Vec::from_iter(self.add.into_iter().filter(|new| !has(new)));
        devices.extend(added);
        Ok(())
    }
}

/// Whether `made` has every key that was `asked` for, whatever has been filled in since.
fn is_made_from(made: &impl Serialize, asked: &impl Serialize) -> bool {
    let mut merged = json!(made);
    merge(&mut merged, &json!(asked));
    merged == json!(made)
}

impl VmDisk {
    /// Whether this is what became of that disk when it was added.
    pub(crate) fn is_made_from(&self, asked: &Self) -> bool {
        *self == Self { device: self.device.clone(), ..asked.clone() }
            && asked.device.iter().all(|it| is_made_from(&self.device, it))
    }
}

/// As RFC 7396 has it.
fn merge(into: &mut Value, patch: &Value) {
    let Value::Object(keys) = patch else { return *into = patch.clone() };
    let mut merged = into.as_object_mut().map(std::mem::take).unwrap_or_default();
    for (key, value) in keys {
        merge(merged.entry(key).or_insert(Value::Null), value);
    }
    merged.retain(|_, value| !value.is_null());
    *into = Value::Object(merged);
}

impl Vm {
    /// Its hardware as these keys of a change leave it, if they name it.
    pub(crate) fn hardware_after(&self, keys: &Map<String, Value>) -> Result<Option<Value>> {
        let (patch, edits) = (keys.get("hardware"), keys.get(DeviceEdits::KEY));
        if patch.is_none() && edits.is_none() {
            return Ok(None);
        } else if patch == Some(&Value::Null) {
            return Err(Problem::invalid("hardware cannot be taken away; change its keys"));
        }
        let mut hardware = self.clone().laid_out().hardware.unwrap_or_default();
        if let Some(edits) = edits.filter(|it| !it.is_null()) {
            let edits = DeviceEdits::deserialize(edits);
            let edits = edits.map_err(|cause| Problem::invalid(format!("vm: {cause}")))?;
            edits.apply_to(&mut hardware.devices)?;
        }
        let mut hardware = json!(hardware);
        patch.into_iter().for_each(|patch| merge(&mut hardware, patch));
        Ok(Some(hardware))
    }

    /// Takes what a change has left out from the `old` definition. An empty serial removes that.
    pub(crate) fn keep_hardware_of(&mut self, old: &Self) {
        let is_laid_out = self.needs_layout() || old.needs_layout();
        let old = if is_laid_out { old.clone().laid_out() } else { old.clone() };
        for disk in &mut self.disks {
            let Some(was) = old.disks.iter().find(|it| it.path == disk.path) else { continue };
            disk.serial = disk.serial.take().or(was.serial.clone()).filter(|it| !it.is_empty());
            match (&mut disk.device, &was.device) {
                (Some(new), Some(was)) if new.bus == was.bus => {
                    (new.address, new.unit) = (new.address.or(was.address), new.unit.or(was.unit));
                }
                (Some(_), _) => {}
                (None, _) => disk.device.clone_from(&was.device),
            }
        }
        for (nic, was) in self.nics.iter_mut().zip(&old.nics) {
            let Some(was) = &was.device else { continue };
            let slot = nic.slot.take().map(|slot| PciAddress::new(0, slot));
            let card =
                nic.device.get_or_insert_with(|| CardDevice { address: None, ..was.clone() });
            card.address = card.address.or(slot).or(was.address);
        }
        self.hardware = self.hardware.take().or(old.hardware);
    }
}
