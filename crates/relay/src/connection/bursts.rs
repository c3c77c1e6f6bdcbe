//! Lets a large update cross a far path in one flight.
//!
//! After a pause CUBIC starts again from ten packets, or fewer if it has met loss, so a board takes two to four round
//! trips. BBR keeps its window. But BBR slows a steady stream to about its average rate, and all but stops it every
//! 10 s. So each burst starts BBR afresh, and a connection without bursts has the system's own congestion control
//! (journal/large-results-far.md).

use std::sync::Once;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use tickproof_dial::{TcpInfo, congestion, restart_bbr, set_congestion};

/// What TCP's first window of ten packets holds. A longer write is large.
const FIRST_FLIGHT_BYTES: usize = 14_000;
/// Large writes within this time are one burst. A later one finds BBR past its quick start.
const BURST_TIME: Duration = Duration::from_millis(250);
/// How long BBR stays after a burst, to keep the window for the next. It ends before BBR would first stop.
const BBR_TIME: Duration = Duration::from_secs(8);
/// Below this round trip a few more flights cost little, and BBR's timers would cost processor time.
const FAR: Duration = Duration::from_millis(10);

/// A connection's last burst, while it uses BBR.
#[derive(Default)]
pub(super) struct Bursts(Option<Box<Burst>>);

struct Burst {
    began_at: Instant,
    /// The congestion control to return to.
    usual: String,
}

impl Bursts {
    /// Call before each write.
    #[inline]
    pub fn prepare(&mut self, socket: &TcpStream, bytes: usize) {
        if bytes > FIRST_FLIGHT_BYTES || self.0.is_some() {
            self.choose(socket, bytes, || TcpInfo::of(socket), Instant::now());
        }
    }

    fn choose(&mut self, socket: &TcpStream, bytes: usize, info: impl FnOnce() -> TcpInfo, now: Instant) {
        let is_new = self.0.as_ref().is_none_or(|last| now - last.began_at > BURST_TIME);
        if bytes > FIRST_FLIGHT_BYTES && is_new && is_far_and_clear(info()) {
            let usual = self.0.take().map_or_else(|| congestion(socket), |last| last.usual);
            self.0 = start_bbr(socket).then(|| Box::new(Burst { began_at: now, usual }));
        } else if let Some(last) = self.0.take_if(|last| now - last.began_at > BBR_TIME) {
            set_congestion(socket, &last.usual);
        }
    }
}

/// A path that holds up earlier writes is full, and must not be tried afresh.
fn is_far_and_clear(info: TcpInfo) -> bool {
    info.shortest_trip >= FAR && info.unsent_bytes == 0
}

fn start_bbr(socket: &TcpStream) -> bool {
    static SAID: Once = Once::new();
    let has_started = restart_bbr(socket) || set_congestion(socket, "bbr");
    if !has_started {
        SAID.call_once(|| {
            tracing::warn!(
                "TCP may not use BBR, so far subscribers get large results late: run `modprobe tcp_bbr`"
            );
        });
    }
    has_started
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    const LARGE: usize = 30_000;
    const SMALL: usize = 500;

    fn far() -> TcpInfo {
        TcpInfo { shortest_trip: Duration::from_millis(40), ..TcpInfo::default() }
    }

    /// Each write has its millisecond, its bytes, and whether it should go under BBR. A system that lacks BBR must
    /// keep Reno throughout.
    #[track_caller]
    fn check(info: TcpInfo, writes: impl IntoIterator<Item = (u64, usize, bool)>) {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let has_bbr = set_congestion(&socket, "bbr");
        assert!(set_congestion(&socket, "reno"));
        let (mut bursts, start) = (Bursts::default(), Instant::now());
        for (at_ms, bytes, is_bbr) in writes {
            bursts.choose(&socket, bytes, || info, start + Duration::from_millis(at_ms));
            assert_eq!(congestion(&socket), if is_bbr && has_bbr { "bbr" } else { "reno" }, "at {at_ms} ms");
        }
    }

    #[test]
    fn boards_among_small_updates_keep_bbr_until_they_end() {
        let bytes = |at_ms: u64| if at_ms.is_multiple_of(5000) && at_ms <= 20_000 { LARGE } else { SMALL };
        check(far(), (0..40_000).step_by(100).map(|at_ms| (at_ms, bytes(at_ms), at_ms <= 28_000)));
    }

    #[test]
    fn a_near_path_and_a_full_one_are_left_alone() {
        for info in [TcpInfo { shortest_trip: FAR / 2, ..far() }, TcpInfo { unsent_bytes: 1, ..far() }] {
            check(info, [(0, LARGE, false), (5000, LARGE, false)]);
        }
    }
}
