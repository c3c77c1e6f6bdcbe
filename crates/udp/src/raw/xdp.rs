//! Writes frames to an AF_XDP socket in copy mode, which needs no XDP program and nothing of the card's driver.
#![allow(unsafe_code, reason = "the rings and the frames are memory shared with the kernel")]

use std::os::fd::OwnedFd;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Release};

use rustix::io::Errno;
use rustix::mm::{self, MapFlags, ProtFlags};
use rustix::net::xdp::{
    SocketAddrXdp, SocketAddrXdpFlags, XDP_PGOFF_TX_RING, XDP_UMEM_PGOFF_COMPLETION_RING, XdpDesc,
    XdpDescOptions, XdpMmapOffsets, XdpUmemReg, XdpUmemRegFlags,
};
use rustix::net::{self, AddressFamily, SendFlags, SocketFlags, SocketType, sockopt};

/// Frames that the card may have in hand: about a millisecond of what a thread can send.
const FRAMES: u32 = 512;
/// The room for each. The kernel allows no less.
const FRAME_BYTES: usize = 2048;
/// What that leaves after the Ethernet header.
pub(super) const MAX_PACKET_BYTES: usize = FRAME_BYTES - 14;
/// Asked of the kernel, which counts those frames against it.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;

/// The way to one of an interface's transmit queues.
pub(super) struct Ring {
    socket: OwnedFd,
    frames: Mapping,
    transmit: Mapping,
    completions: Mapping,
    offsets: XdpMmapOffsets,
    /// Where in `frames` there is room. The last was used most recently, and is likeliest to be in the cache.
    free: Vec<u64>,
}

struct Mapping {
    start: *mut u8,
    bytes: usize,
}

// SAFETY: it is the only way to its memory in this process, as a `Box` is.
unsafe impl Send for Mapping {}

impl Ring {
    pub fn open(interface: u32, queue: u32) -> Result<Self, Errno> {
        let socket = net::socket_with(AddressFamily::XDP, SocketType::RAW, SocketFlags::CLOEXEC, None)?;
        let frames = Mapping::new(None, FRAMES as usize * FRAME_BYTES)?;
        let memory = XdpUmemReg {
            addr: frames.start as u64,
            len: frames.bytes as u64,
            chunk_size: FRAME_BYTES as u32,
            headroom: 0,
            flags: XdpUmemRegFlags::empty(),
            tx_metadata_len: 0,
        };
        sockopt::set_xdp_umem_reg(&socket, memory)?;
        // Nothing is received, but the kernel wants this ring all the same.
        sockopt::set_xdp_umem_fill_ring_size(&socket, 1)?;
        sockopt::set_xdp_umem_completion_ring_size(&socket, FRAMES)?;
        sockopt::set_xdp_tx_ring_size(&socket, FRAMES)?;
        sockopt::set_socket_send_buffer_size(&socket, SOCKET_BUFFER_BYTES)?;
        let offsets = sockopt::xdp_mmap_offsets(&socket)?;
        let ring = |which, entries: u64, entry_bytes| {
            Mapping::new(Some((&socket, which)), entries as usize + FRAMES as usize * entry_bytes)
        };
        let transmit = ring(XDP_PGOFF_TX_RING, offsets.tx.desc, size_of::<XdpDesc>())?;
        let completions = ring(XDP_UMEM_PGOFF_COMPLETION_RING, offsets.cr.desc, size_of::<u64>())?;
        net::bind(&socket, &SocketAddrXdp::new(SocketAddrXdpFlags::XDP_COPY, interface, queue))?;
        let free = (0..u64::from(FRAMES)).map(|frame| frame * FRAME_BYTES as u64).collect();
        Ok(Self { socket, frames, transmit, completions, offsets, free })
    }

    /// Has `write` fill a frame and give its length, unless the kernel has them all.
    #[inline]
    pub fn queue(&mut self, write: impl FnOnce(&mut [u8]) -> usize) -> bool {
        let Some(addr) = self.free.pop() else { return false };
        // SAFETY: it is one of the frames, and the kernel has given it back.
        let room =
            unsafe { std::slice::from_raw_parts_mut(self.frames.start.add(addr as usize), FRAME_BYTES) };
        let entry = XdpDesc { addr, len: write(room) as u32, options: XdpDescOptions::empty() };
        let written = self.transmit.counter(self.offsets.tx.producer);
        let next = written.load(Acquire);
        // SAFETY: the ring has an entry for each frame, so the kernel has read whichever one was here.
        unsafe { self.transmit.entry::<XdpDesc>(self.offsets.tx.desc, next).write(entry) };
        written.store(next.wrapping_add(1), Release);
        true
    }

    /// Has the kernel send what is queued, for as long as it gets on. Says whether nothing is left that could go soon.
    pub fn kick(&self) -> bool {
        let end = self.transmit.counter(self.offsets.tx.producer).load(Acquire);
        let read = self.transmit.counter(self.offsets.tx.consumer);
        loop {
            let before = read.load(Acquire);
            let outcome = net::send(&self.socket, &[], SendFlags::DONTWAIT);
            let after = read.load(Acquire);
            let is_down = !matches!(outcome, Ok(_) | Err(Errno::AGAIN | Errno::BUSY));
            if after == end || is_down || after == before {
                return after == end || is_down;
            }
        }
    }

    /// Frees the frames that have left.
    pub fn take_back(&mut self) {
        let (ring, offsets) = (&self.completions, &self.offsets.cr);
        let [mut next, end] = [offsets.consumer, offsets.producer].map(|at| ring.counter(at).load(Acquire));
        while next != end {
            // SAFETY: the kernel has written the entries before its counter.
            self.free.push(unsafe { ring.entry::<u64>(offsets.desc, next).read() });
            next = next.wrapping_add(1);
        }
        ring.counter(offsets.consumer).store(end, Release);
    }
}

impl Mapping {
    /// Of one of a socket's rings, or else of new memory.
    fn new(ring: Option<(&OwnedFd, u64)>, bytes: usize) -> Result<Self, Errno> {
        let (anywhere, access) = (std::ptr::null_mut(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the kernel chooses an address that nothing uses.
        let start = unsafe {
            match ring {
                Some((socket, which)) => mm::mmap(anywhere, bytes, access, MapFlags::SHARED, socket, which),
                None => mm::mmap_anonymous(anywhere, bytes, access, MapFlags::PRIVATE),
            }
        }?;
        Ok(Self { start: start.cast(), bytes })
    }

    fn counter(&self, offset: u64) -> &AtomicU32 {
        assert!(offset as usize + 4 <= self.bytes && offset.is_multiple_of(4));
        // SAFETY: it lies inside and is aligned, and the kernel too reads and writes it whole.
        unsafe { AtomicU32::from_ptr(self.start.add(offset as usize).cast()) }
    }

    fn entry<T>(&self, entries: u64, counter: u32) -> *mut T {
        self.start.wrapping_add(entries as usize).cast::<T>().wrapping_add((counter % FRAMES) as usize)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing borrows it any longer. The kernel holds the pages that it still uses.
        _ = unsafe { mm::munmap(self.start.cast(), self.bytes) };
    }
}
