//! Makes QEMU follow the gate.
//!
//! The runner is the gate's one vCPU. It takes a pass before anything that lets QEMU run guest code,
//! and gives it back once QEMU has confirmed that it will not. So a `stop` that overruns is a vCPU
//! that left too late: its pause has been refused, and the runner finds the gate open again.

mod clock;
mod disk_errors;
mod dropped;
mod leaving;
mod log;
mod lost_images;
mod odometer;
mod power;
mod sending;
#[cfg(test)]
mod tests;

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use stillpoint_runstate::{Admission, HoldKind, Pass};
use stillpoint_supervisor::witness::Recorder;

use self::disk_errors::CdErrors;
pub use self::log::Log;
use self::lost_images::LostImages;
use self::odometer::Odometer;
use self::sending::Sending;
pub use self::sending::configure;
use crate::board::brake::{Brake, Stop};
use crate::board::{Deed, HANGS_AFTER, Restart, Shared, Wish};
use crate::definition::models::is_i440fx;
use crate::files::drive::Drive;
use crate::network::tap;
use crate::process::disks::Disks;
use crate::process::flash::Watch;
use crate::process::launch::Complaints;
use crate::process::qmp::Qmp;
use crate::process::state_pipe::StatePipe;
use crate::process::vcpus::Vcpus;

/// The gate opens a moment after the bell has rung, and QEMU settles a moment after it has said so.
const MOMENT: Duration = Duration::from_micros(100);
/// How long, and how often, QEMU may try to take its disks. Another's locks may be slow to go.
const DISKS_WITHIN: Duration = Duration::from_secs(2);
const DISKS_AGAIN_AFTER: Duration = Duration::from_millis(5);
/// The same for a guest that is held, and so does not wait for them.
const IDLE_DISKS_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// How often it looks whether the disks have answered, while a pause waits for that.
const ANSWER_EVERY: Duration = Duration::from_micros(250);
/// How often a QEMU that runs is asked whether it still does.
const ASK_EVERY: Duration = Duration::from_secs(1);

/// Where the host bridge has its two words of PAM registers, on q35 and on i440fx.
const PAM_ADDRESSES: (u32, u32) = (0x8000_0090, 0x8000_0058);

/// A stream has stopped the guest, and QEMU cannot be told to run it.
const MIGRATING: &str = "finish-migrate";

pub struct Runner<'a> {
    shared: &'a Shared,
    qmp: Qmp,
    disks: Disks,
    lost_images: LostImages,
    cd_errors: CdErrors,
    vcpus: Option<Vcpus>,
    brake: Arc<Brake>,
    pub log: Option<Log>,
    pub flash: Option<Watch>,
    /// They take no frames until the guest first runs here.
    pub taps: Vec<Weak<OwnedFd>>,
    /// What the guest did last, if that would end the only copy of its variables.
    put_off: Vec<Deed>,
    pub complaints: Option<Complaints>,
    odometer: Odometer,
    pass: Option<Pass<'a>>,
    sending: Option<Sending>,
    state_pipe: Option<StatePipe>,
    is_loading: bool,
    /// What the guest has done under this pass.
    deeds: Vec<Deed>,
    /// QEMU has stopped or started the vCPUs by itself, or may have.
    has_strayed: bool,
    has_reset: bool,
    /// QEMU has loaded a guest that had panicked, and would run it on from there.
    needs_reset: bool,
    /// The guest's next instruction is the first of a boot.
    is_before_boot: bool,
    /// The guest has ejected a vCPU, which a copy would have again.
    has_ejected: bool,
    refused_since: Option<Instant>,
    answered_at: Instant,
}

impl<'a> Runner<'a> {
    pub fn new(shared: &'a Shared, qmp: Qmp, disks: Disks, recorder: Option<Recorder>) -> Self {
        Self {
            shared,
            qmp,
            disks,
            lost_images: LostImages::default(),
            cd_errors: CdErrors::default(),
            vcpus: None,
            brake: Brake::without_disks(shared.signals.clone()).into(),
            log: None,
            flash: None,
            taps: Vec::new(),
            put_off: Vec::new(),
            complaints: None,
            odometer: Odometer::new(shared.steps.clone(), shared.signals.clone(), recorder),
            pass: None,
            sending: None,
            state_pipe: None,
            is_loading: false,
            deeds: Vec::new(),
            has_strayed: false,
            has_reset: false,
            needs_reset: false,
            is_before_boot: true,
            has_ejected: false,
            refused_since: None,
            answered_at: Instant::now(),
        }
    }

    /// Follows another QEMU, in place of one that has loaded nothing.
    pub fn replace_qemu(&mut self, qmp: Qmp, disks: Disks) {
        (self.qmp, self.disks) = (qmp, disks);
    }

    /// Of a QEMU that has just been started.
    pub fn find_vcpus(&mut self, qemu: u32, drives: &[Drive]) -> io::Result<()> {
        (self.lost_images, self.cd_errors) = Default::default();
        self.vcpus = Vcpus::find(&mut self.qmp, qemu)?;
        self.shared.signals.throttle.use_on(self.vcpus.clone());
        self.brake =
            Brake::new(self.shared.signals.clone(), qemu, self.vcpus.clone(), drives).into();
        *self.shared.errands.brake.lock() = self.brake.clone();
        Ok(())
    }

    /// Returns the socket from which QEMU loads.
    pub fn listen(&mut self) -> io::Result<UnixStream> {
        self.hurry_qemu(true);
        let (ours, theirs) = UnixStream::pair()?;
        let uri = self.qmp.hand(theirs)?;
        self.qmp.call("migrate-incoming", json!({"uri": uri, "exit-on-error": false}))?;
        self.is_loading = true;
        Ok(ours)
    }

    /// Returns when QEMU is to be discarded, or replaced.
    pub fn run(&mut self) -> io::Result<Option<Restart>> {
        while !self.is_done_with_qemu() {
            if let Some(restart) = self.shared.board.lock().restart.take() {
                return Ok(Some(restart));
            }
            if self.shared.board.lock().wants_sign_of_life {
                self.status()?;
                self.shared.post(|board| board.wants_sign_of_life = false);
            }
            let timers = [
                self.follow_gate()?,
                self.tend_departure().map(|()| None)?,
                self.take_disks()?,
                self.tend_stream()?,
                self.run_errand()?,
                self.shared.locks().yield_to_owner(),
                self.odometer.tick(),
            ];
            if let (Some(log), Some(_)) = (&mut self.log, &self.pass) {
                log.tend(&mut self.qmp)?;
            }
            self.has_strayed |= self.is_flash_behind();
            // QEMU takes its images back by itself after a stream that fails.
            self.lost_images.may_have_some |= self.sending.is_some();
            self.look_at_cds()?;
            self.look_for_hang()?;
            self.wait(timers.into_iter().flatten().min())?;
        }
        Ok(None)
    }

    /// Returns how soon to call it again.
    fn run_errand(&mut self) -> io::Result<Option<Duration>> {
        let Some(errand) = self.shared.errands.next() else { return Ok(None) };
        self.watching_for_hang(|it| errand(&mut it.qmp)).map(|()| Some(Duration::ZERO))
    }

    fn is_flash_behind(&self) -> bool {
        self.pass.is_some() && self.flash.as_ref().is_some_and(Watch::is_behind)
    }

    /// The odometer's ticks lead here. A stream keeps QEMU's monitor busy, and has its own limits.
    fn look_for_hang(&mut self) -> io::Result<()> {
        let is_at_rest = self.sending.is_none() && self.shared.admission() == Admission::Open;
        if self.pass.is_none() || !is_at_rest || self.answered_at.elapsed() < ASK_EVERY {
            return Ok(());
        }
        self.watching_for_hang(|it| it.qmp.call("query-status", json!({})).map(drop))
    }

    /// For one question. Its time counts only if QEMU runs its guest.
    fn watching_for_hang<T>(&mut self, ask: impl FnOnce(&mut Self) -> T) -> T {
        let signals = &self.shared.signals;
        if !*signals.is_running.lock() || signals.unanswered.lock().is_some() {
            return ask(self);
        }
        *signals.unanswered.lock() = Some(Instant::now());
        let answer = ask(self);
        let asked_at = signals.unanswered.lock().take();
        self.answered_at = Instant::now();
        if asked_at.is_some_and(|at| at.elapsed() >= HANGS_AFTER) {
            self.odometer.skip();
        }
        answer
    }

    fn wait(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        let bell = &self.shared.signals.runner_bell;
        let has_news = self.has_strayed || self.sending.as_mut().is_some_and(Sending::take_news);
        self.qmp.wait(bell, if has_news { Some(Duration::ZERO) } else { timeout })?;
        bell.silence();
        self.hear()
    }

    /// Returns how soon to call it again.
    fn follow_gate(&mut self) -> io::Result<Option<Duration>> {
        let Wish { admission, is_tentative, .. } = *self.shared.signals.wish.lock();
        let must_stop = self.pass.is_some() && admission != Admission::Open;
        if must_stop
            && is_tentative
            && !self.has_strayed
            && !self.watching_for_hang(|it| it.disks.have_answered(&mut it.qmp))?
        {
            return Ok(Some(ANSWER_EVERY));
        }
        self.disks.lose_interest();
        if must_stop || self.has_strayed {
            self.stop()?;
        }
        let is_due = self.pass.is_none()
            && self.shared.board.lock().deeds.is_empty()
            && self.shared.admission() != Admission::Closed;
        if self.sending.as_mut().is_some_and(|sending| sending.keeps_guest(is_due)) || !is_due {
            return Ok(None);
        }
        match self.shared.control.gate().try_enter() {
            Some(pass) if pass.is_reset() => {
                self.reset()?;
                drop(pass);
                self.shared.control.settle();
            }
            Some(pass) => self.start(pass)?,
            None => {}
        }
        Ok(self.pass.is_none().then(|| self.refused_since.map_or(MOMENT, |_| DISKS_AGAIN_AFTER)))
    }

    /// QEMU would lock a loaded guest's disks only when it runs it. Returns how soon to call it again.
    fn take_disks(&mut self) -> io::Result<Option<Duration>> {
        let Wish { admission, has_right, .. } = *self.shared.signals.wish.lock();
        let is_held_here = has_right && admission == Admission::Closed && self.sending.is_none();
        let board = self.shared.board.lock();
        let wants_them =
            board.lacks_disks && !board.departure.as_ref().is_some_and(|it| it.has_halted());
        drop(board);
        if !is_held_here || !wants_them {
            return Ok(None);
        } else if self.halts_for_a_stranger() {
            return Ok(Some(Duration::ZERO));
        } else if !self.ready_images()?
            || !self.have_images_taken("blockdev-set-active", json!({"active": true}))?
        {
            return Ok(Some(IDLE_DISKS_AGAIN_AFTER));
        }
        self.shared.post(|board| (board.lacks_disks, board.unguarded) = (false, None));
        Ok(None)
    }

    /// Returns whether QEMU may now take them.
    fn ready_images(&mut self) -> io::Result<bool> {
        if self.shared.locks().take().is_err() {
            return Ok(false);
        } else if !self.lost_images.may_have_some {
            return Ok(true);
        }
        let files = self.shared.files.lock().clone();
        self.lost_images.mend(&mut self.qmp, &files)
    }

    /// For each command that makes QEMU take them. Returns whether it has succeeded.
    fn have_images_taken(&mut self, command: &str, arguments: Value) -> io::Result<bool> {
        let has_succeeded = self.qmp.ask(command, arguments)?.is_ok();
        self.lost_images.may_have_some |= !has_succeeded;
        Ok(has_succeeded)
    }

    /// A guest that has yet to boot remembers nothing of its disks.
    fn halts_for_a_stranger(&mut self) -> bool {
        let halts =
            crate::migration::unguarded::have_been_written(self.shared) && !self.is_before_boot;
        if halts {
            self.deeds.push(Deed::Halt(HoldKind::DiskError));
            self.leave();
        }
        halts
    }

    fn start(&mut self, pass: Pass<'a>) -> io::Result<()> {
        self.pass = Some(pass);
        if self.halts_for_a_stranger() {
            return Ok(());
        } else if !self.ready_images()? {
            self.note_refusal();
            self.leave();
            return Ok(());
        }
        let is_saved = self.flash.as_ref().map_or(Ok(true), |it| it.catch_up(&mut self.qmp))?;
        match is_saved {
            true => self.deeds.append(&mut self.put_off),
            false => self.deeds.push(Deed::Halt(HoldKind::DiskError)),
        }
        if !self.deeds.is_empty() {
            self.leave();
            return Ok(());
        }
        if self.needs_reset {
            self.reset()?;
        }
        if self.needs_reset {
            self.note_refusal();
            self.leave();
            return Ok(());
        }
        if self.is_before_boot {
            clock::set(&mut self.qmp, self.shared.zone_s.load(SeqCst))?;
        }
        // It fails only for a tap that has been deleted, which the daemon reports.
        self.taps.iter().filter_map(Weak::upgrade).for_each(|tap| _ = tap::unmute(tap));
        self.shared.has_run.store(true, SeqCst);
        self.forgive_cd_errors()?;
        if !self.have_images_taken("cont", json!({}))? {
            match self.status()?.as_str() {
                MIGRATING => {}
                // A stream can hide this from `stop`, and no event tells of it.
                "internal-error" if !self.is_before_boot => {
                    self.deeds.push(Deed::Halt(HoldKind::Panic));
                }
                // A stream that crossed the reset has put back the state from before it.
                "shutdown" | "guest-panicked" | "internal-error" => self.reset()?,
                _ => self.note_refusal(),
            }
            self.leave();
            return Ok(());
        }
        (self.refused_since, self.is_before_boot) = (None, false);
        *self.shared.signals.started_at.lock() = Instant::now();
        *self.shared.signals.is_running.lock() = true;
        self.shared.post(|board| board.lacks_disks = false);
        // A guest that was asleep before this pass has been woken by the authority.
        if self.status()? == "suspended" && !self.deeds.contains(&Deed::Sleep) {
            // It is refused only if a stream has stopped the guest meanwhile.
            self.has_strayed |= self.qmp.ask("system_wakeup", json!({}))?.is_err();
        }
        self.hurry_qemu(false);
        self.note_resumption()
    }

    /// The guest runs again, after a stop that was given up.
    fn go_on(&self) {
        *self.shared.signals.started_at.lock() = Instant::now();
        *self.shared.signals.is_running.lock() = true;
        self.shared.post(|_| {});
        self.hurry_qemu(false);
    }

    /// Its main thread serves the guest's devices too, so it goes first only while the guest stands.
    fn hurry_qemu(&self, hurries: bool) {
        self.disks.qemu.into_iter().for_each(|main| stillpoint_priority::lend_to(main, hurries));
        self.vcpus.iter().for_each(|vcpus| vcpus.hasten(hurries));
    }

    /// The guest is due to run, and its disks could not be taken.
    fn note_refusal(&mut self) {
        if self.refused_since.get_or_insert_with(Instant::now).elapsed() >= DISKS_WITHIN {
            self.refused_since = None;
            self.deeds.push(Deed::Halt(HoldKind::DiskError));
        }
    }

    /// Gives the pass back once the VM is still. If the gate opens before that, the guest goes on
    /// under the same pass, so no pause is granted meanwhile.
    ///
    /// Each pass of the loop after the first follows one thing that QEMU did by itself.
    fn stop(&mut self) -> io::Result<()> {
        let shared = self.shared;
        self.hurry_qemu(true);
        // The vCPUs halt at once, however late the answer comes.
        *shared.signals.is_running.lock() = false;
        loop {
            let (asked_at, is_optional) =
                (Instant::now(), self.pass.is_some() && !self.has_strayed);
            let gives_up = || is_optional && shared.admission() == Admission::Open;
            let stop = self.brake.stop(&mut self.qmp, &gives_up)?;
            if stop == Stop::Unsent {
                self.odometer.skip();
                self.go_on();
                return Ok(());
            }
            // What a vCPU asked for just before is carried out just after, and told before this.
            let answer = self.qmp.call("query-status", json!({}))?;
            if asked_at.elapsed() >= HANGS_AFTER {
                self.odometer.skip();
            }
            self.hear()?;
            match answer["status"].as_str().unwrap_or_default() {
                "running" | "suspended" => continue,
                MIGRATING if self.may_resume_by_itself()? => {
                    self.give_up_stream("the VM was resumed just as its stream was drained")?;
                    continue;
                }
                "io-error" => self.deeds.push(Deed::Halt(HoldKind::DiskError)),
                "internal-error" => self.deeds.push(Deed::Halt(HoldKind::Panic)),
                _ => {}
            }
            if stop == Stop::Busy {
                self.has_strayed =
                    !self.deeds.is_empty() || self.qmp.ask("cont", json!({}))?.is_err();
                if self.has_strayed {
                    continue;
                }
                self.go_on();
                return self.note_resumption();
            } else if self.is_flash_behind() {
                let ends_qemu = |deed: &mut Deed| {
                    matches!(deed, Deed::Halt(HoldKind::PowerOff | HoldKind::Panic))
                };
                self.put_off.extend(self.deeds.extract_if(.., ends_qemu));
                self.deeds.push(Deed::Halt(HoldKind::DiskError));
            }
            self.disks.note_stop();
            self.leave();
            return Ok(());
        }
    }

    fn leave(&mut self) {
        self.odometer.stop();
        self.has_strayed = false;
        *self.shared.signals.is_running.lock() = false;
        if !self.deeds.is_empty() {
            self.shared.post(|board| board.deeds.append(&mut self.deeds));
        }
        self.pass = None;
    }

    fn reset(&mut self) -> io::Result<()> {
        if !self.end_failed_requests()? {
            self.needs_reset = true;
            return Ok(());
        }
        // Hardware maps the firmware's ROM back in, and QEMU does not. The firmware then asks for a
        // second reset; or, if it had only begun to copy itself to RAM, never starts again.
        let pam = self.pam_address();
        for write in [pam, pam + 4].map(|at| [format!("0xcf8 {at:#x}"), "0xcfc 0".into()]).concat()
        {
            self.qmp
                .call("human-monitor-command", json!({"command-line": format!("o /w {write}")}))?;
        }
        self.put_off.clear();
        self.shared.console.lock().forget_input();
        // Otherwise QEMU takes every reset for a shutdown, even this one.
        (self.has_reset, self.needs_reset, self.is_before_boot) = (false, false, true);
        self.qmp.call("set-action", json!({"reboot": "reset"}))?;
        self.qmp.call("system_reset", json!({}))?;
        while !self.has_reset {
            self.status()?;
        }
        self.shared.is_asleep.store(false, SeqCst);
        self.qmp.call("set-action", json!({"reboot": "shutdown"}))?;
        clock::forget_sleep(&mut self.qmp)
    }

    fn pam_address(&self) -> u32 {
        let is_i440fx = is_i440fx(&self.shared.files.lock().machine_type);
        if is_i440fx { PAM_ADDRESSES.1 } else { PAM_ADDRESSES.0 }
    }

    /// Also takes in all that happened before the answer.
    fn status(&mut self) -> io::Result<String> {
        let answer = self.watching_for_hang(|it| it.qmp.call("query-status", json!({})))?;
        self.hear()?;
        Ok(answer["status"].as_str().unwrap_or_default().into())
    }

    fn hear(&mut self) -> io::Result<()> {
        while let Some(event) = self.qmp.next_event() {
            let data = &event["data"];
            match event["event"].as_str().unwrap_or_default() {
                "RESUME" => {
                    self.odometer.start();
                    self.shared.board.lock().unguarded = None;
                    self.has_strayed |= self.pass.is_none();
                }
                "STOP" => self.stray(None),
                "SUSPEND" => {
                    self.shared.is_asleep.store(true, SeqCst);
                    self.sending.iter_mut().for_each(Sending::note_sleep);
                    self.stray(Some(Deed::Sleep));
                }
                "WAKEUP" => {
                    self.shared.is_asleep.store(false, SeqCst);
                    self.deeds.retain(|deed| *deed != Deed::Sleep);
                }
                "GUEST_PANICKED" => self.stray(Some(Deed::Halt(HoldKind::Panic))),
                "SHUTDOWN" if data["reason"] == "guest-reset" => self.stray(Some(Deed::Reboot)),
                "SHUTDOWN" if data["guest"] == true => {
                    self.stray(Some(Deed::Halt(HoldKind::PowerOff)));
                }
                "BLOCK_IO_ERROR" => self.note_disk_error(data),
                "DEVICE_DELETED" => self.has_ejected = true,
                "RTC_CHANGE" => {
                    if let Some(zone_s) = data["offset"].as_i64().and_then(clock::zone_of) {
                        self.shared.zone_s.store(zone_s, SeqCst);
                    }
                }
                "RESET" => self.has_reset = true,
                "MIGRATION" if self.is_loading => self.note_loading(&data["status"])?,
                _ => self.sending.iter_mut().for_each(|sending| sending.hear(&event)),
            }
        }
        Ok(())
    }

    fn stray(&mut self, deed: Option<Deed>) {
        self.has_strayed = true;
        self.deeds.extend(deed);
    }

    fn note_loading(&mut self, status: &Value) -> io::Result<()> {
        let loaded = match status.as_str() {
            Some("completed") => {
                self.shared.board.lock().lacks_disks = true;
                let caches = self.restore_caches()?;
                let sum = || self.shared.sum_as_loaded();
                self.check_tsc_rate().and(caches).and_then(|()| self.shared.if_compared(sum))
            }
            Some("failed") => Err(format!("QEMU cannot load the VM: {}", self.migration_error()?)),
            _ => return Ok(()),
        };
        self.is_loading = false;
        // The relay may have known better why.
        self.shared.post(|board| _ = board.loaded.get_or_insert(loaded));
        // Only `cont` needs these, so the handoff goes on meanwhile.
        let status = self.qmp.call("query-status", json!({}))?;
        self.needs_reset = status["status"] == "guest-panicked";
        self.is_before_boot = status["status"] == "prelaunch";
        Ok(())
    }

    /// If KVM cannot give a guest the rate that it had, QEMU only warns, and its clocks go wrong.
    fn check_tsc_rate(&self) -> Result<(), String> {
        let words = self.complaints.as_ref().map(Complaints::take).unwrap_or_default();
        match words.lines().find(|line| line.contains("TSC frequency mismatch")) {
            Some(warning) => Err(format!("this host cannot keep the VM's time: {warning}")),
            None => Ok(()),
        }
    }

    fn migration_error(&mut self) -> io::Result<String> {
        let migration = self.watching_for_hang(|it| it.qmp.call("query-migrate", json!({})))?;
        Ok(migration["error-desc"].as_str().unwrap_or("it gives no reason").into())
    }
}
