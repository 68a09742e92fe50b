//! Orders daemons so that the loss of one failure domain spares most of any run of consecutive ones.

use std::cmp::Reverse;
use std::hash::Hash;

use hashbrown::HashMap;

pub(crate) fn count_by_domain<D: Copy, K: Eq + Hash>(daemons: &[D], get_domain: impl Fn(D) -> K) -> HashMap<K, usize> {
    let mut counts = HashMap::new();
    daemons.iter().for_each(|&daemon| *counts.entry(get_domain(daemon)).or_default() += 1);
    counts
}

/// Spreads the daemons of each domain over the cycle `daemons`. Two of one domain are adjacent only if it has a majority.
pub(crate) fn interleave_domains<'a, D: Copy>(daemons: &mut [D], get_domain: impl Fn(D) -> &'a str) {
    let counts = count_by_domain(daemons, &get_domain);
    let Some(&max_count) = counts.values().max() else { return };
    daemons.sort_by_key(|&daemon| (Reverse(counts[get_domain(daemon)]), get_domain(daemon)));
    // Each daemon of the largest domain begins a segment. The others go to the segments in turn, so none gets a domain twice.
    let (largest, others) = daemons.split_at(max_count);
    let mut segments = Vec::from_iter(largest.iter().map(|&daemon| vec![daemon]));
    for (index, &daemon) in others.iter().enumerate() {
        segments[index * max_count / others.len().min(max_count) % max_count].push(daemon);
    }
    daemons.copy_from_slice(&segments.concat());
}

#[cfg(test)]
mod tests {
    use super::interleave_domains;

    #[test]
    fn longest_run_is_minimal_for_all_sizes_of_five_domains() {
        for number in 1..6usize.pow(5) {
            let sizes = [0, 1, 2, 3, 4].map(|index| number / 6usize.pow(index) % 6);
            let domains = ["a", "b", "c", "d", "e"].into_iter().zip(sizes);
            let expected = Vec::from_iter(domains.flat_map(|(domain, size)| (0..size).map(move |rank| (domain, rank))));
            let mut daemons = expected.clone();
            interleave_domains(&mut daemons, |(domain, _)| domain);
            let run_length = daemons.repeat(2).chunk_by(|left, right| left.0 == right.0).map(<[_]>::len).max().unwrap();
            let max_size = sizes.into_iter().max().unwrap();
            let expected_length = max_size.div_ceil((daemons.len() - max_size).max(1));
            assert_eq!(run_length.min(daemons.len()), expected_length, "{daemons:?}");
            daemons.sort_unstable();
            assert_eq!(daemons, expected);
        }
    }
}
