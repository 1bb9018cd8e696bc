//! The verbs of `host` that call a cluster. Without a verb, `host` is the daemon.

use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Result, ensure};
use clap::Subcommand;
use futures_util::future::OptionFuture;
use futures_util::{StreamExt, stream};
use stillpoint_api::{
    Code, Cordon, Filter, GuestState, GuestSummary, Host, HostState, Landed, LastCopy, Limit,
    Migration, NewCordon, Phase, Problem, Rate, Recover, Recovered, Retire, Retirement, Uncordon,
};
use stillpoint_http::{Certification, Client, HostList, Revoke};

use super::guest::describe::{recovered, refuse_if_lost};
use super::placement::{SetHost, joined};
use super::{Labelled, Repeatable, Session, or_dash, unclaimed};
use crate::exit::Unfinished;
use crate::terminal::{Table, Tame, bytes, note, word};

#[derive(Subcommand)]
pub enum Command {
    /// List the cluster's hosts
    List(Labelled),
    /// Change a host's link, labels or vCPUs, with no restart
    Set(SetHost),
    /// Move a small VM to another host and back, and say what keeps real VMs from doing so
    Check(super::check::Check),
    /// Keep new guests off a host, until this cordon is ended
    Cordon {
        host: String,
        /// Why, for those who see the cordon
        #[arg(long, value_name = "TEXT")]
        reason: Option<String>,
        #[command(flatten)]
        repeatable: Repeatable,
    },
    /// List the cordons of one host, or of all
    Cordons { host: Option<String> },
    /// End your cordons of a host. It takes guests again when it has none left
    Uncordon {
        host: String,
        /// End only this cordon
        #[arg(long, conflicts_with = "drain")]
        id: Option<String>,
        /// End only this drain's cordon
        #[arg(long, value_name = "ID")]
        drain: Option<String>,
        /// End it whoever owns it. Without --id or --drain, end every cordon of the host
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        repeatable: Repeatable,
    },
    /// Cut a host's power now, which ends its guests, and confirm that it is off. The fence file must allow `power-off`
    Fence(super::fence::Host),
    /// Declare a dead host dead for good. Its guests are lost, and only a new invitation reuses its name
    Retire {
        host: String,
        /// Go on although it keeps the last copies of lost guests, which then cannot be recovered
        #[arg(long)]
        give_up_last_copies: bool,
        /// Go on although its machine is on, because that has been off since the host fell silent
        #[arg(long)]
        has_been_off: bool,
        #[command(flatten)]
        repeatable: Repeatable,
    },
    /// Start each lost guest of a host again: from its saved copy, or else afresh from its definition
    Recover {
        host: String,
        /// Go on if this host does not answer. If it has one of the guests, that will run twice
        #[arg(long, value_name = "HOST", value_delimiter = ',')]
        excuse: Vec<String>,
        /// State that this host's machine is off, or has been since it fell silent
        #[arg(long, value_name = "HOST", value_delimiter = ',')]
        powered_off: Vec<String>,
        /// Also start the guests that are listed as lost or deleted
        #[arg(long)]
        include_maybe_deleted: bool,
    },
    /// Stop waiting for a host that has not answered since the ledger started. It may still return
    Excuse {
        host: String,
        #[command(flatten)]
        repeatable: Repeatable,
    },
    /// Shut out whoever has a host's key. Its guests run on, out of reach until `join --replace`
    Revoke {
        host: String,
        /// Also if it has never reported, as a machine that has joined and was never started
        #[arg(long)]
        unlisted: bool,
    },
}

impl Command {
    pub async fn run(self, session: &Session) -> Result<()> {
        let client = &session.client;
        let (host, now) = match self {
            Self::List(narrowing) => {
                let page = client.hosts(narrowing.into()).await?;
                let headings = "NAME STATE GUESTS USED RESERVED MEMORY LINK LABELS";
                let problems: Vec<_> = page.items.iter().flat_map(describe_problems).collect();
                session.show_list::<HostList, _>(page, headings, add_row);
                problems.into_iter().filter(|_| !session.json).for_each(note);
                return Ok(());
            }
            Self::Set(set) => return set.run(session).await,
            Self::Check(check) => return check.run(session).await,
            Self::Fence(fence) => return fence.run(session).await,
            Self::Cordon { host, reason, repeatable: Repeatable { request_id } } => {
                let taken = client.cordon_with(&host, NewCordon { reason, request_id }).await?;
                if taken.host.cordons.iter().all(|it| it.id != taken.cordon) {
                    let detail = format!("the cordon that this request took on {host} has ended");
                    return Err(Problem::new(Code::TooLate, detail).into());
                }
                session.show(&taken, |it| format!("{} is cordoned", Tame(&it.host.name)));
                note(format!(
                    "To end it: stillpoint host uncordon {} --id {}",
                    Tame(host),
                    taken.cordon
                ));
                return Ok(());
            }
            Self::Cordons { host } => return list_cordons(session, host).await,
            Self::Uncordon { host, id, drain, force, repeatable: Repeatable { request_id } } => {
                let which = Uncordon { id, drain, force, request_id };
                let host = client.uncordon_with(&host, which).await?;
                if host.cordoned {
                    let mut table = Table::default();
                    add_cordons(table.row(&CORDON_HEADINGS.each_ref().map(|it| it as _)), &host);
                    note(table);
                }
                let now = if host.cordoned { "has other cordons" } else { "takes guests again" };
                (host, now)
            }
            Self::Retire {
                host,
                give_up_last_copies,
                has_been_off,
                repeatable: Repeatable { request_id },
            } => {
                let order = Retire { request_id, give_up_last_copies, has_been_off };
                session.show(&client.retire_with(&host, order).await?, describe_retirement);
                return Ok(());
            }
            Self::Recover { host, excuse, powered_off, include_maybe_deleted } => {
                let word = Recover { excuse, powered_off, ..Recover::default() };
                return recover_guests(session, host, word, include_maybe_deleted).await;
            }
            Self::Excuse { host, repeatable: Repeatable { request_id } } => {
                let host = client.excuse(&host, request_id).await?;
                let now = if host.awaited { "is waited for again" } else { "is not waited for" };
                (host, now)
            }
            Self::Revoke { host, unlisted } => {
                let Certification { generation, .. } = client.certification(&host).await?;
                let revoke = Revoke { generation, unlisted, request_id: None };
                let revoked = client.revoke_host(&host, revoke).await?;
                session.show(&revoked, |it| format!("{} is shut out", Tame(&it.host)));
                note(
                    "To let it back in: `stillpoint invite`, and on it `stillpoint join --replace`",
                );
                return Ok(());
            }
        };
        session.show(&host, |host| format!("{} {now}", Tame(&host.name)));
        Ok(())
    }
}

/// A guest that the other host of its move is still saving is not listed under this one yet.
async fn unsettled_moves(client: &Client, host: &Filter) -> Result<Vec<String>> {
    const LOOKS: u32 = 50;
    let filter = Filter { state: Some("switching_over".into()), ..host.clone() };
    let mut moves = client.migrations(filter).await?.items;
    for look in 1.. {
        moves.retain(|it| {
            it.progress.phase != Phase::Done
                && !matches!(it.landed, Some(Landed::Source | Landed::Destination))
        });
        if moves.is_empty() || look == LOOKS {
            break;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
        for migration in &mut moves {
            *migration = client.migration(&migration.id).await?;
        }
    }
    let doubt = |it: &Migration| {
        format!("{} may be lost: its move from {} to {} has not ended", it.guest, it.from, it.to)
    };
    Ok(moves.iter().map(doubt).collect())
}

/// Each recovery waits a second or more for a machine that is off, so they wait together.
const RECOVERIES_AT_ONCE: usize = 32;

enum Recovery {
    Done(Box<Recovered>),
    Needless,
    Failed(String),
    /// It failed, but the guest may not be lost.
    InDoubt(String),
}

async fn recover_guest(
    client: &Client,
    guest: GuestSummary,
    host: &Host,
    word: &Recover,
    include_maybe_deleted: bool,
) -> Recovery {
    // The list may not know yet that a guest is lost, so the others' host is asked.
    let shown = OptionFuture::from((!guest.lost).then(|| client.guest(&guest.id))).await;
    let mut doubts = match shown {
        Some(Ok(it)) if it.state != GuestState::Lost => return Recovery::Needless,
        Some(Ok(it)) => it.doubts,
        _ => guest.doubts,
    };
    doubts.maybe_deleted &= !include_maybe_deleted;
    if let Some(reason) = unclaimed::why_left_alone(&guest, doubts, host) {
        return Recovery::Failed(reason);
    }
    let recover = |afresh| client.recover(&guest.id, Recover { afresh, ..word.clone() });
    let afresh = guest.rescued.is_none();
    let outcome = match recover(afresh).await {
        // It may have been saved since it was listed.
        Err(first) if afresh && first.code == Code::AlreadyExists => {
            recover(false).await.map_err(|it| if it.code == Code::Lost { first } else { it })
        }
        outcome => outcome,
    };
    let name = &guest.name;
    let problem = match outcome.and_then(|it| refuse_if_lost(&it.guest).map(|()| it)) {
        Ok(guest) => return Recovery::Done(guest.into()),
        Err(problem) => problem,
    };
    match is_lost_after(client, &guest.id, host, &problem).await {
        Ok(false) => Recovery::Needless,
        Ok(true) if guest.lost => Recovery::Failed(format!("{name} is still lost: {problem}")),
        Err(_) if guest.lost => Recovery::Failed(format!("{name} may still be lost: {problem}")),
        Err(_) if matches!(problem.code, Code::TooLate | Code::NotFound) => Recovery::Needless,
        _ => Recovery::InDoubt(format!("{name} was not recovered: {problem}")),
    }
}

/// A restart or another recovery may have been quicker, or be under way.
async fn is_lost_after(
    client: &Client,
    id: &str,
    host: &Host,
    refusal: &Problem,
) -> Result<bool, Problem> {
    const WAIT_FOR_START: Duration = Duration::from_secs(10);
    let deadline = Instant::now() + WAIT_FOR_START;
    loop {
        let (verdict, may_start) = match client.guest(id).await {
            Ok(guest) if guest.state != GuestState::Lost => return Ok(false),
            // A VM that was off comes back with its host, whatever its rule on restarts says.
            Ok(guest) => {
                let may_return = host.state == HostState::Up || !guest.rules.restart.is_never();
                (Ok(true), refusal.retryable && may_return)
            }
            // It was deleted, or booted afresh under another id.
            Err(gone) if gone.code == Code::NotFound => return Ok(false),
            Err(problem) => (Err(problem.clone()), problem.retryable),
        };
        if !may_start || Instant::now() >= deadline {
            return verdict;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

/// One that fails does not keep the others down.
async fn recover_guests(
    session: &Session,
    host: String,
    word: Recover,
    include_maybe_deleted: bool,
) -> Result<()> {
    let (client, only) =
        (&session.client, Filter { host: Some(host.clone()), ..Filter::default() });
    let listed = client.hosts(only.clone()).await?.items;
    require_listed(&host, &listed)?;
    let unsettled = unsettled_moves(client, &only).await?;
    let page = client.guests(only).await?;
    let awaited = Vec::from_iter(
        page.awaited
            .into_iter()
            .filter(|it| !word.excuse.contains(it) && !word.powered_off.contains(it)),
    );
    if !awaited.is_empty() {
        return Err(Problem::unsent(format!(
            "the guests of {host} may be on a host that has not answered since the ledger started: \
             {}. Wait for it, retire it, or add --powered-off if its machine is off",
            awaited.join(", ")
        ))
        .into());
    }
    if listed[0].state == HostState::Silent && !page.items.iter().any(|guest| guest.lost) {
        let detail =
            format!("{host} is silent, and may still run its guests; if it is dead, retire it");
        // An old ledger disk may lack them all, which only a retirement finds out.
        ensure!(page.items.is_empty() && listed[0].guests_unknown, Problem::unsent(detail));
    }
    let strays = unclaimed::of_no_host(client, &host).await?;
    let (mut guests, mut failures, mut unknown) = (Vec::new(), Vec::new(), unsettled);
    let recover = |guest| recover_guest(client, guest, &listed[0], &word, include_maybe_deleted);
    let all = stream::iter(page.items.into_iter().chain(strays));
    let mut outcomes = all.map(recover).buffered(RECOVERIES_AT_ONCE);
    while let Some(outcome) = outcomes.next().await {
        match outcome {
            Recovery::Done(guest) => guests.push(*guest),
            Recovery::Needless => {}
            Recovery::Failed(reason) => failures.push(reason),
            Recovery::InDoubt(reason) => unknown.push(reason),
        }
    }
    let doubt = unknown.join("\n");
    ensure!(
        unknown.is_empty() || !(guests.is_empty() && failures.is_empty()),
        Problem::unreachable(doubt)
    );
    failures.extend(unknown);
    if listed[0].guests_unknown {
        failures.push(format!(
            "what else {host} had is unknown, since the ledger may have forgotten guests; \
             create or restore any that are missing"
        ));
    }
    session.show(&serde_json::json!({ "guests": guests }), |_| match guests.as_slice() {
        [] if failures.is_empty() => format!("{} has no lost guest", Tame(&host)),
        _ => Vec::from_iter(guests.iter().map(recovered)).join("\n"),
    });
    ensure!(failures.is_empty(), Unfinished(failures.join("\n")));
    Ok(())
}

fn require_listed(host: &str, listed: &[Host]) -> Result<(), Problem> {
    match listed {
        [] => Err(Problem::new(Code::NotFound, format!("no host {host:?} is listed"))),
        _ => Ok(()),
    }
}

const CORDON_HEADINGS: [&str; 6] = ["HOST", "CORDON", "OWNER", "SINCE", "DRAIN", "REASON"];

async fn list_cordons(session: &Session, host: Option<String>) -> Result<()> {
    let state = host.is_none().then(|| "cordoned".into());
    let page =
        session.client.hosts(Filter { host: host.clone(), state, ..Filter::default() }).await?;
    host.iter().try_for_each(|host| require_listed(host, &page.items))?;
    session.show_list::<HostList, _>(page, &CORDON_HEADINGS.join(" "), add_cordons);
    Ok(())
}

fn add_cordons(table: &mut Table, host: &Host) {
    for Cordon { id, owner, reason, drain, since } in &host.cordons {
        let since = UNIX_EPOCH + Duration::from_secs(*since as u64);
        table.row(&[
            &host.name,
            id,
            &or_dash(owner.as_ref()),
            &humantime::format_rfc3339_seconds(since),
            &or_dash(drain.as_ref()),
            &or_dash(reason.as_ref()),
        ]);
    }
}

fn describe_retirement(Retirement { host, gave_up }: &Retirement) -> String {
    let name = Tame(&host.name);
    if host.state != HostState::Retired {
        return format!("{name} is not retired: it has joined again since this request retired it");
    }
    let mut text = format!("{name} is retired");
    let Some(gave_up) = gave_up else {
        return text + ". It has not reported since the ledger was lost, so what it had is unknown";
    };
    if host.guests_unknown {
        text += ". The ledger may have forgotten guests, so it may have had others than these";
    }
    if gave_up.may_have_more_snapshots {
        text += "\nsnapshots that it has taken since its last report are not listed";
    }
    for guest in &gave_up.guests {
        text += &format!("\ngave up guest {}", Tame(guest));
    }
    for id in &gave_up.snapshots.snapshots {
        text += &format!("\ngave up snapshot {}", Tame(id));
    }
    match gave_up.snapshots.snapshot_count.saturating_sub(gave_up.snapshots.snapshots.len()) {
        0 => text,
        more => format!("{text}\ngave up {more} more snapshots"),
    }
}

fn describe_problems(host: &Host) -> impl Iterator<Item = String> {
    let name = Tame(&host.name);
    let problems = host.problems.iter();
    let problems = problems.map(move |it| {
        let effect = match &*it.code {
            _ if it.keeps_guests_away() => " takes no guests",
            stillpoint_api::HostProblem::SWITCH_BROKEN => " has a broken power switch",
            stillpoint_api::HostProblem::QEMU_UNUSABLE => " takes no VMs",
            _ => "",
        };
        format!("{name}{effect}: {}", Tame(&it.detail))
    });
    problems.chain(describe_last_copies(host))
}

fn describe_last_copies(host: &Host) -> impl Iterator<Item = String> {
    host.last_copies.iter().map(|LastCopy { guest, snapshot }| {
        let (name, guest, snapshot) = (Tame(&host.name), Tame(guest), Tame(snapshot));
        format!("{name} keeps the last copy of {guest}, {snapshot}: recover or delete that guest")
    })
}

fn add_row(table: &mut Table, host: &Host) {
    let standing = match (host.cordoned, host.safe_to_reboot) {
        (_, true) => ", cordoned, safe to reboot",
        (true, false) => ", cordoned",
        (false, false) => "",
    };
    let problems: String = host.problems.iter().map(|it| format!(", {}", it.code)).collect();
    let kept = if host.last_copies.is_empty() { "" } else { ", keeps a last copy" };
    let awaited = if host.awaited { ", awaited" } else { "" };
    table.row(&[
        &host.name,
        &(word(&host.state) + awaited + standing + kept + &problems),
        &host.guests,
        &bytes(host.used_bytes),
        &bytes(host.reserved_bytes + host.kept_bytes),
        &bytes(host.memory_bytes),
        &Limit(host.link_bytes_s.map(Rate)),
        &or_dash(joined(&host.labels)),
    ]);
}
