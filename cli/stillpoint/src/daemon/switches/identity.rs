//! Asks a switch which machine it belongs to. The agents' convention has no action for that.

use std::time::{Duration, Instant};

use stillpoint_protocol::MachineUuid;

use super::file::{Identify, Switch};
use super::program::Call;

/// Those that use `lanplus` by default.
const LANPLUS_AGENTS: [&str; 4] = ["fence_ipmilanplus", "fence_ilo3", "fence_ilo4", "fence_ilo5"];

pub async fn identify(
    switch: &Switch,
    began: Instant,
    limit: Duration,
) -> Result<Vec<MachineUuid>, String> {
    let call = match &switch.identify {
        Identify::Ipmi | Identify::Redfish
            if switch.option("plug").or(switch.option("port")).is_some() =>
        {
            return Err("its agent may act on `plug`, but its UUID is read at `ip`; leave out \
                        `plug` and `port`, or give a program as `identify`"
                .into());
        }
        Identify::Ipmi => by_ipmi(switch),
        Identify::Redfish => by_redfish(switch),
        Identify::Program(program) => {
            let mut call = Call::new(program);
            call.input = switch.input("identify");
            call
        }
    };
    let ended = call.run_since(began, limit).await?;
    if ended.code != 0 {
        return Err(ended.failure("identify"));
    }
    let first = || ended.output.split_whitespace().find_map(MachineUuid::read);
    Ok(match switch.identify {
        Identify::Program(_) => Vec::from_iter(first()),
        Identify::Ipmi => first().map(readings).unwrap_or_default(),
        Identify::Redfish => {
            let system: serde_json::Value = serde_json::from_str(&ended.output).unwrap_or_default();
            system["UUID"].as_str().and_then(MachineUuid::read).map(readings).unwrap_or_default()
        }
    })
}

fn by_ipmi(switch: &Switch) -> Call {
    let mut call = Call::new(switch.option("ipmitool_path").unwrap_or("ipmitool"));
    let is_plus_by_default =
        switch.ipmitool().is_none() || LANPLUS_AGENTS.iter().any(|it| switch.agent.ends_with(it));
    let is_plus = switch.is_on("lanplus").unwrap_or(is_plus_by_default);
    call.arguments = vec!["-I".into(), if is_plus { "lanplus" } else { "lan" }.into(), "-E".into()];
    let flags = [
        ("-H", "ip"),
        ("-p", "ipport"),
        ("-t", "target"),
        ("-U", "username"),
        ("-A", "auth"),
        ("-C", "cipher"),
        ("-L", "privlvl"),
        ("-y", "hexadecimal_kg"),
        ("-N", "ipmitool_timeout"),
    ];
    for (flag, key) in flags {
        call.arguments
            .extend(switch.option(key).into_iter().flat_map(|it| [flag.into(), it.into()]));
    }
    call.arguments.extend(["mc".into(), "guid".into()]);
    call.environment = vec![("IPMI_PASSWORD", switch.option("password").unwrap_or("").into())];
    call
}

/// Reads the very resource whose power `fence_redfish` reads and sets.
fn by_redfish(switch: &Switch) -> Call {
    let option = |key| switch.option(key).unwrap_or_default();
    let quoted = |text: String| format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""));
    let address = match option("ip") {
        with_port if with_port.matches(':').count() == 1 => with_port.to_owned(),
        ip => format!("{ip}:{}", switch.option("ipport").unwrap_or("443")),
    };
    let url = quoted(format!("https://{address}{}", option("systems_uri")));
    let user = quoted(format!("{}:{}", option("username"), option("password")));
    let insecure = if switch.is_on("ssl_insecure") == Some(true) { "insecure\n" } else { "" };
    let mut call = Call::new("curl");
    call.arguments = ["--disable", "-fsSg", "--config", "-"].map(Into::into).into();
    call.input = format!("url = {url}\nuser = {user}\n{insecure}");
    call
}

/// BMCs differ from their machines' firmware in the order of the bytes: of the first three fields,
/// or of all.
fn readings(uuid: MachineUuid) -> Vec<MachineUuid> {
    let swap_fields = |whole: u128| {
        let mut bytes = whole.to_be_bytes();
        [0..4, 4..6, 6..8].into_iter().for_each(|field| bytes[field].reverse());
        u128::from_be_bytes(bytes)
    };
    let (plain, swapped) = (uuid.0, swap_fields(uuid.0));
    let reversed = [plain, swapped].map(u128::swap_bytes);
    [[plain, swapped], reversed, reversed.map(swap_fields)]
        .concat()
        .into_iter()
        .map(MachineUuid)
        .collect()
}
