//! What the kernel knows of a connection.

use std::time::Duration;

use tokio::net::TcpStream;

/// All zeros on a system that does not say.
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpInfo {
    /// Smoothed over the last few packets.
    pub round_trip: Duration,
    /// The shortest of the last five minutes.
    pub shortest_trip: Duration,
    /// The pace that congestion control has set.
    pub bytes_per_s: u64,
    /// What a full packet carries.
    pub segment_bytes: u32,
    /// Packets sent again so far. It wraps.
    pub retransmitted: u32,
}

impl TcpInfo {
    /// Asks the kernel.
    #[cfg(target_os = "linux")]
    #[allow(unsafe_code, reason = "no safe library reads TCP_INFO")]
    pub fn of(socket: &TcpStream) -> Self {
        // SAFETY: `tcp_info` is plain integers, so zeros are valid, and the kernel writes at most `length` bytes.
        let info = unsafe {
            let (mut info, mut length) =
                (std::mem::zeroed::<libc::tcp_info>(), size_of::<libc::tcp_info>() as _);
            let (fd, place) = (std::os::fd::AsRawFd::as_raw_fd(socket), (&raw mut info).cast());
            libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length);
            info
        };
        Self {
            round_trip: Duration::from_micros(info.tcpi_rtt.into()),
            shortest_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
            bytes_per_s: info.tcpi_pacing_rate,
            segment_bytes: info.tcpi_snd_mss,
            retransmitted: info.tcpi_total_retrans,
        }
    }

    /// Asks the kernel.
    #[cfg(not(target_os = "linux"))]
    pub fn of(_: &TcpStream) -> Self {
        Self::default()
    }
}
