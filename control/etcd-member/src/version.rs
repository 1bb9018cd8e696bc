//! Which releases of etcd may be run, and which of them can join one another.

use std::fmt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::process::Command;
use tokio::time::timeout;

const ANSWER_TIME: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Version([u32; 3]);

impl Version {
    pub fn parse(text: &str) -> Option<Self> {
        let mut numbers = text.trim().split(['.', '-', '+']).map(|number| number.parse().ok());
        Some(Self([numbers.next()??, numbers.next()??, numbers.next()??]))
    }

    /// Fails for a program that must not be given a disk.
    pub async fn of(program: &Path) -> Result<Self> {
        let name = program.display();
        let output = Command::new(program).arg("--version").kill_on_drop(true).output();
        let output = timeout(ANSWER_TIME, output).await.map_err(Into::into).flatten();
        let output = output.with_context(|| format!("cannot run {name} --version"))?;
        let said = [output.stdout, output.stderr].concat();
        let said = String::from_utf8_lossy(&said);
        let version =
            said.lines().find_map(|line| Self::parse(line.strip_prefix("etcd Version:")?));
        let version = version.with_context(|| {
            format!("{name} gives no version of etcd; it says {:?}", said.trim())
        })?;
        version.check().with_context(|| format!("{name} is etcd {version}"))?;
        Ok(version)
    }

    fn check(self) -> Result<()> {
        ensure!(self >= Self([3, 4, 0]), "it has no learners; install 3.4 or later");
        ensure!(
            !matches!(self.0, [3, 5, 0..=2]),
            "it can corrupt its store in a crash; install 3.5.6 or later"
        );
        Ok(())
    }

    /// A cluster runs at its oldest member's minor version, and takes in that one or the next.
    pub fn check_can_join(self, oldest: Self) -> Result<()> {
        let ([major, minor, _], [their_major, their_minor, _]) = (self.0, oldest.0);
        ensure!(
            major == their_major && (their_minor..=their_minor + 1).contains(&minor),
            "etcd {self} cannot join members that run {oldest}; install their version. \
             This member's disk and vote are as they were"
        );
        Ok(())
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(f, "{major}.{minor}.{patch}")
    }
}
