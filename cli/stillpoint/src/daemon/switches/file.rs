//! The file that lists the hosts' switches. It holds credentials, so no error quotes it.

use std::collections::BTreeMap;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::Deserialize;
use stillpoint_api::{Span, check_name};
use stillpoint_controller::{Budget, FencePolicy, MAX_BUDGET};

use super::program::PATH;

/// `fence_ipmilan` under its other names.
const IPMI_AGENTS: [&str; 7] = [
    "fence_ipmilan",
    "fence_ipmilanplus",
    "fence_idrac",
    "fence_ilo3",
    "fence_ilo4",
    "fence_ilo5",
    "fence_imm",
];

/// Those that run the tools of Net-SNMP.
const SNMP_AGENTS: [&str; 10] = [
    "fence_apc_snmp",
    "fence_cisco_mds",
    "fence_eaton_snmp",
    "fence_emerson",
    "fence_ibmblade",
    "fence_ifmib",
    "fence_intelmodular",
    "fence_ipdu",
    "fence_lindypdu",
    "fence_tripplite_snmp",
];

/// The agents' older names for options that are read here too. Add none: operators' own programs
/// read the name that they have been getting.
const ALIASES: [(&str, &str); 3] =
    [("ipaddr", "ip"), ("login", "username"), ("passwd", "password")];

/// Flags of the agents' library, which can also be turned off by a number or a word.
const FLAGS: [&str; 13] = [
    "inet4_only",
    "inet6_only",
    "missing_as_off",
    "notls",
    "port_as_ip",
    "secure",
    "ssh",
    "ssl",
    "ssl_insecure",
    "ssl_secure",
    "sudo",
    "use_sudo",
    "verbose",
];

/// Agents read these options' values. Of any other flag they ask only whether it is there.
const READ_BY_VALUE: [&str; 2] = ["lanplus", "disable_timeout"];

const LONGEST: Duration = Duration::from_secs(3600);

type Options = BTreeMap<String, String>;

/// Stands for a flag that is off, until it has overridden its group's. No file can give this value.
const LEFT_OUT: &str = "\0";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Text {
    allow: Option<String>,
    timeout: Option<Span>,
    lapse: Option<Span>,
    cut_after: Option<Span>,
    rack_budget: Option<u32>,
    fleet_budget: Option<u32>,
    #[serde(default)]
    switches: Vec<GroupText>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct GroupText {
    agent: String,
    identify: Option<String>,
    hosts: Option<Patterns>,
    #[serde(default)]
    options: toml::Table,
    #[serde(default)]
    by_host: BTreeMap<String, toml::Table>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Patterns {
    Text(String),
    List(Vec<String>),
}

impl Patterns {
    /// One that no name can match would leave its hosts without a switch, or with another group's.
    fn read(self) -> Result<Vec<String>, String> {
        let text = match self {
            Self::Text(text) => text,
            Self::List(list) => list.join(","),
        };
        let read = |pattern: &str| match check_name("host", &pattern.replace('*', "x")) {
            Ok(()) => Ok(pattern.to_owned()),
            Err(_) => Err("hosts has names with commas between them, and no wildcard but *".into()),
        };
        text.split(',').map(str::trim).filter(|it| !it.is_empty()).map(read).collect()
    }
}

#[derive(Clone, PartialEq)]
pub enum Identify {
    Ipmi,
    Redfish,
    /// It gets what the agent gets, and prints the UUID.
    Program(PathBuf),
}

#[derive(Clone)]
pub struct Switch {
    pub agent: PathBuf,
    pub identify: Identify,
    pub options: Options,
}

impl Switch {
    pub fn option(&self, key: &str) -> Option<&str> {
        self.options.get(key).map(String::as_str)
    }

    pub fn is_on(&self, key: &str) -> Option<bool> {
        self.option(key).map(is_yes)
    }

    /// The one that its agent runs, if it runs any.
    pub fn ipmitool(&self) -> Option<String> {
        let runs_one = IPMI_AGENTS.iter().any(|name| self.agent.ends_with(name));
        runs_one.then(|| self.option("ipmitool_path").unwrap_or("ipmitool").into())
    }

    pub fn speaks_snmp(&self) -> bool {
        SNMP_AGENTS.iter().any(|name| self.agent.ends_with(name))
    }

    /// In the agents' calling convention.
    pub fn input(&self, action: &str) -> String {
        let lines = self.options.iter().map(|(key, value)| format!("{key}={value}\n"));
        lines.chain([format!("action={action}\n")]).collect()
    }

    fn check(&self, own: &Options) -> Result<(), String> {
        // Without `systems_uri`, the agent takes the last system that the BMC lists.
        let needed: &[_] = match self.identify {
            Identify::Redfish => &["ip", "systems_uri"],
            _ if self.agent.ends_with("fence_redfish") => &["ip", "systems_uri"],
            Identify::Ipmi => &["ip"],
            Identify::Program(_) => &[],
        };
        let lacks = |key: &&&str| !self.options.contains_key(**key) && !own.contains_key(**key);
        needed.iter().find(lacks).map_or(Ok(()), |key| Err(format!("it needs the option {key}")))
    }
}

pub struct FenceFile {
    pub policy: FencePolicy,
    /// With the patterns of the hosts that each is for.
    groups: Vec<(Vec<String>, Switch)>,
    /// The hosts that are listed by name, with their groups and their own options.
    listed: BTreeMap<String, (usize, Options)>,
}

fn is_yes(value: &str) -> bool {
    ["1", "yes", "on", "true"].contains(&&*value.to_lowercase())
}

/// `*` stands for anything.
fn matches(pattern: &str, name: &str) -> bool {
    match pattern.split_once('*') {
        None => pattern == name,
        Some((head, tail)) => name.strip_prefix(head).is_some_and(|rest| {
            (0..=rest.len()).any(|skip| rest.get(skip..).is_some_and(|rest| matches(tail, rest)))
        }),
    }
}

pub fn find_program(name: &str) -> Result<PathBuf, String> {
    if name.contains('/') && !name.starts_with('/') {
        return Err(format!("give the whole path of {name}"));
    }
    which::which_in(name, Some(PATH), "/").map_err(|_| format!("{name} is not installed"))
}

fn read_options(table: toml::Table) -> Result<Options, String> {
    let read = |(key, value): (String, toml::Value)| {
        if key.is_empty()
            || !key.bytes().all(|it| it.is_ascii_alphanumeric() || b"_-".contains(&it))
        {
            return Err("an option's name has only letters, digits, '_' and '-'".to_owned());
        }
        let key = key.replace('-', "_");
        let key = ALIASES.iter().find(|(old, _)| *old == key).map_or(key, |(_, new)| (*new).into());
        let value = match value {
            _ if ["action", "option"].contains(&&*key) => return Err(format!("leave out {key}")),
            toml::Value::String(text) if !text.contains(char::is_control) => text,
            toml::Value::Integer(number) => number.to_string(),
            toml::Value::Boolean(false) if !READ_BY_VALUE.contains(&&*key) => LEFT_OUT.into(),
            toml::Value::Boolean(is_on) => u8::from(is_on).to_string(),
            _ => {
                return Err(format!("the option {key} is one line of text, a number or a boolean"));
            }
        };
        let is_off = FLAGS.contains(&&*key) && !is_yes(&value);
        Ok((key, if is_off { LEFT_OUT.into() } else { value }))
    };
    table.into_iter().map(read).collect()
}

impl FenceFile {
    pub fn load(path: &Path) -> Result<Self, String> {
        let read = || {
            let mode = path.metadata().map_err(|it| it.to_string())?.permissions().mode();
            if mode & 0o027 != 0 {
                return Err("others can read or write it; `chmod 600` it".into());
            }
            Self::parse(&std::fs::read_to_string(path).map_err(|it| it.to_string())?)
        };
        read().map_err(|cause: String| format!("cannot use {}: {cause}", path.display()))
    }

    fn parse(source: &str) -> Result<Self, String> {
        let text: Text = toml::from_str(source).map_err(|error| {
            let before = source.get(..error.span().map_or(0, |span| span.start)).unwrap_or("");
            let line = before.matches('\n').count() + 1;
            let names_only_keys = ["unknown field", "missing field", "duplicate key"];
            match names_only_keys.iter().any(|start| error.message().starts_with(start)) {
                true => format!("line {line}: {}", error.message()),
                false => format!("line {line} is not TOML, or has a value of the wrong kind"),
            }
        })?;
        let mut file = Self { policy: text.policy()?, groups: Vec::new(), listed: BTreeMap::new() };
        for (index, group) in text.switches.into_iter().enumerate() {
            file.add(group)
                .map_err(|cause| format!("[[switches]] number {}: {cause}", index + 1))?;
        }
        Ok(file)
    }

    fn add(&mut self, group: GroupText) -> Result<(), String> {
        let agent = find_program(&group.agent)?;
        let identify = match group.identify.as_deref() {
            Some("ipmi") => Identify::Ipmi,
            Some("redfish") => Identify::Redfish,
            Some(program) => Identify::Program(find_program(program)?),
            None if IPMI_AGENTS.iter().any(|name| agent.ends_with(name)) => Identify::Ipmi,
            None if agent.ends_with("fence_redfish") => Identify::Redfish,
            None => return Err("give identify: \"ipmi\", \"redfish\" or a program".into()),
        };
        let switch = Switch { agent, identify, options: read_options(group.options)? };
        let patterns = group.hosts.map_or(Ok(Vec::new()), Patterns::read)?;
        if !patterns.is_empty() {
            switch.check(&Options::new())?;
        } else if group.by_host.is_empty() {
            return Err("give hosts or by_host".into());
        }
        for (host, own) in group.by_host {
            check_name("host", &host).map_err(|_| "by_host takes one host's name at a time")?;
            let own = read_options(own).and_then(|own| switch.check(&own).map(|()| own));
            let own = own.map_err(|cause| format!("{host}: {cause}"))?;
            if self.listed.insert(host.clone(), (self.groups.len(), own)).is_some() {
                return Err(format!("{host} is listed twice"));
            }
        }
        self.groups.push((patterns, switch));
        Ok(())
    }

    fn find(&self, host: &str) -> Option<(&Switch, Option<&Options>)> {
        if let Some((group, own)) = self.listed.get(host) {
            return Some((&self.groups[*group].1, Some(own)));
        }
        let is_for_it = |patterns: &[String]| patterns.iter().any(|it| matches(it, host));
        self.groups
            .iter()
            .find(|(patterns, _)| is_for_it(patterns))
            .map(|(_, switch)| (switch, None))
    }

    pub fn switch_of(&self, host: &str) -> Option<Switch> {
        let (shared, own) = self.find(host)?;
        let mut switch = shared.clone();
        switch.options.extend(own.cloned().unwrap_or_default());
        switch.options.retain(|_, value| value != LEFT_OUT);
        for (_, value) in switch.options.iter_mut().filter(|(key, _)| *key != "password") {
            *value = value.replace("{host}", host);
        }
        Some(switch)
    }
}

impl Text {
    fn policy(&self) -> Result<FencePolicy, String> {
        let usual = FencePolicy::default();
        let time = |key: &str, given: Option<Span>, usual| match given.map_or(usual, |it| it.0) {
            time if time < Duration::from_secs(1) || time > LONGEST => {
                Err(format!("{key} is 1s to 1h"))
            }
            time => Ok(time),
        };
        if self.rack_budget.max(self.fleet_budget) > Some(MAX_BUDGET) {
            return Err(format!("a budget is at most {MAX_BUDGET}"));
        }
        Ok(FencePolicy {
            may_cut: match self.allow.as_deref() {
                None | Some("check") => false,
                Some("power-off") => true,
                Some(_) => return Err("allow is \"check\" or \"power-off\"".into()),
            },
            timeout: time("timeout", self.timeout, usual.timeout)?,
            lapse: time("lapse", self.lapse, usual.lapse)?,
            cut_after: time("cut_after", self.cut_after, usual.cut_after)?,
            budget: Budget {
                rack: self.rack_budget.unwrap_or(usual.budget.rack),
                fleet: self.fleet_budget,
            },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUP: &str = "[[switches]]\nagent = 'true'\nidentify = 'ipmi'\n";

    #[test]
    fn a_pattern_covers_a_fleet_and_a_listed_host_overrides_it() {
        let rest = "hosts = 'r*-n*'\noptions = { ip = '{host}.bmc', passwd = '{host}', lanplus = true }\n\
                    by_host.odd = { ip = '192.0.2.1' }";
        let file = FenceFile::parse(&format!("{GROUP}{rest}")).unwrap();
        let input = |host| file.switch_of(host).unwrap().input("status");
        assert_eq!(input("r1-n2"), "ip=r1-n2.bmc\nlanplus=1\npassword={host}\naction=status\n");
        assert!(input("odd").starts_with("ip=192.0.2.1\nlanplus=1\n"));
        assert!(file.switch_of("r1").is_none() && !file.policy.may_cut);
    }

    #[test]
    fn a_group_may_have_several_patterns() {
        for hosts in ["'a,b-*'", "' a, b-* '", "['a', 'b-*']"] {
            let text = format!("{GROUP}hosts = {hosts}\noptions.ip = 'bmc'");
            let file = FenceFile::parse(&text).unwrap();
            let has_switch = ["a", "b-1", "c"].map(|host| file.switch_of(host).is_some());
            assert_eq!(has_switch, [true, true, false], "{hosts}");
        }
    }

    #[test]
    fn a_flag_that_is_off_does_not_reach_the_agent() {
        let rest = "options = { ip = 'a', ssl_insecure = true, use_sudo = 'no', notls = 0, lanplus = false, power_wait = 0 }\n\
                    by_host.strict = { ssl_insecure = false }";
        let switch = FenceFile::parse(&format!("{GROUP}{rest}")).unwrap().switch_of("strict");
        assert_eq!(switch.unwrap().input("off"), "ip=a\nlanplus=0\npower_wait=0\naction=off\n");
    }

    #[test]
    fn a_program_gets_the_options_under_the_names_that_0_5_gave_it() {
        let rest = "hosts = '*'\noptions = { ipaddr = 'a', passwd_script = 'b', port = 1 }";
        let switch = FenceFile::parse(&format!("{GROUP}{rest}")).unwrap().switch_of("any");
        assert_eq!(switch.unwrap().input("off"), "ip=a\npasswd_script=b\nport=1\naction=off\n");
    }

    #[test]
    fn a_bad_file_is_refused_without_being_quoted() {
        for (rest, cause) in [
            ("hosts = '*'\noptions = { password = hunter2 }", "line 5"),
            ("hosts = '*'\noptions = 'hunter2'", "line 5"),
            ("password = 'hunter2'", "unknown field `password`"),
            ("hosts = '*'\noptions = { ip = \"hunter2\\naction=off\" }", "one line"),
            ("hosts = '*'\noptions = { ip = 'a', action = 'hunter2' }", "leave out action"),
            ("hosts = '*'", "needs the option ip"),
            ("", "give hosts or by_host"),
            ("hosts = []\noptions.ip = 'a'", "give hosts or by_host"),
            ("hosts = 'a hunter2'\noptions.ip = 'a'", "hosts has names"),
            ("hosts = 'hunter2-[1-3]'\noptions.ip = 'a'", "hosts has names"),
            ("by_host.'a,hunter2'.ip = 'a'", "by_host takes one host's name"),
        ] {
            let refusal = FenceFile::parse(&format!("{GROUP}{rest}")).err().unwrap();
            assert!(refusal.contains(cause) && !refusal.contains("hunter2"), "{refusal}");
        }
    }
}
