//! Notices that the relay's own link is full, which its threads cannot feel.
//!
//! A full link queues or drops the packets of most connections at once. A bad path or a slow reader does so
//! for one. So the gauge is the share of a sample of connections whose TCP reports either.

use std::collections::VecDeque;
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, Instant};

use linux_raw_sys::net::tcp_info;

/// Queueing that counts as trouble: well above the 40 ms for which a receiver may hold back an acknowledgement.
const MAX_QUEUEING_US: u32 = 100_000;
/// A connection that has sent nothing for this long knows nothing about the link.
const RECENT_MS: u32 = 1500;
/// A reading covers this long, in which a connection is sampled once.
const WINDOW: Duration = Duration::from_secs(1);
/// With fewer samples there is no reading, so that a few bad paths decide nothing.
const MIN_SAMPLES: usize = 24;
/// The share in trouble at which the link counts as full.
const FULL: f64 = 1.0 / 3.0;
/// A link that is still full after this, with nobody admitted and pieces held back, has too many subscribers.
/// Even a few too many make all of them late, so some are sent away.
const SHED_AFTER: Duration = Duration::from_secs(2);
const SHED_PER_SECOND: f64 = 0.08;
/// The most that are shed while it stays full. If that does not help, the relay's traffic is not the cause.
const MAX_SHED: f64 = 0.3;
/// How long the relay then admits no more than were left.
const CEILING_LASTS: Duration = Duration::from_secs(60);

/// What TCP knows of one connection.
#[derive(Clone, Copy)]
pub(crate) struct Sample {
    /// Packets sent again since the connection opened.
    pub retransmitted: u32,
    queueing: bool,
}

impl Sample {
    /// `None` if the connection has been quiet.
    pub fn of(socket: impl AsFd) -> Option<Self> {
        let info = read_tcp_info(socket).filter(|info| info.tcpi_last_data_sent < RECENT_MS)?;
        let queueing = info.tcpi_rtt.saturating_sub(info.tcpi_min_rtt) > MAX_QUEUEING_US;
        Some(Self { retransmitted: info.tcpi_total_retrans, queueing })
    }

    /// Whether it queues, or has lost a packet since it had sent `retransmitted` again.
    pub fn is_troubled(&self, retransmitted: u32) -> bool {
        self.queueing || self.retransmitted != retransmitted
    }
}

#[allow(unsafe_code, reason = "no safe library reads TCP_INFO")]
fn read_tcp_info(socket: impl AsFd) -> Option<tcp_info> {
    let mut length = size_of::<tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` is plain integers, so zeros are valid, and the kernel writes at most `length` bytes.
    unsafe {
        let mut info: tcp_info = std::mem::zeroed();
        let (fd, place) = (socket.as_fd().as_raw_fd(), (&raw mut info).cast());
        (libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length) == 0).then_some(info)
    }
}

/// One worker's view of the link.
#[derive(Default)]
pub(crate) struct Gauge {
    /// Whether each recent sample was in trouble.
    samples: VecDeque<(Instant, bool)>,
    fullness: f64,
    /// When the link became full, and the relay's subscribers then.
    full_since: Option<(Instant, usize)>,
    /// The subscribers that were left after shedding, and when.
    ceiling: Option<(usize, Instant)>,
    sheds: bool,
    at_ceiling: bool,
}

impl Gauge {
    pub fn add(&mut self, troubled: bool, now: Instant) {
        self.samples.push_back((now, troubled));
    }

    /// Takes a reading, while the relay has `subscribers`.
    pub fn read(&mut self, subscribers: usize, now: Instant) {
        while self.samples.pop_front_if(|(at, _)| now - *at > WINDOW).is_some() {}
        let troubled = self.samples.iter().filter(|(_, troubled)| *troubled).count();
        let enough = self.samples.len() >= MIN_SAMPLES;
        self.fullness = if enough { troubled as f64 / self.samples.len() as f64 / FULL } else { 0.0 };
        self.full_since = self.is_full().then(|| self.full_since.unwrap_or((now, subscribers)));
        let lasts = self.full_since.filter(|(since, _)| now - *since >= SHED_AFTER);
        self.sheds = lasts.is_some_and(|(_, before)| subscribers as f64 > before as f64 * (1.0 - MAX_SHED));
        if self.sheds {
            self.ceiling = Some((subscribers, now));
        }
        self.ceiling.take_if(|(_, at)| now - *at > CEILING_LASTS);
        self.at_ceiling = self.ceiling.is_some_and(|(ceiling, _)| subscribers >= ceiling);
    }

    pub fn is_full(&self) -> bool {
        self.fullness >= 1.0
    }

    /// 0 on a clear link, 1 on a full one, and more when not even a resume fits.
    pub fn pressure(&self) -> f64 {
        if self.at_ceiling { 1.0 / FULL } else { self.fullness }
    }

    /// Whether to close one connection in trouble, of those that are reviewed each second.
    pub fn picks_to_shed(&self) -> bool {
        self.sheds && rand::random_bool(SHED_PER_SECOND)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use super::*;

    /// Takes a second's reading of `sampled` connections, one in `every` of them in trouble.
    fn second(gauge: &mut Gauge, now: &mut Instant, subscribers: usize, (sampled, every): (usize, usize)) {
        *now += WINDOW + Duration::from_millis(1);
        (1..=sampled).for_each(|index| gauge.add(index % every == 0, *now));
        gauge.read(subscribers, *now);
    }

    #[test]
    fn a_few_bad_paths_are_no_full_link() {
        let (mut gauge, mut now) = (Gauge::default(), Instant::now());
        for samples in [(120, 6), (5, 1)] {
            (0..30).for_each(|_| second(&mut gauge, &mut now, 1000, samples));
            assert!(gauge.pressure() < 1.0 && !gauge.sheds);
        }
    }

    #[test]
    fn a_link_that_stays_full_sheds_some_and_keeps_them_out_for_a_while() {
        let (mut gauge, mut now) = (Gauge::default(), Instant::now());
        let mut read = |subscribers, every| {
            second(&mut gauge, &mut now, subscribers, (120, every));
            (gauge.pressure() >= 1.0, gauge.sheds)
        };
        assert_eq!([1000, 1000, 1000, 900].map(|left| read(left, 1).1), [false, false, true, true]);
        assert_eq!(read(700, 1), (true, false));
        assert_eq!([read(899, 1000), read(900, 1000)], [(false, false), (true, false)]);
        assert_eq!((0..60).map(|_| read(900, 1000)).last(), Some((false, false)));
    }

    #[test]
    fn the_kernel_reports_on_a_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket.write_all(b"bytes").unwrap();
        let info = read_tcp_info(&socket).unwrap();
        assert!(info.tcpi_bytes_sent == 5 && info.tcpi_min_rtt <= info.tcpi_rtt);
        assert!(read_tcp_info(tempfile::tempfile().unwrap()).is_none());
    }
}
