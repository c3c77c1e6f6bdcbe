//! Sends datagrams with `sendmmsg`, each message with its own source address and segment size.

use std::io;
use std::net::{IpAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use rustix::net::SocketAddrAny;
use rustix::net::addr::SocketAddrArg;

use crate::Sent;
use crate::queue::{Queue, Train};

/// The most that the kernel cuts up for one message, in datagrams and in bytes.
const MAX_SEGMENTS: usize = 64;
const MAX_MESSAGE_BYTES: usize = 65_000;
/// How long an interface counts as narrow. It may have been widened since, or a route's passing fault taken for that.
const NARROW_MEMORY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Batch {
    /// The control messages, in words so that they are aligned.
    controls: Vec<usize>,
    messages: Vec<Message>,
    /// Whether the kernel has said that it cannot cut up trains on their way out.
    cannot_segment: bool,
    /// When it last refused a datagram as too long for its interface, unless that is forgotten.
    pub narrow_at: Option<Instant>,
}

struct Message {
    train: Train,
    address: SocketAddrAny,
    controls: Range<usize>,
}

impl Batch {
    /// Sends the queue's trains. What the kernel refuses is lost, as it could have been on its way.
    pub fn send(&mut self, queue: &Queue, socket: &UdpSocket, sent: &mut Sent, now: impl Fn() -> Instant) {
        self.narrow_at.take_if(|at| now() - *at > NARROW_MEMORY);
        queue.trains.iter().for_each(|train| self.push(train));
        let mut done = 0;
        while done < self.messages.len() {
            let outcome = self.send_from(done, &queue.bytes, socket);
            let tried = &self.messages[done..][..*outcome.as_ref().unwrap_or(&1)];
            let datagrams: u64 = tried.iter().map(|message| message.train.datagrams() as u64).sum();
            done += tried.len();
            match outcome {
                Ok(_) => sent.datagrams += datagrams,
                // As through IPsec, and in older kernels on a card that computes no checksums.
                Err(error) if datagrams > 1 && error.raw_os_error() == Some(libc::EIO) => {
                    self.cannot_segment = true;
                    self.push(&tried[0].train.clone());
                }
                Err(error) => {
                    // Older kernels call a train invalid if its segments are too long.
                    if error.raw_os_error() == Some(libc::EMSGSIZE)
                        || (datagrams > 1 && error.raw_os_error() == Some(libc::EINVAL))
                    {
                        self.narrow_at = Some(now());
                    }
                    sent.refused += datagrams;
                }
            }
        }
        self.controls.clear();
        self.messages.clear();
    }

    fn push(&mut self, train: &Train) {
        let most =
            if self.cannot_segment { 1 } else { (MAX_MESSAGE_BYTES / train.segment).clamp(1, MAX_SEGMENTS) };
        for train in train.cut(most) {
            let start = self.controls.len();
            match train.ends.local {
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
            if train.bytes.len() > train.segment {
                self.put_control(libc::SOL_UDP, libc::UDP_SEGMENT, &(train.segment as u16).to_ne_bytes());
            }
            let (address, controls) = (train.ends.remote.as_any(), start..self.controls.len());
            self.messages.push(Message { train, address, controls });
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

    /// Sends at least one of the messages from the `first` on, and returns how many.
    #[allow(unsafe_code, reason = "no safe library gives each message of `sendmmsg` its own packet info")]
    fn send_from(&self, first: usize, bytes: &[u8], socket: &UdpSocket) -> io::Result<usize> {
        let messages = &self.messages[first..];
        let slices: Vec<_> =
            messages.iter().map(|message| io::IoSlice::new(&bytes[message.train.bytes.clone()])).collect();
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
        // SAFETY: each header points into `self`, `bytes` or `slices` with true lengths, and the kernel only reads there. An
        // `IoSlice` is an `iovec`.
        let sent = unsafe { libc::sendmmsg(socket.as_raw_fd(), headers.as_mut_ptr(), headers.len() as _, 0) };
        usize::try_from(sent).map_err(|_| io::Error::last_os_error())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Ends;

    #[test]
    fn one_refused_train_does_not_make_an_interface_narrow_for_good() {
        let (socket, start) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Instant::now());
        // The kernel calls port 0 invalid, and sends nothing.
        let ends = Ends { remote: "127.0.0.1:0".parse().unwrap(), local: None };
        let refused =
            Queue { bytes: vec![0; 200], trains: vec![Train { ends, bytes: 0..200, segment: 100 }] };
        let mut batch = Batch::default();
        let is_narrow =
            [(refused, 0), (Queue::default(), 60), (Queue::default(), 3600)].map(|(queue, seconds)| {
                batch.send(&queue, &socket, &mut Sent::default(), || start + Duration::from_secs(seconds));
                batch.narrow_at.is_some()
            });
        assert_eq!(is_narrow, [true, true, false]);
    }
}
