//! The frame parser, on any bytes in any pieces.

use std::io::{ErrorKind, Write};
use std::os::unix::net::UnixStream;

use proptest::collection::vec;
use proptest::prelude::*;
use stillpoint_machine::encoding::decode;
use stillpoint_supervisor::frame::{Frame, Inbox};
use stillpoint_supervisor::protocol::{Hello, LaneCall, LaneReply, Numbered, Outcome, decode_call};

/// The messages in `bytes`, sent `piece` at a time, and the error that ends them.
fn parse(bytes: &[u8], piece: usize) -> (Vec<Vec<u8>>, ErrorKind) {
    let (mut near, far) = UnixStream::pair().unwrap();
    far.set_nonblocking(true).unwrap();
    let (mut inbox, mut messages) = (Inbox::default(), Vec::new());
    for piece in bytes.chunks(piece) {
        near.write_all(piece).unwrap();
        loop {
            match inbox.next(&far) {
                Ok(message) => messages.push(message.to_vec()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return (messages, error.kind()),
            }
        }
    }
    drop(near);
    (messages, inbox.next(&far).err().unwrap().kind())
}

fn framed(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

proptest! {
    #[test]
    fn messages_survive_any_cutting(sent in vec(vec(any::<u8>(), 0..9000), 0..6), piece in 1..20_000usize) {
        let bytes: Vec<u8> = sent.iter().flat_map(|m| framed(m)).collect();
        prop_assert_eq!(parse(&bytes, piece), (sent, ErrorKind::UnexpectedEof));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn any_body_is_one_message_or_an_error(body in vec(prop_oneof![0..16u8, 0x80..0xb0u8, any::<u8>()], 0..60)) {
        fn check<T, E>(body: &[u8], read: impl Fn(&[u8]) -> Result<T, E>) -> bool {
            read(body).is_err() || read(&[body, &[0]].concat()).is_err()
        }
        prop_assert!(check(&body, Hello::parse) && check(&body, decode_call));
        prop_assert!(check(&body, decode::<Numbered<Outcome>>));
        prop_assert!(check(&body, decode::<LaneCall>) && check(&body, decode::<LaneReply>));
    }
}

#[test]
fn an_absurd_length_is_refused_before_its_body() {
    assert_eq!(parse(&[0xff; 4], 4), (vec![], ErrorKind::InvalidData));
}

#[test]
fn descriptors_arrive_with_their_own_frame() {
    let (near, far) = UnixStream::pair().unwrap();
    for count in [0usize, 2, 0, 1, 2] {
        let descriptors = (0..count).map(|_| near.try_clone().unwrap().into()).collect();
        Frame::new(&count).unwrap().with_descriptors(descriptors).send(&near).unwrap();
    }
    let mut inbox = Inbox::default();
    for _ in 0..5 {
        let count: usize = decode(inbox.next(&far).unwrap()).unwrap();
        assert!((0..count).all(|_| inbox.take_descriptor().is_some()));
    }
    assert!(inbox.take_descriptor().is_none());
}
