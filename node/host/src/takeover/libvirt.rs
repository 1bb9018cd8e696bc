//! What a handoff asks of libvirt, and what it hears from it.

use std::os::fd::BorrowedFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use stillpoint_libvirt::drift;

use super::rpc::{Arguments, Connection, Error, Procedure, Result, Values};

/// libvirt waits for 30 s for another client's command.
const PATIENCE: Duration = Duration::from_secs(40);
/// The guest is stopped meanwhile.
const BARRIER_WITHIN: Duration = Duration::from_secs(3);

const URI: &str = "qemu:///system";
const SOCKET: &str = "/run/libvirt/libvirt-sock";
/// Where the modular daemons run without their proxy.
const MODULAR_SOCKET: &str = "/run/libvirt/virtqemud-sock";

const fn remote(number: u32) -> Procedure {
    Procedure(0x2000_8086, number)
}
const OPEN: Procedure = remote(1);
const CREATE: Procedure = remote(9);
const CREATE_XML: Procedure = remote(10);
const DEFINE_XML: Procedure = remote(11);
const DESTROY: Procedure = remote(12);
const GET_XML_DESC: Procedure = remote(14);
const GET_AUTOSTART: Procedure = remote(15);
const LOOKUP_BY_NAME: Procedure = remote(23);
const RESUME: Procedure = remote(28);
const SET_AUTOSTART: Procedure = remote(29);
const AUTH_LIST: Procedure = remote(66);
const AUTH_POLKIT: Procedure = remote(70);
const XML_TO_NATIVE: Procedure = remote(136);
const IS_PERSISTENT: Procedure = remote(151);
const ATTACH_DEVICE: Procedure = remote(160);
const DETACH_DEVICE: Procedure = remote(161);
const GET_JOB_INFO: Procedure = remote(163);
const HAS_MANAGED_SAVE: Procedure = remote(183);
const SNAPSHOT_CREATE_XML: Procedure = remote(185);
const SNAPSHOT_GET_XML_DESC: Procedure = remote(186);
const SNAPSHOT_NUM: Procedure = remote(187);
const SNAPSHOT_LIST_NAMES: Procedure = remote(188);
const GET_STATE: Procedure = remote(212);
const UNDEFINE_FLAGS: Procedure = remote(231);
const SET_METADATA: Procedure = remote(264);
const LIST_ALL_DOMAINS: Procedure = remote(273);
const REGISTER_EVENT: Procedure = remote(316);
const LIFECYCLE_EVENT: Procedure = remote(318);
const RESET_EVENT: Procedure = remote(319);
const METADATA_EVENT: Procedure = remote(379);
const LIST_ALL_CHECKPOINTS: Procedure = remote(413);
const MONITOR_COMMAND: Procedure = Procedure(0x2000_8087, 1);
const MONITOR_COMMAND_WITH_FILES: Procedure = Procedure(0x2000_8087, 7);

const NO_DOMAIN: u32 = 42;
const ONLY_DEFINITION: u32 = 2;
/// Of an element that no domain has, so that its removal is an event and no more.
const BARRIER: &str = "urn:stillpoint:barrier";

/// Where libvirt listens, by the URI that `virsh` would be given.
pub fn libvirt_socket(uri: &str) -> std::result::Result<PathBuf, &'static str> {
    let (base, socket) = uri.split_once("?socket=").unwrap_or((uri, SOCKET));
    let is_local = base.replace("+unix", "") == URI && socket.starts_with('/');
    is_local.then(|| socket.into()).ok_or("it is qemu:///system, or qemu:///system?socket=PATH")
}

/// Whether `virsh reboot` waits for the guest to shut down. Only libvirt's own notes show that.
pub async fn awaits_reboot(socket: &Path, domain: &Domain) -> bool {
    let notes = socket.with_file_name(format!("qemu/{}.xml", domain.name));
    tokio::fs::read_to_string(notes).await.is_ok_and(|it| it.contains("<fakereboot/>"))
}

/// libvirt finds it by its UUID alone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Domain {
    pub name: String,
    pub uuid: [u8; 16],
}

impl Domain {
    fn read(values: &mut Values) -> Result<Self> {
        let (name, uuid, _id) = (values.text()?, values.bytes(16)?, values.number()?);
        Ok(Self { name, uuid: *uuid.first_chunk().expect("it has that length") })
    }

    fn write(&self, arguments: Arguments) -> Arguments {
        arguments.text(&self.name).bytes(&self.uuid).number(0)
    }

    fn arguments(&self) -> Arguments {
        self.write(Arguments::default())
    }
}

/// What starts a domain that is off.
#[derive(Clone, Serialize, Deserialize)]
pub struct Definition {
    pub xml: String,
    pub autostart: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Power {
    Running,
    PausedByUser,
    /// After a stream, for which libvirt knows no reason.
    Stopped,
    /// The same if libvirt was down as that ended. But also one that was saved or moved in a pause.
    Migrated,
    /// Asleep, crashed, on its way up or down, or paused for a fault or a job of libvirt's.
    Other,
    Off,
}

/// Of the domain that is followed.
#[derive(Default)]
pub struct Heard {
    pub was_resumed: bool,
    pub was_reset: bool,
    has_stopped: bool,
    barriers: usize,
}

pub struct Libvirt {
    connection: Connection,
    heard: Heard,
}

fn unless_absent<T>(answer: Result<T>) -> Result<Option<T>> {
    match answer {
        Err(Error::Refused { code: NO_DOMAIN, .. }) => Ok(None),
        answer => answer.map(Some),
    }
}

impl Libvirt {
    pub async fn open(socket: &Path) -> Result<Self> {
        const POLKIT: u32 = 2;
        let connection = match Connection::to(socket).await {
            Err(cause) if socket == Path::new(SOCKET) => {
                Connection::to(MODULAR_SOCKET.as_ref()).await.or(Err(cause))?
            }
            connection => connection?,
        };
        let mut this = Self { connection, heard: Heard::default() };
        let mut ways = this.call(AUTH_LIST, Arguments::default()).await?;
        if ways.number()? > 0 && ways.number()? == POLKIT {
            this.call(AUTH_POLKIT, Arguments::default()).await?;
        }
        this.call(OPEN, Arguments::default().optional_text(Some(URI)).number(0)).await?;
        Ok(this)
    }

    pub fn is_broken(&self) -> bool {
        self.connection.is_broken()
    }

    async fn call(&mut self, procedure: Procedure, arguments: Arguments) -> Result<Values> {
        self.connection.call(procedure, arguments, None, PATIENCE).await
    }

    /// Those that have a process.
    pub async fn active_domains(&mut self) -> Result<Vec<Domain>> {
        self.list(1).await
    }

    /// Each domain, whether it runs or not, with the files that its XML names.
    pub async fn users_of_files(&mut self) -> Result<Vec<(Domain, Vec<String>)>> {
        let mut all = Vec::new();
        for domain in self.list(0).await? {
            let xml = unless_absent(self.live_xml(&domain).await)?;
            all.extend(xml.and_then(|it| drift::files_of(&it).ok()).map(|files| (domain, files)));
        }
        Ok(all)
    }

    async fn list(&mut self, flags: u32) -> Result<Vec<Domain>> {
        let asked = Arguments::default().number(1).number(flags);
        let mut list = self.call(LIST_ALL_DOMAINS, asked).await?;
        (0..list.number()?).map(|_| Domain::read(&mut list)).collect()
    }

    pub async fn find(&mut self, name: &str) -> Result<Option<Domain>> {
        let found = self.call(LOOKUP_BY_NAME, Arguments::default().text(name)).await;
        unless_absent(found)?.map(|mut values| Domain::read(&mut values)).transpose()
    }

    /// None if there is no such domain.
    pub async fn power(&mut self, domain: &Domain) -> Result<Option<Power>> {
        let state = self.call(GET_STATE, domain.arguments().number(0)).await;
        let Some(mut state) = unless_absent(state)? else { return Ok(None) };
        Ok(Some(match (state.number()?, state.number()?) {
            (1, _) => Power::Running,
            (3, 0) => Power::Stopped,
            (3, 2) => Power::Migrated,
            (3, 1) => Power::PausedByUser,
            (5, _) => Power::Off,
            _ => Power::Other,
        }))
    }

    async fn is_defined(&mut self, domain: &Domain) -> Result<bool> {
        let answer = unless_absent(self.call(IS_PERSISTENT, domain.arguments()).await)?;
        Ok(answer.map(|mut it| it.number()).transpose()? == Some(1))
    }

    /// Such as a migration, a backup or a dump.
    pub async fn has_job(&mut self, domain: &Domain) -> Result<bool> {
        Ok(self.call(GET_JOB_INFO, domain.arguments()).await?.number()? != 0)
    }

    /// Its next start would load that memory, with the XML that was saved beside it.
    pub async fn has_saved_memory(&mut self, domain: &Domain) -> Result<bool> {
        Ok(self.call(HAS_MANAGED_SAVE, domain.arguments().number(0)).await?.number()? != 0)
    }

    pub async fn snapshots(&mut self, domain: &Domain) -> Result<u32> {
        Ok(self.call(SNAPSHOT_NUM, domain.arguments().number(0)).await?.number()?)
    }

    /// The XML of each.
    pub async fn describe_snapshots(&mut self, domain: &Domain) -> Result<Vec<String>> {
        const WITH_SECRETS: u32 = 1;
        let asked = domain.arguments().number(self.snapshots(domain).await?).number(0);
        let (mut names, mut all) = (self.call(SNAPSHOT_LIST_NAMES, asked).await?, Vec::new());
        for _ in 0..names.number()? {
            let asked =
                domain.write(Arguments::default().text(&names.text()?)).number(WITH_SECRETS);
            all.push(self.call(SNAPSHOT_GET_XML_DESC, asked).await?.text()?);
        }
        Ok(all)
    }

    pub async fn redefine_snapshot(&mut self, domain: &Domain, xml: &str) -> Result<()> {
        const REDEFINE: u32 = 1;
        self.call(SNAPSHOT_CREATE_XML, domain.arguments().text(xml).number(REDEFINE))
            .await
            .map(drop)
    }

    pub async fn checkpoints(&mut self, domain: &Domain) -> Result<u32> {
        let all = domain.arguments().number(1).number(0);
        Ok(self.call(LIST_ALL_CHECKPOINTS, all).await?.number()?)
    }

    /// It does not need the domain's QEMU.
    pub async fn live_xml(&mut self, domain: &Domain) -> Result<String> {
        Ok(self.call(GET_XML_DESC, domain.arguments().number(0)).await?.text()?)
    }

    /// None for a transient domain.
    pub async fn definition(&mut self, domain: &Domain) -> Result<Option<Definition>> {
        const INACTIVE_WITH_SECRETS: u32 = 3;
        if !self.is_defined(domain).await? {
            return Ok(None);
        }
        let asked = domain.arguments().number(INACTIVE_WITH_SECRETS);
        let xml = self.call(GET_XML_DESC, asked).await?.text()?;
        let autostart = self.call(GET_AUTOSTART, domain.arguments()).await?.number()? != 0;
        Ok(Some(Definition { xml, autostart }))
    }

    /// Its disks stay.
    pub async fn undefine(&mut self, domain: &Domain) -> Result<()> {
        const KEEP_NVRAM_AND_TPM: u32 = 8 | 64;
        const DROP_MEMORY_SNAPSHOTS_AND_CHECKPOINTS: u32 = 1 | 2 | 16;
        let flags = KEEP_NVRAM_AND_TPM | DROP_MEMORY_SNAPSHOTS_AND_CHECKPOINTS;
        self.call(UNDEFINE_FLAGS, domain.arguments().number(flags)).await.map(drop)
    }

    pub async fn define(&mut self, xml: &str) -> Result<()> {
        self.call(DEFINE_XML, Arguments::default().text(xml)).await.map(drop)
    }

    pub async fn attach(&mut self, domain: &Domain, device: &str) -> Result<()> {
        self.call(ATTACH_DEVICE, domain.arguments().text(device).number(ONLY_DEFINITION))
            .await
            .map(drop)
    }

    pub async fn detach(&mut self, domain: &Domain, device: &str) -> Result<()> {
        self.call(DETACH_DEVICE, domain.arguments().text(device).number(ONLY_DEFINITION))
            .await
            .map(drop)
    }

    pub async fn set_autostart(&mut self, domain: &Domain, is_on: bool) -> Result<()> {
        self.call(SET_AUTOSTART, domain.arguments().number(is_on.into())).await.map(drop)
    }

    pub async fn create_paused(&mut self, xml: &str) -> Result<()> {
        self.call(CREATE_XML, Arguments::default().text(xml).number(1)).await.map(drop)
    }

    /// Has libvirt make a QEMU's command line of it, which takes most of a start's checks.
    pub async fn rehearse(&mut self, xml: &str) -> Result<()> {
        let asked = Arguments::default().text("qemu-argv").text(xml).number(0);
        self.call(XML_TO_NATIVE, asked).await.map(drop)
    }

    pub async fn start(&mut self, domain: &Domain) -> Result<()> {
        self.call(CREATE, domain.arguments()).await.map(drop)
    }

    pub async fn destroy(&mut self, domain: &Domain) -> Result<()> {
        self.call(DESTROY, domain.arguments()).await.map(drop)
    }

    pub async fn is_active(&mut self, domain: &Domain) -> Result<bool> {
        Ok(self.power(domain).await?.is_some_and(|power| power != Power::Off))
    }

    /// None if it has none, or its QEMU is too old to say.
    pub async fn has_its_images(&mut self, domain: &Domain) -> Result<Option<bool>> {
        let nodes = self.ask_qemu(domain, "query-named-block-nodes").await?;
        let all = nodes.as_array().into_iter().flatten().filter_map(|it| it["active"].as_bool());
        Ok(all.min())
    }

    pub async fn resume(&mut self, domain: &Domain) -> Result<()> {
        self.call(RESUME, domain.arguments()).await.map(drop)
    }

    pub async fn ask_qemu(&mut self, domain: &Domain, command: &str) -> Result<Value> {
        self.tell_qemu(domain, command, json!({}), None).await
    }

    pub async fn tell_qemu(
        &mut self,
        domain: &Domain,
        command: &str,
        arguments: Value,
        file: Option<BorrowedFd<'_>>,
    ) -> Result<Value> {
        let line = json!({"execute": command, "arguments": arguments}).to_string();
        let procedure = file.map_or(MONITOR_COMMAND, |_| MONITOR_COMMAND_WITH_FILES);
        let asked = domain.arguments().text(&line).number(0);
        let answer = self.connection.call(procedure, asked, file, PATIENCE).await?.text()?;
        let mut answer: Value = serde_json::from_str(&answer).map_err(std::io::Error::other)?;
        match answer.get_mut("return") {
            Some(value) => Ok(value.take()),
            None => {
                let cause = answer["error"]["desc"].as_str().unwrap_or("no cause");
                Err(Error::Refused { code: 0, message: format!("QEMU refuses {command}: {cause}") })
            }
        }
    }

    /// From now on its events are [heard](Self::heard). It need not exist yet.
    pub async fn follow(&mut self, domain: &Domain) -> Result<()> {
        const LIFECYCLE_RESET_AND_METADATA: [u32; 3] = [0, 1, 23];
        for kind in LIFECYCLE_RESET_AND_METADATA {
            let asked = domain.write(Arguments::default().number(kind).number(1));
            self.call(REGISTER_EVENT, asked).await?;
        }
        Ok(())
    }

    /// As of the last call.
    pub fn heard(&mut self) -> Result<&Heard> {
        const RESUMED: u32 = 4;
        const STOPPED: u32 = 5;
        for (procedure, mut values) in self.connection.take_events() {
            if procedure == RESET_EVENT {
                self.heard.was_reset = true;
                continue;
            }
            let (_callback, _, what) =
                (values.number()?, Domain::read(&mut values)?, values.number()?);
            match (procedure, what) {
                (LIFECYCLE_EVENT, RESUMED) => self.heard.was_resumed = true,
                (LIFECYCLE_EVENT, STOPPED) => self.heard.has_stopped = true,
                (METADATA_EVENT, _) if values.number()? != 0 && values.text()? == BARRIER => {
                    self.heard.barriers += 1;
                }
                _ => {}
            }
        }
        Ok(&self.heard)
    }

    /// Returns once no command for the domain is under way, and all its events have been heard.
    pub async fn pass_barrier(&mut self, domain: &Domain) -> Result<()> {
        const ELEMENT: u32 = 2;
        const LIVE: u32 = 1;
        let before = self.heard()?.barriers;
        let removal = domain.arguments().number(ELEMENT).optional_text(None).optional_text(None);
        let removal = removal.optional_text(Some(BARRIER)).number(LIVE);
        self.connection.call(SET_METADATA, removal, None, BARRIER_WITHIN).await?;
        self.hear_until(|heard| heard.barriers > before, BARRIER_WITHIN).await
    }

    /// The same for a domain whose QEMU has exited.
    pub async fn hear_its_end(&mut self) -> Result<()> {
        self.hear_until(|heard| heard.has_stopped, PATIENCE).await
    }

    async fn hear_until(&mut self, is_all: impl Fn(&Heard) -> bool, each: Duration) -> Result<()> {
        while !is_all(self.heard()?) {
            self.connection.await_event(each).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_this_machines_libvirt_can_be_named() {
        assert_eq!(libvirt_socket("qemu:///system"), Ok(SOCKET.into()));
        assert_eq!(libvirt_socket("qemu+unix:///system?socket=/run/s"), Ok("/run/s".into()));
        for uri in ["qemu+ssh://other/system", "qemu://other/system", "lxc:///", "qemu:///session"]
        {
            libvirt_socket(uri).expect_err(uri);
        }
    }
}
