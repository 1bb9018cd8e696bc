//! Runs the host's own program before a VM arrives, and after it has gone.
//!
//! A keeper makes both calls. It is a shell that outlives the supervisor, however that ends, and
//! keeps the capabilities that the supervisor gives up.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Error, PipeWriter, Write};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stillpoint_api::Vm;

use crate::locks;

/// For each call.
const PATIENCE: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// What `timeout` exits with, after its first signal and after its second.
const TIMED_OUT: [&str; 2] = ["124", "137"];

/// Its input is a socket to the supervisor. Its output is a pipe that ends with QEMU, and its
/// standard error is the guest's turn at the hook.
const KEEPER: &str = r#"
    trap '' HUP PIPE
    call() { timeout --kill-after=1 "$2" "$0" "$3" </dev/null >>"$1" 2>&1; }
    while read -r STILLPOINT_TAPS && read -r STILLPOINT_VM; do
        export STILLPOINT_TAPS STILLPOINT_VM
        taps=$STILLPOINT_TAPS
        call "$@" prepare
        echo $? >&0
    done
    STILLPOINT_TAPS=$taps
    cat <&1 >/dev/null
    call "$@" cleanup
"#;

/// A supervisor has one guest.
static OWN_KEEPER: Mutex<Option<Keeper>> = Mutex::new(None);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hook {
    pub program: PathBuf,
    /// It gets what the program prints.
    pub log: PathBuf,
}

struct Keeper {
    socket: BufReader<UnixStream>,
    lifeline: PipeWriter,
}

/// QEMU must inherit this, so that the cleanup finds its devices closed.
pub(crate) fn lifeline() -> Option<RawFd> {
    OWN_KEEPER.lock().as_ref().map(|keeper| keeper.lifeline.as_raw_fd())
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
        match self.ask(vm, id, name, taps).as_deref().map(str::trim) {
            Ok("0") => Ok(()),
            Ok(code) if TIMED_OUT.contains(&code) => {
                Err(failed(&format!("took over {PATIENCE:?}")))
            }
            Ok("") => Err(failed(&"was killed")),
            Ok(code) => Err(failed(&format!("exited with {code}"))),
            Err(cause) => Err(failed(&format!("cannot be run: {cause}"))),
        }
    }

    /// Returns the program's exit status.
    fn ask(&self, vm: &Vm, id: u128, name: &str, taps: &[String]) -> io::Result<String> {
        let (mut own, mut status) = (OWN_KEEPER.lock(), String::new());
        let keeper = own.take().map_or_else(|| self.start_keeper(id, name), Ok)?;
        let socket = &mut own.insert(keeper).socket;
        writeln!(socket.get_mut(), "{}\n{}", taps.join(" "), vm.describe())?;
        socket.read_line(&mut status).map(|_| status)
    }

    fn start_keeper(&self, id: u128, name: &str) -> io::Result<Keeper> {
        let turn = self.await_turn(id)?;
        let ((ours, theirs), (end, lifeline)) = (UnixStream::pair()?, io::pipe()?);
        let mut keeper = Command::new("/bin/sh");
        keeper.args(["-c", KEEPER]).args([&self.program, &self.log]);
        keeper.arg(PATIENCE.as_secs().to_string()).process_group(0);
        keeper.env("STILLPOINT_GUEST", name).env("STILLPOINT_GUEST_ID", format!("{id:032x}"));
        // It ends after this process, so nobody here waits for it.
        drop(keeper.stdin(OwnedFd::from(theirs)).stdout(end).stderr(turn).spawn()?);
        Ok(Keeper { socket: BufReader::new(ours), lifeline })
    }

    /// The cleanup after an earlier copy of the guest would undo what this one prepares.
    fn await_turn(&self, id: u128) -> io::Result<File> {
        let log = File::options().append(true).create(true).mode(0o600).open(&self.log)?;
        let began = Instant::now();
        while !locks::take_turn(&log, id)? {
            if began.elapsed() > PATIENCE {
                return Err(Error::other(
                    "an earlier copy of the VM has not been cleaned up after",
                ));
            }
            std::thread::sleep(LOOK_EVERY);
        }
        Ok(log)
    }
}
