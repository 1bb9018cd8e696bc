//! A backup job and an operator pause one guest, which also wants to reboot. Nobody undoes
//! another's stop.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use stillpoint_runstate::{Answer, Authority, Command, Epoch, Refusal, Request, RunControl};

static STEPS: AtomicU64 = AtomicU64::new(0);
static CONTROL: LazyLock<RunControl> = LazyLock::new(|| RunControl::new(Authority::owner()));

fn vcpu() {
    loop {
        let pass = CONTROL.gate().enter();
        let was_reset = pass.is_reset();
        STEPS.fetch_add(1, Relaxed); // Guest code, or the reset, goes here.
        drop(pass);
        if was_reset {
            CONTROL.settle();
        }
    }
}

fn send(id: &str, command: Command) -> Result<Answer, Refusal> {
    let answer =
        CONTROL.submit(&Request::new(id, command), Instant::now() + Duration::from_secs(2));
    let before = STEPS.load(Relaxed);
    thread::sleep(Duration::from_millis(10));
    println!("{id}: {answer:?}, then {} steps", STEPS.load(Relaxed) - before);
    answer
}

fn pause(holder: &str) -> Result<Epoch, Refusal> {
    match send(&format!("{holder} pauses"), Command::Pause { ttl: None, holder: holder.into() })? {
        Answer::Held { epoch, .. } => Ok(epoch),
        _ => unreachable!("a pause is answered with its hold"),
    }
}

fn main() -> Result<(), Refusal> {
    thread::spawn(vcpu);
    thread::spawn(vcpu);

    let backup = pause("backup")?;
    let operator = pause("operator")?;
    send("reboot", Command::Reboot)?;
    send("backup resumes", Command::Resume { epoch: backup })?;
    assert!(send("backup resumes again", Command::Resume { epoch: backup }).is_err());
    send("operator resumes", Command::Resume { epoch: operator })?;
    Ok(())
}
