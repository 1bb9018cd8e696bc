//! The exact digests of a guest's older requests, for the process that takes its place.
//!
//! They are too many to go with each copy of its stops, whose sieves stand in for them. An archive is
//! a row of records that only grows, so each is sent once, and a torn one costs only what follows it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::digests::Digest;
use crate::served::Tally;

/// A checksum, the number of digests, their time, whether a [`Tally`] follows, and that.
const HEAD_WORDS: usize = 4 + size_of::<Tally>() / 8;

/// An earlier process's, on its way to the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archive {
    /// The id of that process's guest.
    pub guest: String,
    /// That process's. The records of any other fail their checksums.
    pub generation: u64,
    /// The names and addresses of the hosts that may have it.
    pub keepers: Vec<(String, String)>,
    /// Empty until the next process's host has fetched them.
    #[serde(with = "serde_bytes")]
    pub records: Vec<u8>,
}

/// What a process adds to its archive.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ArchivePart {
    /// They follow those of the last part.
    #[serde(with = "serde_bytes")]
    pub records: Vec<u8>,
    /// Where the next part starts.
    pub next: u64,
    /// How far the archive then reaches.
    pub tally: Tally,
}

pub(crate) struct Record<'a> {
    /// When its digests may be dropped, on the guest's clock, if that is known.
    pub until: Option<Duration>,
    /// For the last of a part, how far the archive then reaches.
    pub tally: Option<Tally>,
    pub digests: &'a [Digest],
}

impl Record<'_> {
    pub fn append_to(&self, records: &mut Vec<u8>, generation: u64) {
        let (start, until) = (records.len(), self.until.map_or(0, |it| it.as_secs() + 1));
        let head = [0, self.digests.len() as u64, until, self.tally.is_some().into()];
        let head = head.into_iter().chain(self.tally.unwrap_or_default().0);
        records.extend(head.flat_map(u64::to_le_bytes));
        records.extend_from_slice(self.digests.as_flattened());
        let (checksum, rest) = records[start..].split_at_mut(8);
        checksum.copy_from_slice(&XxHash3_64::oneshot_with_seed(generation, rest).to_le_bytes());
    }
}

impl Archive {
    /// Those before the first that is not whole.
    pub(crate) fn whole_records(&self) -> impl Iterator<Item = Record<'_>> {
        let mut words: &[Digest] = self.records.as_chunks().0;
        std::iter::from_fn(move || {
            let [checksum, count, until, has_tally, tally @ ..] =
                words.first_chunk::<HEAD_WORDS>()?.map(u64::from_le_bytes);
            let length = usize::try_from(count).ok()?.checked_add(HEAD_WORDS)?;
            let (record, rest) = words.split_at_checked(length)?;
            let found = XxHash3_64::oneshot_with_seed(self.generation, record[1..].as_flattened());
            words = Some(rest).filter(|_| found == checksum)?;
            let until = until.checked_sub(1).map(Duration::from_secs);
            let tally = (has_tally != 0).then_some(Tally(tally));
            Some(Record { until, tally, digests: &record[HEAD_WORDS..] })
        })
    }

    /// None if it has no whole part.
    pub fn tally(&self) -> Option<Tally> {
        self.whole_records().filter_map(|it| it.tally).last()
    }
}
