//! New guests from snapshot files.

use std::io::Write;
use std::time::Duration;

use rustix::fs::{CWD, Mode, mkfifoat};
use serde_json::json;
use stillpoint_machine::snapshot::{Encoder, Header, encode_page};
use stillpoint_machine::{MachineError, Origin, PAGE_BYTES, Saved, Start};
use tokio::time::{sleep, timeout};

use crate::rig::*;

#[tokio::test]
async fn a_snapshot_is_restored_whole_or_refused() {
    let rig = Rig::new();
    // Large enough that several threads restore it.
    let guest = rig.guest(shape(2, 64), Start::Running, json!({"write_rate": "max"})).await;
    assert!(matches!(guest.save_vcpus().await, Err(MachineError::Invalid(_))), "it is running");
    until_every_vcpu_steps(&guest).await;
    let epoch = pause(&guest).await;
    let saved = guest.save_vcpus().await.unwrap();
    let (request_id, rescue) = (None, None);
    let header =
        Header { shape: guest.shape().clone(), epoch, saved: saved.clone(), request_id, rescue };
    let (mut encoder, mut file) = Encoder::new(&header);
    let start = file.len();
    for (number, page) in (0..).zip(read_pages(&guest).await) {
        if page != [0; PAGE_BYTES] {
            encode_page(&mut file, number, &page);
        }
    }
    encoder.add(&file[start..]);
    file.extend(encoder.finish());

    let folder = tempfile::tempdir().unwrap();
    let restore = async |bytes: &[u8], vcpus| {
        let path = folder.path().join("snapshot").display().to_string();
        std::fs::write(&path, bytes).unwrap();
        rig.launch(
            &shape(vcpus, 64),
            Origin::Snapshot {
                path,
                start: Start::Paused,
                first_epoch: 0,
                stops: Default::default(),
            },
        )
        .await
    };
    let restored = restore(&file, 2).await.unwrap();
    assert_eq!(assert_checksums_agree(&restored).await, saved.checksum);
    assert_eq!(steps(&restored).await, steps(&guest).await);
    resume(&restored, 1).await;
    until_every_vcpu_steps(&restored).await;

    let mut flipped = file.clone();
    flipped[file.len() - 100] ^= 1;
    for (bytes, vcpus, cause) in [
        (&flipped[..], 2, "damaged"),
        (&file[..file.len() - 1], 2, "cut short"),
        (&file, 4, "2 vCPUs"),
    ] {
        match restore(bytes, vcpus).await.map(drop) {
            Err(MachineError::Invalid(text)) => assert!(text.contains(cause), "{text}"),
            other => panic!("{other:?}"),
        }
    }
}

#[tokio::test]
async fn a_launch_is_given_up_if_its_file_hangs_and_not_if_it_is_slow() {
    let (rig, folder) = (Rig::new(), tempfile::tempdir().unwrap());
    let launch_from = async |name: &str| {
        let path = folder.path().join(name);
        mkfifoat(CWD, &path, Mode::RWXU).unwrap();
        let path = path.display().to_string();
        let origin = Origin::Rescue {
            path,
            generation: 1,
            needs_memory: false,
            fits_local_disks: false,
            stops: Default::default(),
        };
        let shape = shape(1, 1);
        let launched = timeout(Duration::from_secs(150), rig.launch(&shape, origin)).await;
        launched.expect("it waits for ever").map(drop).unwrap_err().to_string()
    };
    let (slow, hung) = (launch_from("slow"), launch_from("hung"));
    let saved = Saved { checksum: 0, bytes: vec![0; 4096] };
    let header = Header { shape: shape(1, 1), epoch: 0, saved, request_id: None, rescue: None };
    let trickle = async {
        // A pipe that is open both ways never waits for its other end.
        let path = folder.path().join("slow");
        let mut file = std::fs::File::options().read(true).write(true).open(path).unwrap();
        for byte in Encoder::new(&header).1 {
            file.write_all(&[byte]).unwrap();
            sleep(Duration::from_millis(500)).await;
        }
    };
    let outlasted = async {
        let refusal = hung.await;
        sleep(Duration::from_secs(6)).await;
        refusal
    };
    tokio::select! {
        biased;
        refusal = slow => panic!("a slow file is given up: {refusal}"),
        () = trickle => unreachable!("the header is longer than that"),
        refusal = outlasted => assert!(refusal.contains("no progress"), "{refusal}"),
    }
}
