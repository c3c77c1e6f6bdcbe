//! As much of NATS's and Valkey's protocols as publishing and subscribing take. The others send Valkey's strings.

use std::io::Write;

use anyhow::{Result, bail};

use super::Peer;

/// Starts a frame, so that it is not taken for one of the protocols' own strings.
const MARK: u8 = 0xff;
/// The mark, the topic and the tick. The rest of a frame is filling, since no peer compresses.
const HEADER_BYTES: usize = 9;

/// Something that a server sent.
#[derive(Debug, PartialEq, Eq)]
pub enum Item {
    Frame { topic: u32, tick: u32, length: usize },
    Ping,
    Other,
}

/// What a client says first. A bare loop is told which seat is calling.
pub fn greeting(peer: Peer, seat: u32) -> Vec<u8> {
    match peer {
        Peer::Floor | Peer::Datagrams | Peer::Frames => seat.to_le_bytes().into(),
        Peer::Nats | Peer::NatsWss => b"CONNECT {\"verbose\":false,\"pedantic\":false}\r\n".into(),
        Peer::Valkey | Peer::Uws | Peer::UwsJson => Vec::new(),
    }
}

/// Starts or ends a subscription.
pub fn subscription(peer: Peer, topic: u32, starts: bool) -> String {
    match (peer, starts) {
        (Peer::Floor | Peer::Datagrams | Peer::Frames, _) => String::new(),
        (Peer::Nats | Peer::NatsWss, true) => format!("SUB {topic} {topic}\r\n"),
        (Peer::Nats | Peer::NatsWss, false) => format!("UNSUB {topic}\r\n"),
        (Peer::Uws | Peer::UwsJson, true) => format!("+{topic}\n"),
        (Peer::Uws | Peer::UwsJson, false) => format!("-{topic}\n"),
        (Peer::Valkey, true) => format!("SUBSCRIBE {topic}\r\n"),
        (Peer::Valkey, false) => format!("UNSUBSCRIBE {topic}\r\n"),
    }
}

/// Appends what publishes a frame, or for a bare loop the frame as it is delivered.
pub fn put_frame(out: &mut Vec<u8>, peer: Peer, topic: u32, tick: u32, length: u32) {
    let length = HEADER_BYTES.max(length as usize);
    let _ = match peer {
        Peer::Floor | Peer::Datagrams | Peer::Frames => write!(out, "${length}\r\n"),
        Peer::Uws | Peer::UwsJson => {
            let line = format!("${length}\r\n");
            out.extend([topic, (line.len() + length + 2) as u32].map(u32::to_le_bytes).as_flattened());
            write!(out, "{line}")
        }
        Peer::Nats | Peer::NatsWss => write!(out, "PUB {topic} {length}\r\n"),
        Peer::Valkey => {
            write!(out, "*3\r\n$7\r\nPUBLISH\r\n${}\r\n{topic}\r\n${length}\r\n", topic.to_string().len())
        }
    };
    let end = out.len() + length;
    out.extend([MARK].into_iter().chain(topic.to_le_bytes()).chain(tick.to_le_bytes()));
    out.resize(end, 0);
    out.extend_from_slice(b"\r\n");
}

/// The first item of `bytes` and its length, or `None` if it is not whole yet.
pub fn split_item(bytes: &[u8]) -> Result<Option<(Item, usize)>> {
    let Some(line_end) = bytes.iter().position(|byte| *byte == b'\n') else { return Ok(None) };
    let (line, rest) = (str::from_utf8(&bytes[..line_end])?.trim_end(), &bytes[line_end + 1..]);
    let length: usize = match line.as_bytes() {
        [b'$', ..] => line[1..].parse()?,
        [b'M', ..] => line.rsplit(' ').next().unwrap_or_default().parse()?,
        [b'-', ..] => bail!("the server says {line:?}"),
        text => return Ok(Some((if text == b"PING" { Item::Ping } else { Item::Other }, line_end + 1))),
    };
    let item = match rest.get(..length + 2) {
        None => return Ok(None),
        Some(&[MARK, a, b, c, d, e, f, g, h, ..]) => Item::Frame {
            topic: u32::from_le_bytes([a, b, c, d]),
            tick: u32::from_le_bytes([e, f, g, h]),
            length,
        },
        Some(_) => Item::Other,
    };
    Ok(Some((item, line_end + length + 3)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_is_found_only_once_it_is_whole() {
        let mut floor = Vec::new();
        put_frame(&mut floor, Peer::Floor, 10, 7, 20);
        let nats = [b"MSG 10 10 20\r\n", &floor[5..]].concat();
        for bytes in [floor, nats] {
            assert!((0..bytes.len()).all(|cut| split_item(&bytes[..cut]).unwrap().is_none()));
            let frame = Item::Frame { topic: 10, tick: 7, length: 20 };
            assert_eq!(split_item(&bytes).unwrap(), Some((frame, bytes.len())));
        }
        assert!(split_item(b"-ERR 'Slow Consumer'\r\n").is_err());
    }
}
