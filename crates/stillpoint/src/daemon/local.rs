//! Lets a host's HTTPS server ask its own daemon what a controller would ask over the network.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures_util::future::join_all;
use stillpoint_api::{Result, Snapshot};
use stillpoint_host::Host;
use stillpoint_http::{HostSide, Reading};
use stillpoint_wire::{Context, HostService, Identity};

pub struct Local(pub Arc<Host>);

fn within(seconds: u64) -> Context {
    Context { from: Identity::Controller, budget: Duration::from_secs(seconds) }
}

#[async_trait]
impl HostSide for Local {
    async fn snapshot(&self, id: &str) -> Result<Snapshot> {
        self.0.snapshot(within(60), id.into()).await
    }

    async fn delete_snapshot(&self, id: &str) -> Result<()> {
        self.0.delete_snapshot(within(60), id.into()).await
    }

    async fn readings(&self) -> Vec<Reading> {
        let copies = self.0.inventory(within(1)).await.map(|all| all.copies).unwrap_or_default();
        let guests =
            join_all(copies.iter().map(|copy| self.0.show(within(1), copy.guest.id))).await;
        let ages = guests.iter().flatten().flat_map(|guest| &guest.holds).map(|hold| hold.age_s);
        vec![
            Reading {
                name: "guest_processes",
                help: "Guest processes on this host, with copies that are coming or kept",
                value: copies.len() as f64,
            },
            Reading {
                name: "holds",
                help: "Holds on this host's guests",
                value: ages.clone().count() as f64,
            },
            Reading {
                name: "oldest_hold_age_seconds",
                help: "How long the oldest hold has lasted, or 0",
                value: ages.fold(0.0, f64::max),
            },
        ]
    }
}
