//! Making guests, and seeing from their vCPUs whether they run.

use anyhow::ensure;

use super::*;

pub const RUN_STATES: [GuestState; 3] =
    [GuestState::Running, GuestState::Paused, GuestState::Suspended];

/// A small running guest on host A.
pub fn small(name: &str) -> NewGuest {
    NewGuest {
        host: Some(A.into()),
        workload: Workload { write_rate: unit("2MiB/s"), ..Workload::default() },
        ..NewGuest::new(name, 2, unit("8MiB"))
    }
}

/// A guest with no page of zeros.
pub fn full(name: &str, memory: &str) -> NewGuest {
    let guest = small(name);
    NewGuest { memory: unit(memory), workload: Workload { fill: 1.0, ..guest.workload }, ..guest }
}

pub fn forever() -> Pause {
    Pause::lasting(Limit(None))
}

impl Lab {
    pub async fn create(&self, guest: NewGuest) -> Guest {
        self.api.create_guest(guest).await.unwrap()
    }

    pub async fn create_in(&self, state: GuestState, name: &str) -> Guest {
        self.create(NewGuest { state: Some(state), ..small(name) }).await
    }

    pub async fn show(&self, guest: &str) -> Guest {
        self.api.guest(guest).await.unwrap()
    }

    pub async fn pause(&self, guest: &str) -> Paused {
        self.api.pause(guest, forever()).await.unwrap()
    }

    pub async fn resume(&self, guest: &str, epoch: u64) -> Released {
        self.api.resume(guest, Resume::at(epoch)).await.unwrap()
    }

    pub async fn suspend(&self, guest: &str) -> u64 {
        self.api.suspend(guest, Plain::default()).await.unwrap().epoch
    }

    pub async fn wake(&self, guest: &str, epoch: u64) -> Released {
        self.api.wake(guest, Wake::at(epoch)).await.unwrap()
    }

    /// The sum of all memory, which must be what the vCPUs wrote.
    pub async fn checksum(&self, guest: &str) -> String {
        let sums = self.api.checksum(guest).await.unwrap();
        assert_eq!(sums.running, sums.memory, "{guest} has lost a write");
        sums.memory
    }

    pub async fn process_of(&self, guest: &str) -> Process {
        Process::find(self.show(guest).await.pid.unwrap()).unwrap()
    }

    /// Waits until the guest has no hold and every vCPU steps.
    pub async fn assert_runs(&self, guest: &str) -> Guest {
        let before =
            eventually("the guest answers", async || Ok(self.api.guest(guest).await?)).await;
        eventually("every vCPU steps", async || {
            let now = self.api.guest(guest).await?;
            ensure!(now.state == GuestState::Running && now.holds.is_empty(), "{now:?}");
            ensure!(now.steps.iter().zip(&before.steps).all(|(now, then)| now > then), "{now:?}");
            Ok(now)
        })
        .await
    }

    /// Asserts that for a while no vCPU steps and no memory changes.
    pub async fn assert_still(&self, guest: &str) -> Guest {
        let (before, sum) = (self.show(guest).await, self.checksum(guest).await);
        sleep(A_WHILE).await;
        let (sum_after, after) = (self.checksum(guest).await, self.show(guest).await);
        assert!(!after.executing, "{after:?}");
        assert_eq!((&after.steps, after.reboots, sum_after), (&before.steps, before.reboots, sum));
        after
    }

    /// Asserts that the guest is on `host`, whole, and behaves as `state` says.
    pub async fn assert_at(&self, guest: &str, host: &str, state: GuestState) -> Guest {
        eventually("the guest answers on its host", async || {
            let now = self.api.guest(guest).await?;
            ensure!(now.host == host && !now.holds.iter().any(|h| h.kind.is_engines()), "{now:?}");
            Ok(())
        })
        .await;
        self.checksum(guest).await;
        let now = match state {
            GuestState::Running => self.assert_runs(guest).await,
            _ => self.assert_still(guest).await,
        };
        assert_eq!((now.host.as_str(), now.state), (host, state));
        now
    }

    pub async fn assert_lost(&self, guest: &str) {
        eventually("the guest is reported lost", async || {
            let now = self.api.guest(guest).await?;
            ensure!(now.state == GuestState::Lost, "{now:?}");
            Ok(())
        })
        .await;
    }
}
