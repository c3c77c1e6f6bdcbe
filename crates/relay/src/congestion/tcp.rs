//! What TCP knows of how one connection's packets fare.

use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use linux_raw_sys::net::tcp_info;

/// Packets with data since a connection opened. Both counts wrap.
#[derive(Clone, Copy, Default)]
pub(crate) struct Packets {
    pub sent: u32,
    /// Without those that the peer says it got twice, as a reader that is short of a core does.
    pub sent_again: u32,
}

pub(crate) fn packets(socket: impl AsFd) -> Option<Packets> {
    let info = read_tcp_info(socket)?;
    Some(Packets {
        sent: info.tcpi_data_segs_out,
        sent_again: info.tcpi_total_retrans.wrapping_sub(info.tcpi_dsack_dups),
    })
}

/// How much longer than the best round trip the last write took to be acknowledged, or has taken so far.
///
/// The kernel's own estimate is an average of many, so it is stale where most updates go by datagram.
pub(crate) fn queueing(socket: impl AsFd) -> Option<Duration> {
    let info = read_tcp_info(socket)?;
    let millis = |count: u32| Duration::from_millis(count.into());
    let round_trip = match info.tcpi_unacked {
        0 => millis(info.tcpi_last_data_sent.saturating_sub(info.tcpi_last_ack_recv)),
        _ => millis(info.tcpi_last_data_sent).max(Duration::from_micros(info.tcpi_rtt.into())),
    };
    Some(round_trip.saturating_sub(Duration::from_micros(info.tcpi_min_rtt.into())))
}

#[allow(unsafe_code, reason = "no safe library reads TCP_INFO")]
fn read_tcp_info(socket: impl AsFd) -> Option<tcp_info> {
    let mut length = size_of::<tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` is plain integers, so zeros are valid, and the kernel writes at most `length` bytes.
    unsafe {
        let mut info: tcp_info = std::mem::zeroed();
        let (fd, place) = (socket.as_fd().as_raw_fd(), (&raw mut info).cast());
        (libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length) == 0).then_some(info)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn the_kernel_reports_on_a_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket.write_all(b"bytes").unwrap();
        assert!(packets(&socket).unwrap().sent >= 1 && queueing(&socket).is_some());
        assert!(packets(tempfile::tempfile().unwrap()).is_none());
    }
}
