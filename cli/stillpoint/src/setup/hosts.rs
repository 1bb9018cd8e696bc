//! `stillpoint invite` and `stillpoint join`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use clap::Args;
use serde::{Deserialize, Serialize};
use stillpoint_api::{Limit, Problem, Rate, Size, Span};
use stillpoint_http::access::Claims;
use stillpoint_http::{Client, ClientConfig, Joined, new_request_id};
use stillpoint_keys::store_keyring;
use stillpoint_protocol::{Identity, KeySet, Keyring};
use stillpoint_transport::pki::{CA_FILE, NewKey, Subject, cluster_id_in, describe};

use super::Outcome;
use super::folder::*;
use crate::client::Session;
use crate::client::waiting::insist;
use crate::flags::label;
use crate::terminal::{self, Tame};

/// Names the format and its version.
const PREFIX: &str = "stillpoint1-";

/// All that a new host needs, as one word. It carries the authority's certificate, so the host
/// shows its token to this cluster's controllers alone.
#[derive(Serialize, Deserialize)]
struct Envelope {
    api: Vec<String>,
    ca_pem: String,
    token: String,
    /// Release 0.4.0 gives none.
    cluster_id: Option<String>,
}

impl Envelope {
    fn seal(&self) -> Result<String> {
        Ok(format!("{PREFIX}{}", URL_SAFE_NO_PAD.encode(serde_json::to_vec(self)?)))
    }

    fn open(word: &str) -> Result<Self, Problem> {
        let encoded = word.trim().strip_prefix(PREFIX).ok_or_else(|| {
            Problem::invalid(format!(
                "that is no invitation: those of this release start with {PREFIX}"
            ))
        })?;
        let json = URL_SAFE_NO_PAD.decode(encoded).unwrap_or_default();
        serde_json::from_slice(&json)
            .map_err(|_| Problem::invalid("the invitation is damaged or cut short"))
    }

    /// Gives the folder a new key, its certificate and the cluster's public keys. A host that has
    /// joined before keeps its `own_id`.
    async fn redeem(self, identity: &Path, own_id: Option<&str>) -> Result<Joined> {
        let (Self { api, ca_pem, token, .. }, key) = (self, NewKey::generate()?);
        let ca = tempfile::NamedTempFile::new_in(identity)?;
        std::fs::write(&ca, &ca_pem)?;
        let client = Client::new(&ClientConfig { api, ca: ca.path().into(), token })?;
        let joined = when_ready(&client, async || client.join(key.public_pem()).await).await;
        let joined = joined.context("cannot join")?;
        let under = |ca_pem: &str| {
            let (ca_pem, token_public) = (format!("{}\n", ca_pem.trim()), joined.token_key.clone());
            let first = KeySet { ca_pem, token_public, ca_key_pem: None, token_pkcs8: None };
            let keyring = joined.keyring.clone().unwrap_or(Keyring::first(first));
            key.certified(&keyring, joined.certificate.clone()).map(|it| (it, keyring))
        };
        // The inviter's file may have other clusters' authorities too.
        let tries = ca_pem.split_inclusive("-----END CERTIFICATE-----").map(under);
        let (credentials, keyring) =
            tries.reduce(Result::or).context("it names no authority")??;
        credentials.in_cluster(own_id.unwrap_or(&joined.cluster_id))?.save(identity)?;
        store_keyring(identity, &keyring)?;
        Ok(joined)
    }
}

/// Repeats a call while the cluster is not ready for it, as when its first hosts report. A wrong
/// address or authority fails at once.
async fn when_ready<T>(
    client: &Client,
    call: impl AsyncFn() -> Result<T, Problem>,
) -> Result<T, Problem> {
    client.connect().await?;
    match call().await {
        Err(problem) if problem.retryable => {
            terminal::note(format!("Trying again for up to a minute: {}", Tame(problem)));
            insist(call).await
        }
        outcome => outcome,
    }
}

#[derive(Args)]
pub struct Invite {
    /// The new host's name
    host: String,
    /// Its IP address or DNS name. Repeat it for more; nodes dial the first
    #[arg(long, required = true, value_delimiter = ',', value_parser = address)]
    address: Vec<String>,
    /// How long the invitation lasts [default: 1h]
    #[arg(long, value_name = "DURATION")]
    ttl: Option<Span>,
}

impl Invite {
    pub(super) async fn run(self, session: &Session) -> Result<()> {
        let ClientConfig { api, ca, .. } = session.config.clone();
        let (client, request_id) = (&session.client, Some(new_request_id()));
        let request =
            stillpoint_http::Invite { addresses: self.address, ttl: self.ttl, request_id };
        let invitation =
            when_ready(client, async || client.invite(&self.host, request.clone()).await).await?;
        let (ca_pem, cluster_id) =
            (std::fs::read_to_string(ca)?.replace('\u{feff}', ""), invitation.cluster_id);
        let word = Envelope { api, ca_pem, token: invitation.token, cluster_id }.seal()?;
        let (id, lasts) = (invitation.id, invitation.expires_in_s);
        let reply = serde_json::json!({ "invitation": word, "id": id, "expires_in_s": lasts });
        session.show(&reply, |_| &word);
        let lasts = terminal::seconds(lasts as f64);
        terminal::note(format!("Within {lasts}, give this to `stillpoint join` on {}.", self.host));
        terminal::note(format!("To revoke it: stillpoint token revoke {id}"));
        Ok(())
    }
}

#[derive(Args)]
pub struct Join {
    /// What `stillpoint invite` printed, or - to read it from stdin
    invitation: String,
    /// The memory to offer to guests [default: 90% of what the daemon finds at each start]
    #[arg(long, value_name = "SIZE")]
    memory: Option<Size>,
    /// The most vCPUs to offer to guests [default: no limit]
    #[arg(long, value_name = "N", value_parser = crate::flags::host_vcpus())]
    vcpus: Option<u32>,
    /// The most that migrations may send, and receive, such as 10Gbit
    #[arg(long, value_name = "RATE", default_value = "unlimited")]
    link: Limit<Rate>,
    /// A label by which drains can choose it. Repeat it for several
    #[arg(long, value_name = "KEY=VALUE", value_delimiter = ',', value_parser = label)]
    label: Vec<(String, String)>,
    /// Give a host that has joined before a new key and certificate. Its settings and guests stay
    #[arg(long, conflicts_with_all = ["memory", "vcpus", "link", "label"])]
    replace: bool,
    /// Where to write the keys and the config file
    #[arg(long, default_value = SYSTEM_DIR)]
    dir: PathBuf,
}

impl Join {
    pub(super) async fn run(self) -> Result<Outcome> {
        let word = match self.invitation.as_str() {
            "-" => {
                std::io::read_to_string(std::io::stdin()).context("cannot read the invitation")?
            }
            _ => self.invitation,
        };
        let envelope = Envelope::open(&word)?;
        if self.replace {
            return replace(envelope, &self.dir).await;
        }
        crate::flags::check_host_labels(&self.label)?;
        let draft = Draft::begin(HOST, &self.dir)?;
        let joined = envelope.redeem(draft.identity(), None).await?;

        let address = joined.addresses.first().context("the invitation names no address")?;
        let mut settings = HOST.node_settings(address);
        settings.extend([
            ("name".to_owned(), joined.name.as_str().into()),
            ("controller".to_owned(), joined.controllers.into()),
            ("link".to_owned(), self.link.to_string().into()),
        ]);
        // Only the daemon can choose a default, since its cgroup is not this command's.
        settings.extend(self.memory.map(|size| ("memory".to_owned(), size.to_string().into())));
        settings.extend(self.vcpus.map(|vcpus| ("vcpus".to_owned(), vcpus.into())));
        let memory = self.memory.map_or("90% of the memory".into(), |size| size.to_string());
        // A list, since a table would capture any key that an operator appends to the file.
        let labels: Vec<_> =
            self.label.iter().map(|(key, value)| format!("{key}={value}")).collect();
        settings.extend((!labels.is_empty()).then(|| ("label".to_owned(), labels.into())));
        let config = draft.finish(settings, is_system(&self.dir))?;
        let (name, start) = (joined.name, HOST.how_to_start(&self.dir));
        Ok(Outcome {
            config,
            advice: format!("Joined as {name}, offering {memory}. Next:\n  {start}"),
        })
    }
}

fn unverified_claims(token: &str) -> Result<Claims, Problem> {
    let json = token.split('.').nth(1).and_then(|part| URL_SAFE_NO_PAD.decode(part).ok());
    let claims = json.and_then(|json| serde_json::from_slice::<Claims>(&json).ok());
    claims.ok_or_else(|| Problem::invalid("the invitation is damaged"))
}

/// Clients would refuse the certificate at any other address. The settings may also be elsewhere.
fn check_is_advertised(addresses: &[String], config: &Path) -> Result<(), Problem> {
    let settings =
        std::fs::read_to_string(config).ok().and_then(|it| it.parse::<toml::Table>().ok());
    let own = settings.as_ref().and_then(|it| it.get("advertise")?.as_str()?.rsplit_once(':'));
    let Some((own, _)) = own else { return Ok(()) };
    let is_own = |it: &String| with_port(it, 0).eq_ignore_ascii_case(&format!("{own}:0"));
    if addresses.iter().any(is_own) {
        return Ok(());
    }
    Err(Problem::invalid(format!(
        "{} advertises {own}, and the invitation is for {}; change one of them first",
        config.display(),
        addresses.join(", ")
    )))
}

/// Guests are adopted by cluster and host name, so neither may change.
async fn replace(envelope: Envelope, dir: &Path) -> Result<Outcome> {
    let (identity, config) = (dir.join(HOST.name), HOST.config_in(dir));
    let old = Subject::in_folder(&identity).map_err(Problem::invalid)?.identity;
    let own_id = cluster_id_in(&identity)?;
    // A copy of the authority may have other line ends.
    let own_ca = std::fs::read_to_string(identity.join(CA_FILE))?;
    let has_same_ca = own_ca.split_whitespace().eq(envelope.ca_pem.split_whitespace());
    if !has_same_ca && envelope.cluster_id.as_ref() != Some(&own_id) {
        Err(Problem::invalid("the invitation is to another cluster than this host's"))?;
    }
    // Before it is redeemed, which may spend it.
    let Claims { name, addresses, .. } = unverified_claims(&envelope.token)?;
    let invited = Identity::Host(name);
    if invited != old {
        let (invited, here) = (describe(&invited), describe(&old));
        Err(Problem::invalid(format!("the invitation is for {invited}, and this is {here}")))?;
    }
    check_is_advertised(&addresses, &config)?;
    let joined = envelope.redeem(&identity, Some(&own_id)).await?;
    let (name, restart) = (joined.name, HOST.how_to_restart(dir));
    Ok(Outcome { config, advice: format!("{name} has a new key. Next:\n  {restart}") })
}
