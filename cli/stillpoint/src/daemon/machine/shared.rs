//! The machine under a controller, on which hosts may run too.

use std::io;
use std::path::Path;

use async_trait::async_trait;
use stillpoint_controller::OwnMachine;
use stillpoint_os::off_thread;
use stillpoint_supervisor::{guests_of_other_users, own_guests};

use super::processes::PROC;

pub struct SharedMachine {
    cluster: String,
    boot: u64,
}

impl SharedMachine {
    pub fn new(cluster: String) -> io::Result<Self> {
        Ok(Self { cluster, boot: super::identity::boot()? })
    }
}

#[async_trait]
impl OwnMachine for SharedMachine {
    fn boot(&self) -> u64 {
        self.boot
    }

    async fn find_guest_of(&self, host: &str) -> io::Result<Option<String>> {
        let (cluster, host) = (self.cluster.clone(), host.to_owned());
        off_thread(move || {
            // Init is root's, so what hides other users' processes hides that too.
            std::fs::read(Path::new(PROC).join("1/comm"))?;
            let mut guests = own_guests(&cluster, Some(&host))?;
            guests.extend(guests_of_other_users(&cluster, &host)?);
            Ok(guests.pop().map(|guest| guest.badge.shape.name))
        })
        .await
    }
}
