//! Has the kernel drop [retries](tickproof_protocol::Request::is_retry) while a worker is swamped, which saves queueing
//! and reading them.

use socket2::SockFilter;
use tickproof_protocol::{FeedPrefix, PREAMBLE, Tag};
use tickproof_udp::Port;

// Instructions of classic BPF.
const LOAD_BYTE: u16 = 0x30;
const JUMP_IF_EQUAL: u16 = 0x15;
const JUMP_IF_ANY_BIT: u16 = 0x45;
const RETURN: u16 = 0x06;

/// Where a request's kind is. A filter sees the 8 bytes of UDP's header too.
const KIND_AT: usize = 8 + PREAMBLE.len() + size_of::<Tag>();

#[derive(Default)]
pub(super) struct Filter {
    is_on: bool,
}

impl Filter {
    pub fn set(&mut self, port: &Port, is_on: bool) {
        if std::mem::replace(&mut self.is_on, is_on) != is_on
            && let Err(error) = port.set_filter(is_on.then(program).as_deref())
        {
            tracing::debug!(%error, "cannot change the filter of requests");
        }
    }
}

fn program() -> Vec<SockFilter> {
    let load = |at: usize| SockFilter::new(LOAD_BYTE, 0, 0, at as u32);
    // Each of these two guards the one instruction after it.
    let if_equal = |value| SockFilter::new(JUMP_IF_EQUAL, 0, 1, value);
    let unless_equal = |value| SockFilter::new(JUMP_IF_EQUAL, 1, 0, value);
    let (pass, discard) = (|| SockFilter::new(RETURN, 0, 0, u32::MAX), || SockFilter::new(RETURN, 0, 0, 0));

    let mut program = vec![load(KIND_AT), if_equal(3), discard(), unless_equal(0), pass()];
    program.extend([load(KIND_AT + 1), if_equal(1), discard()]);
    // The counter has up to five bytes. The feed and the intent follow, and then the epoch that the Want needs.
    for last in KIND_AT + 1..=KIND_AT + 5 {
        program.extend([load(last), SockFilter::new(JUMP_IF_ANY_BIT, 4, 0, 0x80)]);
        program.extend([load(last + size_of::<FeedPrefix>() + 2), if_equal(0), pass(), discard()]);
    }
    program.push(discard());
    program
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use tickproof_core::Epoch;
    use tickproof_protocol::{Request, Want};
    use tickproof_udp::Inbox;

    use super::*;

    #[test]
    fn the_kernel_drops_exactly_the_retries_while_it_is_on() {
        let Ok(Request::Want(blank)) = Request::decode(&[0; 32]) else { panic!() };
        let mut requests = vec![Request::Echo(3), Request::Ping(0), Request::Drop(1)];
        for counter in [1, 2, 129, 1 << 14, 1 << 21, u32::MAX] {
            let want = |needs| Want {
                counter,
                needs: Epoch(needs),
                feed: FeedPrefix([7; 8]),
                key_serial: 1,
                ..blank.clone()
            };
            requests.extend([0, 1, 128].map(want).map(Request::Want));
        }
        requests.push(Request::Bye);
        let (port, sender) =
            (Port::bind("127.0.0.1:0".parse().unwrap()).unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
        let (mut filter, mut inbox) = (Filter::default(), Inbox::default());
        for is_on in [true, false] {
            filter.set(&port, is_on);
            for request in &requests {
                sender.send_to(&request.to_datagram(Tag(9)), port.address()).unwrap();
            }
            let kept = requests.iter().filter(|request| !(is_on && request.is_retry()));
            let (expected, mut received) =
                (Vec::from_iter(kept.map(|it| it.to_datagram(Tag(9)))), Vec::new());
            while received.last() != expected.last() {
                port.receive(&mut inbox);
                received.extend(inbox.datagrams().map(|(_, bytes)| bytes.to_vec()));
            }
            assert_eq!(received, expected);
        }
    }
}
