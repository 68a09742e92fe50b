use super::*;
use crate::format::message_checksum::compute_message_checksum;

const CHANGE_POSITION: u64 = 5;

fn build_body(id: u64) -> Vec<u8> {
    let message = id.to_le_bytes();
    [&message[..], &compute_message_checksum(&[&message])].concat()
}

fn build_offer(previous_id: u64, ids: &[u64]) -> SafeOffer {
    let payloads = ids.iter().map(|&id| (id, build_body(id).into())).collect();
    let (change_position, confirmed_position) = (CHANGE_POSITION, 0);
    SafeOffer {
        incarnation: 1,
        timestamp: 0,
        change_position,
        confirmed_position,
        consumed_position: 0,
        previous_id,
        payloads,
    }
}

/// Returns a daemon's state with payload 10.
fn build_payloads(is_suspended: bool) -> SafePayloads {
    let (mut payloads, released) = (SafePayloads::default(), SafePrefix::default());
    let change =
        MembershipChange { change_position: CHANGE_POSITION, active_hosts: None, released, discarded_ids: Vec::new() };
    payloads.apply_change(change, is_suspended);
    payloads.store_payload(10, 10, &build_body(10));
    payloads
}

fn list_ids(payloads: &SafePayloads) -> Vec<u64> {
    payloads.iterate_bodies().inspect(|&(id, body)| assert_eq!(body, build_body(id))).map(|(id, _)| id).collect()
}

#[test]
fn offer_frees_nothing_and_the_stream_adds_no_second_copy() {
    let mut payloads = build_payloads(false);
    assert_eq!(payloads.store_offer(&build_offer(0, &[10, 20, 30])), Some(30));
    assert_eq!(payloads.store_offer(&build_offer(30, &[40])), Some(40));
    payloads.store_payload(20, 10, &build_body(20));
    assert_eq!(list_ids(&payloads), [10, 20, 30, 40]);
    assert_eq!(payloads.release_payload(10), Ok(&build_body(10)[..]));
    payloads.store_payload(30, 30, &build_body(30));
    assert_eq!((list_ids(&payloads), payloads.get_held_id()), (vec![30, 40], 40));
}

#[test]
fn held_payloads_stay_a_prefix() {
    let mut payloads = build_payloads(false);
    assert_eq!(payloads.store_offer(&build_offer(20, &[30])), Some(10));
    let mut offer = build_offer(10, &[20, 30, 40]);
    offer.payloads[1].1 = vec![0; 12].into();
    assert_eq!(payloads.store_offer(&offer), Some(20));
    assert_eq!(list_ids(&payloads), [10, 20]);
}

#[test]
fn no_payload_overtakes_the_confirmation_of_a_change() {
    let mut payloads = build_payloads(false);
    let offer = SafeOffer { confirmed_position: CHANGE_POSITION, ..build_offer(10, &[20]) };
    assert_eq!(payloads.store_offer(&offer), Some(10));
    payloads.record_release(10);
    assert_eq!(payloads.store_offer(&offer), Some(20));
}

#[test]
fn only_an_active_daemon_with_the_same_change_answers() {
    for change_position in [CHANGE_POSITION - 1, 15] {
        assert_eq!(build_payloads(false).store_offer(&SafeOffer { change_position, ..build_offer(10, &[20]) }), None);
    }
    assert_eq!(build_payloads(true).store_offer(&build_offer(10, &[20])), None);
}
