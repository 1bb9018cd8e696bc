//! The calls that set what placement goes by.

use hyper::Method;
use stillpoint_api::{Guest, GuestChange, Host, HostChange, Rack, RackChange, RackList, Result};

use super::server::{Call, Pace};
use super::{Client, path, stamp};

impl Client {
    pub async fn change_guest(&self, guest: &str, mut change: GuestChange) -> Result<Guest> {
        stamp(&mut change.request_id);
        let path = path("guests", guest, "");
        self.servers.call(&Call::new(Method::PATCH, Pace::Ordinary, path, &change)).await
    }

    pub async fn change_host(&self, host: &str, mut change: HostChange) -> Result<Host> {
        stamp(&mut change.request_id);
        let path = path("hosts", host, "");
        self.servers.call(&Call::new(Method::PATCH, Pace::Ordinary, path, &change)).await
    }

    pub async fn change_rack(&self, rack: &str, mut change: RackChange) -> Result<Rack> {
        stamp(&mut change.request_id);
        let path = path("racks", rack, "");
        self.servers.call(&Call::new(Method::PUT, Pace::Ordinary, path, &change)).await
    }

    pub async fn racks(&self) -> Result<RackList> {
        self.get(Pace::Ordinary, "/v1/racks".into()).await
    }
}
