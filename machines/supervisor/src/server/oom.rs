//! Makes a copy that is still empty or filling the kernel's first victim, since losing it costs only
//! a retry. Left alone, the kernel would kill the largest process: a guest that lives here.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

const FIRST_VICTIM: &[u8] = b"1000";

/// Until it is dropped. Neither change needs a privilege.
pub struct Expendable {
    /// Kept open, so that a shortage of descriptors cannot leave a whole guest expendable.
    score: File,
    usual: String,
}

impl Expendable {
    /// `pid` is the process that has the guest's memory.
    pub fn new(pid: u32) -> io::Result<Self> {
        let path = format!("/proc/{pid}/oom_score_adj");
        let score = File::options().read(true).write(true).open(path)?;
        let usual = io::read_to_string(&score)?;
        score.write_all_at(FIRST_VICTIM, 0)?;
        Ok(Self { score, usual })
    }
}

impl Drop for Expendable {
    fn drop(&mut self) {
        let _ = self.score.write_all_at(self.usual.as_bytes(), 0);
    }
}
