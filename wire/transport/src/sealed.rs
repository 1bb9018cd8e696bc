//! The records of a TLS 1.3 connection whose handshake is over, for a stream of pages.
//!
//! rustls copies each byte once to send it and three times to receive it. Here the cipher reads the
//! caller's bytes and writes to the caller's buffer. The wire is the same, so the peer may use rustls.
//! Keys are not renewed: the stream fails when they are used up, and the copy opens another.

use std::io::{self, ErrorKind, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::{Connection, ConnectionTrafficSecrets};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::hello::malformed;

const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const CONTENT_BYTES: usize = 16 << 10;
/// Of a record's body, with its kind, its padding and its tag.
const LONGEST_BODY: usize = CONTENT_BYTES + 256;
const ALERT: u8 = 21;
const DATA: u8 = 23;
const CLOSE_NOTIFY: [u8; 2] = [1, 0];
/// RFC 8446 allows a key of AES-GCM a little more.
const MOST_RECORDS: u64 = 1 << 24;
/// A whole slice of pages and its frame leave in one system call.
const WRITE_BYTES: usize = 260 << 10;
const READ_BYTES: usize = 128 << 10;

pub(crate) struct Sealed<S> {
    pub socket: S,
    sealing: Keys,
    sealed: Vec<u8>,
    unsent: Range<usize>,
    has_said_close: bool,
    opening: Keys,
    received: Box<[u8]>,
    unopened: Range<usize>,
    /// Of a record that was too long for its reader, and has been opened in `received`.
    unread: Range<usize>,
    /// How the peer's records have ended. What came before that is still read.
    end: Option<Result<(), &'static str>>,
}

/// Of one direction.
struct Keys {
    key: LessSafeKey,
    iv: [u8; 12],
    records: u64,
}

impl Keys {
    fn new((records, secrets): (u64, ConnectionTrafficSecrets)) -> Option<Self> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else { return None };
        let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key.as_ref()).ok()?);
        Some(Self { key, iv: iv.as_ref().try_into().ok()?, records })
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        nonce[4..].iter_mut().zip(self.records.to_be_bytes()).for_each(|(byte, it)| *byte ^= it);
        self.records += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}

impl<S> Sealed<S> {
    /// The `session` must hold no bytes, so the peer must be waiting for this side to speak, or this
    /// side must have just answered.
    pub fn new(socket: S, session: Connection) -> io::Result<Self> {
        let secrets = session.dangerous_extract_secrets().map_err(io::Error::other)?;
        let keys = Keys::new(secrets.tx).zip(Keys::new(secrets.rx));
        let (sealing, opening) = keys.ok_or_else(|| malformed("its cipher is not AES-128-GCM"))?;
        let (sealed, unsent, has_said_close, unopened, unread, end) = Default::default();
        let received = vec![0; READ_BYTES].into();
        Ok(Self {
            socket,
            sealing,
            sealed,
            unsent,
            has_said_close,
            opening,
            received,
            unopened,
            unread,
            end,
        })
    }

    /// What has come of a record that is not whole, once a read has had to wait.
    pub fn unfinished_bytes(&self) -> usize {
        self.unopened.len()
    }

    fn seal(&mut self, kind: u8, content: &[u8]) -> io::Result<()> {
        if self.sealing.records >= MOST_RECORDS {
            return Err(io::Error::other("the stream has used up its keys"));
        }
        let body_bytes = content.len() + 1 + TAG_BYTES;
        let (start, end) = (self.unsent.end, self.unsent.end + HEADER_BYTES + body_bytes);
        self.sealed.resize(self.sealed.len().max(end), 0);
        let (header, body) = self.sealed[start..end].split_at_mut(HEADER_BYTES);
        let [high, low] = (body_bytes as u16).to_be_bytes();
        header.copy_from_slice(&[DATA, 3, 3, high, low]);
        let ((text, tail), nonce) = (body.split_at_mut(content.len()), self.sealing.next_nonce());
        (self.sealing.key.seal_out_of_place_scatter(
            nonce,
            Aad::from(header),
            content,
            text,
            &[kind],
            tail,
        ))
        .map_err(io::Error::other)?;
        self.unsent.end = end;
        Ok(())
    }

    /// Opens the next record, if it is whole. Returns whether it was.
    fn open(&mut self, into: &mut ReadBuf<'_>) -> Result<bool, &'static str> {
        let waiting = &mut self.received[self.unopened.clone()];
        let Some((&mut header, rest)) = waiting.split_first_chunk_mut::<HEADER_BYTES>() else {
            return Ok(false);
        };
        let body_bytes = usize::from(u16::from_be_bytes([header[3], header[4]]));
        if !(TAG_BYTES + 1..=LONGEST_BODY).contains(&body_bytes) {
            return Err("a record has an impossible length");
        }
        let Some(body) = rest.get_mut(..body_bytes) else { return Ok(false) };
        let (text, tag) = body.split_at_mut(body_bytes - TAG_BYTES);
        let (nonce, aad, key) = (self.opening.next_nonce(), Aad::from(header), &self.opening.key);
        let fits = text.len() <= into.remaining();
        let plain = if fits {
            let plain = into.initialize_unfilled_to(text.len());
            key.open_separate_gather(nonce, aad, text, tag, plain).map(|()| plain)
        } else {
            key.open_in_place_separate_tag(nonce, aad, tag, text)
        };
        let plain = plain.or(Err("a record is not authentic"))?;
        let length = plain.iter().rposition(|byte| *byte != 0).ok_or("a record has no kind")?;
        let start = self.unopened.start + HEADER_BYTES;
        self.unopened.start = start + body_bytes;
        match plain[length] {
            DATA if fits => into.advance(length),
            DATA => self.unread = start..start + length,
            ALERT if plain[..length] == CLOSE_NOTIFY => self.end = Some(Ok(())),
            _ => return Err("the peer has ended the stream, or used up its keys"),
        }
        Ok(true)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Sealed<S> {
    /// Each pass opens a record or receives a byte.
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (this, room) = (self.get_mut(), into.remaining());
        loop {
            let count = this.unread.len().min(into.remaining());
            into.put_slice(&this.received[this.unread.start..][..count]);
            this.unread.start += count;
            if into.remaining() > 0 && this.end.is_none() {
                match this.open(into) {
                    Ok(true) => continue,
                    Ok(false) => {}
                    Err(cause) => this.end = Some(Err(cause)),
                }
            }
            if into.remaining() < room || room == 0 {
                return Poll::Ready(Ok(()));
            } else if let Some(end) = this.end {
                return Poll::Ready(end.map_err(malformed));
            }
            this.received.copy_within(this.unopened.clone(), 0);
            this.unopened = 0..this.unopened.len();
            let mut free = ReadBuf::new(&mut this.received[this.unopened.end..]);
            ready!(Pin::new(&mut this.socket).poll_read(context, &mut free))?;
            match free.filled().len() {
                0 => return Poll::Ready(Err(ErrorKind::UnexpectedEof.into())),
                count => this.unopened.end += count,
            }
        }
    }
}

impl<S: AsyncWrite + Unpin> Sealed<S> {
    fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            let unsent = &self.sealed[self.unsent.clone()];
            match ready!(Pin::new(&mut self.socket).poll_write(context, unsent))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                count => self.unsent.start += count,
            }
        }
        self.unsent = 0..0;
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Sealed<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    /// Every record but the last is full, since the link's count of bytes relies on that.
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        ready!(this.poll_send(context))?;
        let all: usize = slices.iter().map(|slice| slice.len()).sum();
        let taken =
            if all > WRITE_BYTES { WRITE_BYTES / CONTENT_BYTES * CONTENT_BYTES } else { all };
        let (mut left, mut gathered) = (taken, Vec::new());
        for slice in slices {
            let mut rest = &slice[..slice.len().min(left)];
            while let part @ [_, ..] = &rest[..rest.len().min(CONTENT_BYTES - gathered.len())] {
                (rest, left) = (&rest[part.len()..], left - part.len());
                if gathered.len() + part.len() < CONTENT_BYTES && left > 0 {
                    gathered.extend_from_slice(part);
                } else if gathered.is_empty() {
                    this.seal(DATA, part)?;
                } else {
                    gathered.extend_from_slice(part);
                    this.seal(DATA, &std::mem::take(&mut gathered))?;
                }
            }
        }
        // What the socket does not take now waits for the next call.
        let _ = this.poll_send(context)?;
        Poll::Ready(Ok(taken))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(context))?;
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !std::mem::replace(&mut self.has_said_close, true) {
            self.seal(ALERT, &CLOSE_NOTIFY)?;
        }
        ready!(self.poll_send(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {

    use proptest::prelude::*;
    use stillpoint_protocol::Identity;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
    use tokio_rustls::{TlsAcceptor, TlsConnector, server::TlsStream};

    use super::*;
    use crate::pki::{Authority, NODE_NAME};

    /// The other end is rustls.
    async fn pair(buffer_bytes: usize) -> (Sealed<DuplexStream>, TlsStream<DuplexStream>) {
        let node = Authority::generate().unwrap().issue(&Identity::Controller, &[]).unwrap();
        let (ours, theirs) = duplex(buffer_bytes);
        let dial = TlsConnector::from(node.node_client_config());
        let accept = TlsAcceptor::from(node.node_server_config()).accept(theirs);
        let both = tokio::try_join!(dial.connect(NODE_NAME.try_into().unwrap(), ours), accept);
        let (ours, theirs) = both.unwrap();
        let (socket, session) = ours.into_inner();
        (Sealed::new(socket, session.into()).unwrap(), theirs)
    }

    async fn echoed(parts: &[Vec<u8>], buffer_bytes: usize, read_bytes: usize) -> Vec<u8> {
        let (ours, theirs) = pair(buffer_bytes).await;
        let ((mut reader, mut writer), mut far) =
            (tokio::io::split(ours), tokio::io::split(theirs));
        let write = async {
            let mut slices = Vec::from_iter(parts.iter().map(|part| IoSlice::new(part)));
            let mut rest = &mut slices[..];
            while let taken @ 1.. = writer.write_vectored(rest).await? {
                IoSlice::advance_slices(&mut rest, taken);
            }
            writer.shutdown().await
        };
        let echo = async {
            tokio::io::copy(&mut far.0, &mut far.1).await?;
            far.1.shutdown().await
        };
        let read = async {
            let (mut all, mut buffer) = (Vec::new(), vec![0; read_bytes]);
            while let count @ 1.. = reader.read(&mut buffer).await? {
                all.extend(&buffer[..count]);
            }
            io::Result::Ok(all)
        };
        tokio::try_join!(write, echo, read).unwrap().2
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]
        #[test]
        fn rustls_echoes_the_bytes_however_they_are_cut(
            lengths in prop::collection::vec(prop_oneof![0..9usize, 16_380..16_390usize, 0..300_000usize], 0..5),
            buffer_bytes in prop_oneof![4096..5000usize, 4096..400_000usize],
            read_bytes in prop_oneof![50..99usize, 16_383..16_387usize, 1..400_000usize],
        ) {
            let part = |length: &usize| (0..*length).map(|at| (at % 251 * (at % 3)) as u8).collect();
            let parts: Vec<Vec<u8>> = lengths.iter().map(part).collect();
            let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
            prop_assert!(runtime.block_on(echoed(&parts, buffer_bytes, read_bytes)) == parts.concat());
        }
    }

    #[tokio::test]
    async fn nothing_is_read_of_a_changed_record_or_after_it() {
        for (place, room) in [0, 3, 7, 25].into_iter().flat_map(|it| [(it, 1), (it, 99)]) {
            let (mut ours, mut theirs) = pair(1 << 16).await;
            let mut wire = Vec::new();
            for text in [b"good", b"evil", b"late"] {
                let session = theirs.get_mut().1;
                io::Write::write_all(&mut session.writer(), text).unwrap();
                session.write_tls(&mut wire).unwrap();
            }
            let second = wire.len() / 3;
            wire[second + place] ^= 0x80;
            theirs.get_mut().0.write_all(&wire).await.unwrap();
            let (mut all, mut buffer) = (Vec::<u8>::new(), vec![0; room]);
            while let Ok(count) = ours.read(&mut buffer).await {
                assert!(count > 0);
                all.extend(&buffer[..count]);
            }
            assert!(all == b"good" && ours.read(&mut buffer).await.is_err());
        }
    }

    #[tokio::test]
    async fn a_key_is_not_used_past_its_limit() {
        let (mut ours, _theirs) = pair(1 << 16).await;
        ours.sealing.records = MOST_RECORDS - 1;
        ours.write_all(b"last").await.unwrap();
        assert!(ours.write_all(b"more").await.is_err());
    }
}
