//! What the status of a web server in front of a relay means.

use tickproof_core::Refusal;
use tickproof_protocol::Reply;

/// If the HTTP status that came in place of a WebSocket is a refusal, the frame in which a relay would have said that.
/// Any other status is an outage, since it may pass by itself.
pub fn front_refusal(status: u16) -> Option<Vec<u8>> {
    matches!(status, 401 | 403).then(|| {
        let (mut frame, reason) = (Vec::new(), &format!("its web server answered with status {status}"));
        Reply::Refused { id: None, refusal: Refusal::Unauthorized, reason }.encode(&mut frame);
        frame
    })
}
