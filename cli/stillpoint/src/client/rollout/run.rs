//! Follows a rollout, and runs the operator's command for each of its hosts.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use clap::Args;
use stillpoint_api::{Code, Limit, Problem, Rollout, RolloutHost, RolloutState, Span, TurnState};
use stillpoint_http::Patcher;
use stillpoint_os::{interrupted, interrupted_again, refuse_suspension};

use super::describe::{headline, outcome};
use super::program::Programs;
use super::relay::Relay;
use super::screen::Screen;
use super::timer::Patch;
use crate::client::Session;
use crate::client::drain::describe::{blockers, losses};
use crate::exit::{Over, Unfinished};
use crate::terminal::{self, Tame, seconds, word};

/// Nobody is awake to start a runner again, so it sits out a long repair of the controllers.
const OUTAGE: Duration = Duration::from_secs(3600);

const WAIT_BLOCKED: Span = Span(Duration::from_secs(60));

#[derive(Args)]
pub struct Patience {
    /// Stop waiting once the rollout has been blocked for this long, or `forever` [default: until
    /// its window ends, or else 1m]
    #[arg(long, value_name = "DURATION")]
    wait_blocked: Option<Limit<Span>>,
    #[arg(skip)]
    outlasts_stops: bool,
}

struct Runner<'a> {
    id: &'a str,
    json: bool,
    programs: Programs,
    /// Of the patches that have begun, by host.
    relays: RefCell<BTreeMap<String, Relay>>,
    wait_blocked: Option<Limit<Span>>,
    outlasts_stops: bool,
    screen: Screen,
    seen: RefCell<Seen>,
}

#[derive(Default)]
struct Seen {
    /// With whether each is skipped, and its retries.
    states: Vec<Option<(TurnState, bool, u32)>>,
    /// Why each host was last put off.
    vetoes: BTreeMap<String, String>,
    blocked_since: Option<Instant>,
    /// A refusal that every further host would get too.
    refusal: Option<Problem>,
}

impl Runner<'_> {
    fn tell(&self, rollout: &Rollout) {
        let seen = &mut *self.seen.borrow_mut();
        seen.states.resize(rollout.hosts.len(), None);
        for (host, state) in rollout.hosts.iter().zip(&mut seen.states) {
            let new = (host.state, host.skipped, host.retries);
            if state.replace(new) != Some(new)
                && matches!(host.state, TurnState::Done | TurnState::Failed)
            {
                let write = if self.json { terminal::note } else { terminal::print };
                self.screen.line(write, outcome(host));
            }
        }
        let done = rollout.hosts_in(TurnState::Done).count();
        self.screen.show(done as u64, (rollout.hosts.len() - done) as u64, headline(rollout));
    }
}

impl Patcher for Runner<'_> {
    async fn patch(&self, host: &str, ends: tokio::time::Instant) -> Result<(), String> {
        let program = self.programs.patch.as_ref().expect("a watcher takes no host");
        let keep = |relay| _ = self.relays.borrow_mut().insert(host.into(), relay);
        program.run(Patch { rollout: self.id, host, is_check: false }, ends, keep).await
    }

    async fn output(&self, host: &str) -> Option<String> {
        let relay = self.relays.borrow_mut().remove(host)?;
        relay.finish().await
    }

    fn checks_hosts(&self) -> bool {
        self.programs.check.is_some()
    }

    async fn check(&self, host: &str, ends: tokio::time::Instant) -> Result<(), String> {
        let program = self.programs.check.as_ref().expect("only a runner with a check is asked");
        program.check(self.id, host, ends).await.inspect_err(|why| {
            if self.seen.borrow_mut().vetoes.insert(host.into(), why.clone()).as_ref() != Some(why)
            {
                self.screen
                    .line(terminal::note, Tame(format!("{host} is put off: {why}")).to_string());
            }
        })
    }

    fn takes_hosts(&self) -> bool {
        self.programs.patch.is_some()
    }

    fn look(&self, rollout: &Rollout) -> ControlFlow<()> {
        self.tell(rollout);
        let seen = &mut *self.seen.borrow_mut();
        // By default it outwaits a veto. Under a limit of the caller's, asking again is no progress.
        let only_asks = || {
            let is_busy = |it: &RolloutHost| {
                matches!(it.state, TurnState::Emptying | TurnState::Ready | TurnState::Patching)
            };
            self.wait_blocked.is_some()
                && rollout.state == RolloutState::Running
                && rollout.checks
                && !rollout.hosts.iter().any(is_busy)
        };
        let is_blocked =
            rollout.state == RolloutState::Blocked || seen.blocked_since.is_some() && only_asks();
        if let Err(problem) = self.programs.suit(rollout)
            && rollout.checks
        {
            seen.refusal = Some(problem);
        }
        seen.blocked_since = is_blocked.then(|| seen.blocked_since.unwrap_or_else(Instant::now));
        let by_default = rollout.until.is_none().then_some(WAIT_BLOCKED);
        let waited = seen.blocked_since.zip(self.wait_blocked.map_or(by_default, |given| given.0));
        let goes_on = match rollout.state {
            RolloutState::Running => true,
            RolloutState::Blocked => waited.is_none_or(|(since, most)| since.elapsed() < most.0),
            RolloutState::Paused | RolloutState::Halted => self.outlasts_stops,
            RolloutState::Done | RolloutState::Cancelled => false,
        };
        match goes_on && seen.refusal.is_none() {
            true => ControlFlow::Continue(()),
            false => ControlFlow::Break(()),
        }
    }

    fn ended(&self, host: &str, answer: &Result<RolloutHost, Problem>) {
        let Err(problem) = answer else { return };
        let seen = &mut *self.seen.borrow_mut();
        self.screen.line(terminal::note, Tame(format!("{host}: {problem}")).to_string());
        if matches!(problem.code.status(), 401 | 403) {
            seen.refusal = Some(problem.clone());
        }
    }
}

/// For a service, which is restarted after any other failure.
pub async fn run_until_over(session: &Session, id: &str, programs: Programs) -> Result<()> {
    let patience = Patience { wait_blocked: Some(Limit(None)), outlasts_stops: true };
    run(session, id, programs, patience).await.map_err(|error| {
        let is_unknown = error.downcast_ref().is_some_and(|it: &Problem| it.code == Code::NotFound);
        if is_unknown { error.context(Over) } else { error }
    })
}

/// Without `--json`, stdout gets one line for each host that is done or has failed, and no other.
pub async fn run(
    session: &Session,
    id: &str,
    programs: Programs,
    Patience { wait_blocked, outlasts_stops }: Patience,
) -> Result<()> {
    let (json, screen) = (session.json, Screen::new());
    let runner = Runner {
        id,
        json,
        programs,
        relays: RefCell::default(),
        wait_blocked,
        outlasts_stops,
        screen,
        seen: RefCell::default(),
    };
    let (first, (tell, told)) = (interrupted(), tokio::sync::oneshot::channel());
    let stop = async {
        first.await;
        _ = tell.send(());
        if runner.takes_hosts() {
            let line = "Waiting for the commands that have begun. Interrupt again to end them.";
            runner.screen.line(terminal::note, line.into());
        }
    };
    let insisted = async {
        match told.await {
            Ok(()) => interrupted_again().await,
            Err(_) => std::future::pending().await,
        }
    };
    let stay_awake = async {
        if !runner.takes_hosts() {
            return std::future::pending().await;
        }
        let line = "A runner cannot be suspended, since it must report its commands in time.";
        refuse_suspension(|| runner.screen.line(terminal::note, line.into())).await
    };
    // A wrong id or address is said at once, and not sat out.
    let cannot = || format!("cannot follow the rollout {id}");
    runner.programs.suit(&session.client.rollout(id).await.with_context(cannot)?)?;
    tokio::select! {
        biased;
        never = stay_awake => match never {},
        ran = session.client.run_rollout(id, &runner, OUTAGE, stop) => ran.with_context(cannot)?,
        () = insisted => return Err(anyhow!(
            "interrupted. For each host that is still patching: stillpoint rollout finish {id} HOST"
        )),
    }
    if let Some(refusal) = runner.seen.borrow_mut().refusal.take() {
        return Err(refusal.into());
    }
    let rollout = session.client.rollout(id).await.with_context(cannot)?;
    runner.tell(&rollout);
    drop(runner);
    if json {
        terminal::print_json(&rollout);
    }
    let is_over = matches!(rollout.state, RolloutState::Done | RolloutState::Cancelled);
    match verdict(&rollout) {
        ended if outlasts_stops && is_over => ended.context(Over)?,
        ended => ended?,
    }
    let (hosts, time) = (rollout.hosts.len(), seconds(rollout.elapsed_s));
    terminal::note(format!("{hosts} hosts done in {time}; guests moved: {}", rollout.moved_guests));
    Ok(())
}

/// Only a rollout with every host done and no guest lost is a success.
pub fn verdict(rollout: &Rollout) -> Result<(), Unfinished> {
    let (id, mut lines) = (&rollout.id, Vec::new());
    if rollout.state != RolloutState::Done {
        let detail =
            rollout.detail.as_ref().map(|detail| format!(": {detail}")).unwrap_or_default();
        lines.push(format!("the rollout is {}{detail}", word(&rollout.state)));
    }
    lines.extend(rollout.hosts_in(TurnState::Failed).map(outcome));
    let is_over = matches!(rollout.state, RolloutState::Done | RolloutState::Cancelled);
    let has_doubts = is_over && !rollout.blockers.is_empty();
    if rollout.state == RolloutState::Blocked || has_doubts {
        lines.push(blockers(&rollout.blockers).to_string());
    }
    if !rollout.lost.is_empty() {
        lines.push(format!("guests were lost\n{}", losses(rollout.lost.iter())));
    }
    let is_soaking = rollout.soak.as_ref().is_some_and(|soak| !soak.is_over);
    let has_failures = rollout.hosts_in(TurnState::Failed).any(|host| !host.skipped);
    if rollout.state == RolloutState::Halted && (has_failures || is_soaking) {
        lines.push(match has_failures {
            true => format!(
                "For each host that has failed: stillpoint rollout log|retry|skip {id} HOST\n\
                 After a repair: stillpoint rollout finish {id} HOST --ok --force"
            ),
            false => "A resume begins the soak anew, and one with --soak 0s ends it.".into(),
        });
    }
    let verb = match rollout.state {
        RolloutState::Running | RolloutState::Blocked => Some("run"),
        RolloutState::Paused | RolloutState::Halted => Some("resume"),
        RolloutState::Done | RolloutState::Cancelled => None,
    };
    lines.extend(verb.map(|verb| format!("To go on: {}", runner_command(verb, rollout))));
    if lines.is_empty() { Ok(()) } else { Err(Unfinished(lines.join("\n"))) }
}

pub fn runner_command(verb: &str, rollout: &Rollout) -> String {
    let before = if rollout.checks { " --before PROGRAM" } else { "" };
    format!("stillpoint rollout {verb} {}{before} -- COMMAND", rollout.id)
}
