//! A snapshot yields only ascending pages of its guest, or an error.
#![no_main]

use stillpoint_machine::PAGE_BYTES;
use stillpoint_machine::snapshot::Reader;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    // One byte value stands for a whole page, so that short inputs reach past the first page.
    let spread = |byte: &u8| vec![*byte; if *byte == 0xaa { PAGE_BYTES } else { 1 }];
    let file: Vec<u8> = bytes.iter().take(512).flat_map(spread).collect();
    let Ok(mut reader) = Reader::open(file.as_slice()) else { return };
    let mut last = None;
    while let Ok(Some(page)) = reader.next_page(&mut [0; PAGE_BYTES]) {
        assert!(last.replace(page) < Some(page) && page < reader.header().shape.pages());
    }
});
