//! Parsers for the values of flags.

use std::collections::BTreeMap;

use clap::builder::RangedI64ValueParser;
use stillpoint_api::{MAX_HOST_VCPUS, Problem, check_label, check_label_count};

pub fn label(text: &str) -> Result<(String, String), &'static str> {
    match text.split_once('=') {
        Some((key, value)) if !key.is_empty() => Ok((key.into(), value.into())),
        _ => Err("write it as KEY=VALUE"),
    }
}

/// A key has one value, so a second would silently replace the first.
pub fn distinct_labels(labels: Vec<(String, String)>) -> Result<BTreeMap<String, String>, Problem> {
    let mut map = BTreeMap::new();
    for (key, value) in labels {
        if map.insert(key.clone(), value).is_some() {
            return Err(Problem::invalid(format!("the label {key:?} is given twice")));
        }
    }
    Ok(map)
}

pub fn check_host_labels(labels: &[(String, String)]) -> Result<(), Problem> {
    check_label_count("--label", distinct_labels(labels.into())?.len())?;
    labels.iter().try_for_each(|(key, value)| check_label("--label", key, value))
}

pub fn address(text: &str) -> Result<String, &'static str> {
    match text.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(text.into()),
        _ => Err("write it as HOST:PORT"),
    }
}

pub fn host_vcpus() -> RangedI64ValueParser<u32> {
    clap::value_parser!(u32).range(..=i64::from(MAX_HOST_VCPUS))
}
