//! The run state as release 0.2 saved it, in snapshots and saved guests.
//!
//! It is postcard, in which a field or variant is known only by its position. So these types never
//! change, and use none of the live ones. They are converted to those by name, and a newer field
//! takes its default.

mod runstate;

use serde::Serialize;
use serde::de::DeserializeOwned;
use stillpoint_machine::encoding::{DecodeError, convert};

pub use self::runstate::{Parcel, ReceiptBatch};

/// Reads version 1's type `Old`, which must fill `bytes`, as the live type `T`.
pub fn decode<Old: Serialize + DeserializeOwned, T: DeserializeOwned>(
    bytes: &[u8],
) -> Result<T, DecodeError> {
    match postcard::take_from_bytes::<Old>(bytes) {
        Ok((old, [])) => convert(&old),
        Ok(_) => Err(DecodeError::Malformed("bytes are left over".into())),
        Err(cause) => Err(DecodeError::Malformed(cause.to_string())),
    }
}
