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

/// Each clone of the sealer is a process that was restored from the same memory snapshot.
#[test]
fn restored_sealer_repeats_a_nonce_only_for_an_identical_datagram() {
    let snapshot = Sealer::new(OLD_KEY, SENDER);
    let seal_restored = |recipient, plaintext: &[u8]| {
        let mut datagram = Vec::new();
        snapshot.clone().seal_datagram(recipient, [plaintext, &[]], &mut datagram);
        datagram
    };
    let mut datagrams = Vec::from_iter((0..=1424).map(|length| seal_restored(None, &vec![0; length])));
    for bit_index in 0..1424 * 8 {
        let mut plaintext = [0; 1424];
        plaintext[bit_index / 8] = 1 << (bit_index % 8);
        datagrams.push(seal_restored(None, &plaintext));
    }
    datagrams.extend((1..100).map(|port| seal_restored(Some(make_address(port)), &[])));
    let read_nonce = |datagram: &Vec<u8>| *Header::ref_from_prefix(datagram).unwrap().0.get_nonce().as_ref();
    assert_eq!(std::collections::BTreeSet::from_iter(datagrams.iter().map(read_nonce)).len(), datagrams.len());
    assert_eq!(seal_restored(None, &[]), datagrams[0]);
}

/// The snapshot is taken at the end of a batch, whose random value the next one must not use.
#[test]
fn restored_sealer_repeats_no_nonce_in_a_later_batch() {
    let mut snapshot = Sealer::new(OLD_KEY, SENDER);
    snapshot.begin_batch(1424);
    let mut nonces = std::collections::BTreeSet::new();
    for (byte, length) in (0..100).flat_map(|byte| [(byte, 100), (byte, 1424)]) {
        let mut restored = snapshot.clone();
        restored.begin_batch(length);
        for _ in 0..3 {
            let mut datagram = Vec::new();
            restored.seal_datagram(None, [&vec![byte; length], &[]], &mut datagram);
            assert!(nonces.insert(*Header::ref_from_prefix(&datagram).unwrap().0.get_nonce().as_ref()));
        }
    }
}

#[test]
fn digest_does_not_reveal_equal_plaintexts() {
    let mut sealer = Sealer::new(OLD_KEY, SENDER);
    let [first, second] = [(); 2].map(|()| Header::ref_from_prefix(&seal_text(&mut sealer, None)).unwrap().0.digest);
    assert_ne!(first, second);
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

/// The first call ends the interval in which the peers were in use.
fn compact_all_sessions(opener: &mut Opener) {
    opener.compact_idle_sessions();
    opener.compact_idle_sessions();
    assert_eq!(opener.get_session_count(), 0);
}

#[test]
fn compaction_frees_idle_sessions_and_keeps_the_window_of_an_active_peer() {
    let (mut sealer, mut opener) = (Sealer::new(OLD_KEY, SENDER), Opener::new(vec![OLD_KEY], RECEIVER));
    let delayed = seal_text(&mut sealer, None);
    for restart_index in 0..400 {
        let source = make_address(10 + restart_index % 200);
        open_text(&mut opener, source, &seal_text(&mut Sealer::new(OLD_KEY, source), None)).unwrap();
        open_text(&mut opener, SENDER, &seal_text(&mut sealer, None)).unwrap();
        opener.compact_idle_sessions();
        assert_eq!((opener.get_session_count(), opener.get_idle_session_count()), (2, restart_index.into()));
    }
    assert_eq!(open_text(&mut opener, SENDER, &delayed), Ok(()));
}

#[test]
fn idle_session_resumes_only_with_an_authentic_higher_counter() {
    for highest_counter in [1, 63, 64, 16_383, 16_384, 100_000, RECIPIENT_FLAG - 3] {
        let (mut sealer, mut opener) = (Sealer::new(OLD_KEY, SENDER), Opener::new(vec![NEW_KEY, OLD_KEY], RECEIVER));
        sealer.next_counter = highest_counter - 1;
        let [delayed, accepted, next, last] = [(); 4].map(|()| seal_text(&mut sealer, Some(RECEIVER)));
        open_text(&mut opener, SENDER, &accepted).unwrap();
        compact_all_sessions(&mut opener);
        assert_eq!(open_text(&mut opener, SENDER, &accepted), Err(OpenError::Replay));
        assert_eq!(open_text(&mut opener, SENDER, &last[..last.len() - 1]), Err(OpenError::Unauthentic));
        assert_eq!((opener.get_session_count(), opener.get_idle_session_count()), (0, 1));
        assert_eq!(open_text(&mut opener, SENDER, &last), Ok(()));
        assert_eq!(open_text(&mut opener, SENDER, &next), Ok(()));
        assert_eq!((opener.get_session_count(), opener.get_idle_session_count()), (1, 0));
        for datagram in [delayed, accepted, next, last] {
            assert_eq!(open_text(&mut opener, SENDER, &datagram), Err(OpenError::Replay));
        }
    }
}

#[test]
fn key_revocation_removes_idle_sessions() {
    let (mut sealer, mut opener) = (Sealer::new(OLD_KEY, SENDER), Opener::new(vec![OLD_KEY], RECEIVER));
    open_text(&mut opener, SENDER, &seal_text(&mut sealer, None)).unwrap();
    compact_all_sessions(&mut opener);
    opener.set_cluster_keys(vec![NEW_KEY]);
    assert_eq!(opener.get_idle_session_count(), 0);
    assert_eq!(open_text(&mut opener, SENDER, &seal_text(&mut sealer, None)), Err(OpenError::Unauthentic));
}

#[test]
fn idle_session_count_is_bounded() {
    let mut opener = Opener::new(vec![OLD_KEY], RECEIVER);
    for port in 10..20 + MAX_PEER_COUNT as u16 {
        for source in [SENDER, make_address(port)] {
            open_text(&mut opener, source, &seal_text(&mut Sealer::new(OLD_KEY, source), None)).unwrap();
        }
        compact_all_sessions(&mut opener);
    }
    assert_eq!(opener.get_idle_session_count(), MAX_PEER_COUNT - 1 + MAX_SESSIONS_PER_PEER);
}

proptest! {
    /// Without reordering, compaction changes no result: not for a replay, and not for an evicted session.
    #[test]
    fn compaction_does_not_change_replay_detection_or_eviction(
        steps in prop::collection::vec(
            (0..MAX_SESSIONS_PER_PEER + 2, prop_oneof![Just(0), 1..100u32, 1..40_000u32], 0..3),
            1..200,
        ),
    ) {
        let [mut opener, mut reference] = [(); 2].map(|()| Opener::new(vec![OLD_KEY], RECEIVER));
        let mut sealers = [(); MAX_SESSIONS_PER_PEER + 2].map(|()| Sealer::new(OLD_KEY, SENDER));
        for (session_index, counter_increment, compaction_count) in steps {
            let sealer = &mut sealers[session_index];
            sealer.next_counter = sealer.next_counter.saturating_sub(1) + counter_increment;
            let datagram = seal_text(sealer, None);
            prop_assert_eq!(open_text(&mut opener, SENDER, &datagram), open_text(&mut reference, SENDER, &datagram));
            (0..compaction_count).for_each(|_| opener.compact_idle_sessions());
        }
    }
}
