//! Fits all the guests that must move into the room that there is.

use std::collections::btree_set::Range;
use std::collections::{BTreeMap, BTreeSet};

/// Room counts as scarce when it holds fewer than this many times the guests of some size.
const MARGIN: f64 = 1.5;

/// Sizes within a factor of about 1.25 are judged together, as the largest of them.
fn size_class(bytes: u64) -> (u32, u64) {
    let magnitude = bytes.max(4).ilog2();
    (magnitude, bytes >> (magnitude - 2))
}

/// Whether careless placement of the smaller guests could leave no hole for a larger one.
pub fn is_scarce(sizes: impl Iterator<Item = u64>, rooms: &[u64]) -> bool {
    let mut classes: BTreeMap<_, (u64, u64)> = BTreeMap::new();
    let mut smallest = u64::MAX;
    for bytes in sizes {
        let (largest, count) = classes.entry(size_class(bytes)).or_default();
        (*largest, *count, smallest) = (bytes.max(*largest), *count + 1, smallest.min(bytes));
    }
    classes.values().filter(|(size, _)| *size > smallest).any(|(size, _)| {
        let at_least_as_large = classes.values().filter(|(other, _)| other >= size);
        let holes_needed: u64 =
            at_least_as_large.map(|(other, count)| other.div_ceil(*size) * count).sum();
        let holes: u64 = rooms.iter().map(|room| room / size).sum();
        (holes as f64) < holes_needed as f64 * MARGIN
    })
}

/// For each size, the index of its room, if any is left. The guests are spread over all the rooms,
/// and so over all the links, if they fit that way; else each takes the tightest.
pub fn pack(
    sizes: &[u64],
    rooms: &[u64],
    is_allowed: impl Fn(usize, usize) -> bool,
) -> Vec<Option<usize>> {
    let spread = largest_first(sizes, rooms, |guest, mut holes| {
        holes.rfind(|(_, room)| is_allowed(guest, *room))
    });
    if spread.iter().all(Option::is_some) {
        return spread;
    }
    largest_first(sizes, rooms, |guest, mut holes| holes.find(|(_, room)| is_allowed(guest, *room)))
}

/// Free bytes, and the room that has them.
type Hole = (u64, usize);

/// `pick` gets the holes that are large enough for a guest, tightest first.
fn largest_first(
    sizes: &[u64],
    rooms: &[u64],
    pick: impl Fn(usize, Range<'_, Hole>) -> Option<&Hole>,
) -> Vec<Option<usize>> {
    let mut holes: BTreeSet<Hole> = rooms.iter().copied().zip(0..).collect();
    let mut order: Vec<usize> = (0..sizes.len()).collect();
    order.sort_by_key(|guest| std::cmp::Reverse(sizes[*guest]));
    let mut places = vec![None; sizes.len()];
    for guest in order {
        if let Some((free, room)) = pick(guest, holes.range((sizes[guest], 0)..)).copied() {
            holes.remove(&(free, room));
            holes.insert((free - sizes[guest], room));
            places[guest] = Some(room);
        }
    }
    places
}
