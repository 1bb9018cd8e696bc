//! Sizes, rates and durations, which are written as strings with units.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

const BYTE_UNITS: [(&str, u64); 9] = [
    ("TiB", 1 << 40),
    ("GiB", 1 << 30),
    ("MiB", 1 << 20),
    ("KiB", 1 << 10),
    ("TB", 1_000_000_000_000),
    ("GB", 1_000_000_000),
    ("MB", 1_000_000),
    ("kB", 1_000),
    ("B", 1),
];

/// In bytes.
const BIT_UNITS: [(&str, u64); 3] = [("Gbit", 125_000_000), ("Mbit", 125_000), ("kbit", 125)];

/// Ten years, which keeps every sum of durations and instants in range.
const LONGEST: Duration = Duration::from_secs(10 * 365 * 86_400);

fn scaled(text: &str, units: &[(&str, u64)]) -> Option<u64> {
    let (number, unit) = text.split_at(text.find(|c: char| !c.is_ascii_digit() && c != '.')?);
    let unit = match unit.trim_start() {
        "Gbps" => "Gbit",
        "Mbps" => "Mbit",
        "kbps" => "kbit",
        "Ti" => "TiB",
        "Gi" => "GiB",
        "Mi" => "MiB",
        "Ki" => "KiB",
        unit => unit,
    };
    let (_, scale) = units.iter().find(|(name, _)| *name == unit)?;
    let value = number.parse::<f64>().ok()? * *scale as f64;
    (value < 2f64.powi(53)).then(|| value.round() as u64)
}

fn write_exactly(f: &mut fmt::Formatter<'_>, value: u64, units: &[(&str, u64)]) -> fmt::Result {
    let fits = |(_, scale): &&(&str, u64)| value >= *scale && value.is_multiple_of(*scale);
    let (name, scale) = units.iter().find(fits).unwrap_or(&("B", 1));
    write!(f, "{}{name}", value / scale)
}

macro_rules! written_as_string {
    ($($name:ty),*) => {$(
        impl TryFrom<String> for $name {
            type Error = String;

            fn try_from(text: String) -> Result<Self, String> {
                text.parse()
            }
        }

        impl From<$name> for String {
            fn from(value: $name) -> String {
                value.to_string()
            }
        }
    )*};
}

written_as_string!(Size, Rate, Span, Limit<Rate>, Limit<Span>);

/// A number of bytes, such as `512MiB`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(into = "String", try_from = "String")]
#[schema(value_type = String)]
pub struct Size(pub u64);

impl FromStr for Size {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        scaled(text.trim(), &BYTE_UNITS).map(Self).ok_or_else(|| {
            format!("{text:?} is not a size; write a number and a unit, such as \"512MiB\"")
        })
    }
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_exactly(f, self.0, &BYTE_UNITS)
    }
}

/// Bytes a second, written like `20MiB/s` or `10Gbit`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(into = "String", try_from = "String")]
#[schema(value_type = String)]
pub struct Rate(pub u64);

impl FromStr for Rate {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let per_second = text.trim().strip_suffix("/s");
        scaled(per_second.unwrap_or(text.trim()), &BIT_UNITS)
            .or_else(|| scaled(per_second?, &BYTE_UNITS))
            .map(Self)
            .ok_or_else(|| {
                format!(
                    "{text:?} is not a rate; write it with a unit, like \"20MiB/s\" or \"10Gbit\""
                )
            })
    }
}

impl fmt::Display for Rate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0 > 0 && self.0.is_multiple_of(125_000) && !self.0.is_multiple_of(1 << 20) {
            return write_exactly(f, self.0, &BIT_UNITS);
        }
        write!(f, "{}/s", Size(self.0))
    }
}

/// A duration, such as `250ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(into = "String", try_from = "String")]
#[schema(value_type = String)]
pub struct Span(pub Duration);

impl FromStr for Span {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match nanoseconds(text) {
            Some(nanos) if nanos <= LONGEST.as_nanos() => {
                Ok(Self(Duration::from_nanos(nanos as u64)))
            }
            Some(_) => Err(format!("{text:?} is longer than the limit of ten years")),
            None => Err(format!(
                "{text:?} is not a duration; write a number and a unit, such as \"250ms\""
            )),
        }
    }
}

/// Sums the terms here, since `humantime` panics on some sums. It is asked only for the units.
fn nanoseconds(text: &str) -> Option<u128> {
    let (mut rest, mut sum) = (text.trim(), 0u128);
    if rest == "0" {
        return Some(0);
    }
    loop {
        let (number, after) = split_while(rest, |c| c.is_ascii_digit() || c == '.');
        let (unit, after) = split_while(after.trim_start(), char::is_alphabetic);
        // It could mean minutes or months.
        if matches!(unit, "" | "M") {
            return None;
        }
        let scale = humantime::parse_duration(&format!("1{unit}")).ok()?.as_nanos();
        let (whole, fraction) = number.split_once('.').unwrap_or((number, "0"));
        let places = 10u128.checked_pow(fraction.len().try_into().ok()?)?;
        let part = fraction.parse::<u128>().ok()?.checked_mul(scale)? / places;
        let whole = whole.parse::<u128>().ok()?.saturating_mul(scale);
        sum = sum.saturating_add(whole).saturating_add(part);
        rest = after.trim_start();
        if rest.is_empty() {
            return Some(sum);
        }
    }
}

fn split_while(text: &str, belongs: impl Fn(char) -> bool) -> (&str, &str) {
    text.split_at(text.find(|c| !belongs(c)).unwrap_or(text.len()))
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // The API's pattern has no `days`, `months` or `years`.
        const DAY_S: u64 = 86_400;
        let days = self.0.as_secs() / DAY_S;
        match (days, self.0 - Duration::from_secs(days * DAY_S)) {
            (0, rest) => humantime::format_duration(rest).fmt(f),
            (days, Duration::ZERO) => write!(f, "{days}d"),
            (days, rest) => write!(f, "{days}d {}", humantime::format_duration(rest)),
        }
    }
}

/// A quantity that a word can lift.
pub trait Liftable: FromStr<Err = String> + fmt::Display {
    /// The words for "no limit". The first is the one that is written.
    const WORDS: [&str; 2];
}

impl Liftable for Rate {
    const WORDS: [&str; 2] = ["unlimited", "max"];
}

impl Liftable for Span {
    const WORDS: [&str; 2] = ["forever", "never"];
}

/// A rate or `unlimited` (also `max`); a duration or `forever` (also `never`).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
#[serde(bound(serialize = "Self: Clone + Into<String>"))]
#[serde(bound(deserialize = "Self: TryFrom<String, Error = String>"))]
pub struct Limit<T>(pub Option<T>);

impl<T: Liftable> FromStr for Limit<T> {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if T::WORDS.contains(&text.trim()) {
            return Ok(Self(None));
        }
        let [first, second] = T::WORDS;
        let value = text.parse().map_err(|cause| format!("{cause}, or {first:?} or {second:?}"))?;
        Ok(Self(Some(value)))
    }
}

impl<T: Liftable> fmt::Display for Limit<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Some(value) => value.fmt(f),
            None => f.write_str(T::WORDS[0]),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_duration_is_written_in_the_units_of_the_api() {
        for text in ["1d", "400d", "36d 19h 46m 26s 65ms 88us 669ns", "23h"] {
            assert_eq!(text.parse::<Span>().unwrap().to_string(), text);
        }
    }

    #[test]
    fn the_units_of_kubernetes_and_of_network_cards_are_read() {
        assert_eq!("200Gi".parse(), Ok(Size(200 << 30)));
        assert_eq!("10Gbps".parse(), Ok(Rate(1_250_000_000)));
        // Each could mean two things.
        assert!("200G".parse::<Size>().is_err() && "10GBps".parse::<Rate>().is_err());
    }

    #[test]
    fn a_capital_m_is_not_taken_for_months() {
        assert!("30M".parse::<Span>().is_err());
    }

    #[test]
    fn a_duration_reads_back_as_it_is_written_and_no_sum_overflows() {
        for nanos in [0, 1, 1_500_000, 90_061_001_001_001, LONGEST.as_nanos() as u64 - 1] {
            let span = Span(Duration::from_nanos(nanos));
            assert_eq!(span.to_string().parse(), Ok(span));
        }
        for text in ["90s", "1m30s", " 1 min 30 sec ", "1.5m", "0.025h"] {
            assert_eq!(text.parse(), Ok(Span(Duration::from_secs(90))), "{text}");
        }
        let huge = "9".repeat(60) + "y";
        let wrong = ["", "5", "s", "-1s", "1..5s", "1s 5", "1x", "11y", &huge];
        for text in wrong.into_iter().chain(["18446744073709551615s 1000000000ns"]) {
            assert!(text.parse::<Span>().is_err(), "{text}");
        }
    }
}
