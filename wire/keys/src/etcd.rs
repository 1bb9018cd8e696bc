//! The rotation of etcd's authority, which ends a rotation of the keys.
//!
//! ```text
//!  trust a new authority ──► have it sign all certificates ──► drop the old one
//! ```
//!
//! Each step is taken only once every controller has stored the one before, and every member runs
//! with it. So any two always accept each other, wherever this stops.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{Code, Problem, Result};
use stillpoint_protocol::{EtcdKeys, EtcdMembers};
use stillpoint_transport::pki::{EtcdFolder, new_etcd_authority};
use tokio::time::{Instant, sleep};

use crate::rotation::id_after;
use crate::{Keeper, Warden, failed};

/// With fewer, etcd has no majority while one restarts.
const LEAST_MEMBERS: usize = 3;

const WATCH_EVERY: Duration = Duration::from_millis(500);
/// A member's restart holds an election, from which the ledger takes a moment to recover.
const LEDGER_PATIENCE: Duration = Duration::from_secs(30);

pub(crate) struct EtcdRotation<'a> {
    warden: &'a Warden,
    without: &'a [String],
    /// The key set that the new authority must be younger than.
    key_set: u64,
    /// None under an embedded ledger, whose authority only waits for a later etcd.
    members: Option<(&'a Arc<dyn EtcdMembers>, usize)>,
}

impl Keeper {
    /// None if they are the operator's own.
    fn etcd_keys(&self) -> Option<EtcdKeys> {
        EtcdFolder::of(&self.dir).keys_to_rotate(self.keyring().etcd)
    }
}

impl Warden {
    /// Whether a controller's folder from before the newest keys opens etcd.
    pub fn has_old_etcd_authority(&self) -> bool {
        let keyring = self.keeper.keyring();
        let enforced = keyring.etcd.as_ref().map_or(0, |etcd| etcd.enforced);
        self.etcd.is_some() && enforced < keyring.newest()
    }
}

impl<'a> EtcdRotation<'a> {
    /// None if there is nothing to do, or it cannot be done safely.
    pub async fn plan(
        warden: &'a Warden,
        key_set: u64,
        without: &'a [String],
    ) -> Result<Option<Self>> {
        if warden.keeper.etcd_keys().is_none_or(|keys| keys.enforced >= key_set) {
            return Ok(None);
        }
        let members = match &warden.etcd {
            Some(members) => Some((members, members.count().await?)),
            None => None,
        };
        let is_safe = members.is_none_or(|(_, count)| count >= LEAST_MEMBERS);
        Ok(is_safe.then_some(Self { warden, without, key_set, members }))
    }

    /// Refuses if a member could not follow. It takes no new step.
    pub async fn call_the_roll(&self) -> Result<()> {
        let Some((members, count)) = self.members else { return Ok(()) };
        self.check_no_reboot_is_due().await?;
        let outcome = members.call_the_roll(&self.keys()?, count).await;
        members.stand_down().await;
        outcome
    }

    pub async fn run(&self) -> Result<()> {
        let outcome = self.take_steps().await;
        if let Some((members, _)) = self.members {
            members.stand_down().await;
        }
        outcome
    }

    async fn take_steps(&self) -> Result<()> {
        let keys = self.keys()?;
        let mut id = keys.newest();
        if id < self.key_set || keys.authorities[&id].ca_key_pem.is_none() {
            id = id_after(id.max(self.key_set));
            let authority = new_etcd_authority().map_err(failed)?;
            self.advance(|keys| _ = keys.authorities.insert(id, authority)).await?;
        }
        self.spread().await?;
        self.advance(|keys| keys.signs = id).await?;
        self.spread().await?;
        self.advance(|keys| keys.drop_before(id)).await?;
        self.spread().await?;
        self.advance(|keys| keys.enforced = id).await?;
        patiently(|| self.warden.spread_to_controllers(self.without)).await
    }

    fn keys(&self) -> Result<EtcdKeys> {
        self.warden.keeper.etcd_keys().ok_or_else(|| failed("etcd's files have been replaced"))
    }

    async fn advance(&self, step: impl FnOnce(&mut EtcdKeys)) -> Result<()> {
        let mut keys = self.keys()?;
        step(&mut keys);
        self.warden.advance(|keyring| keyring.etcd = Some(keys)).await
    }

    /// Controllers come first, so that members rely on no key that only one disk has.
    async fn spread(&self) -> Result<()> {
        let keys = self.keys()?;
        patiently(|| self.warden.spread_to_controllers(self.without)).await?;
        let Some((members, count)) = self.members else { return Ok(()) };
        self.check_no_reboot_is_due().await?;
        let watch = async {
            loop {
                sleep(WATCH_EVERY).await;
                self.check_no_reboot_is_due().await?;
            }
        };
        tokio::select! {
            outcome = members.bring_to(&keys, count) => outcome,
            refusal = watch => refusal,
        }
    }

    /// A member that restarts beside a reboot would take the majority.
    async fn check_no_reboot_is_due(&self) -> Result<()> {
        match patiently(|| self.warden.roster.member_at_risk()).await? {
            Some(risk) => Err(Problem::new(
                Code::NotReady,
                format!("etcd's members must restart, and {risk}. Run this again afterwards"),
            )),
            None => Ok(()),
        }
    }
}

async fn patiently<T, F: Future<Output = Result<T>>>(call: impl Fn() -> F) -> Result<T> {
    let deadline = Instant::now() + LEDGER_PATIENCE;
    loop {
        match call().await {
            Err(problem) if problem.retryable && Instant::now() < deadline => {
                sleep(WATCH_EVERY).await
            }
            outcome => return outcome,
        }
    }
}
