//! One direction of a TCP connection, as Linux runs it: CUBIC, selective acknowledgements, a tail probe, and
//! timeouts that double.
//!
//! Both ends' state is kept together, so packets carry numbers and no bytes. The sender acts only on what an
//! acknowledgement could have told it.

use std::collections::VecDeque;
use std::io::Read;
use std::time::Duration;

use crate::ms;

const SEGMENT_BYTES: u64 = 1448;
const FIRST_WINDOW: f64 = 10.0;
const MIN_TIMEOUT: Duration = ms(200);
/// The most times that the timeout doubles, which brings it near Linux's two minutes.
const MAX_DOUBLINGS: u32 = 9;
const RECEIVE_BUFFER_BYTES: u64 = 1 << 20;
/// CUBIC's constants, from RFC 9438.
const BETA: f64 = 0.7;
const C: f64 = 0.4;

/// A packet with data.
#[derive(Clone, Copy)]
pub(super) struct Data {
    index: u64,
    sent_at: Duration,
    pub bytes: usize,
    /// The last that the sender can send for now, which is acknowledged at once.
    pub push: bool,
}

/// Reports every segment that had come by `at`.
#[derive(Clone, Copy)]
pub(super) struct Ack {
    at: Duration,
    /// When the last packet to come had left, which its timestamp says.
    echo: Duration,
    /// The offset up to which the receiver has room.
    limit: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    InFlight,
    Lost,
    Acknowledged,
}

struct Segment {
    bytes: u64,
    state: State,
    sent_at: Duration,
    resent: bool,
    received_at: Option<Duration>,
}

pub(super) struct Flow {
    /// Written and not yet read. Empty in a flow that only fills a link.
    buffer: VecDeque<u8>,
    /// Offsets in the stream.
    written: u64,
    sent: u64,
    arrived: u64,
    read: u64,
    limit: u64,
    advertised: u64,
    /// From the oldest that is unacknowledged, whose index is `first`.
    segments: VecDeque<Segment>,
    first: u64,
    expected: u64,
    echo: Duration,
    in_flight: usize,
    lost: usize,
    window: f64,
    threshold: f64,
    /// The window before its last cut, and when that was.
    peak: f64,
    cut_at: Duration,
    round_trip: Duration,
    least_round_trip: Duration,
    variation: Duration,
    /// The least that the timeout adds to the round trip.
    pub margin: Duration,
    /// The window before the first of the timeouts in a row.
    prior: f64,
    timeouts: u32,
    /// The timeouts since a round trip was last measured. Each doubles the next (RFC 6298, section 5).
    doublings: u32,
    /// Without timestamps, Linux learns nothing from a segment that it has sent again once.
    has_timestamps: bool,
    probed: bool,
    resent: u64,
    quiet_since: Duration,
}

impl Flow {
    pub fn new(round_trip: Duration, has_timestamps: bool) -> Self {
        Self {
            buffer: VecDeque::new(),
            written: 0,
            sent: 0,
            arrived: 0,
            read: 0,
            limit: RECEIVE_BUFFER_BYTES,
            advertised: RECEIVE_BUFFER_BYTES,
            segments: VecDeque::new(),
            first: 0,
            expected: 0,
            echo: Duration::ZERO,
            in_flight: 0,
            lost: 0,
            window: FIRST_WINDOW,
            threshold: f64::INFINITY,
            peak: 0.0,
            cut_at: Duration::ZERO,
            round_trip,
            least_round_trip: Duration::MAX,
            variation: round_trip / 2,
            margin: MIN_TIMEOUT,
            prior: 0.0,
            timeouts: 0,
            doublings: 0,
            has_timestamps,
            probed: false,
            resent: 0,
            quiet_since: Duration::ZERO,
        }
    }

    pub fn write(&mut self, bytes: &[u8]) {
        self.buffer.extend(bytes);
        self.written += bytes.len() as u64;
    }

    /// Always has more to send, of no content.
    pub fn flood(&mut self) {
        self.written = u64::MAX;
    }

    pub fn unsent(&self) -> usize {
        (self.written - self.sent) as usize
    }

    pub fn unread(&self) -> usize {
        (self.arrived - self.read) as usize
    }

    pub fn arrived(&self) -> u64 {
        self.arrived
    }

    pub fn is_drained(&self) -> bool {
        self.segments.is_empty() && self.unsent() == 0
    }

    /// Up to `most` bytes, and the news of room if the sender may be short of it.
    pub fn read(&mut self, most: usize, now: Duration) -> (Vec<u8>, Option<Ack>) {
        let count = self.unread().min(most);
        self.read += count as u64;
        let mut bytes = vec![0; count.min(self.buffer.len())];
        self.buffer.read_exact(&mut bytes).expect("the buffer has so many");
        (bytes, (self.advertised < self.read + RECEIVE_BUFFER_BYTES / 2).then(|| self.ack(now)))
    }

    /// The next packet that the windows allow.
    pub fn poll(&mut self, now: Duration) -> Option<Data> {
        if self.segments.is_empty() && self.unsent() > 0 && self.timeouts == 0 {
            if now > self.quiet_since + self.timeout() {
                self.window = self.window.min(FIRST_WINDOW);
            }
            self.quiet_since = now;
        }
        self.may_send().then(|| self.send(now))
    }

    fn may_send(&self) -> bool {
        (self.in_flight as f64) < self.window.floor()
            && (self.lost > 0 || self.sent < self.written.min(self.limit))
    }

    fn send(&mut self, now: Duration) -> Data {
        let lost =
            (self.lost > 0).then(|| self.segments.iter().position(|segment| segment.state == State::Lost));
        let place = if let Some(place) = lost.flatten() {
            (self.lost, self.resent) = (self.lost - 1, self.resent + 1);
            let segment = &mut self.segments[place];
            (segment.state, segment.sent_at, segment.resent) = (State::InFlight, now, true);
            place
        } else {
            let bytes = (self.written - self.sent).min(SEGMENT_BYTES);
            self.sent += bytes;
            let segment =
                Segment { bytes, state: State::InFlight, sent_at: now, resent: false, received_at: None };
            self.segments.push_back(segment);
            self.segments.len() - 1
        };
        self.in_flight += 1;
        Data {
            index: self.first + place as u64,
            sent_at: now,
            bytes: self.segments[place].bytes as usize,
            push: !self.may_send(),
        }
    }

    /// Every second packet of a steady run goes unacknowledged.
    pub fn receive(&mut self, data: Data, now: Duration) -> Option<Ack> {
        let in_order = data.index == self.expected;
        self.echo = data.sent_at;
        if let Some(place) = data.index.checked_sub(self.first) {
            self.segments[place as usize].received_at.get_or_insert(now);
        }
        while let Some(Segment { bytes, received_at: Some(_), .. }) =
            self.segments.get((self.expected - self.first) as usize)
        {
            (self.arrived, self.expected) = (self.arrived + bytes, self.expected + 1);
        }
        (data.push || !in_order || self.expected > data.index + 1 || data.index % 2 == 1)
            .then(|| self.ack(now))
    }

    fn ack(&mut self, now: Duration) -> Ack {
        self.advertised = self.read + RECEIVE_BUFFER_BYTES;
        Ack { at: now, echo: self.echo, limit: self.advertised }
    }

    pub fn acknowledged(&mut self, ack: Ack, now: Duration) {
        let (mut count, mut newest, was_limited) = (0, None, 2.0 * self.in_flight as f64 >= self.window);
        self.limit = self.limit.max(ack.limit);
        for segment in self.segments.iter_mut().filter(|segment| segment.state != State::Acknowledged) {
            if segment.received_at.is_some_and(|at| at <= ack.at) {
                *if segment.state == State::Lost { &mut self.lost } else { &mut self.in_flight } -= 1;
                segment.state = State::Acknowledged;
                (count, newest) = (count + 1, newest.max(Some((segment.sent_at, segment.resent))));
            }
        }
        let Some((newest, resent)) = newest else { return };
        if !resent {
            // HyStart ends the slow start once a queue shows.
            self.least_round_trip = self.least_round_trip.min(now - newest);
            let queue = (self.least_round_trip / 8).clamp(ms(4), ms(16));
            if self.threshold.is_infinite()
                && self.window >= 16.0
                && self.round_trip > self.least_round_trip + queue
            {
                (self.threshold, self.peak, self.cut_at) = (self.window, 0.0, now);
            }
            self.variation = (self.variation * 3 + self.round_trip.abs_diff(now - newest)) / 4;
            self.round_trip = (self.round_trip * 7 + (now - newest)) / 8;
        }
        // A timestamp shows that a lone segment's copy has come and its first has not, so the timeout was long enough.
        let was_lost =
            self.has_timestamps && ack.echo == newest && self.segments.len() == 1 && self.unsent() == 0;
        if !resent || was_lost || (!self.has_timestamps && self.doublings == 1) {
            self.doublings = 0;
        }
        // An answer to a packet that was never sent again shows that a timeout was needless (RFC 5682).
        if self.timeouts > 0 && !resent {
            let lost = self.segments.iter_mut().filter(|segment| segment.state == State::Lost);
            lost.for_each(|segment| segment.state = State::InFlight);
            (self.in_flight, self.lost, self.window) = (self.in_flight + self.lost, 0, self.prior);
        }
        (self.timeouts, self.probed, self.quiet_since) = (0, false, now);
        // Paths keep the order of a connection's packets, so whatever was sent before one that arrived is lost.
        let last =
            self.segments.iter().rposition(|segment| segment.state == State::Acknowledged).unwrap_or(0);
        let mut cuts = false;
        for segment in self.segments.range_mut(..last) {
            if segment.state == State::InFlight && segment.sent_at <= newest {
                (segment.state, cuts) = (State::Lost, cuts || segment.sent_at > self.cut_at);
                (self.in_flight, self.lost) = (self.in_flight - 1, self.lost + 1);
            }
        }
        while self.segments.pop_front_if(|segment| segment.state == State::Acknowledged).is_some() {
            self.first += 1;
        }
        if cuts {
            self.cut(now);
        } else if was_limited {
            self.grow(f64::from(count), now);
        }
    }

    fn cut(&mut self, now: Duration) {
        (self.peak, self.cut_at) = (self.window, now);
        self.threshold = (self.window * BETA).max(2.0);
        self.window = self.threshold;
    }

    fn grow(&mut self, acknowledged: f64, now: Duration) {
        if self.window < self.threshold {
            self.window += acknowledged;
            return;
        }
        let past_peak =
            (now - self.cut_at).as_secs_f64() - ((self.peak - self.threshold).max(0.0) / C).cbrt();
        let cubic = C * past_peak.powi(3) + self.peak.max(self.threshold) - self.window;
        let reno = 3.0 * (1.0 - BETA) / (1.0 + BETA);
        self.window += acknowledged * cubic.min(self.window / 2.0).max(reno) / self.window;
    }

    fn timeout(&self) -> Duration {
        (self.round_trip + self.margin.max(4 * self.variation)) * (1 << self.doublings.min(MAX_DOUBLINGS))
    }

    pub fn resends_soon(&self) -> bool {
        !self.segments.is_empty() && self.timeout() < 2 * self.round_trip
    }

    pub fn is_far_and_lossy(&self) -> bool {
        self.margin < MIN_TIMEOUT && self.resent > (self.first + self.resent) / 100
    }

    fn may_probe(&self) -> bool {
        !self.probed && self.timeouts == 0 && self.in_flight > 1
    }

    pub fn deadline(&self) -> Option<Duration> {
        let wait =
            if self.may_probe() { (2 * self.round_trip + ms(2)).min(self.timeout()) } else { self.timeout() };
        (!self.is_drained()).then(|| self.quiet_since + wait)
    }

    /// The packet to send at the deadline. With nothing in flight it asks a full receiver for news.
    pub fn expire(&mut self, now: Duration) -> Data {
        let count = if self.may_probe() { 1 } else { usize::MAX };
        let in_flight = self.segments.iter_mut().rev().filter(|segment| segment.state == State::InFlight);
        for segment in in_flight.take(count) {
            segment.state = State::Lost;
            (self.in_flight, self.lost) = (self.in_flight - 1, self.lost + 1);
        }
        if count > 1 && self.lost > 0 {
            if self.timeouts == 0 {
                self.prior = self.window;
                self.cut(now);
            }
            (self.window, self.timeouts, self.doublings) = (1.0, self.timeouts + 1, self.doublings + 1);
        }
        (self.probed, self.quiet_since) = (true, now);
        Data { push: true, ..self.send(now) }
    }
}
