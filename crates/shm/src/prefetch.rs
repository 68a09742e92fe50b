//! Cache hints. Starting several loads before the first use overlaps their misses. See `journal/cache-misses.md`.
#![allow(unsafe_code)]

/// Starts to load every cache line of `value`.
#[inline]
pub fn prefetch_value<T>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of::<T>());
}

#[inline]
#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
pub(crate) fn prefetch_bytes(address: *const u8, byte_count: usize) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..byte_count).step_by(64) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: A prefetch accepts any address, and has no effect on the program's state.
        unsafe { _mm_prefetch(address.wrapping_add(offset).cast(), _MM_HINT_T0) }
    }
}
