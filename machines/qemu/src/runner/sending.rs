//! The runner's part in an outgoing stream.
//!
//! QEMU ends a stream only for a guest that is stopped, since the acknowledgement for which it
//! otherwise waits never comes. It then waits to be told to write the devices.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use stillpoint_machine::{PAGE_BYTES, RanOn};
use stillpoint_supervisor::clock::nanos;

use super::{MIGRATING, MOMENT, Runner};
use crate::process::qmp::Qmp;
use crate::stream::outgoing::{Course, Errand, Outgoing, PASS_ENDS_AT_BYTES, Stage};

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// A quiet guest makes thousands of passes a second.
const LOOK_AT_MOST_EVERY: Duration = Duration::from_millis(2);
/// QEMU clears away a stream a moment after it has ended, and until then refuses the next.
const START_TRIES: u32 = 200;
const START_AGAIN_AFTER: Duration = Duration::from_millis(5);
const SET_UP_WITHIN: Duration = Duration::from_secs(5);
/// A stream that QEMU has not ended by then is waited for in the background, less often.
const ENDS_WITHIN: Duration = Duration::from_millis(250);
/// A final pause would have to read the pages in doubt, which a short pass after a long one
/// settles. So the daemon is not told of that pass, unless they stay in doubt.
const FEW_DOUBTED_BYTES: u64 = 16 << 20;
const SETTLED_WITHIN: Duration = Duration::from_secs(1);

pub struct Sending {
    pub outgoing: Arc<Outgoing>,
    status: String,
    has_news: bool,
    pass: u64,
    looked_at: Instant,
    untold_since: Option<Instant>,
    slowdown: u8,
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
        "auto-converge",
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
        "avail-switchover-bandwidth": PASS_ENDS_AT_BYTES * 1000,
        "cpu-throttle-increment": 99,
        "throttle-trigger-threshold": 10,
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

/// QEMU flushes every vCPU's TLB when its memory map is rebuilt, which any write to the PAM
/// registers causes. They and the address port keep their values, so a stopped guest sees nothing.
fn flush_tlbs(qmp: &mut Qmp, pam: u32) -> io::Result<bool> {
    let mut ask = |line: String| {
        let answer = qmp.call("human-monitor-command", json!({"command-line": line}))?;
        let value = answer.as_str().and_then(|it| it.trim_end().rsplit_once("= 0x"));
        io::Result::Ok(value.and_then(|(_, digits)| u32::from_str_radix(digits, 16).ok()))
    };
    let Some(address) = ask("i /w 0xcf8".into())? else { return Ok(false) };
    ask(format!("o /w 0xcf8 {pam:#x}"))?;
    let registers = ask("i /w 0xcfc".into())?;
    if let Some(registers) = registers {
        ask(format!("o /w 0xcfc {registers:#x}"))?;
    }
    ask(format!("o /w 0xcf8 {address:#x}"))?;
    Ok(registers.is_some())
}

impl Sending {
    pub fn hear(&mut self, event: &Value) {
        if event["event"] == "MIGRATION" {
            self.status = event["data"]["status"].as_str().unwrap_or_default().into();
            self.has_news = true;
        } else if event["event"] == "MIGRATION_PASS" {
            self.pass = event["data"]["pass"].as_u64().unwrap_or_default();
        }
    }

    /// QEMU takes a sleeping guest for stopped when it ends a stream, and for running afterwards.
    /// A stream that is drained has already stored that the guest is awake.
    pub fn note_sleep(&mut self) {
        self.written_at_resumption = Some(u64::MAX);
        if self.is_drained() {
            self.outgoing.fail(RanOn::FellAsleep.to_string());
        }
    }

    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// Whether the guest cannot run before the stream is over. It stalls if it `is_due` to.
    pub fn keeps_guest(&self, is_due: bool) -> bool {
        let keeps = !self.outgoing.is_move() && !self.is_cancelled || self.is_drained();
        let since = &mut self.outgoing.course.lock().stalled_since;
        *since = (keeps && is_due).then(|| since.unwrap_or_else(Instant::now));
        keeps
    }

    fn is_drained(&self) -> bool {
        matches!(self.status.as_str(), "pre-switchover" | "device")
    }

    fn has_ended(&self) -> bool {
        matches!(self.status.as_str(), "failed" | "cancelled" | "completed")
    }

    /// Returns how soon to look again.
    fn look(&mut self, qmp: &mut Qmp) -> io::Result<Duration> {
        let is_new_pass = self.outgoing.course.lock().flow.pass != self.pass;
        let every = if is_new_pass { LOOK_AT_MOST_EVERY } else { LOOK_EVERY };
        if let Some(wait) = every.checked_sub(self.looked_at.elapsed()) {
            return Ok(wait);
        }
        let mut migration = qmp.call("query-migrate", json!({}))?;
        let ram = migration["ram"].take();
        self.looked_at = Instant::now();
        let figure = |name: &str| ram[name].as_u64().unwrap_or_default();
        let time_ms = migration["total-time"].as_u64().filter(|ms| *ms >= 1000);
        self.outgoing.course.lock().bytes_s =
            time_ms.map(|ms| (figure("transferred") / ms).saturating_mul(1000) as usize);
        self.outgoing.size_buffers(figure("remaining"));
        let unread_bytes = self.outgoing.naming().map_or(0, |naming| naming.unread_bytes());
        let Course { flow, spooled_bytes, doubted_bytes, .. } = &mut *self.outgoing.course.lock();
        flow.left_bytes = figure("remaining").saturating_add(*spooled_bytes as u64 + unread_bytes);
        flow.dirty_bytes_s = figure("dirty-pages-rate").saturating_mul(PAGE_BYTES as u64);
        self.pass = figure("dirty-sync-count");
        if flow.pass != self.pass {
            let is_unsettled = *doubted_bytes > FEW_DOUBTED_BYTES + 2 * flow.left_bytes;
            let since = *self.untold_since.get_or_insert(self.looked_at);
            if flow.pass < 2 || !is_unsettled || since.elapsed() > SETTLED_WITHIN {
                (flow.pass, flow.pass_bytes) = (self.pass, flow.left_bytes);
                self.untold_since.take_if(|_| !is_unsettled);
            }
        }
        Ok(LOOK_EVERY)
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
        course.flow.is_drained = sending.is_drained();
        let patience = match (outgoing.errand, course.stalled_since) {
            (Errand::Move { patience, .. }, Some(at)) => {
                Some(patience.saturating_sub(at.elapsed()))
            }
            _ => None,
        };
        let is_stopped = course.final_hold.is_some() && self.pass.is_none();
        if is_stopped && matches!(course.disks, Stage::Following(_)) {
            course.disks = Stage::Finishing;
            outgoing.news.notify_all();
        }
        let has_sent_disks = matches!(course.disks, Stage::None | Stage::Sent(_));
        let may_end = sending.is_drained() && is_stopped && has_sent_disks;
        let ends_now = may_end && !std::mem::replace(&mut course.is_ending, true);
        let (seems_whole, slowdown) = (std::mem::take(&mut course.seems_whole), course.slowdown);
        drop(course);

        if outgoing.is_over() || sending.has_ended() {
            let cause = format!("QEMU gave up its stream: {}", self.migration_error()?);
            self.give_up_stream(&cause)?;
        } else if patience == Some(Duration::ZERO) {
            self.give_up_stream(&RanOn::CouldNotWait.to_string())?;
        } else if ends_now {
            outgoing.size_buffers(u64::MAX);
            // It is refused only if the stream has just failed.
            let _ = self.qmp.ask("migrate-continue", json!({"state": "pre-switchover"}))?;
        } else if seems_whole {
            // QEMU answers nothing while it writes the devices. If a page only looked like the end,
            // the relay finds another one.
            self.status()?;
            let is_guarded = outgoing.shares_locks && !self.shared.locks().leaves_some_to_qemu;
            if outgoing.is_move() && !is_guarded {
                crate::migration::unguarded::note_departure(self.shared);
            }
            match outgoing.errand {
                Errand::Move { .. } if outgoing.shares_locks => self.shared.locks().hand_over(),
                Errand::Move { .. } => {
                    let released = self.shared.locks().release_to_qemu();
                    released.unwrap_or_else(|cause| outgoing.fail(cause.to_string()));
                }
                Errand::Save(_) => {}
            }
            outgoing.close();
        } else if sending.is_drained() {
            return Ok(patience);
        } else {
            if std::mem::replace(&mut sending.slowdown, slowdown) != slowdown {
                self.watching_for_hang(|it| it.slow_down(slowdown))?;
            }
            let look = |it: &mut Self| it.sending.as_mut().map(|sending| sending.look(&mut it.qmp));
            return self.watching_for_hang(look).transpose();
        }
        Ok(Some(Duration::ZERO))
    }

    fn begin_stream(&mut self) -> io::Result<Option<Duration>> {
        let Some(outgoing) = self.shared.board.lock().outgoing.clone() else { return Ok(None) };
        let is_early = outgoing.course.lock().is_before_memory();
        if is_early || std::mem::replace(&mut outgoing.course.lock().has_begun, true) {
            return Ok(None);
        }
        if self.has_ejected {
            // Under emulation, QEMU would wait for that vCPU for ever.
            outgoing.fail("the guest has ejected a vCPU, so QEMU cannot send it");
            return Ok(None);
        }
        outgoing.course.lock().asked_at = self.qmp.asked_at.clone();
        // If this process dies, QEMU must not see its stream fail and take its disks back, even for
        // the moment that it has left.
        self.watching_for_hang(|it| it.qmp.store("far-end", &outgoing.socket))?;
        let stream = || Some(outgoing.clone());
        self.watching_beside(stream(), Self::prepare_throttle)?;
        let trap = self.shared.ram.read().trap.clone().zip(outgoing.naming());
        for tries_left in (0..START_TRIES).rev() {
            let uri = match &trap {
                Some((trap, naming)) => trap.set(&outgoing.qemus, Arc::downgrade(naming) as _)?,
                None => self.watching_beside(stream(), |it| it.qmp.hand(&outgoing.qemus))?,
            };
            // The last stream's events are not this one's.
            self.hear()?;
            let is_stopped = self.pass.is_none() || self.has_strayed;
            let mut course = outgoing.course.lock();
            course.doubts.may_inherit_log |= self.may_be_logging && is_stopped;
            course.doubts.has_run |= self.pass.is_some();
            drop(course);
            match self.watching_beside(stream(), |it| it.qmp.ask("migrate", json!({"uri": uri})))? {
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
        // QEMU connects in the background, and must not be told to give up meanwhile.
        if let Some((trap, _)) = trap
            && !self.watching_beside(stream(), |_| trap.await_beginning(SET_UP_WITHIN))
        {
            outgoing.fail("QEMU has not begun its stream");
        }
        self.may_be_logging = self.shared.ram.read().is_emulated;
        self.sending = Some(Sending {
            outgoing,
            status: String::new(),
            has_news: false,
            pass: 0,
            looked_at: Instant::now(),
            untold_since: None,
            slowdown: 0,
            written_at_resumption: None,
            is_cancelled: false,
        });
        self.disown_log()?;
        Ok(Some(Duration::ZERO))
    }

    /// Does for a stream that inherits a log what QEMU does when it starts one, before the guest runs.
    /// If that fails, all of RAM stays in doubt.
    fn disown_log(&mut self) -> io::Result<()> {
        let Some(outgoing) = self.sending.as_ref().map(|it| it.outgoing.clone()) else {
            return Ok(());
        };
        let doubts = outgoing.course.lock().doubts;
        if !outgoing.is_move() || !doubts.may_inherit_log || doubts.has_run {
            return Ok(());
        }
        // A vCPU that ran before QEMU's first look at the log would get its rights back.
        let began = Instant::now();
        while written(&mut self.qmp)?.is_none() {
            self.hear()?;
            let has_ended = self.sending.as_ref().is_none_or(Sending::has_ended);
            if has_ended || outgoing.is_over() || began.elapsed() > SET_UP_WITHIN {
                return Ok(());
            }
            std::thread::sleep(START_AGAIN_AFTER);
        }
        let pam = self.pam_address();
        let is_flushed = flush_tlbs(&mut self.qmp, pam)?;
        self.status()?;
        outgoing.course.lock().doubts.may_inherit_log = !is_flushed || self.has_strayed;
        Ok(())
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
        let since =
            self.sending.take().and_then(|it| it.outgoing.course.lock().stalled_since.take());
        if let Some(since) = since {
            self.shared.signals.gauges.note_stall(nanos(since.elapsed()));
        }
        Ok(true)
    }

    /// QEMU ends a stream's log once it has cleared that stream away, and the guest runs.
    pub(super) fn note_end_of_log(&mut self) -> io::Result<()> {
        if self.may_be_logging && self.sending.is_none() && self.pass.is_some() {
            let is_cleared_away = self.watching_for_hang(|it| is_cleared_away(&mut it.qmp))?;
            let is_running = self.watching_for_hang(Self::status)? == "running";
            self.may_be_logging = !(is_cleared_away && is_running);
        }
        Ok(())
    }

    pub(super) fn note_resumption(&mut self) -> io::Result<()> {
        if let Some(sending) = &mut self.sending {
            sending.outgoing.course.lock().doubts.has_run = true;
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
