//! The frames of a connection for calls. Numbers are big-endian. Times are `u64` microseconds on
//! the server's clock, counted from just before its hello.
//!
//! | Kind | Then |
//! | --- | --- |
//! | 1, request | `u64` id, the time to begin by, the deadline, `u32` length, the bytes |
//! | 2, reply | `u64` id, the time now, `u32` length, the bytes |
//! | 3, ping | nothing |
//! | 4, pong | nothing |
//! | 5, late: the request is not served | `u64` id, the time now |
//! | 6, invitation to [call back](crate::call_back) | `u16` port, the time now |

use std::io;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::hello::malformed;

/// The longest request or reply.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;

/// Waiting frames are joined into writes of about this size. It also caps what a frame's claimed
/// length can allocate before its bytes arrive.
const CHUNK_BYTES: usize = 64 << 10;

const REQUEST: u8 = 1;
const REPLY: u8 = 2;
const PING: u8 = 3;
const PONG: u8 = 4;
const LATE: u8 = 5;
const INVITE: u8 = 6;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Frame {
    Request { id: u64, begin_by: Duration, deadline: Duration, body: Bytes },
    Reply { id: u64, now: Duration, body: Bytes },
    Ping,
    Pong,
    Late { id: u64, now: Duration },
    Invite { port: u16, now: Duration },
}

impl Frame {
    /// Not safe to cancel, unless the connection ends too.
    pub async fn read(from: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        Ok(match from.read_u8().await? {
            REQUEST => Self::Request {
                id: from.read_u64().await?,
                begin_by: read_time(from).await?,
                deadline: read_time(from).await?,
                body: read_body(from).await?,
            },
            REPLY => Self::Reply {
                id: from.read_u64().await?,
                now: read_time(from).await?,
                body: read_body(from).await?,
            },
            PING => Self::Ping,
            PONG => Self::Pong,
            LATE => Self::Late { id: from.read_u64().await?, now: read_time(from).await? },
            INVITE => Self::Invite { port: from.read_u16().await?, now: read_time(from).await? },
            kind => return Err(malformed(format!("it sent a frame of the unknown kind {kind}"))),
        })
    }

    fn encode(&self, into: &mut Vec<u8>) {
        let body = match self {
            Self::Request { id, begin_by, deadline, body } => {
                into.put_u8(REQUEST);
                into.put_u64(*id);
                put_time(into, *begin_by);
                put_time(into, *deadline);
                body
            }
            Self::Reply { id, now, body } => {
                into.put_u8(REPLY);
                into.put_u64(*id);
                put_time(into, *now);
                body
            }
            Self::Ping => return into.put_u8(PING),
            Self::Pong => return into.put_u8(PONG),
            Self::Invite { port, now } => {
                into.put_u8(INVITE);
                into.put_u16(*port);
                return put_time(into, *now);
            }
            Self::Late { id, now } => {
                into.put_u8(LATE);
                into.put_u64(*id);
                return put_time(into, *now);
            }
        };
        into.put_u32(body.len() as u32);
        into.put_slice(body);
    }
}

/// Why a message of this length cannot be sent or received, if it cannot.
pub(crate) fn check_length(length: usize) -> io::Result<()> {
    if length > MAX_MESSAGE_BYTES {
        return Err(malformed(format!(
            "a message between nodes holds at most {MAX_MESSAGE_BYTES} bytes, not {length}"
        )));
    }
    Ok(())
}

fn put_time(into: &mut Vec<u8>, time: Duration) {
    into.put_u64(time.as_micros().try_into().unwrap_or(u64::MAX));
}

async fn read_time(from: &mut (impl AsyncRead + Unpin)) -> io::Result<Duration> {
    from.read_u64().await.map(Duration::from_micros)
}

async fn read_body(from: &mut (impl AsyncRead + Unpin)) -> io::Result<Bytes> {
    let length = from.read_u32().await? as usize;
    check_length(length)?;
    let mut body = Vec::with_capacity(length.min(CHUNK_BYTES));
    if from.take(length as u64).read_to_end(&mut body).await? < length {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(body.into())
}

/// Sends `first`, and as many of the frames that are `waiting` as fit one write. No buffer is kept,
/// since most connections are idle most of the time.
pub(crate) async fn write_frames(
    to: &mut (impl AsyncWrite + Unpin),
    first: Frame,
    mut waiting: impl FnMut() -> Option<Frame>,
) -> io::Result<()> {
    let mut bytes = Vec::new();
    first.encode(&mut bytes);
    while bytes.len() < CHUNK_BYTES
        && let Some(frame) = waiting()
    {
        frame.encode(&mut bytes);
    }
    to.write_all(&bytes).await?;
    to.flush().await
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    fn frames() -> impl Strategy<Value = Vec<Frame>> {
        let time = || any::<u64>().prop_map(Duration::from_micros);
        let frame = (0..6, any::<u64>(), [time(), time()], vec(any::<u8>(), 0..40));
        let frame = frame.prop_map(|(kind, id, [now, deadline], body)| match kind {
            0 => Frame::Request { id, begin_by: now, deadline, body: body.into() },
            1 => Frame::Reply { id, now, body: body.into() },
            2 => Frame::Ping,
            3 => Frame::Late { id, now },
            4 => Frame::Invite { port: id as u16, now },
            _ => Frame::Pong,
        });
        vec(frame, 1..8)
    }

    fn encode(frames: &[Frame]) -> Vec<u8> {
        let mut bytes = Vec::new();
        frames.iter().for_each(|frame| frame.encode(&mut bytes));
        bytes
    }

    fn decode(mut bytes: &[u8]) -> Vec<Frame> {
        std::iter::from_fn(|| Frame::read(&mut bytes).now_or_never().unwrap().ok()).collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn a_cut_connection_yields_only_whole_frames(frames in frames(), cut: Index) {
            let bytes = encode(&frames);
            prop_assert_eq!(&decode(&bytes), &frames);
            let found = decode(&bytes[..cut.index(bytes.len())]);
            prop_assert!(found.len() < frames.len() && frames.starts_with(&found));
        }

        #[test]
        fn damaged_bytes_are_refused_or_read_exactly(
            frames in frames(),
            damage in vec(any::<(Index, u8)>(), 1..6),
        ) {
            let mut bytes = encode(&frames);
            for (place, byte) in damage {
                *place.get_mut(&mut bytes) = byte;
            }
            prop_assert!(bytes.starts_with(&encode(&decode(&bytes))));
        }
    }
}
