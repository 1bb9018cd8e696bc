//! The failures of a stream that a daemon acts on, and their form between it and a supervisor.

use serde::{Deserialize, Serialize};

use crate::MachineError;

/// The guest went on after its stream was drained, which the stream cannot survive.
///
/// A supervisor sends it as [`MachineError::Failed`] with these sentences, since either end may be of
/// 0.5.1 and know nothing else. So they must not change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RanOn {
    #[error("the VM was resumed just as its stream was drained")]
    Resumed,
    #[error("the VM was resumed with its stream drained, and could not wait")]
    CouldNotWait,
    #[error("the VM fell asleep just as its stream was drained")]
    FellAsleep,
}

impl RanOn {
    /// For the driver, which alone may read a supervisor's words.
    pub fn recognise(error: MachineError) -> MachineError {
        let MachineError::Failed(words) = &error else { return error };
        let all = [Self::Resumed, Self::CouldNotWait, Self::FellAsleep];
        all.into_iter().find(|it| it.to_string() == *words).map_or(error, MachineError::RanOn)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_sentences_of_release_0_5_1_are_recognised() {
        let is_known = |words: &str| {
            matches!(RanOn::recognise(MachineError::Failed(words.into())), MachineError::RanOn(_))
        };
        assert!(is_known("the VM was resumed just as its stream was drained"));
        assert!(is_known("the VM was resumed with its stream drained, and could not wait"));
        assert!(is_known("the VM fell asleep just as its stream was drained"));
        assert!(!is_known("the disk drained.qcow2: Input/output error"));
    }
}
