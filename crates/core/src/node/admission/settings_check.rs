//! Compares the settings of a joining daemon with those of the daemon that it asks, and reports a difference on both sides.

use std::net::SocketAddr;

use crate::format::messages::admission::JoinRequest;
use crate::format::status::{Event, RefusalReason};
use crate::node::lifecycle::NodeState;
use crate::transport::context::Context;
use crate::{Settings, VersionRange};

/// Returns why the joining daemon at `peer` is refused, and reports the field with both values.
///
/// A generation is founded only by daemons with equal settings, except for a `protocol_version` that both support.
/// Afterwards it admits those with other dynamic settings
/// too, as far as that is safe, so that a daemon can restart during a change.
pub(super) fn check_settings(
    context: &mut Context,
    phase: &NodeState,
    peer: SocketAddr,
    join_request: &JoinRequest,
    peer_settings: &Settings,
) -> Option<RefusalReason> {
    let local_settings = context.config.settings.get_dynamic_settings();
    let (conflict, must_be_equal) = match phase {
        // It has yet to learn the generation's settings.
        NodeState::Participating(participant) if participant.delivery.quorum.is_none() => (None, false),
        _ => (join_request.proposal.find_conflict(local_settings), matches!(phase, NodeState::Searching(_))),
    };
    if conflict == Some(RefusalReason::UnsupportedVersion) {
        let peer_value = describe_versions(join_request.proposal.supported_versions);
        report_field(context, peer, "protocol_version", local_settings.protocol_version.to_string(), peer_value);
        return conflict;
    }
    let mut peer_settings = peer_settings.clone();
    if conflict.is_none() && !must_be_equal {
        peer_settings.set_dynamic_settings(local_settings);
    }
    // Each supports the other's version, so either can found. Their files differ during a raise.
    if context.config.tuning.supported_versions.contains(peer_settings.protocol_version) {
        peer_settings.protocol_version = local_settings.protocol_version;
    }
    report_mismatch(context, peer, &peer_settings).then_some(RefusalReason::OtherSettings).or(conflict)
}

/// Reports the field for which the daemon at `peer` has refused this one, if `reason` concerns the settings.
pub(super) fn report_refusal(context: &mut Context, peer: SocketAddr, reason: RefusalReason, peer_settings: &Settings) {
    if reason == RefusalReason::UnsupportedVersion {
        let local_value = describe_versions(context.config.tuning.supported_versions);
        report_field(context, peer, "protocol_version", local_value, peer_settings.protocol_version.to_string());
    } else if reason == RefusalReason::OtherSettings {
        report_mismatch(context, peer, peer_settings);
    }
}

/// Reports that one of the two daemons lacks the access rules that the other one's generation requires.
pub(super) fn report_access_mismatch(context: &mut Context, peer: SocketAddr, is_required_locally: bool) {
    let [local_value, peer_value] = [is_required_locally, !is_required_locally]
        .map(|is_required| if is_required { "required by a majority of the hosts" } else { "missing" });
    report_field(context, peer, "access", local_value.into(), peer_value.into());
}

fn describe_versions(versions: VersionRange) -> String {
    format!("limited to {versions} by the build")
}

/// Reports the first field in which `peer_settings` differ from the local ones, and returns whether there is one.
fn report_mismatch(context: &mut Context, peer: SocketAddr, peer_settings: &Settings) -> bool {
    let describe_fields = |settings: &Settings| {
        let ring_size =
            if settings.ring_size == Settings::FLAT_RING { "all".into() } else { settings.ring_size.to_string() };
        [
            ("ring_size", ring_size),
            ("commit_copies", settings.commit_copies.to_string()),
            ("mtu", format!("{} usable bytes", settings.max_datagram_bytes)),
            ("suspicion_timeout_ms", settings.suspicion_timeout.as_millis().to_string()),
            ("removal_timeout_ms", settings.removal_timeout.as_millis().to_string()),
            ("protocol_version", settings.protocol_version.to_string()),
        ]
    };
    let mut fields = describe_fields(&context.config.settings).into_iter().zip(describe_fields(peer_settings));
    let Some(((field, local_value), (_, peer_value))) = fields.find(|(local, peer)| local != peer) else {
        return false;
    };
    report_field(context, peer, field, local_value, peer_value);
    true
}

fn report_field(context: &mut Context, peer: SocketAddr, field: &str, local_value: String, peer_value: String) {
    context.output.report_event(Event::ConfigMismatch { peer, field: field.into(), local_value, peer_value });
}
