//! The time that a VM finds when it boots.

use anyhow::ensure;
use jiff::Timestamp;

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
