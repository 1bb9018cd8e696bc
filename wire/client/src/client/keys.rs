//! The calls about the cluster's keys.

use stillpoint_api::{FinishRotation, Keys, Result, RotateKeys};

use super::server::Pace;
use super::{Client, stamp};

impl Client {
    pub async fn keys(&self) -> Result<Keys> {
        self.get(Pace::Ordinary, "/v1/keys".into()).await
    }

    pub async fn rotate_keys(&self, mut order: RotateKeys) -> Result<Keys> {
        stamp(&mut order.request_id);
        self.post(Pace::Lengthy, "/v1/keys/rotate".into(), &order).await
    }

    pub async fn finish_rotation(&self, mut order: FinishRotation) -> Result<Keys> {
        stamp(&mut order.request_id);
        self.post(Pace::Lengthy, "/v1/keys/finish".into(), &order).await
    }
}
