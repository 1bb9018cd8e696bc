//! What a connection asks of TCP, so that a lost packet costs it round trips and not its rate.

use std::ffi::c_int;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::Once;
use std::time::{Duration, Instant};

use socket2::SockRef;
use stillpoint_protocol::{Path, PathState};

use crate::tcp::{set_option, tcp_info};

/// `TCP_RTO_MIN_US`, since Linux 6.15.
const LEAST_TIMEOUT_OPTION: c_int = 45;
/// In place of 200 ms. It also bounds how long this end delays an acknowledgement.
const LEAST_TIMEOUT_MICROS: c_int = 20_000;
/// After 10 s BBR nearly stops for 200 ms, to measure the round trip. A final pause could meet that.
const RESTART_BBR_AFTER: Duration = Duration::from_secs(5);

/// The DSCP values, up to 63, by which switches can tell a node's packets apart.
#[derive(Clone, Copy, Debug, Default)]
pub struct Marks {
    /// For calls, heartbeats and final pauses.
    pub urgent: u8,
    /// For the pages of a guest that runs meanwhile.
    pub pages: u8,
}

pub(crate) fn mark(tcp: &impl AsFd, dscp: u8) -> io::Result<()> {
    let (socket, class) = (SockRef::from(tcp), u32::from(dscp) << 2);
    if socket.local_addr()?.is_ipv6() {
        socket.set_tclass_v6(class)?;
    }
    // An IPv6 socket uses this one for an IPv4 peer.
    socket.set_tos_v4(class)
}

/// Returns whether the kernel can.
pub(crate) fn shorten_timeouts(tcp: &impl AsRawFd) -> bool {
    set_option(tcp, libc::IPPROTO_TCP, LEAST_TIMEOUT_OPTION, LEAST_TIMEOUT_MICROS).is_ok()
}

/// The congestion control of a page stream. Most defaults take each lost packet for a full queue.
pub(crate) struct Bbr {
    started: Option<Instant>,
}

impl Bbr {
    /// Any process may choose it, once the kernel has it.
    pub fn start(tcp: &impl AsFd) -> Self {
        static WARNING: Once = Once::new();
        let chosen = SockRef::from(tcp).set_tcp_congestion(b"bbr").inspect_err(|cause| {
            WARNING.call_once(|| {
                tracing::warn!(%cause, "no BBR, so lost packets will slow copies: run `modprobe tcp_bbr`");
            });
        });
        Self { started: chosen.ok().map(|()| Instant::now()) }
    }

    /// Choosing it anew resets its clock, and keeps the window.
    pub fn keep_young(&mut self, tcp: &impl AsFd) {
        if self.started.is_some_and(|then| then.elapsed() >= RESTART_BBR_AFTER) {
            let _ = SockRef::from(tcp).set_tcp_congestion(b"reno");
            *self = Self::start(tcp);
        }
    }
}

pub(crate) struct TcpPath {
    tcp: OwnedFd,
    marks: Marks,
}

impl TcpPath {
    pub fn of(tcp: &impl AsFd, marks: Marks) -> io::Result<Self> {
        Ok(Self { tcp: tcp.as_fd().try_clone_to_owned()?, marks })
    }
}

impl Path for TcpPath {
    fn state(&self) -> PathState {
        let info = tcp_info(self.tcp.as_raw_fd());
        let out_of_order = u64::from(info.tcpi_sacked) * u64::from(info.tcpi_snd_mss);
        PathState {
            written_bytes: info.tcpi_bytes_sent.saturating_sub(info.tcpi_bytes_retrans)
                + u64::from(info.tcpi_notsent_bytes),
            acknowledged_bytes: info.tcpi_bytes_acked + out_of_order,
            repeated_bytes: info.tcpi_bytes_retrans,
            round_trip: Duration::from_micros(info.tcpi_rtt.into()),
            jitter: Duration::from_micros(info.tcpi_rttvar.into()),
            least_round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
        }
    }

    fn set_urgent(&self, is_urgent: bool) {
        let Marks { urgent, pages } = self.marks;
        if urgent != pages {
            let _ = mark(&self.tcp, if is_urgent { urgent } else { pages });
        }
    }

    /// The link's schedule keeps the rate even if these fail.
    fn pace(&self, bytes_s: Option<u64>, unsent_bytes: usize) {
        let bytes_s = bytes_s.unwrap_or(u64::MAX);
        let _ = set_option(&self.tcp, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, bytes_s);
        let _ = SockRef::from(&self.tcp).set_tcp_notsent_lowat(unsent_bytes as u32);
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    fn connected() -> (TcpStream, TcpListener) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        (TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener)
    }

    #[test]
    fn a_stream_is_marked_by_what_it_carries() {
        let (tcp, _listener) = connected();
        let path = TcpPath::of(&tcp, Marks { urgent: 46, pages: 8 }).unwrap();
        for (is_urgent, dscp) in [(false, 8), (true, 46)] {
            path.set_urgent(is_urgent);
            assert_eq!(SockRef::from(&tcp).tos_v4().unwrap() >> 2, dscp);
        }
    }

    #[test]
    fn an_old_stream_chooses_bbr_anew_if_the_kernel_has_it() {
        let (tcp, _listener) = connected();
        let has_bbr = SockRef::from(&tcp).set_tcp_congestion(b"bbr").is_ok();
        let started = Bbr::start(&tcp).started.map(|now| now - RESTART_BBR_AFTER);
        let mut bbr = Bbr { started };
        bbr.keep_young(&tcp);
        assert_eq!(SockRef::from(&tcp).tcp_congestion().unwrap().starts_with(b"bbr"), has_bbr);
        assert_eq!(bbr.started > started, has_bbr);
    }
}
