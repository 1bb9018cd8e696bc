//! Certificates as they are made, stored and checked.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use stillpoint_protocol::Identity;
use stillpoint_transport::pki::{
    Authority, CA_FILE, CA_KEY_FILE, CLUSTER_ID_FILE, Credentials, KEY_FILE, cluster_id_in,
};

fn host(name: &str) -> Identity {
    Identity::Host(name.to_owned())
}

fn saved_node(dir: &Path) {
    let authority = Authority::generate().unwrap();
    authority.save(dir).unwrap();
    authority.issue(&host("a"), &[]).unwrap().save(dir).unwrap();
}

#[test]
fn a_reloaded_authority_issues_for_the_same_cluster() {
    let dir = tempfile::tempdir().unwrap();
    saved_node(dir.path());
    let first = Credentials::load(dir.path()).unwrap();
    let authority = Authority::load(dir.path()).unwrap();
    for identity in [Identity::Controller, host("Rack_7-a"), host("controller"), host("_")] {
        let names = ["10.0.0.1", "::1", "a.example.org"].map(String::from);
        let issued = authority.issue(&identity, &names).unwrap();
        assert_eq!(issued.identity(), &identity);
        assert_eq!(issued.cluster_id(), first.cluster_id());
    }
}

#[test]
fn keys_are_private_to_their_owner() {
    let parent = tempfile::tempdir().unwrap();
    let dir = parent.path().join("identity");
    saved_node(&dir);
    let mode = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    assert_eq!(mode(&dir), 0o700);
    assert_eq!(mode(&dir.join(KEY_FILE)), 0o600);
    assert_eq!(mode(&dir.join(CA_KEY_FILE)), 0o600);
}

#[test]
fn bad_names_are_refused() {
    let authority = Authority::generate().unwrap();
    for name in ["", "a/b", "../controller", "é"] {
        let error = authority.issue(&host(name), &[]).unwrap_err();
        assert!(error.to_string().contains("host's name"), "{error}");
    }
    for name in ["", "*.example.org", "a b", "10.0.0.1:7400"] {
        let error = authority.issue(&host("a"), &[name.to_owned()]).unwrap_err();
        assert!(error.to_string().contains("neither an IP address nor a DNS name"), "{error}");
    }
}

#[test]
fn a_file_from_another_cluster_is_named() {
    for (file, complaint) in [
        (CA_FILE, "ca.pem does not vouch for cert.pem"),
        (KEY_FILE, "key.pem does not belong to cert.pem"),
        (CA_KEY_FILE, "does not belong to ca.pem"),
    ] {
        let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        saved_node(ours.path());
        saved_node(theirs.path());
        fs::copy(theirs.path().join(file), ours.path().join(file)).unwrap();
        let error = Credentials::load(ours.path()).err().or(Authority::load(ours.path()).err());
        assert!(error.unwrap().to_string().contains(complaint), "{file}");
    }
}

#[test]
fn a_folder_without_a_stored_id_keeps_the_one_that_it_had() {
    let dir = tempfile::tempdir().unwrap();
    let released = "../../testing/system/released/0.1.0/ca.pem";
    fs::copy(Path::new(env!("CARGO_MANIFEST_DIR")).join(released), dir.path().join(CA_FILE))
        .unwrap();
    assert_eq!(cluster_id_in(dir.path()).unwrap(), "8a5631034a27b6ee");
    fs::write(dir.path().join(CLUSTER_ID_FILE), "../etc").unwrap();
    assert!(cluster_id_in(dir.path()).unwrap_err().to_string().contains(CLUSTER_ID_FILE));
}
