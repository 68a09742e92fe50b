//! The layout of [`Control::Probe`] up to protocol version 7, which lacks `ended_process_id`.
//!
//! A daemon refuses, and thereby vetoes, only a probe that it can decode. So this build decodes both layouts, and also
//! sends this one to the hosts that do not answer. Neither decodes as the other: after `process_id`, version 8 has the
//! tag of an `Option`, where this has the first byte of a digest's varint.

use serde::{Deserialize, Serialize};

use super::{Control, Malformed, ProbeOptions, Suffix, append_encoded};
use crate::Settings;
use crate::format::dynamic_settings::SettingsProposal;
use crate::format::messages::admission::JoinRequest;
use crate::format::messages::host_sample::HostSample;
use crate::format::version::{VersionRange, decode_versioned};

const LAST_VERSION: u8 = 7;

/// Its variant has the index of [`Control::Probe`].
#[derive(Serialize, Deserialize)]
enum Version7Control {
    Probe(Version7Probe),
}

#[derive(Serialize, Deserialize)]
struct Version7Probe {
    name: String,
    process_id: u64,
    hosts_digest: u64,
    hosts: HostSample,
    last_generation: Option<u64>,
    is_duplicate: bool,
    is_list_confirmed: bool,
    proposal: SettingsProposal,
    settings: Settings,
    is_founding_vote: bool,
    options: Suffix<ProbeOptions>,
}

/// The result is never a founding vote.
pub(crate) fn encode_version_7_probe(join_request: &JoinRequest, settings: &Settings) -> Vec<u8> {
    let probe = Version7Probe {
        name: join_request.name.clone(),
        process_id: join_request.process_id,
        hosts_digest: join_request.hosts_digest,
        hosts: join_request.hosts.clone(),
        last_generation: join_request.last_generation,
        is_duplicate: join_request.is_duplicate,
        is_list_confirmed: join_request.is_list_confirmed,
        proposal: join_request.proposal,
        settings: settings.clone(),
        is_founding_vote: false,
        options: Suffix::default(),
    };
    let mut encoded = Vec::new();
    append_encoded(&mut encoded, &Version7Control::Probe(probe));
    encoded
}

/// Decodes a control message of any of `versions`, or a probe of an earlier version. Returns `None` for a result of
/// [`encode_version_7_probe`], whose sender has also sent the probe in the present layout.
#[inline]
pub(crate) fn decode_control(body: &[u8], versions: VersionRange) -> Result<Option<Control>, Malformed> {
    decode_versioned(body, versions).map(Some).or_else(|Malformed| decode_version_7_probe(body))
}

#[cold]
fn decode_version_7_probe(body: &[u8]) -> Result<Option<Control>, Malformed> {
    let Version7Control::Probe(probe) = postcard::from_bytes(body)?;
    let is_earlier_build = probe.proposal.supported_versions.max <= LAST_VERSION;
    Ok(is_earlier_build.then(|| Control::Probe {
        join_request: JoinRequest {
            name: probe.name,
            process_id: probe.process_id,
            hosts_digest: probe.hosts_digest,
            hosts: probe.hosts,
            last_generation: probe.last_generation,
            is_duplicate: probe.is_duplicate,
            is_list_confirmed: probe.is_list_confirmed,
            proposal: probe.proposal,
            ..JoinRequest::default()
        },
        settings: probe.settings,
        is_founding_vote: probe.is_founding_vote,
        options: probe.options,
        max_founding_version: Suffix::default(),
        voter_state: Suffix::default(),
    }))
}
