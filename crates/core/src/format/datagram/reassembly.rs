//! Splits control messages that exceed one datagram, such as the member list of a large ring, and joins them again.

use std::collections::VecDeque;

use zerocopy::IntoBytes;

use super::{Control, FragmentHeader, Kind, Malformed, append_encoded, compute_digest};
use crate::format::version::append_versioned;
use crate::{Output, Settings};

const MAX_FRAGMENT_COUNT: usize = 512;
/// Beyond this many incomplete messages the oldest is dropped, and its sender repeats it.
const MAX_MESSAGE_COUNT: usize = 16;

/// Pushes `message` to the current destinations of `output`.
pub(crate) fn write_control(
    message: &Control,
    settings: &Settings,
    max_datagram_bytes: usize,
    output: &mut dyn Output,
) {
    let mut encoded = Vec::with_capacity(256);
    match message {
        Control::Ring { .. } => append_versioned(&mut encoded, settings.protocol_version, message),
        // The other messages can reach a daemon outside the generation, which may not support its version.
        _ => append_encoded(&mut encoded, message),
    }
    write_encoded_control(&encoded, max_datagram_bytes, output);
}

pub(crate) fn write_encoded_control(encoded: &[u8], max_datagram_bytes: usize, output: &mut dyn Output) {
    if encoded.len() < max_datagram_bytes {
        return output.push_datagram(Kind::Control.as_bytes(), encoded);
    }
    // Fragments of different sizes must not combine.
    let digest = (compute_digest(encoded.iter().copied()) ^ max_datagram_bytes as u64).into();
    let fragments = encoded.chunks(max_datagram_bytes - size_of::<FragmentHeader>());
    let count = (fragments.len() as u16).into();
    for (index, fragment) in (0..).zip(fragments) {
        let header = FragmentHeader { kind: Kind::ControlFragment, digest, index: index.into(), count };
        output.push_datagram(header.as_bytes(), fragment);
    }
}

struct PartialMessage {
    digest: u64,
    fragments: Vec<Vec<u8>>,
}

#[derive(Default)]
pub(crate) struct Reassembly {
    messages: VecDeque<PartialMessage>,
}

impl Reassembly {
    /// Returns the encoded message once `fragment` completes it.
    pub fn add_fragment(&mut self, header: &FragmentHeader, fragment: &[u8]) -> Result<Option<Vec<u8>>, Malformed> {
        let (digest, count) = (header.digest.get(), usize::from(header.count.get()));
        if count > MAX_FRAGMENT_COUNT {
            return Err(Malformed);
        }
        let mut message = match self.messages.iter().position(|message| message.digest == digest) {
            Some(index) => self.messages.remove(index).expect("position returns a valid index"),
            None => PartialMessage { digest, fragments: vec![Vec::new(); count] },
        };
        *message.fragments.get_mut(usize::from(header.index.get())).ok_or(Malformed)? = fragment.to_vec();
        if message.fragments.iter().all(|fragment| !fragment.is_empty()) {
            return Ok(Some(message.fragments.concat()));
        }
        self.messages.truncate(MAX_MESSAGE_COUNT - 1);
        self.messages.push_front(message);
        Ok(None)
    }
}
