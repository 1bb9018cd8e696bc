//! Why a copy ends early.

use std::time::Duration;

use stillpoint_machine::MachineError;

/// Its text is the reason that the attempt gives for its abort.
#[derive(Clone, Debug, thiserror::Error)]
pub enum TransferError {
    #[error(transparent)]
    Machine(#[from] MachineError),
    #[error("the link was lost: {0}")]
    LinkLost(Loss),
    /// The destination will not run the guest.
    #[error("the destination refused: {0}")]
    Refused(String),
    /// The peer sent something that the protocol does not allow.
    #[error("malformed page stream: {0}")]
    Malformed(String),
    #[error(
        "the copy cannot reach its blackout limit of {limit:?} by the deadline: {:.1} MiB are left, \
         the copy moves {:.1} MiB/s and the guest dirties {:.1} MiB/s",
        mebibytes(*.left_bytes), mebibytes(*.rate_bytes_s), mebibytes(*.dirty_bytes_s)
    )]
    Deadline { limit: Duration, left_bytes: u64, rate_bytes_s: u64, dirty_bytes_s: u64 },
    #[error(
        "the path cannot carry the guest by the deadline: {:.1} MiB are left, and it carries \
         {:.1} MiB/s; a deadline of {}s would do",
        mebibytes(*.left_bytes), mebibytes(*.path_bytes_s), .needed.as_secs() + 1
    )]
    TooSlow { left_bytes: u64, path_bytes_s: u64, needed: Duration },
    #[error(
        "the copy cannot reach its blackout limit of {limit:?}: a final pause takes three round \
         trips of {round_trip:.1?}; a max_blackout of {}ms would do",
        .needed.as_millis() + 1
    )]
    TooFar { limit: Duration, round_trip: Duration, needed: Duration },
    #[error(
        "the copy did not reach its blackout limit of {limit:?} in {rounds} rounds; the last would \
         have needed a max_blackout of {}ms",
        .blackout.as_millis() + 1
    )]
    Blackout { limit: Duration, rounds: u32, blackout: Duration },
    #[error(
        "the copy did not reach its blackout limit of {limit:?} within the guest's min_progress of \
         {share}; its last round would have needed a max_blackout of {}ms",
        .blackout.as_millis() + 1
    )]
    MinProgress { limit: Duration, share: f64, blackout: Duration },
    /// The deadline came, and the guest's writes were not the cause.
    #[error("the deadline came while waiting for {0}")]
    Late(&'static str),
    #[error("the copy was stopped")]
    Stopped,
}

fn mebibytes(bytes: u64) -> f64 {
    bytes as f64 / f64::from(1 << 20)
}

/// How a link was lost.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Loss {
    #[error("the other host closed the stream")]
    Closed,
    #[error("no lane to the guest: {0}")]
    NoLane(MachineError),
    #[error("the destination greets but confirms no page, as on a path with a wrong MTU: {0}")]
    NothingLands(Box<Loss>),
    #[error("{0}")]
    Other(String),
}

pub(crate) fn lost(cause: impl ToString) -> TransferError {
    TransferError::LinkLost(Loss::Other(cause.to_string()))
}

impl From<std::io::Error> for TransferError {
    fn from(cause: std::io::Error) -> Self {
        Self::LinkLost(match cause.kind() {
            // A reply may meet the close before a read does. A mere reset gives another error.
            std::io::ErrorKind::UnexpectedEof | std::io::ErrorKind::BrokenPipe => Loss::Closed,
            _ => Loss::Other(cause.to_string()),
        })
    }
}

pub(crate) type Result<T, E = TransferError> = std::result::Result<T, E>;

/// Waits for the other host, but not for longer than `limit`.
pub(crate) async fn within<T, E: Into<TransferError>>(
    limit: Duration,
    wait: impl Future<Output = Result<T, E>>,
) -> Result<T> {
    match tokio::time::timeout(limit, wait).await {
        Ok(outcome) => outcome.map_err(Into::into),
        Err(_) => Err(lost(format!("the other host was silent for {limit:?}"))),
    }
}

/// Waits for a guest process, but not for one that is frozen.
pub(crate) async fn ask<T>(call: impl Future<Output = Result<T, MachineError>>) -> Result<T> {
    let answer = tokio::time::timeout(Duration::from_secs(5), call).await;
    Ok(answer.unwrap_or(Err(MachineError::Silent))?)
}

/// A guest may refuse a lane while the ones of a lost link are still closing, so that is retried.
pub(crate) fn lane_refused(cause: MachineError) -> TransferError {
    match cause {
        MachineError::Gone => cause.into(),
        _ => TransferError::LinkLost(Loss::NoLane(cause)),
    }
}
