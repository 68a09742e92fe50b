use std::ops::RangeInclusive;

use super::*;
use crate::Host;
use crate::format::datagram::Identity;
use crate::format::host_list::HostList;
use crate::format::record::ControlRecord;

const SECOND_US: u64 = 1_000_000;
const HOUR_US: u64 = 3600 * SECOND_US;
const START_US: u64 = 1000 * HOUR_US;

fn build_hosts(numbers: RangeInclusive<usize>) -> Vec<Host> {
    numbers.map(|number| Host { name: format!("daemon{number}"), address: None }).collect()
}

fn admit_voter(sequencer: &mut Sequencer, number: usize, max_lease: Duration) {
    let identity = Identity::build_for_test(number as u64);
    sequencer.admit_daemon(Identity {
        hosts_digest: sequencer.hosts.digest,
        max_lease,
        presence_position: 0,
        ..identity
    });
    let acks = sequencer.all_daemons.iterate_slots().map(|slot| (slot, sequencer.position, sequencer.position));
    sequencer.apply_control(ControlRecord::Acknowledge(acks.collect()));
}

fn build_sequencer(host_count: usize, voter_count: usize) -> Sequencer {
    let mut sequencer = Sequencer::new(1, 0, HostList::new(&build_hosts(1..=host_count)));
    (1..=voter_count).for_each(|number| admit_voter(&mut sequencer, number, MIN_LEASE));
    sequencer
}

/// Answers the query of one claim with `clocks_us`, by slot. Returns the generation's token if a term may then start.
fn run_clock_round(sequencer: &mut Sequencer, clocks_us: &[u64]) -> Option<u64> {
    sequencer.find_token_delay(0);
    (0..).zip(clocks_us).for_each(|(slot, &clock_us)| sequencer.record_clock_reading(slot, clock_us));
    let token = sequencer.safe.elections.tokens.get_highest();
    (token > 0 && sequencer.find_token_delay(token + 1).is_none()).then_some(token)
}

#[test]
fn minority_of_wrong_clocks_changes_no_token_with_any_quorum() {
    for host_count in 1..=7 {
        let max_wrong_count = (host_count - 1) / 2;
        for voter_count in host_count / 2 + 1..=host_count {
            for behind_count in 0..=max_wrong_count {
                for ahead_count in 0..=max_wrong_count - behind_count {
                    let mut clocks_us = vec![START_US; voter_count];
                    clocks_us[..behind_count].fill(START_US - HOUR_US);
                    clocks_us[behind_count..][..ahead_count].fill(START_US + HOUR_US);
                    let token = run_clock_round(&mut build_sequencer(host_count, voter_count), &clocks_us);
                    let may_wait = voter_count < host_count && behind_count + ahead_count > 0;
                    let is_expected = token.map_or(may_wait, |token| token == START_US);
                    assert!(is_expected, "token = {token:?}, host_count = {host_count}, clocks_us = {clocks_us:?}");
                }
            }
        }
    }
}

#[test]
fn all_hosts_need_one_round_whatever_their_clocks() {
    for host_count in 1..=7 {
        let clocks_us = Vec::from_iter((0..host_count as u64).map(|index| START_US + index * HOUR_US));
        let token = run_clock_round(&mut build_sequencer(host_count, host_count), &clocks_us);
        assert_eq!(token, Some(clocks_us[(host_count - 1) / 2]));
    }
}

#[test]
fn bare_majority_waits_for_the_difference_of_its_clocks() {
    let mut sequencer = build_sequencer(3, 2);
    let clocks_us = [START_US, START_US + 3 * SECOND_US];
    let tokens = [0, 3 * SECOND_US - 1, 3 * SECOND_US]
        .map(|elapsed_us| run_clock_round(&mut sequencer, &clocks_us.map(|clock_us| clock_us + elapsed_us)));
    assert_eq!(tokens, [None, None, Some(clocks_us[1])]);
}

#[test]
fn corrected_clock_or_another_host_ends_the_wait() {
    for wrong_clock_us in [START_US - HOUR_US, START_US + HOUR_US] {
        for later_clocks_us in [&[START_US, START_US][..], &[START_US, wrong_clock_us, START_US]] {
            let mut sequencer = build_sequencer(3, 2);
            assert_eq!(run_clock_round(&mut sequencer, &[START_US, wrong_clock_us]), None);
            (3..=later_clocks_us.len()).for_each(|number| admit_voter(&mut sequencer, number, MIN_LEASE));
            assert_eq!(run_clock_round(&mut sequencer, later_clocks_us), Some(START_US));
        }
    }
}

/// Hosts 1 and 2 can have allowed the longer lease under the previous list. Only host 1 takes part in the founding.
#[test]
fn founding_waits_for_the_max_lease_of_a_host_that_only_the_previous_list_has() {
    let mut sequencer = Sequencer::new(1, 0, HostList::new(&build_hosts(2..=4)));
    sequencer.set_previous_hosts(&build_hosts(1..=3));
    for (number, max_lease) in [(1, 100 * MIN_LEASE), (3, MIN_LEASE), (4, MIN_LEASE)] {
        admit_voter(&mut sequencer, number, max_lease);
    }
    assert_eq!(sequencer.safe.elections.leases.find_absent_lease("a#election"), Some(100 * MIN_LEASE));
}
