//! Reads a line of QEMU's monitor that is too long to keep.
//!
//! QEMU describes an image with all its snapshots and bitmaps, of which its owner may make any number.

use std::io::{self, BufRead};

use serde_json::{Value, json};

/// Nothing here needs what these lists have.
const UNREAD: [&[u8]; 3] = [b"\"snapshots\": [", b"\"bitmaps\": [", b"\"dirty-bitmaps\": ["];

/// Those lists are left empty. An answer that still has more than `most` bytes becomes a refusal.
pub fn read(monitor: impl BufRead, most: usize) -> io::Result<Value> {
    let (mut kept, mut depth, mut is_in_text, mut is_escaped) = (Vec::new(), 0usize, false, false);
    for byte in monitor.bytes() {
        let byte = byte?;
        match byte {
            b'\n' if kept.len() <= most => return Ok(serde_json::from_slice(&kept)?),
            b'\n' if kept.starts_with(b"{\"timestamp\"") => return Ok(json!({"event": ""})),
            b'\n' => return Ok(json!({"error": {"desc": "its answer is too long"}})),
            _ if depth == 0 => {}
            _ if std::mem::take(&mut is_escaped) => {}
            b'\\' => is_escaped = true,
            b'"' => is_in_text = !is_in_text,
            b'[' if !is_in_text => depth += 1,
            b']' if !is_in_text => depth -= 1,
            _ => {}
        }
        if depth == 0 && kept.len() <= most {
            kept.push(byte);
            // No text has these, since its quotes are escaped.
            depth = usize::from(byte == b'[' && UNREAD.iter().any(|it| kept.ends_with(it)));
        }
    }
    Err(io::Error::other("QEMU has ended"))
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;

    use super::*;
    use crate::process::qmp::Qmp;

    #[test]
    fn no_answer_is_so_long_that_the_monitor_is_lost() {
        let (ours, mut theirs) = UnixStream::pair().unwrap();
        let many = r#"{"name": "a \"]\" \\", "flags": ["auto"]}, "#.repeat(40_000);
        let lines = [
            "{}".into(),
            r#"{"return": {}}"#.into(),
            format!(r#"{{"return": {{"snapshots": [{many}{{}}], "virtual-size": 7}}}}"#),
            format!(r#"{{"timestamp": {{}}, "data": [{many}{{}}]}}"#),
            format!(r#"{{"return": [{many}{{}}]}}"#),
            r#"{"return": 1}"#.into(),
        ];
        std::thread::scope(|scope| {
            scope.spawn(|| lines.iter().try_for_each(|line| write!(theirs, "{line}\r\n")));
            let mut qmp = Qmp::greet(ours).unwrap();
            let mut ask = || qmp.ask("query", json!({})).unwrap();
            assert_eq!(ask(), Ok(json!({"snapshots": [], "virtual-size": 7})));
            assert_eq!((ask(), ask()), (Err("its answer is too long".into()), Ok(json!(1))));
        });
    }
}
