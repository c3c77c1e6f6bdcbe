//! Small live updates by UDP, which costs the kernel less than a TCP write.

mod inbox;
mod route;
mod usher;

use std::io::{self, IoSlice};
use std::net::{SocketAddr, UdpSocket};

use rustix::net::addr::SocketAddrArg;
use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery, Ipv6PathMtuDiscovery};
use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, SocketAddrAny};
use socket2::{Domain, Socket, Type};
use tickproof_core::wire::{DatagramTag, Reply};

pub(crate) use inbox::Inbox;
pub(crate) use route::{Route, addressee};

/// Asked of the kernel for each direction: an epoch's datagrams, or the knocks of a mass join.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;

/// One worker's socket on the listener's address. Workers that shared one would contend for it.
pub(crate) fn bind(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    socket.set_reuse_port(true)?;
    socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.bind(&address.into())?;
    // Never fragment: on a narrower path the datagram is lost, and its subscriber falls back to TCP.
    if address.is_ipv6() {
        sockopt::set_ipv6_mtu_discover(&socket, Ipv6PathMtuDiscovery::DO)?;
    }
    sockopt::set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::DO)?;
    Ok(socket.into())
}

/// Datagrams that leave in one system call.
#[derive(Default)]
pub(crate) struct Batch {
    bytes: Vec<u8>,
    /// Each datagram's address, and where it ends in `bytes`.
    datagrams: Vec<(SocketAddrAny, usize)>,
}

impl Batch {
    #[inline]
    pub fn push(&mut self, to: SocketAddr, tag: &DatagramTag, frames: &[u8]) {
        self.bytes.extend_from_slice(tag);
        self.bytes.extend_from_slice(frames);
        self.datagrams.push((to.as_any(), self.bytes.len()));
    }

    pub fn push_frame(&mut self, to: SocketAddr, tag: &DatagramTag, frame: &Reply<'_>) {
        self.bytes.extend_from_slice(tag);
        frame.encode(&mut self.bytes);
        self.datagrams.push((to.as_any(), self.bytes.len()));
    }

    /// Sends them all, and returns how many the kernel refused. Those are repaired like any that are lost.
    pub fn send(&mut self, socket: &UdpSocket) -> u64 {
        let mut start = 0;
        let slice =
            |(_, end): &(_, usize)| [IoSlice::new(&self.bytes[std::mem::replace(&mut start, *end)..*end])];
        let slices: Vec<_> = self.datagrams.iter().map(slice).collect();
        let mut controls: Vec<_> = slices.iter().map(|_| SendAncillaryBuffer::default()).collect();
        let mut messages: Vec<_> = (self.datagrams.iter().zip(&slices).zip(&mut controls))
            .map(|(((to, _), slice), control)| MMsgHdr::new_with_addr(to, slice, control))
            .collect();
        let (mut done, mut refused) = (0, 0);
        while done < messages.len() {
            done += rustix::net::sendmmsg(socket, &mut messages[done..], SendFlags::empty()).unwrap_or_else(
                |_| {
                    refused += 1;
                    1
                },
            );
        }
        self.bytes.clear();
        self.datagrams.clear();
        refused
    }
}
