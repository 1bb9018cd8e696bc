//! The CLI and the client, when a reply is lost or left unread.

use std::path::PathBuf;

use futures_util::TryStreamExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::harness::*;

/// Stands in front of a server. It passes on no reply, and then no connection, until it is
/// mended. It ends TLS nowhere, so it takes the second flight from the client for a request.
struct Gap {
    config: PathBuf,
    is_broken: watch::Sender<bool>,
    refused: watch::Receiver<u32>,
}

impl Gap {
    async fn before(lab: &Lab) -> Self {
        Self::before_node(lab, CONTROLLER).await
    }

    async fn before_node(lab: &Lab, node: &str) -> Self {
        let (server, listener, path) = stand_before(lab, node).await;
        let (is_broken, (count, refused)) = (watch::Sender::new(false), watch::channel(0));
        let mut breaks = is_broken.subscribe();
        tokio::spawn(async move {
            let (near, _) = listener.accept().await.unwrap();
            let far = TcpStream::connect(&server).await.unwrap();
            tokio::select! {
                _ = lose_replies(near, far) => {}
                _ = breaks.wait_for(|is_broken| *is_broken) => {}
            }
            while let Ok((mut near, _)) = listener.accept().await {
                if *breaks.borrow() {
                    count.send_modify(|count| *count += 1);
                    continue;
                }
                let mut far = TcpStream::connect(&server).await.unwrap();
                tokio::spawn(
                    async move { tokio::io::copy_bidirectional(&mut near, &mut far).await },
                );
            }
        });
        Self { config: path, is_broken, refused }
    }
}

/// Returns the node's address, a listener beside it, and a client's config that names the listener.
async fn stand_before(lab: &Lab, node: &str) -> (String, TcpListener, PathBuf) {
    let mut config = ClientConfig::load(&lab.lab_file()).unwrap();
    let server = lab.node(node).unwrap().api.trim_start_matches("https://").to_owned();
    let listener = TcpListener::bind((server.rsplit_once(':').unwrap().0, 0)).await.unwrap();
    config.api = vec![format!("https://{}", listener.local_addr().unwrap())];
    let path = lab.lab_file().with_file_name("gap.json");
    std::fs::write(&path, serde_json::to_vec(&config).unwrap()).unwrap();
    (server, listener, path)
}

async fn lose_replies(mut near: TcpStream, mut far: TcpStream) -> std::io::Result<()> {
    let (mut up, mut down) = ([0; 4096], [0; 4096]);
    let (mut is_greeted, mut has_asked) = (false, false);
    loop {
        tokio::select! {
            length = near.read(&mut up) => {
                let length @ 1.. = length? else { return Ok(()) };
                has_asked = is_greeted;
                far.write_all(&up[..length]).await?;
            }
            length = far.read(&mut down) => {
                let length @ 1.. = length? else { return Ok(()) };
                is_greeted = true;
                if !has_asked {
                    near.write_all(&down[..length]).await?;
                }
            }
        }
    }
}

#[tokio::test]
async fn a_drain_rides_out_an_outage_that_takes_its_first_answer() {
    let lab = Lab::start().await;
    lab.create(small("g")).await;
    let mut gap = Gap::before(&lab).await;
    let drains = async || lab.api.drains(Filter::default()).await.unwrap().items.len();
    let mut command = lab.command("drain host-0");
    let draining = command.env("STILLPOINT_CONFIG", &gap.config).spawn().unwrap();
    eventually("it has begun", async || {
        anyhow::ensure!(drains().await == 1);
        Ok(())
    })
    .await;
    gap.is_broken.send_replace(true);
    patiently("the second trip", gap.refused.wait_for(|count| *count > 0)).await.unwrap();
    gap.is_broken.send_replace(false);
    assert_eq!(finish(draining).await.done(), "host-0 is safe to reboot");
    assert_eq!(drains().await, 1);
}

#[tokio::test]
async fn a_failed_pause_is_withdrawn_after_the_cli_has_ended_and_the_guest_has_moved() {
    for (node, flags) in [(CONTROLLER, ""), (A, ""), (A, " --request-id nightly")] {
        let lab = Lab::start().await;
        lab.create(small("g")).await;
        let gap = Gap::before_node(&lab, node).await;
        let until_holds = async |what, count| {
            eventually(what, async || {
                anyhow::ensure!(lab.show("g").await.holds.len() == count);
                Ok(())
            })
            .await
        };
        let mut command = lab.command(&format!("guest pause g{flags}"));
        let pausing = command.env("STILLPOINT_CONFIG", &gap.config).spawn().unwrap();
        until_holds("the hold is taken", 1).await;
        gap.is_broken.send_replace(true);
        assert_ne!(finish(pausing).await.code, 0);
        lab.move_to("g", B).await;
        assert_eq!(lab.show("g").await.holds.len(), 1);
        gap.is_broken.send_replace(false);
        until_holds("the hold has ended", 0).await;
    }
}

#[tokio::test]
async fn files_that_are_not_read_yet_hold_up_no_other_call() {
    let lab = Lab::start().await;
    lab.create(full("g", "8MiB")).await;
    let snapshot = lab.api.take_snapshot("g", Once::default()).await.unwrap();
    let fetch = async {
        let mut files = Vec::new();
        for _ in 0..6 {
            files.push(lab.api.snapshot_file(&snapshot.id).await?);
        }
        // The last is read first, while the others take up all the room that they can.
        for file in files.into_iter().rev() {
            let bytes = file.try_fold(0, async |sum, chunk| Ok(sum + chunk.len() as u64)).await?;
            assert_eq!(bytes, snapshot.file_bytes);
            lab.api.hosts(Filter::default()).await?;
        }
        Ok::<_, Problem>(())
    };
    patiently("the fetch", fetch).await.unwrap();
}

/// Runs the command, and sends it Ctrl-C while its first call is on its way.
async fn interrupt_in_flight(lab: &Lab, line: &str) -> Ran {
    let (server, listener, config) = stand_before(lab, CONTROLLER).await;
    let child = lab.command(line).env("STILLPOINT_CONFIG", config).spawn().unwrap();
    let mut uninterrupted = Process::find(child.id().unwrap());
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            if let Some(process) = uninterrupted.take() {
                process.signal(rustix::process::Signal::INT);
            }
            let mut far = TcpStream::connect(&server).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    finish(child).await
}

#[tokio::test]
async fn an_interrupted_pause_ends_its_hold_and_starts_no_command() {
    let lab = Lab::start().await;
    lab.create(small("vm")).await;
    for line in ["guest pause vm", "guest pause vm --request-id job -- /no/such/program"] {
        let ran = interrupt_in_flight(&lab, line).await;
        ran.assert_fails(1, "interrupted; the hold at epoch");
        assert_eq!((ran.stdout.as_str(), lab.show("vm").await.holds), ("", vec![]));
    }
}

#[tokio::test]
async fn an_interrupted_repeat_leaves_the_hold_of_the_first_run() {
    let (lab, line) = (Lab::start().await, "guest pause vm --request-id job");
    lab.create(small("vm")).await;
    lab.cli(line).await.done();
    interrupt_in_flight(&lab, line).await.assert_fails(1, "may still be in force");
    assert_eq!(lab.show("vm").await.holds.len(), 1);
}
