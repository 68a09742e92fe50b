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
