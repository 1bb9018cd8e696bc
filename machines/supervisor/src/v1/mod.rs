//! Version 1 of the protocol, which the guest processes of release 0.2 speak until they move.
//!
//! It is postcard, in which a field or variant is known only by its position. So these types never
//! change, and use none of the live ones. They are converted to and from those by name, as
//! between any two releases: a version-1 process never sees a newer field, a newer field of its
//! replies takes its default, and a call with a newer variant is refused before it is sent.

mod calls;
mod runstate;

use serde::Serialize;
use serde::de::DeserializeOwned;
use stillpoint_machine::encoding::{DecodeError, convert};

pub use self::calls::{Call, LaneCall, LaneReply, Outcome};
pub use self::runstate::{Parcel, ReceiptBatch};

/// The bytes of `value` as version 1's type `Old`.
pub fn encode<Old: Serialize + DeserializeOwned>(
    value: &impl Serialize,
) -> Result<Vec<u8>, DecodeError> {
    Ok(postcard::to_stdvec(&convert::<Old>(value)?).expect("its types have no unsized parts"))
}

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
