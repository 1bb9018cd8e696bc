//! The encoding of what outlives a build or passes between two: MessagePack, with the names of
//! fields and variants.
//!
//! A reader skips the fields that it does not know, and refuses such a variant by name. So two
//! adjacent releases understand each other, provided that a new field has `#[serde(default)]` and
//! nothing is renamed.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Skipping a value recurses, and a guest's threads have small stacks.
const MAX_DEPTH: usize = 32;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The bytes may be sound, and come from another release.
    #[error("`{0}` is unknown to this release")]
    Unknown(String),
    #[error("{0}")]
    Malformed(String),
}

impl DecodeError {
    /// Serde tells of an unknown variant only in words, which are the same in every format.
    pub fn from_serde(error: impl std::fmt::Display) -> Self {
        let text = error.to_string();
        match text.strip_prefix("unknown variant `").and_then(|rest| rest.split_once('`')) {
            Some((name, _)) => Self::Unknown(name.into()),
            None => Self::Malformed(text),
        }
    }
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    append(&mut bytes, value);
    bytes
}

pub fn append(bytes: &mut Vec<u8>, value: &impl Serialize) {
    rmp_serde::encode::write_named(bytes, value).expect("plain data can be written to a vector");
}

/// Adds a field to an encoded struct. None unless that has fewer than 15.
pub fn add_field(bytes: &mut Vec<u8>, name: &str, value: &impl Serialize) -> Option<()> {
    *bytes.first_mut().filter(|count| (0x80..0x8f).contains(*count))? += 1;
    append(bytes, &name);
    append(bytes, value);
    Some(())
}

/// Reads one value that fills `bytes`.
pub fn decode<T: DeserializeOwned>(mut bytes: &[u8]) -> Result<T, DecodeError> {
    let mut reader = rmp_serde::Deserializer::new(&mut bytes);
    reader.set_max_depth(MAX_DEPTH);
    let value = T::deserialize(&mut reader).map_err(DecodeError::from_serde)?;
    match bytes.len() {
        0 => Ok(value),
        spare => Err(DecodeError::Malformed(format!("it has {spare} bytes to spare"))),
    }
}

/// Turns one release's form of a type into another's, by the names of its fields and variants.
pub fn convert<T: DeserializeOwned>(value: &impl Serialize) -> Result<T, DecodeError> {
    decode(&encode(value))
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Older {
        Pause { holder: String },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Newer {
        Hibernate(u8),
        Pause {
            #[serde(default)]
            reasons: Vec<(String, u64)>,
            holder: String,
        },
    }

    #[test]
    fn an_added_field_is_skipped_one_way_and_defaults_the_other() {
        let older = Older::Pause { holder: "x".into() };
        let newer = |reasons| Newer::Pause { reasons, holder: "x".into() };
        assert_eq!(convert(&older), Ok(newer(Vec::new())));
        assert_eq!(convert(&newer(vec![("backup".into(), 7)])), Ok(older));
    }

    #[test]
    fn an_added_variant_is_refused_by_name() {
        let refused = convert::<Older>(&Newer::Hibernate(1));
        assert_eq!(refused, Err(DecodeError::Unknown("Hibernate".into())));
    }

    #[test]
    fn spare_bytes_and_endless_nesting_are_malformed() {
        assert!(matches!(decode::<u8>(&[1, 1]), Err(DecodeError::Malformed(_))));
        let nested = decode::<serde::de::IgnoredAny>(&[0x91; 1 << 20]);
        assert!(matches!(nested, Err(DecodeError::Malformed(_))));
    }
}
