//! `lab run`, `lab check`, `lab campaign` and `demo`.

use std::process::Stdio;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::Command;

use crate::harness::*;

/// Each drained host has 4 x 8 MiB that are not zero, so the floor is 32 MiB over 400 Mbit/s.
const SMALL: &str = r#"
[fleet]
hosts = 4
link = "400Mbit"
host_memory = "1GiB"

[drain]
hosts = 2
deadline = "10s"

[[guests]]
name = "busy"
per_host = 3
vcpus = 2
memory = "16MiB"
fill = 0.5
write_rate = "1MiB/s"
reboot_every = "300ms"

[[guests]]
name = "asleep"
per_host = 1
vcpus = 2
memory = "16MiB"
fill = 0.5
state = "suspended"

[storm]
pause = 200
hold_for = "2ms"
suspend = 20
snapshot = 5
late_resume = 20
"#;

/// A fault, a retry after it and the wait for a silent host all take their time.
const RUN_WITHIN: Duration = Duration::from_secs(180);

/// Runs in `dir`, which takes the lab's folder too.
fn command_in(dir: &TempDir, line: &str) -> Command {
    let mut command = stillpoint(line);
    command.current_dir(dir).env("TMPDIR", dir.path());
    command
}

async fn report_of(dir: &TempDir, line: &str) -> (Option<i32>, Value) {
    let output = tokio::time::timeout(RUN_WITHIN, command_in(dir, line).output()).await;
    let output = output.expect("the run hangs").unwrap();
    let report = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    (output.status.code(), report)
}

async fn good_report_of(dir: &TempDir, line: &str) -> Value {
    let (code, report) = report_of(dir, line).await;
    assert!(code == Some(0) && report["promises_broken"] == Value::Array(vec![]), "{report:#}");
    report
}

fn with_scenario(text: &str) -> TempDir {
    let dir = scratch();
    std::fs::write(dir.path().join("it.toml"), text).unwrap();
    dir
}

fn figure(report: &Value, pointer: &str) -> f64 {
    let value = report.pointer(pointer).and_then(Value::as_f64);
    value.unwrap_or_else(|| panic!("no {pointer} in {report:#}"))
}

#[tokio::test]
async fn a_run_reports_its_drain_and_its_history_can_be_checked_again() {
    let dir = with_scenario(SMALL);
    let report = good_report_of(&dir, "lab run it.toml --json --history it.jsonl").await;
    let figure = |pointer| figure(&report, pointer);
    let counts = ["/to_move", "/moved", "/committed", "/left", "/lost", "/faults_unfired"];
    assert_eq!(counts.map(figure), [8.0, 8.0, 8.0, 0.0, 0.0, 0.0]);
    assert_eq!(figure("/floor_s"), f64::from(32 << 20) / 50e6);
    assert!(figure("/ratio") > 1.0 && figure("/wire_bytes") > f64::from(64 << 20), "{report:#}");
    assert!((figure("/pause_calls") - 200.0 * figure("/drain_s")).abs() < 20.0, "{report:#}");
    for positive in
        ["/peak_in_flight", "/snapshots_checked", "/engine_cpu_s", "/pause_executing_ms/p50"]
    {
        assert!(figure(positive) > 0.0, "{positive} in {report:#}");
    }

    good_report_of(&dir, "lab check it.jsonl --json").await;
    let path = dir.path().join("it.jsonl");
    let history = std::fs::read_to_string(&path).unwrap();
    std::fs::write(path, history.replacen("\"recomputed\":\"", "\"recomputed\":\"0", 1)).unwrap();
    let (code, verdict) = report_of(&dir, "lab check it.jsonl --json").await;
    let mut broken = verdict["promises_broken"].as_array().unwrap().iter();
    assert!(code == Some(1) && broken.any(|it| it["promise"] == "P3"), "{verdict:#}");
}

#[tokio::test]
async fn a_sources_stalls_raise_its_awake_floor_and_a_full_core_does_not() {
    let with = async |sickness: &str| {
        let dir = with_scenario(&format!("{SMALL}[[sick]]\nsources = 1\n{sickness}"));
        good_report_of(&dir, "lab run it.toml --json").await
    };
    let stalling = with("stall = '50ms'\nawake = '50ms'").await;
    let [floor, awake, took] =
        ["/floor_s", "/awake_floor_s", "/drain_s"].map(|it| figure(&stalling, it));
    // A frozen source's kernel sends on, so the drain can end before the awake floor. Its stalls cannot.
    assert!(floor < awake && awake - floor < took, "{stalling:#}");
    let [worst, worst_awake] =
        ["/source_ratio/max", "/source_awake_ratio/max"].map(|it| figure(&stalling, it));
    assert!(1.0 < worst && worst_awake <= worst, "{stalling:#}");

    let busy = with("spinners = 2").await;
    assert_eq!(busy["awake_floor_s"], busy["floor_s"]);
}

#[tokio::test]
async fn a_rollout_reports_its_hosts_and_its_own_floor() {
    let table = "[rollout]\nmax_hosts_down = 2\npatch_time = '500ms'\n[drain]\nhosts = 4";
    let dir = with_scenario(&SMALL.replace("[drain]\nhosts = 2", table));
    let report = good_report_of(&dir, "lab run it.toml --json").await;
    let figure = |pointer| figure(&report, pointer);
    let counts = ["/to_move", "/moved", "/committed", "/left", "/most_hosts_down", "/lost"];
    assert_eq!(counts.map(figure), [16.0, 16.0, 24.0, 0.0, 2.0, 0.0], "{report:#}");
    assert_eq!(figure("/floor_s"), 2.0 * (f64::from(32 << 20) / 50e6 + 0.5));
    assert!(figure("/ratio") > 1.0 && figure("/false_silences") == 0.0, "{report:#}");
}

/// The run itself fails on a rack past its limit, a patch without a check, and a host that is left
/// without a reason.
#[tokio::test]
async fn the_troubled_night_ends_by_itself() {
    let small = include_str!("../../../scenarios/rollout-troubled.toml")
        .replace("hosts = 200", "hosts = 8")
        .replace("racks = 10", "racks = 2")
        .replace("max_hosts_down = 10", "max_hosts_down = 3")
        .replace("24MiB", "48MiB")
        .replace("30s", "8s")
        .replace("5s", "500ms");
    let report = good_report_of(&with_scenario(&small), "lab run it.toml --json").await;
    assert_eq!(["/left", "/lost"].map(|it| figure(&report, it)), [0.0; 2], "{report:#}");
}

/// Without a storm or reboots, since a guest that is held when it moves has no blackout.
#[tokio::test]
async fn guests_that_run_have_a_blackout_and_sleepers_have_none() {
    let calm = SMALL.split("[storm]").next().unwrap().replace("300ms", "never");
    let report = good_report_of(&with_scenario(&calm), "lab run it.toml --json").await;
    let figure = |pointer| figure(&report, pointer);
    assert!(figure("/groups/busy/blackout_ms/p50") > 0.0, "{report:#}");
    assert!(figure("/stall_ms/max") >= figure("/blackout_ms/max"), "{report:#}");
    assert_eq!(report["groups"]["asleep"]["blackout_ms"]["max"], Value::Null);
    assert_eq!(figure("/pause_calls"), 0.0);
}

#[tokio::test]
async fn faults_fire_on_busy_hosts_and_the_living_are_emptied() {
    let faults = r#"
        [[faults]]
        at = "0s"
        when = "committed"
        kind = "power_off"
        target = "destination"
        duration = "forever"

        [[faults]]
        at = "200ms"
        kind = "kill"
        target = "source"
        duration = "200ms"

        [[faults]]
        at = "1h"
        kind = "kill"
        target = "controller"
        duration = "1s"
    "#;
    let report =
        good_report_of(&with_scenario(&[SMALL, faults].concat()), "lab run it.toml --json").await;
    let figure = |pointer| figure(&report, pointer);
    assert_eq!(["/faults_fired", "/faults_unfired", "/left"].map(figure), [2.0, 1.0, 0.0]);
    assert!(figure("/lost") >= 1.0 && figure("/lost") + figure("/moved") == 8.0, "{report:#}");
}

/// Rack 0 leaves through an uplink of half a link, of which the cluster knows nothing.
fn across_racks() -> String {
    let network = "racks = 2\n[network]\nuplink = '200Mbit'\nrtt = '1ms'\n[drain]\nracks = 1";
    SMALL.replace("[drain]\nhosts = 2", network)
}

#[tokio::test]
async fn a_rack_is_drained_no_faster_than_its_uplink_and_through_cuts() {
    let fault = |kind, target, duration| {
        format!(
            "[[faults]]\nat = '0s'\nkind = '{kind}'\ntarget = '{target}'\nduration = '{duration}'\n"
        )
    };
    let text = [
        across_racks(),
        fault("cut_path", "source", "500ms"),
        fault("cut_rack", "host-1", "500ms"),
        fault("kill_guest", "destination", "1ms"),
    ];
    let report = good_report_of(&with_scenario(&text.concat()), "lab run it.toml --json").await;
    let figure = |pointer| figure(&report, pointer);
    assert_eq!(["/to_move", "/left", "/faults_fired"].map(figure), [8.0, 0.0, 3.0]);
    assert_eq!(figure("/floor_s"), f64::from(64 << 20) / 25e6);
    assert!(figure("/ratio") > 1.04 && figure("/switch/late_max_ms") > 0.0, "{report:#}");
}

/// The hosts are sound, and only the controller cannot hear them.
#[tokio::test]
async fn a_host_that_is_called_silent_counts_unless_it_has_a_fault() {
    for (target, counted) in [("controller-0", 4.0), ("host-0", 0.0)] {
        let fault = format!(
            "[[faults]]\nat = '0s'\nkind = 'partition'\ntarget = '{target}'\nduration = '9s'"
        );
        let dir = with_scenario(&(SMALL.split("[storm]").next().unwrap().to_owned() + &fault));
        let report = good_report_of(&dir, "lab run it.toml --json").await;
        assert_eq!(figure(&report, "/false_silences"), counted, "{report:#}");
    }
}

/// Runs the program in a user namespace of its own, after a shell command there.
fn confined(dir: &TempDir, setup: &str, line: &str) -> Command {
    let mut command = Command::new("unshare");
    command.args([
        "--user",
        "--map-root-user",
        "sh",
        "-ec",
        &format!("{setup} \"$0\" {line}"),
        PROGRAM,
    ]);
    command.current_dir(dir).env("TMPDIR", dir.path()).kill_on_drop(true);
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

#[tokio::test]
async fn a_network_needs_no_root() {
    let dir = with_scenario(&across_racks());
    let setup = "exec unshare --map-user=1234 --map-group=1234";
    assert!(
        run(&mut confined(&dir, setup, "lab run it.toml")).await.done().contains("8 of 8 moved")
    );
}

#[tokio::test]
async fn without_user_namespaces_a_network_is_refused_by_name_and_a_plain_lab_runs() {
    let setup = "echo 0 >/proc/sys/user/max_user_namespaces; exec";
    let (networked, plain) = (with_scenario(&across_racks()), with_scenario(SMALL));
    let refusal = run(&mut confined(&networked, setup, "lab run it.toml")).await;
    refusal.assert_fails(1, "user.max_user_namespaces");
    assert!(
        run(&mut confined(&plain, setup, "lab run it.toml")).await.done().contains("8 of 8 moved")
    );
}

#[tokio::test]
async fn a_drain_that_cannot_end_is_given_up_with_its_blockers() {
    let crowded = SMALL.replace("hosts = 4", "hosts = 3").replace("1GiB", "80MiB");
    let (code, report) = report_of(&with_scenario(&crowded), "lab run it.toml --json").await;
    assert!(
        code == Some(1) && report["drain_s"].is_null() && report["ratio"].is_null(),
        "{report:#}"
    );
    assert_eq!(["/moved", "/left"].map(|pointer| figure(&report, pointer)), [4.0, 4.0]);
    assert_eq!(report["blockers"].as_array().map(Vec::len), Some(3), "{report:#}");
    let hosts = [0, 1, 2].map(|index| report["blockers"][index]["host"].as_str().unwrap());
    assert_eq!(hosts, [hosts[0]; 3]);
    assert_eq!(report["promises_broken"], Value::Array(vec![]));
}

#[tokio::test]
async fn a_short_campaign_of_random_faults_keeps_the_promises() {
    let totals = good_report_of(&scratch(), "lab campaign --migrations 40 --steps --json").await;
    assert!(figure(&totals, "/committed") >= 40.0 && figure(&totals, "/faults_fired") > 0.0);
}

#[tokio::test]
async fn the_demo_moves_every_guest_and_leaves_no_folder() {
    let dir = scratch();
    let demo = run(&mut command_in(&dir, "demo")).await;
    assert!(demo.done().contains("all seven kept") && demo.done().contains("16 of 16 moved"));
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn a_run_attaches_only_to_an_unused_cluster_that_matches() {
    let lab =
        Lab::with(|lab| (lab.hosts, lab.link, lab.witness) = (4, unit("400Mbit"), true)).await;
    let dir = with_scenario(&SMALL.replace("400Mbit", "1Gbit"));
    let attach =
        format!("lab run it.toml --json --history it.jsonl --attach {}", lab.lab_file().display());
    run(&mut command_in(&dir, &attach)).await.assert_fails(2, "is not the scenario's 1Gbit");

    let dir = with_scenario(SMALL);
    let report = good_report_of(&dir, &attach).await;
    assert!(report["moved"] == 8 && figure(&report, "/snapshots_checked") > 0.0, "{report:#}");
    run(&mut command_in(&dir, &attach)).await.assert_fails(2, "unused cluster");

    let witness = lab.cli(&format!("lab witness {}", lab.witness_dir().display())).await;
    std::fs::write(dir.path().join("ran.jsonl"), witness.done()).unwrap();
    let alone = good_report_of(&dir, "lab check it.jsonl --json").await;
    let with_vcpus = good_report_of(&dir, "lab check it.jsonl --json --witness ran.jsonl").await;
    assert!(figure(&with_vcpus, "/events") >= figure(&alone, "/events") + 12.0);
}

#[tokio::test]
async fn an_interrupted_run_leaves_no_process() {
    let dir = with_scenario(&SMALL.replace("400Mbit", "1Mbit"));
    let child = command_in(&dir, "lab run it.toml --dir lab").spawn().unwrap();
    let path = dir.path().join("lab/lab.json");
    let api =
        eventually("the lab is up", async || Ok(Client::new(&ClientConfig::load(&path)?)?)).await;
    let pid = eventually("a guest runs", async || Ok(api.guest("busy-0-0").await?.pid)).await;
    let guest = Process::find(pid.unwrap()).unwrap();
    let run = rustix::process::Pid::from_raw(child.id().unwrap() as i32).unwrap();
    rustix::process::kill_process(run, Signal::INT).unwrap();
    finish(child).await.assert_fails(1, "interrupted");
    assert!(guest.is_gone());
}

#[tokio::test]
async fn bad_input_and_a_small_machine_are_refused_before_anything_starts() {
    let vast = SMALL.replace("16MiB", "1TiB").replace("1GiB", "8TiB").replace("snapshot = 5", "");
    for (text, line, code, cause) in [
        (
            &*SMALL.replace("vcpus", "cpus"),
            "lab run it.toml",
            2,
            "line 14 (cpus = 2): unknown field",
        ),
        (SMALL, "lab run absent.toml", 2, "absent.toml"),
        (SMALL, "lab run it.toml --history absent/it.jsonl", 2, "cannot write the history"),
        (SMALL, "lab check it.toml", 2, "not a Stillpoint history"),
        (&vast, "lab run it.toml", 1, "this machine is too small"),
    ] {
        let dir = with_scenario(text);
        run(&mut command_in(&dir, line)).await.assert_fails(code, cause);
        assert_eq!(dir.path().read_dir().unwrap().count(), 1, "{line} left something behind");
    }
}
