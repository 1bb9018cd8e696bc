//! The planted bugs must keep up with the code. `planted/run` shows that the checks catch them.

use std::fs;
use std::path::Path;
use std::process::Command;

#[test]
fn every_planted_bug_still_applies() {
    let package = Path::new(env!("CARGO_MANIFEST_DIR"));
    let files = fs::read_dir(package.join("planted")).unwrap().map(|entry| entry.unwrap().path());
    let patches: Vec<_> = files.filter(|file| file.extension() == Some("patch".as_ref())).collect();
    assert!(patches.len() >= 43);
    for patch in patches {
        let mut git = Command::new("git");
        git.current_dir(package.join("../..")).args(["apply", "--check"]).arg(&patch);
        assert!(git.status().unwrap().success(), "{} no longer fits the code", patch.display());
    }
}
