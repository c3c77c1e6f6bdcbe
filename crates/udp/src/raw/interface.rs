//! Takes a network interface's transmit queues.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::io::Errno;

use super::netlink::Netlink;
use super::xdp::Ring;

/// The kernel frees the queues of a process some time after it has ended, and its successor may start sooner.
const RELEASE_TIME: Duration = Duration::from_secs(2);
const RETRY_EVERY: Duration = Duration::from_millis(200);

/// A network interface that a process may write frames to. Only opening it takes a capability.
pub struct Interface {
    pub(super) name: String,
    pub(super) index: u32,
    rings: Vec<Arc<Mutex<Ring>>>,
    users: AtomicUsize,
}

impl Interface {
    /// Takes a queue for each of so many `threads`. If too few are free, threads share them.
    pub fn open(name: &str, threads: usize) -> io::Result<Self> {
        let (index, deadline) = (Netlink::open()?.card(name)?.index, Instant::now() + RELEASE_TIME);
        let mut cause = None;
        loop {
            match open_rings(index, threads) {
                Ok(rings) => return Ok(Self { name: name.into(), index, rings, users: 0.into() }),
                // Each try holds locked memory for a while, so only the first shows the cause.
                Err(error @ (Errno::BUSY | Errno::NOBUFS)) if Instant::now() < deadline => {
                    _ = cause.get_or_insert(error)
                }
                Err(error) => return Err(explain(cause.unwrap_or(error))),
            }
            std::thread::sleep(RETRY_EVERY);
        }
    }

    /// The queue for one more thread.
    pub(super) fn ring(&self) -> Arc<Mutex<Ring>> {
        self.rings[self.users.fetch_add(1, Relaxed) % self.rings.len()].clone()
    }
}

fn open_rings(interface: u32, wanted: usize) -> Result<Vec<Arc<Mutex<Ring>>>, Errno> {
    let mut rings = Vec::new();
    for queue in 0.. {
        match Ring::open(interface, queue) {
            Ok(ring) => rings.push(Arc::new(ring.into())),
            Err(Errno::BUSY) => {}
            // It has no more queues, or the process no more locked memory.
            Err(Errno::INVAL | Errno::NOBUFS) if !rings.is_empty() => break,
            Err(Errno::INVAL) if queue > 0 => return Err(Errno::BUSY),
            Err(error) => return Err(error),
        }
        if rings.len() == wanted {
            break;
        }
    }
    Ok(rings)
}

fn explain(error: Errno) -> io::Error {
    let (kind, cause) = match error {
        Errno::PERM | Errno::ACCESS => (ErrorKind::PermissionDenied, "that takes the capability CAP_NET_RAW"),
        Errno::BUSY => (ErrorKind::ResourceBusy, "other AF_XDP sockets hold all of its queues"),
        Errno::AFNOSUPPORT => {
            (ErrorKind::Unsupported, "AF_XDP is not built into this kernel, or is not allowed here")
        }
        Errno::NOBUFS => {
            (ErrorKind::OutOfMemory, "that takes 1 MiB of locked memory for each thread: raise `ulimit -l`")
        }
        _ => return error.into(),
    };
    io::Error::new(kind, cause)
}
