//! No decoder panics, and a relay's frame that decodes has no other encoding.
#![no_main]

use tickproof_core::evidence::{Evidence, split_frame};
use tickproof_core::{Cursor, Epoch, FeedFile, recording};
use tickproof_feed::wire as feed;
use tickproof_fuzz::random;
use tickproof_protocol::{Datagram, Extensions, Plain, Reply, Request, Tag, extensions};
use tickproof_relay::websocket::WebSocket;
use tickproof_session::recording::{Replay, whole_frames};

const HANDSHAKE: &[u8] = b"GET / HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
    Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";

extensions! {
    #[derive(Debug, PartialEq)]
    struct Sample in Plain {
        1 epoch: Epoch,
        2 cursor: Cursor,
        130 epochs: Vec<Epoch>,
    }
}

fn assert_canonical(bytes: &[u8], encode: impl FnOnce(&mut Vec<u8>)) {
    let mut frame = Vec::new();
    encode(&mut frame);
    assert_eq!(split_frame(&frame, usize::MAX), Ok(Some((bytes, frame.len()))));
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(request) = Request::decode(bytes) {
        let datagram = request.to_datagram(Tag(0));
        assert_eq!(Request::from_datagram(&datagram), Ok((Tag(0), request)));
    }
    if let Ok(extensions) = Sample::read(bytes) {
        let mut known = Vec::new();
        extensions.put(&mut known);
        assert!(known.len() <= bytes.len());
        assert_eq!(Sample::read(&known), Ok(extensions));
    }
    // Extensions that are skipped are not written again.
    if let Some(reply) = Reply::decode(bytes).ok().filter(|reply| !matches!(reply, Reply::Extensions(_))) {
        assert_canonical(bytes, |out| reply.encode(out));
    }
    if let Ok(evidence) = Evidence::decode(bytes) {
        assert_canonical(bytes, |out| evidence.encode(out));
    }
    _ = Datagram::decode(bytes);
    _ = feed::Request::decode(&bytes::Bytes::copy_from_slice(bytes)).map(|request| request.frame());
    _ = feed::Reply::decode(&bytes::Bytes::copy_from_slice(bytes)).map(|reply| reply.frame());
    if let Some(key) = feed::key_of(bytes)
        && let Ok(Some(feed::Datagram::Piece(piece))) =
            feed::Channel::new(key).read_datagram(&bytes::Bytes::copy_from_slice(bytes))
    {
        _ = feed::Assembly::default().add(piece);
    }
    _ = str::from_utf8(bytes).map(str::parse::<FeedFile>);

    let recording = [&recording::header(&random::feed()), bytes].concat();
    _ = whole_frames(&recording);
    _ = Replay::new(random::feed(), 0).read(&recording, &mut Vec::new());

    for opening in [&HANDSHAKE[..4], HANDSHAKE] {
        let mut socket = WebSocket::default();
        let mut pieces = [opening].into_iter().chain(bytes.chunks(7));
        _ = pieces.try_for_each(|piece| socket.receive(piece, &mut Vec::new(), &mut Vec::new()));
    }
});
