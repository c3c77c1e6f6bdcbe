//! Learns who has taken the place of a relay's upstreams, so that a relay outlives the members that it started with.
//!
//! An upstream's own answer is not signed, and needs no trust. A successor is only dialled in turn with the address that it
//! stands in for, and only once that has no link or no epoch comes at all. While no epoch comes, the relay goes by the
//! signed lineup, which the leader brings and other companies' relays hold. Their own word never counts, since one could
//! name itself.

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
use crate::visit::Visit;
use crate::wire::credentials::Holder;
use crate::wire::{Lineup, Reply, Request};

/// The pause between calls while an upstream has no link or no epoch comes, and how many of those pass between calls
/// otherwise.
const PAUSE: Duration = Duration::from_secs(1);
const PAUSES_WHILE_WELL: usize = 10;
/// Far more than any feed has.
const MAX_UPSTREAMS: usize = 64;

/// What is known of the nodes that can stand in for each other.
#[derive(Clone, Default, PartialEq, Eq)]
struct Peers {
    /// The last answer.
    current: Vec<String>,
    /// The given upstreams that are or were members. Any other `--upstream` is meant as it is. Those of the feed file count together.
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

/// If the relay `follows_file`, any of its upstreams can have a successor. Otherwise only members can, and
/// `members` are those that are known to be such from the start.
pub(super) async fn keep(context: Arc<Context>, dir: PathBuf, members: Vec<String>) {
    let Context { ref node, ref sources, follows_file, .. } = *context;
    let path = dir.join(if follows_file { "upstreams.txt" } else { "members.txt" });
    let mut known = Peers::parse(&std::fs::read_to_string(&path).unwrap_or_default());
    if !members.is_empty() {
        known.members = members;
    }
    let is_known =
        |source: &Source| known.current.iter().chain(&known.members).any(|it| it == source.given());
    if follows_file && !known.members.is_empty() && !sources.iter().any(is_known) {
        // A new feed file names others: the operator's own, or members that have come and gone. The lineup tells which.
        known = Peers::default();
    } else if known.is_sound() {
        adopt(&context, &known, follows_file);
    }
    for turn in 0.. {
        sleep(PAUSE).await;
        let mut askable = Vec::from_iter(sources.iter().filter_map(Source::link));
        if askable.len() < sources.len() || stands_still(&context) {
            // All that it is linked to may have been replaced.
            askable.extend(known.current.iter().cloned());
        } else if turn % PAUSES_WHILE_WELL > 0 {
            continue;
        } else if askable.iter().any(|it| known.current.contains(it)) {
            // A replaced node's list is out of date.
            askable.retain(|it| known.current.contains(it));
        }
        let (mut answer, mut is_replaced) = (None, false);
        let address = askable.choose(&mut rand::rng()).cloned();
        if let Some(address) = address {
            answer = timeout(2 * PAUSE, ask(node, address.clone())).await.ok().flatten();
            let without_itself = answer.take_if(|(peers, _)| !peers.contains(&address));
            is_replaced = without_itself.is_some_and(|(_, is_member)| is_member);
            answer.take_if(|(_, is_member)| !follows_file && !*is_member);
        }
        // The lineup need not name the operator's own relays, so it never stands in for those.
        let may_follow_members = !known.members.is_empty() || (follows_file && !known.is_sound());
        let is_cut_off = answer.is_none() && may_follow_members && !sources.iter().any(Source::is_linked);
        let follows_members = !known.members.is_empty() || (may_follow_members && is_replaced);
        if is_cut_off || (follows_members && stands_still(&context)) {
            // A replaced node may keep its link and its old list. But this relay's lineup may be old too, so that
            // outranks an answer only while a listed relay can bring a newer one. The leader itself brings it to the operator's.
            let is_own =
                node.credentials.as_ref().is_some_and(|it| it.certificate.holder == Holder::Operator);
            if is_own || fetch_lineup(node).await || is_cut_off {
                answer = of_lineup(node, follows_file).map(|current| (current, true)).or(answer);
            }
        }
        let Some((current, of_members)) = answer else { continue };
        let is_named = |given: &str| of_members && (follows_file || current.iter().any(|it| it == given));
        let is_member = |given: &&str| is_named(given) || known.members.iter().any(|it| it == given);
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
        if stands_still(&context) {
            leave_replaced(&context, &known.current);
        }
    }
}

fn stands_still(Context { node, progress, .. }: &Context) -> bool {
    progress.quiet().is_none_or(|quiet| quiet > node.epoch_time() + PAUSE)
}

/// Ends the links to nodes whose successors are known. A replaced node that still runs would keep them open.
fn leave_replaced(Context { sources, done, .. }: &Context, current: &[String]) {
    for (index, source) in sources.iter().enumerate() {
        let is_replaced = source.link().is_some_and(|link| !current.contains(&link));
        if is_replaced && current.iter().any(|it| source.is_at(it)) {
            _ = done.send(Done::Replaced(index));
        }
    }
}

/// The nodes that the one at `address` takes for the upstreams, and whether it is a member.
async fn ask(node: &Node, address: String) -> Option<(Vec<String>, bool)> {
    let call = Source::new(address, false);
    let Reply::Upstreams(peers) = call.call(node, &Request::Upstreams).await.ok()? else { return None };
    Some((peers, call.depth(node).await? == Some(0)))
}

/// Asks one listed relay for its lineup, and says whether it has shown one.
async fn fetch_lineup(node: &Node) -> bool {
    let relay = node.roster.relays().choose(&mut rand::rng()).cloned();
    let call = async { Visit::start(&node.feed, &relay?).await.ok()?.swap_lineups(None).await.ok()? };
    let Ok(Some(lineup)) = timeout(2 * PAUSE, call).await else { return false };
    node.roster.lineup.offer(Some(lineup)).await;
    true
}

/// What the newest lineup names in place of this relay's upstreams.
fn of_lineup(node: &Node, follows_file: bool) -> Option<Vec<String>> {
    let serial = node.newest().map_or(0, |newest| newest.0.serial);
    let Lineup { members, upstreams, .. } =
        node.roster.lineup.get().filter(|it| it.serial() >= serial)?.lineup;
    Some(if follows_file { upstreams } else { members.into_iter().map(|seat| seat.feed).collect() })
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
