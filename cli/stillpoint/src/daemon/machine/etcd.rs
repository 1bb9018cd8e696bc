//! Finds where a member of etcd on this machine says that it is. Behind NAT, no card has that address.

use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;
use std::path::Path;

use super::processes;

/// Parses a flag's value into the form in which controllers compare addresses.
pub fn member_address(text: &str) -> Result<String, &'static str> {
    let text = text.trim();
    let is_name =
        !text.is_empty() && text.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it));
    let ip = text.parse::<IpAddr>().ok().map(|ip| ip.to_string());
    ip.or(is_name.then(|| text.to_lowercase())).ok_or("write an IP address or a name, with no port")
}

/// Of the members that listen on every address, or on one of this daemon's `own`.
pub fn advertised_addresses(proc: &Path, own: &BTreeSet<String>) -> io::Result<Vec<String>> {
    let is_ip = |host: &str, test: fn(&IpAddr) -> bool| host.parse().is_ok_and(|ip| test(&ip));
    let mut addresses = Vec::new();
    for process in processes::all(proc)? {
        if process.name()? != "etcd" || !process.shares_our_network() {
            continue;
        }
        let words = process.command_line()?;
        let mut listeners = hosts_in(&words, "--listen-peer-urls");
        if listeners.any(|host| own.contains(&host) || is_ip(&host, IpAddr::is_unspecified)) {
            let hosts = hosts_in(&words, "--initial-advertise-peer-urls");
            addresses
                .extend(hosts.filter(|it| it != "localhost" && !is_ip(it, IpAddr::is_loopback)));
        }
    }
    Ok(addresses)
}

fn hosts_in(words: &[String], flag: &str) -> impl Iterator<Item = String> {
    let words = words.iter().flat_map(|word| word.splitn(2, '='));
    let urls = words.skip_while(|word| *word != flag).nth(1).unwrap_or_default();
    urls.split(',').filter_map(|url| {
        let (host, _port) = url.split_once("://")?.1.rsplit_once(':')?;
        Some(host.trim_matches(['[', ']']).to_lowercase())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_behind_nat_is_found_unless_it_is_another_hosts() {
        let member = |listen, advertised| {
            format!(
                "/usr/bin/etcd --listen-peer-urls=https://{listen}:2380 \
                 --initial-advertise-peer-urls https://{advertised}:2380"
            )
        };
        let proc = processes::fake(&[
            &member("0.0.0.0", "in-another-namespace"),
            &member("10.0.0.1", "203.0.113.1"),
            &member("[::]", "M2.example"),
            &member("10.0.0.3", "203.0.113.3"),
            &member("0.0.0.0", "localhost"),
            "etcd",
        ]);
        let network = proc.path().join("1/net/dev");
        std::fs::remove_file(&network).unwrap();
        std::fs::write(network, "").unwrap();
        let found = advertised_addresses(proc.path(), &["10.0.0.1".into()].into()).unwrap();
        assert_eq!(found, ["203.0.113.1", "m2.example"]);
    }
}
