//! WebSocket towards browsers: the same byte stream as over TCP, cut anywhere into binary messages.
//!
//! Any origin and path are accepted, since a relay serves the public and holds no credentials.

use std::io::{self, ErrorKind, Read, Write};

use data_encoding::BASE64URL_NOPAD;
use tickproof_feed::wire::UPGRADE;
use tickproof_protocol::AHEAD;
use tungstenite::handshake::machine::TryParse;
use tungstenite::handshake::server::{Request, create_response, write_response};
use tungstenite::http::HeaderValue;
use tungstenite::protocol::frame::coding::{CloseCode, Data, OpCode};
use tungstenite::protocol::frame::{CloseFrame, FrameHeader};
use tungstenite::protocol::{Role, WebSocketConfig, WebSocketContext};
use tungstenite::{Error, Message};

/// The longest HTTP request, which has room for the cookies of a shared domain.
const MAX_HANDSHAKE_BYTES: usize = 16 * 1024;
/// The longest message from a subscriber, which is held until it is whole.
const MAX_MESSAGE_BYTES: usize = 256 * 1024;
/// What every connection keeps for reading. Subscribers send little.
const READ_BYTES: usize = 256;
/// RFC 6455's limit on a control frame, less the code.
const MAX_REASON_BYTES: usize = 123;

/// All that any other request gets. A page from a relay could show anything, so a relay serves none.
/// A page of any origin may see that it has come, which shows that the relay is up.
const NO_PAGE: &[u8] =
    b"HTTP/1.1 426 Upgrade Required\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n\
    Connection: Upgrade, close\r\nContent-Type: text/plain\r\nCross-Origin-Resource-Policy: cross-origin\r\n\r\n\
    This is a tickproof relay. It speaks WebSocket and serves no pages.\n";

/// The server's side of one connection, without I/O.
#[derive(Debug, Default)]
pub struct WebSocket {
    /// The start of the HTTP request.
    request: Vec<u8>,
    /// There once the request has been answered.
    protocol: Option<WebSocketContext>,
    is_feed: bool,
    /// How many of the stream's next bytes the request has had [ahead](AHEAD).
    repeated: usize,
}

/// Stands in for the socket.
struct Buffers<'a> {
    unread: &'a [u8],
    out: &'a mut Vec<u8>,
}

impl WebSocket {
    /// Takes the connection's next bytes, from its very first. Appends the subscriber's stream to `plain`, and
    /// the answers that WebSocket itself owes to `out`.
    ///
    /// After an error, write `out` and close. [`ErrorKind::ConnectionAborted`] means that the peer said goodbye.
    pub fn receive(&mut self, bytes: &[u8], plain: &mut Vec<u8>, out: &mut Vec<u8>) -> io::Result<()> {
        let Some(protocol) = &mut self.protocol else {
            let rest =
                self.read_request(bytes, plain, out).inspect_err(|_| out.extend_from_slice(NO_PAGE))?;
            return rest.map_or(Ok(()), |rest| self.receive(&rest, plain, out));
        };
        let mut buffers = Buffers { unread: bytes, out };
        let (code, reason) = loop {
            match protocol.read(&mut buffers) {
                Ok(Message::Binary(message)) => {
                    let repeated = self.repeated.min(message.len());
                    self.repeated -= repeated;
                    plain.extend_from_slice(&message[repeated..]);
                }
                Ok(Message::Text(_)) => break (CloseCode::Unsupported, "only binary is understood".into()),
                Ok(_) => {}
                Err(Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(Error::ConnectionClosed) => return Err(ErrorKind::ConnectionAborted.into()),
                Err(error @ Error::Capacity(_)) => break (CloseCode::Size, error.to_string()),
                Err(error @ Error::Utf8(_)) => break (CloseCode::Invalid, error.to_string()),
                Err(error) => break (CloseCode::Protocol, error.to_string()),
            }
        };
        self.close_with(code, &reason, out);
        Err(invalid(reason))
    }

    /// Whether messages may be sent: the handshake has been answered, and neither end has closed.
    pub fn is_open(&self) -> bool {
        self.protocol.as_ref().is_some_and(WebSocketContext::can_write)
    }

    /// Whether the request was for the feed's protocol instead, and has been granted.
    pub fn is_feed(&self) -> bool {
        self.is_feed
    }

    /// Appends the last frame, unless one has been sent. Why the relay closes is said in the stream before.
    pub fn close(&mut self, out: &mut Vec<u8>) {
        self.close_with(CloseCode::Normal, "", out);
    }

    fn close_with(&mut self, code: CloseCode, reason: &str, out: &mut Vec<u8>) {
        let frame =
            CloseFrame { code, reason: reason[..reason.floor_char_boundary(MAX_REASON_BYTES)].into() };
        // It fails only after a close, when nothing more is owed.
        _ = self
            .protocol
            .as_mut()
            .map(|protocol| protocol.close(&mut Buffers { unread: &[], out }, Some(frame)));
    }

    /// Answers the request once it is whole, and returns what followed it.
    fn read_request(
        &mut self,
        bytes: &[u8],
        plain: &mut Vec<u8>,
        out: &mut Vec<u8>,
    ) -> io::Result<Option<Vec<u8>>> {
        self.request.extend_from_slice(bytes);
        let allowed = &self.request[..self.request.len().min(MAX_HANDSHAKE_BYTES)];
        let Some((length, mut request)) = Request::try_parse(allowed).map_err(invalid)? else {
            return if allowed.len() < MAX_HANDSHAKE_BYTES { Ok(None) } else { Err(invalid("long request")) };
        };
        if request.headers().get_all("host").iter().count() != 1 {
            return Err(invalid("a request must name one host"));
        } else if lists(&request, "upgrade", UPGRADE) {
            self.is_feed = true;
            write!(
                out,
                "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: {UPGRADE}\r\n\r\n"
            )?;
            return Ok(None);
        }
        // The library reads only the first line of each, and takes no list of protocols.
        for (header, token) in [("connection", "upgrade"), ("upgrade", "websocket")] {
            if lists(&request, header, token) {
                request.headers_mut().insert(header, HeaderValue::from_static(token));
            }
        }
        let ahead = request.uri().query().and_then(|query| query.strip_prefix(AHEAD)).unwrap_or_default();
        let ahead = BASE64URL_NOPAD.decode(ahead.as_bytes()).unwrap_or_default();
        write_response(out, &create_response(&request).map_err(invalid)?).map_err(invalid)?;
        plain.extend_from_slice(&ahead);
        self.repeated = ahead.len();
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_BYTES)
            .max_message_size(Some(MAX_MESSAGE_BYTES))
            .max_frame_size(Some(MAX_MESSAGE_BYTES));
        self.protocol = Some(WebSocketContext::new(Role::Server, Some(config)));
        Ok(Some(std::mem::take(&mut self.request).split_off(length)))
    }
}

/// Whether a header has `token` in its list, which may be spread over several lines.
fn lists(request: &Request, header: &str, token: &str) -> bool {
    let lines = request.headers().get_all(header).iter().filter_map(|line| line.to_str().ok());
    lines.flat_map(|line| line.split(',')).any(|item| item.trim().eq_ignore_ascii_case(token))
}

/// Appends the header of a binary message. Its `length` bytes must be written next, with nothing between.
///
/// The library would copy them, and keep a buffer as large as the largest for each connection.
pub fn start_message(length: usize, out: &mut Vec<u8>) {
    FrameHeader { opcode: OpCode::Data(Data::Binary), ..FrameHeader::default() }
        .format(length as u64, out)
        .expect("a vector takes any bytes");
}

impl Read for Buffers<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.is_empty() { Err(ErrorKind::WouldBlock.into()) } else { self.unread.read(buffer) }
    }
}

impl Write for Buffers<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.out.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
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

    fn binary(bytes: &[u8], last: bool) -> Vec<u8> {
        masked(Frame::message(bytes.to_vec(), OpCode::Data(Data::Binary), last))
    }

    #[test]
    fn the_stream_is_the_same_however_it_is_cut() {
        let stream: Vec<u8> = (0..=255).cycle().take(700).collect();
        let last = masked(Frame::message(stream[301..].to_vec(), OpCode::Data(Data::Continue), true));
        let wire =
            [REQUEST, &binary(&stream[..301], false), &masked(Frame::ping(&b"hi"[..])), &last].concat();
        for size in 1..=wire.len() {
            let (mut socket, mut plain, mut out) = (WebSocket::default(), Vec::new(), Vec::new());
            wire.chunks(size).for_each(|bytes| socket.receive(bytes, &mut plain, &mut out).unwrap());
            assert_eq!(plain, stream);
            assert!(out.starts_with(b"HTTP/1.1 101") && out.ends_with(b"\r\n\r\n\x8a\x02hi"));
        }
    }

    #[test]
    fn bytes_in_the_request_are_read_at_once_and_only_once() {
        for (query, ahead) in
            [("tickproof=YWJj", "abc"), ("tickproof=", ""), ("tickproof=%", ""), ("key=YWJj", "")]
        {
            let request = String::from_utf8_lossy(REQUEST).replace("GET / ", &format!("GET /a?{query} "));
            let (mut socket, mut plain, mut out) = (WebSocket::default(), Vec::new(), Vec::new());
            socket.receive(request.as_bytes(), &mut plain, &mut out).unwrap();
            assert_eq!(plain, ahead.as_bytes());
            for message in [b"ab", b"cd", b"ef"] {
                socket.receive(&binary(message, true), &mut plain, &mut out).unwrap();
            }
            assert_eq!(plain, b"abcdef");
        }
    }

    #[test]
    fn other_http_gets_no_page() {
        let long = [&b"GET /"[..], &[b'a'; MAX_HANDSHAKE_BYTES]].concat();
        for wire in [&b"GET / HTTP/1.1\r\nHost: relay\r\n\r\n"[..], &long] {
            let mut out = Vec::new();
            let error = WebSocket::default().receive(wire, &mut Vec::new(), &mut out).unwrap_err();
            assert_eq!((error.kind(), &out[..]), (ErrorKind::InvalidData, NO_PAGE));
        }
    }

    #[test]
    fn a_handshake_is_read_by_the_rules_of_http() {
        for (usual, other, answer) in [
            ("Connection: Upgrade", "Connection: TE\r\nconnection: a,\tUPGRADE", " 101 "),
            ("Upgrade: websocket", "Upgrade: h2c, WebSocket", " 101 "),
            ("Upgrade: websocket", "Upgrade: h2c\r\nUpgrade: websocket", " 101 "),
            ("Upgrade: websocket", "Upgrade: h2c, Tickproof-Feed", "Upgrade: tickproof-feed"),
            ("Upgrade: websocket", "Upgrade: websockets", " 426 "),
            ("Connection: Upgrade", "Connection: TE", " 426 "),
            ("Host: relay\r\n", "", " 426 "),
            ("Version: 13", "Version: 25", "\r\nSec-WebSocket-Version: 13\r\n"),
        ] {
            let (request, mut out) = (String::from_utf8_lossy(REQUEST).replace(usual, other), Vec::new());
            _ = WebSocket::default().receive(request.as_bytes(), &mut Vec::new(), &mut out);
            assert!(String::from_utf8_lossy(&out).contains(answer), "{request}");
        }
    }

    #[test]
    fn a_close_carries_the_code_for_its_cause() {
        let reserved = |bit: u8| [&[0x82 | bit], &binary(b"a", true)[1..]].concat();
        let goodbye = masked(Frame::close(Some(CloseFrame { code: CloseCode::Away, reason: "".into() })));
        let bad = ErrorKind::InvalidData;
        for (frame, kind, code) in [
            (masked(Frame::message("a", OpCode::Data(Data::Text), true)), bad, 1003),
            (b"\x82\x01a".to_vec(), bad, 1002),
            (masked(Frame::ping(vec![0; 126])), bad, 1002),
            (masked(Frame::message("a", OpCode::Data(Data::Continue), true)), bad, 1002),
            (reserved(0x10), bad, 1002),
            (reserved(0x20), bad, 1002),
            (reserved(0x40), bad, 1002),
            (binary(&vec![0; MAX_MESSAGE_BYTES + 1], true), bad, 1009),
            (goodbye, ErrorKind::ConnectionAborted, 1001u16),
        ] {
            let (mut socket, mut plain, mut out) = (WebSocket::default(), Vec::new(), Vec::new());
            socket.receive(REQUEST, &mut plain, &mut Vec::new()).unwrap();
            assert_eq!(socket.receive(&frame, &mut plain, &mut out).unwrap_err().kind(), kind);
            assert_eq!((out[0], out[1] as usize, &out[2..4]), (0x88, out.len() - 2, &code.to_be_bytes()[..]));
            assert!(plain.is_empty() && !socket.is_open());
        }
    }
}
