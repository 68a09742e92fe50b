//! The check that the property test and the fuzzer share.

use ordercast_wire::frame::HEADER_BYTES;
use ordercast_wire::handshake::{Answer, Opening};
use ordercast_wire::leave::LeaveRequest;
use ordercast_wire::predecessor::{Outcome, Predecessor};
use ordercast_wire::session::{ClientFrame, ControlFrame, EventRef, TAIL_MARKER_FRAME, get_frame_cost_bytes};
use ordercast_wire::subscription::{SubscriptionEvent, SubscriptionRequest};

/// Runs every decoder on `frame`. None may panic, and what one accepts must survive encoding and decoding again.
pub fn check_decoders(frame: &[u8]) {
    let mut encoded = Vec::new();
    if let Ok(opening) = Opening::decode(frame) {
        opening.write(&mut encoded);
        assert_eq!(Opening::decode(&encoded), Ok(opening));
    }
    if let Ok(answer) = Answer::decode(frame) {
        assert_eq!(Answer::decode(&answer.encode()), Ok(answer));
    }
    if let Ok(client_frame) = ClientFrame::decode(frame) {
        client_frame.write(&mut encoded);
        assert_eq!(ClientFrame::decode(&encoded), Ok(client_frame));
        if let ClientFrame::Request(request) = client_frame {
            assert_eq!(request.get_cost_bytes(), get_frame_cost_bytes(frame.len()));
        }
    }
    if let Ok(Some(control_frame)) = ControlFrame::decode(frame) {
        control_frame.write(&mut encoded);
        assert_eq!(ControlFrame::decode(&encoded), Ok(Some(control_frame)));
    }
    if let Ok(request) = SubscriptionRequest::decode(frame) {
        request.write(&mut encoded);
        assert_eq!(SubscriptionRequest::decode(&encoded), Ok(request));
    }
    if let Ok(request) = LeaveRequest::decode(frame) {
        request.write(&mut encoded);
        assert_eq!(LeaveRequest::decode(&encoded), Ok(request));
    }
    if let Ok(event) = SubscriptionEvent::decode(frame) {
        event.write(&mut encoded);
        assert_eq!(SubscriptionEvent::decode(&encoded), Ok(event));
    }
    if let Ok(predecessor) = Predecessor::decode(frame) {
        predecessor.write(&mut encoded);
        assert_eq!(Predecessor::decode(&encoded), Ok(predecessor));
    }
    if let Ok(outcome) = Outcome::decode(frame) {
        outcome.write(&mut encoded);
        assert_eq!(Outcome::decode(&encoded), Ok(outcome));
    }
    match EventRef::decode(frame) {
        Ok(EventRef::View(view)) => {
            view.write(&mut encoded);
            assert_eq!(EventRef::decode(&encoded), Ok(EventRef::View(view)));
            assert!(view.changed.chain(view.snapshot).count() < frame.len());
        }
        Ok(EventRef::Message(message)) => {
            assert_eq!(message.content.groups.count(), usize::from(message.content.encoded[1]));
            assert!(frame[HEADER_BYTES..].ends_with(message.content.payload));
        }
        Ok(EventRef::JoinRefused { group, .. }) => assert!(frame.ends_with(group.as_bytes())),
        Ok(EventRef::TailMarker) => assert_eq!(frame[HEADER_BYTES - 1], TAIL_MARKER_FRAME),
        Ok(EventRef::Subscription(event)) => assert_eq!(SubscriptionEvent::decode(frame), Ok(event)),
        Ok(EventRef::Outcome(outcome)) => assert_eq!(Outcome::decode(frame), Ok(outcome)),
        Err(_) => {}
    }
}
