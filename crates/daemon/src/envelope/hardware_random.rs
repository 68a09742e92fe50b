//! The processor's random number generator. Unlike the kernel's, its state is in no memory snapshot.
#![allow(unsafe_code)]

/// Returns `None` if the processor has no such generator, or if that has failed.
#[inline]
pub fn draw_hardware_random() -> Option<u64> {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("rdrand") {
        let mut value = 0;
        // SAFETY: The processor has the instruction.
        let is_valid = unsafe { std::arch::x86_64::_rdrand64_step(&mut value) } == 1;
        // Some AMD processors report success with one of these values when their generator has failed.
        return Some(value).filter(|&value| is_valid && value != 0 && value != u64::MAX);
    }
    None
}
