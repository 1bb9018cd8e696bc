//! The client commands: what they print, and how they exit.

use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::harness::*;

#[tokio::test]
async fn a_guest_is_created_moved_put_to_sleep_and_deleted() {
    let lab = Lab::start().await;
    let created = lab.cli("guest create vm --memory 8MiB --host host-0").await;
    assert!(created.done().starts_with("created vm on host-0"));
    let moved = lab.cli("migrate vm --to host-1").await;
    assert!(moved.done().starts_with("vm moved from host-0 to host-1"), "{moved:?}");
    let epoch = lab.cli("guest suspend vm --json").await.json()["epoch"].clone();
    let hint = format!("guest wake vm --epoch {epoch}");
    assert!(lab.cli("guest show vm").await.done().contains(&hint));
    assert!(lab.cli("guest list").await.done().contains("host-1  suspended"));
    assert_eq!(lab.cli(&hint).await.done(), "running");
    assert_eq!(lab.cli("--json guest list").await.json()["guests"][0]["host"], B);
    assert!(lab.cli("migration list").await.done().contains("committed"));
    assert_eq!(lab.cli("guest delete vm").await.done(), "deleted vm");
}

#[tokio::test]
async fn exit_codes_tell_bad_input_from_refusal_and_failure() {
    let lab = Lab::with(|config| config.link = unit("8Mbit")).await;
    lab.create(full("vm", "8MiB")).await;
    run(&mut stillpoint("guest list")).await.assert_fails(2, "STILLPOINT_CONFIG");
    lab.cli("guest list --config /no/such.json").await.assert_fails(2, "/no/such.json");
    lab.cli("guest create a --memory 64").await.assert_fails(2, "not a size");
    lab.cli("guest create a --vcpus 65").await.assert_fails(2, "2 to 64");
    lab.cli("guest resume vm --epoch 99").await.assert_fails(3, "stale_epoch");
    let missing = lab.cli("guest show nobody --json").await;
    assert_eq!((missing.code, &missing.json()["code"]), (3, &"not_found".into()));
    let aborted = lab.cli("migrate vm --deadline 500ms --json").await;
    aborted.assert_fails(1, "vm stays on host-0");
    assert_eq!(aborted.json()["outcome"], "aborted");
}

#[tokio::test]
async fn a_drain_prints_each_host_as_it_becomes_safe() {
    let lab = Lab::start().await;
    lab.create(small("vm")).await;
    let dir = scratch();
    let list = dir.path().join("hosts.txt");
    std::fs::write(&list, "\u{feff}# tonight\r\nhost-0\r\n\r\nhost-1 # empty\r\n").unwrap();
    let drain = async |flags| run(lab.command(flags).arg(&list)).await;
    assert!(drain("drain --dry-run --hosts-file").await.done().contains("nothing was changed"));
    assert!(!lab.host(A).await.cordoned);
    let drained = drain("drain --hosts-file").await;
    let mut lines: Vec<_> = drained.done().lines().collect();
    lines.sort();
    assert_eq!(lines, ["host-0 is safe to reboot", "host-1 is safe to reboot"]);
    assert_eq!(lab.cli("drain --json list").await.json()["drains"][0]["state"], "done");
    assert_eq!(lab.cli("host list").await.done().matches("safe to reboot").count(), 2);
    lab.cli("drain host-2 --wait-blocked 100ms").await.assert_fails(1, "BLOCKED BECAUSE");
    assert_eq!(lab.cli("host uncordon host-0").await.done(), "host-0 takes guests again");
    let drains = lab.cli("drain list --json --state done --host host-0").await.json();
    let id = drains["drains"][0]["id"].as_str().unwrap();
    let watched = lab.cli(&format!("drain watch {id}")).await;
    watched.assert_fails(1, "host-0 is not safe to reboot");
    assert_eq!(watched.stdout, "host-1 is safe to reboot\n");
}

#[tokio::test]
async fn ctrl_c_says_what_goes_on_and_how_to_cancel_it() {
    let lab = Lab::with(|config| config.link = unit("8Mbit")).await;
    lab.create(full("vm", "16MiB")).await;
    let mut waiting = lab.command("migrate vm").spawn().unwrap();
    let mut stderr = BufReader::new(waiting.stderr.take().unwrap()).lines();
    stderr.next_line().await.unwrap().expect("a line of progress");
    Process::find(waiting.id().unwrap()).unwrap().signal(Signal::INT);
    let mut last = String::new();
    while let Some(line) = stderr.next_line().await.unwrap() {
        last = line;
    }
    assert_eq!(waiting.wait().await.unwrap().code(), Some(1));
    let (_, cancel) = last.split_once("To cancel it: stillpoint ").expect(&last);
    assert!(lab.cli(cancel).await.done().contains("aborted"));
}

#[tokio::test]
async fn a_config_file_from_windows_and_a_proxy_in_the_environment_change_nothing() {
    let lab = Lab::start().await;
    let dir = scratch();
    let text = std::fs::read_to_string(lab.lab_file()).unwrap().replace('\n', "\r\n");
    std::fs::write(dir.path().join("lab.json"), format!("\u{feff}{text}")).unwrap();
    let trap = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy = format!("http://{}", trap.local_addr().unwrap());
    let mut command = stillpoint("host list --config lab.json");
    command.current_dir(&dir).env("HTTPS_PROXY", &proxy).env("https_proxy", &proxy);
    assert_eq!(run(command.env_remove("NO_PROXY")).await.done().lines().count(), 4);
}

#[tokio::test]
async fn migrations_are_paged_from_either_end() {
    let lab = Lab::start().await;
    lab.create(small("vm")).await;
    for host in [B, C, A] {
        lab.move_to("vm", host).await;
    }
    for (order, hosts) in [("", [A, C, B]), (" --oldest-first", [B, C, A])] {
        let mut after = String::new();
        for host in hosts {
            let page =
                lab.cli(&format!("migration list --json --limit 1{order}{after}")).await.json();
            assert_eq!(page["migrations"][0]["to"], host);
            after = format!(" --after {}", page["next"].as_str().unwrap_or_default());
        }
    }
}

#[tokio::test]
async fn a_drain_over_unlimited_links_has_a_time_left_once_a_guest_has_moved() {
    let lab = Lab::start().await;
    lab.create(full("first", "16MiB")).await;
    lab.create(small("second")).await;
    Process::freeze_all(&[lab.process_of("second").await]).unwrap();
    let id = lab.cli("drain host-0 --detach").await.done().to_owned();
    eventually("it says how long is left", async || {
        let drain = lab.api.drain(&id).await?;
        anyhow::ensure!(drain.moved_guests == 1 && drain.time_left_s > Some(0.0), "{drain:?}");
        Ok(())
    })
    .await;
}
