//! Lets a test say that this machine lacks what it needs.

use std::io::Write;

/// For a test that needs what this machine lacks. With `STILLPOINT_NEED_QEMU` set, it fails instead.
pub fn leave_out(test: &str, cause: &dyn std::fmt::Display) {
    assert!(std::env::var_os("STILLPOINT_NEED_QEMU").is_none(), "{cause}");
    // The test harness hides what `eprintln!` says.
    _ = writeln!(std::io::stderr(), "left out: {test}, since {cause}");
}
