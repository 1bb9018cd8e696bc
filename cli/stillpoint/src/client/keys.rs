//! `keys`.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use stillpoint_api::{Code, FinishRotation, Keys, KeysState, Problem, RotateKeys, Span};
use stillpoint_http::access::Scope;
use stillpoint_http::{Client, ClientConfig, NewToken};

use super::Session;
use crate::terminal::{self, Tame};

#[derive(Subcommand)]
pub enum Command {
    /// Say how far a rotation has come
    Show,
    /// Give every node a new authority and token key, beside the old, and update the config file
    Rotate(LeftOut),
    /// Put the new authority and a new token in the config file, before a rotation is finished
    Update,
    /// Renew every node's certificate, drop the old keys, and give etcd a new authority
    Finish {
        #[command(flatten)]
        left_out: LeftOut,
        /// Go on although tokens on record have not been replaced
        #[arg(long)]
        drop_tokens: bool,
        /// Give etcd no new authority, as while a member is down
        #[arg(long)]
        keep_etcd_authority: bool,
    },
}

#[derive(Args)]
pub struct LeftOut {
    /// Go on without these hosts, or controllers' addresses. `finish` shuts them out
    #[arg(long, value_name = "NODE,..", value_delimiter = ',')]
    without: Vec<String>,
}

impl Command {
    pub async fn run(self, session: &Session) -> Result<()> {
        let client = &session.client;
        let keys = match self {
            Self::Show => client.keys().await?,
            Self::Rotate(LeftOut { without }) => {
                let keys = client.rotate_keys(RotateKeys { without, request_id: None }).await?;
                update(session, &keys).await?.keys().await?
            }
            Self::Update => update(session, &client.keys().await?).await?.keys().await?,
            Self::Finish { left_out: LeftOut { without }, drop_tokens, keep_etcd_authority } => {
                let keys @ Keys { key_set, .. } = client.keys().await?;
                let order = FinishRotation {
                    key_set,
                    without,
                    drop_tokens,
                    keep_etcd_authority,
                    request_id: None,
                };
                let keys = update(session, &keys).await?.finish_rotation(order).await?;
                rewrite(&session.config.ca, &keys.ca_pem)?;
                terminal::note(
                    "Back up a controller's identity folder: hosts refuse older copies.",
                );
                terminal::note(
                    "An older copy can still sign the records that hosts carry. If one was stolen, \
                     make a new cluster.",
                );
                keys
            }
        };
        session.show(&keys, describe);
        Ok(())
    }
}

/// Returns a client that uses the updated files. Either file works with the other's old version.
async fn update(session: &Session, keys: &Keys) -> Result<Client> {
    rewrite(&session.config.ca, &keys.ca_pem)?;
    let client = Client::new(&session.config)?;
    let own = client.own_token().await?;
    if own.key_set >= keys.key_set || keys.state == KeysState::Spreading {
        return Ok(client);
    }
    if own.scope != Some(Scope::Admin.to_string()) {
        let detail = "the authority is up to date, but only an administrator can replace the token";
        Err(Problem::new(Code::Forbidden, detail))?;
    }
    let now_s = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs();
    let left = |end: u64| Span(Duration::from_secs(end.saturating_sub(now_s).max(1)));
    let wanted = NewToken::new(&own.name.unwrap_or_default(), Scope::Admin);
    let issued =
        client.create_token(NewToken { ttl: own.expires_at_s.map(left), ..wanted }).await?;
    // The file may have keys of other programs.
    let text = fs::read_to_string(&session.path)?;
    let mut file: serde_json::Value = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
    file["token"] = issued.token.as_str().into();
    rewrite(&session.path, &format!("{file:#}\n"))?;
    Ok(Client::new(&ClientConfig { token: issued.token, ..session.config.clone() })?)
}

/// Replaces the file whole or not at all. Whoever could read it still can.
fn rewrite(path: &Path, text: &str) -> Result<()> {
    if fs::read_to_string(path).is_ok_and(|old| old == text) {
        return Ok(());
    }
    let write = || -> std::io::Result<()> {
        let path = path.canonicalize()?;
        let (old, dir) = (path.metadata()?, path.parent().unwrap_or(&path));
        let mut new = tempfile::NamedTempFile::new_in(dir)?;
        new.write_all(text.as_bytes())?;
        fchown(&new, Some(old.uid()), Some(old.gid()))?;
        new.as_file().set_permissions(old.permissions())?;
        new.as_file().sync_all()?;
        new.persist(&path)?;
        File::open(dir)?.sync_all()
    };
    write().with_context(|| format!("cannot update {}", path.display()))?;
    terminal::note(format!("Updated {}.", path.display()));
    Ok(())
}

fn describe(keys: &Keys) -> String {
    let state = match keys.state {
        KeysState::Settled if keys.has_old_etcd_authority => {
            "One set of keys is in use, but an older controller's folder can still read and write \
             etcd. `keys finish` ends that if Stillpoint runs etcd, on three members or more."
        }
        KeysState::Settled => "One set of keys is in use.",
        KeysState::Spreading => "Some nodes may lack the new keys. Run `keys rotate` again.",
        KeysState::Overlapping => {
            "Old and new keys both work. Give each client the updated authority and a new token, \
             and then run `keys finish`."
        }
        KeysState::Finishing => "Some nodes may have old certificates. Run `keys finish` again.",
    };
    match keys.old_tokens.join(", ") {
        names if names.is_empty() => state.into(),
        names => format!("{state}\nTokens to replace: {}", Tame(names)),
    }
}
