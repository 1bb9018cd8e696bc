//! Knocks at the machines whose power a controller is about to cut. This host may be the only one
//! that reaches them.

use std::collections::BTreeMap;
use std::sync::Arc;

use stillpoint_protocol::{KNOCK_PATIENCE, Pulse, spawn};
use tokio::task::JoinHandle;

use crate::Host;

/// The knocks under way, by address.
#[derive(Default)]
pub struct Search(BTreeMap<String, JoinHandle<()>>);

impl Search {
    pub fn follow(&mut self, host: &Arc<Host>, pulse: &Pulse) {
        self.0.retain(|_, knock| !knock.is_finished());
        for address in &pulse.sought {
            let knock = || spawn(host.clone().knock_and_tell(address.clone()));
            self.0.entry(address.clone()).or_insert_with(knock);
        }
    }
}

impl Host {
    async fn knock_and_tell(self: Arc<Self>, address: String) {
        if matches!(self.network.knock(&address, KNOCK_PATIENCE).await, Ok(true)) {
            // If this is lost, the next heartbeat's answer names the address again.
            let _ = self.uplink.call(|to| Box::pin(to.reached(address.clone()))).await;
        }
    }
}
