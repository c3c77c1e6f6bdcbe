//! Gives each connection the congestion control that suits its line.
//!
//! CUBIC takes every loss for a full line, so on a long one that loses packets it carries a twentieth of a busy feed.
//! BBR does not, but it all but stops for 200 ms every 10 s, which makes epochs late. So a connection uses BBR only
//! while it loses too much for CUBIC (journal/slow-and-far-members.md).

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use tickproof_dial::{TcpInfo, set_congestion};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// What 1.2 million trades a second take.
const NEEDED_BYTES_PER_S: f64 = 30e6;

/// How long BBR stays after the last loss that called for it.
const BBR_TIME: Duration = Duration::from_secs(60);

/// What was sent and lost counts less by a factor of e in this time. One look is too short to tell a rare loss from a
/// frequent one: on a line of 4 ms, a single packet would call for BBR.
const MEMORY: Duration = Duration::from_secs(10);

/// So much is taken to have passed without a loss, or a new connection's first would be a frequent one.
const PRESUMED_BYTES: f64 = NEEDED_BYTES_PER_S;

/// A queue that overflows once loses hundreds of packets, and costs CUBIC no more than losing one. So a look's losses
/// count only up to this many beyond those of the look before the last, which the same overflow cannot have reached.
const SUDDEN_PACKETS: u32 = 10;

/// Where BBR is the default, a program without privileges may ask only for that and for Reno, which has no pauses either.
const WITHOUT_PAUSES: [&str; 2] = ["cubic", "reno"];

/// A connection that sends small messages at once, and judges its line as it writes.
pub struct Connection {
    socket: TcpStream,
    looked: Instant,
    line: Line,
    bbr_until: Option<Instant>,
}

impl Connection {
    /// Takes over a socket that has sent nothing yet.
    pub fn new(socket: TcpStream) -> Self {
        socket.set_nodelay(true).ok();
        choose_first(&socket, &WITHOUT_PAUSES);
        Self { socket, looked: Instant::now(), line: Line::default(), bbr_until: None }
    }

    /// Has the connection fail once what it sends goes unanswered for `time`, on a system that can.
    pub fn give_up_after(&self, time: Duration) {
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&self.socket).set_tcp_user_timeout(Some(time)).ok();
        let _ = time;
    }

    fn look(&mut self) {
        let now = Instant::now();
        if self.line.is_too_lossy(TcpInfo::of(&self.socket), now - std::mem::replace(&mut self.looked, now)) {
            if self.bbr_until.replace(now + BBR_TIME).is_none() && !set_congestion(&self.socket, "bbr") {
                static SAID: std::sync::Once = std::sync::Once::new();
                SAID.call_once(|| {
                    tracing::warn!("a line loses packets, and TCP may not use BBR: run `modprobe tcp_bbr`")
                });
            }
        } else if self.bbr_until.take_if(|until| *until <= now).is_some() {
            choose_first(&self.socket, &WITHOUT_PAUSES);
        }
    }
}

/// What a connection has lately sent and lost.
#[derive(Default)]
struct Line {
    sent_bytes: f64,
    lost_packets: f64,
    /// The kernel's count at the last look.
    retransmitted: u32,
    /// What the last two looks added to that, the later first.
    losses: [u32; 2],
    /// At the last second's looks. The least counts, since a peer that stalls lengthens them, and has packets sent again
    /// that were never lost.
    round_trips: [Option<Duration>; 4],
}

impl Line {
    /// Takes in a look. Says whether CUBIC would carry less than is needed, by Mathis's formula: 1.22 / √loss packets a
    /// round trip.
    fn is_too_lossy(&mut self, info: TcpInfo, since_last: Duration) -> bool {
        let before = std::mem::replace(&mut self.retransmitted, info.retransmitted);
        let (lost, [last, earlier]) = (info.retransmitted.wrapping_sub(before), self.losses);
        self.lost_packets += f64::from(lost.min(earlier.saturating_add(SUDDEN_PACKETS)));
        self.losses = [lost, last];
        self.round_trips.rotate_right(1);
        self.round_trips[0] = Some(info.round_trip);
        let round_trip = self.round_trips.into_iter().flatten().min().unwrap_or_default();
        let segment_bytes = f64::from(info.segment_bytes);
        let loss = self.lost_packets * segment_bytes / (self.sent_bytes + PRESUMED_BYTES);
        let kept = (-since_last.div_duration_f64(MEMORY)).exp();
        (self.sent_bytes, self.lost_packets) = (self.sent_bytes * kept, self.lost_packets * kept);
        1.22 * segment_bytes < NEEDED_BYTES_PER_S * round_trip.as_secs_f64() * loss.sqrt()
    }
}

fn choose_first(socket: &TcpStream, congestion_controls: &[&str]) {
    congestion_controls.iter().any(|name| set_congestion(socket, name));
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        if let Poll::Ready(Ok(bytes)) = written {
            self.line.sent_bytes += bytes as f64;
        }
        if self.looked.elapsed() >= LOOK_EVERY {
            self.look();
        }
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first look that calls for BBR, of a busy feed's 2,000 packets a look. Each has its round trip and its losses.
    fn first_call(looks: impl IntoIterator<Item = (u64, u32)>) -> Option<usize> {
        let (mut line, mut retransmitted) = (Line::default(), 0);
        looks.into_iter().position(|(round_trip_ms, lost)| {
            (line.sent_bytes, retransmitted) = (line.sent_bytes + 2000.0 * 1448.0, retransmitted + lost);
            let round_trip = Duration::from_millis(round_trip_ms);
            line.is_too_lossy(
                TcpInfo { round_trip, segment_bytes: 1448, retransmitted, ..TcpInfo::default() },
                LOOK_EVERY,
            )
        })
    }

    #[test]
    fn only_loss_together_with_distance_calls_for_bbr() {
        let calls = [(120, 0), (1, 2), (40, 1), (2, 10)].map(|look| first_call([look; 200]));
        assert_eq!(calls, [None, None, Some(0), Some(2)]);
        assert!(!Line::default().is_too_lossy(TcpInfo::default(), LOOK_EVERY), "a system that does not say");
    }

    #[test]
    fn a_rare_loss_or_a_stall_of_a_near_peer_does_not() {
        assert_eq!(first_call((0..1000).map(|look| (4, u32::from(look % 12 == 0)))), None);
        assert_eq!(first_call((1..1000).map(|look| if look % 100 > 96 { (30, 3) } else { (2, 0) })), None);
    }

    #[test]
    fn a_queue_that_overflows_once_does_not_but_one_that_goes_on_does() {
        let after_quiet = |looks: &[(u64, u32)]| first_call([&[(3, 0); 400], looks, &[(3, 0); 400]].concat());
        assert_eq!([after_quiet(&[(3, 763)]), after_quiet(&[(3, 400); 2])], [None, None]);
        assert_eq!(after_quiet(&[(3, 400); 3]), Some(402));
    }

    #[test]
    fn a_line_that_turns_far_and_lossy_does_within_a_second() {
        assert_eq!(first_call([[(2, 0); 400], [(40, 2); 400]].concat()), Some(403));
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_connection_that_may_not_use_the_first_choice_takes_the_next() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        choose_first(&socket, &["none-such", WITHOUT_PAUSES[1]]);
        assert!(socket2::SockRef::from(&socket).tcp_congestion().unwrap().starts_with(b"reno"));
    }
}
