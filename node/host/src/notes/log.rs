//! The notes on the disk are a file of JSON lines, since an append takes one flush, and a new file two.
//!
//! Each line has all the notes, but leaves out the signed record unless that has changed.

use serde_json::Value;

/// Begins a line whose record is an earlier line's.
const SAME_RECORD: &[u8] = br#"{"has_same_record":true,"#;

/// `stored` is a JSON object.
pub(super) fn line(stored: &[u8], has_same_record: bool) -> Vec<u8> {
    let start = if has_same_record { SAME_RECORD } else { b"{" };
    [start, &stored[1..], b"\n"].concat()
}

/// The newest notes in such a file, as one JSON object.
pub fn newest_notes(file: &[u8]) -> serde_json::Result<Value> {
    // As earlier releases wrote it, or an editor.
    let error = match serde_json::from_slice(file) {
        Ok(whole) => return Ok(whole),
        Err(error) => error,
    };
    let mut lines = Vec::from_iter(file.split_inclusive(|byte| *byte == b'\n'));
    // A power cut may have torn the last of the further lines, on which nobody has then counted.
    if let [_, .., last] = lines[..]
        && serde_json::from_slice::<serde::de::IgnoredAny>(last).is_err()
    {
        lines.pop();
    }
    let with_record = lines.iter().rfind(|line| !line.starts_with(SAME_RECORD));
    let Some((last, with_record)) = lines.last().zip(with_record) else { return Err(error) };
    let (mut newest, mut older): (Value, Value) =
        (serde_json::from_slice(last)?, serde_json::from_slice(with_record)?);
    let record = older.pointer_mut("/notes/record").map(Value::take);
    let Some((place, record)) = newest.pointer_mut("/notes/record").zip(record) else {
        return Err(error);
    };
    *place = record;
    newest.as_object_mut().map(|it| it.remove("has_same_record"));
    Ok(newest)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn the_last_whole_line_counts_with_the_last_record() {
        let notes = |record: u8, rest: u8| json!({"notes": {"record": record, "rest": rest}});
        let of = |record, rest| line(notes(record, rest).to_string().as_bytes(), record == 0);
        let file = [of(1, 1), of(2, 2), of(0, 3), of(0, 4)].concat();
        for torn in [&b""[..], &of(5, 5)[..20], b"\0\0\0", b"\0\0}\n"] {
            assert_eq!(newest_notes(&[&file, torn].concat()).unwrap(), notes(2, 4));
        }
        assert_eq!(newest_notes(format!("{:#}", notes(7, 7)).as_bytes()).unwrap(), notes(7, 7));
        for damaged in
            [Vec::new(), of(1, 1)[..20].into(), [of(1, 1), b"x\n".into(), of(0, 3)].concat()]
        {
            assert!(newest_notes(&damaged).is_err());
        }
    }
}
