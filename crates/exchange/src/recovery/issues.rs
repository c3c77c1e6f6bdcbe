//! Tells a member which relays' credentials were replaced while it was down, or before it got its disk.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::sleep;

use crate::peer::{GREETING_TIME, Peer, Service};
use crate::recovery::questions::Question;
use crate::recovery::state::Recovery;

const ASK_EVERY: Duration = Duration::from_secs(1);

/// Keeps asking the other members.
pub(crate) async fn learn(node: &Recovery) {
    let ask = |mut peer: Peer| async move {
        loop {
            let issues = peer.call::<BTreeMap<String, u64>>(&Question::Issues, GREETING_TIME).await;
            for (address, issued_ms) in issues.unwrap_or_default() {
                node.outlet.server.note_issue(&address, issued_ms);
            }
            sleep(ASK_EVERY).await;
        }
    };
    node.dialer.with_each(node.consensus.members(), Service::Gaps, ask).await;
}
