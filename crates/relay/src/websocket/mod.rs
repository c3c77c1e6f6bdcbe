//! WebSocket towards browsers: the same byte stream as over TCP, cut anywhere into binary messages.
//!
//! Any origin and path are accepted, since a relay serves the public and holds no credentials.

mod upgraded;

use std::io::{self, Cursor, ErrorKind};

use tungstenite::handshake::machine::TryParse;
use tungstenite::handshake::server::{Request, create_response, write_response};
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

pub use self::upgraded::Upgraded;

/// How a browser's connection starts, where another's has its preamble.
pub const OPENING: [u8; 4] = *b"GET ";

/// The longest HTTP request, which has room for the cookies of a shared domain.
const MAX_HANDSHAKE_BYTES: usize = 16 * 1024;
/// RFC 6455's limit on a control frame.
const MAX_CONTROL_BYTES: u64 = 125;

/// All that any other request gets. A page from a relay could show anything, so a relay serves none.
const NO_PAGE: &[u8] = b"HTTP/1.1 426 Upgrade Required\r\nUpgrade: websocket\r\nConnection: close\r\n\
    Content-Type: text/plain\r\n\r\nThis is a tickproof relay. It speaks WebSocket and serves no pages.\n";

/// The server's side of one connection, without I/O. It buffers no message, so their size needs no limit.
#[derive(Debug, Default)]
pub struct WebSocket {
    open: bool,
    /// The start of a request, a frame header or a control frame.
    partial: Vec<u8>,
    /// The bytes that the current data frame still has, and their mask.
    remaining: u64,
    mask: [u8; 4],
}

impl WebSocket {
    /// Takes the connection's next bytes, from its very first. Appends the subscriber's stream to `plain`, and
    /// the answers that WebSocket itself owes to `out`.
    ///
    /// After an error, write `out` and close. [`ErrorKind::ConnectionAborted`] means that the peer said goodbye.
    pub fn receive(&mut self, bytes: &[u8], plain: &mut Vec<u8>, out: &mut Vec<u8>) -> io::Result<()> {
        let joined = [&std::mem::take(&mut self.partial), bytes].concat();
        let mut rest = joined.as_slice();
        while !rest.is_empty() {
            let used = match (self.open, self.remaining) {
                (false, _) => self.read_request(rest, out).inspect_err(|_| out.extend_from_slice(NO_PAGE))?,
                (true, 0) => self.read_header(rest, out)?,
                (true, _) => Some(self.read_payload(rest, plain)),
            };
            let Some(used) = used else { break };
            rest = &rest[used..];
        }
        self.partial = rest.to_vec();
        Ok(())
    }

    /// Whether the handshake has been answered. No message may be sent before.
    pub fn is_open(&self) -> bool {
        self.open
    }

    fn read_request(&mut self, bytes: &[u8], out: &mut Vec<u8>) -> io::Result<Option<usize>> {
        let allowed = &bytes[..bytes.len().min(MAX_HANDSHAKE_BYTES)];
        let Some((length, request)) = Request::try_parse(allowed).map_err(invalid)? else {
            return if allowed.len() < MAX_HANDSHAKE_BYTES { Ok(None) } else { Err(invalid("long request")) };
        };
        write_response(out, &create_response(&request).map_err(invalid)?).map_err(invalid)?;
        self.open = true;
        Ok(Some(length))
    }

    fn read_header(&mut self, bytes: &[u8], out: &mut Vec<u8>) -> io::Result<Option<usize>> {
        let mut cursor = Cursor::new(bytes);
        let Some((header, length)) = FrameHeader::parse(&mut cursor).map_err(invalid)? else {
            return Ok(None);
        };
        let start = cursor.position() as usize;
        self.mask = header.mask.ok_or_else(|| invalid("an unmasked frame"))?;
        let control = match header.opcode {
            OpCode::Data(Data::Binary | Data::Continue) => {
                self.remaining = length;
                return Ok(Some(start));
            }
            OpCode::Control(control) if length <= MAX_CONTROL_BYTES => control,
            _ => return Err(invalid("only binary messages are understood")),
        };
        let Some(payload) = bytes[start..].get(..length as usize) else { return Ok(None) };
        match control {
            Control::Ping => {
                put_header(OpCode::Control(Control::Pong), payload.len(), out);
                out.extend(unmask(payload, self.mask));
            }
            Control::Close => {
                put_header(header.opcode, 0, out);
                return Err(ErrorKind::ConnectionAborted.into());
            }
            _ => {}
        }
        Ok(Some(start + payload.len()))
    }

    fn read_payload(&mut self, bytes: &[u8], plain: &mut Vec<u8>) -> usize {
        let length = self.remaining.min(bytes.len() as u64) as usize;
        plain.extend(unmask(&bytes[..length], self.mask));
        self.remaining -= length as u64;
        self.mask.rotate_left(length % 4);
        length
    }
}

/// Appends the header of a binary message. Its `length` bytes must be written next, with nothing between.
pub fn start_message(length: usize, out: &mut Vec<u8>) {
    put_header(OpCode::Data(Data::Binary), length, out);
}

fn put_header(opcode: OpCode, length: usize, out: &mut Vec<u8>) {
    FrameHeader { opcode, ..FrameHeader::default() }
        .format(length as u64, out)
        .expect("a vector takes any bytes");
}

fn unmask(bytes: &[u8], mask: [u8; 4]) -> impl Iterator<Item = u8> {
    bytes.iter().enumerate().map(move |(index, byte)| byte ^ mask[index % 4])
}

fn invalid(error: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error.to_string())
}

#[cfg(test)]
mod tests {
    use tungstenite::protocol::frame::Frame;

    use super::*;

    const REQUEST: &[u8] = b"GET / HTTP/1.1\r\nHost: relay\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
        Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n";

    fn masked(mut frame: Frame) -> Vec<u8> {
        let mut bytes = Vec::new();
        frame.header_mut().mask = Some([1, 22, 133, 244]);
        frame.format(&mut bytes).unwrap();
        bytes
    }

    #[test]
    fn the_stream_is_the_same_however_it_is_cut() {
        let stream: Vec<u8> = (0..=255).cycle().take(700).collect();
        let first = masked(Frame::message(stream[..301].to_vec(), OpCode::Data(Data::Binary), false));
        let last = masked(Frame::message(stream[301..].to_vec(), OpCode::Data(Data::Continue), true));
        let wire = [REQUEST, &first, &masked(Frame::ping(&b"hi"[..])), &last].concat();
        for size in 1..=wire.len() {
            let (mut socket, mut plain, mut out) = (WebSocket::default(), Vec::new(), Vec::new());
            wire.chunks(size).for_each(|bytes| socket.receive(bytes, &mut plain, &mut out).unwrap());
            assert_eq!(plain, stream);
            assert!(out.starts_with(b"HTTP/1.1 101") && out.ends_with(b"\r\n\r\n\x8a\x02hi"));
        }
    }

    #[test]
    fn anything_else_is_refused() {
        let refusal = |wire: &[&[u8]]| {
            let mut out = Vec::new();
            (WebSocket::default().receive(&wire.concat(), &mut Vec::new(), &mut out).unwrap_err().kind(), out)
        };
        let no_page = (ErrorKind::InvalidData, NO_PAGE.to_vec());
        assert_eq!(refusal(&[b"GET / HTTP/1.1\r\nHost: relay\r\n\r\n"]), no_page);
        assert_eq!(refusal(&[b"GET /", &[b'a'; MAX_HANDSHAKE_BYTES]]), no_page);
        let text = masked(Frame::message("a", OpCode::Data(Data::Text), true));
        for frame in [&text[..], b"\x82\x01a", &masked(Frame::ping(vec![0; 126]))] {
            assert_eq!(refusal(&[REQUEST, frame]).0, ErrorKind::InvalidData);
        }
        assert_eq!(refusal(&[REQUEST, &masked(Frame::close(None))]).0, ErrorKind::ConnectionAborted);
    }
}
