//! Finds connections that a machine has begun and never completes. They are all that shows of one
//! which sends, and receives nothing.

use std::io::{self, BufRead, BufReader};
use std::net::{IpAddr, SocketAddr};

use crate::names::NAMES;

const TABLES: [&str; 2] = ["/proc/thread-self/net/tcp", "/proc/thread-self/net/tcp6"];
const SYN_RECEIVED: &str = "03";

/// Whether the kernel has one to this `port`, from the machine at `address` or from `others`.
pub(crate) async fn has_any(port: u16, address: &str, others: &[IpAddr]) -> io::Result<bool> {
    let named = NAMES.resolve(address).await?;
    let sources = Vec::from_iter(named.iter().map(SocketAddr::ip).chain(others.iter().copied()));
    let read = move || {
        for table in TABLES {
            let file = match std::fs::File::open(table) {
                Err(error) if error.kind() == io::ErrorKind::NotFound && table.ends_with('6') => {
                    continue;
                }
                opened => opened?,
            };
            for line in BufReader::with_capacity(1 << 16, file).lines() {
                if dialler(&line?, port).is_some_and(|ip| sources.contains(&ip)) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    };
    tokio::task::spawn_blocking(read).await?
}

fn dialler(line: &str, port: u16) -> Option<IpAddr> {
    let mut fields = line.split_ascii_whitespace().skip(1);
    let (local, remote, state) = (fields.next()?, fields.next()?, fields.next()?);
    (state == SYN_RECEIVED && u16::from_str_radix(local.split_once(':')?.1, 16) == Ok(port))
        .then_some(())?;
    // The kernel prints each word of an address as a number of this machine's.
    let words = remote.split_once(':')?.0.as_bytes().chunks(8);
    let word = |digits| u32::from_str_radix(str::from_utf8(digits).ok()?, 16).ok();
    let bytes =
        words.map(|it| word(it).map(u32::to_ne_bytes)).collect::<Option<Vec<_>>>()?.concat();
    let v4 = <[u8; 4]>::try_from(&*bytes).map(IpAddr::from);
    Some(v4.or_else(|_| <[u8; 16]>::try_from(&*bytes).map(IpAddr::from)).ok()?.to_canonical())
}

#[cfg(all(test, target_endian = "little"))]
mod tests {
    use super::*;

    #[test]
    fn only_a_half_open_connection_to_that_port_has_a_dialler() {
        let mapped = "0000000000000000FFFF00000200090A";
        for (line, found) in [
            ("0: 0100090A:1F40 0200090A:D431 03 0:0".to_owned(), Some("10.9.0.2")),
            (format!("1: {mapped}:1F40 {mapped}:D431 03 0:0"), Some("10.9.0.2")),
            (format!("1: {mapped}:1F40 000000FD000000000000000007000000:D431 03"), Some("fd00::7")),
            ("2: 0100090A:1F40 0200090A:D431 01 0:0".into(), None),
            ("3: 0100090A:1F41 0200090A:D431 03 0:0".into(), None),
            ("sl local_address rem_address st".into(), None),
        ] {
            assert_eq!(dialler(&line, 8000), found.map(|ip| ip.parse().unwrap()), "{line}");
        }
    }
}
