//! The VM's serial port, as two pipes to its supervisor.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::Arc;

use serde_json::{Value, json};

use crate::files::name_of;

const PIPE_BYTES: u64 = 64 << 10;

/// Both ends of a pipe, neither of which blocks. QEMU opens its own.
#[derive(Debug)]
pub struct Pipe {
    pub reader: File,
    pub writer: File,
}

impl Pipe {
    fn new() -> io::Result<Self> {
        let (reader, writer) = io::pipe()?;
        let [reader, writer] = [OwnedFd::from(reader), writer.into()].map(File::from);
        [&reader, &writer].into_iter().try_for_each(|end| rustix::io::ioctl_fionbio(end, true))?;
        Ok(Self { reader, writer })
    }

    pub fn drain(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        // The read ends with an error when the pipe is empty.
        _ = (&self.reader).take(PIPE_BYTES).read_to_end(&mut bytes);
        bytes
    }
}

#[derive(Debug)]
pub struct Port {
    pub input: Pipe,
    pub output: Pipe,
}

impl Port {
    pub fn new() -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self { input: Pipe::new()?, output: Pipe::new()? }))
    }

    /// Those that QEMU inherits.
    pub fn descriptors(&self) -> [RawFd; 2] {
        [self.input.reader.as_raw_fd(), self.output.writer.as_raw_fd()]
    }

    /// For `-chardev`. `log` is QEMU's name for a file that gets the output too.
    pub fn option(&self, log: Option<&str>) -> String {
        let (input, output) = (name_of(&self.input.reader), name_of(&self.output.writer));
        let log = log.map(|name| format!(",logfile={name},logappend=on")).unwrap_or_default();
        format!("file,id=serial,append=on,path={output},input-path={input}{log}")
    }

    /// The same, for `chardev-change`.
    pub fn backend(&self, log: Option<&str>) -> Value {
        let (input, output) = (name_of(&self.input.reader), name_of(&self.output.writer));
        let mut data = json!({"in": input, "out": output, "append": true});
        if let Some(name) = log {
            (data["logfile"], data["logappend"]) = (name.into(), true.into());
        }
        json!({"type": "file", "data": data})
    }
}
