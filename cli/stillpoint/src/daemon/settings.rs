//! A daemon's TOML file. Its keys are the daemon's flags, so each setting is defined once.

use std::any::TypeId;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use clap::parser::ValueSource;
use clap::{ArgMatches, Command};
use stillpoint_api::{Problem, Result};
use toml::Value;

pub const DAEMONS: [&str; 3] = ["controller", "host", "etcd-member"];

/// Appends to a daemon's arguments what its `--config` file sets, and neither a flag nor the
/// environment does. Any other command line is returned as it is.
pub fn complete(cli: Command, mut arguments: Vec<OsString>) -> Result<Vec<OsString>> {
    let Ok(given) = cli.clone().ignore_errors(true).try_get_matches_from(&arguments) else {
        return Ok(arguments);
    };
    if let Some((name, given)) = given.subcommand()
        && DAEMONS.contains(&name)
        && given.subcommand().is_none()
        && let Some(path) = given.get_one::<PathBuf>("config")
        && let Some(daemon) = cli.find_subcommand(name)
    {
        arguments.extend(flags_in(path, daemon, given).map_err(|cause| {
            Problem::invalid(format!("cannot use the config file {}: {cause}", path.display()))
        })?);
    }
    Ok(arguments)
}

fn flags_in(path: &Path, daemon: &Command, given: &ArgMatches) -> anyhow::Result<Vec<OsString>> {
    let mut flags = Vec::new();
    for (key, value) in toml::from_str::<toml::Table>(&std::fs::read_to_string(path)?)? {
        let flag = daemon.get_arguments().find(|flag| flag.get_id() == key.as_str());
        let Some(long) = flag.and_then(|flag| flag.get_long()) else {
            let keys: Vec<_> = daemon.get_arguments().filter(|flag| !flag.is_hide_set()).collect();
            let keys: Vec<_> = keys.iter().map(|flag| flag.get_id().as_str()).collect();
            anyhow::bail!("unknown key {key:?}; the keys are {}", keys.join(", "));
        };
        let texts = texts(value).ok_or_else(|| {
            anyhow::anyhow!("{key} must be a whole number, a string, or a list or table of strings")
        })?;
        if given.value_source(&key).is_none_or(|source| source == ValueSource::DefaultValue) {
            // A relative path starts at the config file, wherever the daemon is started from.
            let is_path = flag
                .is_some_and(|flag| flag.get_value_parser().type_id() == TypeId::of::<PathBuf>());
            let base = path.parent().filter(|_| is_path).unwrap_or(Path::new(""));
            flags.extend(
                texts.iter().map(|text| format!("--{long}={}", base.join(text).display()).into()),
            );
        }
    }
    Ok(flags)
}

/// A list stands for a repeated flag, and a table for repeated `KEY=VALUE`.
fn texts(value: Value) -> Option<Vec<String>> {
    match value {
        Value::String(text) => Some(vec![text]),
        Value::Integer(number) => Some(vec![number.to_string()]),
        Value::Array(items) => items.iter().map(|item| item.as_str().map(Into::into)).collect(),
        Value::Table(pairs) => {
            pairs.iter().map(|(key, value)| Some(format!("{key}={}", value.as_str()?))).collect()
        }
        _ => None,
    }
}
