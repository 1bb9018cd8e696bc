//! The addresses by which controllers find the ledger's members on this machine.

use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;

/// All of 127.0.0.0/8 is every machine's own, so such an address counts only if the daemon has it.
pub fn own_addresses(advertised: &str, listen: IpAddr) -> io::Result<BTreeSet<String>> {
    let interfaces = if_addrs::get_if_addrs()?.into_iter();
    let routable = interfaces.filter(|it| !it.is_loopback() && !it.is_link_local());
    let ips = routable.map(|it| it.ip()).chain((!listen.is_unspecified()).then_some(listen));
    let name = advertised.rsplit_once(':').map_or(advertised, |(name, _)| name);
    let name = name.trim_matches(['[', ']']).to_lowercase();
    Ok(ips.map(|ip| ip.to_string()).chain([name]).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn they_are_the_daemons_own_and_no_other_of_loopback() {
        let own = own_addresses("Node-7.example:7401", [127, 9, 9, 9].into()).unwrap();
        assert!(own.contains("node-7.example") && own.contains("127.9.9.9"), "{own:?}");
        assert!(!own.contains("127.0.0.1") && !own.contains("::1"), "{own:?}");
        let own = own_addresses("[fd00::7]:7401", [0, 0, 0, 0].into()).unwrap();
        assert!(own.contains("fd00::7") && !own.contains("0.0.0.0"), "{own:?}");
    }
}
