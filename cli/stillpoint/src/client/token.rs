//! `token`.

use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use clap::{Args, Subcommand};
use stillpoint_api::{Problem, Span, Token, variant};
use stillpoint_http::access::{Claims, Scope, Signer};
use stillpoint_http::{IssuedToken, NewToken};

use super::{Repeatable, Session, or_dash};
use crate::terminal::{self, Table};

#[derive(Subcommand)]
pub enum Verb {
    /// Make a token and print it. It is shown only this once
    Create {
        #[command(flatten)]
        wanted: Wanted,
        #[command(flatten)]
        repeatable: Repeatable,
    },
    /// List the tokens on record
    List,
    /// Show the token in the config file
    Show,
    /// Make every node refuse a token
    Revoke { id: String },
}

#[derive(Subcommand)]
pub enum Command {
    #[command(flatten)]
    Verb(Verb),
    /// Make a token from a controller's key, with no cluster to ask: for when all others are lost
    Sign(Sign),
}

#[derive(Args)]
pub struct Sign {
    #[command(flatten)]
    wanted: Wanted,
    /// A controller's identity folder
    #[arg(long, value_name = "DIR")]
    identity: PathBuf,
}

#[derive(Args)]
pub struct Wanted {
    /// Who bears it. Tokens of one name own the same holds
    name: String,
    /// read; holds, which adds holds and snapshots; admin; patches, for a rollout's runner; or console
    #[arg(long, value_parser = variant::<Scope>)]
    scope: Scope,
    /// For the scope console: the id or name of the one guest
    #[arg(long)]
    guest: Option<String>,
    /// Confine it to the guests with this label. May be repeated
    #[arg(long, value_name = "KEY=VALUE", value_parser = crate::flags::label)]
    label: Vec<(String, String)>,
    /// Let it expire after this long [default: never]
    #[arg(long, value_name = "DURATION")]
    ttl: Option<Span>,
}

impl Wanted {
    fn request(self, request_id: Option<String>) -> Result<NewToken> {
        Ok(NewToken {
            name: self.name,
            scope: self.scope,
            guest: self.guest,
            labels: crate::flags::distinct_labels(self.label)?,
            ttl: self.ttl,
            request_id,
        })
    }
}

impl Verb {
    pub async fn run(self, session: &Session) -> Result<()> {
        let one = |token: &Token| table(std::slice::from_ref(token));
        match self {
            Self::Create { wanted, repeatable } => {
                let request = wanted.request(repeatable.request_id)?;
                session.show(&session.client.create_token(request).await?, announce);
            }
            Self::List => {
                let list = session.client.token_list().await?;
                session.show(&list, |list| {
                    super::note_awaited(&list.awaited);
                    table(&list.tokens)
                });
            }
            Self::Show => session.show(&session.client.own_token().await?, one),
            Self::Revoke { id } => session.show(&session.client.revoke_token(&id).await?, one),
        }
        Ok(())
    }
}

impl Sign {
    pub fn run(self, json: bool) -> Result<()> {
        let wanted = self.wanted.request(None)?;
        let claims = wanted.claims()?;
        if wanted.guest.is_some() && claims.guest_id.is_none() {
            return Err(Problem::invalid("give the guest's id; a name may pass to another").into());
        }
        let signer = Signer::load(&self.identity).map_err(Problem::invalid)?;
        // The ids of keys are times, and a folder that was restored may not know of the last drop.
        let now_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let outlasts =
            crate::daemon::revocations::stored_in(&self.identity)?.oldest_keys().max(now_us);
        let claims = Claims { outlasts, key_set: signer.key_set, ..claims.dated() };
        let token = signer.sign(&claims);
        terminal::show(json, &IssuedToken { token, record: Token::from(&claims) }, announce);
        Ok(())
    }
}

/// Stdout gets the token alone, for a script to capture.
fn announce(issued: &IssuedToken) -> String {
    terminal::note(format!("To revoke it: stillpoint token revoke {}", issued.record.id));
    issued.token.clone()
}

fn table(tokens: &[Token]) -> Table {
    let mut table = Table::default();
    table.row(&[&"ID", &"NAME", &"SCOPE", &"EXPIRES", &"NOTE"]);
    for Token { id, name, scope, expires_at_s, revoked, key_dropped, .. } in tokens {
        let date = |s| humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(s));
        let note = revoked.then_some("revoked").or(key_dropped.then_some("key dropped"));
        let (expires, note) = (or_dash(expires_at_s.map(date)), or_dash(note));
        table.row(&[id, &or_dash(name.as_ref()), &or_dash(scope.as_ref()), &expires, &note]);
    }
    table
}
