//! Checks of the arguments that C passes.

use std::ffi::{CStr, c_char, c_int};
use std::mem::MaybeUninit;
use std::time::Duration;

use ordercast::{Error, Result};

/// Where a function stores a result. C may pass NULL, or memory that is not initialized.
pub type Output<'a, T> = Option<&'a mut MaybeUninit<T>>;

pub fn require_pointer<T>(parameter: &str, pointer: Option<T>) -> Result<T> {
    pointer.ok_or_else(|| Error::InvalidArgument(format!("{parameter} is NULL")))
}

/// # Safety
/// `pointer` is null, or valid for writes during `'a`.
pub unsafe fn convert_output<'a, T>(pointer: *mut T) -> Output<'a, T> {
    // SAFETY: `MaybeUninit<T>` has the layout of `T`, and no invalid value.
    unsafe { pointer.cast::<MaybeUninit<T>>().as_mut() }
}

/// Stores null first, so that a caller can free the result after a failure too.
///
/// # Safety
/// As for [`convert_output`].
pub unsafe fn clear_output<'a, T>(parameter: &str, pointer: *mut *mut T) -> Result<&'a mut *mut T> {
    // SAFETY: The caller guarantees it.
    Ok(require_pointer(parameter, unsafe { convert_output(pointer) })?.write(std::ptr::null_mut()))
}

/// # Safety
/// `pointer` is null, or a NUL-terminated string during `'a`.
pub unsafe fn convert_bytes<'a>(parameter: &str, pointer: *const c_char) -> Result<&'a [u8]> {
    require_pointer(parameter, (!pointer.is_null()).then_some(()))?;
    // SAFETY: The caller guarantees it.
    Ok(unsafe { CStr::from_ptr(pointer) }.to_bytes())
}

/// # Safety
/// As for [`convert_bytes`].
pub unsafe fn convert_name<'a>(parameter: &str, pointer: *const c_char) -> Result<&'a str> {
    // SAFETY: The caller guarantees it.
    let bytes = unsafe { convert_bytes(parameter, pointer) }?;
    str::from_utf8(bytes)
        .map_err(|_| Error::InvalidArgument(format!("{parameter} \"{}\" is not UTF-8", bytes.escape_ascii())))
}

/// # Safety
/// `pointer` is null, or has `count` elements during `'a` unless that exceeds `max_count`.
pub unsafe fn convert_array<'a, T>(
    parameter: &str,
    pointer: *const T,
    count: usize,
    max_count: usize,
) -> Result<&'a [T]> {
    if count > max_count {
        return Err(Error::InvalidArgument(format!(
            "the size of {parameter} is {count}, expected at most {max_count}"
        )));
    }
    if count == 0 {
        return Ok(&[]);
    }
    require_pointer(parameter, (!pointer.is_null()).then_some(()))?;
    // SAFETY: The caller guarantees it.
    Ok(unsafe { std::slice::from_raw_parts(pointer, count) })
}

/// C can pass any integer as an enumeration.
pub fn convert_enumeration<T: Copy, const N: usize>(
    parameter: &str,
    value: c_int,
    variants: [T; N],
    get_value: impl Fn(T) -> c_int,
) -> Result<T> {
    let variant = variants.into_iter().find(|&variant| get_value(variant) == value);
    variant.ok_or_else(|| Error::InvalidArgument(format!("{parameter} is {value}, expected 0 to {}", N - 1)))
}

pub fn convert_timeout(timeout_ms: c_int) -> Option<Duration> {
    timeout_ms.try_into().ok().map(Duration::from_millis)
}
