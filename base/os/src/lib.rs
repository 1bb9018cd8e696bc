//! What the daemons, the client and the lab all ask of the operating system.

mod cgroup;
mod descendants;
mod threads;

use std::convert::Infallible;
use std::path::Path;
use std::{fs, io};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

pub use crate::cgroup::Cgroups;
pub use crate::descendants::{descendants, kill_all_with, kill_descendants, mark_with};
pub use crate::threads::{off_thread, threads_left, try_on_thread};

/// Undoes what a parent may have passed on, and what would hide an interruption or a child's end.
/// Threads inherit it, so it must come before the first.
pub fn receive_signals() {
    let mut awaited = std::mem::MaybeUninit::uninit();
    #[allow(unsafe_code)]
    // SAFETY: `sigemptyset` fills in the set, and the default action runs no code.
    unsafe {
        libc::signal(libc::SIGCHLD, libc::SIG_DFL);
        libc::sigemptyset(awaited.as_mut_ptr());
        for signal in [libc::SIGCHLD, libc::SIGINT, libc::SIGTERM] {
            libc::sigaddset(awaited.as_mut_ptr(), signal);
        }
        libc::pthread_sigmask(libc::SIG_UNBLOCK, awaited.as_ptr(), std::ptr::null_mut());
    }
}

fn is_ignored(signal: i32) -> bool {
    let mut action = std::mem::MaybeUninit::<libc::sigaction>::zeroed();
    #[allow(unsafe_code)]
    // SAFETY: it only reads the action, of which all zeros are a valid one.
    unsafe {
        libc::sigaction(signal, std::ptr::null(), action.as_mut_ptr());
        action.assume_init().sa_sigaction == libc::SIG_IGN
    }
}

/// Catches SIGINT, SIGTERM, SIGQUIT and SIGHUP from this call on, and resolves at the first. Under
/// `nohup` the last stays ignored.
pub fn interrupted() -> impl Future<Output = ()> {
    let [mut interrupt, mut terminate, mut quit] =
        [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::quit()]
            .map(|kind| signal(kind).expect("these signals can be caught"));
    let mut hangup = (!is_ignored(libc::SIGHUP))
        .then(|| signal(SignalKind::hangup()).expect("this signal can be caught"));
    async move {
        tokio::select! {
            Some(()) = async { hangup.as_mut()?.recv().await } => {}
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = quit.recv() => {}
        }
    }
}

/// Resolves at a further signal, after one that [`interrupted`] has caught. One can arrive twice:
/// `timeout` signals its child and then its group, and a parent may pass on a terminal's Ctrl-C.
pub async fn interrupted_again() {
    const ECHOES_END: std::time::Duration = std::time::Duration::from_secs(1);
    tokio::time::sleep(ECHOES_END).await;
    interrupted().await;
}

/// Catches Ctrl-Z for the life of the process, and calls `instead` for each.
pub fn refuse_suspension(instead: impl Fn()) -> impl Future<Output = Infallible> {
    let kind = SignalKind::from_raw(rustix::process::Signal::TSTP.as_raw());
    let mut presses = signal(kind).expect("this signal can be caught");
    async move {
        while presses.recv().await.is_some() {
            instead();
        }
        std::future::pending().await
    }
}

/// Returns the new limit, which children inherit. The usual 1,024 is less than one controller's
/// connections.
pub fn allow_all_open_files() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // If this is refused, the limit that is read next says so.
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    open_files_limit()
}

pub fn open_files_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// How many files this process has open, and may have.
pub fn open_files() -> io::Result<(u64, u64)> {
    let open = procfs::process::Process::myself().and_then(|own| own.fd_count());
    Ok((open.map_err(io::Error::other)? as u64, open_files_limit()))
}

/// Makes a write beyond the limit on a file's size fail, instead of ending the process.
pub fn survive_large_files() {
    // Tokio's handler stays for the life of the process.
    drop(signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw())));
}

/// A user as error messages put it.
pub fn describe_user(uid: u32) -> String {
    match uzers::get_user_by_uid(uid) {
        Some(user) => format!("user {} (uid {uid})", user.name().display()),
        None => format!("the user with uid {uid}"),
    }
}

/// None only if the file is known not to exist. An error names it.
pub fn read_if_present(file: &Path) -> io::Result<Option<String>> {
    // The kernel's files state no size, so `fs::read` would ask for it and then read in small steps.
    let mut bytes = Vec::with_capacity(4096);
    match fs::File::open(file)
        .and_then(|it| io::Read::read_to_end(&mut io::Read::take(it, u64::MAX), &mut bytes))
    {
        Ok(_) => Ok(Some(String::from_utf8_lossy(&bytes).into_owned())),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(io::Error::new(error.kind(), format!("{}: {error}", file.display()))),
    }
}
