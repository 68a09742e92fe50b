//! Strings that the library returns.

use std::ffi::c_char;

use ordercast::{Error, Result};

use crate::arguments::require_pointer;

/// The size of a buffer that holds any direct address or cursor, with its NUL.
pub const ORDERCAST_TEXT_BYTES: usize = 256;

/// UTF-8 text that the library owns. A NUL follows it, but the name of another client or its group can also contain one.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct ordercast_string {
    /// Never NULL.
    pub data: *const c_char,
    /// Without the final NUL.
    pub byte_count: usize,
}

impl ordercast_string {
    pub(crate) const EMPTY: Self = Self { data: c"".as_ptr(), byte_count: 0 };
}

/// Owns the bytes of strings, whose addresses stay valid when it moves.
#[derive(Default)]
pub struct StringStore(Vec<String>);

impl StringStore {
    pub fn store_string(&mut self, mut text: String) -> ordercast_string {
        text.push('\0');
        self.0.push(text);
        let stored = &self.0[self.0.len() - 1];
        ordercast_string { data: stored.as_ptr().cast(), byte_count: stored.len() - 1 }
    }
}

/// # Safety
/// `buffer` is null, or valid for writes of [`ORDERCAST_TEXT_BYTES`].
pub unsafe fn write_text(text: &str, buffer: *mut c_char) -> Result<()> {
    require_pointer("buffer", (!buffer.is_null()).then_some(()))?;
    if text.len() >= ORDERCAST_TEXT_BYTES {
        return Err(Error::InvalidArgument(format!("{text:?} does not fit in {ORDERCAST_TEXT_BYTES} bytes")));
    }
    // SAFETY: The buffer holds the text and its NUL.
    unsafe {
        buffer.copy_from_nonoverlapping(text.as_ptr().cast(), text.len());
        buffer.add(text.len()).write(0);
    }
    Ok(())
}
