//! The process's memory allocator.
#![allow(unsafe_code)]

use std::ffi::c_void;

use libmimalloc_sys::mi_heap_area_t;
use nix::libc;

/// It keeps small objects of one size together, so a daemon that wakes with cold caches touches fewer pages.
/// See `journal/cache-misses.md`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A smaller free block rarely contains a whole kernel page besides the one with its free-list pointer.
const MIN_RELEASED_BLOCK_BYTES: usize = 10 << 10;
/// Limits the duration of one call. A leaf typically has about 20 free blocks of that size.
const MAX_RELEASED_BLOCK_COUNT: usize = 1024;

type AreaVisitor = extern "C" fn(*const c_void, &mi_heap_area_t, *mut c_void, usize, &mut Vec<usize>) -> bool;

// `libmimalloc_sys` declares only `mi_heap_visit_blocks`, which also reads the pages of other threads.
#[allow(improper_ctypes, reason = "mimalloc only passes `block_sizes` on to `visitor`")]
unsafe extern "C" {
    fn mi_theap_get_default() -> *const c_void;
    fn mi_theap_visit_blocks(
        thread_heap: *const c_void,
        visits_blocks: bool,
        visitor: AreaVisitor,
        block_sizes: &mut Vec<usize>,
    ) -> bool;
}

/// Returns the calling thread's large free blocks and empty pages to the kernel. See `journal/memory-retention.md`.
pub fn release_free_memory() {
    release_free_blocks();
    // By itself, mimalloc collects only after thousands of slow-path allocations, which a leaf rarely makes.
    // SAFETY: The function has no precondition, and does not affect allocated blocks.
    unsafe { libmimalloc_sys::mi_collect(true) }
}

/// mimalloc keeps a free block resident while its page has an allocated one. This allocates the free blocks, so that
/// discarding their contents cannot affect the allocator's state, and then frees them again.
fn release_free_blocks() {
    // SAFETY: The function has no precondition.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
    let blocks: Vec<_> = list_free_block_sizes().into_iter().map(Box::<[u8]>::new_uninit_slice).collect();
    for mut block in blocks {
        let offset = block.as_ptr().align_offset(page_bytes).min(block.len());
        let byte_count = (block.len() - offset) / page_bytes * page_bytes;
        // SAFETY: The range consists of whole pages within `block`, which is uninitialized. If the call fails, the
        // pages stay resident.
        unsafe { libc::madvise(block[offset..].as_mut_ptr().cast(), byte_count, libc::MADV_DONTNEED) };
    }
}

/// Returns the size of each of the calling thread's free blocks that has at least [`MIN_RELEASED_BLOCK_BYTES`].
fn list_free_block_sizes() -> Vec<usize> {
    extern "C" fn visit_area(
        _: *const c_void,
        area: &mi_heap_area_t,
        _: *mut c_void,
        block_bytes: usize,
        block_sizes: &mut Vec<usize>,
    ) -> bool {
        if block_bytes >= MIN_RELEASED_BLOCK_BYTES {
            let free_count = (area.committed / area.full_block_size).saturating_sub(area.used);
            block_sizes.resize(MAX_RELEASED_BLOCK_COUNT.min(block_sizes.len() + free_count), block_bytes);
        }
        true
    }
    let mut block_sizes = Vec::with_capacity(MAX_RELEASED_BLOCK_COUNT);
    // SAFETY: The heap belongs to this thread. It does not change during the call, because `visit_area` stays within
    // the capacity of `block_sizes`.
    unsafe { mi_theap_visit_blocks(mi_theap_get_default(), false, visit_area, &mut block_sizes) };
    block_sizes
}
