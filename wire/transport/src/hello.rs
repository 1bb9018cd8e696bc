//! The first seven bytes each way inside TLS: `STLP`, a big-endian version, and a purpose.
//!
//! Their layout never changes, so that any two releases can tell each other why they cannot talk.

use std::io;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// Covers everything that nodes send each other: frames, calls and page streams. An added field or
/// call leaves it as it is, since a node skips the one and refuses the other by name.
pub const PROTOCOL_VERSION: u16 = 3;

const MAGIC: [u8; 4] = *b"STLP";

/// Set in the purpose that a controller echoes. Release 0.4.0 neither sets nor reads it.
const CALLS_BACK: u8 = 0x80;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    Calls = 1,
    Stream = 2,
}

/// The dialling side. The answer also shows that the peer has accepted our certificate, which a
/// finished TLS 1.3 handshake does not. Returns whether the peer offers to call back.
pub(crate) async fn offer(
    connection: &mut (impl AsyncRead + AsyncWrite + Unpin),
    purpose: Purpose,
) -> io::Result<bool> {
    write(connection, purpose as u8).await?;
    let (version, echo) = read(connection).await?;
    check_version(version).map(|()| echo & CALLS_BACK != 0)
}

/// The listening side. It answers any version, so that the other side can name the mismatch too.
pub(crate) async fn answer(
    connection: &mut (impl AsyncRead + AsyncWrite + Unpin),
    calls_back: bool,
) -> io::Result<Purpose> {
    let (version, purpose) = read(connection).await?;
    write(connection, purpose | if calls_back { CALLS_BACK } else { 0 }).await?;
    check_version(version)?;
    [Purpose::Calls, Purpose::Stream]
        .into_iter()
        .find(|known| *known as u8 == purpose)
        .ok_or_else(|| malformed(format!("its hello has the unknown purpose {purpose}")))
}

async fn write(connection: &mut (impl AsyncWrite + Unpin), purpose: u8) -> io::Result<()> {
    let hello = [&MAGIC[..], &PROTOCOL_VERSION.to_be_bytes(), &[purpose]].concat();
    connection.write_all(&hello).await?;
    connection.flush().await
}

async fn read(connection: &mut (impl AsyncRead + Unpin)) -> io::Result<(u16, u8)> {
    let mut hello = [0; 7];
    connection.read_exact(&mut hello).await?;
    let [magic @ .., high, low, purpose] = hello;
    if magic != MAGIC {
        return Err(malformed("it does not speak the protocol of Stillpoint's nodes"));
    }
    Ok((u16::from_be_bytes([high, low]), purpose))
}

fn check_version(theirs: u16) -> io::Result<()> {
    if theirs != PROTOCOL_VERSION {
        return Err(malformed(format!(
            "it speaks protocol version {theirs} and this node speaks {PROTOCOL_VERSION}; upgrade \
             the older one"
        )));
    }
    Ok(())
}

pub(crate) fn malformed(what: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what.into())
}
