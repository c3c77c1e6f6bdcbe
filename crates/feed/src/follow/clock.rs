//! Time as a relay judges its sources by: it stands still while the relay's own thread does not run.
//!
//! Otherwise a relay that was paused or starved would find everyone late, with their epochs unread in its
//! sockets, and fetch more copies just when it has no time for them.

use std::time::Duration;

use tokio::time::Instant;

/// A wake-up this late is no more than the timer's grain.
const GRAIN: Duration = Duration::from_millis(5);
/// One this late has held up the relay's followers.
const HICCUP: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Clock {
    lost: Duration,
    /// When the relay last woke from a [`HICCUP`].
    pub hiccup_at: Option<Instant>,
}

impl Clock {
    /// The time, for a thread that was to run by `due`.
    pub fn read(&mut self, due: Instant) -> Instant {
        let now = Instant::now() - self.lost;
        let late = now - due;
        if late <= GRAIN {
            return now;
        }
        self.lost += late;
        if late >= HICCUP {
            self.hiccup_at = Some(due);
        }
        due
    }

    /// When this clock will show `at`, if it loses no more.
    pub fn real(&self, at: Instant) -> Instant {
        at + self.lost
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{advance, sleep_until};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_pause_uses_up_none_of_a_wait() {
        let (mut clock, start, ms) = (Clock::default(), Instant::now(), Duration::from_millis);
        advance(ms(27)).await;
        assert_eq!((clock.read(start + ms(25)), clock.hiccup_at), (start + ms(27), None));
        advance(ms(223)).await;
        assert_eq!((clock.read(start + ms(50)), clock.hiccup_at), (start + ms(50), Some(start + ms(50))));
        sleep_until(clock.real(start + ms(75))).await;
        assert_eq!((clock.read(start + ms(75)), start.elapsed()), (start + ms(75), ms(275)));
    }
}
