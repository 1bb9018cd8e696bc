//! Looks for anything that outlasts its attempt.

use anyhow::{Result, ensure};
use stillpoint_api::Filter;
use stillpoint_supervisor::{Badge, find_guests};

use crate::Cluster;

impl Cluster {
    /// Fails, and says why, while a migration is under way or a hold, process or reservation of one
    /// is left. Every host that has guests must answer.
    pub async fn check_tidy(&self) -> Result<()> {
        let client = self.client();
        let mut guests = client.guests(Filter::default()).await?.items;
        guests.retain(|guest| !guest.lost);
        for guest in &guests {
            let name = &guest.name;
            ensure!(guest.migration.is_none(), "{name} is still migrating");
            let holds = client.guest(&guest.id).await?.holds;
            ensure!(!holds.iter().any(|hold| hold.kind.is_engines()), "{name} has {holds:?}");
        }
        let cluster_id = self.cluster_id.clone();
        let hosts_of_processes = tokio::task::spawn_blocking(move || {
            let badges = find_guests(&cluster_id, None).into_iter().filter_map(Badge::of_process);
            Vec::from_iter(badges.map(|badge| badge.host))
        })
        .await?;
        for host in client.hosts(Filter::default()).await?.items {
            let name = &host.name;
            let own = || guests.iter().filter(|guest| guest.host == *name);
            let used: u64 = own().map(|guest| guest.memory_bytes).sum();
            ensure!(host.reserved_bytes == 0, "{name} has {} bytes reserved", host.reserved_bytes);
            ensure!(host.used_bytes == used, "{name} counts {} bytes, not {used}", host.used_bytes);
            let processes = hosts_of_processes.iter().filter(|host| *host == name).count();
            let guests = own().count();
            ensure!(processes == guests, "{name} has {processes} processes for {guests} guests");
        }
        Ok(())
    }
}
