//! A VM's serial port.

use serde::{Deserialize, Serialize};
use serde_with::As;
use serde_with::base64::Base64;
use utoipa::ToSchema;

use crate::{Problem, Span};

/// A pipe takes so much whole, or not at all.
pub const MAX_CONSOLE_INPUT: usize = 4096;

/// Types on a console, and reads it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ConsoleCall {
    /// At most 4096 bytes, in Base64.
    #[serde(with = "As::<Base64>")]
    #[schema(value_type = String, format = Byte, default = "")]
    pub input: Vec<u8>,
    /// The `next` of the answer before. Without it, all that is kept is given.
    pub after: Option<u64>,
    /// How long to wait for output, up to 1s.
    pub wait: Option<Span>,
    /// A repeat of one of the last 64 calls that had input types nothing.
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ConsoleOutput {
    /// In Base64.
    #[serde(with = "As::<Base64>")]
    #[schema(value_type = String, format = Byte)]
    pub output: Vec<u8>,
    pub next: u64,
    /// Some that followed `after` is no longer kept.
    pub skipped: bool,
}

impl ConsoleCall {
    pub fn check(&self) -> Result<(), Problem> {
        if self.input.len() > MAX_CONSOLE_INPUT {
            Err(Problem::invalid("input has at most 4096 bytes"))
        } else if self.wait.is_some_and(|wait| wait.0.as_millis() > 1000) {
            Err(Problem::invalid("wait is at most 1s"))
        } else {
            Ok(())
        }
    }
}
