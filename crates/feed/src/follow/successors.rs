//! Learns who has taken the place of a relay's upstreams, so that a relay outlives the members that it started with.
//!
//! Nothing signs this, and an upstream needs no trust. A successor is only dialled in turn with the address that it stands
//! in for, so a false one cuts nobody off. Other companies' relays are never asked, since one could name itself while the
//! exchange is down.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use tickproof_disk::{Readers, RealDisk, replace};
use tickproof_protocol::RelayList;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::context::{Context, Done};
use crate::caller::Source;
use crate::node::Node;
use crate::wire::{Reply, Request};

/// The pause between calls while an upstream has no link, and how many of those pass between calls otherwise.
const PAUSE: Duration = Duration::from_secs(1);
const PAUSES_WHILE_WELL: usize = 10;
/// Far more than any feed has.
const MAX_UPSTREAMS: usize = 64;

/// What is known of the nodes that can stand in for each other.
#[derive(Clone, Default, PartialEq, Eq)]
struct Peers {
    /// The last answer.
    current: Vec<String>,
    /// The given upstreams that are or were members. Any other that was given is meant as it is.
    members: Vec<String>,
}

impl Peers {
    /// An address on each line, with an empty line between the lists.
    fn parse(text: &str) -> Self {
        let (current, members) = text.split_once("\n\n").unwrap_or((text, ""));
        let [current, members] = [current, members].map(|list| list.lines().map(String::from).collect());
        Self { current, members }
    }

    fn text(&self) -> String {
        [&self.current, &self.members].map(|list| list.join("\n")).join("\n\n")
    }

    fn is_sound(&self) -> bool {
        let is_sound = |address: &String| {
            (1..=RelayList::MAX_ADDRESS_BYTES).contains(&address.len()) && !address.contains(char::is_control)
        };
        (1..=MAX_UPSTREAMS).contains(&self.current.len()) && self.current.iter().all(is_sound)
    }
}

/// If the relay `follows_file`, any of its upstreams can have a successor. Otherwise only members can.
pub(super) async fn keep(context: Arc<Context>, dir: PathBuf, follows_file: bool) {
    let Context { node, sources, .. } = &*context;
    let path = dir.join(if follows_file { "upstreams.txt" } else { "members.txt" });
    let mut known = Peers::parse(&std::fs::read_to_string(&path).unwrap_or_default());
    if known.is_sound() {
        adopt(&context, &known, follows_file);
    }
    for turn in 0.. {
        sleep(PAUSE).await;
        let mut askable = Vec::from_iter(sources.iter().filter(|it| it.is_linked()).map(Source::address));
        if askable.len() == sources.len() && turn % PAUSES_WHILE_WELL > 0 {
            continue;
        } else if !follows_file {
            // It may have been given only the member that has gone.
            askable.extend(known.current.iter().cloned());
        }
        let Some(address) = askable.choose(&mut rand::rng()).cloned() else { continue };
        let Ok(Some(current)) = timeout(2 * PAUSE, ask(node, address, !follows_file)).await else { continue };
        let is_member =
            |given: &&str| !follows_file && known.members.iter().chain(&current).any(|it| it == given);
        let members = sources.iter().map(Source::given).filter(is_member).map(String::from).collect();
        let peers = Peers { current, members };
        if peers.is_sound() && peers != known {
            adopt(&context, &peers, follows_file);
            let (path, text) = (path.clone(), peers.text());
            let write = move || replace(&RealDisk, &path, text.as_bytes(), Readers::All);
            if let Ok(Err(error)) = spawn_blocking(write).await {
                tracing::warn!(%error, "cannot store the upstreams");
            }
            known = peers;
        }
    }
}

/// The nodes that the one at `address` says that it is among.
async fn ask(node: &Node, address: String, must_be_member: bool) -> Option<Vec<String>> {
    // An older release hangs up, which must not count against the source.
    let call = Source::new(address, false);
    let Reply::Upstreams(peers) = call.call(node, &Request::Upstreams).await.ok()? else { return None };
    let counts = peers.contains(&call.address()) && (!must_be_member || call.is_member(node).await?);
    counts.then_some(peers)
}

/// Gives each source that has gone a peer that no source has.
fn adopt(
    Context { node, sources, done, .. }: &Context,
    Peers { current, members }: &Peers,
    follows_file: bool,
) {
    let has_gone = |source: &&Source| {
        (follows_file || members.iter().any(|it| it == source.given()))
            && !current.iter().any(|it| source.is_at(it))
    };
    let gone = Vec::from_iter(sources.iter().filter(has_gone));
    let new = Vec::from_iter(current.iter().filter(|it| !sources.iter().any(|source| source.is_at(it))));
    for (source, successor) in gone.into_iter().zip(new) {
        tracing::info!(upstream = source.address(), successor, "an upstream has been replaced");
        source.set_successor(successor.clone());
    }
    if follows_file && *current != node.upstreams() {
        node.set_upstreams(current.clone());
        _ = done.send(Done::Upstreams);
    }
}
