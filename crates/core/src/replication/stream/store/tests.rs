use super::*;
use crate::base::daemon_set::Slot;
use crate::format::host_list::HostList;

const BODY_BYTES: usize = 4000;
const ITEM_BYTES: usize = super::ITEM_BYTES + BODY_BYTES;
const ARCHIVED_BYTES: usize = ITEM_BYTES + crate::replication::stream::archive_usage::BODY_OVERHEAD_BYTES;
/// About 8 MiB.
const ITEM_COUNT: u64 = 2000;
const MAX_STEP_BYTES: usize = (1 << 20) + ITEM_BYTES;
/// The items at even positions are also for this daemon. All are for slot 0.
const LAGGING_SLOT: Slot = 1;

fn build_body(position: u64) -> Bytes {
    position.to_le_bytes().repeat(BODY_BYTES / 8).into()
}

fn build_store() -> ItemStore {
    let (mut store, mut items) = (ItemStore::default(), ItemIndex::default());
    for position in 1..=ITEM_COUNT {
        let destinations = [0].into_iter().chain((position % 2 == 0).then_some(LAGGING_SLOT)).collect();
        items.push_frame(position, destinations, 0, &[], build_body(position));
        // Steps and acknowledgements end within these indexes, and one step is smaller than an index.
        if position % 400 == 0 {
            store.push_items(items.take_items());
        }
    }
    store
}

/// `acked_position` and `is_suspended` describe `LAGGING_SLOT`. Slot 0 has acknowledged every item.
fn build_sequencer(acked_position: u64, is_suspended: bool) -> Sequencer {
    let mut sequencer = Sequencer::new(1, ITEM_COUNT, HostList::new(&[]));
    sequencer.acked_positions = vec![ITEM_COUNT, acked_position];
    sequencer.suspended_daemons = DaemonSet::from_iter(is_suspended.then_some(LAGGING_SLOT));
    sequencer.acked_floor = if is_suspended { ITEM_COUNT } else { acked_position };
    sequencer
}

/// Runs one step, checks its size, and returns whether a further one is due.
fn release_step(store: &mut ItemStore, sequencer: &Sequencer) -> bool {
    let previous_bytes = store.recent_bytes;
    let is_step_due = store.release_items(sequencer, |_| false);
    let released_bytes = previous_bytes - store.recent_bytes;
    assert!(released_bytes <= MAX_STEP_BYTES, "one step released {released_bytes} bytes");
    assert!(released_bytes > 0 || !is_step_due, "a step without progress requested another");
    is_step_due
}

/// Asserts that a stream to `LAGGING_SLOT` from `acked_position` would get each later item once, and in order.
#[track_caller]
fn assert_complete_stream(store: &ItemStore, acked_position: u64) {
    let items = || store.iterate_after(acked_position).filter(|item| item.destinations.contains(LAGGING_SLOT));
    let expected_positions = (acked_position + 1..=ITEM_COUNT).filter(|position| position % 2 == 0);
    assert_eq!(Vec::from_iter(items().map(|item| item.position)), Vec::from_iter(expected_positions));
    for item in items() {
        let mut frame = Vec::new();
        item.write(&mut frame, &[]);
        assert_eq!(crate::format::item::ItemFrame::decode(&frame).unwrap().body, build_body(item.position));
    }
}

#[test]
fn suspension_archives_a_backlog_in_steps() {
    let (mut store, sequencer) = (build_store(), build_sequencer(100, true));
    while release_step(&mut store, &sequencer) {
        assert_complete_stream(&store, 100);
    }
    assert_complete_stream(&store, 100);
    assert_eq!(
        (store.recent_bytes, store.archive.get_byte_count()),
        (0, (ITEM_COUNT as usize - 100) / 2 * ARCHIVED_BYTES)
    );
}

#[test]
fn acknowledgement_frees_a_backlog_in_steps() {
    let (mut store, sequencer) = (build_store(), build_sequencer(ITEM_COUNT - 10, false));
    while release_step(&mut store, &sequencer) {}
    assert_complete_stream(&store, ITEM_COUNT - 10);
    assert_eq!((store.recent_bytes, store.archive.get_byte_count()), (10 * ITEM_BYTES, 0));
}

#[test]
fn resumption_between_steps_keeps_the_unacknowledged_items() {
    let mut store = build_store();
    assert!(release_step(&mut store, &build_sequencer(0, true)));
    assert!(!release_step(&mut store, &build_sequencer(100, false)));
    assert_complete_stream(&store, 100);
}

#[test]
fn steps_during_a_compaction_keep_the_order() {
    let mut store = build_store();
    for _ in 0..5 {
        assert!(release_step(&mut store, &build_sequencer(0, true)));
    }
    let sequencer = build_sequencer(100, true);
    store.archive.begin_compaction(&sequencer, false);
    store.archive.continue_compaction(&sequencer, false, |_| false);
    assert!(store.archive.is_compacting());
    while release_step(&mut store, &sequencer) || store.archive.is_compacting() {
        assert_complete_stream(&store, 100);
        if store.archive.is_compacting() {
            store.archive.continue_compaction(&sequencer, false, |_| false);
        }
    }
    assert_complete_stream(&store, 100);
    assert_eq!(
        (store.recent_bytes, store.archive.get_byte_count()),
        (0, (ITEM_COUNT as usize - 100) / 2 * ARCHIVED_BYTES)
    );
}

#[test]
fn export_has_exactly_the_needed_items_of_its_range() {
    let (store, sequencer) = (build_store(), build_sequencer(100, false));
    let (mut copy, mut positions) = (ItemStore::default(), 0..ITEM_COUNT);
    while let Some(items) = store.export_items(&sequencer, &mut positions) {
        assert!(items.count_items() * BODY_BYTES < PART_BYTES + BODY_BYTES);
        copy.archive.import_items(&items);
    }
    assert_complete_stream(&copy, 100);
    assert!(
        copy.iterate_after(0).all(|item| item.position > 100 && item.destinations.iterate_slots().eq([LAGGING_SLOT]))
    );
    assert_eq!(store.export_items(&sequencer, &mut (100..103)).map(|items| items.count_items()), Some(1));
}

fn push_items(archive: &mut Archive, positions: impl Iterator<Item = u64>) {
    let mut items = ItemIndex::default();
    for position in positions {
        items.push_frame(position, DaemonSet::from_slot(LAGGING_SLOT), 0, &[], Bytes::new());
    }
    archive.import_items(&items);
}

#[test]
fn archive_grows_without_moving_its_items() {
    let mut store = ItemStore::default();
    let get_first_address =
        |store: &ItemStore| store.iterate_after(0).next().map(|item| std::ptr::from_ref(item.destinations));
    push_items(&mut store.archive, 1..=1);
    let initial_address = get_first_address(&store);
    push_items(&mut store.archive, 2..=100_000);
    assert_eq!(get_first_address(&store), initial_address);
}

#[test]
fn iteration_starts_at_any_position_of_a_prepended_archive() {
    let (mut store, mut older) = (ItemStore::default(), Archive::default());
    push_items(&mut older, (2..=600).step_by(2));
    push_items(&mut store.archive, (602..=ITEM_COUNT).step_by(2));
    store.archive.prepend_archive(older);
    for start in 0..=ITEM_COUNT {
        let expected_positions = (start + 1..=ITEM_COUNT).filter(|position| position % 2 == 0);
        assert!(store.iterate_after(start).map(|item| item.position).eq(expected_positions), "start = {start}");
    }
    assert_eq!(store.into_garbage().count() as u64, ITEM_COUNT / 2);
}
