//! The flags that describe a VM's board and devices, and their rows in `guest show`.

use clap::Args;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use stillpoint_api::{Board, Device, Feature, Hardware, SmbiosField, Topology, variant, word};

use crate::terminal::Table;

/// Those of both `guest create` and `guest set`.
#[derive(Args)]
pub struct BoardFlags {
    /// How its vCPUs are grouped, such as cores=4,threads=2. Sockets make up the rest
    #[arg(long, value_name = "KEY=N,...", value_parser = topology)]
    topology: Option<Topology>,
    /// What its guest reads as DMI data, such as system_serial=A17. May be repeated
    #[arg(long, value_name = "FIELD=TEXT", value_parser = smbios)]
    smbios: Vec<(SmbiosField, String)>,
    /// Turn a part of its board on or off, such as secure_boot or hpet=off. May be repeated
    #[arg(long, value_name = "NAME[=off]", value_parser = feature)]
    feature: Vec<(Feature, bool)>,
}

impl BoardFlags {
    /// None if there is nothing to say.
    pub fn with(self, devices: Vec<Device>) -> Option<Hardware> {
        let (smbios, features) =
            (self.smbios.into_iter().collect(), self.feature.into_iter().collect());
        let hardware =
            Hardware { topology: self.topology, smbios, features, devices, ..Hardware::default() };
        Some(hardware).filter(|it| *it != Hardware::default())
    }

    /// For the key `hardware` of a change. A new topology takes the place of all the old one.
    pub fn into_patch(self) -> Option<Value> {
        let mut patch = json!(self.with(Vec::new())?);
        if let Some(Value::Object(topology)) = patch.get_mut("topology") {
            topology.entry("sockets").or_insert(Value::Null);
        }
        Some(patch)
    }
}

/// `item` with one `KEY=VALUE`, whose value is read as the type that the key has.
pub fn with_option<T: Serialize + DeserializeOwned>(item: &T, option: &str) -> Result<T, String> {
    let no_value = || format!("{option:?} is not KEY=VALUE");
    let (key, text) = option.trim().split_once('=').ok_or_else(no_value)?;
    let with = |value: Value| {
        let mut keys = json!(item);
        keys[key] = value;
        T::deserialize(keys)
    };
    let other = switch(text).map(Value::from).or(text.parse::<u64>().ok().map(Value::from));
    let read = with(text.into()).or_else(|cause| other.map_or(Err(cause), with));
    read.map_err(|cause| format!("{key}: {cause}"))
}

fn switch(text: &str) -> Option<bool> {
    match text {
        "on" | "true" => Some(true),
        "off" | "false" => Some(false),
        _ => None,
    }
}

pub fn device(text: &str) -> Result<Device, String> {
    let mut parts = text.split(',');
    let model = variant(parts.next().unwrap_or_default().trim()).map_err(|it| it.to_string())?;
    parts.try_fold(Device::new(model), |device, option| with_option(&device, option))
}

fn topology(text: &str) -> Result<Topology, String> {
    text.split(',').try_fold(Topology::default(), |all, option| with_option(&all, option))
}

fn smbios(text: &str) -> Result<(SmbiosField, String), String> {
    let (field, text) = text.split_once('=').ok_or("write it as FIELD=TEXT")?;
    Ok((variant(field).map_err(|it| it.to_string())?, text.into()))
}

fn feature(text: &str) -> Result<(Feature, bool), String> {
    let (name, state) = text.split_once('=').unwrap_or((text, "on"));
    Ok((variant(name).map_err(|it| it.to_string())?, switch(state).ok_or("it is on or off")?))
}

/// Each key that it has, as the flags take it.
pub fn options_of(item: &impl Serialize) -> Vec<String> {
    let option = |(key, value): (String, Value)| match value {
        Value::String(text) => format!("{key}={text}"),
        Value::Bool(is_on) => format!("{key}={}", if is_on { "on" } else { "off" }),
        other => format!("{key}={other}"),
    };
    let Value::Object(keys) = json!(item) else { return Vec::new() };
    keys.into_iter().map(option).collect()
}

pub fn add_hardware(facts: &mut Table, hardware: &Hardware) {
    let Hardware { board, features, topology, smbios, hyperv, devices, .. } = hardware;
    let mut row = |key: &str, words: Vec<String>| {
        if !words.is_empty() {
            facts.row(&[&key, &words.join(", ")]);
        }
    };
    let board = (*board != Board::Lean).then(|| word(board));
    row("board", board.into_iter().chain(options_of(features)).collect());
    row("topology", options_of(topology));
    row("hyper-v", hyperv.iter().map(word).collect());
    options_of(smbios).into_iter().for_each(|field| row("smbios", vec![field]));
    hardware.oem_strings.iter().for_each(|text| row("oem string", vec![text.clone()]));
    hardware.empty_drives.iter().for_each(|drive| row("empty drive", options_of(drive)));
    // A q35 from libvirt has a dozen or more.
    let (ports, others): (Vec<_>, Vec<_>) = devices.iter().partition(|it| it.model.is_root_port());
    row("root ports", ports.iter().flat_map(|it| it.address).map(|it| it.to_string()).collect());
    for device in others {
        let options = options_of(device).into_iter().filter(|it| !it.starts_with("model="));
        row("device", [word(&device.model)].into_iter().chain(options).collect());
    }
}
