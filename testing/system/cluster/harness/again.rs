//! Runs the calling test once more, within namespaces of its own.

use std::process::Command;

/// `wrapper` runs the rest of its arguments. Returns if the test has passed there. If that was by
/// the panic that it is marked to have, this panics likewise.
pub fn run_again_under(wrapper: &mut Command) {
    wrapper.arg(std::env::current_exe().unwrap());
    wrapper.args(["--exact", std::thread::current().name().unwrap()]);
    let output = wrapper.args(["--nocapture", "--include-ignored"]).output().unwrap();
    let [report, said] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    // Not in the panic: the report of a marked test that has failed quotes the expected words.
    eprintln!("{said}{report}");
    assert!(output.status.success() && report.contains("ok. 1 passed"), "it has failed there");
    assert!(!report.contains(" - should panic"), "{said}");
}
