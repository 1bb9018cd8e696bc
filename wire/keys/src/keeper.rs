//! One node's keys. A change is checked, then stored, and only then used.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use stillpoint_api::{Code, Problem, Result};
use stillpoint_http::access::{Checker, Signer};
use stillpoint_os::off_thread;
use stillpoint_protocol::{CertificateRequest, FIRST_KEYS, Keyring, NodeKeys};
use stillpoint_transport::pki::{Authority, Credentials, EtcdFolder, NewKey, store_cluster_id};

use crate::failed;
use crate::folder::{Contents, store_copies, store_keyring};

pub struct Keeper {
    pub(crate) dir: PathBuf,
    pub(crate) renew_after: Duration,
    /// This and `checker` are shared with those who use them.
    pub(crate) credentials: Credentials,
    checker: Checker,
    in_use: RwLock<Contents>,
    /// Locked throughout each change.
    pending: Mutex<Option<Pending>>,
}

/// A key that waits for its certificate.
struct Pending {
    key: NewKey,
    request: CertificateRequest,
}

impl Keeper {
    /// Changes nothing.
    pub fn load(dir: &Path, renew_after: Duration) -> Result<Arc<Self>> {
        let contents = Contents::load(dir).map_err(Problem::invalid)?;
        let keeper = Self {
            dir: dir.into(),
            renew_after,
            credentials: contents.credentials.clone(),
            checker: Checker::of(&contents.keyring, contents.credentials.cluster_id()),
            in_use: RwLock::new(contents),
            pending: Mutex::default(),
        };
        keeper.recall_standing()?;
        Ok(Arc::new(keeper))
    }

    /// Writes what a crash in the middle of a change has left out.
    pub fn repair(&self) -> Result<()> {
        let keyring = self.keyring();
        if keyring.newest() != FIRST_KEYS {
            store_copies(&self.dir, &keyring)?;
        }
        self.credentials.save_certificate(&self.dir).map_err(failed)
    }

    /// They follow each change, as the `checker` does.
    pub fn credentials(&self) -> Credentials {
        self.credentials.clone()
    }

    pub fn checker(&self) -> Checker {
        self.checker.clone()
    }

    pub fn keyring(&self) -> Keyring {
        self.in_use.read().keyring.clone()
    }

    pub fn authority(&self) -> Result<Arc<Authority>> {
        let detail = "this controller does not have the authority's key, so no host can join and \
                      no key can change here";
        self.in_use.read().authority.clone().ok_or_else(|| Problem::new(Code::NotHere, detail))
    }

    pub fn signer(&self) -> Result<Signer> {
        let key_set = self.in_use.read().keyring.signs_tokens;
        self.signer_of(key_set)
    }

    pub fn signer_of(&self, key_set: u64) -> Result<Signer> {
        Signer::of(&self.in_use.read().keyring, key_set, self.credentials.cluster_id())
            .ok_or_else(|| Problem::new(Code::TooLate, "this controller lacks that token's key"))
    }

    pub fn show(&self) -> NodeKeys {
        let own = self.in_use.read();
        // A date from a clock that was far ahead must not put off the next renewal.
        let age = own.certified_at.elapsed().unwrap_or_else(|ahead| ahead.duration());
        NodeKeys {
            stage: own.keyring.stage(),
            certified_by: own.certified_by,
            is_due: age >= self.renew_after,
            has_ca_key: own.authority.is_some(),
            keeps_etcd_keys: true,
            added: Vec::new(),
        }
    }

    pub(crate) async fn merge(self: &Arc<Self>, news: Keyring) -> Result<NodeKeys> {
        self.with_folder(move |keeper, stored, _| {
            let mut keyring = stored.keyring.clone();
            keyring.merge(news);
            if !keyring.is_whole() {
                return Err(Problem::invalid("the keyring lacks a key that it signs with"));
            }
            // No call makes a node drop the authority of its own certificate.
            stored.credentials.under(&keyring).map_err(failed)?;
            // Until it is stored, the id is a hash of the first authority.
            store_cluster_id(&keeper.dir, &stored.credentials.cluster_id()).map_err(failed)?;
            // First, so that a keyring never claims more than these files have.
            if let Some(etcd) =
                keyring.etcd.as_ref().filter(|_| keyring.etcd != stored.keyring.etcd)
            {
                EtcdFolder::of(&keeper.dir).store(etcd).map_err(failed)?;
            }
            store_keyring(&keeper.dir, &keyring)?;
            tracing::info!(stage = ?keyring.stage(), "the cluster's keys have changed");
            keeper.reload()
        })
        .await
    }

    pub(crate) async fn request(self: &Arc<Self>) -> Result<CertificateRequest> {
        self.with_folder(|_, stored, pending| {
            if let Some(pending) = pending {
                return Ok(pending.request.clone());
            }
            let key = NewKey::generate().map_err(failed)?;
            let request = stored.credentials.request_for(&key).map_err(failed)?;
            *pending = Some(Pending { key, request: request.clone() });
            Ok(request)
        })
        .await
    }

    pub(crate) async fn install(self: &Arc<Self>, certificate_pem: String) -> Result<NodeKeys> {
        self.with_folder(move |keeper, stored, pending| {
            // Otherwise another controller was quicker, or the daemon has restarted.
            if let Some(Pending { key, .. }) = pending {
                let renewed = key.certified(&stored.keyring, certificate_pem).map_err(failed)?;
                if renewed.identity() != stored.credentials.identity() {
                    return Err(Problem::invalid("the new certificate is another node's"));
                }
                // A late one must not take the node back to an authority that is about to go.
                let keyring = &stored.keyring;
                let mut lasting = keyring.sets.range(keyring.signs_certificates..);
                if !lasting.any(|(_, set)| renewed.is_signed_by(&set.ca_pem)) {
                    return Err(Problem::unsent(
                        "the new certificate is from an earlier authority",
                    ));
                }
                renewed.save_renewed(&keeper.dir).map_err(failed)?;
                tracing::info!("this node has a new key and certificate");
            }
            keeper.reload()
        })
        .await
    }

    /// Starts from the disk, which `join --replace` or a failed write may have changed.
    async fn with_folder<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self, Contents, &mut Option<Pending>) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let keeper = self.clone();
        off_thread(move || {
            // On a hung disk, each call would otherwise keep a thread.
            let mut pending = (keeper.pending.try_lock_for(crate::warden::CALL_BUDGET))
                .ok_or_else(|| Problem::unsent("an earlier change still waits for the disk"))?;
            let stored = Contents::load(&keeper.dir)?;
            let (found, own) = (&stored.credentials, &keeper.credentials);
            if (found.identity(), found.cluster_id()) != (own.identity(), own.cluster_id()) {
                return Err(failed(format!("{} is now another node's", keeper.dir.display())));
            }
            pending.take_if(|it| it.request.certificate_pem != found.certificate_pem());
            work(&keeper, stored, &mut pending)
        })
        .await
    }

    fn reload(&self) -> Result<NodeKeys> {
        let stored = Contents::load(&self.dir)?;
        self.checker.trust_only(&stored.keyring);
        self.credentials.replace(&stored.credentials);
        *self.in_use.write() = stored;
        Ok(self.show())
    }
}
