//! Snapshot files of both versions, whole and damaged.

use std::io;

use stillpoint_machine::PAGE_BYTES;
use stillpoint_machine::checksum::{Formula, Sums};
use stillpoint_machine::snapshot::{Encoder, Header, Reader, Verifier, encode_page};

/// Written by Stillpoint 0.2.1.
const VERSION_1: &[u8] = include_bytes!("version-1.snapshot");

type Pages = Vec<(u32, [u8; PAGE_BYTES])>;

fn read(file: &[u8]) -> io::Result<(Header, Pages)> {
    let (mut reader, mut pages, mut page) = (Reader::open(file)?, Vec::new(), [0; PAGE_BYTES]);
    while let Some(number) = reader.next_page(&mut page)? {
        pages.push((number, page));
    }
    Ok((reader.header().clone(), pages))
}

fn verify(file: &[u8], piece_bytes: usize) -> io::Result<()> {
    let mut verifier = Verifier::default();
    file.chunks(piece_bytes).try_for_each(|piece| verifier.add(piece))?;
    verifier.finish()
}

fn version_2() -> Vec<u8> {
    let (header, pages) = read(VERSION_1).unwrap();
    let (mut encoder, start) = Encoder::new(&header);
    let mut records = Vec::new();
    pages.iter().for_each(|(number, page)| encode_page(&mut records, *number, page));
    encoder.add(&records);
    [start, records, encoder.finish()].concat()
}

#[test]
fn a_file_of_version_1_is_read_and_sums_by_the_first_formula() {
    let (header, pages) = read(VERSION_1).unwrap();
    let Header { shape, epoch, saved, .. } = header;
    assert_eq!(shape.id.to_string(), "149f603a156b3bd358a764435a178350");
    assert_eq!((&*shape.name, shape.vcpus, shape.memory_bytes, epoch), ("old", 2, 1 << 20, 2));
    assert_eq!((saved.checksum, pages.len()), (0x4f44_0fd3_d5ef_6781, 3));
    let mut sums = Sums::default();
    pages.iter().for_each(|(number, page)| sums.add_page(*number, page));
    assert_eq!(sums.formula_of(saved.checksum), Some(Formula::First));

    let mut flipped = VERSION_1.to_vec();
    flipped[VERSION_1.len() - 100] ^= 1;
    assert!(verify(&flipped, 1000).unwrap_err().to_string().contains("damaged"));
}

#[test]
fn a_whole_file_is_verified_in_pieces_of_any_size() {
    for file in [VERSION_1, &version_2()] {
        for piece_bytes in [1, 7, 16, 4099, 4100, 4101, 1 << 20] {
            verify(file, piece_bytes).unwrap();
        }
        assert!(read(file).unwrap().1 == read(VERSION_1).unwrap().1);
    }
}

#[test]
fn no_flipped_bit_missing_end_or_added_byte_goes_unseen() {
    let whole = version_2();
    let is_refused = |file: &[u8]| read(file).is_err() && verify(file, 1000).is_err();
    let header_bytes = Header::length(&whole).unwrap();
    for at in 0..whole.len() {
        let mut flipped = whole.clone();
        flipped[at] ^= 1 << (at % 8);
        assert!(is_refused(&flipped) && is_refused(&whole[..at]), "at {at}");
        assert_eq!(Header::decode(&flipped).is_err(), at < header_bytes, "at {at}");
    }
    assert!(is_refused(&[&whole[..], &[0]].concat()));
}
