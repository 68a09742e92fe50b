//! The process's memory allocator.

/// It keeps small objects of one size together, so a daemon that wakes with cold caches touches fewer pages.
/// See `journal/cache-misses.md`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Returns the calling thread's empty pages to the kernel. By itself, mimalloc does that only after thousands of
/// slow-path allocations, which a leaf rarely makes. See `journal/memory-retention.md`.
#[allow(unsafe_code)]
pub fn release_free_memory() {
    // SAFETY: The function has no precondition, and does not affect allocated blocks.
    unsafe { libmimalloc_sys::mi_collect(true) }
}
