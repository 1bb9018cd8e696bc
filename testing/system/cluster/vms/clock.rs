//! The time that a VM finds when it boots.

use std::os::unix::fs::FileExt;

use anyhow::ensure;
use jiff::Timestamp;
use stillpoint_api::{Recover, Restart};

use crate::harness::*;
use crate::vm_copies::lab_for;
use crate::vm_files::{on_disk, path, publish};

/// Stops the battery clock, prints its registers 0 to 9 on the serial port, and halts.
const READER: &[u8] = b"\xfa\xb0\x0b\xe6\x70\xb0\x82\xe6\x71\xba\xf8\x03\x31\xdb\
    \x88\xd8\xe6\x70\xe4\x71\xee\x43\x80\xfb\x0a\x72\xf3\xf4\xeb\xfd";

async fn time_at_boot(log: &str, boot: usize) -> Timestamp {
    eventually("it has booted", async || {
        let printed = std::fs::read(log)?;
        ensure!(printed.len() >= 10 * boot);
        let [second, _, minute, _, hour, _, _, day, month, year] = printed.as_chunks().0[boot - 1];
        Ok(format!("20{year:02x}-{month:02x}-{day:02x}T{hour:02x}:{minute:02x}:{second:02x}Z")
            .parse()?)
    })
    .await
}

#[tokio::test]
async fn a_boot_gets_the_time_of_day_however_long_the_vm_has_stood_still() {
    let Some(lab) = lab_for("a VM's clock", |_| {}).await else { return };
    let log = path(&lab, "log");
    let guest = on_disk("g", &publish(&lab, "disk", READER), false, Some(&log));
    let created = lab.create(NewGuest { state: Some(GuestState::Paused), ..guest }).await;
    let mut epoch = created.holds[0].epoch;
    for (boot, to) in [(1, B), (2, A)] {
        lab.move_to("g", to).await;
        sleep(unit::<Span>("3s").0).await;
        let earliest = Timestamp::now().as_second() - 1;
        lab.resume("g", epoch).await;
        if boot > 1 {
            lab.cli("guest reboot g").await.done();
        }
        let found = time_at_boot(&log, boot).await.as_second();
        assert!(found >= earliest, "boot {boot} is {} s behind", earliest - found);
        assert!(found <= Timestamp::now().as_second() + 1);
        epoch = lab.pause("g").await.epoch;
    }
}

/// Flips the lowest bit of the hour, lets the clock run, and halts.
const SHIFTER: &[u8] =
    b"\xb0\x04\xe6\x70\xe4\x71\x34\x01\xe6\x71\xb0\x0b\xe6\x70\xb0\x02\xe6\x71\xf4\xeb\xfd";

/// Its first boot sets its clock an hour off, and later ones only read it. Returns its log.
async fn create_in_local_time(lab: &Lab, restart: Restart) -> String {
    let (log, reading) = (path(lab, "log"), &READER[..READER.len() - 3]);
    let disk = publish(lab, "disk", &[reading, SHIFTER].concat());
    lab.create(NewGuest { restart, ..on_disk("g", &disk, false, Some(&log)) }).await;
    time_at_boot(&log, 1).await;
    std::fs::File::options().write(true).open(disk).unwrap().write_all_at(READER, 0).unwrap();
    // Its host and that one's neighbours store the offset within two seconds.
    sleep(unit::<Span>("5s").0).await;
    log
}

async fn assert_is_an_hour_off(log: &str, boot: usize) {
    let off_s = time_at_boot(log, boot).await.as_second() - Timestamp::now().as_second();
    assert!((3300..3900).contains(&off_s.abs()), "boot {boot} is {off_s} s off UTC");
}

#[tokio::test]
async fn a_vm_keeps_its_time_zone_through_a_power_cut() {
    let Some(lab) = lab_for("a VM's time zone", |_| {}).await else { return };
    let log = create_in_local_time(&lab, Restart::OnFailure).await;
    lab.recover(lab.fault(FaultKind::PowerOff, A).await).await;
    assert_is_an_hour_off(&log, 2).await;
}

#[tokio::test]
async fn a_vm_keeps_its_time_zone_when_it_is_booted_afresh() {
    let Some(lab) = lab_for("a VM's time zone", |_| {}).await else { return };
    let log = create_in_local_time(&lab, Restart::Never).await;
    lab.fault(FaultKind::KillGuest, A).await;
    lab.assert_lost("g").await;
    let afresh = Recover { afresh: true, ..Recover::default() };
    eventually("it is booted", async || Ok(lab.api.recover("g", afresh.clone()).await?)).await;
    assert_is_an_hour_off(&log, 2).await;
}

#[tokio::test]
async fn a_vm_keeps_its_time_zone_when_it_is_restored_from_a_backup() {
    let Some(lab) = lab_for("a VM's time zone", |_| {}).await else { return };
    let (log, dir) = (create_in_local_time(&lab, Restart::Never).await, scratch());
    super::backups::take(&lab, dir.path()).await;
    lab.cli("guest delete g").await.done();
    run(lab.command(&format!("backup restore . --host {B}")).current_dir(&dir)).await.done();
    assert_is_an_hour_off(&log, 2).await;
}

#[tokio::test]
async fn a_create_gives_a_time_zone_and_its_repeat_cannot_give_another() {
    let Some(lab) = lab_for("a VM's time zone", |_| {}).await else { return };
    let (log, disk) = (path(&lab, "log"), publish(&lab, "disk", READER));
    let ahead_by = |offset_s| NewGuest {
        clock_offset_s: Some(offset_s),
        request_id: Some("once".into()),
        ..on_disk("g", &disk, false, Some(&log))
    };
    refused(lab.api.create_guest(ahead_by(1)).await, Code::Invalid);
    lab.create(ahead_by(3600)).await;
    assert_is_an_hour_off(&log, 1).await;
    let refusal = refused(lab.api.create_guest(ahead_by(7200)).await, Code::Invalid);
    assert!(refusal.detail.contains("request id"), "{refusal}");
}
