//! Any history that can be read can be checked, and written so that it reads the same.
#![no_main]

use stillpoint_checker::History;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    // Events in a dense form reach the checker far sooner than mutated JSON does.
    let dense = postcard::from_bytes(bytes).map(|events| History { clock: String::new(), events });
    let Ok(history) = History::read(bytes).or(dense) else { return };
    history.check();
    let mut file = Vec::new();
    history.write(&mut file).unwrap();
    assert_eq!(History::read(file.as_slice()).unwrap(), history);
});
