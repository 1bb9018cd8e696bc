//! A daemon's TOML file, its environment and its flags.

use crate::harness::*;

/// Host A's command line as a file from Windows, with a memory of its own.
fn as_toml(argv: &[String]) -> String {
    let pairs = argv[2..].chunks(2).filter(|pair| pair[0] != "--memory" && pair[0] != "--link");
    let lines = pairs.map(|pair| format!("{} = {:?}\r\n", pair[0][2..].replace('-', "_"), pair[1]));
    let own = "memory = \"1GiB\"\r\nlink = \"1Gbit\"\r\nlog_format = \"json\"\r\n";
    format!("\u{feff}{}{own}[label]\r\nrack = \"a\"\r\n", lines.collect::<String>())
}

#[tokio::test]
async fn a_flag_overrides_the_environment_which_overrides_the_file() {
    let lab = Lab::with(|config| config.steps = false).await;
    let dir = scratch();
    std::fs::write(dir.path().join("host.toml"), as_toml(&lab.node(A).unwrap().argv)).unwrap();
    let _killed = lab.fault(FaultKind::Kill, A).await;
    let mut command = stillpoint("host --config host.toml --memory 3GiB");
    command.current_dir(&dir).env("STILLPOINT_MEMORY", "2GiB").env("STILLPOINT_LINK", "2Gbit");
    let daemon = command.spawn().unwrap();
    let host = eventually("the host reports anew", async || {
        let host = lab.host(A).await;
        anyhow::ensure!(host.memory_bytes == 3 << 30, "{host:?}");
        Ok(host)
    })
    .await;
    assert_eq!((host.link_bytes_s, host.labels["rack"].as_str()), (Some(250_000_000), "a"));

    Process::find(daemon.id().unwrap()).unwrap().signal(rustix::process::Signal::TERM);
    let ended = finish(daemon).await;
    ended.done();
    let events: Vec<serde_json::Value> =
        ended.stderr.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(events.iter().any(|event| event["api"] == host.api), "{events:?}");
}

#[tokio::test]
async fn a_bad_file_is_refused_with_its_cause() {
    let dir = scratch();
    let cases: [(&[u8], &str); 5] = [
        (b"memroy = \"1GiB\"", "unknown key \"memroy\""),
        (b"memory = 1.5", "memory must be a whole number, a string"),
        (b"memory = 1024", "not a size"),
        (b"memory = ", "line 1"),
        (b"\xff\xfem\0", "UTF-8"),
    ];
    for (text, cause) in cases {
        std::fs::write(dir.path().join("host.toml"), text).unwrap();
        run(stillpoint("host --config host.toml").current_dir(&dir)).await.assert_fails(2, cause);
    }
}
