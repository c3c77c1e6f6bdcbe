//! Answers calls for past epochs, files, checkpoints and reports, away from the live feed.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::thread::available_parallelism;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tickproof_core::codec::Encoded;
use tickproof_core::{Epoch, Keyring, Nanos, Signer, nanos};
use tickproof_dial::TcpInfo;
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS, Unavailable, View};
use tickproof_protocol::Allowance;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};

use super::closed::{Papers, is_public};
use super::gate::{Caller, Gate, Share};
use super::yielding::Yielding;
use crate::fill::Work;
use crate::node::Node;
use crate::pace::{now, sleep_until};
use crate::sender::{Class, OWED_COPIES, Rank};
use crate::wire::{
    self, Edge, Holdings, KeyedHead, Knowledge, Lack, Refusal, Reply, Request, Signed, SignedHoldings,
    SignedKept, Testimony, invalid, pack,
};

/// How long a call waits for the caller's earlier ones. After that another source is the better bet.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(2);
/// How long a call waits for an epoch that was announced and is still being rebuilt.
const REBUILD_TIME: Duration = Duration::from_millis(200);
/// What is sent in one turn, which is the most that history delays an epoch by.
const CHUNK_BYTES: usize = 32 << 10;
/// The share of the machine's cores that each queue for reading may take. Low priority is not enough, since a host slows
/// down the whole of a virtual machine that is nearly full. On two cores it packs about 10 MB of files a second.
const READING_SHARE: f64 = 0.04;
static READING_CORES: LazyLock<f64> =
    LazyLock::new(|| READING_SHARE * available_parallelism().map_or(1, usize::from) as f64);

/// What a long reply is for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Bulk {
    /// History, which gives way to the live epochs on the caller's line.
    File,
    /// The caller gets no live epochs until it has these, so they must outrun the feed.
    Epoch,
    /// Likewise. The rest after a large one must not hold up the epochs that follow it.
    Checkpoint,
}

struct Call<'a> {
    node: &'a Node,
    gate: &'a Gate,
    caller: &'a Caller,
    class: Class,
    rank: Rank,
    is_paced: bool,
    share: Arc<Share>,
    socket: TcpStream,
    pace: Yielding,
}

/// `early` is what was read from the socket with the hello.
pub(super) async fn serve(
    node: &Node,
    gate: &Gate,
    caller: &Caller,
    papers: Papers,
    mut early: impl AsyncRead + Unpin,
    socket: TcpStream,
) -> io::Result<()> {
    // What stays on this machine takes none of its line.
    let is_here = !matches!(caller, Caller::Proxied) && socket.peer_addr()?.ip() == socket.local_addr()?.ip();
    let is_own = caller.is_own() || is_here;
    let (class, (rank, share)) =
        (if is_own { Class::OwnHistory } else { Class::History }, gate.standing(caller));
    let mut call = Call {
        node,
        gate,
        caller,
        class,
        rank,
        is_paced: !caller.is_own(),
        share,
        socket,
        pace: Yielding::new(),
    };
    loop {
        let frame = wire::read_frame(&mut (&mut early).chain(&mut call.socket), wire::MAX_LIST_BYTES).await?;
        (call.rank, call.share) = gate.standing(caller);
        call.share.requests.pass(1 + frame.len() / 1024).await;
        let Ok(request) = Request::decode(&frame) else {
            return call.reply(Reply::Refused(Refusal::Version)).await;
        };
        if !is_public(&request)
            && let Err(refusal) = gate.admit(caller, papers)
        {
            return call.reply(Reply::Refused(refusal)).await;
        }
        match request {
            Request::File(id) => {
                // Members that waited for each other would never give a file up.
                let is_member = node.is_member();
                let filling =
                    node.filling.lock().upgrade().filter(|_| !(is_member && matches!(caller, Caller::Kin)));
                _ = call.give(Bulk::File, move |view| file(view, id, filling.as_deref(), is_member)).await?
            }
            Request::Checkpoint => {
                _ = call
                    .give(Bulk::Checkpoint, |view| data(view.checkpoint().ok_or(Lack::Missing)?.to_bytes()))
                    .await?
            }
            Request::Epochs(range) => {
                for epoch in (range.start.0..range.end.0).map(Epoch) {
                    // Each call waits for its epoch, so one long range would follow the feed after it had closed.
                    if let Err(refusal) = gate.admit(caller, papers) {
                        return call.reply(Reply::Refused(refusal)).await;
                    } else if !call.give_epoch(epoch).await? {
                        break;
                    }
                }
            }
            Request::Relays(list) => {
                node.roster.offer(list).map_err(invalid)?;
                call.report().await?;
            }
            Request::Upstreams => {
                let members = node.members.lock().clone();
                call.reply(Reply::Upstreams(members.unwrap_or_else(|| node.upstreams()))).await?;
            }
            Request::FinalReport if node.standing.lock().is_catching_up => {
                call.reply(Reply::Lacking(Lack::Busy)).await?
            }
            Request::Report | Request::FinalReport => call.report().await?,
            Request::Revocations(offered) => {
                node.roster.revocations.offer(offered).await?;
                call.reply(Reply::Revocations(node.roster.revocations.all())).await?;
            }
            Request::Lineup(offered) => {
                node.roster.lineup.offer(offered.map(|it| *it)).await;
                call.reply(Reply::Lineup(node.roster.lineup.get().map(Box::new))).await?;
            }
            Request::Holds(head) => {
                note_held(node, caller, &head);
                call.report().await?;
            }
            request @ (Request::Synced(_) | Request::Stored(_)) => {
                return gate.receipts.serve(request, caller.clone(), call.share, call.socket).await;
            }
            Request::Testify(challenge) => {
                let is_new = node.standing.lock().is_new;
                let knowledge = Knowledge { is_new, newest: node.newest() };
                let testimony = Testimony::give(knowledge, &challenge, node.credentials.as_ref());
                call.reply(Reply::Testimony(testimony.into())).await?;
            }
            Request::Archive => call.reply(Reply::Archive(node.archive_state())).await?,
            Request::Edge(run) => {
                let signer = node.signer.lock().clone().filter(|_| caller.is_own());
                _ = call.give(Bulk::File, move |view| edge(view, run, &signer.ok_or(Lack::Missing)?)).await?
            }
            Request::Vouches(brought) => {
                let (signer, is_member) = (node.signer.lock().clone(), node.is_member());
                let is_owed = is_member && caller.is_own();
                let read = move |view: &View| match is_owed {
                    true => signer
                        .and_then(|it| view.vouches(&it, &brought))
                        .map(Reply::Vouches)
                        .ok_or(Lack::Busy),
                    false => Ok(Reply::Vouches(Vec::new())),
                };
                _ = call.give(Bulk::Epoch, read).await?
            }
            Request::Brink(last) if caller.is_own() => {
                let read = move |view: &View| data(view.archive().export_brink(last).ok_or(Lack::Missing)?);
                _ = call.give(Bulk::File, read).await?
            }
            Request::Branches => {
                _ = call.give(Bulk::Epoch, |view| Ok(Reply::Branches(view.read_branches()))).await?
            }
            Request::Heads(first) => {
                let pages = first..first.saturating_add(wire::HEADS_PAGES);
                _ = call.give(Bulk::File, move |view| data(view.archive().export_heads(pages))).await?
            }
            Request::Kept => {
                call.reply(Reply::Kept(kept(node).filter(|_| caller.is_own()).map(Box::new))).await?
            }
            Request::Holdings(end, challenge) => {
                let (credentials, is_archive) = (node.credentials.clone(), node.is_archive());
                let synced_end = node.standing.lock().synced_end;
                let read = move |view: &View| {
                    let end = end.min(view.end().min(synced_end.unwrap_or(Epoch::MAX)).0 / PAGE_EPOCHS);
                    let holdings = holdings(view, end, is_archive)?;
                    Ok(Reply::Holdings(
                        SignedHoldings::give(holdings, &challenge, credentials.as_ref()).into(),
                    ))
                };
                _ = call.give(Bulk::Checkpoint, read).await?
            }
            _ => return Err(invalid("a request that only a link carries")),
        }
    }
}

/// A member's word on what witnesses must keep, or the newest that a relay has.
fn kept(node: &Node) -> Option<SignedKept> {
    // Read first, since the log is never behind it.
    let as_of = node.view()?.end();
    let own = node.keepers.lock().clone().zip(node.signer.lock().clone());
    let issues = node.roster.is_closed().then(|| node.issues.all()).into_iter().flatten();
    let issues = issues.map(|(address, issued_ms)| wire::Issue { address, issued_ms }).collect();
    own.map(|(keepers, signer)| SignedKept::sign(&node.feed, &signer, keepers, issues, as_of))
        .or_else(|| node.signed_kept.lock().clone())
}

/// What it holds before page `end`. Blocks.
fn holdings(view: &View, end: u64, is_archive: bool) -> Result<Holdings, Lack> {
    let unheld = view.archive().unheld(view);
    // All that counted as held is then synced.
    view.archive().sync_imported().or(Err(Lack::Busy))?;
    let lacked = (&unheld | &view.archive().unheld(view)).into_iter().filter(|run| run.start.page < end);
    let lacked = lacked.map(|run| run.start.kind.run(run.start.page..run.end.page.min(end))).collect();
    let last = (end * PAGE_EPOCHS).checked_sub(1).and_then(|last| view.epoch(Epoch(last)).ok());
    Ok(Holdings { is_archive, end, head: last.map(|it| it.head.head.digest(view.feed())), lacked })
}

/// At a member, notes a genuine head under the address in the caller's credentials, which several relays may share.
fn note_held(node: &Node, caller: &Caller, shown: &KeyedHead) {
    if let Caller::Certified(certificate) = caller
        && node.is_member()
        && node.issues.is_newest(certificate)
        && shown.verify(&mut Keyring::new(node.feed, 0)).is_ok()
    {
        let (mut held, head) = (node.held_by_callers.lock(), shown.1.head);
        let kept = held.entry(certificate.address.clone()).or_insert(head);
        *kept = std::cmp::max_by_key(*kept, head, |head| (head.serial, head.epoch));
    }
}

impl Call<'_> {
    async fn report(&mut self) -> io::Result<()> {
        self.reply(Reply::Report(Box::new(self.node.report()))).await
    }

    async fn reply(&mut self, reply: Reply) -> io::Result<()> {
        let frame = reply.frame();
        self.share.requests.pass(frame.len() / 1024).await;
        wire::write_frame(&mut self.socket, &frame).await
    }

    async fn give_epoch(&mut self, epoch: Epoch) -> io::Result<bool> {
        let rebuilt = |view: &Option<Arc<View>>| view.as_ref().is_some_and(|view| view.end() > epoch);
        let _ = timeout(REBUILD_TIME, self.node.views.subscribe().wait_for(rebuilt)).await;
        // Even an empty epoch may cost a read from disk. But a witness replays a whole outage, and trades wait for it.
        if self.is_paced {
            self.share.requests.pass(1).await;
        }
        // What a site is owed is counted in live copies, so it gets columns. For others the processor runs out first.
        let is_owed = self.is_owed(Bulk::Epoch);
        let read = move |view: &View| {
            let signed =
                if epoch < view.end() { view.epoch(epoch).map_err(lack) } else { Err(Lack::Missing) }?;
            Ok(Reply::Epoch(epoch.into(), if is_owed { signed.pack() } else { pack(&signed.to_bytes()) }))
        };
        self.give(Bulk::Epoch, read).await
    }

    fn is_owed(&self, bulk: Bulk) -> bool {
        bulk != Bulk::File && self.rank == Rank::Home
    }

    /// Sends what `read` gives, or why not, and says which.
    async fn give(
        &mut self,
        bulk: Bulk,
        read: impl FnOnce(&View) -> Result<Reply, Lack> + Send + 'static,
    ) -> io::Result<bool> {
        let (share, since) = (self.share.clone(), Instant::now());
        let is_queued = self.class == Class::History && !self.is_owed(bulk);
        let turn = async {
            // Held until the reply is written, since it is in memory for that long.
            let transfer = share.transfers[bulk as usize].acquire().await;
            let queue = if is_queued { self.gate.reading[bulk as usize].clone() } else { Arc::default() };
            let free_at = queue.enter(share.had[bulk as usize].load(Relaxed)).await;
            sleep_until(free_at.value).await;
            (transfer, free_at)
        };
        let (_transfer, frame) = match (timeout(MAX_QUEUE_TIME, turn).await, self.node.view()) {
            (Ok((transfer, mut free_at)), Some(view)) => {
                let read = move || {
                    let frame = charged(&mut free_at.value, *READING_CORES, || {
                        read(&view).map(|reply| reply.frame())
                    });
                    drop(free_at);
                    frame
                };
                let reading = self.gate.readers(self.caller).spawn_blocking(read);
                (Some(transfer), wire::while_working(&mut self.socket, since, reading).await??)
            }
            (Ok(_), None) if !self.node.is_member() => (None, Err(Lack::Missing)),
            _ => (None, Err(Lack::Busy)),
        };
        match frame {
            Ok(frame) => self.write_bulk(bulk, &frame).await.map(|()| true),
            Err(lack) => {
                wire::write_frame(&mut self.socket, &Reply::Lacking(lack).frame()).await.map(|()| false)
            }
        }
    }

    async fn write_bulk(&mut self, bulk: Bulk, frame: &[u8]) -> io::Result<()> {
        self.share.had[bulk as usize].fetch_add(frame.len() as u64, Relaxed);
        self.pace.resume(now());
        for chunk in frame.chunks(CHUNK_BYTES) {
            self.take_turn(bulk, chunk.len()).await;
            wire::write_frame(&mut self.socket, chunk).await?;
            self.node.meters.history_bytes.add(chunk.len());
            if bulk == Bulk::File {
                sleep_until(self.pace.sent(chunk.len(), nanos(TcpInfo::of(&self.socket).round_trip), now()))
                    .await;
            }
        }
        Ok(())
    }

    /// Waits until the line has room for `bytes`, and counts them.
    async fn take_turn(&self, bulk: Bulk, bytes: usize) {
        let (line, per_second) = (&self.node.line, OWED_COPIES * self.node.line.lock().copy_bytes_per_s());
        let own = Allowance { per_second, burst: per_second / 2.0 };
        let is_owed = self.is_owed(bulk) && self.share.catch_up.lock().try_spend(own, bytes as f64, now());
        let class = if is_owed { Class::OwnHistory } else { self.class };
        let queue = self.gate.turns[usize::from(class == Class::History)].clone();
        let _turn = queue.enter(self.share.had[bulk as usize].load(Relaxed)).await;
        let free_at = || line.lock().free_at(class);
        while free_at() > now() {
            sleep_until(free_at()).await;
        }
        line.lock().spend(self.class, bytes, now());
    }
}

/// Does `work`, and sets from when more may be done on so many cores. It counts even if its caller has hung up.
fn charged<T>(free_at: &mut Nanos, cores: f64, work: impl FnOnce() -> T) -> T {
    let (began, used) = (now(), thread_time());
    let done = work();
    *free_at = began + ((thread_time() - used) as f64 / cores) as Nanos;
    done
}

fn thread_time() -> Nanos {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).map_or(0, nanos)
}

fn data(bytes: Vec<u8>) -> Result<Reply, Lack> {
    Ok(Reply::Data(pack(&bytes)))
}

/// A file, or whether to wait for it. An exchange node's `Missing` is final, so it is `Busy` while it hopes to fetch the
/// file. A relay says `Missing` for that long, since a restored exchange waits for its denial, unless it is about to
/// prove a copy of its own. No node denies a file that its disk has failed to read.
fn file(view: &View, id: FileId, filling: Option<&Work>, is_member: bool) -> Result<Reply, Lack> {
    if let Some(contents) = view.archive().unwritten(id) {
        return Ok(Reply::Data(pack(&contents)));
    }
    let is_being_proven = filling.is_some_and(|it| it.is_unhindered(id)) && view.archive().is_set_aside(id);
    // A recovery may be waiting for a relay that has it.
    if is_member && view.archive().has_jumped() && view.archive().is_missing(view, id) {
        return Err(Lack::Busy);
    }
    let denial = |unavailable| match filling
        .filter(|_| view.archive().is_missing(view, id))
        .map(|it| it.is_gone(id))
    {
        // It still has one that it could not open for want of descriptors.
        _ if view.archive().has(id) || view.archive().has_failed_to_read(id) => Lack::Busy,
        Some(false) if is_member || is_being_proven => Lack::Busy,
        Some(true) if !is_member || id.page < view.archive().oldest_owed(view, id.kind) => Lack::Expired,
        _ => lack(unavailable),
    };
    data(view.archive().export(id).map_err(denial)?)
}

/// The last page before a gap, if that is among the caller's missing pages and the gap has the newest of them.
fn edge(view: &View, run: Range<FileId>, signer: &Signer) -> Result<Reply, Lack> {
    let before = |id: FileId| Some(FileId { kind: Kind::Page, page: id.page.checked_sub(1)? });
    let gap = before(run.end).and_then(|newest| Some(view.archive().missing_runs(view).get(&newest)?.start));
    let id = gap.and_then(before).filter(|id| run.contains(id)).ok_or(Lack::Missing)?;
    Ok(Reply::Edge(Box::new(Edge::sign(view, id, pack(&view.archive().export(id).map_err(lack)?), signer))))
}

fn lack(unavailable: Unavailable) -> Lack {
    match unavailable {
        Unavailable::Expired => Lack::Expired,
        Unavailable::Missing(_) => Lack::Missing,
    }
}

#[cfg(test)]
mod tests {
    use tickproof_core::MS;

    use super::*;

    #[test]
    fn on_a_fifth_of_a_core_work_is_followed_by_four_times_as_much_rest() {
        let (mut free_at, began, used) = (0, now(), thread_time());
        charged(&mut free_at, 0.2, || {
            let until = thread_time() + 2 * MS;
            while thread_time() < until {}
        });
        let most = 5 * (thread_time() - used);
        assert!((began + 10 * MS..=now() + most).contains(&free_at));
    }
}
