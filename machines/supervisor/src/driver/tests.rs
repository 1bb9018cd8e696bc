//! The driver before a process of an earlier release, which a thread of this one plays.

use std::io::{Read, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use stillpoint_machine::encoding::{decode, encode};
use stillpoint_machine::{
    Checksums, Machine, MachineError, Pages, Purpose, Saved, Status, Streaming,
};
use stillpoint_runstate::{AttemptId, Authority};

use super::machine::ProcessMachine;
use super::process::Process;
use crate::protocol::{Call, Hello, Numbered, Outcome, Reply};
use crate::runtime_folder::RuntimeFolder;
use crate::{Badge, remove_runtime_folders};

const HELLO_1: &[u8] = b"STLPGEST\x01";

fn receive(socket: &mut UnixStream) -> Vec<u8> {
    let mut length = [0; 4];
    socket.read_exact(&mut length).unwrap();
    let mut body = vec![0; u32::from_le_bytes(length) as usize];
    socket.read_exact(&mut body).unwrap();
    body
}

fn send(socket: &mut UnixStream, body: &[u8]) {
    socket.write_all(&[&(body.len() as u32).to_le_bytes(), body].concat()).unwrap();
}

/// Answers any hello with its own, and keeps only a daemon that said the same.
fn accept(listener: &UnixListener) -> UnixStream {
    loop {
        let mut socket = listener.accept().unwrap().0;
        let hello = receive(&mut socket);
        send(&mut socket, HELLO_1);
        if hello == HELLO_1 {
            return socket;
        }
    }
}

#[tokio::test]
async fn a_version_1_process_is_recognised_and_a_call_lost_with_its_connection_is_silent() {
    let cluster = format!("test-{:x}", rand::random::<u64>());
    let lock = Arc::new(RuntimeFolder::lock(&cluster, "a").unwrap());
    remove_runtime_folders(&cluster, None).unwrap();
    let shape = json!({"id": "0".repeat(32), "name": "g", "vcpus": 2, "memory_bytes": 4096});
    let shape = serde_json::from_value(shape).unwrap();
    let badge = Badge { cluster, host: "a".into(), shape, socket: rand::random() };
    let address = SocketAddr::from_abstract_name(badge.socket_name()).unwrap();
    let listener = UnixListener::bind_addr(&address).unwrap();
    let guest = std::thread::spawn(move || {
        let mut socket = accept(&listener);
        assert_eq!(receive(&mut socket), [1, 1], "call 1 is a ping");
        send(&mut socket, &[1, 0, 0, 0]);
        assert_eq!(receive(&mut socket), [2, 8], "call 2 takes the dirty log");
        drop(socket);
        let mut socket = accept(&listener);
        assert_eq!(receive(&mut socket), [3, 8], "call 2 is not sent again");
        send(&mut socket, &[3, 0, 6, 1, 64, 5, 0]);
        socket
    });

    let process = Process::find(std::process::id()).unwrap().unwrap();
    let machine = ProcessMachine::start(badge, process, None, Arc::downgrade(&lock));
    assert!(machine.is_version_1().await.unwrap());
    assert!(matches!(machine.take_dirty().await, Err(MachineError::Silent)));
    assert_eq!(machine.take_dirty().await.unwrap(), [64, 66]);
    guest.join().unwrap();
}

/// Serves calls until the seal.
fn play_old_vm(mut socket: UnixStream) -> UnixStream {
    receive(&mut socket);
    Hello::OURS.frame().send(&socket).unwrap();
    loop {
        let Numbered { number, body: call } = decode(&receive(&mut socket)).unwrap();
        let reply = match call {
            Call::Status => {
                let state = json!({"state": Authority::owner_from(0).state(), "steps": []});
                Reply::Status(
                    Status {
                        build: Some("0.3.0+1f2e3d4c".into()),
                        ..serde_json::from_value(state).unwrap()
                    }
                    .into(),
                )
            }
            Call::Checksums => Reply::Checksums(Checksums { running: 7, memory: 7 }),
            Call::Seal { .. } => Reply::Saved(Saved { bytes: encode(&json!({})), checksum: 0 }),
            _ => Reply::Done,
        };
        let body = Outcome { result: Ok(reply), wants_pings: false };
        send(&mut socket, &encode(&Numbered { number, body }));
        if matches!(call, Call::Seal { .. }) {
            return socket;
        }
    }
}

#[tokio::test]
async fn an_emulated_vm_of_an_old_release_moves_only_with_the_sum_of_its_memory() {
    let cluster = format!("test-{:x}", rand::random::<u64>());
    let lock = Arc::new(RuntimeFolder::lock(&cluster, "a").unwrap());
    remove_runtime_folders(&cluster, None).unwrap();
    let (id, vm) = ("0".repeat(32), json!({"accelerator": "tcg"}).to_string());
    let shape =
        json!({"id": id, "name": "g", "vcpus": 1, "memory_bytes": 8u64 << 30, "machine": vm});
    let shape = serde_json::from_value(shape).unwrap();
    let badge = Badge { cluster, host: "a".into(), shape, socket: rand::random() };
    let (ours, theirs) = UnixStream::pair().unwrap();
    let guest = std::thread::spawn(|| play_old_vm(theirs));
    let process = Process::find(std::process::id()).unwrap().unwrap();
    let machine = ProcessMachine::start(badge, process, Some(ours), Arc::downgrade(&lock));

    let brief = machine
        .open_outlet(Purpose::Move { patience: Duration::from_millis(300), least_percent: 0 })
        .await;
    assert!(brief.err().unwrap().to_string().contains("max_blackout of 9s"));
    let saved = machine.seal(AttemptId(1), 1, 0).await.unwrap();
    assert_eq!(decode::<serde_json::Value>(&saved.bytes).unwrap()["addendum"]["memory"], 7);
    guest.join().unwrap();
}
