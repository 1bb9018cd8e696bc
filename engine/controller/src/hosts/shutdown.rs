//! The drain that a host orders for itself when its machine shuts down.

use stillpoint_api::{NewDrain, Result, Uncordon};

use super::mark;
use crate::Controller;

/// Of its cordon. No token can have this name.
fn owner(host: &str) -> String {
    format!("host:{host}")
}

impl Controller {
    fn own_cordons(&self, name: &str) -> Result<Vec<String>> {
        let view = self.store.view();
        let cordons = mark::cordons(&view, self.host_named(&view, name)?);
        let own = cordons.filter(|cordon| cordon.owner == Some(owner(name)));
        Ok(own.map(|cordon| cordon.id.to_string()).collect())
    }

    /// One that an operator has cancelled leaves its cordon, and is not ordered again.
    pub(crate) async fn begin_own_drain(&self, name: &str) -> Result<()> {
        self.caught_up().await?;
        let is_drained = self.store.view().host_is(name, |host| host.drain().is_some());
        if is_drained || !self.own_cordons(name)?.is_empty() {
            return Ok(());
        }
        let reason = Some("its machine is shutting down".into());
        let order = NewDrain { hosts: vec![name.into()], reason, ..NewDrain::default() };
        self.order_drain(order, &owner(name)).await.map(drop)
    }

    pub(crate) async fn end_own_drain(&self, name: &str) -> Result<()> {
        self.caught_up().await?;
        for id in self.own_cordons(name)? {
            let which = Uncordon { id: Some(id), ..Uncordon::default() };
            self.end_cordons(name, which, &owner(name)).await?;
        }
        Ok(())
    }
}
