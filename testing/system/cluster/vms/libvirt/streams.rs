//! The QEMU that is started for an imported definition loads the stream of libvirt's, and the other
//! way round. Nothing here is a safe handoff: it only shows that the two are one machine.

use std::io::{BufRead, BufReader, IoSlice, Lines};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::{UnixListener, UnixStream};

use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use serde_json::{Value, json};
use stillpoint_libvirt::{Choices, translate};
use stillpoint_qemu::definition::{Arrival, Policy};
use stillpoint_qemu::{launch, probe};

use super::*;

/// Each QEMU has its own names for what is behind a device, and its own way with a disk's errors.
const BACKENDS: &str = "bus: drive netdev chardev rng iothread audiodev masterbus romsize werror \
    rerror";

struct Monitor(UnixStream, Lines<BufReader<UnixStream>>);

impl Monitor {
    fn greet(socket: &UnixStream) -> Self {
        let lines = BufReader::new(socket.try_clone().unwrap()).lines();
        let mut monitor = Self(socket.try_clone().unwrap(), lines);
        monitor.call("qmp_capabilities", json!({}));
        monitor
    }

    fn call(&mut self, command: &str, arguments: Value) -> Value {
        self.call_with(command, arguments, &[])
    }

    fn call_with(&mut self, command: &str, arguments: Value, files: &[BorrowedFd]) -> Value {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut extra = SendAncillaryBuffer::new(&mut space);
        _ = !files.is_empty() && extra.push(SendAncillaryMessage::ScmRights(files));
        let line = json!({"execute": command, "arguments": arguments}).to_string();
        sendmsg(&self.0, &[IoSlice::new(line.as_bytes())], &mut extra, SendFlags::NOSIGNAL)
            .unwrap();
        loop {
            let answer: Value =
                serde_json::from_str(&self.1.next().expect(command).unwrap()).unwrap();
            assert!(answer.get("error").is_none(), "{command}: {answer}");
            if let Some(value) = answer.get("return") {
                return value.clone();
            }
        }
    }

    fn take_stream(&mut self, stream: UnixStream) {
        self.call_with("getfd", json!({"fdname": "stream"}), &[stream.as_fd()]);
    }
}

fn libvirts(command: &str, arguments: Value) -> Value {
    let call = json!({"execute": command, "arguments": arguments}).to_string();
    let mut virsh = Command::new("virsh");
    virsh.args(["qemu-monitor-command", "g", "--return-value", &call]);
    serde_json::from_str(&output_of(&mut virsh)).unwrap()
}

async fn await_end(mut ask: impl FnMut(&str, Value) -> Value) {
    let ended = async {
        loop {
            let stream = ask("query-migrate", json!({}));
            assert_ne!(stream["status"], "failed", "{stream}");
            if stream["status"] == "completed" {
                return;
            }
            sleep(Duration::from_millis(50)).await;
        }
    };
    patiently("the stream", ended).await;
}

/// Every property of every device, also of those for which the guest has no driver.
fn properties(mut ask: impl FnMut(&str, Value) -> Value) -> String {
    let tree = ask("human-monitor-command", json!({"command-line": "info qtree"}));
    let (mut device, mut all) = ("", Vec::new());
    for line in tree.as_str().unwrap().lines().map(str::trim) {
        if let Some(named) = line.strip_prefix("dev: ") {
            device = named.split(',').next().unwrap();
        } else if !BACKENDS.split(' ').any(|key| line.split(' ').next() == Some(key)) {
            all.push(format!("{device}: {line}"));
        }
    }
    all.sort();
    // libvirt says the default aloud, and connects to the agent only once that has spoken.
    all.join("\n").replace("cache = \"on\"", "cache = \"auto\"").replace("host on", "host off")
}

pub async fn there_and_back(rig: &Rig) {
    rig.await_work().await;
    let (xml, offer) = (sh("virsh dumpxml g"), rig.lab.host(A).await.qemu.unwrap());
    let choices = Choices { is_live: true, ..Choices::default() };
    let guest = translate(&xml, &choices, std::slice::from_ref(&offer)).unwrap().guest;
    let machine = Some(guest.vm.unwrap().completed(1, &offer).describe());
    let (id, name) = (format!("{:032x}", 1).parse().unwrap(), guest.name);
    let (vcpus, memory_bytes) = (guest.vcpus, guest.memory.0);
    let shape = stillpoint_machine::Shape { id, name, vcpus, memory_bytes, machine };
    let policy = Policy {
        program: probe::locate(Path::new(probe::PROGRAM)),
        folders: offer.folders.iter().map(Into::into).collect(),
        bridges: offer.bridges,
        version: offer.version,
        ..Policy::default()
    };
    let mut qemu =
        launch::start(&shape, &json!(policy).to_string(), Arrival::Alone, None, true).unwrap();
    let greeted = std::panic::catch_unwind(|| Monitor::greet(&qemu.monitor));
    let mut ours = greeted.unwrap_or_else(|_| panic!("{}", qemu.last_words()));
    // libvirt's QEMU ends a stream with a description, and fails if the reader has gone by then.
    ours.call(
        "qom-set",
        json!({"path": "/machine", "property": "suppress-vmdesc", "value": false}),
    );
    let haste = json!({"max-bandwidth": 1u64 << 40, "downtime-limit": 10_000});

    let listener = UnixListener::bind("/run/there").unwrap();
    libvirts("migrate-set-parameters", haste.clone());
    libvirts("migrate", json!({"uri": "unix:/run/there"}));
    ours.take_stream(listener.accept().unwrap().0);
    ours.call("migrate-incoming", json!({"uri": "fd:stream", "exit-on-error": false}));
    await_end(|command, arguments| ours.call(command, arguments)).await;
    await_end(libvirts).await;
    assert_alike(&properties(|command, it| ours.call(command, it)), &properties(libvirts));
    sh("virsh destroy g");
    ours.call("cont", json!({}));
    rig.await_work().await;

    let waiting = "<commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'>\
        <arg value='-incoming'/><arg value='defer'/></commandline></domain>";
    sh(&format!("virsh create --paused {}", rig.save(&xml.replace("</domain>", waiting))));
    libvirts("migrate-incoming", json!({"uri": "unix:/run/back", "exit-on-error": false}));
    ours.take_stream(UnixStream::connect("/run/back").unwrap());
    ours.call("migrate-set-parameters", haste);
    ours.call("migrate", json!({"uri": "fd:stream"}));
    await_end(libvirts).await;
    await_end(|command, arguments| ours.call(command, arguments)).await;
    qemu.child.kill().and_then(|()| qemu.child.wait()).unwrap();
    drop(qemu);
    sh("virsh resume g");
    assert_eq!(rig.await_work().await.boots, 1);
}
