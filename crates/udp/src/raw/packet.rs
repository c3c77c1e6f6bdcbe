//! Writes frames to a packet socket.

use std::io::{self, IoSlice};

use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags};
use socket2::{Domain, SockAddr, SockAddrStorage, Type};

/// Asked of the kernel: an epoch's frames.
const SOCKET_BUFFER_BYTES: usize = 8 << 20;

pub(super) struct Socket(socket2::Socket);

impl Socket {
    /// With no protocol, it receives nothing.
    #[allow(unsafe_code, reason = "no safe library makes a link-layer address")]
    pub fn open(interface: u32) -> io::Result<Self> {
        let socket = socket2::Socket::new(Domain::PACKET, Type::RAW.nonblocking(), None)?;
        socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        let mut storage = SockAddrStorage::zeroed();
        // SAFETY: `sockaddr_ll` is one of the system's address types, and its family and length are given.
        let address = unsafe {
            let link = storage.view_as::<libc::sockaddr_ll>();
            (link.sll_family, link.sll_ifindex) = (libc::AF_PACKET as u16, interface as i32);
            SockAddr::new(storage, size_of::<libc::sockaddr_ll>() as u32)
        };
        socket.bind(&address)?;
        Ok(Self(socket))
    }

    /// Returns how many the kernel took.
    pub fn send<'a>(&mut self, frames: impl Iterator<Item = &'a [u8]>) -> usize {
        let slices: Vec<_> = frames.map(|frame| [IoSlice::new(frame)]).collect();
        let mut controls: Vec<_> = slices.iter().map(|_| SendAncillaryBuffer::default()).collect();
        let mut messages: Vec<_> =
            slices.iter().zip(&mut controls).map(|(slice, control)| MMsgHdr::new(slice, control)).collect();
        let (mut done, mut taken) = (0, 0);
        while done < messages.len() {
            let count = rustix::net::sendmmsg(&self.0, &mut messages[done..], SendFlags::empty());
            (done, taken) = (done + count.unwrap_or(1), taken + count.unwrap_or(0));
        }
        taken
    }
}
