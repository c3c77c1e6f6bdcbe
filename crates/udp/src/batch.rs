//! Sends datagrams with `sendmmsg`, each message with its own source address and segment size.

use std::io;
use std::net::{IpAddr, UdpSocket};
use std::os::fd::AsRawFd;

use rustix::net::SocketAddrAny;
use rustix::net::addr::SocketAddrArg;

use crate::{Ends, Sent};

/// The most that the kernel cuts up for one message, in datagrams and in bytes.
const MAX_SEGMENTS: usize = 64;
const MAX_MESSAGE_BYTES: usize = 65_000;

#[derive(Default)]
pub(crate) struct Batch {
    bytes: Vec<u8>,
    /// The control messages, in words so that they are aligned.
    controls: Vec<usize>,
    messages: Vec<Message>,
    /// Whether the kernel has said that it cannot cut up trains on their way out.
    cannot_segment: bool,
}

struct Message {
    ends: Ends,
    address: SocketAddrAny,
    bytes: std::ops::Range<usize>,
    controls: std::ops::Range<usize>,
    segment: usize,
}

impl Batch {
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    #[inline]
    pub fn push(&mut self, ends: Ends, train: &[u8], segment: usize) {
        let segments = if self.cannot_segment { 1 } else { MAX_SEGMENTS.min(MAX_MESSAGE_BYTES / segment) };
        for part in train.chunks(segment * segments.max(1)) {
            let (bytes, controls) = (self.bytes.len(), self.controls.len());
            self.bytes.extend_from_slice(part);
            match ends.local {
                Some(IpAddr::V4(local)) => {
                    let info = [[0; 4], local.octets(), [0; 4]];
                    self.put_control(libc::SOL_IP, libc::IP_PKTINFO, info.as_flattened());
                }
                Some(IpAddr::V6(local)) => {
                    let mut info = [0; size_of::<libc::in6_pktinfo>()];
                    info[..16].copy_from_slice(&local.octets());
                    self.put_control(libc::SOL_IPV6, libc::IPV6_PKTINFO, &info);
                }
                None => {}
            }
            if part.len() > segment {
                self.put_control(libc::SOL_UDP, libc::UDP_SEGMENT, &(segment as u16).to_ne_bytes());
            }
            let (bytes, controls) = (bytes..self.bytes.len(), controls..self.controls.len());
            self.messages.push(Message { ends, address: ends.remote.as_any(), bytes, controls, segment });
        }
    }

    /// Appends a `cmsghdr` and its data.
    fn put_control(&mut self, level: i32, kind: i32, data: &[u8]) {
        const WORD: usize = size_of::<usize>();
        self.controls.push(WORD + 8 + data.len());
        for word in
            [level.to_ne_bytes(), kind.to_ne_bytes()].as_flattened().chunks(WORD).chain(data.chunks(WORD))
        {
            let mut padded = [0; WORD];
            padded[..word.len()].copy_from_slice(word);
            self.controls.push(usize::from_ne_bytes(padded));
        }
    }

    /// Sends them all. What the kernel refuses is lost, as it could have been on its way.
    pub fn send(&mut self, socket: &UdpSocket, sent: &mut Sent) {
        let mut done = 0;
        while done < self.messages.len() {
            let outcome = self.send_from(done, socket);
            let tried = &self.messages[done..][..*outcome.as_ref().unwrap_or(&1)];
            let datagrams: u64 =
                tried.iter().map(|message| message.bytes.len().div_ceil(message.segment) as u64).sum();
            done += tried.len();
            match outcome {
                Ok(_) => sent.datagrams += datagrams,
                // Through IPsec, and in kernels before 6.11 on a card that computes no checksums.
                Err(error) if datagrams > 1 && error.raw_os_error() == Some(libc::EIO) => {
                    let (ends, segment) = (tried[0].ends, tried[0].segment);
                    let train = self.bytes[tried[0].bytes.clone()].to_vec();
                    self.cannot_segment = true;
                    self.push(ends, &train, segment);
                }
                Err(_) => sent.refused += datagrams,
            }
        }
        self.bytes.clear();
        self.controls.clear();
        self.messages.clear();
    }

    /// Sends at least one of the messages from the `first` on, and returns how many.
    #[allow(unsafe_code, reason = "no safe library gives each message of `sendmmsg` its own packet info")]
    fn send_from(&self, first: usize, socket: &UdpSocket) -> io::Result<usize> {
        let messages = &self.messages[first..];
        let slices: Vec<_> =
            messages.iter().map(|message| io::IoSlice::new(&self.bytes[message.bytes.clone()])).collect();
        let header = |(message, slice): (&Message, &io::IoSlice<'_>)| {
            let controls = &self.controls[message.controls.clone()];
            // SAFETY: it holds only integers and pointers, for which zero is a value.
            let mut header: libc::mmsghdr = unsafe { std::mem::zeroed() };
            header.msg_hdr.msg_name = message.address.as_ptr().cast_mut().cast();
            header.msg_hdr.msg_namelen = message.address.addr_len();
            header.msg_hdr.msg_iov = std::ptr::from_ref(slice).cast_mut().cast();
            header.msg_hdr.msg_iovlen = 1;
            header.msg_hdr.msg_control = controls.as_ptr().cast_mut().cast();
            header.msg_hdr.msg_controllen = size_of_val(controls) as _;
            header
        };
        let mut headers: Vec<_> = messages.iter().zip(&slices).map(header).collect();
        // SAFETY: each header points into `self` or `slices` with true lengths, and the kernel only reads there. An
        // `IoSlice` is an `iovec`.
        let sent = unsafe { libc::sendmmsg(socket.as_raw_fd(), headers.as_mut_ptr(), headers.len() as _, 0) };
        usize::try_from(sent).map_err(|_| io::Error::last_os_error())
    }
}
