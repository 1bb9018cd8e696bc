//! Whatever parses as a size, rate or duration is written so that it parses to the same.
#![no_main]

use std::fmt::{Debug, Display};
use std::str::FromStr;

use stillpoint_api::{Limit, Rate, Size, Span};

fn round_trip<T: FromStr + Display + Debug + PartialEq>(text: &str) {
    if let Ok(value) = text.parse::<T>() {
        assert_eq!(value.to_string().parse().ok(), Some(value));
    }
}

libfuzzer_sys::fuzz_target!(|text: &str| {
    round_trip::<Size>(text);
    round_trip::<Limit<Rate>>(text);
    round_trip::<Limit<Span>>(text);
});
