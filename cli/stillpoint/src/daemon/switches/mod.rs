//! Power switches behind the standard fence agents.

mod file;
mod identity;
mod program;

use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::{Arc, RwLock};
use std::time::Duration;

use async_trait::async_trait;
use stillpoint_api::Problem;
use stillpoint_controller::{FencePolicy, Switches};
use stillpoint_protocol::MachineUuid;

use self::file::{FenceFile, Switch};
use self::program::{Call, Ended};

const LOOK_AT_FILE_EVERY: Duration = Duration::from_secs(1);

/// Names the real `ipmitool`, for this program to stand in front of.
const IPMITOOL_VARIABLE: &str = "STILLPOINT_AS_IPMITOOL";

/// `fence_ipmilan` would put the password on `ipmitool`'s command line. So it gets no password, and
/// this program as its `ipmitool`, which has the real one read the password from the environment.
pub fn become_ipmitool_if_asked() -> Option<ExitCode> {
    let real = std::env::var_os(IPMITOOL_VARIABLE)?;
    let mut arguments = Vec::from_iter(std::env::args_os().skip(1));
    if let Some(at) = arguments.windows(2).position(|pair| pair[0] == "-P" && pair[1].is_empty()) {
        arguments.splice(at..at + 2, ["-E".into()]);
    }
    let cause =
        std::process::Command::new(real).args(arguments).env_remove(IPMITOOL_VARIABLE).exec();
    eprintln!("cannot run ipmitool: {cause}");
    Some(ExitCode::FAILURE)
}

pub struct Agents {
    path: PathBuf,
    file: RwLock<Arc<FenceFile>>,
}

impl Agents {
    pub fn load(path: &Path) -> Result<Self, Problem> {
        let file = FenceFile::load(path).map_err(Problem::invalid)?;
        Ok(Self { path: path.into(), file: RwLock::new(file.into()) })
    }

    /// Takes up each change of the file that leaves it sound. Runs for ever.
    pub async fn follow_file(self: Arc<Self>) {
        let mut known = None;
        loop {
            tokio::time::sleep(LOOK_AT_FILE_EVERY).await;
            let found = tokio::fs::metadata(&self.path).await.ok();
            let version = found.map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec()));
            if known.replace(version) == Some(version) {
                continue;
            }
            let path = self.path.clone();
            match tokio::task::spawn_blocking(move || FenceFile::load(&path)).await {
                Ok(Ok(file)) => *self.file.write().expect("no holder panics") = file.into(),
                Ok(Err(cause)) => tracing::error!(cause, "the switches stay as they were"),
                Err(_) => known = None,
            }
        }
    }

    fn file(&self) -> Arc<FenceFile> {
        self.file.read().expect("no holder panics").clone()
    }

    fn switch_of(&self, host: &str) -> Result<Switch, String> {
        self.file().switch_of(host).ok_or_else(|| "it is no longer in the file".into())
    }

    async fn run_agent(&self, host: &str, action: &str) -> Result<Ended, String> {
        let mut switch = self.switch_of(host)?;
        let mut call = Call::new(&switch.agent);
        if let Some(real) = switch.ipmitool() {
            let own = format!("/proc/{}/exe", std::process::id());
            let own = std::env::current_exe().ok().filter(|it| it.exists()).unwrap_or(own.into());
            let password = switch.options.remove("password").unwrap_or_default();
            call.environment = vec![("IPMI_PASSWORD", password), (IPMITOOL_VARIABLE, real)];
            switch.options.insert("ipmitool_path".into(), own.display().to_string());
        }
        call.input = switch.input(action);
        call.run(self.policy().timeout).await
    }
}

#[async_trait]
impl Switches for Agents {
    fn policy(&self) -> FencePolicy {
        self.file().policy
    }

    fn has_switch(&self, host: &str) -> bool {
        self.file().has_switch(host)
    }

    async fn identify(&self, host: &str) -> Result<Vec<MachineUuid>, String> {
        identity::identify(&self.switch_of(host)?, self.policy().timeout).await
    }

    async fn is_off(&self, host: &str) -> Result<bool, String> {
        let ended = self.run_agent(host, "status").await?;
        match ended.code {
            0 => Ok(false),
            // Agents also exit with 2 for bad arguments, as do Python and the shell.
            2 if ended.says_off() => Ok(true),
            _ => Err(ended.failure("status")),
        }
    }

    async fn cut(&self, host: &str) -> Result<(), String> {
        let ended = self.run_agent(host, "off").await?;
        if ended.code == 0 { Ok(()) } else { Err(ended.failure("off")) }
    }
}
