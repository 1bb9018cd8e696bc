//! A checksum at the end of a JSON value, since etcd keeps none.
//!
//! Its digits are white space, so a release that knows nothing of them still reads the value. They are
//! part of the value for everybody, because releases compare some values byte for byte.

use twox_hash::XxHash3_64;

/// Compact JSON has none of these.
const DIGITS: &[u8; 3] = b"\t\n\r";
/// Nearly 32 bits.
const LENGTH: usize = 20;

fn checksum(key: &str, json: &[u8]) -> [u8; LENGTH] {
    let mut rest = XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(key.as_bytes()), json);
    [(); LENGTH].map(|()| {
        let digit = DIGITS[(rest % 3) as usize];
        rest /= 3;
        digit
    })
}

/// It covers the key too.
pub fn with_checksum(key: &str, mut json: Vec<u8>) -> Vec<u8> {
    json.extend(checksum(key, &json));
    json
}

/// True also for a value without a checksum, as release 0.4.0 writes them. Damage that leaves none
/// of the digits leaves no JSON either.
pub fn is_intact(key: &str, value: &[u8]) -> bool {
    split(value).is_none_or(|(json, end)| *end == checksum(key, json))
}

pub fn has_checksum(value: &[u8]) -> bool {
    split(value).is_some()
}

fn split(value: &[u8]) -> Option<(&[u8], &[u8; LENGTH])> {
    // An editor may have added a line's end.
    let has_digits = |end: &[u8]| end.iter().filter(|byte| DIGITS.contains(byte)).count() > 2;
    value.split_last_chunk().filter(|(_, end)| has_digits(*end))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_changed_byte_shows_and_a_value_without_a_checksum_passes() {
        let json = br#"{"name":"web","cordoned":true}"#;
        let value = with_checksum("key", json.into());
        assert!(is_intact("key", &value) && is_intact("key", json) && is_intact("key", b""));
        assert!(!is_intact("kex", &value));
        for place in 0..value.len() {
            for change in 1..=u8::MAX {
                let mut damaged = value.clone();
                damaged[place] ^= change;
                assert!(!is_intact("key", &damaged), "{place} {change}");
            }
        }
    }
}
