//! Finds the `etcd` program for labs and tests, and fetches it if the machine has none.

use std::env;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};

const VARIABLE: &str = "STILLPOINT_ETCD";

/// `$STILLPOINT_ETCD`, or `etcd` on the `PATH`, or the distribution's `etcd-server` package, which
/// is unpacked into the user's cache folder once. That needs apt, but not root.
pub fn find_program() -> Result<PathBuf> {
    if let Some(path) = env::var_os(VARIABLE) {
        return fs::canonicalize(&path).with_context(|| format!("{VARIABLE} names {path:?}"));
    }
    if let Some(installed) = installed_program() {
        return Ok(installed);
    }
    fetch().with_context(|| {
        format!("etcd is missing and cannot be fetched; install 3.4 or later, or set {VARIABLE}")
    })
}

pub fn installed_program() -> Option<PathBuf> {
    let folders = env::var_os("PATH")?;
    let program = env::split_paths(&folders).map(|dir| dir.join("etcd")).find(|p| p.is_file())?;
    std::path::absolute(program).ok()
}

fn fetch() -> Result<PathBuf> {
    let cache = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|dir| dir.is_absolute());
    let cache = cache.or_else(|| Some(env::home_dir()?.join(".cache")));
    let cache = cache.context("there is no home folder")?.join("stillpoint");
    fs::create_dir_all(&cache).with_context(|| format!("cannot make {}", cache.display()))?;
    let lock = File::create(cache.join("etcd.lock"))?;
    lock.lock()?;
    let program = cache.join("etcd");
    if !program.is_file() {
        eprintln!("fetching the package etcd-server into {}", cache.display());
        let scratch = tempfile::tempdir_in(&cache)?;
        download(scratch.path())?;
        let mut files = fs::read_dir(scratch.path())?.flatten().map(|entry| entry.path());
        let package = files.find(|file| file.extension().is_some_and(|end| end == "deb"));
        let package = package.context("apt-get left no package")?;
        run(Command::new("dpkg-deb").arg("--extract").arg(package).arg(scratch.path()))?;
        fs::rename(scratch.path().join("usr/bin/etcd"), &program)?;
    }
    Ok(program)
}

/// The system's package lists may be missing or stale, and only root can renew them. Then apt gets
/// lists of its own in `dir`.
fn download(dir: &Path) -> Result<()> {
    let apt = |options: &[String], words: &[&str]| {
        let patience = "-oAcquire::http::Timeout=30";
        run(Command::new("apt-get").current_dir(dir).arg(patience).args(options).args(words))
    };
    let download = ["download", "etcd-server"];
    if apt(&[], &download).is_ok() {
        return Ok(());
    }
    fs::create_dir_all(dir.join("lists/partial"))?;
    let dir = dir.display();
    let own = [format!("-oDir::State::Lists={dir}/lists"), format!("-oDir::Cache={dir}")];
    // One broken source fails the update, although the others may have the package.
    let updated = apt(&own, &["update"]);
    match (apt(&own, &download), updated) {
        (Err(error), Err(cause)) => bail!("{error:#}, after {cause:#}"),
        (downloaded, _) => downloaded,
    }
}

fn run(command: &mut Command) -> Result<()> {
    let name = command.get_program().display().to_string();
    let output = command.output().with_context(|| format!("cannot run {name}"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{name} failed: {}", complaint.trim());
    Ok(())
}
