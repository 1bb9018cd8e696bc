//! Power switches behind the standard fence agents.

mod file;
mod identity;
mod program;
mod secrets;

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use stillpoint_api::Problem;
use stillpoint_controller::{FencePolicy, Switches, Warrant};
use stillpoint_protocol::MachineUuid;

use self::file::{FenceFile, Identify, Switch};
use self::program::{Call, Ended};
pub use self::secrets::become_tool_if_asked;

const LOOK_AT_FILE_EVERY: Duration = Duration::from_secs(1);

/// The options that name a script, and those that it gives.
const SCRIPTS: [(&str, &str); 3] = [
    ("passwd_script", "password"),
    ("password_script", "password"),
    ("snmp_priv_passwd_script", "snmp_priv_passwd"),
];

/// Tells one state of the file from the next. None if it is missing.
type Version = Option<(u64, u64, i64, i64)>;

fn version_of(found: io::Result<Metadata>) -> Version {
    found.ok().map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec()))
}

struct Edition {
    path: PathBuf,
    number: u64,
    /// From before it was read.
    version: Version,
    /// The last that was sound.
    file: Arc<FenceFile>,
    trouble: Option<String>,
}

impl Edition {
    /// A file that cannot be read may have taken the permission back.
    fn policy(&self) -> FencePolicy {
        FencePolicy {
            may_cut: self.file.policy.may_cut && self.trouble.is_none(),
            ..self.file.policy
        }
    }

    /// None if nothing has changed. Trouble may end without a change, as when an agent is installed.
    fn next(&self) -> Option<Self> {
        let version = version_of(self.path.metadata());
        if version == self.version && self.trouble.is_none() {
            return None;
        }
        let (file, trouble) = match FenceFile::load(&self.path) {
            Ok(file) => (file.into(), None),
            Err(cause) => (self.file.clone(), Some(cause)),
        };
        let is_news = (version, &trouble) != (self.version, &self.trouble);
        is_news.then(|| Self {
            path: self.path.clone(),
            number: self.number + 1,
            version,
            file,
            trouble,
        })
    }
}

pub struct Agents(RwLock<Arc<Edition>>);

impl Agents {
    pub fn load(path: &Path) -> Result<Self, Problem> {
        let version = version_of(path.metadata());
        let file = FenceFile::load(path).map_err(Problem::invalid)?.into();
        let first = Edition { path: path.into(), number: 0, version, file, trouble: None };
        Ok(Self(RwLock::new(first.into())))
    }

    /// Takes up each change of the file. Runs for ever.
    pub async fn follow_file(self: Arc<Self>) {
        loop {
            tokio::time::sleep(LOOK_AT_FILE_EVERY).await;
            let last = self.current();
            if let Ok(Some(next)) = tokio::task::spawn_blocking(move || last.next()).await {
                if let Some(cause) = &next.trouble {
                    tracing::error!(cause, "the switches stay as they were, and no power is cut");
                }
                *self.0.write().expect("no holder panics") = next.into();
            }
        }
    }

    fn current(&self) -> Arc<Edition> {
        self.0.read().expect("no holder panics").clone()
    }
}

impl Switches for Agents {
    fn policy(&self) -> FencePolicy {
        self.current().policy()
    }

    fn switch_of(&self, host: &str) -> Option<Box<dyn stillpoint_controller::Switch>> {
        let edition = self.current();
        Some(Box::new(Agent { switch: edition.file.switch_of(host)?, edition }))
    }

    fn edition(&self) -> u64 {
        self.current().number
    }

    fn trouble(&self) -> Option<String> {
        self.current().trouble.clone()
    }
}

struct Agent {
    switch: Switch,
    edition: Arc<Edition>,
}

impl Agent {
    fn limit(&self) -> Duration {
        self.edition.file.policy.timeout
    }

    /// Runs the scripts that give passwords here, if those have to go another way than the agent's own.
    async fn with_password(&self) -> Result<Switch, String> {
        let (began, mut switch) = (Instant::now(), self.switch.clone());
        let is_needed = switch.ipmitool().is_some()
            || switch.speaks_snmp() && switch.option("snmp_version").is_none_or(|it| it == "3")
            || !matches!(switch.identify, Identify::Program(_));
        for (script_key, key) in SCRIPTS.into_iter().filter(|_| is_needed) {
            let Some(script) = switch.options.remove(script_key) else { continue };
            let mut call = Call::new("sh");
            call.input = script;
            let ended = call.run_since(began, self.limit()).await?;
            let password = ended.output.trim_end();
            if ended.code != 0 || password.contains(char::is_control) {
                return Err(ended.failure(script_key));
            }
            switch.options.insert(key.into(), password.into());
        }
        Ok(switch)
    }

    async fn run(&self, action: &str) -> Result<Ended, String> {
        let began = Instant::now();
        let mut switch = self.with_password().await?;
        let mut call = Call::new(&switch.agent);
        let _folder = secrets::hide(&mut switch, &mut call)?;
        call.input = switch.input(action);
        call.run_since(began, self.limit()).await
    }
}

#[async_trait]
impl stillpoint_controller::Switch for Agent {
    fn policy(&self) -> FencePolicy {
        self.edition.policy()
    }

    async fn is_current(&self) -> bool {
        version_of(tokio::fs::metadata(&self.edition.path).await) == self.edition.version
    }

    async fn identify(&self) -> Result<Vec<MachineUuid>, String> {
        let began = Instant::now();
        let switch = match self.switch.identify {
            Identify::Program(_) => self.switch.clone(),
            Identify::Ipmi | Identify::Redfish => self.with_password().await?,
        };
        identity::identify(&switch, began, self.limit()).await
    }

    async fn is_off(&self) -> Result<bool, String> {
        let ended = self.run("status").await?;
        match ended.code {
            0 => Ok(false),
            // Agents also exit with 2 for bad arguments, as do Python and the shell.
            2 if ended.says_off() => Ok(true),
            _ => Err(ended.failure("status")),
        }
    }

    async fn cut(&self, _: &Warrant) -> Result<(), String> {
        let ended = self.run("off").await?;
        if ended.code == 0 { Ok(()) } else { Err(ended.failure("off")) }
    }
}
