//! What pages hold. Filling and writing draw from the same source, so a page keeps its kind.

use stillpoint_api::Content;

use stillpoint_machine::checksum::mix;

/// Mixed content is made of 16-byte strings.
pub const STRING_WORDS: usize = 2;
/// This many strings in 256 are new, and the others repeat one of the page's own [`PHRASES`],
/// which makes LZ4 halve it.
const NEW_STRINGS: u64 = 92;
const PHRASES: u64 = 4;

/// Replaces `words`, which lie in a page from word `offset` on, and changes every one of them.
/// `page_key` is the same for each write to the page, and `stream` for none.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
pub fn generate(kind: Content, page_key: u64, stream: u64, offset: usize, words: &mut [u64]) {
    let words = words.iter_mut().enumerate();
    match kind {
        Content::Random => {
            for (index, word) in words {
                *word = mix(stream.wrapping_add(index as u64));
            }
        }
        Content::Mixed => {
            for (index, word) in words {
                let at = offset + index;
                let (string, half) = ((at / STRING_WORDS) as u64, (at % STRING_WORDS) as u64);
                let draw = mix(stream.wrapping_add(string));
                let phrase = |number: u64| mix(page_key.wrapping_add(number % PHRASES * 2 + half));
                let (chosen, next) = (phrase(draw >> 8), phrase((draw >> 8) + 1));
                let repeated = if chosen == *word { next } else { chosen };
                *word = if draw % 256 < NEW_STRINGS { mix(draw ^ half) } else { repeated };
            }
        }
    }
}
