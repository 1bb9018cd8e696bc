//! The runner's part in a stream that saves the VM.
//!
//! QEMU ends a stream only for a guest that is stopped, since the acknowledgement for which it
//! otherwise waits never comes. It then waits to be told to write the devices.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use stillpoint_supervisor::clock::nanos;

use super::{MIGRATING, MOMENT, Runner};
use crate::board::brake::IN_CD_COMMAND;
use crate::process::qmp::Qmp;
use crate::stream::outgoing::Outgoing;

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// With so little left, QEMU takes a stopped guest for drained.
const DRAINED_AT_BYTES: u64 = 256 << 10;
/// QEMU clears away a stream a moment after it has ended, and until then refuses the next.
const START_TRIES: u32 = 200;
const START_AGAIN_AFTER: Duration = Duration::from_millis(5);
/// A stream that QEMU has not ended by then is waited for in the background, less often.
const ENDS_WITHIN: Duration = Duration::from_millis(250);

pub struct Sending {
    outgoing: Arc<Outgoing>,
    status: String,
    has_news: bool,
    /// The guest should have been running since then.
    stalled_since: Option<Instant>,
    /// What QEMU had written just after the guest was last resumed.
    written_at_resumption: Option<u64>,
    /// QEMU has been told to give it up.
    is_cancelled: bool,
}

fn set_capabilities(qmp: &mut Qmp, state: bool) -> io::Result<()> {
    let capabilities = [
        "events",
        "return-path",
        "switchover-ack",
        "pause-before-switchover",
        "late-block-activate",
    ];
    let capabilities = capabilities.map(|name| json!({"capability": name, "state": state}));
    qmp.call("migrate-set-capabilities", json!({"capabilities": capabilities})).map(drop)
}

pub fn configure(qmp: &mut Qmp) -> io::Result<()> {
    set_capabilities(qmp, true)?;
    let parameters = json!({
        // The reader sets the pace.
        "max-bandwidth": 1u64 << 40,
        "downtime-limit": 1,
        "avail-switchover-bandwidth": DRAINED_AT_BYTES * 1000,
    });
    qmp.call("migrate-set-parameters", parameters).map(drop)
}

fn is_cleared_away(qmp: &mut Qmp) -> io::Result<bool> {
    let links = qmp.ask("query-yank", json!({}))?.unwrap_or_default();
    Ok(links.as_array().is_some_and(|all| all.iter().all(|it| it["type"] != "migration")))
}

/// QEMU 11 refuses `cont` for good, if it could not take its disks back when a stream failed. Only a
/// stream that completes ends that. Its guest is stopped, so each pass of the loop has less to send.
fn send_to_nowhere(qmp: &mut Qmp) -> io::Result<()> {
    set_capabilities(qmp, false)?;
    let uri = qmp.hand_sink()?;
    if qmp.ask("migrate", json!({"uri": uri}))?.is_ok() {
        while !is_cleared_away(qmp)? {
            std::thread::sleep(LOOK_EVERY);
        }
    }
    configure(qmp)
}

impl Sending {
    pub fn hear(&mut self, event: &Value) {
        if event["event"] == "MIGRATION" {
            self.status = event["data"]["status"].as_str().unwrap_or_default().into();
            self.has_news = true;
        }
    }

    /// QEMU takes a sleeping guest for stopped when it ends a stream, and for running afterwards.
    /// A stream that is drained has already stored that the guest is awake.
    pub fn note_sleep(&mut self) {
        self.written_at_resumption = Some(u64::MAX);
        if self.is_drained() {
            self.outgoing.fail("the VM fell asleep just as its stream was drained");
        }
    }

    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// Whether the guest cannot run before the stream is over. It stalls if it `is_due` to.
    pub fn keeps_guest(&mut self, is_due: bool) -> bool {
        let keeps = !self.is_cancelled || self.is_drained();
        let since = &mut self.stalled_since;
        *since = (keeps && is_due).then(|| since.unwrap_or_else(Instant::now));
        keeps
    }

    fn is_drained(&self) -> bool {
        matches!(self.status.as_str(), "pre-switchover" | "device")
    }

    fn has_ended(&self) -> bool {
        matches!(self.status.as_str(), "failed" | "cancelled" | "completed")
    }
}

impl Runner<'_> {
    /// Returns how soon to call it again.
    pub(super) fn tend_stream(&mut self) -> io::Result<Option<Duration>> {
        let Some(sending) = &mut self.sending else { return self.begin_stream() };
        if sending.is_cancelled {
            if self.has_stream_gone()? {
                return Ok(Some(Duration::ZERO));
            } else if let Some(next) = &self.shared.board.lock().outgoing {
                next.fail("QEMU has not ended an earlier stream of the VM");
            }
            return Ok(Some(ENDS_WITHIN));
        }
        let outgoing = sending.outgoing.clone();
        let mut course = outgoing.course.lock();
        let may_end = sending.is_drained() && self.pass.is_none();
        let ends_now = may_end && !std::mem::replace(&mut course.is_ending, true);
        let seems_whole = std::mem::take(&mut course.seems_whole);
        drop(course);

        if outgoing.is_over() || sending.has_ended() {
            let cause = format!("QEMU gave up its stream: {}", self.migration_error()?);
            self.give_up_stream(&cause)?;
        } else if ends_now {
            // It is refused only if the stream has just failed.
            let _ = self.qmp.ask("migrate-continue", json!({"state": "pre-switchover"}))?;
        } else if seems_whole {
            // QEMU answers nothing while it writes the devices. If a page only looked like the end,
            // the relay finds another one.
            self.status()?;
            outgoing.close();
        } else {
            return Ok(None);
        }
        Ok(Some(Duration::ZERO))
    }

    fn begin_stream(&mut self) -> io::Result<Option<Duration>> {
        let Some(outgoing) = self.shared.board.lock().outgoing.clone() else { return Ok(None) };
        let is_early = outgoing.course.lock().is_in_preface;
        if is_early || std::mem::replace(&mut outgoing.course.lock().has_begun, true) {
            return Ok(None);
        }
        let is_snapshot = self.pass.is_none() && self.shared.signals.wish.lock().has_right;
        if self.has_ejected {
            // Under emulation, QEMU would wait for that vCPU for ever.
            outgoing.fail("the guest has ejected a vCPU or a device, so QEMU cannot send it");
            return Ok(None);
        } else if is_snapshot && self.brake.is_in_cd_command(&mut self.qmp)? {
            outgoing.fail(IN_CD_COMMAND);
            return Ok(None);
        }
        // If this process dies, QEMU must not see its stream fail and take its disks back, even for
        // the moment that it has left.
        self.watching_for_hang(|it| it.qmp.store("far-end", &outgoing.socket))?;
        for tries_left in (0..START_TRIES).rev() {
            let uri = self.watching_for_hang(|it| it.qmp.hand(&outgoing.qemus))?;
            // The last stream's events are not this one's.
            self.hear()?;
            match self.watching_for_hang(|it| it.qmp.ask("migrate", json!({"uri": uri})))? {
                Ok(_) => break,
                Err(cause) if tries_left == 0 => {
                    outgoing.fail(format!("QEMU cannot send the VM: {cause}"));
                    return Ok(Some(Duration::ZERO));
                }
                Err(_) => {
                    self.follow_gate()?;
                    std::thread::sleep(START_AGAIN_AFTER);
                }
            }
        }
        self.sending = Some(Sending {
            outgoing,
            status: String::new(),
            has_news: false,
            stalled_since: None,
            written_at_resumption: None,
            is_cancelled: false,
        });
        Ok(Some(Duration::ZERO))
    }

    /// Returns with QEMU as it was before the stream stopped its guest, unless that takes long.
    pub(super) fn give_up_stream(&mut self, cause: &str) -> io::Result<()> {
        let Some(sending) = &mut self.sending else { return Ok(()) };
        sending.outgoing.fail(cause);
        if !std::mem::replace(&mut sending.is_cancelled, true) {
            self.watching_for_hang(|it| it.qmp.call("migrate_cancel", json!({})))?;
        }
        let began = Instant::now();
        while !self.has_stream_gone()? && began.elapsed() < ENDS_WITHIN {
            std::thread::sleep(MOMENT);
        }
        Ok(())
    }

    /// Forgets the stream if so.
    fn has_stream_gone(&mut self) -> io::Result<bool> {
        // In this order, since a stream that has not ended may yet stop the guest.
        let has_ended = self.sending.as_ref().is_none_or(Sending::has_ended);
        if self.watching_for_hang(Self::status)? == MIGRATING || !has_ended {
            if has_ended && is_cleared_away(&mut self.qmp)? && self.status()? == MIGRATING {
                send_to_nowhere(&mut self.qmp)?;
            }
            return Ok(false);
        }
        self.shared.board.lock().lacks_disks = self.pass.is_none();
        if let Some(since) = self.sending.take().and_then(|it| it.stalled_since) {
            self.shared.signals.gauges.note_stall(nanos(since.elapsed()));
        }
        Ok(true)
    }

    pub(super) fn note_resumption(&mut self) -> io::Result<()> {
        if let Some(sending) = &mut self.sending {
            sending.written_at_resumption = written(&mut self.qmp)?;
        }
        Ok(())
    }

    /// The stream has stopped the guest. If it found it running, it runs it again when it fails.
    ///
    /// That takes a decision from before the last `cont`, after which QEMU writes nothing more.
    pub(super) fn may_resume_by_itself(&mut self) -> io::Result<bool> {
        match self.sending.as_ref().and_then(|sending| sending.written_at_resumption) {
            Some(then) => Ok(written(&mut self.qmp)? <= Some(then)),
            None => Ok(false),
        }
    }
}

/// None before the stream has begun, and after it has failed.
fn written(qmp: &mut Qmp) -> io::Result<Option<u64>> {
    Ok(qmp.call("query-migrate", json!({}))?["ram"]["transferred"].as_u64())
}
