//! One host, with libvirt, both QEMUs and the daemon. Images have no locks, as on some storage.

use stillpoint_handoff::takeover::{
    Direction, Domain, Ours, Record, State, Step, Stream, Theirs, View, Watch, next,
};

use super::{Action, Bounds};

/// What a copy or a stream has of the guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Content {
    /// Nothing, or a state after which the guest has run.
    Useless,
    /// The latest state, but for writes that QEMU's log has missed.
    Unmended,
    Whole,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Facts {
    pub ran_a_bad_copy: bool,
    pub booted_beside_a_copy: bool,
    pub ended_the_last_copy: bool,
    /// No order of steps can help if one copy dies while the other is being ended.
    pub died_since_look: bool,
    pub theirs_died: bool,
    pub was_refused: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct World {
    pub direction: Direction,
    pub record: Option<Record>,
    pub is_listed: bool,
    watch: Watch,
    /// What the watch will become once libvirt's events have arrived.
    unheard: Option<Watch>,
    is_refused: bool,
    pub due: Option<Step>,

    pub ours: Ours,
    pub ours_runs: bool,
    our_content: Content,
    /// The end of a stream, which its receiver has yet to read.
    in_socket: Option<Content>,

    is_libvirt_up: bool,
    pub is_defined: bool,
    pub state: State,
    stream: Stream,
    /// The active stream has written its end.
    has_ended_stream: bool,
    pub is_frozen: bool,
    /// Their QEMU has been booted afresh, and is not the one in the record.
    is_another: bool,
    /// It was resumed while it was loading.
    runs_once_loaded: bool,
    /// Their QEMU cannot take its images.
    refuses: bool,
    their_content: Content,

    /// What its users last asked for. None if they have raced with our own resume.
    pub should_run: Option<bool>,
    pub facts: Facts,
    pub left: Bounds,
}

impl World {
    /// The record has just been written.
    pub fn new(bounds: &Bounds, direction: Direction, runs: bool) -> Self {
        let is_import = direction == Direction::Import;
        let content = |has_it| if has_it { Content::Whole } else { Content::Useless };
        Self {
            direction,
            record: Some(Record { direction, is_committed: false, runs }),
            is_listed: !is_import,
            watch: Watch::Begun,
            unheard: None,
            is_refused: false,
            due: None,
            ours: if is_import { Ours::Gone } else { Ours::Owner },
            ours_runs: runs && !is_import,
            our_content: content(!is_import),
            in_socket: None,
            is_libvirt_up: true,
            is_defined: is_import,
            state: match (is_import, runs) {
                (true, true) => State::Running,
                (true, false) => State::Paused,
                (false, _) => State::Off,
            },
            stream: Stream::Idle,
            has_ended_stream: false,
            is_frozen: false,
            is_another: false,
            runs_once_loaded: false,
            refuses: false,
            their_content: content(is_import),
            should_run: Some(runs),
            facts: Facts::default(),
            left: bounds.clone(),
        }
    }

    /// An unmended one counts, since the log rarely misses a write.
    pub fn has_whole_copy(&self) -> bool {
        [self.our_content, self.their_content].into_iter().chain(self.in_socket).any(is_of_use)
    }

    /// Whether a command reaches their QEMU.
    fn answers(&self) -> bool {
        self.is_libvirt_up && !self.is_frozen
    }

    fn view(&self) -> Option<View> {
        let Self { watch, ours, is_listed, is_refused, is_defined, state, stream, .. } = *self;
        let theirs = match state {
            _ if self.is_another => Theirs::Gone,
            State::Off => Theirs::Gone,
            _ if self.is_frozen => Theirs::Frozen,
            _ => Theirs::Alive,
        };
        let domain = self.answers().then_some(Domain { is_defined, state, stream });
        Some(View { record: self.record?, watch, ours, theirs, domain, is_listed, is_refused })
    }

    /// None if it cannot happen now.
    pub fn apply(&mut self, action: Action) -> Option<()> {
        use Action::*;
        let streams = self.stream == Stream::Active && !self.is_frozen;
        match action {
            Look if self.due.is_none() => {
                let view = self.view()?;
                let step = self.left.planted.map_or_else(|| next(&view), |it| it.next(&view));
                self.due = Some(step).filter(|step| *step != Step::Wait);
            }
            Do(step) => {
                let had_whole_copy = self.has_whole_copy();
                if self.perform(step).is_some() {
                    (self.watch, self.is_refused) =
                        (self.watch.after(step), self.is_refused && step != Step::EndOurs);
                } else if matches!(step, Step::ResumeTheirs | Step::LockTheirs) && self.refuses {
                    (self.is_refused, self.facts.was_refused) = (true, true);
                }
                let is_excused = std::mem::take(&mut self.facts.died_since_look);
                self.facts.ended_the_last_copy |=
                    had_whole_copy && !self.has_whole_copy() && !is_excused;
                self.due = None;
            }
            Hear => self.watch = self.unheard.take()?,
            StreamEnds if streams && !self.has_ended_stream => {
                self.has_ended_stream = true;
                self.in_socket = (self.ours == Ours::Receiving).then_some(Content::Unmended);
                self.state = match self.state {
                    State::Running => State::Stopped,
                    _ => State::Unlocked,
                };
            }
            StreamCompletes if streams && self.has_ended_stream => self.stream = Stream::Completed,
            StreamFails if streams => self.fail_stream(),
            Load => self.load()?,
            LibvirtStarts if !self.is_libvirt_up => self.is_libvirt_up = true,

            Deadline if self.watch != Watch::Resumed => self.watch = Watch::Lost,
            ImagesChange => self.refuses = !self.refuses,
            DaemonDies => self.forget_memory(),
            LibvirtDies if self.is_libvirt_up => {
                (self.is_libvirt_up, self.unheard) = (false, Some(Watch::Lost));
            }
            TheirsDies if self.state != State::Off => {
                (self.facts.theirs_died, self.facts.died_since_look) = (true, self.due.is_some());
                self.end_theirs();
            }
            OursDies if self.ours != Ours::Gone => {
                self.facts.died_since_look = self.due.is_some();
                self.end_ours();
            }
            HostReboots => {
                self.end_ours();
                self.end_theirs();
                self.forget_memory();
                (self.is_libvirt_up, self.in_socket) = (false, None);
            }

            VirshResume if self.answers() => {
                self.resume_theirs()?;
                // An export may yet be undone, which leaves the guest as Stillpoint had it.
                self.should_run = (self.state == State::Running).then_some(true);
            }
            VirshSuspend if self.answers() && self.state == State::Running => {
                self.state = State::Paused;
                self.should_run = (self.due != Some(Step::ResumeTheirs)).then_some(false);
            }
            VirshStart | Autostart
                if self.is_defined
                    && self.state == State::Off
                    && self.is_libvirt_up == (action == VirshStart) =>
            {
                self.facts.booted_beside_a_copy |= self.ours != Ours::Gone;
                (self.is_libvirt_up, self.is_another, self.should_run) = (true, true, Some(true));
                (self.state, self.their_content) = (State::Running, Content::Whole);
            }
            StillpointBoots
                if self.is_listed && self.record.is_none() && self.ours == Ours::Gone =>
            {
                self.facts.booted_beside_a_copy |= self.state != State::Off;
                (self.ours, self.our_content) = (Ours::Owner, Content::Whole);
                (self.ours_runs, self.should_run) = (true, Some(true));
            }
            _ => return None,
        }
        self.let_guests_run();
        Some(())
    }

    /// None if the step fails.
    fn perform(&mut self, step: Step) -> Option<()> {
        use Step::*;
        let has_theirs = self.state != State::Off && !self.is_another;
        match step {
            CallOff => {}
            Write(record) => self.record = Some(record),
            Forget => self.record = None,
            List | Unlist => self.is_listed = step == List,

            LaunchOurs => self.ours = Ours::Empty,
            Mend { .. } if has_theirs && self.ours == Ours::Loaded => {
                // Memory alone does not bring a stale copy up to date.
                if self.our_content == Content::Unmended {
                    self.our_content = Content::Whole;
                }
            }
            SealAndSend if self.ours == Ours::Owner => {
                (self.ours, self.ours_runs) = (Ours::Sealed, false);
                self.in_socket = has_theirs.then_some(self.our_content);
            }
            StartOurs { runs } if self.ours != Ours::Gone => {
                self.facts.ran_a_bad_copy |= self.our_content != Content::Whole;
                (self.ours, self.ours_runs) = (Ours::Owner, runs);
            }
            DoubtOurs if self.ours != Ours::Gone => self.ours = Ours::Doubted,
            EndOurs => self.end_ours(),

            Undefine | Define if self.is_libvirt_up => self.is_defined = step == Define,
            LaunchTheirs if self.is_libvirt_up && self.state == State::Off => {
                self.state = State::Incoming;
            }
            StartStream if self.answers() && has_theirs && self.ours == Ours::Empty => {
                (self.stream, self.ours) = (Stream::Active, Ours::Receiving);
            }
            CancelStream if self.answers() && self.stream == Stream::Active => self.fail_stream(),
            Freeze { .. } | Thaw if has_theirs => self.is_frozen = step != Thaw,
            Confirm { .. } => self.watch = self.unheard.take().unwrap_or(self.watch),
            ResumeTheirs if self.answers() => self.resume_theirs()?,
            LockTheirs if self.answers() && self.state == State::Unlocked && !self.refuses => {
                self.state = State::Paused;
            }
            KillTheirs if has_theirs => self.end_theirs(),
            _ => return None,
        }
        Some(())
    }

    fn resume_theirs(&mut self) -> Option<()> {
        match self.state {
            // QEMU refuses it for as long as it sends the end of a stream.
            _ if self.stream == Stream::Active && self.has_ended_stream => return None,
            // Neither its state nor an event shows that.
            State::Incoming => self.runs_once_loaded = true,
            State::Unlocked | State::Stopped if self.refuses => return None,
            State::Paused | State::Unlocked | State::Stopped => {
                self.state = State::Running;
                self.unheard.get_or_insert(Watch::Resumed);
            }
            State::Off | State::Running => return None,
        }
        Some(())
    }

    /// No event of libvirt's is relied on to tell of this resume.
    fn fail_stream(&mut self) {
        self.stream = Stream::Idle;
        self.state = match self.state {
            State::Stopped => State::Running,
            State::Unlocked => State::Paused,
            state => state,
        };
    }

    /// A receiver whose sender has gone before the end exits.
    fn load(&mut self) -> Option<()> {
        match (self.ours, self.state, self.in_socket.take()) {
            (Ours::Receiving, _, Some(content)) => {
                (self.ours, self.our_content) = (Ours::Loaded, content);
            }
            (Ours::Receiving, _, None) if self.stream != Stream::Active => self.end_ours(),
            (_, State::Incoming, Some(content)) => {
                self.their_content = content;
                self.state = State::Unlocked;
                if self.runs_once_loaded {
                    self.resume_theirs();
                }
            }
            (Ours::Gone, State::Incoming, None) => self.end_theirs(),
            _ => return None,
        }
        Some(())
    }

    fn end_ours(&mut self) {
        (self.ours, self.ours_runs, self.our_content) = (Ours::Gone, false, Content::Useless);
        self.in_socket.take_if(|_| self.direction == Direction::Import);
    }

    fn end_theirs(&mut self) {
        (self.state, self.stream, self.their_content) =
            (State::Off, Stream::Idle, Content::Useless);
        (self.is_frozen, self.runs_once_loaded, self.has_ended_stream) = (false, false, false);
        self.in_socket.take_if(|_| self.direction == Direction::Export);
    }

    fn forget_memory(&mut self) {
        (self.watch, self.unheard, self.due) = (Watch::Lost, None, None);
        (self.facts.died_since_look, self.is_refused) = (false, false);
    }

    /// A guest that runs outdates every other copy at once.
    fn let_guests_run(&mut self) {
        let outdate = |content: &mut Content| *content = Content::Useless;
        if self.state == State::Running && !self.is_frozen {
            self.facts.ran_a_bad_copy |= self.their_content != Content::Whole;
            self.in_socket.iter_mut().chain([&mut self.our_content]).for_each(outdate);
        }
        if self.ours_runs {
            self.in_socket.iter_mut().chain([&mut self.their_content]).for_each(outdate);
        }
    }
}

fn is_of_use(content: Content) -> bool {
    content != Content::Useless
}
