//! The routes of rollouts.

use stillpoint_api::{
    Check, Filter, Finish, NewRollout, Page, PatchLog, Problem, Result, ResumeRollout, Rollout,
    RolloutHost, Seen,
};

use super::server::Pace;
use super::{Client, path, segment, stamp};
use crate::{Once, RolloutList};

fn turn_path(id: &str, host: &str, verb: &str) -> String {
    path("rollouts", id, &format!("/hosts/{}/{verb}", segment(host)))
}

impl Client {
    pub async fn start_rollout(&self, mut new: NewRollout) -> Result<Rollout> {
        stamp(&mut new.request_id);
        self.post(super::takeover::pace_with(&new.import), "/v1/rollouts".into(), &new).await
    }

    pub async fn rollout(&self, id: &str) -> Result<Rollout> {
        self.rollout_after(id, None).await
    }

    /// Waits for up to a second while the rollout's `version` is `seen`.
    pub async fn rollout_after(&self, id: &str, seen: Option<String>) -> Result<Rollout> {
        self.rollout_since(id, Seen { seen, changed_since: None }).await
    }

    /// The same, but the answer may be `partial`.
    pub async fn rollout_since(&self, id: &str, seen: Seen) -> Result<Rollout> {
        let query = serde_urlencoded::to_string(seen).map_err(Problem::invalid)?;
        self.get(Pace::Ordinary, path("rollouts", id, &format!("?{query}"))).await
    }

    pub async fn rollouts(&self, filter: Filter) -> Result<Page<Rollout>> {
        self.list::<RolloutList, _>("rollouts", &filter).await
    }

    pub async fn pause_rollout(&self, id: &str) -> Result<Rollout> {
        self.post_once(path("rollouts", id, "/pause")).await
    }

    pub async fn resume_rollout(&self, id: &str, mut resume: ResumeRollout) -> Result<Rollout> {
        stamp(&mut resume.request_id);
        self.post(Pace::Ordinary, path("rollouts", id, "/resume"), &resume).await
    }

    pub async fn cancel_rollout(&self, id: &str) -> Result<Rollout> {
        self.post_once(path("rollouts", id, "/cancel")).await
    }

    pub async fn retry_host(&self, id: &str, host: &str) -> Result<Rollout> {
        self.post_once(turn_path(id, host, "retry")).await
    }

    pub async fn skip_host(&self, id: &str, host: &str) -> Result<Rollout> {
        self.post_once(turn_path(id, host, "skip")).await
    }

    pub async fn patch_log(&self, id: &str, host: &str) -> Result<PatchLog> {
        self.get(Pace::Ordinary, turn_path(id, host, "log")).await
    }

    pub async fn check_host(&self, id: &str, host: &str, said: &Check) -> Result<RolloutHost> {
        self.post(Pace::Ordinary, turn_path(id, host, "check"), said).await
    }

    /// If the outcome is unknown, only a repeat under the same `request_id` can still get the host.
    pub async fn begin_patch(&self, id: &str, host: &str, request_id: &str) -> Result<RolloutHost> {
        let once = Once { request_id: Some(request_id.into()) };
        self.post(Pace::Ordinary, turn_path(id, host, "begin"), &once).await
    }

    pub async fn finish_patch(&self, id: &str, host: &str, said: &Finish) -> Result<RolloutHost> {
        self.post(Pace::Ordinary, turn_path(id, host, "finish"), said).await
    }
}
