use super::*;
use crate::format::datagram::Identity;
use crate::format::dynamic_settings::{DynamicSettings, SettingsProposal};
use crate::format::host_list::HostList;
use crate::format::messages::safe_offer::SAFE_OFFER_VERSION;
use crate::sequencer::GenerationSettings;
use crate::{Host, SUPPORTED_VERSIONS};

fn acknowledge_items(sequencer: &mut Sequencer, slots: RangeInclusive<Slot>) {
    let acks = slots.map(|slot| (slot, sequencer.position, sequencer.position));
    sequencer.apply_control(ControlRecord::Acknowledge(acks.collect()));
}

/// Returns three active daemons with one unreleased message, and its id.
fn build_sequencer() -> (Sequencer, u64) {
    let hosts = Vec::from_iter((0..3).map(|index| Host { name: format!("daemon{index}"), address: None }));
    let mut sequencer = Sequencer::new(1, 0, HostList::new(&hosts));
    let target = DynamicSettings { protocol_version: SAFE_OFFER_VERSION, ..SettingsProposal::default().target };
    sequencer.settings = GenerationSettings::new(target);
    for slot in 0..3 {
        let (hosts_digest, identity) = (sequencer.hosts.digest, Identity::build_for_test(slot.into()));
        let proposal = SettingsProposal { target, supported_versions: SUPPORTED_VERSIONS, ..identity.proposal };
        sequencer.admit_daemon(Identity { hosts_digest, presence_position: 0, proposal, ..identity });
        acknowledge_items(&mut sequencer, 0..=slot);
    }
    acknowledge_items(&mut sequencer, 0..=2);
    sequencer.defer_record(0, 1, RecordType::Message, Bytes::new(), true);
    let id = sequencer.position;
    (sequencer, id)
}

#[test]
fn learner_releases_at_the_same_record_as_its_source() {
    let (mut source, id) = build_sequencer();
    source.apply_control(ControlRecord::AcknowledgePayloads(2, id));
    let learner = Sequencer::decode_snapshot(&source.encode_snapshot(), SUPPORTED_VERSIONS).unwrap();
    for mut sequencer in [source, learner] {
        acknowledge_items(&mut sequencer, 0..=0);
        assert_eq!(sequencer.safe.get_last_id(), Some(id));
        acknowledge_items(&mut sequencer, 1..=1);
        assert_eq!(sequencer.safe.get_released_id(), id);
    }
}

#[test]
fn held_payloads_do_not_acknowledge_a_change() {
    let (mut sequencer, _) = build_sequencer();
    sequencer.emit_membership_change();
    sequencer.defer_record(0, 1, RecordType::Message, Bytes::new(), true);
    let id = sequencer.position;
    acknowledge_items(&mut sequencer, 0..=1);
    sequencer.apply_control(ControlRecord::AcknowledgePayloads(2, id));
    assert_eq!(sequencer.safe.get_released_id(), 0);
    let change_position = sequencer.safe.change_position;
    sequencer.apply_control(ControlRecord::Acknowledge(vec![(2, change_position, change_position)]));
    assert_eq!(sequencer.safe.get_released_id(), id);
}
