//! A TCP frame as a packet socket gives it: up to 64 KiB that stand for a train of packets.
//!
//! Passing trains whole takes a tenth of the work of passing packets. A train is divided only
//! where one of its packets is dropped.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;

use super::Way;

pub const MAX_BYTES: usize = IP + (64 << 10);

/// `struct virtio_net_hdr` comes first.
const OFFLOAD_FLAGS: usize = 0;
const GSO_TYPE: usize = 1;
const GSO_SIZE: usize = 4;
const CHECKSUM_START: usize = 6;
const CHECKSUM_OFFSET: usize = 8;
/// Such a frame's TCP checksum is never verified, since it has crossed no wire.
const NEEDS_CHECKSUM: u8 = 1;

const ETHERNET: usize = 10;
const IP: usize = ETHERNET + 14;
const IP_LENGTH: usize = IP + 2;
const IP_PROTOCOL: usize = IP + 9;
const IP_CHECKSUM: usize = IP + 10;
const IP_FROM: usize = IP + 12;
const IP_TO: usize = IP + 16;
/// Version 4, and no options.
const PLAIN_IP: u8 = 0x45;

const TCP: usize = IP + 20;
const SEQUENCE: usize = TCP + 4;
const ACKNOWLEDGED: usize = TCP + 8;
const TCP_WORDS: usize = TCP + 12;
const FLAGS: usize = TCP + 13;
const PLAIN_HEADERS: usize = TCP + 20;

pub const FIN: u8 = 0x01;
pub const SYN: u8 = 0x02;
pub const RST: u8 = 0x04;
pub const ACK: u8 = 0x10;

/// Every node has it, so nobody needs ARP.
pub const NODE_MAC: [u8; 6] = [2, 0, 0, 0, 0, 1];

/// A sender's socket and a receiver's.
pub type Ends = (SocketAddrV4, SocketAddrV4);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame(Vec<u8>);

impl Frame {
    /// `None` for anything but TCP.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let is_tcp = bytes.len() >= PLAIN_HEADERS
            && bytes[IP] == PLAIN_IP
            && i32::from(bytes[IP_PROTOCOL]) == libc::IPPROTO_TCP;
        is_tcp.then(|| Self(bytes.into())).filter(|frame| frame.headers() <= bytes.len())
    }

    /// A packet without options, offloads or payload.
    pub fn bare((from, to): Ends, flags: u8, sequence: u32, acknowledged: u32) -> Self {
        let mut frame = Self(vec![0; PLAIN_HEADERS]);
        frame.put(OFFLOAD_FLAGS, &[NEEDS_CHECKSUM]);
        frame.put(CHECKSUM_START, &((TCP - ETHERNET) as u16).to_ne_bytes());
        frame.put(CHECKSUM_OFFSET, &16u16.to_ne_bytes());
        frame.put(ETHERNET, &NODE_MAC);
        frame.put(IP - 2, &(libc::ETH_P_IP as u16).to_be_bytes());
        frame.put(IP, &[PLAIN_IP]);
        frame.put(IP_PROTOCOL - 1, &[64, libc::IPPROTO_TCP as u8]);
        frame.put(IP_FROM, &from.ip().octets());
        frame.put(IP_TO, &to.ip().octets());
        frame.put(TCP, &from.port().to_be_bytes());
        frame.put(TCP + 2, &to.port().to_be_bytes());
        frame.put(SEQUENCE, &sequence.to_be_bytes());
        frame.put(ACKNOWLEDGED, &acknowledged.to_be_bytes());
        frame.put(TCP_WORDS, &[5 << 4, flags]);
        frame.finish_ip_header();
        frame
    }

    /// What a machine answers that has no such connection.
    pub fn refusal(&self) -> Option<Self> {
        let back = (self.ends().1, self.ends().0);
        match (self.has(RST), self.has(ACK)) {
            (true, _) => None,
            (_, true) => Some(Self::bare(back, RST, self.acknowledged(), 0)),
            (_, false) => Some(Self::bare(back, RST | ACK, 0, self.end())),
        }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn way(&self) -> Way {
        (Ipv4Addr::from(self.get::<4>(IP_FROM)), Ipv4Addr::from(self.get::<4>(IP_TO)))
    }

    pub fn ends(&self) -> Ends {
        let ((from, to), port) = (self.way(), |at| u16::from_be_bytes(self.get(at)));
        (SocketAddrV4::new(from, port(TCP)), SocketAddrV4::new(to, port(TCP + 2)))
    }

    pub fn has(&self, flag: u8) -> bool {
        self.0[FLAGS] & flag != 0
    }

    pub fn sequence(&self) -> u32 {
        u32::from_be_bytes(self.get(SEQUENCE))
    }

    pub fn acknowledged(&self) -> u32 {
        u32::from_be_bytes(self.get(ACKNOWLEDGED))
    }

    /// The sequence number that follows this frame.
    pub fn end(&self) -> u32 {
        let marks = u32::from(self.has(SYN)) + u32::from(self.has(FIN));
        self.sequence().wrapping_add(self.payload_bytes() as u32 + marks)
    }

    pub fn payload_bytes(&self) -> usize {
        self.0.len() - self.headers()
    }

    pub fn packets(&self) -> usize {
        self.payload_bytes().div_ceil(self.payload_each()).max(1)
    }

    /// With each packet's headers.
    pub fn wire_bytes(&self) -> usize {
        self.payload_bytes() + self.packets() * (self.headers() - ETHERNET)
    }

    /// Only these of its packets.
    pub fn with_packets(&self, packets: Range<usize>) -> Self {
        let offset = |packet: usize| self.payload_bytes().min(packet * self.payload_each());
        self.with_payload(offset(packets.start)..offset(packets.end))
    }

    pub fn with_payload(&self, range: Range<usize>) -> Self {
        let (headers, payload) = self.0.split_at(self.headers());
        let mut part = Self([headers, &payload[range.clone()]].concat());
        part.put(SEQUENCE, &self.sequence().wrapping_add(range.start as u32).to_be_bytes());
        if range.end < payload.len() {
            part.0[FLAGS] &= !FIN;
        }
        if part.packets() == 1 {
            part.put(GSO_TYPE, &[0; CHECKSUM_START - GSO_TYPE]);
        }
        part.finish_ip_header();
        part
    }

    fn payload_each(&self) -> usize {
        match u16::from_ne_bytes(self.get(GSO_SIZE)) {
            0 => MAX_BYTES,
            bytes => bytes.into(),
        }
    }

    fn headers(&self) -> usize {
        TCP + 4 * usize::from(self.0[TCP_WORDS] >> 4)
    }

    fn finish_ip_header(&mut self) {
        self.put(IP_LENGTH, &((self.0.len() - IP) as u16).to_be_bytes());
        self.put(IP_CHECKSUM, &[0, 0]);
        let words = self.0[IP..TCP].as_chunks().0.iter();
        let sum: u32 = words.map(|word| u32::from(u16::from_be_bytes(*word))).sum();
        let folded = (sum & 0xffff) + (sum >> 16);
        self.put(IP_CHECKSUM, &(!((folded + (folded >> 16)) as u16)).to_be_bytes());
    }

    fn get<const N: usize>(&self, at: usize) -> [u8; N] {
        *self.0[at..].first_chunk().expect("a frame has whole headers")
    }

    fn put(&mut self, at: usize, bytes: &[u8]) {
        self.0[at..][..bytes.len()].copy_from_slice(bytes);
    }
}

#[cfg(test)]
impl Frame {
    /// Full packets, of 1,514 bytes each.
    pub fn train((from, to): Way, sequence: u32, packets: usize) -> Self {
        let ends = (SocketAddrV4::new(from, 1), SocketAddrV4::new(to, 1));
        let mut frame = Self::bare(ends, ACK, sequence, 0);
        frame.put(GSO_SIZE, &1460u16.to_ne_bytes());
        frame.0.extend((0..packets * 1460).map(|index| (index / 1460) as u8));
        frame
    }
}
