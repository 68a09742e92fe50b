use proptest::prelude::*;

use super::opener::{MAX_PEER_COUNT, MAX_SESSIONS_PER_PEER};
use super::*;

const OLD_KEY: ClusterKey = ClusterKey([1; 32]);
const NEW_KEY: ClusterKey = ClusterKey([2; 32]);
const SENDER: SocketAddr = make_address(1);
const RECEIVER: SocketAddr = make_address(2);

const fn make_address(port: u16) -> SocketAddr {
    SocketAddr::new(IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), port)
}

fn seal_text(sealer: &mut Sealer, recipient: Option<SocketAddr>) -> Vec<u8> {
    let mut datagram = Vec::new();
    sealer.seal_datagram(recipient, [b"plain", b"text"], &mut datagram);
    datagram
}

fn open_text(opener: &mut Opener, source: SocketAddr, datagram: &[u8]) -> Result<(), OpenError> {
    opener.open_datagram(source, &mut datagram.to_vec()).map(|plaintext| assert_eq!(plaintext, b"plaintext"))
}

proptest! {
    #[test]
    fn only_the_unmodified_datagram_opens_and_only_once(
        header: Vec<u8>, body: Vec<u8>, has_recipient: bool, is_session_cached: bool,
        byte_index: prop::sample::Index, bit_index in 0..8,
    ) {
        let (mut sealer, mut opener) = (Sealer::new(OLD_KEY, SENDER), Opener::new(vec![OLD_KEY], RECEIVER));
        if is_session_cached {
            open_text(&mut opener, SENDER, &seal_text(&mut sealer, None)).unwrap();
        }
        let mut datagram = Vec::new();
        sealer.seal_datagram(has_recipient.then_some(RECEIVER), [&header, &body], &mut datagram);
        prop_assert_eq!(datagram.len(), header.len() + body.len() + size_of::<Header>() + TAG_BYTES);
        let mut modified = datagram.clone();
        modified[byte_index.index(datagram.len())] ^= 1u8 << bit_index;
        prop_assert!(opener.open_datagram(SENDER, &mut modified).is_err());
        let mut truncated = datagram[..byte_index.index(datagram.len())].to_vec();
        prop_assert_eq!(opener.open_datagram(SENDER, &mut truncated), Err(OpenError::Unauthentic));
        let mut duplicate = datagram.clone();
        prop_assert_eq!(opener.open_datagram(SENDER, &mut datagram).unwrap(), [header, body].concat());
        prop_assert_eq!(opener.open_datagram(SENDER, &mut duplicate), Err(OpenError::Replay));
    }

    #[test]
    fn random_bytes_are_rejected_and_not_cached(mut datagram: Vec<u8>) {
        let mut opener = Opener::new(vec![OLD_KEY, NEW_KEY], RECEIVER);
        datagram.insert(0, VERSION);
        prop_assert_eq!(opener.open_datagram(SENDER, &mut datagram), Err(OpenError::Unauthentic));
        prop_assert_eq!(opener.get_session_count(), 0);
    }
}

#[test]
fn datagram_is_bound_to_its_source_and_recipient() {
    let mut sealer = Sealer::new(OLD_KEY, SENDER);
    let (for_receiver, for_all) = (seal_text(&mut sealer, Some(RECEIVER)), seal_text(&mut sealer, None));
    assert!(!for_all.windows(5).any(|bytes| bytes == b"plain"));
    let mut opener = Opener::new(vec![OLD_KEY], make_address(3));
    assert_eq!(open_text(&mut opener, SENDER, &for_receiver), Err(OpenError::Unauthentic));
    assert_eq!(open_text(&mut opener, make_address(4), &for_all), Err(OpenError::Unauthentic));
    assert_eq!(open_text(&mut opener, SENDER, &for_all), Ok(()));
}

#[test]
fn other_version_is_reported() {
    let mut datagram = seal_text(&mut Sealer::new(OLD_KEY, SENDER), None);
    datagram[0] = 77;
    assert_eq!(open_text(&mut Opener::new(vec![OLD_KEY], RECEIVER), SENDER, &datagram), Err(OpenError::Version(77)));
}

#[test]
fn key_rotation_accepts_both_keys_and_then_revokes_the_old_one() {
    let (mut old_sealer, mut new_sealer) = (Sealer::new(OLD_KEY, SENDER), Sealer::new(OLD_KEY, SENDER));
    new_sealer.set_cluster_key(NEW_KEY);
    let mut opener = Opener::new(Vec::new(), RECEIVER);
    for keys in [vec![OLD_KEY], vec![OLD_KEY, NEW_KEY], vec![NEW_KEY, OLD_KEY], vec![NEW_KEY]] {
        opener.set_cluster_keys(keys.clone());
        for (key, sealer) in [(OLD_KEY, &mut old_sealer), (NEW_KEY, &mut new_sealer)] {
            assert_eq!(open_text(&mut opener, SENDER, &seal_text(sealer, None)).is_ok(), keys.contains(&key));
        }
    }
}

#[test]
fn sender_starts_a_new_session_at_each_usage_limit() {
    for (next_counter, sealed_bytes) in [(RECIPIENT_FLAG - 1, 0), (0, sealer::MAX_SESSION_BYTES - 1)] {
        let mut sealer = Sealer::new(OLD_KEY, SENDER);
        (sealer.next_counter, sealer.sealed_bytes) = (next_counter, sealed_bytes);
        let (last, first) = (seal_text(&mut sealer, None), seal_text(&mut sealer, None));
        let mut opener = Opener::new(vec![OLD_KEY], RECEIVER);
        assert_eq!(open_text(&mut opener, SENDER, &first), Ok(()));
        assert_eq!(open_text(&mut opener, SENDER, &last), Ok(()));
        assert_eq!(open_text(&mut opener, SENDER, &first), Err(OpenError::Replay));
        assert_eq!(opener.get_session_count(), 2);
    }
}

#[test]
fn cache_is_bounded_and_keeps_the_sessions_in_use() {
    let mut opener = Opener::new(vec![OLD_KEY], RECEIVER);
    let mut sealer = Sealer::new(OLD_KEY, SENDER);
    for port in 10..20 + MAX_PEER_COUNT as u16 {
        let datagram = seal_text(&mut sealer, None);
        open_text(&mut opener, SENDER, &datagram).unwrap();
        for source in [SENDER, make_address(port)] {
            open_text(&mut opener, source, &seal_text(&mut Sealer::new(OLD_KEY, source), None)).unwrap();
        }
        assert_eq!(open_text(&mut opener, SENDER, &datagram), Err(OpenError::Replay));
    }
    assert_eq!(opener.get_session_count(), MAX_PEER_COUNT - 1 + MAX_SESSIONS_PER_PEER);
}
