//! How a copy is cut into streams, batches and slices, and what those cost on the wire.

use std::time::Duration;

use crate::PAGE_BYTES;

/// What opening a stream may cost each way: TCP, TLS with certificates, and the greeting.
pub const HANDSHAKE_BYTES: u64 = 4096;

const MOST_STREAMS: u64 = 32;
/// What one stream is trusted to carry while its host is busy.
const STREAM_BYTES_S: u64 = 210_000_000;
/// Any slower, and a sign of life would queue for too long behind paced bytes.
const PACED_BYTES_S: std::ops::RangeInclusive<u64> = 1_000_000..=STREAM_BYTES_S;
/// A further stream must have this much to carry, to be worth its handshake.
const PAGES_PER_STREAM: u64 = 4096;
/// Past this many streams, it must have eight times as much.
const FEW_STREAMS: u64 = 8;
const BATCH_PAGES: std::ops::RangeInclusive<u64> = 32..=256;
/// Encrypting one slice keeps a worker for about 0.1 ms.
const LARGEST_SLICE: u64 = 256 << 10;
/// How long a paced stream may keep the kernel busy with one batch, and so how late it may wake.
const LONG_BATCH: Duration = Duration::from_millis(40);
/// On the slowest links, a batch may last this long to reach so many pages.
const LONGEST_BATCH: Duration = Duration::from_millis(110);
const WORTH_A_WAKE_UP: usize = 64;
const LONG_COPY: Duration = Duration::from_millis(200);
const RAREST_HARVEST: Duration = Duration::from_millis(250);

/// The most that a link may send above its rate: 1 ms or 16 KiB, whichever is more.
pub fn burst_bytes(bytes_s: u64) -> u64 {
    (bytes_s / 1000).max(16 << 10)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub streams: usize,
    /// The most pages that are read, stored and confirmed together.
    pub batch_pages: usize,
    /// The most bytes that take one turn at the link.
    pub slice_bytes: usize,
    /// What a slice may add when its stream woke late, and still fit the burst.
    pub catch_up_bytes: usize,
    least_batch_pages: usize,
    /// Batches shrink when fewer than this many full ones wait.
    batches_left: usize,
    harvest_every: Duration,
    bytes_s: Option<u64>,
}

impl Layout {
    /// `bytes_s` is the slower of the two hosts' links.
    pub fn new(bytes_s: Option<u64>, pages: u32, cores: usize) -> Self {
        let rate = bytes_s.unwrap_or(u64::MAX).clamp(1, 1 << 40);
        let shares = u64::from(pages) / PAGES_PER_STREAM;
        // A stream keeps most of a core busy, and the guests need some too.
        let affordable = (cores as u64 * 5 / 8).clamp(2, MOST_STREAMS);
        let worthwhile = shares.clamp(1, FEW_STREAMS).max(shares / 8).min(affordable);
        let burst = burst_bytes(rate);
        let batch_pages =
            (burst / PAGE_BYTES as u64).clamp(*BATCH_PAGES.start(), *BATCH_PAGES.end()) as usize;
        // What a slice leaves of the burst is how late its sender may wake without losing rate.
        let slice = (burst - rate * 65 / 100_000).min(burst * 3 / 4).min(LARGEST_SLICE);
        let two_batches = (2 * batch_pages * PAGE_BYTES) as f64 / rate as f64;
        let streams = rate.div_ceil(STREAM_BYTES_S).min(worthwhile) as usize;
        Self {
            streams,
            batch_pages,
            least_batch_pages: *BATCH_PAGES.start() as usize,
            batches_left: streams,
            slice_bytes: slice as usize,
            catch_up_bytes: (burst * 13 / 16).min(LARGEST_SLICE).saturating_sub(slice) as usize,
            harvest_every: Duration::from_secs_f64(two_batches.clamp(0.005, 0.1)),
            bytes_s,
        }
    }

    /// How the kernel should send, where one stream can fill the source's own link. It makes up for a late piece
    /// by sending the next up to half a piece early.
    pub fn pace(&self, packets: Packets, own_bytes_s: Option<u64>) -> Option<Pace> {
        let rate = self
            .bytes_s
            .filter(|rate| PACED_BYTES_S.contains(rate) && own_bytes_s == Some(*rate))?;
        let most = (burst_bytes(rate) * 9 / 16).min(60 << 10);
        let payload_bytes = packets.payload_bytes.min(most);
        Some(Pace {
            bytes_s: (rate * payload_bytes / (payload_bytes + Packets::HEADERS)) as u32,
            piece_bytes: (most - most % payload_bytes) as usize,
            packets: Packets { payload_bytes },
        })
    }

    /// For a paced stream. Each batch costs wake-ups on both hosts. The longest are not for the end of
    /// a round, where the hot pages would be read early and spoiled.
    pub fn with_long_batches(self) -> Self {
        let pages_in = |time| self.bytes_in(time) / PAGE_BYTES;
        let least = pages_in(LONG_BATCH).clamp(self.batch_pages, *BATCH_PAGES.end() as usize);
        let batch_pages = pages_in(LONGEST_BATCH).min(WORTH_A_WAKE_UP).max(least);
        Self { batch_pages, least_batch_pages: least, batches_left: 3, ..self }
    }

    /// The bytes for a turn that should last about so long.
    pub fn bytes_in(&self, turn: Duration) -> usize {
        self.slice_bytes.max((self.bytes_s.unwrap_or(0) as f64 * turn.as_secs_f64()) as usize)
    }

    /// The time between readings of the dirty log during a round. A copy that waits for its turn
    /// reads no pages, so none can be spoiled, and the log only tells it which are hot. Early
    /// readings find those; once pages are `confirmed`, one in two long batches is enough.
    pub fn harvest_after(&self, stands_still: bool, confirmed: u64) -> Duration {
        if stands_still {
            return (self.harvest_every * 10).min(RAREST_HARVEST);
        }
        let pages = confirmed.min(2 * self.with_long_batches().batch_pages as u64);
        let is_paced = self.bytes_s.is_some_and(|rate| PACED_BYTES_S.contains(&rate));
        let slowed = if is_paced { self.time_for(pages) } else { Duration::ZERO };
        slowed.clamp(self.harvest_every, RAREST_HARVEST)
    }

    /// The time between rounds that only keep up with the guest, once the copy has `waited` so long
    /// for its clearance. A slow link could not send much more often.
    pub fn rest_after(&self, waited: Duration) -> Duration {
        let rest = (waited / 4).max(self.time_for(8));
        rest.clamp(Duration::from_millis(1), Duration::from_millis(100))
    }

    /// Whether a first round of so many `pages` takes so long that later copies should wait for its
    /// handoff. They would gain a few milliseconds, and cost it wake-ups while its guest is stopped.
    pub fn is_long(&self, pages: u64) -> bool {
        self.time_for(pages) >= LONG_COPY
    }

    fn time_for(&self, pages: u64) -> Duration {
        let seconds = |rate: u64| (pages * PAGE_BYTES as u64) as f64 / rate.max(1) as f64;
        Duration::from_secs_f64(self.bytes_s.map_or(0.0, seconds))
    }

    /// How many of the `waiting` pages one stream takes. All share the end of a round.
    pub fn next_batch(&self, waiting: u32) -> usize {
        (waiting as usize / self.batches_left).clamp(self.least_batch_pages, self.batch_pages)
    }

    /// A stream begins no batch while it has this many bytes unconfirmed. That bounds what a lost
    /// link wastes, and what queues in front of a busy destination.
    pub fn window_bytes(&self, round_trip: Duration) -> usize {
        let Some(rate) = self.bytes_s else { return 16 << 20 };
        let in_transit = (2 * round_trip + Duration::from_millis(4)).as_secs_f64() * rate as f64;
        (in_transit as usize / self.streams).clamp(2 * self.batch_pages * PAGE_BYTES, 16 << 20)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// Of TCP's payload.
    pub bytes_s: u32,
    pub piece_bytes: usize,
    /// No packet holds parts of two pieces.
    pub packets: Packets,
}

/// Counts what TLS, TCP, IP and Ethernet add to the bytes of a stream.
#[derive(Clone, Copy, Debug)]
pub struct Packets {
    payload_bytes: u64,
}

impl Packets {
    const RECORD_BYTES: u64 = 16 << 10;
    const RECORD_OVERHEAD: u64 = 22;
    const IP_AND_TCP: u64 = 52;
    const HEADERS: u64 = Self::IP_AND_TCP + 14;

    pub fn new(mtu: u32) -> Self {
        Self { payload_bytes: u64::from(mtu.clamp(576, 65_535)) - Self::IP_AND_TCP }
    }

    /// The bytes that one write of `bytes` puts on the wire.
    pub fn forward(self, bytes: usize) -> u64 {
        let (encrypted, packets) = self.count(bytes);
        encrypted + packets * Self::HEADERS
    }

    /// The bytes that come back as TCP's acknowledgements.
    pub fn backward(self, bytes: usize) -> u64 {
        self.count(bytes).1.div_ceil(2) * Self::HEADERS
    }

    fn count(self, bytes: usize) -> (u64, u64) {
        let bytes = bytes as u64;
        let encrypted = bytes + bytes.div_ceil(Self::RECORD_BYTES) * Self::RECORD_OVERHEAD;
        (encrypted, encrypted.div_ceil(self.payload_bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slice_and_its_headers_fit_the_burst_at_every_rate() {
        for rate in (0..40).map(|power| 1 << power) {
            let layout = Layout::new(Some(rate), 1 << 20, 32);
            let list_of_pages = 5 * layout.batch_pages + 32;
            let cost = Packets::new(576).forward(layout.slice_bytes + list_of_pages);
            assert!(cost <= burst_bytes(rate) * 15 / 16, "{cost} bytes at {rate} B/s");
            let caught_up = layout.slice_bytes + layout.catch_up_bytes + list_of_pages;
            assert!(Packets::new(576).forward(caught_up) <= burst_bytes(rate));
            assert!(layout.slice_bytes >= PAGE_BYTES);
        }
    }

    #[test]
    fn only_large_guests_on_fast_links_get_several_streams() {
        assert_eq!(Layout::new(Some(2_500_000), 1 << 23, 32).streams, 1);
        assert_eq!(Layout::new(None, 1024, 32).streams, 1);
        assert_eq!(Layout::new(None, 1 << 16, 32).streams, 8);
        assert_eq!(Layout::new(None, 1 << 23, 32).streams, 20);
        assert_eq!(Layout::new(None, 1 << 23, 2).streams, 2);
    }

    #[test]
    fn a_paced_copy_reads_the_dirty_log_less_often_once_it_is_under_way() {
        let ms = |rate, confirmed| {
            Layout::new(Some(rate), 1024, 32).harvest_after(false, confirmed).as_millis()
        };
        assert_eq!(
            [0, 122, 244, 1000].map(|confirmed| ms(12_500_000, confirmed)),
            [20, 39, 79, 79]
        );
        assert_eq!([ms(1_000_000, 1000), ms(1_250_000_000, 1 << 20)], [250, 5]);
    }

    #[test]
    fn the_slowest_links_longest_batches_shrink_towards_a_rounds_end() {
        let batches = |rate| {
            let layout = Layout::new(Some(rate), 1024, 32).with_long_batches();
            [1024, 150, 60].map(|waiting| layout.next_batch(waiting))
        };
        assert_eq!(batches(2_500_000), [64, 50, 32]);
        assert_eq!([batches(1_000_000), batches(12_500_000)], [[32; 3], [122; 3]]);
    }

    #[test]
    fn a_full_ethernet_frame_carries_1448_bytes() {
        assert_eq!(Packets::new(1500).forward(1448 - 22), 1514);
    }
}
