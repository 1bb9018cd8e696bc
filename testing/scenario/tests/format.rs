//! What the scenario file accepts, and what it says about the rest.

use std::path::Path;

use stillpoint_scenario::Scenario;

const SMALL: &str = r#"seed = 7
[fleet]
hosts = 3
link = "1Gbit"
host_memory = "1GiB"
[drain]
hosts = 1
[[guests]]
name = "web"
per_host = 2
vcpus = 2
memory = "64MiB"
[storm]
pause = 10
[[faults]]
at = "1s"
kind = "kill"
target = "host-2"
duration = "forever"
"#;

fn read(text: &str) -> String {
    match text.parse::<Scenario>() {
        Ok(it) => {
            let (groups, faults): (Vec<_>, Vec<_>) = (it.groups().collect(), it.faults().collect());
            format!("{:?}", (it.seed, it.fleet(), it.drain(), groups, it.storm(), faults))
        }
        Err(problem) => problem.detail,
    }
}

#[test]
fn every_shipped_scenario_loads() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let files: Vec<_> = folder.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(files.len() >= 8);
    for file in files {
        Scenario::load(&file).unwrap();
    }
}

#[test]
fn a_file_saved_on_windows_reads_the_same() {
    let windows = |text: &str| format!("\u{feff}{}", text.replace('\n', "\r\n"));
    assert!(read(SMALL).starts_with("(7, "));
    assert_eq!(read(&windows(SMALL)), read(SMALL));
    let flawed = SMALL.replace("vcpus", "cpus");
    assert_eq!(read(&windows(&flawed)), read(&flawed));
}

#[test]
fn an_error_names_the_line_and_the_cause() {
    for (old, new, line, cause) in [
        ("seed", "sead", 1, "unknown field `sead`"),
        ("pause = 10", "pauses = 10", 14, "unknown field `pauses`"),
        ("vcpus = 2", "vcpus = 2\nfil = 0.5", 12, "unknown field `fil`"),
        ("vcpus = 2\n", "", 8, "missing field `vcpus`"),
        ("\"64MiB\"", "\"64\"", 12, "write a number and a unit"),
        ("\"64MiB\"", "64", 12, "expected a string"),
        ("\"1Gbit\"", "\"fast\"", 4, "is not a rate"),
        ("\"1Gbit\"", "\"0Gbit\"", 2, "above zero"),
        ("vcpus = 2", "vcpus = 65", 8, "2 to 64 vCPUs, not 65"),
        ("vcpus = 2", "vcpus = 2\nfill = nan", 8, "fill is a share"),
        ("vcpus = 2", "vcpus = 2\nstate = \"lost\"", 8, "running, paused or suspended"),
        ("\"web\"", "\"../web\"", 8, "letters, digits"),
        ("per_host = 2", "per_host = 17", 8, "1088MiB with this group"),
        ("per_host = 2", "per_host = 9223372036854775807", 8, "at most 1000000 guests"),
        ("hosts = 1", "hosts = 3", 6, "from 1 to 2"),
        ("hosts = 1", "racks = 1", 6, "drain.racks needs fleet.racks"),
        ("hosts = 1", "hosts = 1\nracks = 1", 6, "either drain.hosts or drain.racks"),
        ("hosts = 3", "hosts = 3\nracks = 4", 2, "at most fleet.hosts"),
        ("hosts = 3", "hosts = 3\nracks = 0", 4, "nonzero"),
        ("[drain]", "[network]\nuplink = '1Gbit'\n[drain]", 6, "needs fleet.racks"),
        ("[drain]", "[network]\nloss = 1.0\n[drain]", 6, "below 1"),
        ("[drain]", "[network]\ntcp = 'bbr; x'\n[drain]", 6, "names a congestion control"),
        ("[drain]", "[network]\ndelay = '1ms'\n[drain]", 7, "unknown field `delay`"),
        ("\"kill\"", "\"cut_path\"", 15, "source or destination"),
        ("\"kill\"", "\"cut_rack\"", 15, "needs fleet.racks"),
        ("hosts = 3", "hosts = 0", 2, "from 2 to"),
        ("pause = 10", "pause = -1", 13, "storm.pause is from 0"),
        ("pause = 10", "late_resume = 1", 13, "needs storm.pause or storm.suspend"),
        ("\"kill\"", "\"melt\"", 17, "unknown variant `melt`"),
        ("host-2", "host-3", 15, "host-0 to host-2"),
        ("\"1s\"", "\"1\"", 16, "is not a duration"),
        ("[drain]", "[[sick]]\nspinners = 4\n[drain]", 6, "give sick.sources"),
        ("[drain]", "[[sick]]\nsources = 1\n[drain]", 6, "or sick.spinners"),
        ("[drain]", "[[sick]]\nsources = 1\nstall = '1s'\n[drain]", 6, "go together"),
        ("[drain]", "[[sick]]\nsources = 2\nspinners = 4\n[drain]", 6, "only 1 sources"),
        ("[drain]", "[drain", 6, "expected `]`"),
    ] {
        let error = read(&SMALL.replacen(old, new, 1));
        assert!(error.starts_with(&format!("line {line} (")) && error.contains(cause), "{error}");
    }
}

#[test]
fn an_error_carries_no_control_characters() {
    let error = read(&SMALL.replace("seed", "\"\\u001b[2J\""));
    assert!(error.contains("unknown field") && !error.contains('\u{1b}'), "{error:?}");
}
