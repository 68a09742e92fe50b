//! Orders daemons so that the loss of one failure domain spares most of any run of consecutive ones.

use std::hash::Hash;

use hashbrown::HashMap;

pub(crate) fn count_by_domain<'a, D: Copy>(
    daemons: &[D],
    get_domain: impl Fn(D) -> &'a str,
) -> HashMap<&'a str, usize> {
    let mut counts = HashMap::new();
    daemons.iter().for_each(|&daemon| *counts.entry(get_domain(daemon)).or_default() += 1);
    counts
}

/// Spreads the daemons of each domain evenly over `daemons`.
pub(crate) fn interleave_domains<'a, D: Copy + Eq + Hash>(daemons: &mut [D], get_domain: impl Fn(D) -> &'a str) {
    let (counts, mut ranks) = (count_by_domain(daemons, &get_domain), HashMap::<&str, usize>::new());
    let compute_key = |&daemon: &D| {
        let domain = get_domain(daemon);
        let rank = *ranks.entry(domain).and_modify(|rank| *rank += 1).or_default();
        (daemon, (((2 * rank + 1) << 16) / counts[domain], domain))
    };
    let keys = HashMap::<_, _>::from_iter(daemons.iter().map(compute_key));
    daemons.sort_by_key(|daemon| keys[daemon]);
}
