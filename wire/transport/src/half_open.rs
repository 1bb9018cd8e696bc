//! Finds connections that a machine has begun and never completes. They are all that shows of one
//! which sends, and receives nothing.

use std::io::{self, BufRead, BufReader};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::names::NAMES;

const TABLES: [&str; 2] = ["/proc/thread-self/net/tcp", "/proc/thread-self/net/tcp6"];
const COUNTERS: &str = "/proc/thread-self/net/netstat";
const SYN_RECEIVED: &str = "03";

/// Whether the kernel has one to this `port`, from the machine at `address` or from `others`.
pub(crate) async fn has_any(port: u16, address: &str, others: &[IpAddr]) -> io::Result<bool> {
    let named = NAMES.resolve(address).await?;
    let mut sources = named.iter().map(SocketAddr::ip).chain(others.iter().copied());
    let found = spawn_blocking(move || diallers(port, |_| true)).await??;
    Ok(sources.any(|source| found.contains(&source)))
}

/// Listens for so long, and returns the addresses whose connections have stalled. A SYN cookie
/// leaves no address, so one that has not come back is an error.
pub(crate) async fn find_stalled(port: u16, time: Duration) -> io::Result<Vec<IpAddr>> {
    let before = spawn_blocking(unreturned_cookies).await??;
    sleep(time).await;
    if spawn_blocking(unreturned_cookies).await?? > before {
        return Err(io::Error::other("SYN cookies hide who tries to connect"));
    }
    spawn_blocking(move || diallers(port, was_answered_again)).await?
}

fn unreturned_cookies() -> io::Result<i64> {
    let text = std::fs::read_to_string(COUNTERS)?;
    let mut rows = text.lines().filter_map(|line| line.strip_prefix("TcpExt: "));
    let (names, values) = (rows.next().unwrap_or_default(), rows.next().unwrap_or_default());
    let counter = |name: &str| {
        let found = names.split(' ').zip(values.split(' ')).find(|it| it.0 == name);
        let found = found.and_then(|(_, value)| value.parse::<i64>().ok());
        found.ok_or_else(|| io::Error::other(format!("{COUNTERS} has no {name}")))
    };
    Ok(counter("SyncookiesSent")? - counter("SyncookiesRecv")?)
}

fn diallers(port: u16, is_wanted: fn(&str) -> bool) -> io::Result<Vec<IpAddr>> {
    let mut found = Vec::new();
    for table in TABLES {
        let file = match std::fs::File::open(table) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && table.ends_with('6') => {
                continue;
            }
            opened => opened?,
        };
        for line in BufReader::with_capacity(1 << 16, file).lines() {
            let line = line?;
            found.extend(dialler(&line, port).filter(|_| is_wanted(&line)));
        }
    }
    Ok(found)
}

fn was_answered_again(line: &str) -> bool {
    let retransmissions = line.split_ascii_whitespace().nth(6);
    retransmissions.is_some_and(|count| u32::from_str_radix(count, 16) != Ok(0))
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
    fn a_connection_has_stalled_once_its_answer_was_repeated() {
        let line = |count| format!("0: 0100090A:1F40 0200090A:D431 03 0:0 01:00000064 {count} 0");
        assert_eq!(["00000000", "00000002"].map(|it| was_answered_again(&line(it))), [false, true]);
    }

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
