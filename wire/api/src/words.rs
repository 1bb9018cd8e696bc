//! Enums' variants, as the API spells them.

use serde::Serialize;
use serde::de::{DeserializeOwned, IntoDeserializer, value};

pub fn word(variant: &impl Serialize) -> String {
    serde_json::to_value(variant).ok().and_then(|v| v.as_str().map(Into::into)).unwrap_or_default()
}

pub fn variant<T: DeserializeOwned>(word: &str) -> Result<T, value::Error> {
    T::deserialize(word.into_deserializer())
}
