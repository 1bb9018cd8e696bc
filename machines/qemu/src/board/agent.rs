//! Has the guest's agent freeze its file systems, and sees to it that they thaw.
//!
//! A thaw is owed from before a freeze is asked for until the agent has confirmed one. That debt
//! travels with the guest's memory, and whichever supervisor runs the guest keeps asking.

use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant, UNIX_EPOCH};

use parking_lot::Mutex;
use rustix::net::{RecvFlags, SendFlags, recv, send};
use serde_json::{Value, json};
use stillpoint_runstate::Admission;
use stillpoint_supervisor::server::thread;

use super::Shared;
use crate::definition::channel::{Channel, LOOK_EVERY};

const LISTENS_WITHIN: Duration = Duration::from_secs(1);
const ANSWERS_WITHIN: Duration = Duration::from_secs(20);
const THAW_EVERY: Duration = Duration::from_secs(1);
/// The guest writes the answers.
const MOST_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Freeze {
    pub owes_thaw: AtomicBool,
    has_thread: AtomicBool,
    /// Of whoever talks to the agent.
    turn: Mutex<()>,
}

struct Agent<'a> {
    shared: &'a Shared,
    channel: Arc<Channel>,
    is_over: &'a dyn Fn() -> bool,
}

/// Does `work` in any case. Also returns whether the guest was frozen throughout, or why its agent
/// failed.
pub fn while_frozen<T>(
    shared: &Shared,
    is_over: &dyn Fn() -> bool,
    work: impl FnOnce() -> T,
) -> (T, Result<bool, String>) {
    let Some(agent) = Agent::of(shared, is_over) else { return (work(), Ok(false)) };
    let turns = std::iter::repeat_with(|| shared.freeze.turn.try_lock_for(LOOK_EVERY));
    let Some(_turn) = turns.take_while(|_| !is_over()).flatten().next() else {
        return (work(), Err("it was called off".into()));
    };
    let frozen = agent.sync().and_then(|()| {
        shared.freeze.owes_thaw.store(true, SeqCst);
        agent.ask("guest-fsfreeze-freeze")
    });
    let outcome = work();
    // One that has rebooted meanwhile has nothing to thaw.
    let was_frozen = frozen.and_then(|count| match [count, agent.thaw()?].map(|it| it.as_u64()) {
        [Some(1..), Some(1..)] => Ok(true),
        _ => Err("the agent has frozen no file system".into()),
    });
    shared.control_bell.ring();
    (outcome, was_frozen)
}

/// For the control thread. Returns how soon to call it again.
pub fn tend(shared: &Arc<Shared>) -> Option<Duration> {
    let is_due =
        |it: &Shared| it.freeze.owes_thaw.load(SeqCst) && it.admission() == Admission::Open;
    if is_due(shared) && !shared.freeze.has_thread.swap(true, SeqCst) {
        let own = shared.clone();
        let thaw = move || {
            let turn = own.freeze.turn.lock();
            let is_over = || !is_due(&own);
            let agent = Agent::of(&own, &is_over).filter(|_| is_due(&own));
            let has_failed = agent.is_some_and(|it| it.sync().and_then(|()| it.thaw()).is_err());
            drop(turn);
            if has_failed {
                std::thread::sleep(THAW_EVERY);
            }
            own.freeze.has_thread.store(false, SeqCst);
        };
        if thread("helper").spawn(thaw).is_err() {
            shared.freeze.has_thread.store(false, SeqCst);
        }
    }
    shared.freeze.owes_thaw.load(SeqCst).then_some(THAW_EVERY / 4)
}

impl<'a> Agent<'a> {
    fn of(shared: &'a Shared, is_over: &'a dyn Fn() -> bool) -> Option<Self> {
        Some(Self { shared, channel: shared.files.lock().agent.clone()?, is_over })
    }

    /// Returns how many file systems it has thawed.
    fn thaw(&self) -> Result<Value, String> {
        let thawed = self.ask("guest-fsfreeze-thaw");
        // An agent may refuse the command, or fail only in a hook that follows it.
        let is_thawed = || {
            let status = json!({"execute": "guest-fsfreeze-status"}).to_string();
            let status = self.sync().and_then(|()| self.exchange(status.into(), |_| true));
            status.is_ok_and(|answer| answer["return"] != "frozen")
        };
        if thawed.is_ok() || is_thawed() {
            self.shared.freeze.owes_thaw.store(false, SeqCst);
        }
        thawed
    }

    /// Passes over the answers to all earlier commands, also those that another host has given.
    fn sync(&self) -> Result<(), String> {
        const RESETS_ITS_PARSER: u8 = 0xff;
        let id = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let command = json!({"execute": "guest-sync", "arguments": {"id": id}}).to_string();
        let line = [&[RESETS_ITS_PARSER], command.as_bytes()].concat();
        self.exchange(line, |answer| answer["return"] == id).map(drop)
    }

    fn ask(&self, command: &str) -> Result<Value, String> {
        let answer = self.exchange(json!({"execute": command}).to_string().into(), |_| true)?;
        let cause = answer["error"]["desc"].as_str().unwrap_or_default();
        answer.get("return").cloned().ok_or_else(|| format!("the agent says: {cause:.200}"))
    }

    fn exchange(&self, mut line: Vec<u8>, fits: impl Fn(&Value) -> bool) -> Result<Value, String> {
        line.push(b'\n');
        let began = Instant::now();
        while !self.hand_over(line.clone()).map_err(|cause| cause.to_string())? {
            if began.elapsed() > LISTENS_WITHIN || (self.is_over)() {
                return Err("the guest is held, or no agent listens in it".into());
            }
            std::thread::sleep(LOOK_EVERY);
        }
        let (mut answer, mut left, mut byte) = (Vec::new(), MOST_BYTES, [0]);
        while left > 0 && began.elapsed() < ANSWERS_WITHIN {
            if (&self.channel.ours).read_exact(&mut byte).is_err() {
                if (self.is_over)() {
                    break;
                }
                continue;
            }
            left -= 1;
            answer.extend(byte);
            if byte == *b"\n"
                && let Ok(whole) = serde_json::from_slice(&std::mem::take(&mut answer))
                && fits(&whole)
            {
                return Ok(whole);
            }
        }
        Err(format!("the agent has not answered within {ANSWERS_WITHIN:?}"))
    }

    /// QEMU would put the line into the memory even of a guest that is held. So the runner sends it,
    /// lets QEMU's main loop go round, and takes back what the guest has had no room for.
    fn hand_over(&self, line: Vec<u8>) -> io::Result<bool> {
        let channel = self.channel.clone();
        self.shared.errands.run(move |qmp| {
            let mut is_running =
                || qmp.call("query-status", json!({})).map(|it| it["running"] == true);
            if !is_running()? {
                return Ok(false);
            }
            let sent = send(&channel.ours, &line, SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
            is_running().and_then(|_| is_running())?;
            let unread = recv(&channel.qemus, &mut [0; 256], RecvFlags::DONTWAIT);
            Ok(sent == Ok(line.len()) && unread.is_err())
        })
    }
}
