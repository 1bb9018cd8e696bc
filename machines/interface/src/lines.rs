//! Files of JSON objects, one on each line, which end in their checksums.
//!
//! A checksum is the last field of its object, so that earlier releases can read these files too. That
//! of a further line depends on the first line's, so a line that went to another file shows as damage.

use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use twox_hash::XxHash3_64;

const KEY: &[u8] = br#","sum":""#;
const DIGITS: usize = 16;
const END: &[u8] = b"\"}";

/// Stands for the first line of a file.
#[derive(Clone, Copy, Default)]
pub struct Head(u64);

/// `object` has at least one field.
pub fn first(object: &[u8]) -> (Vec<u8>, Head) {
    let (line, sum) = summed(object, Head::default());
    (line, Head(sum))
}

/// A line to append to the file that begins with `head`.
pub fn further(object: &[u8], head: Head) -> Vec<u8> {
    summed(object, head).0
}

fn summed(object: &[u8], head: Head) -> (Vec<u8>, u64) {
    let fields = &object[..object.len() - 1];
    let sum = XxHash3_64::oneshot_with_seed(head.0, fields);
    ([fields, KEY, format!("{sum:016x}").as_bytes(), END, b"\n"].concat(), sum)
}

/// The line's fields, and the checksum that it claims.
fn split(line: &[u8]) -> Option<(&[u8], u64)> {
    let rest = line.strip_suffix(b"\n").unwrap_or(line).strip_suffix(END)?;
    let (rest, digits) = rest.split_at_checked(rest.len().checked_sub(DIGITS)?)?;
    Some((rest.strip_suffix(KEY)?, u64::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()?))
}

/// What is wrong with a file, the worst last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flaw {
    /// Its last line is incomplete, as a power cut leaves one on which nobody has counted.
    Torn,
    /// Anything else.
    Damaged,
}

/// The sound lines of a file, and what is wrong with the others.
pub fn read(file: &[u8]) -> (Vec<&[u8]>, Option<Flaw>) {
    let lines = Vec::from_iter(file.split_inclusive(|byte| *byte == b'\n'));
    let is_json = |text| serde_json::from_slice::<IgnoredAny>(text).is_ok();
    // As releases up to 0.6.0 wrote it, or an editor.
    let has_sums = lines.iter().any(|line| split(line).is_some());
    if !has_sums && is_json(file) {
        return (vec![file], None);
    }
    let head = lines.first().and_then(|line| split(line)).map_or(0, |(_, sum)| sum);
    let (mut sound, mut flaw) = (Vec::new(), lines.is_empty().then_some(Flaw::Damaged));
    for (place, line) in lines.iter().enumerate() {
        let seed = if place == 0 { 0 } else { head };
        let has_its_sum = |line| {
            split(line).is_some_and(|(all, sum)| XxHash3_64::oneshot_with_seed(seed, all) == sum)
        };
        if if has_sums { has_its_sum(line) } else { is_json(line) } {
            sound.push(*line);
            continue;
        }
        // The first line appears whole or not at all. An append may lack its end, or some blocks.
        let is_last_append = place > 0 && place + 1 == lines.len();
        let is_cut = !line.ends_with(b"\n") && !has_its_sum(&line[..line.len() - 1]);
        let is_torn = is_last_append && (is_cut || line.windows(2).any(|it| it == [0, 0]));
        flaw = flaw.max(Some(if is_torn { Flaw::Torn } else { Flaw::Damaged }));
    }
    (sound, flaw)
}

/// A file of one line.
pub fn to_file(record: &impl Serialize) -> serde_json::Result<Vec<u8>> {
    Ok(first(&serde_json::to_vec(record)?).0)
}

/// Reads such a file.
pub fn from_file<T: DeserializeOwned>(file: &[u8]) -> serde_json::Result<T> {
    match read(file) {
        (_, None) => serde_json::from_slice(file),
        _ => Err(serde::de::Error::custom("the file is damaged")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn three_lines(seed: u8) -> [Vec<u8>; 3] {
        let (line, head) = first(format!(r#"{{"a":{seed}}}"#).as_bytes());
        [line, further(br#"{"b":"@ J*"}"#, head), further(br#"{"c":"@ J*"}"#, head)]
    }

    #[test]
    fn no_flipped_bit_passes_for_a_sound_or_a_torn_file() {
        let file = three_lines(1).concat();
        assert_eq!((read(&file).0.len(), read(&file).1), (3, None));
        for bit in 0..8 * file.len() {
            let mut flipped = file.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            // A capital digit is the same checksum.
            if !flipped.eq_ignore_ascii_case(&file) || read(&flipped).1.is_some() {
                assert_eq!(read(&flipped).1, Some(Flaw::Damaged), "{}", flipped.escape_ascii());
            }
        }
    }

    #[test]
    fn only_the_last_of_the_further_lines_may_be_torn() {
        let [one, two, three] = three_lines(1);
        for torn in [&three[..1], &three[..three.len() - 2], b"\0\0\0", b"\0\0}\n"] {
            let file = [&one, &two, torn].concat();
            assert_eq!(read(&file), (vec![&one[..], &two], Some(Flaw::Torn)));
        }
        for damaged in [Vec::new(), one[..5].into(), [&one[..], b"\0\0}\n", &two].concat()] {
            assert_eq!(read(&damaged).1, Some(Flaw::Damaged));
        }
    }

    #[test]
    fn a_line_of_another_file_is_damage() {
        let ([one, ..], [_, other, _]) = (three_lines(1), three_lines(2));
        assert_eq!(read(&[&one[..], &other].concat()), (vec![&one[..]], Some(Flaw::Damaged)));
    }

    #[test]
    fn lines_without_checksums_are_judged_as_json() {
        assert_eq!(read(b"{\n\"a\":1\n}\n").1, None);
        assert_eq!(read(b"{}\n{}\n{").1, Some(Flaw::Torn));
        assert_eq!(read(b"{}\n{}\n{y\n").1, Some(Flaw::Damaged));
    }
}
