//! Looks, asks the rules for the next step, and takes it, until the record is gone.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{LogEvent, Problem, Result};
use stillpoint_handoff::takeover::{
    Domain, Ours, Outcome, State, Step, Stream, Theirs, View, Watch, next,
};
use stillpoint_machine::takeover::Look;
use stillpoint_protocol::spawn;
use stillpoint_runstate::RunState;
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use super::definition::can_boot;
use super::export::Departure;
use super::import::Arrival;
use super::libvirt::{Libvirt, Power};
use super::process::Process;
use super::record::{Course, Setback, Stored};
use super::{Turn, failed};
use crate::copy::GuestCopy;
use crate::event_log::for_caller;
use crate::health::Ailment;
use crate::{Host, problem_of};

/// The guest may be stopped meanwhile.
const LOOK_AGAIN: Duration = Duration::from_millis(3);
const TRY_AGAIN: Duration = Duration::from_millis(100);
/// Another's locks on the images may be slow to go.
const THEIRS_OBEYS_WITHIN: Duration = Duration::from_secs(3);
const GOES_ON_WITHIN: Duration = Duration::from_secs(10);
const END_SEEN_WITHIN: Duration = Duration::from_secs(5);
const OURS_ANSWERS_WITHIN: Duration = Duration::from_secs(10);

pub enum Task {
    Import(Box<Arrival>),
    Export(Departure),
    /// An earlier daemon has begun it.
    Finish,
}

pub struct Driver {
    pub(super) host: Arc<Host>,
    pub(super) stored: Stored,
    pub(super) course: Course,
    pub(super) task: Task,
    pub(super) watch: Watch,
    /// Only the first has followed the domain.
    libvirt: Option<Libvirt>,
    pub(super) ours: Option<Arc<GuestCopy>>,
    pub(super) theirs: Option<Process>,
    /// libvirt may have begun a QEMU for an export that the record lacks.
    pub(super) may_have_stray: bool,
    /// Our end of an export's stream.
    pub(super) stream: Option<std::os::fd::OwnedFd>,
    /// Of the copy.
    pub(super) deadline: Instant,
    /// The first thing that has gone wrong.
    failure: Option<String>,
    /// Since when their QEMU refuses to run or to take its images, and why.
    refusal: Option<(Instant, String)>,
    /// One that has no images does not show that.
    pub(super) has_locked_theirs: bool,
    /// Since when the handoff has not gone on, and the latest cause.
    hindrance: Option<(Instant, String)>,
    /// Our copy's supervisor does not look whether its disks have been written.
    pub(super) is_ours_unwary: bool,
    _turn: Turn,
}

impl Driver {
    pub fn after_restart(
        host: Arc<Host>,
        (stored, course): (Stored, Course),
        ours: Option<Arc<GuestCopy>>,
        turn: Turn,
    ) -> Self {
        Self {
            host,
            task: Task::Finish,
            watch: Watch::Lost,
            libvirt: None,
            ours,
            theirs: None,
            may_have_stray: stored.theirs.is_none(),
            stream: None,
            deadline: Instant::now(),
            failure: Some("the host's daemon was restarted".into()),
            refusal: None,
            has_locked_theirs: false,
            hindrance: None,
            is_ours_unwary: false,
            stored,
            course,
            _turn: turn,
        }
    }

    /// It goes on if the caller leaves.
    pub async fn begin(
        host: Arc<Host>,
        record: (Stored, Course),
        task: Task,
        libvirt: Libvirt,
        turn: Turn,
    ) -> Result<()> {
        let ours = if let Task::Export(it) = &task { Some(it.copy.clone()) } else { None };
        let mut this = Self::after_restart(host, record, ours, turn);
        (this.task, this.libvirt, this.watch) = (task, Some(libvirt), Watch::Begun);
        (this.may_have_stray, this.failure) = (false, None);
        let whole = async move {
            if let Err(cause) = this.host.begin_handoff(&this.stored, &this.course).await {
                this.call_off(format!("the host cannot write its record: {cause}"));
                // Nothing has been done, and a disk that fails would keep the guest shut.
                this.host.update(|registry| registry.with_libvirt = None);
                return Err(failed(this.failure.unwrap_or_default()));
            }
            this.run().await
        };
        spawn(whole).await.map_err(Problem::unreachable)?
    }

    pub async fn run(mut self) -> Result<()> {
        if self.course.is_over {
            self.remove_definition_later().await;
            return Ok(());
        }
        let view = loop {
            let outcome = match self.look().await {
                Ok(view) => match (next(&view), view) {
                    (Step::Wait, _) => {
                        let is_urgent = view.domain.is_some() || view.theirs == Theirs::Gone;
                        sleep(if is_urgent { LOOK_AGAIN } else { TRY_AGAIN }).await;
                        continue;
                    }
                    (step, view) => match self.take_noting(step, &view).await {
                        Ok(true) => break view,
                        outcome => outcome.map(drop),
                    },
                },
                Err(problem) => Err(problem),
            };
            match outcome {
                Ok(()) => self.note_progress(),
                Err(problem) if self.is_new_hindrance(&problem) => {}
                Err(_) => sleep(TRY_AGAIN).await,
            }
        };
        self.note_progress();
        if self.stored.is_import() && self.stored.is_listed && !self.course.is_over {
            // Until then it would refuse the domain's name to an export.
            let _ = self.until_libvirt_sees_its_end().await;
        }
        let outcome = self.conclude(&view).await;
        if self.course.is_over {
            spawn(self.remove_definition_later());
        }
        outcome
    }

    fn is_new_hindrance(&mut self, problem: &Problem) -> bool {
        let guest = &self.stored.guest.name;
        let (since, last) = self.hindrance.get_or_insert((Instant::now(), String::new()));
        if since.elapsed() > GOES_ON_WITHIN {
            let cause = format!("{guest} takes no commands, and may be stopped: {problem}");
            self.host.diagnose(Ailment::Libvirt, Err(cause));
        }
        let is_new = std::mem::replace(last, problem.detail.clone()) != problem.detail;
        if is_new {
            warn!(guest, %problem, "the handoff with libvirt is held up");
        }
        is_new
    }

    fn note_progress(&mut self) {
        if self.hindrance.take().is_some() {
            self.host.diagnose(Ailment::Libvirt, Ok(()));
        }
    }

    /// It keeps the turn, or it could remove the definition of a later handoff.
    async fn remove_definition_later(mut self) {
        let domain = self.stored.domain.name.clone();
        warn!(domain, "its barred definition stays until libvirt answers");
        while let Err(problem) = self.remove_definition().await {
            if self.libvirt.as_ref().is_some_and(|it| !it.is_broken()) {
                warn!(domain, %problem, "its barred definition stays");
                break;
            }
            sleep(10 * TRY_AGAIN).await;
        }
        // A later daemon would only do the same.
        let _ = self.host.remove_handoff().await;
    }

    /// True once the record is gone.
    async fn take_noting(&mut self, step: Step, view: &View) -> Result<bool> {
        info!(guest = self.stored.guest.name, ?step, "the handoff with libvirt goes on");
        if let Some(hook) = &self.host.config.steps {
            hook.reached_with_libvirt(&format!("{step:?}")).await;
        }
        if view.is_refused && matches!(step, Step::Write(_) | Step::Define | Step::Forget) {
            let is_stuck = |it: Domain| matches!(it.state, State::Unlocked | State::Stopped);
            let refusal = self.refusal.clone().filter(|_| view.domain.is_some_and(is_stuck));
            self.course.setback =
                self.course.setback.take().or(refusal.map(|it| Setback::Refused(it.1)));
        }
        let outcome = self.take(step, view).await;
        self.hear();
        let is_for_theirs = matches!(step, Step::ResumeTheirs | Step::LockTheirs);
        match &outcome {
            Err(problem) if is_for_theirs && self.libvirt.is_some() => {
                self.refusal.get_or_insert((Instant::now(), problem.detail.clone()));
            }
            _ if is_for_theirs || step == Step::EndOurs => self.refusal = None,
            _ if matches!(step, Step::Freeze { .. }) => {
                self.failure = self.failure.take().or(self.refusal.clone().map(|it| it.1));
            }
            _ => {}
        }
        match &outcome {
            Ok(_) => self.watch = self.watch.after(step),
            // If it has sealed, the watch may yet show that theirs has never run.
            Err(problem) if step == Step::SealAndSend => {
                self.failure.get_or_insert(problem.detail.clone());
                if !matches!(self.look_at_ours().await, Ok(Ours::Sealed)) {
                    self.call_off(problem);
                }
            }
            // The same goes for a resume that finds their QEMU dead.
            Err(_) if view.record.is_committed || is_for_theirs => {}
            Err(problem) => self.call_off(problem),
        }
        outcome
    }

    pub(super) fn start_clock(&mut self) -> Duration {
        let time = Duration::from_secs(30 + self.stored.guest.memory_bytes / (50 << 20));
        self.deadline = Instant::now() + time;
        time
    }

    fn call_off(&mut self, cause: impl ToString) {
        self.failure.get_or_insert(cause.to_string());
        self.watch = self.watch.after(Step::CallOff);
    }

    /// Takes in the events so far.
    fn hear(&mut self) {
        let Some(libvirt) = &mut self.libvirt else { return };
        let was_resumed = libvirt.heard().map(|heard| heard.was_resumed);
        let is_broken = libvirt.is_broken() || was_resumed.is_err();
        if matches!(was_resumed, Ok(true)) && self.watch != Watch::Resumed {
            self.failure.get_or_insert("the domain was resumed meanwhile".into());
            self.watch = Watch::Resumed;
        }
        if is_broken {
            self.call_off("the connection to libvirt broke");
            self.libvirt = None;
        }
    }

    pub(super) async fn libvirt(&mut self) -> Result<(&mut Libvirt, &Stored)> {
        self.hear();
        let libvirt = match self.libvirt.take() {
            Some(libvirt) => libvirt,
            None => Libvirt::open(&self.stored.socket).await?,
        };
        Ok((self.libvirt.insert(libvirt), &self.stored))
    }

    /// libvirt is asked only if the rules need its word. It is asked first, being the slowest.
    async fn look(&mut self) -> Result<View> {
        if self.stored.is_import()
            && self.watch == Watch::Launched
            && self.deadline < Instant::now()
        {
            self.call_off("its memory changes faster than it can be copied");
        }
        let view = self.view(None).await?;
        if next(&view) != Step::Wait || view.theirs == Theirs::Frozen {
            return Ok(view);
        }
        let domain = self.look_at_domain(view.theirs).await;
        let domain = domain.inspect_err(|problem| _ = self.is_new_hindrance(problem)).ok();
        self.hear();
        self.view(domain).await
    }

    async fn view(&mut self, domain: Option<Domain>) -> Result<View> {
        let ours = self.look_at_ours().await?;
        let theirs = self.look_at_theirs().await?;
        // Their QEMU would wait for it for ever.
        self.stream.take_if(|_| ours == Ours::Gone);
        // A copy gets the right only once it is listed, whatever the disk has kept of that.
        self.stored.is_listed |= matches!(ours, Ours::Owner | Ours::Doubted);
        let Stored { record, is_listed, .. } = self.stored;
        let is_current = |it: &Domain| it.state != State::Off || theirs == Theirs::Gone;
        let domain = domain.filter(is_current);
        let is_refused =
            self.refusal.as_ref().is_some_and(|it| it.0.elapsed() > THEIRS_OBEYS_WITHIN);
        Ok(View { record, watch: self.watch, ours, theirs, domain, is_listed, is_refused })
    }

    async fn look_at_theirs(&mut self) -> Result<Theirs> {
        let is_this_boot = self.stored.machine_boot == self.host.config.facts.machine.boot;
        if let Some(id) = self.stored.theirs.filter(|_| is_this_boot && self.theirs.is_none()) {
            self.theirs = Process::find(id).map_err(failed)?;
        }
        let theirs = match &self.theirs {
            Some(process) => process.state().await.map_err(failed)?,
            None => Theirs::Gone,
        };
        let is_expected = self.stored.is_import() && self.stored.record.is_committed;
        if theirs == Theirs::Gone && self.stored.theirs.is_some() && !is_expected {
            self.failure.get_or_insert("libvirt's QEMU has ended".into());
        }
        Ok(theirs)
    }

    async fn look_at_ours(&mut self) -> Result<Ours> {
        if self.ours.is_none() {
            return Ok(Ours::Gone);
        }
        let look = timeout(OURS_ANSWERS_WITHIN, self.our_copy()?.look()).await;
        let problem = match look.map_err(|_| failed("our copy does not answer")) {
            Ok(Ok(Look { ours, failure, minds_disks })) => {
                self.is_ours_unwary = !minds_disks;
                let death = (ours == Ours::Gone).then(|| "our copy has ended".into());
                self.failure = self.failure.take().or(failure).or(death);
                return Ok(ours);
            }
            Ok(Err(error)) => problem_of(error),
            Err(problem) => problem,
        };
        // Theirs is whole for as long as it lives, and may be frozen for this one's sake.
        if self.stored.is_import() && self.look_at_theirs().await? != Theirs::Gone {
            self.call_off(&problem);
            self.end_ours().await;
        }
        Err(problem)
    }

    pub(super) async fn end_ours(&mut self) {
        if let Some(copy) = self.ours.take() {
            copy.machine.destroy().await;
            self.host.update(|registry| registry.remove(&copy));
        }
    }

    async fn look_at_domain(&mut self, theirs: Theirs) -> Result<Domain> {
        let was_migrated = self.course.was_migrated;
        let may_be_fresh = !self.has_locked_theirs && self.watch != Watch::Resumed;
        let (libvirt, stored) = self.libvirt().await?;
        let (domain, is_import) = (&stored.domain, stored.is_import());
        let is_defined = can_boot(libvirt, domain).await?;
        if theirs == Theirs::Gone {
            return Ok(Domain { is_defined, state: State::Off, stream: Stream::Idle });
        }
        // By the time that QEMU has answered, libvirt has taken in all its earlier events.
        let asked = if is_import { "query-migrate" } else { "query-status" };
        let answer = libvirt.ask_qemu(domain, asked).await?;
        let stream = match answer["status"].as_str().filter(|_| is_import) {
            None | Some("none" | "failed" | "cancelled") => Stream::Idle,
            Some("completed") => Stream::Completed,
            Some(_) => Stream::Active,
        };
        let power = libvirt.power(domain).await?;
        let state = match power {
            _ if answer["status"] == "inmigrate" => State::Incoming,
            None | Some(Power::Off) => State::Off,
            Some(Power::Running) => State::Running,
            Some(Power::Stopped) if is_import => State::Stopped,
            Some(Power::Migrated) if is_import && !was_migrated => State::Stopped,
            Some(_) if stream == Stream::Active => State::Paused,
            // Only a resume or our own step gives it its images.
            Some(power) => match libvirt.has_its_images(domain).await? {
                Some(false) => State::Unlocked,
                None if !is_import && may_be_fresh && power != Power::Other => State::Unlocked,
                _ => State::Paused,
            },
        };
        if is_import && power == Some(Power::Other) {
            self.call_off("the domain has ceased to run");
        }
        if let Some(cause) = answer["error-desc"].as_str().filter(|_| self.watch == Watch::Launched)
        {
            self.failure.get_or_insert(format!("libvirt's QEMU has given up: {cause}"));
        }
        Ok(Domain { is_defined, state, stream })
    }

    pub(super) async fn until_libvirt_sees_its_end(&mut self) -> Result<()> {
        let wait = async {
            let (libvirt, stored) = self.libvirt().await?;
            while libvirt.is_active(&stored.domain).await? {
                sleep(TRY_AGAIN).await;
            }
            Ok(())
        };
        timeout(END_SEEN_WITHIN, wait).await.map_err(|_| failed("libvirt still runs the domain"))?
    }

    /// It has had nothing of the guest, and may have no monitor yet. The bar lets no other start.
    pub(super) async fn end_stray(&mut self) -> Result<()> {
        if !self.may_have_stray {
            return Ok(());
        }
        let (libvirt, Stored { domain, .. }) = self.libvirt().await?;
        if libvirt.is_active(domain).await?
            && libvirt.live_xml(domain).await?.contains("'-incoming'")
        {
            libvirt.destroy(domain).await?;
        }
        self.may_have_stray = false;
        Ok(())
    }

    async fn is_ours_off(&self) -> bool {
        let Some(copy) = &self.ours else { return false };
        let state = timeout(OURS_ANSWERS_WITHIN, self.host.refresh(copy)).await;
        matches!(state, Ok(Ok(state)) if state.run_state() == RunState::Stopped)
    }

    async fn conclude(&mut self, view: &View) -> Result<()> {
        let Stored { guest, domain, is_listed, cause, .. } = &self.stored;
        let (name, is_import) = (&guest.name, self.stored.is_import());
        let failure = self.failure.as_deref().unwrap_or("its stream has failed");
        let verb = if is_import { "imported" } else { "exported" };
        let setback = match (view.outcome(), &self.course.setback) {
            (Outcome::Doubted, _) if self.is_ours_off().await => Some(format!(
                "{name} is Stillpoint's, and is off: libvirt ran it meanwhile, until its QEMU ended"
            )),
            (Outcome::Doubted, _) => Some(format!(
                "{name} is paused, and may be stale: {failure}. Reboot it, or resume it if libvirt \
                 cannot have run it meanwhile"
            )),
            (Outcome::Lost, _) => Some(format!("{name} was not {verb}, and is lost: {failure}")),
            (_, Some(setback)) if !is_listed => Some(format!("{name} {setback}")),
            (Outcome::Undone, _) if is_import => {
                Some(format!("{name} stays with libvirt: {failure}"))
            }
            (Outcome::Undone, _) => Some(format!("{name} stays with Stillpoint: {failure}")),
            (Outcome::Done, _) => None,
        };
        let event = match &setback {
            None => LogEvent::new(&format!("guest_{verb}")).subject(guest.id).detail(&*domain.name),
            Some(setback) => {
                warn!(guest = name, setback, "the handoff with libvirt has failed");
                let id = format!("{:016x}", self.host.entropy.draw::<u64>());
                LogEvent::new("handoff_failed").subject(id).detail(&**setback)
            }
        };
        for_caller(cause.clone(), async { self.host.note_event(event.guest(name, guest.id)) })
            .await;
        match setback {
            // An error would tell the ledger that it has no such guest.
            Some(_) if is_import && *is_listed => Ok(()),
            setback => setback.map(failed).map_or(Ok(()), Err),
        }
    }
}
