//! The release of free heap pages. This executable has one test, so that no other thread changes its resident size.

use std::hint::black_box;

#[path = "../src/allocator.rs"]
mod allocator;

/// Unlike `status`, `smaps_rollup` counts exactly.
fn measure_anonymous_bytes() -> usize {
    let text = std::fs::read_to_string("/proc/self/smaps_rollup").unwrap();
    let value = text.lines().find_map(|line| line.strip_prefix("Anonymous:")?.strip_suffix("kB")).unwrap();
    value.trim().parse::<usize>().unwrap() << 10
}

#[test]
fn release_returns_the_pages_of_freed_buffers_to_the_kernel() {
    check_release_of_empty_pages();
    check_release_of_partly_used_pages();
}

fn check_release_of_empty_pages() {
    let live_buffer = black_box(vec![7u8; 100 << 10]);
    let initial_bytes = measure_anonymous_bytes();
    // The size classes that growing queues pass through during a burst.
    let buffers = black_box(Vec::from_iter((1..=64).map(|index| vec![1u8; index * (8 << 10)])));
    let freed_bytes: usize = buffers.iter().map(Vec::len).sum();
    assert!(measure_anonymous_bytes() > initial_bytes + freed_bytes / 2, "the buffers are not resident");
    drop(buffers);
    allocator::release_free_memory();
    let retained_bytes = measure_anonymous_bytes().saturating_sub(initial_bytes);
    println!("retained_bytes = {retained_bytes}");
    assert!(retained_bytes < freed_bytes / 8, "{retained_bytes} of {freed_bytes} freed bytes are still resident");
    assert!(live_buffer.iter().all(|&byte| byte == 7));
}

fn check_release_of_partly_used_pages() {
    let sizes = [28 << 10, 40 << 10, 64 << 10, 96 << 10, 192 << 10].into_iter().flat_map(|size| [size; 16]);
    let mut buffers = black_box(Vec::from_iter(sizes.zip(1u8..).map(|(size, value)| (value, vec![value; size]))));
    allocator::release_free_memory();
    let initial_bytes = measure_anonymous_bytes();
    // Every fourth buffer stays, so no heap page becomes empty.
    let freed_bytes: usize = buffers.extract_if(.., |(value, _)| *value % 4 != 1).map(|(_, buffer)| buffer.len()).sum();
    // The release allocates, so repeated calls must not accumulate memory.
    for call_index in 0..100 {
        allocator::release_free_memory();
        let released_bytes = initial_bytes.saturating_sub(measure_anonymous_bytes());
        assert!(
            released_bytes > freed_bytes * 3 / 4,
            "call {call_index}: {released_bytes} of {freed_bytes} freed bytes are released"
        );
    }
    assert!(buffers.iter().all(|(value, buffer)| buffer.iter().all(|byte| byte == value)));
}
