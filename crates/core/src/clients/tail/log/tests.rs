use super::*;

fn build_prefix((id, change_position): (u64, u64)) -> SafePrefix {
    SafePrefix { id, change_position }
}

fn build_body(id: u64) -> Vec<u8> {
    let message = vec![id as u8; 100];
    [&message[..], &compute_message_checksum(&[&message])].concat()
}

/// `released` and `held` are an id and a change position. The log has a payload for each multiple of 10 between them.
fn build_log(released: (u64, u64), held: (u64, u64), discards: &[(u64, u64)]) -> TailLog {
    let [released, held] = [released, held].map(build_prefix);
    let summary = LogSummary { floor: released, held, released, has_quorum: true, ..LogSummary::default() };
    let payloads = (released.id + 10..=held.id).step_by(10).map(|id| (id, build_body(id))).collect();
    TailLog::new(summary, payloads, discards.iter().copied().collect())
}

fn list_tail_ids(log: &TailLog) -> Vec<u64> {
    log.select_tail_end().into_iter().flat_map(|end| log.iterate_messages(end)).map(|(id, _)| id).collect()
}

#[test]
fn pages_of_any_size_transfer_every_payload_once() {
    let supplier = build_log((10, 5), (40, 5), &[]);
    for page_bytes in [1, 33, 104, 105, 120, 500] {
        let mut log = build_log((10, 5), (20, 5), &[]);
        let read_page = |log: &TailLog| supplier.read_page(&log.summary, log.get_partial_payload(), page_bytes);
        while let Some((page, copy)) = read_page(&log).zip(read_page(&log)) {
            assert!(log.apply_page(&supplier.summary, page) && !log.apply_page(&supplier.summary, copy));
        }
        assert_eq!((log.summary, &log.payloads), (supplier.summary, &supplier.payloads), "{page_bytes} bytes");
    }
}

#[test]
fn transfer_ends_before_a_corrupt_payload() {
    let (mut log, mut supplier) = (build_log((10, 5), (10, 5), &[]), build_log((10, 5), (40, 5), &[]));
    supplier.payloads.get_mut(&30).unwrap()[0] ^= 1;
    log.merge_log(&supplier);
    assert_eq!((log.summary.held.id, log.payloads.len()), (20, 1));
}

#[test]
fn daemon_that_was_skipped_supplies_nothing() {
    let (mut log, mut supplier) = (build_log((10, 5), (10, 5), &[]), build_log((10, 5), (30, 15), &[]));
    supplier.summary.is_suspended = true;
    supplier.payloads.remove(&20);
    log.merge_log(&supplier);
    assert_eq!(log.summary.held, build_prefix((10, 5)));
}

#[test]
fn log_that_lacks_a_freed_payload_has_no_tail() {
    let mut log = build_log((10, 5), (20, 5), &[]);
    log.merge_log(&build_log((30, 5), (50, 5), &[]));
    log.record_cut(build_prefix((50, 5)));
    assert_eq!((log.summary.held.id, log.select_tail_end()), (20, None));
}

#[test]
fn cut_omits_only_the_discards_of_its_own_changes() {
    for (cut, expected_ids) in [((30, 5), vec![20, 30]), ((40, 35), vec![30, 40])] {
        let mut log = build_log((10, 5), (20, 5), &[]);
        log.merge_log(&build_log((10, 5), (40, 35), &[(20, 35)]));
        log.record_cut(build_prefix(cut));
        assert_eq!(list_tail_ids(&log), expected_ids);
    }
}

#[test]
fn tail_ends_before_a_message_that_the_own_stream_has_discarded() {
    let mut log = build_log((10, 5), (40, 45), &[(30, 45)]);
    log.record_cut(build_prefix((40, 5)));
    assert_eq!(list_tail_ids(&log), [20]);
}

#[test]
fn only_the_timeout_of_an_active_daemon_counts() {
    for (change_position, expected) in [(5, false), (25, true)] {
        let (mut log, mut other) = (build_log((10, 25), (30, 25), &[]), build_log((10, 5), (20, change_position), &[]));
        other.record_timeout();
        log.merge_summary(&other.summary);
        assert_eq!(log.has_timed_out(), expected);
    }
}

#[test]
fn only_a_cut_before_a_confirmed_change_is_replaced() {
    for (confirmed_position, expected_ids) in [(5, vec![20]), (25, vec![20, 30])] {
        let mut log = build_log((10, confirmed_position), (30, 25), &[]);
        log.record_cut(build_prefix((20, 5)));
        log.replace_outdated_cut();
        assert_eq!(list_tail_ids(&log), expected_ids);
    }
}
