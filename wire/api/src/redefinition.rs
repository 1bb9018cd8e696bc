//! What a change makes of a stopped VM's definition.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::{DeviceEdits, Feature, GuestChange, Problem, Result, Size, Vm, VmDisk};

impl GuestChange {
    /// Whether it asks for more than rules.
    pub fn redefines(&self) -> bool {
        self.vcpus.is_some() || self.memory.is_some() || self.vm.is_some()
    }

    /// Only the VM's host can tell whether an image already has the size.
    pub fn grows_disks(&self) -> bool {
        let edits = self.vm.as_ref().and_then(|keys| keys.get(DiskEdits::KEY));
        edits.and_then(|it| DiskEdits::deserialize(it).ok()).is_some_and(|it| !it.grow.is_empty())
    }
}

/// A change of some disks, which leaves the others as they are by then.
#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DiskEdits {
    pub remove: Vec<String>,
    pub add: Vec<VmDisk>,
    pub grow: BTreeMap<String, Size>,
}

impl DiskEdits {
    /// Among the keys of a change, in place of `disks`.
    pub const KEY: &str = "disk_edits";

    pub fn apply_to(&self, disks: &mut Vec<VmDisk>) -> Result<()> {
        let place = |disks: &[VmDisk], path: &String| {
            let lacks = || Problem::invalid(format!("the VM has no disk {path}"));
            disks.iter().position(|disk| disk.path == *path).ok_or_else(lacks)
        };
        for path in &self.remove {
            disks.remove(place(disks, path)?);
        }
        for disk in &self.add {
            disks.extend((!disks.iter().any(|it| it.is_made_from(disk))).then(|| disk.clone()));
        }
        for (path, size) in &self.grow {
            let index = place(disks, path)?;
            disks[index].size = Some(*size);
        }
        Ok(())
    }
}

impl Vm {
    /// The [`edition`](Self::edition) in a description. Most have none, and are not parsed.
    pub fn edition_of(description: &Option<String>) -> u32 {
        #[derive(Deserialize)]
        struct Edition {
            edition: u32,
        }
        let text = description.as_deref().filter(|text| text.contains("\"edition\":"));
        text.and_then(|it| serde_json::from_str::<Edition>(it).ok()).map_or(0, |it| it.edition)
    }

    /// [`with_keys`](Self::with_keys), if a VM that has a process may become that.
    pub fn changed(&self, keys: &Map<String, Value>) -> Result<Self> {
        let new = self.with_keys(keys)?;
        self.check_may_become(&new).map(|()| new)
    }

    /// With `keys` in place of its own. Null is a key's default.
    pub fn with_keys(&self, keys: &Map<String, Value>) -> Result<Self> {
        let mut all: Map<_, _> =
            serde_json::from_str(&self.describe()).map_err(Problem::invalid)?;
        all.extend(keys.clone());
        all.remove(DeviceEdits::KEY);
        all.extend(self.hardware_after(keys)?.map(|hardware| ("hardware".into(), hardware)));
        all.retain(|_, value| !value.is_null());
        let edits = all.remove(DiskEdits::KEY).map(DiskEdits::deserialize).transpose();
        let edits = edits.map_err(|cause| Problem::invalid(format!("vm: {cause}")))?;
        if edits.is_some() && keys.contains_key("disks") {
            return Err(Problem::invalid("give either all the disks or changes of some"));
        }
        let new = Self::deserialize(Value::Object(all));
        let new = new.map_err(|cause| Problem::invalid(format!("vm: {cause}")))?;
        let mut new = Self { disk_set: self.disk_set.clone(), edition: self.edition, ..new };
        edits.unwrap_or_default().apply_to(&mut new.disks)?;
        let mut unnamed = self
            .nics
            .iter()
            .map(|old| {
                let is_named = |mac: &&String| {
                    new.nics.iter().flat_map(|it| &it.mac).any(|it| it.eq_ignore_ascii_case(mac))
                };
                old.mac.as_ref().filter(|mac| !is_named(mac)).cloned()
            })
            .collect::<Vec<_>>()
            .into_iter();
        for nic in &mut new.nics {
            nic.mac = nic.mac.take().or(unnamed.next().flatten());
        }
        for (place, nic) in new.nics.iter_mut().enumerate() {
            let is_same = |old: &&crate::VmNic| {
                old.mac
                    .as_ref()
                    .zip(nic.mac.as_ref())
                    .is_some_and(|(a, b)| a.eq_ignore_ascii_case(b))
            };
            let old = self.nics.iter().find(is_same).or(self.nics.get(place));
            nic.mac_filter = nic.mac_filter.or(old.and_then(|old| old.mac_filter));
        }
        for disk in &mut new.disks {
            let old = self.disks.iter().find(|old| old.path == disk.path);
            disk.size = disk.size.or(old.and_then(|old| old.size));
        }
        new.keep_hardware_of(self);
        new.retain_ids(|_| true);
        self.check_store_suits(&new).map(|()| new.with_slots_of(self))
    }

    /// The firmware goes by the keys in its `nvram`, which are enrolled only when that is made.
    fn check_store_suits(&self, new: &Self) -> Result<()> {
        let is_secure = |vm: &Self| vm.hardware.iter().any(|it| it.is_on(Feature::SecureBoot));
        let stores = self.nvram.as_ref().zip(new.nvram.as_ref());
        if is_secure(self) != is_secure(new) && stores.is_some_and(|(a, b)| a.path == b.path) {
            return Err(Problem::invalid(
                "secure_boot rests on the keys in the VM's nvram, so it changes only with a new nvram",
            ));
        }
        Ok(())
    }

    /// A guest may name its cards by their addresses. Slots that would be theirs anyway are left
    /// out, so that earlier releases can read the definition.
    fn with_slots_of(mut self, old: &Self) -> Self {
        if self.needs_layout() {
            return self;
        }
        // The i440fx has a device of its own in slot 1.
        let is_i440fx = self.is_i440fx();
        let usual = |vm: &Self| {
            (1 + usize::from(is_i440fx) + vm.disks.len()..).map(|slot| u8::try_from(slot).ok())
        };
        for ((nic, was), slot) in self.nics.iter_mut().zip(&old.nics).zip(usual(old)) {
            nic.slot = nic.slot.or(was.slot).or(slot);
        }
        if self.nics.iter().zip(usual(&self)).all(|(nic, slot)| nic.slot == slot) {
            self.nics.iter_mut().for_each(|nic| nic.slot = None);
        }
        self
    }

    fn check_may_become(&self, new: &Self) -> Result<()> {
        let local = |vm: &Self| {
            let disks = vm.local_disks().map(|it| (it.path.clone(), it.format));
            disks.collect::<Vec<_>>()
        };
        // An image that has been flattened loses its bases.
        let is_rebased = (self.local_disks().zip(new.local_disks()))
            .any(|(old, new)| !new.backing.is_empty() && new.backing != old.backing);
        if local(self) != local(new) || is_rebased {
            return Err(Problem::invalid(
                "a VM's local disks can grow, but none can be added, removed, reordered or replaced",
            ));
        } else if new.nics.len() > self.nics.len() {
            return Err(Problem::invalid(
                "a VM's last network cards can be removed, but none can be added",
            ));
        } else if self.nics.iter().zip(&new.nics).any(|(old, new)| old.bridge != new.bridge) {
            // Each position keeps its tap, since a supervisor can make no other.
            return Err(Problem::invalid(
                "a card's bridge cannot be changed, and only the last cards can be removed; \
                 delete the VM, and create it again on its files",
            ));
        } else if self.compare_memory != new.compare_memory {
            return Err(Problem::invalid("compare_memory cannot be changed"));
        }
        let mut cards = self.nics.iter().enumerate();
        cards.try_for_each(|(place, old)| old.check_may_become(new.nics.get(place)))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn what_a_change_leaves_out_stays_and_so_do_addresses_and_sizes() {
        let (first, second) = ("52:54:00:00:00:01", "52:54:00:00:00:02");
        let old = json!({
            "cpu": "EPYC", "serial_log": "/log", "edition": 2,
            "disks": [{"path": "a", "storage": "local", "size": "1MiB"}],
            "nics": [{"bridge": "a", "mac": first}, {"bridge": "a", "mac": second}],
        });
        let old: Vm = serde_json::from_value(old).unwrap();
        let change = |keys: Value| old.changed(keys.as_object().unwrap());
        let disks = json!([{"path": "a", "storage": "local"}]);
        let new = change(json!({"serial_log": null, "disks": disks, "edition": 9})).unwrap();
        assert_eq!(new, Vm { serial_log: None, ..old.clone() });
        assert_eq!(Vm::edition_of(&Some(new.describe())), 2);

        let macs = |nics| {
            Vec::from_iter(change(json!({"nics": nics})).unwrap().nics.into_iter().map(|it| it.mac))
        };
        assert_eq!(macs(json!([{"bridge": "a"}])), [Some(first.into())]);
        let reused = json!([{"bridge": "a"}, {"bridge": "a", "mac": first}]);
        assert_eq!(macs(reused), [None, Some(first.into())]);
        assert!(change(json!({"disks": []})).unwrap_err().detail.contains("local disks"));
        assert!(change(json!({"kernal": "/a"})).unwrap_err().detail.contains("kernal"));
    }

    #[test]
    fn cards_keep_their_slots_as_disks_come_and_go() {
        let (disk, card) = (|path| json!({"path": path}), json!({"bridge": "br0"}));
        let vm = json!({"disks": [disk("/a"), disk("/b")], "nics": [card, card]});
        let mut vm: Vm = serde_json::from_value(vm).unwrap();
        let mut slots_after = |keys: Value| {
            vm = vm.changed(keys.as_object().unwrap()).unwrap();
            Vec::from_iter(vm.nics.iter().map(|nic| nic.slot))
        };
        assert_eq!(slots_after(json!({"cpu": "EPYC"})), [None, None]);
        assert_eq!(slots_after(json!({"disk_edits": {"add": [disk("/c")]}})), [Some(3), Some(4)]);
        assert_eq!(slots_after(json!({"disks": [disk("/a")], "nics": [card]})), [Some(3)]);
        assert_eq!(slots_after(json!({"disk_edits": {"add": [disk("/d")]}})), [None]);
    }

    #[test]
    fn secure_boot_changes_only_with_the_store_that_has_its_keys() {
        for (was, wanted) in [(false, true), (true, false)] {
            let hardware = |is_on| json!({"features": {"smm": true, "secure_boot": is_on}});
            let old =
                json!({"firmware": "uefi", "nvram": {"path": "/a"}, "hardware": hardware(was)});
            let old: Vm = serde_json::from_value(old).unwrap();
            let change = |keys: Value| old.changed(keys.as_object().unwrap());
            let refusal = change(json!({"hardware": hardware(wanted)})).unwrap_err();
            assert!(refusal.detail.contains("a new nvram"), "{refusal}");
            change(json!({"hardware": hardware(wanted), "nvram": {"path": "/b"}})).unwrap();
        }
    }

    #[test]
    fn no_card_gets_the_tap_of_another_bridge() {
        let (inner, outer) = (json!({"bridge": "inner"}), json!({"bridge": "outer"}));
        let old: Vm = serde_json::from_value(json!({"nics": [inner, outer]})).unwrap();
        let change = |nics: Value| old.changed(json!({"nics": nics}).as_object().unwrap());
        change(json!([inner])).unwrap();
        for nics in [json!([outer]), json!([outer, outer]), json!([outer, inner])] {
            assert!(change(nics).unwrap_err().detail.contains("bridge"));
        }
    }
}
