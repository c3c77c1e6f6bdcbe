//! What a relay's work costs on one core. `journal/simulator-costs.md` has the measurements.

use std::ops::Range;
use std::time::Duration;

use crate::net::Line;

/// The kernel's part of a packet that comes in, whether or not it is read.
pub const RECEIVE: Duration = Duration::from_micros(6);
/// Sending a datagram or an empty TCP segment, and sending a segment with data.
const SEND_DATAGRAM: Duration = Duration::from_micros(5);
const SEND_SEGMENT: Duration = Duration::from_micros(11);
/// Waking for a request, reading it and deciding what to do.
pub const READ: Duration = Duration::from_micros(6);
/// Accepting a connection and closing it later, its packets left out.
pub const CONNECTION: Duration = Duration::from_micros(30);
pub const HANDSHAKE: Duration = Duration::from_micros(200);
/// Opening a lease, and reading each of its queries and finding their lanes.
pub const LEASE: Duration = Duration::from_micros(9);
pub const QUERY: Duration = Duration::from_micros(6);
/// Checking a token, which is two signatures. See `journal/tokens.md`.
pub const TOKEN: Duration = Duration::from_micros(110);
/// Passing a nonce upstream, and its proof back.
pub const NONCE: Duration = Duration::from_micros(10);
/// An update or a catch-up on the live thread, beside its packets, and each kilobyte that is sent.
const PROOF: Duration = Duration::from_nanos(1750);
const COPY_PER_KILOBYTE: Duration = Duration::from_nanos(500);
/// What these bytes of a bundle add, which are further lanes and steps. Longer ones are mostly shared boards.
const LANES_PER_KILOBYTE: Duration = Duration::from_micros(4);
const LANES_BYTES: Range<u64> = 1000..16_000;
/// A piece of a first window, a catch-up or a costly step, which another thread proves from history.
pub const TASK: Duration = Duration::from_micros(40);
pub const TASK_PER_KILOBYTE: Duration = Duration::from_micros(10);

/// A turn of the live thread that proves so many `bundles`, and sends so many `bytes`.
pub fn of_turn(bundles: u64, bytes: u64) -> Duration {
    let lanes = bytes.min(bundles * LANES_BYTES.end).saturating_sub(bundles * LANES_BYTES.start) as u32;
    PROOF * bundles as u32 + (LANES_PER_KILOBYTE * lanes + COPY_PER_KILOBYTE * bytes as u32) / 1000
}

/// The kernel's work so far on all that a line has sent and taken in.
pub fn of_packets(line: &Line) -> Duration {
    let [sent, received] = line.packets;
    SEND_DATAGRAM * (sent - line.segments) as u32
        + SEND_SEGMENT * line.segments as u32
        + RECEIVE * (received - line.overruns) as u32
}
