//! Carries the operator's own relays through a backup, so that a restore waits for those that no `node.toml` names.
//!
//! They are the ones that have called a member. Only restored members have the backup's list, so a member in doubt asks
//! each other for its own, and keeps them all on its disk until the doubt ends. So one that no longer runs is in no later
//! backup once the members have restarted. `tests/model/own_relays.rs` checks the rules.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use crate::admin::Order;
use crate::member::NodeId;
use crate::operator::Operator;
use crate::peer::{GREETING_TIME, Peer, Service};
use crate::recovery::backup_folder::store;
use crate::recovery::missing_files::Question;
use crate::shared::Shared;

/// In a backup and in the folder of a node that is in doubt, with an address on each line.
pub(crate) const OWN_RELAYS_FILE: &str = "own-relays.txt";

/// How often a member in doubt asks each other, and looks for new callers.
const ASK_EVERY: Duration = Duration::from_millis(500);

/// How often a node looks whether it has its floor.
const POLL: Duration = Duration::from_millis(10);

/// The members that have named theirs since this node got its floor. One that answered before may have been restored since.
pub(crate) type Tellers = Mutex<BTreeSet<NodeId>>;

/// Those that this node's files or the members name, or that have called it.
pub(crate) fn known(shared: &Shared) -> Vec<String> {
    [shared.upstreams.clone(), shared.outlet.server.own_relays()].concat()
}

/// Asks the members while this node is in doubt, and stores all that it knows of in `dir` while that doubt would outlast a
/// restart. Returns only if the disk fails.
pub(crate) async fn learn(shared: &Shared, dir: PathBuf) -> Result<()> {
    let (doubt, server) = (&shared.agreement.doubt, &shared.outlet.server);
    let (tell, mut told) = mpsc::channel::<(Option<NodeId>, Vec<String>)>(1);
    let keep_asking = |mut peer: Peer| {
        let tell = tell.clone();
        async move {
            loop {
                let has_floor = shared.consensus.has_floor();
                if doubt.is_own()
                    && let Ok(relays) = peer.call(&Question::OwnRelays, GREETING_TIME).await
                {
                    tell.send((has_floor.then_some(peer.id), relays)).await.ok();
                }
                let next = Instant::now() + ASK_EVERY;
                while Instant::now() < next && shared.consensus.has_floor() == has_floor {
                    sleep(if has_floor { ASK_EVERY } else { POLL }).await;
                }
            }
        }
    };
    let keep = async {
        let mut stored = None;
        loop {
            let (teller, named) = timeout(ASK_EVERY, told.recv()).await.ok().flatten().unzip();
            let relays =
                BTreeSet::from_iter(server.own_relays().into_iter().chain(named.unwrap_or_default()));
            let wanted = doubt.is_marked().then(|| relays.clone());
            if stored.as_ref() != Some(&wanted) {
                let dir = dir.clone();
                stored =
                    Some(spawn_blocking(move || keep_only(&dir, wanted.as_ref()).map(|()| wanted)).await??);
            }
            server.note_own_relays(relays);
            shared.own_relay_tellers.lock().extend(teller.flatten());
        }
    };
    tokio::select! {
        () = shared.dialer.with_each(shared.consensus.members(), Service::Gaps, keep_asking) => Ok(()),
        failed = keep => failed,
    }
}

/// Stores these, or removes the file. One that stays only makes a later doubt wait for more.
fn keep_only(dir: &Path, relays: Option<&BTreeSet<String>>) -> Result<()> {
    let Some(relays) = relays else {
        fs::remove_file(dir.join(OWN_RELAYS_FILE)).ok();
        return Ok(());
    };
    write(dir, relays)
}

/// Says so while this node may have lost its log, and another that may have been restored has not named its own relays.
pub(crate) fn untold(shared: &Shared) -> Option<String> {
    let doubt = &shared.agreement.doubt;
    let [unready, _] = doubt.others();
    let id = *unready.difference(&shared.own_relay_tellers.lock()).next().filter(|_| doubt.is_marked())?;
    Some(format!(
        "no answer from exchange-{id}, whose backup may name relays of your own that this node does not know of. Start \
         it; or, to give up what only those hold, restart this node with --vouch"
    ))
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
