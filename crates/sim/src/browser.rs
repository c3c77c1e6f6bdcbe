//! What a browser's connection adds to a plain one: TLS 1.3 and the upgrade to WebSocket, a round trip each.
//!
//! Only the sizes are modelled. Each message of the opening fits one packet, but for those bytes.

/// The browser's hello, and then its last word on TLS with the request to upgrade.
pub(crate) const REQUESTS: [&[u8]; 2] = [&[0; 600], &[0; 500]];
/// The same request when `first` bytes of the stream follow it, as a page's URL has them. They are sent again once the
/// relay has consented.
pub(crate) fn upgrade(first: &[u8]) -> Vec<u8> {
    [&(first.len() as u16).to_le_bytes(), &REQUESTS[1][2..], first].concat()
}

/// The relay's hello with its certificate, and then its consent to the upgrade.
pub(crate) const ANSWERS: [&[u8]; 2] = [&[0; 1400], &[0; 150]];
/// What TLS and WebSocket add to each write.
pub(crate) const FRAMING_BYTES: usize = 26;
