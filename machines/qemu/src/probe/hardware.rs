//! What a VM needs to know of this host to keep the processor and the ROMs that it has had.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Result;
use std::path::Path;
use std::process::Stdio;

use serde_json::{Value, json};
use stillpoint_api::{CardModel, QemuOffer, Size, word};

use crate::process::confine;

/// A model that lacks more is of another maker or a later generation, and every offer would list it.
const MOST_LACKING_FLAGS: usize = 12;

/// The models that this host runs once some flags are turned off, from `query-cpu-definitions`.
pub fn partial_cpus(definitions: &[Value]) -> BTreeMap<String, String> {
    let partial = |cpu: &Value| {
        let lacking = cpu["unavailable-features"].as_array()?.iter().flat_map(Value::as_str);
        let lacking = Vec::from_iter(BTreeSet::from_iter(lacking));
        let is_near = (1..=MOST_LACKING_FLAGS).contains(&lacking.len());
        let name = cpu["name"].as_str().filter(|_| is_near && cpu["migration-safe"] == true)?;
        Some((name.into(), lacking.join(" ")))
    };
    definitions.iter().filter_map(partial).collect()
}

/// `offer` must have its models and flags.
pub fn host_model(
    offer: &QemuOffer,
    ask: impl FnOnce(&str, Value) -> Result<Value>,
) -> Result<Option<String>> {
    let Some(model) = offer.best_cpu() else { return Ok(None) };
    let whole =
        ask("query-cpu-model-expansion", json!({"type": "static", "model": {"name": model}}))?;
    Ok(Some(offer.host_model_from(model, |flag| whole["model"]["props"][flag] == true)))
}

/// The space that QEMU gives to each card's ROM, if it is not told.
pub fn card_roms(program: &Path) -> Result<BTreeMap<CardModel, Size>> {
    let mut qemu = confine::qemu(program, &[], Vec::new(), None)?;
    let listed = qemu.args(["-L", "help"]).stdin(Stdio::null()).output()?.stdout;
    let folders = String::from_utf8_lossy(&listed);
    let rom_of = |model| {
        let name = format!("efi-{}.rom", word(&model));
        let file = folders.lines().find_map(|it| Path::new(it).join(&name).metadata().ok())?;
        Some((model, Size(file.len().next_power_of_two())))
    };
    let models = [CardModel::Virtio, CardModel::E1000, CardModel::E1000e, CardModel::Rtl8139];
    Ok(models.into_iter().filter_map(rom_of).collect())
}
