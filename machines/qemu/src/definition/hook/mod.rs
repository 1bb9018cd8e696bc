//! Runs the host's own program before a VM arrives, and after it has gone.
//!
//! A keeper makes both calls. It is a shell that outlives the supervisor, however that ends, and
//! keeps the capabilities that the supervisor gives up. A card that the program plugs in has a third
//! call between them: its [activation].

pub(crate) mod activation;
mod mailbox;
mod notes;
mod turns;

use std::io::{self, BufRead, BufReader, ErrorKind, PipeWriter, Write};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stillpoint_api::{Vm, VmNic};

use self::activation::Job;
use self::notes::Note;
use self::turns::Turns;
pub use crate::files::Hook;

/// For each call.
const PATIENCE: Duration = Duration::from_secs(30);
/// With the look at the log, and the time to kill the program.
const CALL_ENDS_WITHIN: Duration = Duration::from_secs(35);
/// What `timeout` exits with, after its first signal and after its second.
const TIMED_OUT: [&str; 2] = ["124", "137"];

/// Sets `usable` to a log that can be written. That is tried by a process for which nobody waits,
/// since its disk may hang.
const TRY_LOG: &str = r#"
    try_log() {
        usable=$({ { echo "stillpoint: $1 $STILLPOINT_GUEST" >>"$2" && echo "$2"; } & } 2>/dev/null |
            timeout 2 head -n 1)
    }
"#;

/// Its input is a socket to the supervisor. Its output is a pipe that ends with QEMU, and its
/// standard error has the guest's [turns].
///
/// Each order has six lines, and `owe` says what the last cleanup gets. So does `leave`, for a VM
/// that libvirt keeps.
const KEEPER: &str = r#"
    trap '' HUP PIPE
    note=$1; shift
    call() {
        try_log "$1" "$3"
        STILLPOINT_TAPS=$4 STILLPOINT_VM=$5 STILLPOINT_LABELS=$6 \
            timeout --kill-after=1 "$0" "$2" "$1" </dev/null >>"${usable:-/dev/null}" 2>&1
    }
    while read -r verb && read -r program && read -r log && read -r taps && read -r vm &&
        read -r labels; do
        case $verb in
        owe | leave) set -- "$program" "$log" "$taps" "$vm" "$labels"; last=$verb ;;
        *) call "$verb" "$program" "$log" "$taps" "$vm" "$labels" ;;
        esac
        echo $? >&0
    done
    cat <&1 >/dev/null
    [ "$last" != leave ] || export STILLPOINT_KEPT_BY=libvirt
    [ $# = 0 ] || call cleanup "$@"
    rm -f "$note"
"#;

/// A supervisor has one guest.
static OWN_KEEPER: Mutex<Option<Keeper>> = Mutex::new(None);
static LEAVES_DISKS: AtomicBool = AtomicBool::new(false);

struct Keeper {
    socket: BufReader<UnixStream>,
    lifeline: PipeWriter,
    turns: Turns,
    guest: (u128, String),
    note: Option<PathBuf>,
    /// Orders that have outlasted the wait for their answers.
    unanswered: usize,
    /// What the last cleanup gets. During a change, it has the disks of both definitions.
    owed: Option<Call>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Call {
    hook: Hook,
    taps: Vec<String>,
    vm: Vm,
    /// As JSON, and empty unless the hook plugs in a card.
    #[serde(default)]
    labels: String,
    #[serde(default)]
    is_libvirts: bool,
}

impl Call {
    fn plugs_cards(&self) -> bool {
        self.vm.nics.iter().any(VmNic::is_hooks)
    }
}

fn names_of((id, name): &(u128, String)) -> [(&'static str, String); 2] {
    [("STILLPOINT_GUEST", name.clone()), ("STILLPOINT_GUEST_ID", format!("{id:032x}"))]
}

/// QEMU must inherit this, so that the cleanup finds its devices closed.
pub(crate) fn lifeline() -> Option<RawFd> {
    OWN_KEEPER.lock().as_ref().map(|keeper| keeper.lifeline.as_raw_fd())
}

/// Has the cleanup made now, for a copy whose supervisor stays without its files and taps.
pub(crate) fn release() {
    activation::call_off();
    OWN_KEEPER.lock().take();
}

/// While libvirt may run the VM on this host, the last cleanup names no disk.
pub(crate) fn leave_disks_to_libvirt(leaves: bool) {
    if LEAVES_DISKS.swap(leaves, SeqCst) != leaves
        && let Some(keeper) = &mut *OWN_KEEPER.lock()
    {
        // It fails only if the keeper has been killed, and its note is then up to date.
        let _ = keeper.owed.clone().map(|call| keeper.owe(call));
    }
}

/// After a change, whether it was made or not. Cleans up after the disks that `vm` does not have.
pub(crate) fn settle(vm: &Vm) {
    // What fails here is left to the last cleanup, and to the next start.
    let _ = OWN_KEEPER.lock().as_mut().map(|keeper| keeper.settle(vm));
}

/// The images that only the first has.
fn beyond(vm: &Vm, other: &Vm) -> Vec<stillpoint_api::VmDisk> {
    vm.drives().filter(|disk| other.drives().all(|it| it.path != disk.path)).cloned().collect()
}

impl Hook {
    /// Also before each start of a VM that was stopped. An error is a sentence for the operator.
    pub(crate) fn prepare(
        &self,
        vm: &Vm,
        id: u128,
        name: &str,
        taps: &[String],
    ) -> Result<(), String> {
        let failed = |cause: &dyn std::fmt::Display| {
            let (program, log) = (self.program.display(), self.log.display());
            format!("the host's --vm-hook {program} {cause}; its output is in {log}")
        };
        let (hook, labels) = (self.clone(), String::new());
        let mut call = Call { hook, taps: taps.into(), vm: vm.clone(), labels, is_libvirts: false };
        if call.plugs_cards() {
            let unread =
                |cause| format!("cannot read the VM's labels for the host's hook: {cause}");
            call.labels = self.labels(id).map_err(unread)?;
        }
        let mut own = OWN_KEEPER.lock();
        let start = || {
            self.replace_killed_keepers();
            self.start_keeper(id, name).map(|(keeper, _)| keeper)
        };
        let keeper = own.take().map_or_else(start, Ok);
        match keeper.and_then(|it| own.insert(it).prepare(&call)).as_deref().map(str::trim) {
            Ok("0") => Ok(()),
            Ok(code) if TIMED_OUT.contains(&code) => {
                Err(failed(&format!("took over {PATIENCE:?}")))
            }
            Ok("") => Err(failed(&"was killed")),
            Ok(code) => Err(failed(&format!("exited with {code}"))),
            Err(cause) => Err(failed(&format!("cannot be run: {cause}"))),
        }
    }

    fn start_keeper(&self, id: u128, name: &str) -> io::Result<(Keeper, Child)> {
        let turns = Turns::open(self, id)?;
        let note = self.notes.as_deref().map(notes::new_path);
        note.iter().try_for_each(|note| turns.keep_note(note))?;
        let ((ours, theirs), (end, lifeline)) = (UnixStream::pair()?, io::pipe()?);
        ours.set_read_timeout(Some(CALL_ENDS_WITHIN))?;
        let mut keeper = Command::new("/bin/sh");
        let guest = (id, name.into());
        keeper
            .args(["-c", &[TRY_LOG, KEEPER].concat()])
            .arg(PATIENCE.as_secs().to_string())
            .process_group(0);
        keeper.arg(note.clone().unwrap_or_default());
        keeper.envs(names_of(&guest));
        let child =
            keeper.stdin(OwnedFd::from(theirs)).stdout(end).stderr(turns.for_keeper()?).spawn()?;
        let socket = BufReader::new(ours);
        Ok((Keeper { socket, lifeline, turns, guest, note, unanswered: 0, owed: None }, child))
    }
}

impl Keeper {
    fn prepare(&mut self, call: &Call) -> io::Result<String> {
        activation::call_off();
        self.turns.take(&call.vm, &call.taps)?;
        let mut owed = call.clone();
        owed.vm.disks.extend(self.owed.iter().flat_map(|earlier| beyond(&earlier.vm, &call.vm)));
        self.owe(owed)?;
        let status = self.order("prepare", call)?;
        if call.plugs_cards() && status.trim() == "0" {
            call.hook.report(self.guest.0, None);
            let (guest, lifeline) = (self.guest.clone(), self.lifeline.try_clone()?);
            activation::arm(Job { guest, call: call.clone(), lifeline })?;
        }
        Ok(status)
    }

    fn settle(&mut self, vm: &Vm) -> io::Result<()> {
        let Some(owed) = self.owed.clone() else { return Ok(()) };
        let (disks, kept) = (beyond(&owed.vm, vm), Call { vm: vm.clone(), ..owed });
        if !disks.is_empty() {
            let vm = Vm { disks, ..Vm::default() };
            let dropped = Call { taps: Vec::new(), vm, ..kept.clone() };
            self.turns.give_up(&dropped.vm, false)?;
            self.order("cleanup", &dropped)?;
            self.turns.give_up(&dropped.vm, true)?;
            // The hook may have undone more than those disks.
            self.order("prepare", &kept)?;
        }
        self.owe(kept)
    }

    fn owe(&mut self, mut call: Call) -> io::Result<()> {
        self.owed = Some(call.clone());
        if LEAVES_DISKS.load(SeqCst) {
            (call.vm.disks, call.vm.nvram, call.is_libvirts) = (Vec::new(), None, true);
        }
        let note = Note { guest: self.guest.clone(), call: call.clone() };
        // Without it, only a keeper that is killed goes unnoticed.
        let _ = self.note.as_deref().map(|path| note.write(path));
        self.send(if call.is_libvirts { "leave" } else { "owe" }, &call)
    }

    fn send(&mut self, verb: &str, Call { hook, taps, vm, labels, .. }: &Call) -> io::Result<()> {
        let (program, log, taps) = (hook.program.display(), hook.log.display(), taps.join(" "));
        self.unanswered += 1;
        let vm = vm.describe();
        writeln!(self.socket.get_mut(), "{verb}\n{program}\n{log}\n{taps}\n{vm}\n{labels}")
    }

    /// Returns the program's exit status.
    fn order(&mut self, verb: &str, call: &Call) -> io::Result<String> {
        let mut status = String::new();
        self.send(verb, call)?;
        while self.unanswered > 0 {
            status.clear();
            match self.socket.read_line(&mut status) {
                // A program that waits for a disk cannot be killed.
                Err(cause) if cause.kind() == ErrorKind::WouldBlock => {
                    return Ok(TIMED_OUT[0].into());
                }
                read => read.map(|_| self.unanswered -= 1)?,
            }
        }
        Ok(status)
    }
}
