//! What the kernel knows of a connection, and how it is told to carry one.

use std::io;
#[cfg(not(windows))]
use std::os::fd::AsFd as Socket;
#[cfg(windows)]
use std::os::windows::io::AsSocket as Socket;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;

/// All zeros on a system that does not say.
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpInfo {
    /// Smoothed over the last few packets.
    pub round_trip: Duration,
    /// The shortest of the last five minutes.
    pub shortest_trip: Duration,
    /// If a packet is unacknowledged, how long after it left it is sent again.
    pub resend_after: Option<Duration>,
    /// The pace that congestion control has set.
    pub bytes_per_s: u64,
    /// What a full packet carries.
    pub segment_bytes: u32,
    /// Packets of data sent so far. It wraps.
    pub sent: u32,
    /// Packets sent again so far. It wraps.
    pub retransmitted: u32,
    /// What has been written, and waits for the path or the receiver.
    pub unsent_bytes: u32,
}

impl TcpInfo {
    /// Asks the kernel.
    #[cfg(target_os = "linux")]
    #[allow(unsafe_code, reason = "no safe library reads TCP_INFO")]
    pub fn of(socket: &impl Socket) -> Self {
        // SAFETY: `tcp_info` is plain integers, so zeros are valid, and the kernel writes at most `length` bytes.
        let info = unsafe {
            let (mut info, mut length) =
                (std::mem::zeroed::<libc::tcp_info>(), size_of::<libc::tcp_info>() as _);
            let (fd, place) = (std::os::fd::AsRawFd::as_raw_fd(&socket.as_fd()), (&raw mut info).cast());
            libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length);
            info
        };
        Self {
            round_trip: Duration::from_micros(info.tcpi_rtt.into()),
            shortest_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
            resend_after: (info.tcpi_unacked > 0).then(|| Duration::from_micros(info.tcpi_rto.into())),
            bytes_per_s: info.tcpi_pacing_rate,
            segment_bytes: info.tcpi_snd_mss,
            sent: info.tcpi_data_segs_out,
            retransmitted: info.tcpi_total_retrans,
            unsent_bytes: info.tcpi_notsent_bytes,
        }
    }

    /// Asks the kernel.
    #[cfg(not(target_os = "linux"))]
    pub fn of(_: &impl Socket) -> Self {
        Self::default()
    }
}

/// Chooses a connection's congestion control. False if the system refuses.
#[cfg(target_os = "linux")]
pub fn set_congestion(socket: &impl Socket, name: &str) -> bool {
    socket2::SockRef::from(socket).set_tcp_congestion(name.as_bytes()).is_ok()
}

/// Chooses a connection's congestion control. False if the system refuses.
#[cfg(not(target_os = "linux"))]
pub fn set_congestion(_: &impl Socket, _: &str) -> bool {
    false
}

/// The name of a connection's congestion control. Empty on a system that does not say.
#[cfg(target_os = "linux")]
pub fn congestion(socket: &impl Socket) -> String {
    let padded = socket2::SockRef::from(socket).tcp_congestion().unwrap_or_default();
    padded.into_iter().take_while(|byte| *byte != 0).map(char::from).collect()
}

/// The name of a connection's congestion control. Empty on a system that does not say.
#[cfg(not(target_os = "linux"))]
pub fn congestion(_: &impl Socket) -> String {
    String::new()
}

/// Suits a socket to a long line that loses packets, whatever the system's defaults are. False if it keeps the
/// system's congestion control, which then may take that loss for a full line.
pub fn suit_far_line(socket: &TcpStream) -> bool {
    let _ = socket.set_nodelay(true);
    set_resend_margin(socket, Duration::from_millis(25));
    // What waits in the kernel can no longer be made to yield.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(socket).set_tcp_notsent_lowat(64 << 10);
    set_congestion(socket, "bbr")
}

/// Sets the least time beyond a round trip after which TCP sends an unacknowledged packet again. False if the system keeps
/// its own, as Linux before 6.15 keeps 200 ms.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe library sets TCP_RTO_MIN_US")]
pub fn set_resend_margin(socket: &impl Socket, margin: Duration) -> bool {
    const TCP_RTO_MIN_US: libc::c_int = 45;
    let (fd, micros) = (std::os::fd::AsRawFd::as_raw_fd(&socket.as_fd()), margin.as_micros() as libc::c_int);
    let (value, length) = ((&raw const micros).cast(), size_of_val(&micros) as libc::socklen_t);
    // SAFETY: the kernel reads `length` bytes of `value`.
    unsafe { libc::setsockopt(fd, libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, length) == 0 }
}

/// Sets the least time beyond a round trip after which TCP sends an unacknowledged packet again. False if the system keeps
/// its own.
#[cfg(not(target_os = "linux"))]
pub fn set_resend_margin(_: &impl Socket, _: Duration) -> bool {
    false
}

/// Has a connection that uses BBR measure its path afresh. False if it uses something else.
pub fn restart_bbr(socket: &impl Socket) -> bool {
    congestion(socket).starts_with("bbr") && set_congestion(socket, "reno") && set_congestion(socket, "bbr")
}

/// Acknowledges whatever it reads at once, for a sender that would take a delayed acknowledgement for a queue.
pub struct Acking<'a>(pub &'a mut TcpStream);

impl AsyncRead for Acking<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut *self.0).poll_read(context, buffer);
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&*self.0).set_tcp_quickack(true);
        read
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_restart_leaves_a_connection_with_the_congestion_control_that_it_had() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        // A system may lack BBR, but none lacks Reno.
        for name in ["bbr", "reno"].into_iter().filter(|name| set_congestion(&socket, name)) {
            assert_eq!(restart_bbr(&socket), name == "bbr");
            assert_eq!(congestion(&socket), name);
        }
    }
}
