//! Stands in for the host and process crates until they exist.

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    Copying,
    FinalPause,
    Sealed,
    Verified,
    Committed,
}

#[async_trait::async_trait]
pub trait StepHook: Send + Sync {
    async fn reached(&self, step: Step, attempt: &stillpoint_wire::Attempt);
}
