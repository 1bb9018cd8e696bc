//! Messages in the version that a guest process speaks.

use serde::Serialize;
use serde::de::DeserializeOwned;
use stillpoint_machine::encoding::{self, DecodeError};
use stillpoint_machine::{MachineError, Result};

use crate::frame::Frame;
use crate::protocol::Hello;
use crate::v1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Version {
    One,
    Current,
}

impl Version {
    pub fn of(hello: Hello) -> Option<Self> {
        [Self::One, Self::Current].into_iter().find(|version| version.hello() == hello)
    }

    pub fn hello(self) -> Hello {
        match self {
            Self::One => Hello { version: 1 },
            Self::Current => Hello::OURS,
        }
    }

    /// `Old` is the message's type in version 1.
    pub fn frame<Old: Serialize + DeserializeOwned>(
        self,
        message: &impl Serialize,
    ) -> Result<Frame> {
        let frame = match self {
            Self::One => Frame::raw(&v1::encode::<Old>(message)?),
            Self::Current => Frame::new(message),
        };
        frame.map_err(|cause| MachineError::Invalid(cause.to_string()))
    }

    pub fn decode<Old: Serialize + DeserializeOwned, T: DeserializeOwned>(
        self,
        body: &[u8],
    ) -> Result<T, DecodeError> {
        match self {
            Self::One => v1::decode::<Old, T>(body),
            Self::Current => encoding::decode(body),
        }
    }
}
