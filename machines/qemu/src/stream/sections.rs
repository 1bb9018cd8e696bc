//! Finds each device's section in the state that QEMU has saved.

use std::ops::Range;

use super::records::FOOTER;

const SECTION_FULL: u8 = 0x04;
/// A name and an instance. Only interrupt controllers and bridges can come before it.
const FIRST: &[u8] = b"\x05timer\0\0\0\0";
const ID_BYTES: usize = 4;
/// After the name.
const INSTANCE_AND_VERSION_BYTES: usize = 8;

/// Where the sections of these `kinds` have their bodies.
pub fn bodies(devices: &[u8], kinds: &[&str]) -> Vec<Range<usize>> {
    let mut bodies = Vec::new();
    let mut next = places(devices, 0, FIRST).next().and_then(|at| at.checked_sub(1 + ID_BYTES));
    while let Some((id, name, start)) = next.and_then(|at| header(devices, at)) {
        // A section does not say how long it is, and a guest's data may look like its footer.
        let footer = [&[FOOTER], id].concat();
        let is_end = |at: &usize| header(devices, at + footer.len()).is_some();
        let end = places(devices, start, &footer).find(is_end);
        let kind = name.rsplit(|byte| *byte == b'/').next();
        if kinds.iter().any(|it| Some(it.as_bytes()) == kind) {
            bodies.push(start..end.unwrap_or(devices.len()));
        }
        next = end.map(|at| at + footer.len());
    }
    bodies
}

/// Those of the IDE and SATA controllers, cut around the drives' buffers, which a guest fills.
pub fn of_ata(devices: &[u8]) -> Vec<Range<usize>> {
    const BUFFER_FOLLOWS: &[u8] = b"\x05\x13ide_drive/pio_state";
    /// With a version and a count before it.
    const BUFFER_BYTES: usize = 8 + (128 << 10) + 4;
    let mut pieces = Vec::new();
    for Range { mut start, end } in bodies(devices, &["ide", "ich9_ahci"]) {
        while let Some(at) = places(&devices[..end], start, BUFFER_FOLLOWS).next() {
            pieces.push(start..at);
            start = end.min(at + BUFFER_FOLLOWS.len() + BUFFER_BYTES);
        }
        pieces.push(start..end);
    }
    pieces
}

/// The id, the name and the start of the body of the section that begins there, if one does.
fn header(devices: &[u8], at: usize) -> Option<(&[u8], &[u8], usize)> {
    let (id, rest) =
        devices.get(at..)?.strip_prefix(&[SECTION_FULL])?.split_at_checked(ID_BYTES)?;
    let (length, rest) = rest.split_first()?;
    let (name, rest) = rest.split_at_checked((*length).into())?;
    let body = rest.get(INSTANCE_AND_VERSION_BYTES..)?;
    let is_name = name.len() > 2 && name.iter().all(|it| it.is_ascii_graphic() || *it == b' ');
    is_name.then_some((id, name, devices.len() - body.len()))
}

/// It is quick if `wanted` begins with a rare byte.
pub fn places<'a>(
    bytes: &'a [u8],
    mut from: usize,
    wanted: &'a [u8],
) -> impl Iterator<Item = usize> + 'a {
    let next_start = move || {
        let at = from + place_of(wanted[0], bytes.get(from..)?)?;
        from = at + 1;
        Some(at)
    };
    std::iter::from_fn(next_start).filter(move |at| bytes[*at..].starts_with(wanted))
}

/// The guest waits for this, and the C library's search is by far the quickest at hand.
#[allow(unsafe_code)]
fn place_of(byte: u8, bytes: &[u8]) -> Option<usize> {
    // SAFETY: it reads only within the slice.
    let found = unsafe { libc::memchr(bytes.as_ptr().cast(), byte.into(), bytes.len()) };
    (!found.is_null()).then(|| found.addr() - bytes.as_ptr().addr())
}

/// A state with these names and bodies.
#[cfg(test)]
pub fn join(sections: &[(&str, &[u8])]) -> Vec<u8> {
    let all = [&[("timer", &[0; 24][..])], sections, &[("globalstate", &[0; 8][..])]].concat();
    let section = |(id, (name, body)): (u32, (&str, &[u8]))| {
        let (id, length) = (id.to_be_bytes(), [name.len() as u8]);
        [&[SECTION_FULL][..], &id, &length, name.as_bytes(), &[0; 8], body, &[FOOTER], &id].concat()
    };
    (0..).zip(all).flat_map(section).chain([0]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guests_data_is_taken_neither_for_a_footer_nor_for_a_section() {
        let pixels = b"\x7e\0\0\0\x01\0 \x04\0\0\0\x09\x05x/ide\0\0\0\0\0\0\0\0";
        let state = join(&[("0000:00:02.0/virtio-gpu", pixels), ("0000:00:01.1/ide", b"drives")]);
        let found = |kind| Vec::from_iter(bodies(&state, &[kind]).into_iter().map(|it| &state[it]));
        assert_eq!((found("virtio-gpu"), found("ide")), (vec![&pixels[..]], vec![&b"drives"[..]]));
        (0..state.len()).for_each(|length| drop(of_ata(&state[..length])));
    }
}
