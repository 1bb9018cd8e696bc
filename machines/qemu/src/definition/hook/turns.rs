//! Has a `prepare` wait for each `cleanup` that is due for the same guest, tap or disk.
//!
//! Each such thing has two bytes to lock. A keeper has the first until its cleanup has ended, and a
//! supervisor the second while it uses the thing. They are bytes of the folder of notes, which
//! is in memory. Without one, the hook's program serves instead.

use std::fs::{self, File};
use std::io::{self, Error};
use std::path::Path;
use std::time::{Duration, Instant};

use stillpoint_api::Vm;
use twox_hash::XxHash3_64;

use super::CALL_ENDS_WITHIN;
use crate::files::Hook;
use crate::files::locks::{is_locked, set_byte};

const LOOK_EVERY: Duration = Duration::from_millis(10);

pub struct Turns {
    owed: File,
    in_use: File,
    guest: u128,
    /// Hosts may share the program.
    host: String,
}

fn wait_while(is_due: impl Fn() -> io::Result<bool>, thing: &str) -> io::Result<()> {
    let began = Instant::now();
    while is_due()? {
        if began.elapsed() > CALL_ENDS_WITHIN {
            return Err(Error::other(format!(
                "an earlier use of {thing} has not been cleaned up after"
            )));
        }
        std::thread::sleep(LOOK_EVERY);
    }
    Ok(())
}

impl Turns {
    pub fn open(hook: &Hook, guest: u128) -> io::Result<Self> {
        let open = || File::open(hook.notes.as_ref().unwrap_or(&hook.program));
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        let host = format!("{boot} {}", hook.log.display());
        Ok(Self { owed: open()?, in_use: open()?, guest, host })
    }

    pub fn for_keeper(&self) -> io::Result<File> {
        self.owed.try_clone()
    }

    pub fn keep_note(&self, note: &Path) -> io::Result<()> {
        set_byte(&self.owed, self.byte_of(&note.to_string_lossy()), true)
    }

    /// Whether its keeper or its supervisor lives.
    pub fn is_kept(&self, note: &Path) -> io::Result<bool> {
        is_locked(&self.owed, self.byte_of(&note.to_string_lossy()), 1)
    }

    pub fn take(&self, vm: &Vm, taps: &[String]) -> io::Result<()> {
        let guest = format!("the VM {:032x}", self.guest);
        let own = taps.iter().chain([&guest]).map(|thing| (thing, false));
        let images = vm.drives().map(|disk| &disk.path).chain(vm.bases().map(|base| &base.path));
        for (thing, may_be_shared) in own.chain(images.map(|path| (path, true))) {
            let byte = self.byte_of(thing);
            // Neither file's own locks show through it, so the second look sees this supervisor's too.
            let is_used = || Ok::<_, Error>(may_be_shared && is_locked(&self.owed, byte + 1, 1)?);
            wait_while(|| Ok(is_locked(&self.owed, byte, 1)? && !is_used()?), thing)?;
            set_byte(&self.in_use, byte + 1, true)
                .and_then(|()| set_byte(&self.owed, byte, true))?;
        }
        Ok(())
    }

    /// Call it before the cleanup of these disks, and after.
    pub fn give_up(&self, vm: &Vm, is_cleaned_up: bool) -> io::Result<()> {
        let (file, offset) = if is_cleaned_up { (&self.owed, 0) } else { (&self.in_use, 1) };
        vm.drives().try_for_each(|disk| set_byte(file, self.byte_of(&disk.path) + offset, false))
    }

    fn byte_of(&self, thing: &str) -> i64 {
        (XxHash3_64::oneshot(format!("{} {thing}", self.host).as_bytes()) >> 3 << 1) as i64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_taps_name_is_taken_only_after_its_last_cleanup_on_that_host() {
        let folder = tempfile::tempdir().unwrap();
        let take = |guest, log| {
            let hook = Hook {
                program: folder.path().join("hook"),
                log: folder.path().join(log),
                notes: Some(folder.path().into()),
            };
            let turns = Turns::open(&hook, guest).unwrap();
            turns.take(&Vm::default(), &["stillpoint0".into()]).unwrap();
            turns.for_keeper().unwrap()
        };
        let (keeper, _elsewhere) = (take(1, "log"), take(2, "another host's log"));
        std::thread::scope(|scope| {
            let next = scope.spawn(|| take(3, "log"));
            std::thread::sleep(20 * LOOK_EVERY);
            assert!(!next.is_finished());
            drop(keeper);
        });
    }
}
