//! Compares the output queue with the stream of a client that has been connected all the time.

use std::collections::BTreeSet;

use fastrand::Rng;
use ordercast_wire::event::{Member, Members, View, ViewCause};
use ordercast_wire::frame::write_frame;
use ordercast_wire::lease::GROUP_SUFFIX;
use ordercast_wire::request::{Content, Service};
use ordercast_wire::subscription::REPLAYED_FRAME;

use super::*;

const CONNECTION_ID: u64 = 9;
const JOIN_POSITION: u64 = 10;
const GROUPS: [&str; 3] = ["a", "b", "c"];

fn encode_message(frame_type: u8, position: u64, group: &str) -> Vec<u8> {
    let mut frame = Vec::new();
    write_frame(&mut frame, frame_type, |body| {
        body.extend_from_slice(&position.to_le_bytes());
        Member { connection_id: 1, is_suspended: false, name: "sender@d1" }.write(body);
        Content::write(body, Service::Agreed, &[group], b"payload");
    });
    frame
}

fn encode_own_view(position: u64, cause: ViewCause, group: &str) -> Vec<u8> {
    let (mut frame, mut member) = (Vec::new(), Vec::new());
    Member { connection_id: CONNECTION_ID, is_suspended: false, name: "reader@d0" }.write(&mut member);
    View { position, generation: 1, cause, group, changed: Members(&member), snapshot: Members::default() }
        .write(&mut frame);
    frame
}

fn take_output(handover: &mut Handover, frames: &mut Vec<Vec<u8>>) {
    while let Some(entry) = handover.output.peek_entry() {
        frames.push(entry.frame.unwrap().to_vec());
        handover.output.pop_entry();
    }
}

fn merge_messages(handover: &mut Handover, span: Span, messages: &[(u64, &str)]) -> Result<(), MissingMessage> {
    let frames =
        Vec::from_iter(messages.iter().map(|&(position, group)| encode_message(REPLAYED_FRAME, position, group)));
    let frames = Vec::from_iter(frames.iter().map(Vec::as_slice));
    handover.merge_page(&ReplayPage { after: span.after, through: span.through, frames: &frames, is_last: false })
}

/// Returns one that has reached its join, and has an empty output queue.
fn create_joined_handover(has_gap: bool) -> Handover {
    let mut handover = Handover::new(&[], CONNECTION_ID, true);
    handover.join_position = Some(JOIN_POSITION);
    match has_gap {
        true => handover.report_gap(HistoryGap::Expired),
        false => merge_messages(&mut handover, Span { after: 1, through: JOIN_POSITION }, &[]).unwrap(),
    }
    take_output(&mut handover, &mut Vec::new());
    handover
}

/// The client joins and leaves at random, so a pass also finds messages that are not for it.
#[test]
fn refills_restore_exactly_the_live_stream_also_after_a_gap() {
    for seed in 0..300 {
        let mut rng = Rng::with_seed(seed);
        let mut handover = create_joined_handover(seed % 2 == 0);
        let (mut expected_frames, mut frames, mut history) = (Vec::new(), Vec::new(), Vec::new());
        let (mut memberships, mut pass) = (BTreeSet::new(), None::<(Span, Vec<&str>)>);
        for position in JOIN_POSITION + 1.. {
            let group = rng.choice(GROUPS).unwrap();
            let frame = match rng.u8(..8) {
                _ if position > 300 && handover.is_complete() => break,
                _ if position > 300 => None,
                0 if memberships.insert(group) => Some(encode_own_view(position, ViewCause::Join, group)),
                1 if memberships.remove(group) => Some(encode_own_view(position, ViewCause::Leave, group)),
                2 => Some(encode_message(MESSAGE_FRAME, position, "@9@d0")),
                _ => {
                    history.push((position, group));
                    memberships.contains(group).then(|| encode_message(MESSAGE_FRAME, position, group))
                }
            };
            if let Some(frame) = frame {
                handover.hold_event(position, &frame, rng.u8(..4) > 0);
                expected_frames.push(frame);
            }
            if rng.u8(..6) > 0 {
                continue;
            }
            handover.fill_output(rng.usize(..300));
            let is_target = |group: &&str| handover.list_targets().contains(&Target::Group(group));
            pass =
                pass.or_else(|| Some((handover.find_refill_span()?, GROUPS.into_iter().filter(is_target).collect())));
            if let Some((span, groups)) = &mut pass {
                let page_span = Span { through: span.through.min(span.after + rng.u64(1..8)), ..*span };
                let is_selected =
                    |(position, group): &(u64, &str)| page_span.contains(*position) && groups.contains(group);
                merge_messages(&mut handover, page_span, &Vec::from_iter(history.iter().copied().filter(is_selected)))
                    .unwrap();
                span.after = page_span.through;
            }
            pass.take_if(|(span, _)| span.is_empty());
            take_output(&mut handover, &mut frames);
        }
        assert!(frames == expected_frames, "seed = {seed}");
        assert_eq!(handover.list_targets(), Vec::from_iter(memberships.into_iter().map(Target::Group)));
    }
}

#[test]
fn refill_without_the_message_of_a_kept_position_fails_before_any_later_event() {
    for messages in [&[(11, "a"), (13, "a")][..], &[(11, "a")]] {
        let (mut handover, mut frames) = (create_joined_handover(false), Vec::new());
        (11..=13).for_each(|position| {
            handover.hold_event(position, &encode_message(MESSAGE_FRAME, position, "a"), position < 13)
        });
        assert_eq!(merge_messages(&mut handover, Span { after: 10, through: 13 }, messages), Err(MissingMessage));
        handover.fill_output(usize::MAX);
        take_output(&mut handover, &mut frames);
        assert_eq!(frames, [encode_message(MESSAGE_FRAME, 11, "a")]);
        assert!(!handover.is_complete());
    }
}

#[test]
fn messages_before_the_join_and_those_that_no_filter_finds_stay_frames() {
    let mut handover = Handover::new(&[], CONNECTION_ID, true);
    for (position, group) in [(5, "a"), (11, "@9@d0"), (12, &format!("a{GROUP_SUFFIX}"))] {
        handover.join_position = Some(JOIN_POSITION).filter(|&join_position| join_position < position);
        handover.hold_event(position, &encode_message(MESSAGE_FRAME, position, group), true);
    }
    handover.report_gap(HistoryGap::Lost);
    handover.fill_output(usize::MAX);
    assert!(handover.held.is_empty());
}
