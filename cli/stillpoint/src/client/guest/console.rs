//! `guest console`.

use std::io::{self, Read, Write};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::termios::{OptionalActions, Termios, tcgetattr, tcsetattr};
use stillpoint_api::{Code, ConsoleCall, ConsoleOutput, MAX_CONSOLE_INPUT, Problem, Span};
use stillpoint_http::{Client, new_request_id};
use stillpoint_os::interrupted;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::terminal::Tame;

/// Ctrl-].
const ESCAPE: u8 = 0x1d;
const WAIT: Span = Span(Duration::from_secs(1));
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// Long enough for a daemon to restart.
const OUTAGE: Duration = Duration::from_secs(60);

/// Passes every key on, until it is dropped.
struct RawTerminal(Termios);

impl RawTerminal {
    fn enter() -> Option<Self> {
        let before = tcgetattr(io::stdin()).ok()?;
        let mut raw = before.clone();
        raw.make_raw();
        tcsetattr(io::stdin(), OptionalActions::Now, &raw).ok().map(|()| Self(before))
    }
}

impl Drop for RawTerminal {
    fn drop(&mut self) {
        let _ = tcsetattr(io::stdin(), OptionalActions::Now, &self.0);
    }
}

fn remark(text: impl std::fmt::Display) {
    let _ = write!(io::stderr(), "\r\n[{}]\r\n", Tame(text));
}

/// With input that is no terminal, it ends once that has, and the VM has been silent for a second.
pub async fn attach(client: &Client, guest: &str) -> Result<()> {
    // The name may pass to another VM. A token for one console cannot look, and has the id in it.
    let guest = &match client.guest(guest).await {
        Err(refusal) if refusal.code == Code::Forbidden => guest.to_owned(),
        shown => shown?.id,
    };
    let first = client.console(guest, ConsoleCall::default()).await?;
    let terminal = RawTerminal::enter();
    if terminal.is_some() {
        remark("to leave the console, press Ctrl-]");
    }
    let (keys, is_typing) = (read_keys(terminal.is_some()), std::cell::Cell::new(true));
    let typing = async {
        send_keys(client, guest, keys, terminal.is_some()).await?;
        is_typing.set(false);
        if terminal.is_some() { Ok(()) } else { std::future::pending().await }
    };
    let printing = async {
        let (mut printed, mut is_last) = (first, false);
        while !(is_last && printed.output.is_empty()) {
            if printed.skipped {
                remark("some output is missing here");
            }
            io::stdout().write_all(&printed.output).and_then(|()| io::stdout().flush())?;
            is_last = !is_typing.get();
            let call =
                ConsoleCall { after: Some(printed.next), wait: Some(WAIT), ..Default::default() };
            printed = insist(client, guest, call).await?;
        }
        Ok(())
    };
    let interruption = interrupted();
    tokio::select! {
        ended = typing => ended,
        ended = printing => ended,
        () = interruption => {
            ensure!(terminal.is_some() || !is_typing.get(), "interrupted before all input was sent");
            Ok(())
        }
    }
}

/// On a thread that nobody waits for, since a read cannot be called off.
fn read_keys(has_escape: bool) -> mpsc::Receiver<io::Result<u8>> {
    let (sender, keys) = mpsc::channel(MAX_CONSOLE_INPUT);
    std::thread::spawn(move || {
        let all = io::stdin().lock().bytes();
        all.take_while(|key| !(has_escape && matches!(key, Ok(ESCAPE))))
            .try_for_each(|key| sender.blocking_send(key))
    });
    keys
}

async fn send_keys(
    client: &Client,
    guest: &str,
    mut keys: mpsc::Receiver<io::Result<u8>>,
    is_watched: bool,
) -> Result<()> {
    loop {
        let mut input = Vec::new();
        if keys.recv_many(&mut input, MAX_CONSOLE_INPUT).await == 0 {
            return Ok(());
        }
        let input = io::Result::from_iter(input).context("cannot read the input")?;
        match insist(client, guest, ConsoleCall { input, ..Default::default() }).await {
            Err(refusal)
                if is_watched && matches!(refusal.code, Code::Invalid | Code::NoCapacity) =>
            {
                remark(refusal)
            }
            outcome => _ = outcome?,
        }
    }
}

async fn insist(client: &Client, guest: &str, call: ConsoleCall) -> Result<ConsoleOutput, Problem> {
    let (call, began) =
        (ConsoleCall { request_id: Some(new_request_id()), ..call }, Instant::now());
    let may_pass = |problem: &Problem| problem.retryable || problem.code == Code::NoCapacity;
    loop {
        match client.console(guest, call.clone()).await {
            Err(problem) if may_pass(&problem) && began.elapsed() < OUTAGE => {
                sleep(RETRY_AFTER).await
            }
            outcome => return outcome,
        }
    }
}
