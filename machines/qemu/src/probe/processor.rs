//! What a VM needs to know of this host to keep the processor that it has had.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Result;

use serde_json::{Value, json};
use stillpoint_api::QemuOffer;

/// A model that lacks more is of another maker or a later generation, and every offer would list it.
const MOST_LACKING_FLAGS: usize = 8;

/// The models that this host runs once some flags are turned off, from `query-cpu-definitions`. Those
/// that lack the same share an entry, since the ledger keeps each host's offer.
pub fn partial_cpus(definitions: &[Value]) -> BTreeMap<String, String> {
    let partial = |cpu: &Value| {
        let lacking = cpu["unavailable-features"].as_array()?.iter().flat_map(Value::as_str);
        let lacking = Vec::from_iter(BTreeSet::from_iter(lacking));
        let is_near = (1..=MOST_LACKING_FLAGS).contains(&lacking.len());
        let name = cpu["name"].as_str().filter(|_| is_near && cpu["migration-safe"] == true)?;
        Some((lacking.join(" "), name.to_owned()))
    };
    let mut by_flags = BTreeMap::<_, Vec<_>>::new();
    for (flags, model) in definitions.iter().filter_map(partial) {
        by_flags.entry(flags).or_default().push(model);
    }
    by_flags.into_iter().map(|(flags, models)| (models.join(" "), flags)).collect()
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
