//! Carries the operator's own relays through a backup, so that a restore waits for those that no `node.toml` names.
//!
//! They are the ones that have called a member. A node reads them only when it starts in doubt, so one that no longer
//! runs is in no later backup once the members have restarted. A member in doubt also waits for those that the others
//! know of. It does not pass them on, or restarting the nodes one at a time would never give one up.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::admin::Order;
use crate::backup_folder::store;
use crate::gaps::Question;
use crate::member::NodeId;
use crate::operator::Operator;
use crate::peer::{GREETING_TIME, Peer, Service};
use crate::shared::Shared;

/// In a backup and in a restored node's folder, with an address on each line.
pub(crate) const OWN_RELAYS_FILE: &str = "own-relays.txt";

/// How often a member in doubt asks each other, which may have restarted with fewer.
const ASK_EVERY: Duration = Duration::from_millis(500);

/// Those that each other member has last named, while this node is in doubt.
pub(crate) type Told = Mutex<BTreeMap<NodeId, Vec<String>>>;

/// Those that this node's files name, or that have called it.
pub(crate) fn at_first_hand(shared: &Shared) -> Vec<String> {
    [shared.upstreams.clone(), shared.outlet.server.own_relays()].concat()
}

/// All that it knows of.
pub(crate) fn known(shared: &Shared) -> Vec<String> {
    let told = Vec::from_iter(shared.own_relays_told.lock().values().flatten().cloned());
    [at_first_hand(shared), told].concat()
}

/// Keeps [`Told`] true, for ever.
pub(crate) async fn learn(shared: &Shared) {
    let keep_asking = |mut peer: Peer| async move {
        loop {
            if !shared.agreement.doubt.is_own() {
                shared.own_relays_told.lock().clear();
            } else if let Ok(relays) = peer.call(&Question::OwnRelays, GREETING_TIME).await {
                shared.own_relays_told.lock().insert(peer.id, relays);
            }
            sleep(ASK_EVERY).await;
        }
    };
    shared.dialer.with_each(shared.consensus.members(), Service::Gaps, keep_asking).await;
}

impl Operator {
    /// Those that have called any member that answers. One of the release before hangs up.
    pub(crate) async fn own_relays(&self) -> BTreeSet<String> {
        self.ask_each::<Vec<String>>(&Order::OwnRelays, |_| true).await.into_iter().flatten().collect()
    }
}

pub(crate) fn read(dir: &Path) -> Result<BTreeSet<String>> {
    let path = dir.join(OWN_RELAYS_FILE);
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    Ok(String::from_utf8_lossy(&bytes).split_whitespace().map(String::from).collect())
}

/// A feed that has never had any gets no file.
pub(crate) fn write(dir: &Path, relays: &BTreeSet<String>) -> Result<()> {
    if read(dir)? == *relays {
        return Ok(());
    }
    let lines: String = relays.iter().map(|relay| format!("{relay}\n")).collect();
    store(&dir.join(OWN_RELAYS_FILE), lines.as_bytes())
}
