//! What a move and a pause may cost the hosts, in system calls. Counts need no quiet machine.

use std::process::Stdio;
use std::time::Instant;

use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;

use crate::harness::*;

const HOSTS: usize = 5;

/// The calls of every host's daemon, and of the guests that they have started meanwhile.
struct Trace {
    text: String,
    seconds: f64,
}

impl Trace {
    async fn of(lab: &Lab, work: impl Future<Output = ()>) -> Self {
        let dir = scratch();
        let file = dir.path().join("trace");
        let pid = |index| lab.node(&format!("host-{index}")).unwrap().pid.unwrap();
        let mut strace = Command::new("strace");
        strace.args(["-f", "-e", "trace=clone,clone3,fsync,fdatasync,connect,openat", "-o"]);
        strace.arg(&file).args((0..HOSTS).map(|index| format!("-p{}", pid(index))));
        let began = Instant::now();
        let mut strace = strace.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
        eventually("every thread is traced", async || {
            for index in 0..HOSTS {
                for thread in procfs::process::Process::new(pid(index) as i32)?.tasks()? {
                    anyhow::ensure!(thread?.status()?.tracerpid != 0);
                }
            }
            Ok(())
        })
        .await;
        work.await;
        kill_process(Pid::from_raw(strace.id().unwrap() as i32).unwrap(), Signal::INT).unwrap();
        strace.wait().await.unwrap();
        Self {
            text: std::fs::read_to_string(file).unwrap(),
            seconds: began.elapsed().as_secs_f64(),
        }
    }

    /// A budget has what marks a line, how many each of `times` may cost, and how many a host may
    /// spend in a second on what it does by the clock.
    fn assert_within(&self, times: u32, budgets: &[(&str, f64, f64)]) {
        let excess = budgets.iter().filter(|(mark, each, by_the_clock)| {
            let count = self.text.lines().filter(|line| line.contains(mark)).count();
            let most = each * f64::from(times) + by_the_clock * self.seconds * HOSTS as f64;
            eprintln!("{mark} {count} of {most:.0}, in {:.1} s", self.seconds);
            count as f64 > most
        });
        assert_eq!(excess.count(), 0);
        assert!(self.text.contains("sync("), "nothing was traced");
    }
}

async fn lab_with_a_guest(link: &str) -> Lab {
    let lab = Lab::with(|config| (config.hosts, config.link) = (HOSTS as _, unit(link))).await;
    lab.create(small("g")).await;
    eventually("its host has neighbours", async || {
        let paused = lab.api.pause("g", forever()).await?;
        lab.resume("g", paused.epoch).await;
        anyhow::ensure!(paused.durable == Some(true));
        Ok(())
    })
    .await;
    lab
}

#[tokio::test]
async fn a_drains_move_on_a_slow_link_costs_few_threads_flushes_connections_and_files() {
    let lab = lab_with_a_guest("100Mbit").await;
    for number in 1..20 {
        let mut guest = full(&format!("g{number}"), "2MiB");
        guest.workload.working_set = 0.0;
        lab.create(guest).await;
    }
    let drain = async {
        let id = lab.drain(&[A]).await;
        // The tracer stops the hosts at each of their calls, so it sets the pace.
        for moved in 1..=20 {
            eventually("another guest has moved", async || {
                let drain = lab.api.drain(&id).await?;
                anyhow::ensure!(drain.moved_guests >= moved, "{drain:?}");
                Ok(())
            })
            .await;
        }
        lab.wait_for_drain(&id, DrainState::Done).await;
    };
    let budgets = [
        ("CLONE_THREAD", 4.0, 2.0),
        ("sync(", 4.0, 2.0),
        ("sin_port", 2.0, 0.5),
        ("openat(", 100.0, 60.0),
    ];
    Trace::of(&lab, drain).await.assert_within(20, &budgets);
}

/// Five of the flushes put its request's id on five disks.
#[tokio::test]
async fn a_move_costs_few_threads_flushes_connections_and_files() {
    let lab = lab_with_a_guest("1Gbit").await;
    let moves = async {
        for to in [B, A].repeat(10) {
            lab.move_to("g", to).await;
        }
    };
    let budgets = [
        ("CLONE_THREAD", 7.0, 2.0),
        ("sync(", 10.0, 1.0),
        ("sin_port", 2.0, 0.5),
        ("openat(", 100.0, 60.0),
    ];
    Trace::of(&lab, moves).await.assert_within(20, &budgets);
}

#[tokio::test]
async fn a_pause_in_a_storm_costs_no_thread_flush_connection_or_file() {
    let lab = lab_with_a_guest("1Gbit").await;
    let storm = async {
        for _ in 0..300 {
            let paused = lab.api.pause("g", forever()).await.unwrap();
            lab.resume("g", paused.epoch).await;
        }
    };
    let budgets = [
        ("CLONE_THREAD", 0.1, 2.0),
        ("sync(", 0.2, 1.0),
        ("sin_port", 0.1, 0.5),
        ("openat(", 1.0, 60.0),
    ];
    Trace::of(&lab, storm).await.assert_within(300, &budgets);
}
