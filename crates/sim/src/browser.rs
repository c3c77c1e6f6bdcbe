//! What a browser's connection adds to a plain one: TLS 1.3 and the upgrade to WebSocket, a round trip each.
//!
//! Only the sizes are modelled. Each message of the opening fits one packet.

/// The browser's hello, and then its last word on TLS with the request to upgrade.
pub(crate) const REQUESTS: [&[u8]; 2] = [&[0; 600], &[0; 500]];
/// The relay's hello with its certificate, and then its consent to the upgrade.
pub(crate) const ANSWERS: [&[u8]; 2] = [&[0; 1400], &[0; 150]];
/// What TLS and WebSocket add to each write.
pub(crate) const FRAMING_BYTES: usize = 26;
