//! Gives each connection the congestion control that suits its line.
//!
//! CUBIC takes every loss for a full line, so on a long one that loses packets it carries a twentieth of a busy feed.
//! BBR does not, but it all but stops for 200 ms every 10 s, which makes epochs late. So a connection uses BBR only
//! while it loses too much for CUBIC (journal/slow-and-far-members.md).

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use tickproof_dial::TcpInfo;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// What 1.2 million trades a second take.
const NEEDED_BYTES_PER_S: f64 = 30e6;

/// How long BBR stays after the last loss that called for it.
const BBR_TIME: Duration = Duration::from_secs(60);

/// A connection that sends small messages at once, and judges its line as it writes.
pub struct Connection {
    socket: TcpStream,
    looked: Instant,
    /// The kernel's count at that look.
    retransmitted: u32,
    /// Since that look.
    sent_bytes: usize,
    bbr_until: Option<Instant>,
}

impl Connection {
    /// Takes over a socket that has sent nothing yet.
    pub fn new(socket: TcpStream) -> Self {
        socket.set_nodelay(true).ok();
        choose(&socket, "cubic");
        Self { socket, looked: Instant::now(), retransmitted: 0, sent_bytes: 0, bbr_until: None }
    }

    fn look(&mut self) {
        let (info, now) = (TcpInfo::of(&self.socket), Instant::now());
        if is_too_lossy(&info, self.sent_bytes, info.retransmitted.wrapping_sub(self.retransmitted)) {
            if self.bbr_until.replace(now + BBR_TIME).is_none() && !choose(&self.socket, "bbr") {
                static SAID: std::sync::Once = std::sync::Once::new();
                SAID.call_once(|| {
                    tracing::warn!("a line loses packets, and TCP may not use BBR: run `modprobe tcp_bbr`")
                });
            }
        } else if self.bbr_until.take_if(|until| *until <= now).is_some() {
            choose(&self.socket, "cubic");
        }
        (self.looked, self.retransmitted, self.sent_bytes) = (now, info.retransmitted, 0);
    }
}

/// Whether CUBIC would carry less than is needed, by Mathis's formula: 1.22 / √loss packets a round trip.
fn is_too_lossy(line: &TcpInfo, sent_bytes: usize, lost_packets: u32) -> bool {
    let segment_bytes = f64::from(line.segment_bytes);
    let loss = f64::from(lost_packets) * segment_bytes / sent_bytes as f64;
    1.22 * segment_bytes < NEEDED_BYTES_PER_S * line.round_trip.as_secs_f64() * loss.sqrt()
}

/// False if the system refuses.
#[cfg(target_os = "linux")]
fn choose(socket: &TcpStream, congestion_control: &str) -> bool {
    socket2::SockRef::from(socket).set_tcp_congestion(congestion_control.as_bytes()).is_ok()
}

#[cfg(not(target_os = "linux"))]
fn choose(_: &TcpStream, _: &str) -> bool {
    false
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
            self.sent_bytes += bytes;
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

#[test]
fn only_loss_together_with_distance_calls_for_bbr() {
    let calls = |round_trip_ms, lost_of_2000| {
        let line = TcpInfo {
            round_trip: Duration::from_millis(round_trip_ms),
            segment_bytes: 1448,
            retransmitted: 0,
        };
        is_too_lossy(&line, 2000 * 1448, lost_of_2000)
    };
    assert_eq!([calls(120, 0), calls(1, 2), calls(40, 1), calls(2, 10)], [false, false, true, true]);
    assert!(!is_too_lossy(&TcpInfo::default(), 0, 0), "a system that does not say");
}
