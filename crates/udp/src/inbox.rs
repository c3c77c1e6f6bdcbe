//! Reads datagrams with `recvmmsg`.

use std::io::IoSliceMut;
use std::net::{IpAddr, Ipv4Addr, UdpSocket};
use std::os::fd::AsRawFd;

use nix::sys::socket::{ControlMessageOwned, MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg};

use crate::Ends;

/// A longer datagram is dropped.
pub const MAX_RECEIVED_BYTES: usize = 1500;
/// Datagrams that one system call reads.
const DATAGRAMS: usize = 32;

/// Room for the datagrams of one [`crate::Port::receive`].
pub struct Inbox {
    buffers: Box<[[u8; MAX_RECEIVED_BYTES]; DATAGRAMS]>,
    headers: MultiHeaders<SockaddrStorage>,
    /// Each one's buffer and length.
    received: Vec<(Ends, usize, usize)>,
}

impl Default for Inbox {
    fn default() -> Self {
        Self {
            buffers: Box::new([[0; MAX_RECEIVED_BYTES]; DATAGRAMS]),
            headers: MultiHeaders::preallocate(DATAGRAMS, Some(nix::cmsg_space!(libc::in6_pktinfo))),
            received: Vec::new(),
        }
    }
}

impl Inbox {
    /// What was read last.
    pub fn datagrams(&self) -> impl Iterator<Item = (Ends, &[u8])> {
        self.received.iter().map(|&(ends, buffer, length)| (ends, &self.buffers[buffer][..length]))
    }

    /// Says whether more may wait.
    pub(crate) fn fill(&mut self, socket: &UdpSocket) -> bool {
        self.received.clear();
        let mut slices = self.buffers.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
        let read = recvmmsg(socket.as_raw_fd(), &mut self.headers, &mut slices, MsgFlags::MSG_DONTWAIT, None);
        let mut count = 0;
        for message in read.into_iter().flatten() {
            let remote = message.address.and_then(|address| {
                let v4 = address.as_sockaddr_in().map(|v4| (*v4).into());
                v4.or_else(|| address.as_sockaddr_in6().map(|v6| (*v6).into()))
            });
            let local = message.cmsgs().into_iter().flatten().find_map(asked_address);
            if let Some(remote) = remote.filter(|_| !message.flags.contains(MsgFlags::MSG_TRUNC)) {
                self.received.push((Ends { remote, local }, count, message.bytes));
            }
            count += 1;
        }
        count == DATAGRAMS
    }
}

fn asked_address(control: ControlMessageOwned) -> Option<IpAddr> {
    match control {
        ControlMessageOwned::Ipv4PacketInfo(info) => {
            Some(Ipv4Addr::from(info.ipi_spec_dst.s_addr.to_ne_bytes()).into())
        }
        ControlMessageOwned::Ipv6PacketInfo(info) => Some(info.ipi6_addr.s6_addr.into()),
        _ => None,
    }
}
