//! New guests from snapshot files.

use serde_json::json;
use stillpoint_machine::snapshot::{Encoder, Header, encode_page};
use stillpoint_machine::{MachineError, Origin, PAGE_BYTES, Start};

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
            Origin::Snapshot { path, start: Start::Paused, first_epoch: 0 },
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
