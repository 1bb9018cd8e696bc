//! The files with which a controller or a member speaks to etcd, through a rotation.
//!
//! A crash after any one write leaves a folder that works.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use stillpoint_protocol::{CertificateRequest, EtcdAuthority, EtcdKeys, FIRST_KEYS, Identity};

use super::files::{read, write_private};
use super::*;

/// Inside the identity folder of a controller or a member: `ca.pem`, `cert.pem` and `key.pem`.
pub const ETCD_FOLDER: &str = "etcd";

/// A member's key that waits for its certificate.
const NEXT_KEY_FILE: &str = "next-key.pem";

/// Comes before each certificate in `ca.pem`, with its id. Readers of PEM skip such lines.
const HEADING: &str = "# authority ";

pub struct EtcdFolder(PathBuf);

impl EtcdFolder {
    pub fn of(identity: &Path) -> Self {
        Self(identity.join(ETCD_FOLDER))
    }

    /// Whom it trusts, and which of them has signed its certificate. It has no secrets.
    pub fn keys(&self) -> Result<EtcdKeys> {
        let authorities = parse(&read(&self.0, CA_FILE)?)?;
        let own = self.credentials(&authorities)?;
        let issuer = authorities.iter().rfind(|(_, it)| own.is_signed_by(&it.ca_pem));
        Ok(EtcdKeys {
            signs: issuer.map_or(FIRST_KEYS, |(id, _)| *id),
            authorities,
            enforced: FIRST_KEYS,
        })
    }

    /// Those from which a controller's next rotation starts. None if the files are for an etcd of
    /// the operator's own.
    pub fn keys_to_rotate(&self, stored: Option<EtcdKeys>) -> Option<EtcdKeys> {
        let found = self.keys().ok()?;
        let Some(stored) = stored else { return Authority::load(&self.0).ok().map(|_| found) };
        let is_found = |it: &EtcdAuthority| {
            found.authorities.values().any(|other| other.ca_pem.trim() == it.ca_pem.trim())
        };
        stored.authorities.values().any(is_found).then_some(stored)
    }

    /// Gives a controller these keys.
    pub fn store(&self, keys: &EtcdKeys) -> Result<()> {
        write_private(&self.0, CA_FILE, print(keys))?;
        let Some(signer) = keys.authorities.get(&keys.signs) else { return Ok(()) };
        signer.client_pem.iter().try_for_each(|pem| self.store_pair(pem))?;
        signer.ca_key_pem.iter().try_for_each(|pem| write_private(&self.0, CA_KEY_FILE, pem))
    }

    /// Has a member trust these authorities. It never drops that of its own certificate.
    pub fn trust(&self, news: &EtcdKeys) -> Result<()> {
        let old = self.keys()?;
        let mut new = old.clone();
        new.merge(EtcdKeys { signs: old.signs, enforced: old.enforced, ..news.clone() });
        if new != old {
            self.credentials(&new.authorities)?;
            write_private(&self.0, CA_FILE, print(&new))?;
        }
        Ok(())
    }

    /// Asks for a member's next certificate. A repeat names the same key, until that has one.
    pub fn request(&self) -> Result<CertificateRequest> {
        let key = match self.next_key_pem()? {
            Some(pem) => NewKey::from_pem(&pem)?,
            None => {
                let key = NewKey::generate()?;
                write_private(&self.0, NEXT_KEY_FILE, key.0.serialize_pem())?;
                key
            }
        };
        self.credentials(&self.keys()?.authorities)?.request_for(&key)
    }

    /// Refuses a certificate that is not for the requested key, or that no trusted authority signed.
    pub fn install(&self, certificate_pem: &str) -> Result<()> {
        let key_pem = read(&self.0, NEXT_KEY_FILE)?;
        let pair = key_pem.clone() + certificate_pem;
        credentials(&self.keys()?.authorities, certificate_pem, &key_pem)?;
        write_private(&self.0, KEY_FILE, pair)?;
        self.repair()
    }

    /// Completes an [`install`](Self::install). It must come before etcd reads the files.
    pub fn repair(&self) -> Result<()> {
        let Some(next) = self.next_key_pem()? else { return Ok(()) };
        if let Some(certificate_pem) = read(&self.0, KEY_FILE)?.strip_prefix(&next) {
            write_private(&self.0, CERTIFICATE_FILE, certificate_pem)?;
            let path = self.0.join(NEXT_KEY_FILE);
            fs::remove_file(&path).map_err(|cause| PkiError::File { path, cause })?;
        }
        Ok(())
    }

    pub fn check_writable(&self) -> Result<()> {
        let probe = tempfile::NamedTempFile::new_in(&self.0);
        probe.map(drop).map_err(|cause| PkiError::File { path: self.0.clone(), cause })
    }

    fn next_key_pem(&self) -> Result<Option<String>> {
        let path = self.0.join(NEXT_KEY_FILE);
        stillpoint_os::read_if_present(&path).map_err(invalid(path.display()))
    }

    /// The key's file gets the certificate too, so that a crash between the two writes leaves a pair.
    fn store_pair(&self, pem: &str) -> Result<()> {
        write_private(&self.0, KEY_FILE, pem)?;
        write_private(&self.0, CERTIFICATE_FILE, certificate_in(pem))
    }

    fn credentials(&self, authorities: &BTreeMap<u64, EtcdAuthority>) -> Result<Credentials> {
        let key_pem = read(&self.0, KEY_FILE)?;
        credentials(authorities, &read(&self.0, CERTIFICATE_FILE)?, &key_pem).or_else(|error| {
            credentials(authorities, certificate_in(&key_pem), &key_pem).map_err(|_| error)
        })
    }
}

pub fn new_etcd_authority() -> Result<EtcdAuthority> {
    let authority = Authority::generate()?;
    let key = NewKey::generate()?;
    let certificate = authority.certify(&Identity::Controller.into(), &[], &key.public_pem())?;
    Ok(EtcdAuthority {
        ca_pem: authority.ca_pem().into(),
        ca_key_pem: Some(authority.key_pem()),
        client_pem: Some(key.0.serialize_pem() + &certificate),
    })
}

/// A certificate from the authority that signs, with the addresses of the member's old one.
pub fn certify_etcd_member(keys: &EtcdKeys, request: &CertificateRequest) -> Result<String> {
    let Some(EtcdAuthority { ca_pem, ca_key_pem: Some(key_pem), client_pem: Some(client) }) =
        keys.authorities.get(&keys.signs)
    else {
        return Err(PkiError::Invalid("this controller lacks the key of etcd's authority".into()));
    };
    let judge = credentials(&keys.authorities, certificate_in(client), client)?;
    Authority::from_pem(ca_pem, key_pem)?.renew(&Identity::Controller, request, &judge)
}

fn credentials(
    authorities: &BTreeMap<u64, EtcdAuthority>,
    certificate_pem: &str,
    key_pem: &str,
) -> Result<Credentials> {
    let all = Vec::from_iter(authorities.values().map(|it| &*it.ca_pem));
    Credentials::new(&all, all.concat(), certificate_pem.into(), key_pem.into())
}

fn certificate_in(pem: &str) -> &str {
    pem.find("-----BEGIN CERTIFICATE").map_or("", |start| &pem[start..])
}

/// The one that signs comes first, which is where [`Authority::load`] looks for it.
fn print(keys: &EtcdKeys) -> String {
    let mut all = Vec::from_iter(&keys.authorities);
    all.sort_by_key(|(id, _)| **id != keys.signs);
    all.iter().map(|(id, it)| format!("{HEADING}{id}\n{}\n", it.ca_pem.trim())).collect()
}

/// A file without headings has the first authority.
fn parse(text: &str) -> Result<BTreeMap<u64, EtcdAuthority>> {
    let authority = |pem: &str| EtcdAuthority { ca_pem: pem.into(), ..Default::default() };
    let Some(rest) = text.strip_prefix(HEADING) else {
        return Ok([(FIRST_KEYS, authority(text))].into());
    };
    let entry = |part: &str| {
        let (id, pem) = part.split_once('\n')?;
        Some((id.trim().parse().ok()?, authority(pem)))
    };
    let all: Option<_> = rest.split(HEADING).map(entry).collect();
    all.ok_or_else(|| PkiError::Invalid(format!("a heading in etcd's {CA_FILE} is damaged")))
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEW: u64 = 7;

    /// A member's identity folder, and the keys at which a new authority signs.
    fn member() -> (tempfile::TempDir, EtcdFolder, EtcdKeys) {
        let identity = tempfile::tempdir().unwrap();
        let folder = EtcdFolder::of(identity.path());
        let first = Authority::generate().unwrap();
        first.issue(&Identity::Controller, &["10.0.0.1".into()]).unwrap().save(&folder.0).unwrap();
        let mut keys = EtcdKeys { signs: NEW, ..folder.keys().unwrap() };
        keys.authorities.insert(NEW, new_etcd_authority().unwrap());
        (identity, folder, keys)
    }

    fn dropped(mut keys: EtcdKeys) -> EtcdKeys {
        keys.drop_before(NEW);
        keys.without_secrets()
    }

    #[test]
    fn a_member_keeps_its_addresses_and_trusts_no_dropped_authority_again() {
        let (_identity, folder, keys) = member();
        let (old_key, public) =
            (read(&folder.0, KEY_FILE).unwrap(), keys.clone().without_secrets());
        folder.trust(&public).unwrap();
        assert!(folder.trust(&dropped(keys.clone())).is_err(), "it would lock itself out");
        let request = folder.request().unwrap();
        assert_eq!(folder.request().unwrap().public_key_pem, request.public_key_pem);
        folder.install(&certify_etcd_member(&keys, &request).unwrap()).unwrap();
        folder.trust(&dropped(keys.clone())).unwrap();
        folder.trust(&public).unwrap();

        let end = folder.keys().unwrap();
        assert_eq!(end.stage(), dropped(keys).stage());
        assert!(folder.credentials(&end.authorities).unwrap().is_valid_for("10.0.0.1"));
        assert!(!read(&folder.0, KEY_FILE).unwrap().contains(&old_key));
    }

    #[test]
    fn a_member_takes_no_certificate_for_another_key_or_from_a_stranger() {
        let (_identity, folder, keys) = member();
        let request = folder.request().unwrap();
        let certificate = certify_etcd_member(&keys, &request).unwrap();
        assert!(folder.install(&certificate).is_err(), "it does not trust the signer yet");
        folder.trust(&keys.clone().without_secrets()).unwrap();
        let anothers = keys.authorities[&NEW].client_pem.as_deref().unwrap();
        assert!(folder.install(certificate_in(anothers)).is_err());
        assert_eq!(folder.keys().unwrap().signs, FIRST_KEYS);

        let (_identity, stranger, _) = member();
        assert!(certify_etcd_member(&keys, &stranger.request().unwrap()).is_err());
    }

    #[test]
    fn a_crash_between_a_members_key_and_its_certificate_is_repaired() {
        let (_identity, folder, keys) = member();
        folder.trust(&keys.clone().without_secrets()).unwrap();
        let certificate = certify_etcd_member(&keys, &folder.request().unwrap()).unwrap();
        let pair = read(&folder.0, NEXT_KEY_FILE).unwrap() + &certificate;
        write_private(&folder.0, KEY_FILE, pair).unwrap();
        assert_eq!(folder.keys().unwrap().signs, NEW);
        folder.repair().unwrap();
        assert_eq!(read(&folder.0, CERTIFICATE_FILE).unwrap(), certificate);
        assert_eq!(folder.next_key_pem().unwrap(), None);
    }

    #[test]
    fn only_a_folder_whose_authority_is_ours_is_rotated() {
        let (_identity, theirs, keys) = member();
        let (_identity, ours, _) = member();
        assert_eq!(ours.keys_to_rotate(None), None, "it lacks the authority's key");
        ours.store(&keys).unwrap();
        assert_eq!(ours.keys_to_rotate(None).unwrap().stage(), keys.stage());
        assert_eq!(ours.keys_to_rotate(Some(keys.clone())), Some(keys.clone()));
        let mut later = keys;
        later.drop_before(NEW);
        assert_eq!(theirs.keys_to_rotate(Some(later)), None);
    }
}
