//! An authority takes in any receipts and parcel, or refuses them, and then serves any requests.
#![no_main]

use std::time::Duration;

use stillpoint_runstate::{Admission, AttemptId, Authority, Order, Request, Ticket};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok((ahead, parcel, requests)) = postcard::from_bytes::<(Vec<_>, _, Vec<Request>)>(bytes)
    else {
        return;
    };
    let attempt = AttemptId(0);
    let ticket = Ticket { attempt, from: String::new(), to: String::new(), generation: 0 };
    let mut authority = Authority::incoming(ticket).with_receipt_window(4);
    ahead.into_iter().for_each(|batch| drop(authority.absorb_receipts(batch)));
    let arrived = authority.arrive(parcel);
    assert_eq!(authority.state().admission(), Admission::Closed);
    assert_eq!(authority.order(&Order::Activate(attempt)).is_ok(), arrived.is_ok());
    for request in requests {
        drop(authority.submit(&request));
        authority.advance(Duration::from_secs(1));
    }
});
