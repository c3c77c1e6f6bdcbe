//! Asks the processor for memory ahead of its use.

/// Starts to fetch every cache line of `value`, without waiting.
#[inline]
#[allow(unsafe_code, reason = "stable Rust has no safe prefetch")]
pub fn prefetch<T: ?Sized>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        let start = std::ptr::from_ref(value).cast::<i8>();
        let before = start.addr() % 64;
        for offset in (0..before + size_of_val(value)).step_by(64) {
            // SAFETY: a prefetch is a hint that never faults, and every x86-64 has it.
            unsafe { _mm_prefetch::<_MM_HINT_T0>(start.wrapping_sub(before).wrapping_add(offset)) }
        }
    }
}
