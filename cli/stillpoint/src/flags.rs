//! Parsers for the values of flags.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use clap::builder::RangedI64ValueParser;
use stillpoint_api::{MAX_HOST_VCPUS, Problem, check_label, check_label_count, labels};

pub fn label(text: &str) -> Result<(String, String), &'static str> {
    let (key, value) =
        labels::split(text).filter(|(key, _)| !key.is_empty()).ok_or("write it as KEY=VALUE")?;
    let separates = |it: char| it.is_whitespace() || it == ';';
    if value.rsplit_once('=').is_some_and(|(before, _)| before.contains(separates)) {
        return Err("it looks like several labels; give each by itself");
    }
    Ok((key.into(), value.into()))
}

/// An item of a list, which may have been written `a, b`.
pub fn trimmed<T: for<'a> From<&'a str>>(text: &str) -> Result<T, std::convert::Infallible> {
    Ok(text.trim().into())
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
    let text = text.trim();
    let is_name = |host: &str| {
        !host.is_empty() && host.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it))
    };
    match text.rsplit_once(':') {
        _ if text.parse::<SocketAddr>().is_ok() => Ok(text.into()),
        Some((host, port)) if is_name(host) && port.parse::<u16>().is_ok() => Ok(text.into()),
        _ if text.contains("://") => Err("write it as HOST:PORT, and not as a URL"),
        _ => Err("write it as HOST:PORT, with an IPv6 address in brackets"),
    }
}

pub fn bridge(text: &str) -> Result<String, &'static str> {
    let name = Some(text.trim()).filter(|name| stillpoint_api::is_plain_name(name, 15));
    name.map(Into::into).ok_or("a bridge's name is 1 to 15 letters, digits, '-', '_' or '.'")
}

pub fn host_vcpus() -> RangedI64ValueParser<u32> {
    clap::value_parser!(u32).range(..=i64::from(MAX_HOST_VCPUS))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_is_trimmed_and_two_in_one_are_refused() {
        for text in ["rack=r1", "rack = r1", " rack=r1\r", "rack\u{a0}=\tr1"] {
            assert_eq!(label(text), Ok(("rack".into(), "r1".into())), "{text:?}");
        }
        for text in ["note=bay 2", "key=YQ==", "ou=a=b"] {
            assert_eq!(label(text).unwrap().1, text.split_once('=').unwrap().1);
        }
        for text in ["row=2 rack=r1", "row=2;rack=r1", "row = 2 rack = r1", " =r1", "rack:r1"] {
            assert!(label(text).is_err(), "{text:?}");
        }
    }

    #[test]
    fn an_address_is_trimmed_and_a_url_is_refused() {
        for text in ["10.0.0.1:7000", "c1.example.net:7000", "[::1]:7000", "[fe80::1%2]:7000"] {
            assert_eq!(address(&format!(" {text} ")).as_deref(), Ok(text));
        }
        for text in ["https://c1:7000", "c1:7000 c2:7000", "c1:7000;c2:7000", "c1", "fd00::1"] {
            assert!(address(text).is_err(), "{text:?}");
        }
    }
}
