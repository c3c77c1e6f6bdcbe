//! Asks the kernel how much of what was written to a pipe or a socket has not been read.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsRawFd, BorrowedFd};

use rustix::fs::{FileType, fstat};
use rustix::io::ioctl_fionread;
use socket2::{SockRef, Socket};

/// From `linux/sock_diag.h` and `linux/inet_diag.h`.
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const REQUEST_BYTES: u32 = 72;
/// Where a reply has its socket's state, and the bytes in its receive queue.
const STATE_AT: usize = 17;
const QUEUE_AT: usize = 72;
const LISTENING: u8 = 10;

#[derive(Debug)]
pub(crate) enum Gauge {
    Pipe,
    /// Both ends are on this machine, so the reader's own queue shows. This is the request for it.
    Peer(Box<[u8]>),
    /// What a Unix socket's reader has not read, or what another machine has not acknowledged.
    Sent,
}

impl Gauge {
    /// There is none for a file or a terminal.
    pub fn of(line: BorrowedFd<'_>) -> Option<Self> {
        match FileType::from_raw_mode(fstat(line).ok()?.st_mode) {
            FileType::Fifo => Some(Self::Pipe),
            FileType::Socket => {
                let request = request(&SockRef::from(&line)).filter(|request| queue_of(request).is_ok());
                Some(request.map_or(Self::Sent, Self::Peer))
            }
            _ => None,
        }
    }

    /// Whether it shows just the bytes that the reader itself has left.
    pub fn is_exact(&self) -> bool {
        !matches!(self, Self::Sent)
    }

    /// A Unix socket counts its overhead too.
    pub fn unread_bytes(&self, line: BorrowedFd<'_>) -> io::Result<u64> {
        match self {
            Self::Pipe => Ok(ioctl_fionread(line)?),
            Self::Peer(request) => queue_of(request),
            Self::Sent => sent_bytes(line),
        }
    }
}

#[allow(unsafe_code, reason = "no safe library has this request")]
fn sent_bytes(socket: BorrowedFd<'_>) -> io::Result<u64> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the request writes one integer.
    match unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) } {
        0 => Ok(bytes.cast_unsigned().into()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// An `inet_diag_req_v2` for the other end of a TCP connection, after its `nlmsghdr`.
fn request(socket: &Socket) -> Option<Box<[u8]>> {
    let ends = [socket.peer_addr().ok()?.as_socket()?, socket.local_addr().ok()?.as_socket()?];
    let octets = |end: SocketAddr| match end.ip().to_canonical() {
        IpAddr::V4(ip) => [&ip.octets()[..], &[0; 12]].concat(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let family = if ends[0].ip().to_canonical().is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    let (any_state, any_interface, any_cookie) = ([0xff; 4], [0; 4], [0xff; 8]);
    let parts: [&[u8]; 10] = [
        &REQUEST_BYTES.to_ne_bytes(),
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &[0; 8],
        &[family as u8, libc::IPPROTO_TCP as u8, 0, 0],
        &any_state,
        &ends.map(|end| end.port().to_be_bytes()).concat(),
        &ends.map(octets).concat(),
        &any_interface,
        &any_cookie,
    ];
    Some(parts.concat().into())
}

/// The kernel answers within the call that sends.
fn queue_of(request: &[u8]) -> io::Result<u64> {
    thread_local! {
        static KERNEL: std::cell::RefCell<Option<Socket>> = const { std::cell::RefCell::new(None) };
    }
    let mut reply = [0; 512];
    KERNEL.with_borrow_mut(|kept| {
        let (kind, protocol) = (socket2::Type::DGRAM.nonblocking(), libc::NETLINK_SOCK_DIAG.into());
        let mut kernel =
            kept.take().map_or_else(|| Socket::new(libc::AF_NETLINK.into(), kind, Some(protocol)), Ok)?;
        kernel.send(request)?;
        kernel.read(&mut reply).map(|_| *kept = Some(kernel))
    })?;
    // In place of a connection that it does not have, the kernel gives any listener on that port.
    if reply[4..6] != SOCK_DIAG_BY_FAMILY.to_ne_bytes() || reply[STATE_AT] == LISTENING {
        return Err(io::ErrorKind::NotFound.into());
    }
    Ok(u32::from_ne_bytes(reply[QUEUE_AT..].as_chunks().0[0]).into())
}

#[test]
fn it_sees_what_a_reader_on_this_machine_has_left() {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::{AsFd, OwnedFd};

    let (pipe, unix) = (io::pipe().unwrap(), std::os::unix::net::UnixStream::pair().unwrap());
    let mut lines: Vec<[OwnedFd; 2]> = vec![[pipe.0.into(), pipe.1.into()], [unix.0.into(), unix.1.into()]];
    for (bound, dialled) in [("127.0.0.1", "127.0.0.1"), ("::1", "::1"), ("::", "127.0.0.1")] {
        // A machine may have no IPv6.
        let Ok(listener) = TcpListener::bind((bound, 0)) else { continue };
        let reader = TcpStream::connect((dialled, listener.local_addr().unwrap().port())).unwrap();
        lines.push([reader.into(), listener.accept().unwrap().0.into()]);
    }
    for [mut reader, mut writer] in lines.into_iter().map(|ends| ends.map(std::fs::File::from)) {
        let gauge = Gauge::of(writer.as_fd()).unwrap();
        writer.write_all(b"result").unwrap();
        reader.read_exact(&mut [0]).unwrap();
        assert!(gauge.unread_bytes(writer.as_fd()).unwrap() >= 5, "{gauge:?}");
        reader.read_exact(&mut [0; 5]).unwrap();
        assert_eq!(gauge.unread_bytes(writer.as_fd()).unwrap(), 0, "{gauge:?}");
    }
}
