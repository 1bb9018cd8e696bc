//! Asks a switch which machine it belongs to. The agents' convention has no action for that.

use std::time::{Duration, Instant};

use stillpoint_protocol::MachineUuid;

use super::file::{Identify, Switch};
use super::program::Call;
use super::secrets::{KG_OPTION, for_ipmitool, own_program};

/// Those that use `lanplus` by default.
const LANPLUS_AGENTS: [&str; 4] = ["fence_ipmilanplus", "fence_ilo3", "fence_ilo4", "fence_ilo5"];

const MAX_REDIRECTS: usize = 5;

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
        Identify::Ipmi => by_ipmi(switch)?,
        Identify::Redfish => return by_redfish(switch, began, limit).await,
        Identify::Program(program) => {
            let mut call = Call::new(program);
            call.input = switch.input("identify");
            call
        }
    };
    let uuid = output_of(call, began, limit).await?.split_whitespace().find_map(MachineUuid::read);
    Ok(match switch.identify {
        Identify::Program(_) => Vec::from_iter(uuid),
        _ => uuid.map(readings).unwrap_or_default(),
    })
}

async fn output_of(call: Call, began: Instant, limit: Duration) -> Result<String, String> {
    let ended = call.run_since(began, limit).await?;
    if ended.code == 0 { Ok(ended.output) } else { Err(ended.failure("identify")) }
}

fn by_ipmi(switch: &Switch) -> Result<Call, String> {
    let real = switch.option("ipmitool_path").unwrap_or("ipmitool");
    let mut call = Call::new(real);
    call.environment = vec![("IPMI_PASSWORD", switch.option("password").unwrap_or("").into())];
    if switch.option(KG_OPTION).is_some() {
        call = Call::new(own_program());
        call.environment = for_ipmitool(switch, real.into())?;
    }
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
        ("-N", "ipmitool_timeout"),
    ];
    for (flag, key) in flags {
        call.arguments
            .extend(switch.option(key).into_iter().flat_map(|it| [flag.into(), it.into()]));
    }
    call.arguments.extend(["mc".into(), "guid".into()]);
    Ok(call)
}

/// Reads the very resource whose power `fence_redfish` reads and sets.
async fn by_redfish(
    switch: &Switch,
    began: Instant,
    limit: Duration,
) -> Result<Vec<MachineUuid>, String> {
    let address = match switch.option("ip").unwrap_or_default() {
        with_port if with_port.matches(':').count() == 1 => with_port.to_owned(),
        ip => format!("{ip}:{}", switch.option("ipport").unwrap_or("443")),
    };
    let mut path = switch.option("systems_uri").unwrap_or_default().to_owned();
    for _ in 0..=MAX_REDIRECTS {
        let output = output_of(get(switch, &address, &path), began, limit).await?;
        let (body, redirect) = output.rsplit_once('\n').unwrap_or_default();
        if redirect.is_empty() {
            let system: serde_json::Value = serde_json::from_str(body).unwrap_or_default();
            let uuid = system["UUID"].as_str().and_then(MachineUuid::read);
            return Ok(uuid.map(readings).unwrap_or_default());
        }
        // The agent would read the power there, and still cut it here.
        path = path_within(&address, redirect).ok_or(
            "the BMC redirects to another address or to plain HTTP; give its own as `ip` and `ipport`",
        )?;
    }
    Err(format!("the BMC redirects more than {MAX_REDIRECTS} times; see `systems_uri`"))
}

/// Only a redirect's path is ever used, so the credentials go to no other address.
fn path_within(address: &str, url: &str) -> Option<String> {
    let (authority, path) = url.strip_prefix("https://")?.split_once('/')?;
    let plain = |it: &str| it.strip_suffix(":443").unwrap_or(it).to_lowercase();
    (plain(authority.rsplit('@').next()?) == plain(address)).then(|| format!("/{path}"))
}

/// Prints the body, and then a line with any URL to which it redirects. That may hold the password.
fn get(switch: &Switch, address: &str, path: &str) -> Call {
    let option = |key| switch.option(key).unwrap_or_default();
    let quoted = |text: String| format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""));
    let url = quoted(format!("https://{address}{path}"));
    let user = quoted(format!("{}:{}", option("username"), option("password")));
    let insecure = if switch.is_on("ssl_insecure") == Some(true) { "insecure\n" } else { "" };
    let mut call = Call::new("curl");
    call.arguments = ["--disable", "-fsSg", "--config", "-"].map(Into::into).into();
    // The headers are the agent's.
    call.arguments
        .extend(["-H", "Accept: application/json", "-H", "OData-Version: 4.0"].map(Into::into));
    call.arguments.extend(["--write-out", "\n%{redirect_url}"].map(Into::into));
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use parking_lot::Mutex;
    use rustls::pki_types::PrivateKeyDer;
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;
    use tokio_rustls::TlsAcceptor;

    use super::*;

    const UUID: &str = "4c4c4544-0042-4a10-8054-b4c04f564d31";
    /// `fence:p@ss/word`
    const CREDENTIALS: &str = "Basic ZmVuY2U6cEBzcy93b3Jk";

    /// Redirects `/to/X` to `X`, and `/loop` to itself. Returns its address and its count of requests.
    async fn bmc(ip: &str) -> (String, Arc<Mutex<usize>>) {
        let made = rcgen::generate_simple_self_signed(["bmc".to_owned()]).unwrap();
        let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let config = rustls::ServerConfig::builder_with_provider(provider);
        let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let config = config.with_single_cert(vec![made.cert.der().clone()], key).unwrap();
        let (tls, listener) =
            (TlsAcceptor::from(Arc::new(config)), TcpListener::bind((ip, 0)).await.unwrap());
        let found = (listener.local_addr().unwrap().to_string(), Arc::new(Mutex::new(0)));
        let requests = found.1.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                *requests.lock() += 1;
                let Ok(stream) = tls.accept(stream).await else { continue };
                let (mut stream, mut head) = (BufReader::new(stream), String::new());
                while stream.read_line(&mut head).await.unwrap() > 2 {}
                let path = head.split(' ').nth(1).unwrap();
                let status = match path.strip_prefix("/to/").or((path == "/loop").then_some(path)) {
                    _ if !head.contains(CREDENTIALS) => "401 Unauthorized".into(),
                    Some(to) => format!("308 Permanent Redirect\r\nLocation: {to}"),
                    None => "200 OK".into(),
                };
                let body =
                    if status == "200 OK" { format!(r#"{{"UUID":"{UUID}"}}"#) } else { "".into() };
                let answer =
                    format!("HTTP/1.1 {status}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
                stream.write_all(answer.as_bytes()).await.unwrap();
                _ = stream.shutdown().await;
            }
        });
        found
    }

    #[tokio::test]
    async fn a_redirect_is_followed_only_within_the_bmc() {
        let (own, _) = bmc("127.0.0.1").await;
        let ask = async |path: &str| {
            let options = [
                ("ip", &*own),
                ("systems_uri", path),
                ("username", "fence"),
                ("password", "p@ss/word"),
                ("ssl_insecure", "1"),
            ];
            let options = options.map(|(key, value)| (key.into(), value.into())).into();
            let switch = Switch { agent: "true".into(), identify: Identify::Redfish, options };
            identify(&switch, Instant::now(), Duration::from_secs(60)).await
        };
        for path in ["/system", "/to//system/", &format!("/to/https://{own}/to//system")] {
            assert!(ask(path).await.unwrap().contains(&MachineUuid::read(UUID).unwrap()), "{path}");
        }
        for (other, requests) in [bmc("127.0.0.2").await, bmc("127.0.0.1").await] {
            for to in [format!("https://{other}/"), format!("https://{own}@{other}/")] {
                let refusal = ask(&format!("/to/{to}")).await.unwrap_err();
                assert!(refusal.contains("redirects") && !refusal.contains("word"), "{refusal}");
            }
            assert_eq!(*requests.lock(), 0);
        }
        assert!(ask(&format!("/to/http://{own}/")).await.unwrap_err().contains("redirects"));
        assert!(ask("/loop").await.unwrap_err().contains("redirects"));
    }
}
