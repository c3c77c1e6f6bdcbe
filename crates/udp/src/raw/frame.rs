//! Writes a datagram as an Ethernet frame.

use std::net::IpAddr;

use super::hops::Hop;

/// The hops that a packet may take, as Linux has it by default.
const HOP_LIMIT: u8 = 64;
const UDP: u8 = 17;
const DONT_FRAGMENT: u8 = 0x40;

/// Returns the frame's length. A general builder took a twentieth of a live thread.
#[inline]
pub(super) fn write(
    hop: &Hop,
    addresses: [IpAddr; 2],
    ports: [u16; 2],
    datagram: &[u8],
    room: &mut [u8],
) -> usize {
    let (length, mut at) = (8 + datagram.len() as u16, 0);
    let mut put = |bytes: &[u8]| {
        room[at..at + bytes.len()].copy_from_slice(bytes);
        at += bytes.len();
    };
    put(&hop.to);
    put(&hop.from);
    let address_sum = match addresses {
        [IpAddr::V4(from), IpAddr::V4(to)] => {
            let ([high, low], both) = ((20 + length).to_be_bytes(), [from.octets(), to.octets()]);
            let start = [0x45, 0, high, low, 0, 0, DONT_FRAGMENT, 0, HOP_LIMIT, UDP];
            put(&[0x08, 0]);
            put(&start);
            put(&checksum(sum(&start) + sum(both.as_flattened())));
            put(both.as_flattened());
            sum(both.as_flattened())
        }
        [IpAddr::V6(from), IpAddr::V6(to)] => {
            let ([high, low], both) = (length.to_be_bytes(), [from.octets(), to.octets()]);
            put(&[0x86, 0xdd, 0x60, 0, 0, 0, high, low, UDP, HOP_LIMIT]);
            put(both.as_flattened());
            sum(both.as_flattened())
        }
        _ => unreachable!("both are of one family"),
    };
    let header = [ports[0], ports[1], length].map(u16::to_be_bytes);
    let implied = [[0, UDP], length.to_be_bytes()];
    let all =
        checksum(address_sum + sum(implied.as_flattened()) + sum(header.as_flattened()) + sum(datagram));
    put(header.as_flattened());
    // Zero would say that there is none.
    put(&if all == [0; 2] { [0xff; 2] } else { all });
    put(datagram);
    at
}

/// Adds up words as RFC 1071 does, leaving the carries for later.
#[inline]
fn sum(bytes: &[u8]) -> u64 {
    let (words, rest) = bytes.as_chunks();
    let last = rest.iter().rev().fold(0, |word, byte| word << 8 | u64::from(*byte));
    words.iter().map(|word| u64::from(u32::from_le_bytes(*word))).sum::<u64>() + last
}

#[inline]
fn checksum(sum: u64) -> [u8; 2] {
    // A sum that is not zero folds to a number from 1 to 0xffff.
    (!(((sum - 1) % 0xffff + 1) as u16)).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use etherparse::PacketBuilder;

    use super::*;

    #[test]
    fn frames_are_those_of_a_general_builder_at_every_length_and_checksum() {
        let hop = Hop { from: [1, 2, 3, 4, 5, 6], to: [7, 8, 9, 10, 11, 12], mtu: 1500 };
        let bytes = Vec::from_iter((0..1452u32).map(|index| (index.wrapping_mul(0x9e37_79b9) >> 24) as u8));
        let lengths = (0..=bytes.len()).map(|length| (length, 9));
        for (length, port) in lengths.chain((0..=u16::MAX).map(|port| (5, port))) {
            for addresses in [["10.0.0.1", "203.0.113.250"], ["fd00::1", "2001:db8:ffff::fffe"]] {
                let (addresses, ethernet) = (
                    addresses.map(|address| address.parse().unwrap()),
                    PacketBuilder::ethernet2(hop.from, hop.to),
                );
                let packet = match addresses {
                    [IpAddr::V4(from), IpAddr::V4(to)] => {
                        ethernet.ipv4(from.octets(), to.octets(), HOP_LIMIT)
                    }
                    [IpAddr::V6(from), IpAddr::V6(to)] => {
                        ethernet.ipv6(from.octets(), to.octets(), HOP_LIMIT)
                    }
                    _ => unreachable!(),
                };
                let (mut expected, mut room) = (Vec::new(), [0xaa; 2048]);
                packet.udp(7100, port).write(&mut expected, &bytes[..length]).unwrap();
                let written = write(&hop, addresses, [7100, port], &bytes[..length], &mut room);
                assert_eq!(room[..written], expected);
            }
        }
    }
}
