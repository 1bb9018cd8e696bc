//! Guests that a release before 0.6.0 started. A daemon does not start beside one.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use stillpoint_api::Problem;
use stillpoint_machine::{Machine, MachineError};
use tokio::time::{Instant, timeout_at};

use super::machine::ProcessMachine;

const OLDEST: [u32; 3] = [0, 6, 0];
/// A frozen guest must not keep the daemon down. If it proves old later, it is only left alone.
const PATIENCE: Duration = Duration::from_secs(2);

/// The release in a build such as `0.4.0+1f2e3d4c`, if that is too old.
pub fn release_of(build: Option<&str>) -> Option<&str> {
    let release = build.and_then(|it| it.split(['+', '-']).next()).unwrap_or("0.2");
    release.split('.').map(|it| it.parse::<u32>().unwrap_or(0)).lt(OLDEST).then_some(release)
}

pub fn refusal(release: &str) -> MachineError {
    MachineError::Failed(format!(
        "release {release} started this guest; put its host back on 0.6.0, and move it first"
    ))
}

pub fn runs_this_program(pid: u32) -> bool {
    let file = |path: &str| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
    file(&format!("/proc/{pid}/exe")).is_some_and(|it| Some(it) == file("/proc/self/exe"))
}

pub async fn check(host: &str, machines: &[ProcessMachine]) -> Result<(), Problem> {
    let deadline = Instant::now() + PATIENCE;
    // All are asked at once, so that a frozen one hides no other.
    let asked = machines.iter().map(|machine| timeout_at(deadline, machine.status()));
    futures_util::future::join_all(asked).await;
    let name =
        |it: &ProcessMachine| Some(format!("{} ({})", it.shape().name, it.outdated_release()?));
    let mut names: Vec<_> = machines.iter().filter_map(name).collect();
    if names.is_empty() {
        return Ok(());
    }
    names.sort();
    Err(Problem::invalid(format!(
        "a release before 0.6.0 started these guests, which go on running: {}. Move them first: \
         run 0.6.0 on {host}, move each to a host of 0.6.0 or later, and then upgrade {host}",
        names.join(", ")
    )))
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::os::linux::net::SocketAddrExt;
    use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
    use std::sync::Weak;

    use serde_json::json;
    use stillpoint_machine::Status;
    use stillpoint_machine::encoding::{decode, encode};
    use stillpoint_runstate::{Authority, Order};

    use super::*;
    use crate::Badge;
    use crate::driver::process::Process;
    use crate::protocol::{Call, Hello, Numbered, Outcome, Reply};

    fn receive(socket: &mut UnixStream) -> Option<Vec<u8>> {
        let mut length = [0; 4];
        socket.read_exact(&mut length).ok()?;
        let mut body = vec![0; u32::from_le_bytes(length) as usize];
        socket.read_exact(&mut body).ok().map(|()| body)
    }

    /// Plays a process of this build. It answers once `delay` has passed, and takes only questions.
    fn serve(listener: UnixListener, build: &str, delay: Duration) {
        let mut socket = listener.accept().unwrap().0;
        std::thread::sleep(delay);
        receive(&mut socket);
        Hello { version: if build == "0.2" { 1 } else { 2 } }.frame().send(&socket).unwrap();
        while let Some(call) = receive(&mut socket) {
            let Numbered { number, body: Call::Status } = decode(&call).unwrap() else { return };
            let status = json!({"state": Authority::owner().state(), "steps": [], "build": build});
            let status: Status = serde_json::from_value(status).unwrap();
            let body = Outcome::new(Ok(Reply::Status(status.into())), false);
            let reply = encode(&Numbered { number, body });
            socket.write_all(&[&(reply.len() as u32).to_le_bytes(), &reply[..]].concat()).unwrap();
        }
    }

    fn guest(name: &str, build: &'static str, delay: Duration) -> ProcessMachine {
        let shape = json!({"id": "0".repeat(32), "name": name, "vcpus": 1, "memory_bytes": 4096});
        let shape = serde_json::from_value(shape).unwrap();
        let badge =
            Badge { cluster: "test".into(), host: "a".into(), shape, socket: rand::random() };
        let address = SocketAddr::from_abstract_name(badge.socket_name()).unwrap();
        let listener = UnixListener::bind_addr(&address).unwrap();
        std::thread::spawn(move || serve(listener, build, delay));
        let process = Process::find(std::process::id()).unwrap().unwrap();
        ProcessMachine::start(badge, process, None, Weak::new())
    }

    #[tokio::test]
    async fn guests_from_before_0_6_0_are_named_and_no_others() {
        let builds =
            [("a", "0.2"), ("b", "0.5.1+1f2e3d4c"), ("c", "0.6.0+1f2e3d4c"), ("d", "0.10.0")];
        let machines = builds.map(|(name, build)| guest(name, build, Duration::ZERO));
        let refusal = check("h", &machines).await.unwrap_err().detail;
        assert!(refusal.contains(": a (0.2), b (0.5.1). Move them first"), "{refusal}");
        check("h", &machines[2..]).await.unwrap();
    }

    #[tokio::test]
    async fn an_old_guest_that_answers_too_late_is_left_alone_and_not_called_gone() {
        let machines = [guest("a", "0.4.0+1f2e3d4c", PATIENCE * 2)];
        check("h", &machines).await.unwrap();
        assert_eq!(
            machines[0].status().await.unwrap_err().to_string(),
            refusal("0.4.0").to_string()
        );
        let deleted = machines[0].order(&Order::Delete, PATIENCE).await;
        assert_eq!(deleted.unwrap_err().to_string(), refusal("0.4.0").to_string());
    }
}
