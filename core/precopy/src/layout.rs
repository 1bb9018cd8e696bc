//! How a copy is cut into streams, batches and slices, and what those cost on the wire.

use std::time::Duration;

use crate::PAGE_BYTES;

/// What opening a stream may cost each way: TCP, TLS with certificates, and the greeting.
pub const HANDSHAKE_BYTES: u64 = 4096;

const MOST_STREAMS: u64 = 32;
/// What one stream is trusted to carry while its host is busy.
const STREAM_BYTES_S: u64 = 210_000_000;
/// What one stream is trusted to have in transit. Linux's send buffer grows to 4 MiB, and must hold
/// three round trips while a loss is repaired.
const STREAM_TRANSIT_BYTES: f64 = 1.4e6;
/// A further stream must have this much to carry, to be worth its handshake.
const PAGES_PER_STREAM: u64 = 4096;
/// Past this many streams, it must have eight times as much.
const FEW_STREAMS: u64 = 8;
const BATCH_PAGES: std::ops::RangeInclusive<u64> = 32..=256;
/// Encrypting one slice keeps a worker for about 0.1 ms.
const LARGEST_SLICE: u64 = 256 << 10;
/// Each batch costs wake-ups on both hosts.
const BATCH_TIME: Duration = Duration::from_millis(8);
/// How long the kernel takes to send what it is handed at once, and so how late a stream may wake.
const TURN: Duration = Duration::from_millis(5);
/// A turn on a slow link lasts up to this long, to be worth a wake-up.
const LONGEST_TURN: Duration = Duration::from_millis(40);
/// A whole batch.
const LARGEST_TURN: u64 = 1 << 20;
const WORTH_A_WAKE_UP: u64 = 32 << 10;
/// On a clear path a batch lasts up to this long, to have this many pages. A receiver would forget
/// a sender that it heard much less often: see [`Crowding`](crate::Crowding).
const LONG_BATCH: (Duration, usize) = (Duration::from_millis(32), 96);
/// Another copy's later rounds may wait for two turns of this length.
const LONGEST_BRIDGE: Duration = Duration::from_millis(250);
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
    /// The most bytes that go at once. They fit the link's burst.
    pub slice_bytes: usize,
    /// The most bytes that go in one turn if the kernel spreads them out.
    pub turn_bytes: usize,
    /// The fewest pages in a batch, unless the round has no more.
    least_batch_pages: usize,
    bytes_s: Option<u64>,
}

impl Layout {
    /// `bytes_s` is the least of the two hosts' limits and the path's rate, as far as they are known.
    pub fn new(bytes_s: Option<u64>, pages: u32, cores: usize) -> Self {
        Self::at_distance(bytes_s, Duration::ZERO, pages, cores)
    }

    pub fn at_distance(
        bytes_s: Option<u64>,
        round_trip: Duration,
        pages: u32,
        cores: usize,
    ) -> Self {
        let rate = bytes_s.unwrap_or(u64::MAX).clamp(1, 1 << 40);
        let bytes_in = |time: Duration| (rate as f64 * time.as_secs_f64()) as u64;
        let shares = u64::from(pages) / PAGES_PER_STREAM;
        // A stream keeps most of a core busy, and the guests need some too.
        let affordable = (cores as u64 * 5 / 8).clamp(2, MOST_STREAMS);
        let worthwhile = shares.clamp(1, FEW_STREAMS).max(shares / 8);
        let for_cores = rate.div_ceil(STREAM_BYTES_S).min(affordable);
        let for_distance = (bytes_in(round_trip) as f64 / STREAM_TRANSIT_BYTES).ceil() as u64;
        let batch_pages = bytes_in(BATCH_TIME) / PAGE_BYTES as u64;
        let burst = burst_bytes(rate);
        // What a slice leaves of the burst is how late its sender may wake without losing rate.
        let slice = (burst - rate * 65 / 100_000).min(burst * 3 / 4).min(LARGEST_SLICE);
        let turn = bytes_in(LONGEST_TURN).min(WORTH_A_WAKE_UP).max(bytes_in(TURN));
        Self {
            streams: for_cores.max(for_distance.min(FEW_STREAMS)).min(worthwhile) as usize,
            batch_pages: batch_pages.clamp(*BATCH_PAGES.start(), *BATCH_PAGES.end()) as usize,
            slice_bytes: slice as usize,
            turn_bytes: turn.clamp(slice, burst.clamp(LARGEST_SLICE, LARGEST_TURN)) as usize,
            least_batch_pages: *BATCH_PAGES.start() as usize,
            bytes_s,
        }
    }

    /// For a first round on a path that has room for the limit. Little can be learnt from such a path,
    /// and each turn and batch costs wake-ups.
    pub fn on_a_clear_path(self) -> Self {
        self.lasting(LONG_BATCH.0)
    }

    /// For a first round on a host that stalls for so long. The kernel sends on meanwhile, at the rate,
    /// so a turn is to last as long. That holds for the round's last batches too.
    pub fn across_a_stall(self, stall: Duration) -> Self {
        let layout = self.lasting(stall.min(LONGEST_BRIDGE));
        let pages = layout.batch_pages.min(layout.turn_bytes / PAGE_BYTES);
        Self { least_batch_pages: pages.max(self.least_batch_pages), ..layout }
    }

    fn lasting(self, time: Duration) -> Self {
        let bytes = self.bytes_in(time);
        let batch_pages = (bytes / PAGE_BYTES).min(LONG_BATCH.1).max(self.batch_pages);
        let turn_bytes = bytes.min(batch_pages * PAGE_BYTES).max(self.turn_bytes);
        Self { batch_pages, turn_bytes, ..self }
    }

    /// A turn beside a copy that has been about to pause its guest for so long. That pause may have
    /// to wait for two of them. But a host that is slow to get there needs its processors.
    pub fn turn_beside_a_tail(&self, lasted: Duration) -> usize {
        self.bytes_in((lasted / 8).min(TURN)).clamp(self.slice_bytes, self.turn_bytes)
    }

    pub fn bytes_in(&self, time: Duration) -> usize {
        (self.bytes_s.unwrap_or(0) as f64 * time.as_secs_f64()) as usize
    }

    /// The time between readings of the dirty log during a round. A copy that waits for its turn
    /// reads no pages, so none can be spoiled, and the log only tells it which are hot.
    pub fn harvest_after(&self, stands_still: bool) -> Duration {
        let two_batches = self.time_for(2 * self.batch_pages as u64);
        let usual = two_batches.clamp(Duration::from_millis(5), Duration::from_millis(100));
        if stands_still { (usual * 10).min(RAREST_HARVEST) } else { usual }
    }

    /// The same for a guest that writes next to nothing in the time `quiet`. It may begin to.
    pub fn harvest_of_a_quiet_guest(&self, quiet: Duration) -> Duration {
        quiet.min(4 * self.harvest_after(false)).min(RAREST_HARVEST)
    }

    /// The time between rounds that only keep up with the guest, once the copy has `waited` so long
    /// for its clearance. A slow link could not send much more often, and the guest writes next to
    /// nothing in the time `quiet`.
    pub fn rest_after(&self, waited: Duration, quiet: Duration) -> Duration {
        let rest = (waited / 4).max(self.time_for(8)).max(quiet);
        rest.clamp(Duration::from_millis(1), Duration::from_millis(100))
    }

    /// Whether a first round of so many `pages` lasts long enough to ask for clearance before its end.
    pub fn is_long(&self, pages: u64) -> bool {
        self.time_for(pages) >= LONG_COPY
    }

    pub fn time_for(&self, pages: u64) -> Duration {
        let seconds = |rate: u64| (pages * PAGE_BYTES as u64) as f64 / rate.max(1) as f64;
        Duration::from_secs_f64(self.bytes_s.map_or(0.0, seconds))
    }

    /// How many of the `waiting` pages one stream takes. All share the end of a round. The first ends
    /// in small batches, since its hot pages would be spoiled if they were read early.
    pub fn next_batch(&self, waiting: u32, is_first_round: bool) -> usize {
        let parts = if is_first_round { self.streams.max(3) } else { self.streams };
        (waiting as usize / parts).clamp(self.least_batch_pages, self.batch_pages)
    }

    /// A stream begins no batch while it has this many bytes unconfirmed. That bounds what a lost
    /// link wastes, and what queues in front of a busy destination. A lost packet holds up the
    /// confirmations for two or three round trips.
    pub fn window_bytes(&self, round_trip: Duration) -> usize {
        let Some(rate) = self.bytes_s else { return 16 << 20 };
        let in_transit = (4 * round_trip + Duration::from_millis(4)).as_secs_f64() * rate as f64;
        (in_transit as usize / self.streams).clamp(2 * self.batch_pages * PAGE_BYTES, 16 << 20)
    }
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

    /// The most that one packet carries.
    pub fn payload_bytes(self) -> usize {
        self.payload_bytes as usize
    }

    /// The share of a full packet that TCP counts.
    pub fn payload_share(self) -> f64 {
        self.payload_bytes as f64 / (self.payload_bytes + Self::HEADERS) as f64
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
    fn a_long_path_gets_more_streams_than_its_rate_needs() {
        let streams = |ms| {
            Layout::at_distance(Some(125_000_000), Duration::from_millis(ms), 1 << 20, 2).streams
        };
        assert_eq!([1, 10, 30, 300].map(streams), [1, 1, 3, 8]);
    }

    #[test]
    fn the_dirty_log_is_read_once_in_two_batches_and_less_often_while_a_copy_waits() {
        let ms = |rate| {
            let layout = Layout::new(Some(rate), 1024, 32);
            [false, true].map(|stands_still| layout.harvest_after(stands_still).as_millis())
        };
        assert_eq!(
            [1_000_000, 12_500_000, 1_250_000_000].map(ms),
            [[100, 250], [20, 209], [5, 50]]
        );
    }

    #[test]
    fn turns_grow_beside_a_copy_that_is_slow_to_end() {
        let slow = Layout::new(Some(12_500_000), 1024, 32);
        let beside = |ms| slow.turn_beside_a_tail(Duration::from_millis(ms));
        assert_eq!([0, 16, 1000].map(beside), [slow.slice_bytes, 25_000, 62_500]);
    }

    #[test]
    fn a_clear_path_takes_longer_batches_and_turns() {
        let sizes = |rate| {
            let layout = Layout::new(rate, 1024, 32).on_a_clear_path();
            (layout.batch_pages, layout.turn_bytes)
        };
        assert_eq!(
            [2_500_000, 12_500_000, 125_000_000].map(Some).map(sizes),
            [(32, 80_000), (96, 96 * PAGE_BYTES), (244, 244 * PAGE_BYTES)]
        );
        assert_eq!(sizes(None), (256, 1 << 20));
    }

    #[test]
    fn batches_shrink_towards_a_rounds_end() {
        let layout = Layout::new(Some(125_000_000), 1 << 20, 32);
        assert_eq!([4000, 150, 60].map(|waiting| layout.next_batch(waiting, true)), [244, 50, 32]);
        assert_eq!(layout.next_batch(150, false), 150);
        let stalling = Layout::new(Some(1_500_000), 1024, 32).across_a_stall(LONGEST_BRIDGE);
        assert_eq!(stalling.next_batch(150, true), stalling.batch_pages);
    }

    #[test]
    fn a_full_ethernet_frame_carries_1448_bytes() {
        assert_eq!(Packets::new(1500).forward(1448 - 22), 1514);
    }
}
