//! How much of a connection's requests is confirmed.

use std::collections::VecDeque;
use std::ops::Range;

/// Offsets count request cost bytes from the start of the connection.
///
/// `confirmed_bytes` is always a prefix of the requests, because a client compares it with the offset of one request.
#[derive(Default)]
pub struct RequestCredit {
    pub submitted_bytes: u64,
    pub confirmed_bytes: u64,
    /// The refused requests behind an unordered one, in ascending order. The send window bounds their number.
    refused_ranges: VecDeque<Range<u64>>,
}

impl RequestCredit {
    pub fn get_unconfirmed_bytes(&self) -> u64 {
        self.submitted_bytes - self.confirmed_bytes
    }

    /// Adds a request that the node has taken.
    #[inline]
    pub fn add_request(&mut self, cost_bytes: usize) {
        self.submitted_bytes += cost_bytes as u64;
    }

    /// Adds a request that the daemon has refused. It is confirmed together with the request before it.
    pub fn add_refusal(&mut self, cost_bytes: usize) {
        let range = self.submitted_bytes..self.submitted_bytes + cost_bytes as u64;
        self.submitted_bytes = range.end;
        match self.refused_ranges.back_mut() {
            Some(last_range) if last_range.end == range.start => last_range.end = range.end,
            _ if self.confirmed_bytes == range.start => self.confirmed_bytes = range.end,
            _ => self.refused_ranges.push_back(range),
        }
    }

    /// Confirms the oldest request that the node has taken, and the refused requests that directly follow it.
    #[inline]
    pub fn confirm_request(&mut self, cost_bytes: usize) {
        self.confirmed_bytes += cost_bytes as u64;
        if let Some(range) = self.refused_ranges.front().filter(|range| range.start == self.confirmed_bytes) {
            self.confirmed_bytes = range.end;
            self.refused_ranges.pop_front();
            if self.refused_ranges.is_empty() {
                self.refused_ranges.shrink_to_fit();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusals_are_confirmed_with_the_preceding_request() {
        let mut credit = RequestCredit::default();
        credit.add_refusal(1);
        assert_eq!(credit.confirmed_bytes, 1);
        credit.add_request(10);
        credit.add_refusal(100);
        credit.add_refusal(100);
        credit.add_request(1000);
        credit.add_request(1000);
        credit.add_refusal(10_000);
        assert_eq!(credit.confirmed_bytes, 1);
        let prefixes = [10, 1000, 1000].map(|cost_bytes| {
            credit.confirm_request(cost_bytes);
            credit.confirmed_bytes
        });
        assert_eq!(prefixes, [211, 1211, 12_211]);
        assert_eq!(credit.get_unconfirmed_bytes(), 0);
    }
}
