//! Keeps a token that names labels to the guests that have them.

use std::time::Instant;

use axum::extract::Query;
use axum::http::Method;
use axum::http::request::Parts;
use stillpoint_api::{
    Code, Filter, Guest, GuestCall, GuestReply, Labelled, Labels, Problem, Result,
};
use stillpoint_http::access::written;
use tokio::time::timeout_at;

use crate::guests::mismatch;
use crate::{Api, Side};

/// The id of the guest that the token is good for. The call goes there, and not to a namesake.
#[derive(Clone)]
pub struct Checked(pub String);

#[derive(serde::Deserialize)]
struct OfGuest {
    guest: String,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Reach {
    Guest,
    Snapshot,
    /// A list that the query must narrow to one guest.
    OfGuest,
    Migration,
    List,
    OwnToken,
}

/// Nothing that is not listed is allowed. A guest's definition names a host's files, and its rules
/// have the labels, so neither may be made or changed.
fn reach(method: &Method, route: &str) -> Option<Reach> {
    let reads = matches!(*method, Method::GET | Method::HEAD);
    match route.strip_prefix("/v1/guests/{guest}/").unwrap_or(route) {
        "pause" | "renew" | "resume" | "suspend" | "wake" | "reboot" | "shutdown" | "start"
        | "history" | "checksum" | "meter" | "meter/restart" | "snapshots" | "console" => {
            Some(Reach::Guest)
        }
        "backups" | "backups/{id}" | "backups/{id}/file" | "maintenance" | "maintenance/ack" => {
            Some(Reach::Guest)
        }
        "/v1/events" | "/v1/migrations" if reads => Some(Reach::OfGuest),
        "/v1/migrations/{id}" if reads => Some(Reach::Migration),
        "/v1/guests/{guest}" if reads => Some(Reach::Guest),
        "/v1/snapshots/{id}" | "/v1/snapshots/{id}/file" => Some(Reach::Snapshot),
        "/v1/guests" if reads => Some(Reach::List),
        "/v1/tokens/self" => Some(Reach::OwnToken),
        _ => None,
    }
}

pub async fn show(api: &Api, guest: &str) -> Result<Box<Guest>> {
    match api.guests.guest_call(guest, GuestCall::Show).await? {
        GuestReply::Guest(guest) => Ok(guest),
        _ => Err(mismatch()),
    }
}

/// A withdrawal must get through to a guest that does not answer. A call may also be about a guest
/// that has left this host, or been replaced.
async fn labels_of(api: &Api, guest: &str, is_withdrawal: bool) -> Result<Labelled> {
    if is_withdrawal && let Some(recorded) = api.guests.recorded_labels(guest).await {
        return Ok(recorded);
    }
    match show(api, guest).await {
        Err(away) if matches!(away.code, Code::NotHere | Code::NotFound) => {
            api.guests.recorded_labels(guest).await.ok_or(away)
        }
        shown => shown.map(|it| Labelled { id: it.id, labels: it.rules.labels, home: None }),
    }
}

fn has_all(present: &Labels, needed: &Labels) -> bool {
    needed.iter().all(|(key, value)| present.get(key) == Some(value))
}

fn refusal(labels: &Labels, rest: &str) -> Problem {
    let detail = format!("this token is only for guests with {}{rest}", written(labels));
    Problem::new(Code::Forbidden, detail)
}

/// After a wait. A controller's record is as new as the events that it has read, but may lag behind
/// the guest's host.
pub async fn check_again(api: &Api, labels: &Labels, Checked(id): &Checked) -> Result<()> {
    let on_host = async || show(api, id).await.ok().map(|it| has_all(&it.rules.labels, labels));
    let is_lost = match &api.side {
        _ if labels.is_empty() => false,
        Side::Host(_) => on_host().await == Some(false),
        Side::Controller(_) => {
            let recorded = api.guests.recorded_labels(id).await;
            recorded.is_some_and(|it| !has_all(&it.labels, labels)) && on_host().await != Some(true)
        }
    };
    if is_lost { Err(refusal(labels, "")) } else { Ok(()) }
}

/// `subject` is the guest or snapshot that the call would reach.
pub async fn check(
    api: &Api,
    labels: &Labels,
    (route, parts): (&str, &Parts),
    subject: &str,
    is_withdrawal: bool,
    due: Instant,
) -> Result<Option<Checked>> {
    let refusal = |rest| refusal(labels, rest);
    let reach = reach(&parts.method, route);
    // The ledger answers these, also while the guest's host is being rebooted.
    let is_recorded = matches!(reach, Some(Reach::OfGuest | Reach::Migration))
        || route.starts_with("/v1/guests/{guest}/maintenance");
    let id_of = async |guest: &str| {
        let guest = labels_of(api, guest, is_withdrawal || is_recorded).await?;
        has_all(&guest.labels, labels).then_some(guest.id).ok_or_else(|| refusal(""))
    };
    let checked = async {
        match reach.ok_or_else(|| refusal(", and their run state"))? {
            Reach::Guest => id_of(subject).await.map(|id| Some(Checked(id))),
            Reach::Snapshot => id_of(&api.snapshot(subject).await?.guest_id).await.map(|_| None),
            Reach::OfGuest => {
                let asked = Query::<OfGuest>::try_from_uri(&parts.uri).ok().map(|it| it.0.guest);
                let guest = asked.ok_or_else(|| refusal("; narrow the list to one guest"))?;
                id_of(&guest).await.map(|id| Some(Checked(id)))
            }
            Reach::Migration => {
                id_of(&api.fleet()?.migration(subject).await?.guest_id).await.map(|_| None)
            }
            Reach::List => {
                let asked =
                    Query::<Filter>::try_from_uri(&parts.uri).ok().and_then(|it| it.0.label);
                let terms = || {
                    asked
                        .iter()
                        .flat_map(|it| it.split(','))
                        .filter_map(stillpoint_api::labels::split)
                };
                let is_asked =
                    |(key, value): (&String, &String)| terms().any(|it| it == (&**key, &**value));
                let advice = || refusal("; narrow the list by those labels");
                labels.iter().all(is_asked).then_some(None).ok_or_else(advice)
            }
            Reach::OwnToken => Ok(None),
        }
    };
    let late = |_| Problem::unsent("the guest's labels could not be read in time");
    // Nothing has been done yet, whatever became of the look.
    let unsent = |it: Problem| if it.outcome_unknown() { Problem::unsent(it.detail) } else { it };
    timeout_at(due.into(), checked).await.map_err(late)?.map_err(unsent)
}
