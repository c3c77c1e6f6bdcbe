//! Writes a link's stream, and restarts its BBR when that has lost the path's pace.
//!
//! A stream with gaps gives BBR few samples, so one poor sample can cut its pace to a fiftieth, from which it takes
//! seconds to rise (journal/feed-hedging.md).

use std::io;
use std::time::Duration;

use tickproof_core::{MS, Nanos};
use tickproof_dial::{TcpInfo, restart_bbr};
use tokio::io::AsyncWriteExt;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::time::timeout;

use crate::pace::now;
use crate::wire::SILENCE;

/// How long a write waits before the stream's pace is looked into.
const HELD_UP: Duration = Duration::from_millis(20);
/// How long a path that is measured afresh is given: ten far round trips.
const START_UP: Nanos = 400 * MS;

pub(super) struct Stream(OwnedWriteHalf, Restarts);

impl Stream {
    pub fn new(socket: OwnedWriteHalf) -> Self {
        Self(socket, Restarts::default())
    }

    /// Writes a whole frame. `needed` gives the bytes a second that the feed takes.
    pub async fn write(&mut self, mut frame: &[u8], needed: impl Fn() -> f64) -> io::Result<()> {
        let Self(socket, restarts) = self;
        let write = async {
            while !frame.is_empty() {
                if let Ok(written) = timeout(HELD_UP, socket.write_buf(&mut frame)).await {
                    written?;
                } else if restarts.is_due(TcpInfo::of(socket.as_ref()), needed(), now()) {
                    restart_bbr(socket.as_ref());
                }
            }
            Ok(())
        };
        timeout(SILENCE, write).await?
    }
}

/// When the last one was.
#[derive(Default)]
struct Restarts(Option<Nanos>);

impl Restarts {
    /// Judges a stream whose write is held up, and counts the restart if it calls for one.
    ///
    /// BBR starts from the shortest round trip of the last five minutes, and each start keeps that figure alive. So a
    /// path that has since grown, or has a long queue, is left alone.
    fn is_due(&mut self, info: TcpInfo, needed_bytes_per_s: f64, now: Nanos) -> bool {
        let is_due = (info.bytes_per_s as f64) < needed_bytes_per_s
            && info.round_trip < 2 * info.shortest_trip
            && self.0.is_none_or(|last| now >= last + START_UP);
        self.0 = is_due.then_some(now).or(self.0);
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which looks restart a stream that needs 1,000 kB/s. Each has its time in ms, pace in kB/s, and round trip now and at its shortest.
    fn restarts(looks: impl IntoIterator<Item = (Nanos, u64, [u64; 2])>) -> Vec<Nanos> {
        let mut restarts = Restarts::default();
        let restart = |(ms, pace, trips): (Nanos, u64, [u64; 2])| {
            let [round_trip, shortest_trip] = trips.map(Duration::from_millis);
            let info = TcpInfo { round_trip, shortest_trip, bytes_per_s: 1000 * pace, ..TcpInfo::default() };
            restarts.is_due(info, 1e6, ms * MS).then_some(ms)
        };
        looks.into_iter().filter_map(restart).collect()
    }

    #[test]
    fn a_pace_that_falls_under_the_feeds_is_restarted_at_once_and_then_given_time() {
        let pace = |ms| if ms < 100 { 1000 } else { 999 };
        assert_eq!(restarts((0..1000).step_by(20).map(|ms| (ms, pace(ms), [42, 40]))), [100, 500, 900]);
    }

    #[test]
    fn a_path_that_has_grown_or_queues_is_left_alone_and_that_delays_no_later_restart() {
        assert_eq!(restarts([(0, 60, [40, 1]), (20, 60, [80, 40]), (40, 60, [79, 40])]), [40]);
    }

    #[test]
    fn nor_is_one_restarted_on_a_system_that_says_nothing() {
        assert_eq!(restarts([(0, 0, [0, 0])]), []);
    }
}
