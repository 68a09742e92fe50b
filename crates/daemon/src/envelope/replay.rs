//! Detection of repeated counters.

/// One counter serves all of a sender's destinations, so the window must span what a ring member seals during the
/// longest reordering. This is about 80 ms at 200,000 datagrams/s.
const WORD_COUNT: usize = 256;

/// A circular bitmap of the latest counters.
pub struct ReplayWindow {
    /// The highest accepted counter, divided by 64.
    newest_word_index: usize,
    words: [u64; WORD_COUNT],
}

impl ReplayWindow {
    pub fn new() -> Self {
        Self { newest_word_index: 0, words: [0; WORD_COUNT] }
    }

    /// Returns a window that rejects every counter up to and including `highest_counter`.
    pub fn from_highest_counter(highest_counter: u32) -> Self {
        let mut window = Self { newest_word_index: highest_counter as usize / 64, words: [u64::MAX; WORD_COUNT] };
        window.words[window.newest_word_index % WORD_COUNT] >>= 63 - highest_counter % 64;
        window
    }

    /// Returns the highest accepted counter, or 0 if there is none.
    pub fn get_highest_counter(&self) -> u32 {
        let bit_index = self.words[self.newest_word_index % WORD_COUNT].checked_ilog2().unwrap_or(0);
        self.newest_word_index as u32 * 64 + bit_index
    }

    /// Records the counter of an authentic datagram. Returns false if it is repeated, or older than the window.
    pub fn accept_counter(&mut self, counter: u32) -> bool {
        let word_index = counter as usize / 64;
        if word_index + WORD_COUNT <= self.newest_word_index {
            return false;
        }
        for new_index in (self.newest_word_index + 1..=word_index).take(WORD_COUNT) {
            self.words[new_index % WORD_COUNT] = 0;
        }
        self.newest_word_index = self.newest_word_index.max(word_index);
        let (word, bit) = (&mut self.words[word_index % WORD_COUNT], 1 << (counter % 64));
        let is_new = *word & bit == 0;
        *word |= bit;
        is_new
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn accepts_each_counter_in_the_window_once(
            steps in prop::collection::vec(prop_oneof![-3..4, -200..200, -20_000..40_000, Just(64 * 256)], 1..300),
        ) {
            let mut window = ReplayWindow::new();
            let mut accepted = BTreeSet::new();
            let mut counter = 0u32;
            for step in steps {
                counter = counter.saturating_add_signed(step);
                let age = accepted.last().map_or(0, |highest: &u32| highest.saturating_sub(counter)) as usize;
                if window.accept_counter(counter) {
                    prop_assert!(accepted.insert(counter));
                } else {
                    prop_assert!(accepted.contains(&counter) || age > (WORD_COUNT - 1) * 64);
                }
            }
        }
    }
}
