//! Local time, by whichever of the system's clocks has counted the most.

use std::sync::LazyLock;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tickproof_core::{MS, Nanos, Stopwatch, nanos};

/// Readings that took longer are taken again, since a pause between them would pass for one clock's gain.
const LONGEST_READING: Nanos = MS;

pub(crate) fn now() -> Duration {
    static STOPWATCH: LazyLock<Stopwatch<3>> = LazyLock::new(|| Stopwatch::new(clocks()));
    Duration::from_nanos(STOPWATCH.read(clocks()).cast_unsigned())
}

fn clocks() -> [Nanos; 3] {
    loop {
        let wall = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let clocks = [system::unslewed(), system::counting_suspend(), wall()].map(nanos);
        if nanos(system::unslewed()) - clocks[0] <= LONGEST_READING {
            return clocks;
        }
    }
}

/// Read through the C library, where a test can shift the clocks of one process.
#[cfg(any(target_os = "linux", target_os = "android"))]
mod system {
    use std::time::Duration;

    use nix::time::ClockId;

    pub fn unslewed() -> Duration {
        ClockId::CLOCK_MONOTONIC_RAW.now().expect("the kernel has this clock").into()
    }

    pub fn counting_suspend() -> Duration {
        ClockId::CLOCK_BOOTTIME.now().expect("the kernel has this clock").into()
    }
}

/// `Instant` is not slewed on macOS or Windows. It stops in suspend on macOS, where `CLOCK_MONOTONIC` does not.
#[cfg(not(any(target_os = "linux", target_os = "android")))]
mod system {
    use std::sync::LazyLock;
    use std::time::{Duration, Instant};

    pub fn unslewed() -> Duration {
        static START: LazyLock<Instant> = LazyLock::new(Instant::now);
        START.elapsed()
    }

    #[cfg(unix)]
    pub fn counting_suspend() -> Duration {
        nix::time::ClockId::CLOCK_MONOTONIC.now().expect("the kernel has this clock").into()
    }

    #[cfg(not(unix))]
    pub use self::unslewed as counting_suspend;
}
