//! A monotonic clock that keeps counting while the machine is suspended.
//!
//! `Instant` stops then on Linux and macOS, so a laptop would wake and call hour-old results fresh.

use std::time::Duration;

/// Read through the C library, where a test can shift the clocks of one process.
#[cfg(unix)]
pub(crate) fn now() -> Duration {
    use nix::time::ClockId;
    #[cfg(any(target_os = "linux", target_os = "android"))]
    const CLOCK: ClockId = ClockId::CLOCK_BOOTTIME;
    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    const CLOCK: ClockId = ClockId::CLOCK_MONOTONIC;

    CLOCK.now().expect("the kernel has this clock").into()
}

/// Windows' performance counter includes sleep.
#[cfg(not(unix))]
pub(crate) fn now() -> Duration {
    static START: std::sync::LazyLock<std::time::Instant> = std::sync::LazyLock::new(std::time::Instant::now);
    START.elapsed()
}
