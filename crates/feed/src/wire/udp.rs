//! A UDP socket that moves many datagrams in one system call.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};

use bytes::Bytes;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tokio::io::Interest;
use tokio::net::UdpSocket;

/// Asked of the kernel each way, which grants at most `net.core.rmem_max` and `wmem_max`: a burst's epoch, and more.
const BUFFER_BYTES: usize = 4 << 20;

/// Both ends of a datagram's way. An answer must leave from the address that was asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    pub remote: SocketAddr,
    pub local: Option<IpAddr>,
}

pub(crate) struct Udp {
    socket: UdpSocket,
    state: UdpSocketState,
}

impl Udp {
    /// Must be called on a runtime.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = tickproof_dial::bind_udp(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        let _ = state.set_recv_buffer_size((&socket).into(), BUFFER_BYTES);
        let _ = state.set_send_buffer_size((&socket).into(), BUFFER_BYTES);
        Ok(Self { socket: UdpSocket::from_std(socket)?, state })
    }

    pub fn port(&self) -> u16 {
        self.socket.local_addr().map_or(0, |address| address.port())
    }

    /// Sends `bytes` as datagrams of `size` each. One that the kernel has no room for is lost like any other.
    pub fn send(&self, route: Route, bytes: &[u8], size: usize) {
        for contents in bytes.chunks(size * self.state.max_gso_segments()) {
            let (destination, src_ip) = (route.remote, route.local);
            let transmit = Transmit { destination, ecn: None, contents, segment_size: Some(size), src_ip };
            let _ = self.state.try_send((&self.socket).into(), &transmit);
        }
    }

    /// Waits for datagrams, and appends those that are there, up to about a buffer's worth. Cancel-safe.
    pub async fn receive(&self, buffer: &mut Vec<u8>, datagrams: &mut Vec<(Route, Bytes)>) {
        /// The most that the kernel joins into one read.
        const READ_BYTES: usize = 64 << 10;
        buffer.resize(8 * READ_BYTES, 0);
        let mut metas = [RecvMeta::default(); 8];
        let read = || {
            let mut slices: Vec<_> = buffer.chunks_mut(READ_BYTES).map(IoSliceMut::new).collect();
            self.state.recv((&self.socket).into(), &mut slices, &mut metas)
        };
        let count = self.socket.async_io(Interest::READABLE, read).await.unwrap_or(0);
        for (meta, bytes) in metas[..count].iter().zip(buffer.chunks(READ_BYTES)) {
            let (route, bytes) =
                (Route { remote: meta.addr, local: meta.dst_ip }, Bytes::copy_from_slice(&bytes[..meta.len]));
            datagrams
                .extend(bytes.chunks(meta.stride.max(1)).map(|datagram| (route, bytes.slice_ref(datagram))));
        }
    }
}
