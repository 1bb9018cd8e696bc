//! A client for QEMU's NBD exports, which believes no length or place in a reply.
//!
//! It uses extended headers, with which one request lists a disk of any size. QEMU's `stop` waits for
//! every reply to be read, so no method returns with a read or a list unanswered.

use std::io::{self, BufReader, Error, ErrorKind, Read, Write};
use std::ops::Range;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;

use super::frames::{called_off, number};
use crate::files::blocks::Blocks;

const OPTION_MAGIC: &[u8] = b"IHAVEOPT";
const OPTION_GO: u32 = 7;
const OPTION_SET_CONTEXT: u32 = 10;
const OPTION_EXTENDED_HEADERS: u32 = 11;
const ANSWER_DONE: u64 = 1;
const ANSWER_INFO: u64 = 3;
const ANSWER_CONTEXT: u64 = 4;
const MOST_ANSWERS: usize = 16;
const LONGEST_TEXT: u64 = 8192;

const REQUEST_MAGIC: u32 = 0x21e4_1c71;
const REPLY_MAGIC: u64 = 0x6e8a_278c;
const HAS_PAYLOAD: u16 = 1 << 5;
const CHUNK_NONE: u64 = 0;
const CHUNK_DATA: u64 = 1;
const CHUNK_HOLE: u64 = 2;
const CHUNK_STATUS: u64 = 6;
const CHUNK_ERROR: u64 = 1 << 15;

const LOOK_UP_EVERY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub enum Command {
    Read = 0,
    Write = 1,
    Flush = 3,
    Trim = 4,
    /// It leaves a hole where it can.
    Zero = 6,
    Status = 7,
}

/// Says when to wait for QEMU no longer.
pub type IsOver = Arc<dyn Fn() -> bool + Send + Sync>;

struct Socket(UnixStream, IsOver);

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.0.read(buffer) {
                Err(cause) if cause.kind() != ErrorKind::WouldBlock => return Err(cause),
                Err(_) if self.1() => return Err(called_off()),
                Err(_) => {}
                read => return read,
            }
        }
    }
}

pub struct Nbd {
    socket: BufReader<Socket>,
    bytes: u64,
    /// No request is made while somebody has it for writing.
    pub turn: Arc<RwLock<()>>,
}

struct Chunk {
    is_last: bool,
    kind: u64,
    cookie: u64,
    length: u64,
}

fn malformed() -> Error {
    Error::other("QEMU's export answers what it was not asked")
}

fn require(is_sound: bool) -> io::Result<()> {
    is_sound.then_some(()).ok_or_else(malformed)
}

fn counted(text: &str) -> Vec<u8> {
    [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat()
}

impl Nbd {
    /// The export must have so many `bytes`. `context` is what [`list`](Self::list) asks about.
    pub fn open(
        socket: UnixStream,
        (export, bytes): (&str, u64),
        context: Option<&str>,
        is_over: IsOver,
    ) -> io::Result<Self> {
        const FIXED_NEWSTYLE_WITHOUT_ZEROES: u32 = 3;
        socket.set_read_timeout(Some(LOOK_UP_EVERY))?;
        let socket = BufReader::new(Socket(socket, is_over));
        let mut nbd = Self { socket, bytes, turn: Arc::default() };
        require(nbd.text(18)?.starts_with(b"NBDMAGICIHAVEOPT"))?;
        nbd.send(&FIXED_NEWSTYLE_WITHOUT_ZEROES.to_be_bytes())?;
        nbd.option(OPTION_EXTENDED_HEADERS, &[], ANSWER_DONE)?;
        if let Some(context) = context {
            let query = [counted(export), 1u32.to_be_bytes().into(), counted(context)].concat();
            require(nbd.option(OPTION_SET_CONTEXT, &query, ANSWER_CONTEXT)?.len() == 1)?;
        }
        let facts = nbd.option(OPTION_GO, &[counted(export), vec![0; 2]].concat(), ANSWER_INFO)?;
        let size = [&[0; 2][..], &bytes.to_be_bytes()].concat();
        if !facts.iter().any(|fact| fact.starts_with(&size)) {
            return Err(Error::other(format!("QEMU finds another size than {bytes} bytes")));
        }
        Ok(nbd)
    }

    /// Returns the answers of the kind that is `wanted`.
    fn option(&mut self, option: u32, body: &[u8], wanted: u64) -> io::Result<Vec<Vec<u8>>> {
        let length = (body.len() as u32).to_be_bytes();
        self.send(&[OPTION_MAGIC, &option.to_be_bytes(), &length, body].concat())?;
        let mut answers = Vec::new();
        for _ in 0..MOST_ANSWERS {
            self.text(12)?;
            let (kind, length) = (self.number::<4>()?, self.number::<4>()?);
            let body = self.text(length)?;
            if kind == ANSWER_DONE {
                return Ok(answers);
            } else if kind >> 31 != 0 {
                let cause = String::from_utf8_lossy(&body);
                return Err(Error::other(format!("QEMU refuses its export: {cause:.200}")));
            }
            answers.extend((kind == wanted).then_some(body));
        }
        Err(malformed())
    }

    /// The places whose flags in this connection's context are `wanted`. Each pass gets further.
    pub fn list(&mut self, wanted: impl Fn(u64) -> bool) -> io::Result<Blocks> {
        let mut blocks = Blocks::default();
        self.list_within(0..self.bytes, wanted, |run| blocks.insert(run)).map(|()| blocks)
    }

    /// The same for a part of the disk.
    pub fn list_within(
        &mut self,
        part: Range<u64>,
        wanted: impl Fn(u64) -> bool,
        mut take: impl FnMut(Range<u64>),
    ) -> io::Result<()> {
        let mut at = part.start;
        while at < part.end {
            self.ask(Command::Status, 0, at..part.end, &[])?;
            let chunk = self.chunk()?;
            require(chunk.kind == CHUNK_STATUS && chunk.is_last)?;
            let (_context, count) = (self.number::<4>()?, self.number::<4>()?);
            require(count > 0 && chunk.length == 8 + 16 * count)?;
            for _ in 0..count {
                let (length, flags) = (self.number::<8>()?, self.number::<8>()?);
                require((1..=self.bytes - at).contains(&length))?;
                if wanted(flags) {
                    take(at..at + length);
                }
                at += length;
            }
        }
        Ok(())
    }

    /// Fills `buffer` with the runs, one after the other. Their requests must fit the socket.
    pub fn read(&mut self, runs: &[Range<u64>], mut buffer: &mut [u8]) -> io::Result<()> {
        let (mut requests, mut unread) = (Vec::new(), Vec::new());
        for (cookie, run) in (0..).zip(runs) {
            requests.extend(request(Command::Read, cookie, run, 0));
            let room = buffer.split_off_mut(..(run.end - run.start) as usize);
            unread.push(Some((run.start, room.expect("the buffer holds the runs"))));
        }
        drop(self.turn.read());
        self.send(&requests)?;
        let mut unanswered = runs.len();
        while unanswered > 0 {
            let chunk = self.chunk()?;
            let entry = unread.get_mut(chunk.cookie as usize).ok_or_else(malformed)?;
            let (at, room) = entry.as_mut().ok_or_else(malformed)?;
            if chunk.kind != CHUNK_NONE {
                require(self.number::<8>()? == *at)?;
                let length = match chunk.kind {
                    CHUNK_DATA => chunk.length.saturating_sub(8),
                    CHUNK_HOLE => self.number::<4>()?,
                    _ => 0,
                };
                require(length > 0)?;
                let piece = room.split_off_mut(..length as usize).ok_or_else(malformed)?;
                match chunk.kind {
                    CHUNK_DATA => self.socket.read_exact(piece)?,
                    _ => piece.fill(0),
                }
                *at += length;
            }
            if chunk.is_last || chunk.kind == CHUNK_NONE {
                require(room.is_empty())?;
                (*entry, unanswered) = (None, unanswered - 1);
            }
        }
        Ok(())
    }

    /// QEMU may carry out requests in any order.
    pub fn ask(
        &mut self,
        command: Command,
        cookie: u64,
        run: Range<u64>,
        payload: &[u8],
    ) -> io::Result<()> {
        let flags = if payload.is_empty() { 0 } else { HAS_PAYLOAD };
        drop(self.turn.read());
        self.send(&request(command, cookie, &run, flags))?;
        self.send(payload)
    }

    /// Returns the cookie of a write or a flush that has succeeded.
    pub fn answer(&mut self) -> io::Result<u64> {
        let chunk = self.chunk()?;
        require(chunk.kind == CHUNK_NONE && chunk.is_last).map(|()| chunk.cookie)
    }

    pub fn close(&self) {
        _ = self.socket.get_ref().0.shutdown(std::net::Shutdown::Both);
    }

    pub fn has_answer(&self) -> io::Result<bool> {
        let waiting = || rustix::io::ioctl_fionread(&self.socket.get_ref().0);
        Ok(!self.socket.buffer().is_empty() || waiting()? > 0)
    }

    fn chunk(&mut self) -> io::Result<Chunk> {
        require(self.number::<4>()? == REPLY_MAGIC)?;
        let (is_last, kind) = (self.number::<2>()? & 1 != 0, self.number::<2>()?);
        let (cookie, _place) = (self.number::<8>()?, self.number::<8>()?);
        let length = self.number::<8>()?;
        if kind & CHUNK_ERROR != 0 {
            // NBD's numbers are Linux's.
            return Err(Error::from_raw_os_error(self.number::<4>()? as i32));
        }
        Ok(Chunk { is_last, kind, cookie, length })
    }

    fn number<const BYTES: usize>(&mut self) -> io::Result<u64> {
        number::<BYTES>(&mut self.socket)
    }

    fn text(&mut self, length: u64) -> io::Result<Vec<u8>> {
        require(length <= LONGEST_TEXT)?;
        let mut bytes = vec![0; length as usize];
        self.socket.read_exact(&mut bytes).map(|()| bytes)
    }

    fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.socket.get_mut().0.write_all(bytes)
    }
}

fn request(command: Command, cookie: u64, run: &Range<u64>, flags: u16) -> Vec<u8> {
    let head = u64::from(REQUEST_MAGIC) << 32 | u64::from(flags) << 16 | command as u64;
    [head, cookie, run.start, run.end - run.start].map(u64::to_be_bytes).concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A disk of 1 MiB, whose QEMU answers with one last chunk of these words.
    fn answering(kind: u64, cookie: u64, words: &[u64]) -> (Nbd, UnixStream) {
        let (ours, mut theirs) = UnixStream::pair().unwrap();
        let head = [REPLY_MAGIC << 32 | 1 << 16 | kind, cookie, 0, 8 * words.len() as u64];
        head.iter().chain(words).for_each(|word| theirs.write_all(&word.to_be_bytes()).unwrap());
        theirs.shutdown(std::net::Shutdown::Write).unwrap();
        let socket = BufReader::new(Socket(ours, Arc::new(|| false)));
        (Nbd { socket, bytes: 1 << 20, turn: Arc::default() }, theirs)
    }

    #[test]
    fn a_read_takes_only_an_answer_that_covers_just_what_was_asked() {
        let read = |cookie, words: &[u64]| {
            let (mut buffer, run) = ([0; 16], 64..80);
            let read = answering(CHUNK_DATA, cookie, words).0.read(&[run], &mut buffer);
            read.ok().map(|()| u128::from_be_bytes(buffer))
        };
        assert_eq!(read(0, &[64, 1, 2]), Some(1 << 64 | 2));
        assert_eq!(read(1, &[64, 1, 2]), None);
        for wrong in [&[72, 1, 2][..], &[64, 1], &[64, 1, 2, 3], &[64]] {
            assert_eq!(read(0, wrong), None, "{wrong:?}");
        }
    }

    #[test]
    fn a_list_must_get_further_and_stay_within_the_disk() {
        let list = |words: &[u64]| {
            answering(CHUNK_STATUS, 0, words).0.list(|flags| flags == 1).ok().map(|it| it.bytes())
        };
        assert_eq!(list(&[2, 8192, 1, (1 << 20) - 8192, 0]), Some(8192));
        for wrong in [&[1, 0, 1][..], &[1, u64::MAX, 1], &[0], &[9, 1 << 20, 1]] {
            assert_eq!(list(wrong), None, "{wrong:?}");
        }
    }
}
