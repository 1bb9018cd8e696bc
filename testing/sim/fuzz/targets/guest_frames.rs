//! Bytes on a guest's socket, in pieces of any size, yield messages and then an error.
#![no_main]

use std::io::{ErrorKind, Write};
use std::os::unix::net::UnixStream;

use stillpoint_machine::encoding;
use stillpoint_supervisor::frame::Inbox;
use stillpoint_supervisor::protocol::{Numbered, Outcome, decode_call};

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<&[u8]>)| {
    let (as_calls, pieces) = input;
    let (mut writer, reader) = UnixStream::pair().unwrap();
    reader.set_nonblocking(true).unwrap();
    let mut inbox = Inbox::default();
    for piece in pieces {
        writer.write_all(piece).unwrap();
        let error = loop {
            let taken = inbox.next(&reader).map(|body| match as_calls {
                true => drop(decode_call(body)),
                false => drop(encoding::decode::<Numbered<Outcome>>(body)),
            });
            if let Err(error) = taken {
                break error;
            }
        };
        if error.kind() != ErrorKind::WouldBlock {
            return assert_eq!(error.kind(), ErrorKind::InvalidData);
        }
    }
});
