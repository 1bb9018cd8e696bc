//! The calls on a guest's notice.

use hyper::Method;
use stillpoint_api::{Acknowledgement, Maintenance, Result};

use super::server::{Call, Pace};
use super::{Client, path};

impl Client {
    pub async fn maintenance(&self, guest: &str) -> Result<Maintenance> {
        self.get(Pace::Ordinary, path("guests", guest, "/maintenance")).await
    }

    /// `notice` is its id.
    pub async fn acknowledge(&self, guest: &str, notice: &str) -> Result<Maintenance> {
        let word = Acknowledgement { notice: notice.into() };
        let path = path("guests", guest, "/maintenance/ack");
        self.servers.call(&Call::new(Method::POST, Pace::Ordinary, path, &word)).await
    }
}
