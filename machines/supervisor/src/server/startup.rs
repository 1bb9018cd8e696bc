//! From a new process to a complete guest.

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::process::ExitCode;

use rustix::event::{PollFd, PollFlags, poll};
use stillpoint_machine::Result;
use stillpoint_priority::Role;

use super::{Backend, Doorbell, Halts, Launch, Listener, ORPHAN_LIFE, cannot, serve, thread};
use crate::Badge;
use crate::capabilities::{give_up_taps, keep_from_children};
use crate::frame::{Frame, Inbox};
use crate::protocol::{Call, Hello, Numbered, Outcome, Reply, decode_call, require_same_user};

/// Runs a guest process. `args` are those after `guest-process`. Call it before anything opens a
/// file, since it closes all but the standard ones.
pub fn main<B: Backend>(args: impl IntoIterator<Item = impl Into<OsString>>) -> ExitCode {
    let args: Vec<String> = args.into_iter().flat_map(|arg| arg.into().into_string()).collect();
    let Some(badge) = Badge::from_args(&args).filter(|_| require_same_user(io::stdin()).is_ok())
    else {
        eprintln!("error: a guest process is started by its host daemon, not by hand");
        return ExitCode::from(2);
    };
    match run::<B>(&badge) {
        Ok(()) => ExitCode::SUCCESS,
        Err(_) => ExitCode::FAILURE,
    }
}

fn run<B: Backend>(badge: &Badge) -> io::Result<()> {
    Role::Control.assume();
    keep_from_children()?;
    let (socket, mut inbox) = (detach()?, Inbox::default());
    socket.set_read_timeout(Some(ORPHAN_LIFE))?;
    let hello = Hello::parse(inbox.next(&socket)?)?;
    Hello::OURS.frame().send(&socket)?;
    if hello != Hello::OURS {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let Numbered { number, body } = decode_call(inbox.next(&socket)?)?;
    let answer = |result| {
        let body = Outcome::new(result, false);
        Frame::new(&Numbered { number, body })?.send(&socket)
    };
    let (origin, witness_dir, settings, data_folder) = match body {
        Ok(Call::Launch { origin, witness_dir, settings, data_folder }) => {
            (*origin, witness_dir, settings, data_folder)
        }
        Ok(_) => return Err(io::ErrorKind::InvalidData.into()),
        Err(refusal) => return answer(Err(refusal)),
    };
    let is_quick = B::launches_quickly(&badge.shape, &origin);
    let launch = || {
        let listener = Listener::bind(badge).map_err(cannot("listen for its next daemon"))?;
        let (witness_dir, settings) = (witness_dir.as_deref(), settings.as_deref());
        Ok((B::launch(Launch { badge, origin, witness_dir, settings })?, listener))
    };
    let launched = if is_quick { launch() } else { unless_abandoned(&socket, launch) };
    answer(launched.as_ref().map(|_| Reply::Done).map_err(Clone::clone))?;
    let (backend, listener) = launched.map_err(io::Error::other)?;
    backend.launched();
    give_up_taps();
    socket.set_nonblocking(true)?;
    serve(backend, listener, socket, inbox, data_folder.map(|it| Halts::new(it, badge.shape.id)));
    Ok(())
}

/// Lets go of all that ties this process to its daemon, and returns the first connection.
fn detach() -> io::Result<UnixStream> {
    #[allow(unsafe_code)]
    // SAFETY: nothing in this process owns a descriptor above the standard three yet, and ignoring
    // a signal runs no code.
    unsafe {
        libc::signal(libc::SIGHUP, libc::SIG_IGN);
        close_fds::close_open_fds(3, &[]);
    }
    // A group of its own, but not a session: where Linux shares the CPU by session, that would make
    // each guest's vCPUs the equal of all the daemons together, whatever their niceness.
    rustix::process::setpgid(None, None)?;
    std::env::set_current_dir("/")?;
    let socket = io::stdin().as_fd().try_clone_to_owned()?;
    rustix::stdio::dup2_stdin(File::open("/dev/null")?)?;
    Ok(socket.into())
}

/// Runs `work`, and ends the process if the daemon hangs up first: nobody has been told of this
/// guest, so nobody can want it.
fn unless_abandoned<T: Send>(
    socket: &UnixStream,
    work: impl FnOnce() -> Result<T> + Send,
) -> Result<T> {
    let done = Doorbell::new().map_err(cannot("create an eventfd"))?;
    std::thread::scope(|scope| {
        let worker = thread("helper")
            .spawn_scoped(scope, || {
                Role::Bulk.assume();
                (work(), done.ring()).0
            })
            .map_err(cannot("start a thread"))?;
        let mut watched =
            [PollFd::new(socket, PollFlags::RDHUP), PollFd::new(&done, PollFlags::IN)];
        let _ = rustix::io::retry_on_intr(|| poll(&mut watched, None));
        if !watched[0].revents().is_empty() {
            std::process::exit(1);
        }
        worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}
