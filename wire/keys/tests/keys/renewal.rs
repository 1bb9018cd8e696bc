use std::fs;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use stillpoint_protocol::{CertificateRequest, Identity};
use stillpoint_transport::pki::{Authority, CERTIFICATE_FILE, Credentials, NewKey, Subject};

use crate::rig::Folders;

const ADDRESSES: [&str; 3] = ["10.0.0.11", "fd00::11", "a.example"];

fn host_a(authority: &Authority, generation: u32) -> Credentials {
    let (key, subject) = (NewKey::generate().unwrap(), Subject::host("a", generation));
    let certificate = authority.certify(&subject, &ADDRESSES.map(Into::into), &key.public_pem());
    key.into_credentials(authority.ca_pem().into(), certificate.unwrap()).unwrap()
}

#[test]
fn a_renewal_keeps_the_name_the_generation_and_the_addresses() {
    let (authority, key) = (Authority::generate().unwrap(), NewKey::generate().unwrap());
    let old = host_a(&authority, 3);
    let pem = authority.renew(old.identity(), &old.request_for(&key).unwrap(), &old).unwrap();

    let der = CertificateDer::from_pem_slice(pem.as_bytes()).unwrap();
    let names = |address: &str| {
        let name = ServerName::try_from(address).unwrap();
        rustls::client::verify_server_name(&(&der).try_into().unwrap(), &name).is_ok()
    };
    assert!(ADDRESSES.into_iter().all(names) && !names("10.0.0.12"));
    let dir = tempfile::tempdir().unwrap();
    key.into_credentials(old.ca_pem(), pem).unwrap().save(dir.path()).unwrap();
    assert_eq!(Subject::in_folder(dir.path()).unwrap(), Subject::host("a", 3));
}

#[test]
fn only_the_holder_of_a_good_certificate_has_it_renewed() {
    let (authority, key) = (Authority::generate().unwrap(), NewKey::generate().unwrap());
    let judge = authority.issue(&Identity::Controller, &[]).unwrap();
    judge.revoked().ask(|id| id == Subject::host("a", 0).revocation_id());
    let [revoked, good] = [0, 1].map(|it| host_a(&authority, it).request_for(&key).unwrap());
    let foreign = host_a(&Authority::generate().unwrap(), 1).request_for(&key).unwrap();
    let borrowed = CertificateRequest { signature: revoked.signature.clone(), ..good.clone() };
    for (host, request, why) in [
        ("a", revoked, "is revoked"),
        ("a", foreign, "not from this cluster"),
        ("a", borrowed, "another key"),
        ("b", good, "another node's"),
    ] {
        let refusal = authority.renew(&Identity::Host(host.into()), &request, &judge).unwrap_err();
        assert!(refusal.to_string().contains(why), "{refusal}");
    }
}

#[tokio::test]
async fn a_crash_between_the_writes_of_key_and_certificate_loses_neither() {
    let folders = Folders::new();
    let file = folders.of("a").join(CERTIFICATE_FILE);
    let old = fs::read(&file).unwrap();
    folders.start().await.replace_keys(0).await.unwrap();
    let new = fs::read(&file).unwrap();
    fs::write(&file, old).unwrap();

    let cluster = folders.start().await;
    cluster.assert_whole().await;
    cluster.nodes[2].keeper.repair().unwrap();
    assert_eq!(fs::read(&file).unwrap(), new);
}
