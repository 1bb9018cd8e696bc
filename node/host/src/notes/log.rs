//! The notes on the disk are a file of JSON lines, since an append takes one flush, and a new file two.
//!
//! Each line has all the notes, but leaves out the signed record unless that has changed.

use serde_json::Value;
use stillpoint_machine::lines::{self, Flaw};

/// Begins a line whose record is an earlier line's.
const SAME_RECORD: &[u8] = br#"{"has_same_record":true,"#;

/// Marks a JSON object as one that leaves out the record.
pub(super) fn with_same_record(stored: &[u8]) -> Vec<u8> {
    [SAME_RECORD, &stored[1..]].concat()
}

/// The newest notes in such a file, as one JSON object. Fails if it is damaged.
pub fn newest_notes(file: &[u8]) -> serde_json::Result<Value> {
    let (newest, flaw) = salvage(file);
    let newest = newest.filter(|_| flaw < Some(Flaw::Damaged));
    newest.ok_or_else(|| serde::de::Error::custom("the notes are damaged"))
}

/// The newest notes that its sound lines have.
pub(super) fn salvage(file: &[u8]) -> (Option<Value>, Option<Flaw>) {
    let (lines, flaw) = lines::read(file);
    let newest = || {
        let mut newest: Value = serde_json::from_slice(lines.last()?).ok()?;
        let fields = newest.as_object_mut()?;
        fields.remove("sum");
        if fields.remove("has_same_record").is_some()
            && let Some(line) = lines.iter().rfind(|line| !line.starts_with(SAME_RECORD))
        {
            let mut older: Value = serde_json::from_slice(line).ok()?;
            *newest.pointer_mut("/notes/record")? = older.pointer_mut("/notes/record")?.take();
        }
        Some(newest)
    };
    newest().map_or((None, Some(Flaw::Damaged)), |newest| (Some(newest), flaw))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn the_last_sound_line_counts_with_the_last_record() {
        let notes = |record: u8, rest: u8| json!({"notes": {"record": record, "rest": rest}});
        let (first, head) = lines::first(notes(1, 1).to_string().as_bytes());
        let of = |record, rest| {
            let object = notes(record, rest).to_string().into_bytes();
            lines::further(&if record == 0 { with_same_record(&object) } else { object }, head)
        };
        let file = [first.clone(), of(2, 2), of(0, 3), of(0, 4)].concat();
        for torn in [&b""[..], &of(5, 5)[..20], b"\0\0\0", b"\0\0}\n"] {
            assert_eq!(newest_notes(&[&file, torn].concat()).unwrap(), notes(2, 4));
        }
        assert_eq!(newest_notes(format!("{:#}", notes(7, 7)).as_bytes()).unwrap(), notes(7, 7));
        let damaged = [&first[..], b"x\n", &of(0, 3)].concat();
        assert_eq!(salvage(&damaged), (Some(notes(1, 3)), Some(Flaw::Damaged)));
        for damaged in [Vec::new(), first[..20].into(), damaged, [&file[..], b"x\n"].concat()] {
            assert!(newest_notes(&damaged).is_err());
        }
    }
}
