//! What crosses a page stream.
//!
//! ```text
//! source                                destination
//!   "SPPG", version, Greeting  ───────►
//!                              ◄───────  UnpacksZstd  if the greeting asks
//!                              ◄───────  Reopens      if the greeting asks
//!                              ◄───────  Terms        if the greeting asks, and there are any
//!                              ◄───────  Welcome
//!   Cargo, and its bytes       ───────►
//!                              ◄───────  Landed       once for each cargo, in order
//!   Ping                       ───────►               between any two frames
//!                              ◄───────  Alive
//!                              ◄───────  Ready        the saved state is verified
//!   Go                         ───────►               or the cargo Reopening, and pages again
//!                              ◄───────  Ended or Refused, as the last word
//! ```
//!
//! A frame is a 16-bit length and that many bytes in the tagged [`encoding`]. A source that has to
//! wait within a cargo sends its next byte in place of a ping.
//!
//! Only a cargo is followed by bytes, so a stream outlives a frame of a later release: the
//! destination answers it with `Unknown`, and the source skips such a reply.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use stillpoint_handoff::Word;
use stillpoint_machine::encoding::{self, DecodeError};
use stillpoint_machine::{LANE_PAGES, PAGE_BYTES, PageNumber};
use stillpoint_precopy::{Batch, Urgency};
use stillpoint_runstate::AttemptId;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::error::{Result, TransferError, within};
use crate::packing::{Codec, Packing};

const MAGIC: [u8; 4] = *b"SPPG";
const VERSION: u16 = 3;
const LONGEST_FRAME: usize = 8192;
const LONGEST_REASON: usize = 1024;
/// The most opaque state in one cargo. A display's state can have three pictures of 4K, and a frame
/// of a guest's process takes a little more than this.
pub(crate) const LARGEST_STATE: usize = 120 << 20;

/// The most pages in one [`Reply::Lost`].
pub(crate) const LOST_AT_ONCE: usize = 1024;

/// The most of a machine's own stream in one cargo.
pub(crate) const LARGEST_PIECE: usize = 512 << 10;

/// How a source opens each stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Greeting {
    pub attempt: AttemptId,
    /// Rises with each link retry. Once a destination has welcomed it, no older stream can write.
    pub(crate) generation: u32,
    pub(crate) pages: u32,
    pub(crate) mtu: u32,
    /// The limit of the source's own link.
    pub(crate) link_bytes_s: Option<u64>,
    /// About how many pages will come.
    #[serde(default)]
    pub(crate) filled_pages: Option<u32>,
    /// The machine's own stream has yet to begin, and may depend on the destination's terms.
    #[serde(default)]
    pub(crate) asks_terms: bool,
    /// Without an answer, which 0.5.1 does not give, cargoes are packed with LZ4 alone.
    #[serde(default)]
    pub(crate) asks_codecs: bool,
    /// Without an answer, which 0.5.1 does not give, the first seal is the last.
    #[serde(default)]
    pub(crate) asks_reopening: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Frame {
    Ping,
    /// The source's word, once it will not resume the guest by itself.
    Go(Word),
    /// The cargo's first blocks come packed to these lengths, unless 0. The rest comes plain.
    Cargo {
        cargo: Cargo,
        urgency: Urgency,
        blocks: Vec<u16>,
        /// Instead, all of it comes as one frame of Zstandard of this length.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        zstd: Option<u32>,
    },
}

/// What is stored and confirmed as a whole.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Cargo {
    Pages(Batch),
    /// A piece of a machine's own stream.
    Stream {
        offset: u64,
        bytes: u32,
        /// How it is packed, and its own length.
        packing: Option<(Codec, u32)>,
    },
    /// State saved while the guest runs. An empty one only asks for a confirmation.
    Ahead {
        bytes: u32,
    },
    /// The sealed guest's state. It is sent only when all else is confirmed.
    Saved {
        bytes: u32,
        checksum: u64,
    },
    /// The guest has gone on from the saved state, as often as this by now. It follows that state's
    /// `Ready`, and has landed once the destination has forgotten the state.
    Reopening {
        count: u32,
    },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Reply {
    Refused(String),
    Welcome,
    Alive,
    Landed,
    Ready,
    /// The destination has run the guest, or has renounced.
    Ended(Word),
    /// Like `Landed`, but held back, since other hosts send to the destination too.
    LandedInTurn,
    /// Names a frame that the destination's release lacks.
    Unknown(String),
    /// From the incoming machine to the outgoing one. Only a VM that 0.4.0 cannot run has any.
    Receipt(Vec<u8>),
    /// Likewise. They may let the source send pages beside its machine's stream.
    Terms(Vec<u8>),
    /// The destination reads cargoes that are packed with Zstandard.
    UnpacksZstd,
    /// The destination knows [`Cargo::Reopening`].
    Reopens,
    /// Like `Ready`, after so many of those. Another stream may still bring an earlier one.
    ReadyAfter(u32),
    /// Reopening has cost the destination these pages.
    Lost(Vec<PageNumber>),
}

impl Frame {
    pub fn cargo(cargo: Cargo, urgency: Urgency, packing: Packing) -> Self {
        match packing {
            Packing::Blocks(blocks) => Self::Cargo { cargo, urgency, blocks, zstd: None },
            Packing::Zstd(length) => {
                Self::Cargo { cargo, urgency, blocks: Vec::new(), zstd: Some(length) }
            }
        }
    }
}

impl Cargo {
    /// How many bytes follow.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Pages(batch) => batch.filled.len() * PAGE_BYTES,
            Self::Stream { bytes, .. } | Self::Ahead { bytes } | Self::Saved { bytes, .. } => {
                *bytes as usize
            }
            Self::Reopening { .. } => 0,
        }
    }

    /// Refuses what a guest of so many pages could not take.
    pub fn check(&self, pages: u32) -> Result<()> {
        let problem = match self {
            Self::Pages(batch) if batch.len() > LANE_PAGES => {
                format!("a batch has {} pages, and the most is {LANE_PAGES}", batch.len())
            }
            Self::Pages(batch) => match batch.pages().find(|page| *page >= pages) {
                Some(page) => format!("page {page} is outside a guest of {pages} pages"),
                None => return Ok(()),
            },
            &Self::Stream { bytes, packing, .. } => {
                match bytes.max(packing.map_or(0, |(_, length)| length)) as usize {
                    ..=LARGEST_PIECE => return Ok(()),
                    length => {
                        format!("a piece has {length} bytes, and the most is {LARGEST_PIECE}")
                    }
                }
            }
            _ if self.bytes() > LARGEST_STATE => {
                format!("{} bytes of saved state, and the most is {LARGEST_STATE}", self.bytes())
            }
            _ => return Ok(()),
        };
        Err(TransferError::Malformed(problem))
    }
}

impl Reply {
    pub fn refusal(reason: &str) -> Self {
        Self::Refused(reason[..reason.floor_char_boundary(LONGEST_REASON)].into())
    }
}

impl Greeting {
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = [&MAGIC[..], &VERSION.to_le_bytes()].concat();
        append(&mut bytes, self);
        bytes
    }
}

/// Reads the start of an incoming stream. A malformed one is told why it is refused.
pub async fn read_greeting(stream: &mut (impl AsyncRead + AsyncWrite + Unpin)) -> Result<Greeting> {
    within(Duration::from_secs(2), async {
        let greeting = parse_greeting(stream).await;
        if let Err(cause @ TransferError::Malformed(_)) = &greeting {
            let mut refusal = Vec::new();
            append(&mut refusal, &Reply::refusal(&cause.to_string()));
            // The peer may be gone, and then has no use for the reason.
            let _ = (stream.write_all(&refusal).await, stream.flush().await);
        }
        greeting
    })
    .await
}

async fn parse_greeting(stream: &mut (impl AsyncRead + Unpin)) -> Result<Greeting> {
    let mut magic = [0; 4];
    stream.read_exact(&mut magic).await?;
    if magic != MAGIC {
        return Err(TransferError::Malformed("it does not start with a greeting".into()));
    }
    match stream.read_u16_le().await? {
        VERSION => read(stream).await?.map_err(|name| unreadable(DecodeError::Unknown(name))),
        other => Err(TransferError::Malformed(format!(
            "the source speaks version {other}, and the destination version {VERSION}"
        ))),
    }
}

pub(crate) fn append(out: &mut Vec<u8>, frame: &impl Serialize) {
    let start = out.len() + 2;
    out.resize(start, 0);
    encoding::append(out, frame);
    let length = out.len() - start;
    assert!(length <= LONGEST_FRAME, "a frame of {length} bytes");
    out[start - 2..start].copy_from_slice(&(length as u16).to_le_bytes());
}

fn unreadable(cause: DecodeError) -> TransferError {
    TransferError::Malformed(format!("a frame cannot be read: {cause}"))
}

/// Reads a frame, or the name of one whose kind this release lacks. If this is cancelled, the stream
/// is of no further use for frames.
pub(crate) async fn read<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
) -> Result<Result<T, String>> {
    let length = usize::from(stream.read_u16_le().await?);
    if length > LONGEST_FRAME {
        let cause = format!("a frame of {length} bytes is longer than {LONGEST_FRAME}");
        return Err(TransferError::Malformed(cause));
    }
    let mut bytes = vec![0; length];
    stream.read_exact(&mut bytes).await?;
    match encoding::decode(&bytes) {
        Ok(frame) => Ok(Ok(frame)),
        Err(DecodeError::Unknown(name))
            if name.len() <= LONGEST_REASON && is_of_kind(&bytes, &name) =>
        {
            Ok(Err(name))
        }
        Err(cause) => Err(unreadable(cause)),
    }
}

/// Whether `name` is the frame's own variant, and not one within it.
fn is_of_kind(frame: &[u8], name: &str) -> bool {
    encoding::decode(frame).is_ok_and(|kind: String| kind == name)
        || encoding::decode(frame)
            .is_ok_and(|kinds: BTreeMap<String, IgnoredAny>| kinds.contains_key(name))
}
