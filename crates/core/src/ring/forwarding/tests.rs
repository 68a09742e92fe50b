use super::*;
use crate::format::record::{RecordType, write_origin_record};

const SENDER_INDEX: usize = 5;

/// Each record's body is one of `values`.
fn encode_records(values: &[u8]) -> Vec<u8> {
    let mut records = Vec::new();
    values.iter().for_each(|&value| _ = write_origin_record(&mut records, RecordType::Message, 0, 0, &[&[value]]));
    records
}

fn create_sender(values: &[u8]) -> Forwarding {
    let mut sender = Forwarding::default();
    sender.records.get_tail().extend(encode_records(values));
    sender
}

/// Returns the values of the records that the visit orders.
fn visit_token(member: &mut Forwarding, token: &mut Token, index: usize, budget_bytes: usize) -> Vec<u8> {
    let mut values = Vec::new();
    member.visit_token(token, index, budget_bytes, |record| values.extend(record.last()));
    values
}

fn visit_recipient(token: &mut Token, preceding_count: u64, values: &[u8], budget_bytes: usize) -> Vec<u8> {
    let mut recipient = Forwarding::default();
    recipient.handle_records(
        SENDER_INDEX,
        ForwardedRecords { preceding_count, records: encode_records(values), ack_floor: None },
    );
    visit_token(&mut recipient, token, 0, budget_bytes)
}

#[test]
fn each_record_is_ordered_once_and_without_a_gap() {
    let (token, sender) = (&mut Token::default(), &mut create_sender(&[1, 2, 3, 4, 5]));
    assert_eq!(visit_recipient(token, 1, &[2], 100), []);
    assert_eq!(visit_recipient(token, 0, &[1, 2], 100), [1, 2]);
    assert_eq!(visit_recipient(token, 0, &[1, 2, 3, 4], 1), [3]);
    assert_eq!(visit_token(sender, token, SENDER_INDEX, 100), [4, 5]);
    assert_eq!(visit_recipient(token, 0, &[1, 2, 3, 4, 5], 100), []);
    assert_eq!(visit_recipient(token, 5, &[6], 100), [6]);
    assert_eq!(sender.get_record_bytes(), 0);
}

/// A holder without a lease has a `budget_bytes` of zero.
#[test]
fn visit_without_a_budget_orders_nothing_and_keeps_the_own_records() {
    let (token, sender) = (&mut Token::default(), &mut create_sender(&[1, 2]));
    assert_eq!(visit_recipient(token, 0, &[1], 0), []);
    assert_eq!(visit_token(sender, token, SENDER_INDEX, 0), []);
    assert_eq!(visit_token(sender, token, SENDER_INDEX, 100), [1, 2]);
}

#[test]
fn restored_sender_orders_the_records_whose_numbers_its_lost_past_has_used() {
    let token = &mut Token::default();
    assert_eq!(visit_recipient(token, 0, &[1, 2], 100), [1, 2]);
    assert_eq!(visit_token(&mut create_sender(&[1, 3, 4]), token, SENDER_INDEX, 100), [1, 3, 4]);
}

#[test]
fn corrupt_received_record_is_left_to_its_sender() {
    let (token, mut recipient, mut records) =
        (&mut Token::default(), Forwarding::default(), encode_records(&[1, 2, 3]));
    records[encode_records(&[1, 2]).len() - 1] ^= 4;
    recipient.handle_records(SENDER_INDEX, ForwardedRecords { preceding_count: 0, records, ack_floor: None });
    assert_eq!(visit_token(&mut recipient, token, 0, 100), [1]);
    assert!(!recipient.has_corrupt_record);
    assert_eq!(visit_token(&mut create_sender(&[1, 2, 3]), token, SENDER_INDEX, 100), [2, 3]);
}

#[test]
fn corrupt_own_record_is_reported_and_not_ordered() {
    let sender = &mut create_sender(&[1, 2]);
    *sender.records.get_tail().last_mut().unwrap() ^= 4;
    assert_eq!(visit_token(sender, &mut Token::default(), SENDER_INDEX, 100), [1]);
    assert!(sender.has_corrupt_record);
}
