//! Some agents would put a password on the command line of the tool that they run. So they get none,
//! and this program as their tool, which hands the password to the real one in another way.

use std::env::var_os;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};

use rustix::fs::{MemfdFlags, memfd_create};
use tempfile::TempDir;

use super::file::Switch;
use super::program::Call;

/// Names the real `ipmitool`.
const IPMITOOL_VARIABLE: &str = "STILLPOINT_AS_IPMITOOL";
/// IPMI's second secret, in hex.
const KG_VARIABLE: &str = "STILLPOINT_IPMI_KG";
/// Has the lines of an `snmp.conf`. The real tool is the first argument.
const SNMP_VARIABLE: &str = "STILLPOINT_AS_SNMP_TOOL";

/// The agents' options, the tools' flags, and the same settings in `snmp.conf`.
const SNMP_SECRETS: [(&str, &str, &str); 3] = [
    ("community", "-c", "defCommunity"),
    ("password", "-A", "defAuthPassphrase"),
    ("snmp_priv_passwd", "-X", "defPrivPassphrase"),
];

pub const KG_OPTION: &str = "hexadecimal_kg";

/// Stands in for those, since agents choose the protocol by them, or have defaults.
const WITHHELD: &str = "withheld-by-stillpoint";

pub fn own_program() -> String {
    let own = std::env::current_exe().ok().filter(|it| it.exists());
    own.map_or_else(|| format!("/proc/{}/exe", std::process::id()), |it| it.display().to_string())
}

/// Moves the secrets from the agent's options to its environment. The folder must outlast the call.
pub fn hide(switch: &mut Switch, call: &mut Call) -> Result<Option<TempDir>, String> {
    if let Some(real) = switch.ipmitool() {
        call.environment = for_ipmitool(switch, real)?;
        switch.options.retain(|key, _| key != "password" && key != KG_OPTION);
        switch.options.insert("ipmitool_path".into(), own_program());
    } else if switch.speaks_snmp() {
        let folder = hide_from_snmp(switch, call);
        return folder.map(Some).map_err(|it| format!("cannot make a temporary folder: {it}"));
    } else if switch.agent.ends_with("fence_vmware") {
        return Err("fence_vmware shows its password to every user; take fence_vmware_rest".into());
    }
    Ok(None)
}

/// The environment in which this program becomes the `real` tool.
pub fn for_ipmitool(switch: &Switch, real: String) -> Result<Vec<(&'static str, String)>, String> {
    let [password, kg] = ["password", KG_OPTION].map(|it| switch.option(it).unwrap_or_default());
    kg_in(kg).ok_or(
        "`hexadecimal_kg` is no key in hex, or has a zero byte inside, which ipmitool takes only \
         where every user sees it; give the BMC another key",
    )?;
    Ok(vec![
        ("IPMI_PASSWORD", password.into()),
        (KG_VARIABLE, kg.into()),
        (IPMITOOL_VARIABLE, real),
    ])
}

/// The tool pads it with zeros.
fn kg_in(hex: &str) -> Option<Vec<u8>> {
    let digits = hex.strip_prefix("0x").unwrap_or(hex);
    let byte_at = |at| u8::from_str_radix(digits.get(at..at + 2)?, 16).ok();
    let mut key = (0..digits.len()).step_by(2).map(byte_at).collect::<Option<Vec<_>>>()?;
    while key.pop_if(|last| *last == 0).is_some() {}
    (!key.contains(&0)).then_some(key)
}

/// The tools read settings only from a folder. Its file leads to their input, so no disk gets a secret.
fn hide_from_snmp(switch: &mut Switch, call: &mut Call) -> io::Result<TempDir> {
    let folder = tempfile::tempdir()?;
    std::os::unix::fs::symlink("/proc/self/fd/0", folder.path().join("snmp.conf"))?;
    let mut settings = String::new();
    for (key, _, setting) in SNMP_SECRETS {
        if let Some(value) = switch.options.get_mut(key) {
            let secret = std::mem::replace(value, WITHHELD.into());
            let secret = secret.replace('\\', "\\\\").replace('"', "\\\"");
            settings += &format!("{setting} \"{secret}\"\n");
        }
    }
    for tool in ["snmpget", "snmpset", "snmpwalk"] {
        let path = switch.options.entry(format!("{tool}_path")).or_insert(tool.into());
        *path = format!("'{}' {path}", own_program());
    }
    let folders = format!("/etc/snmp:{}", folder.path().display());
    call.environment = vec![("SNMPCONFPATH", folders), (SNMP_VARIABLE, settings)];
    Ok(folder)
}

pub fn become_tool_if_asked() -> Option<ExitCode> {
    let arguments = || Vec::from_iter(std::env::args_os().skip(1));
    let tool = match var_os(IPMITOOL_VARIABLE) {
        Some(real) => Ok(ipmitool(real, arguments())),
        None => snmp_tool(var_os(SNMP_VARIABLE)?, arguments()),
    };
    let cause = match tool {
        Ok(mut tool) => tool.env_remove(IPMITOOL_VARIABLE).env_remove(SNMP_VARIABLE).exec(),
        Err(cause) => cause,
    };
    eprintln!("cannot run the agent's tool: {cause}");
    Some(ExitCode::FAILURE)
}

fn ipmitool(real: OsString, mut arguments: Vec<OsString>) -> Command {
    if let Some(at) = arguments.windows(2).position(|pair| pair[0] == "-P" && pair[1].is_empty()) {
        arguments.splice(at..at + 2, ["-E".into()]);
    }
    let mut tool = Command::new(real);
    let kg = std::env::var(KG_VARIABLE).ok().and_then(|hex| kg_in(&hex));
    if let Some(key) = kg.filter(|key| !key.is_empty()) {
        tool.arg("-K").env("IPMI_KGKEY", OsString::from_vec(key));
    }
    tool.args(arguments).env_remove(KG_VARIABLE);
    tool
}

fn snmp_tool(settings: OsString, mut arguments: Vec<OsString>) -> io::Result<Command> {
    let mut input = File::from(memfd_create("snmp.conf", MemfdFlags::CLOEXEC)?);
    // Only those that the agent passes on, since the tools refuse a short password that they do not need.
    for (_, flag, setting) in SNMP_SECRETS {
        if let Some(at) = arguments.windows(2).position(|pair| pair == [flag, WITHHELD]) {
            arguments.drain(at..at + 2);
            let settings = settings.to_string_lossy();
            let line = settings.lines().find(|line| line.starts_with(setting));
            writeln!(input, "{}", line.unwrap_or_default())?;
        }
    }
    let (real, arguments) = arguments.split_first().ok_or(io::ErrorKind::NotFound)?;
    let mut tool = Command::new(real);
    tool.args(arguments).stdin(input);
    Ok(tool)
}
