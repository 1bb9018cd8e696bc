//! Follows where TLS records end, since rustls does not say how much of one it is holding.

const HEADER_BYTES: usize = 5;

/// It must start between two records.
#[derive(Default)]
pub(crate) struct Records {
    header: [u8; HEADER_BYTES],
    /// Of the record that is not whole yet.
    seen: usize,
}

impl Records {
    pub fn follow(&mut self, mut bytes: &[u8]) {
        while let Some(&first) = bytes.first() {
            let mut step = 1;
            match self.header.get_mut(self.seen) {
                Some(place) => *place = first,
                None => step = bytes.len().min(self.length() - self.seen),
            }
            (bytes, self.seen) = (&bytes[step..], self.seen + step);
            if self.seen == self.length() {
                self.seen = 0;
            }
        }
    }

    pub fn unfinished_bytes(&self) -> usize {
        self.seen
    }

    /// At least a header's, whatever part of the header is stale.
    fn length(&self) -> usize {
        HEADER_BYTES + usize::from(u16::from_be_bytes([self.header[3], self.header[4]]))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_knows_how_much_of_a_record_has_come_however_the_bytes_are_cut(
            lengths in prop::collection::vec(prop_oneof![0u16..4, 0u16..17_000], 1..6),
            cut in prop_oneof![1usize..8, 1usize..40_000],
        ) {
            let (mut wire, mut ends) = (Vec::new(), vec![0]);
            for length in lengths {
                wire.extend([23, 3, 3].into_iter().chain(length.to_be_bytes()));
                wire.resize(wire.len() + usize::from(length), 0xff);
                ends.push(wire.len());
            }
            let (mut records, mut read) = (Records::default(), 0);
            for bytes in wire.chunks(cut) {
                records.follow(bytes);
                read += bytes.len();
                let last_end = ends.iter().rfind(|end| **end <= read).unwrap();
                prop_assert_eq!(records.unfinished_bytes(), read - last_end);
            }
        }
    }
}
