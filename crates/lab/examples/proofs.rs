//! What proofs cost without sockets: indexing, following, proving and verifying a workload.
//!
//! `cargo run --release --example proofs -- WORKLOAD SUBSCRIBERS [SECONDS] [EPOCH_MS] [BEHIND_S]`
//!
//! With `BEHIND_S` everybody starts that far back, so the first update is a catch-up. A second before the end,
//! everybody moves to a relay that knows only their cursors, but has this one's caches.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rayon::prelude::*;
use tickproof_core::evidence::{Evidence, MAX_FRAME_BYTES, split_frame};
use tickproof_core::proof::node::PAGE_EPOCHS;
use tickproof_core::{
    Digest, Epoch, Feed, Keyring, PublicKey, RootKey, Seq, Signer, Subscription, VerifiedHead,
};
use tickproof_forest::{Batch, Body, Forest, Prover, Retention, Stream};
use tickproof_lab::market::{Market, Random};
use tickproof_lab::workload::{Template, Workload};

/// The program's own, since a page's end is much allocation.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// What one packet carries at an MTU of 1,500, with IPv6 and a tunnel.
const PACKET_BYTES: usize = 1400;

/// The first update; those whose window starts before the subscriber joined; the rest; and the first
/// after a move to another relay.
const KINDS: [&str; 4] = ["first", "early", "later", "moved"];

/// One kind of update of one group: its count, bytes, and time to prove and to verify.
#[derive(Clone, Copy, Default)]
struct Cost {
    count: u32,
    bytes: usize,
    most_bytes: usize,
    /// How many were too long for one packet.
    long: u32,
    proving: Duration,
    verifying: Duration,
}

struct Seat {
    group: usize,
    /// Which of [`KINDS`] its last update was.
    kind: usize,
    moved: bool,
    subscription: Subscription,
    stream: Stream,
    frames: Vec<u8>,
}

/// A market on a grid of epochs whose epoch `history` starts at the market's millisecond 0.
struct Tape {
    market: Market,
    feed: Feed,
    history: u64,
}

impl Tape {
    fn ms(&self, epoch: u64) -> i64 {
        (epoch as i64 - self.history as i64) * (self.feed.epoch_ns / 1_000_000) as i64
    }

    /// An epoch's body, and the time that it took to make from the trades.
    fn body(&self, epoch: u64) -> (Body, Duration) {
        let (mut fills, mut ends) = (Vec::new(), vec![0]);
        for ms in self.ms(epoch)..self.ms(epoch + 1) {
            self.market.slice(ms, &mut fills);
            ends.push(fills.len());
        }
        let before = self.market.count_before(self.ms(epoch)) - self.market.count_before(self.ms(0));
        let (started, mut batch) = (Instant::now(), Batch::new(Seq(before as u64 + 1)));
        for (ms, slice) in (0..).zip(ends.windows(2)) {
            let time_ns = self.feed.start_ns(Epoch(epoch)) + ms * 1_000_000;
            fills[slice[0]..slice[1]]
                .iter()
                .for_each(|fill| batch.push(time_ns, &self.market.submission(fill)));
        }
        (batch.index(&self.feed, Epoch(epoch)), started.elapsed())
    }
}

fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let number = |index: usize, default: u64| args.get(index).map_or(Ok(default), |text| text.parse());
    let workload = Workload::load(Path::new(args.first().context("name a workload file")?))?;
    let (subscribers, seconds, epoch_ms) = (number(1, 2000)?, number(2, 10)?, number(3, 100)?);

    let (root, secret) = (RootKey::new(&[1; 32]), [2; 32]);
    let feed = Feed {
        id: Digest::default(),
        root_key: root.public(),
        genesis_ns: 0,
        epoch_ns: epoch_ms * 1_000_000,
    };
    let delegation = root.delegate(&feed, 1, PublicKey::of(&secret), Epoch(0), Epoch::MAX);
    let signer = Signer::new(&secret, delegation).context("the key is the delegated one")?;
    let (history, per_second) = (workload.history.as_millis() as u64 / epoch_ms, 1000 / epoch_ms);
    let joined = history.checked_sub(number(4, 0)? * per_second).context("the history is too short")?;
    let tape = Tape { market: Market::new(&workload.market, workload.seed)?, feed, history };
    let dir = tempfile::tempdir()?;
    let mut forest = Forest::create(&dir, feed, Retention::FOR_EVER)?;
    for start in (0..history).step_by(64) {
        let bodies: Vec<Body> =
            (start..history.min(start + 64)).into_par_iter().map(|epoch| tape.body(epoch).0).collect();
        for body in bodies {
            forest.extend(body, Vec::new(), &signer)?;
        }
    }
    // A thread for each role keeps their caches, and their shares of a profile, apart.
    let core = |name: &'static str| {
        rayon::ThreadPoolBuilder::new().num_threads(1).thread_name(move |_| name.into()).build()
    };
    let (exchange, follower, server) = (core("index")?, core("rebuild")?, core("prove")?);
    let (mut indexing, mut following, mut page_ends) = (Duration::ZERO, Duration::ZERO, Vec::new());

    let templates: Vec<Template> =
        workload.subscribers.iter().map(|group| Template::new(group, &tape.market)).collect::<Result<_>>()?;
    let seat = |number: u64| -> Result<Seat> {
        let (group, mut random) = (
            workload.group_of(number * 7919 % subscribers, subscribers),
            Random::keyed(workload.seed, number),
        );
        let query = templates[group].draw(&tape.market, 0, &mut random).parse()?;
        let subscription = Subscription::new(&feed, &query, Epoch(joined + random.below(per_second)))?;
        let stream = Stream::new(subscription.plan().clone(), subscription.cursor())?;
        Ok(Seat { group, kind: 0, moved: false, subscription, stream, frames: Vec::new() })
    };
    let mut seats: Vec<Seat> = (0..subscribers).map(seat).collect::<Result<_>>()?;
    let (mut prover, mut keyring, mut costs) =
        (Prover::default(), Keyring::new(feed, 0), vec![[Cost::default(); KINDS.len()]; templates.len()]);
    let (mut out, mut signatures) = (Vec::new(), Vec::new());
    for epoch in history..history + seconds * per_second {
        let (body, took) = exchange.install(|| tape.body(epoch));
        let started = Instant::now();
        let view = follower.install(|| forest.extend(body, Vec::new(), &signer))?;
        (indexing, following) = (indexing + took, following + started.elapsed());
        page_ends.extend(view.end().0.is_multiple_of(PAGE_EPOCHS).then(|| started.elapsed()));
        let signed = view.latest().context("an epoch was added")?;
        keyring.admit(&signed.delegation)?;
        let started = Instant::now();
        let (head, mut head_frame) = (keyring.verify(&signed.head)?, Vec::new());
        signatures.push(started.elapsed());
        Evidence::Head(signed.head).encode(&mut head_frame);
        if epoch + per_second + 1 == history + seconds * per_second {
            for seat in &mut seats {
                (seat.stream, seat.moved) =
                    (Stream::new(seat.stream.plan().clone(), seat.stream.cursor())?, true);
            }
        }
        let mut due: Vec<&mut Seat> =
            seats.iter_mut().filter(|seat| seat.stream.due() < view.end()).collect();
        due.sort_by_key(|seat| seat.stream.locality());
        let mut prove = |seat: &mut Seat| -> Result<()> {
            let cursor = seat.stream.cursor();
            let early = seat.stream.due().0 <= cursor.first.0 + seat.stream.plan().window;
            seat.kind = match std::mem::take(&mut seat.moved) {
                _ if cursor.known <= cursor.first => 0,
                true => 3,
                false => 2 - usize::from(early),
            };
            out.clear();
            let started = Instant::now();
            while prover.advance(&view, &mut seat.stream, 0, &mut out)? {}
            let (cost, bytes) = (&mut costs[seat.group][seat.kind], out.len() + head_frame.len());
            cost.proving += started.elapsed();
            (cost.count, cost.bytes, cost.most_bytes) =
                (cost.count + 1, cost.bytes + bytes, cost.most_bytes.max(bytes));
            cost.long += u32::from(size_of::<tickproof_protocol::Tag>() + bytes > PACKET_BYTES);
            seat.frames.clone_from(&out);
            Ok(())
        };
        server.install(|| due.iter_mut().try_for_each(|seat| prove(seat)))?;
        let times: Vec<Duration> =
            due.par_iter_mut().map(|seat| verify(seat, &head)).collect::<Result<_>>()?;
        due.iter().zip(times).for_each(|(seat, time)| costs[seat.group][seat.kind].verifying += time);
    }

    forest.flush()?;
    page_ends.sort();
    signatures.sort();
    let (view, micros) = (forest.view(), |time: Duration| time.as_secs_f64() * 1e6);
    let (epochs, trades) =
        ((seconds * per_second) as f64, view.latest().map_or(0, |signed| signed.details.trade_count) as f64);
    let disk = forest.archive().bytes_on_disk() as f64 / trades;
    println!(
        "an epoch: index {:.0} µs, rebuild {:.0} µs (median at a page's end {:.0}); disk {disk:.2} B a trade",
        micros(indexing) / epochs,
        micros(following) / epochs,
        page_ends.get(page_ends.len() / 2).copied().map_or(f64::NAN, micros)
    );
    let [median, p90] = [50, 90].map(|percent| micros(signatures[signatures.len() * percent / 100]));
    println!("a head's signature, with cold caches: {median:.1} µs to verify (p90 {p90:.1})");
    println!("group  kind      bytes  most bytes  long %  prove µs  verify µs (without the signature)");
    for (group, kinds) in costs.iter().enumerate() {
        for (kind, cost) in KINDS.into_iter().zip(kinds).filter(|(_, cost)| cost.count > 0) {
            let (bytes, most) = (cost.bytes / cost.count as usize, cost.most_bytes);
            let (proving, verifying) =
                (micros(cost.proving / cost.count), micros(cost.verifying / cost.count));
            let long = 100 * cost.long / cost.count;
            println!("{group:5} {kind} {bytes:10} {most:11} {long:7} {proving:9.2} {verifying:10.1}");
        }
    }
    let live = |of: fn(&Cost) -> f64| costs.iter().flat_map(|kinds| &kinds[1..3]).map(of).sum::<f64>();
    let count = live(|cost| cost.count.into());
    let (proving, bytes) =
        (live(|cost| cost.proving.as_secs_f64()) * 1e6 / count, live(|cost| cost.bytes as f64) / count);
    let long = 100.0 * live(|cost| cost.long.into()) / count;
    println!(
        "a result after the first: {proving:.2} µs to prove, {bytes:.0} B, {long:.1}% too long for a packet"
    );
    Ok(())
}

fn verify(seat: &mut Seat, head: &VerifiedHead) -> Result<Duration> {
    let (frames, started) = (std::mem::take(&mut seat.frames), Instant::now());
    let mut rest = frames.as_slice();
    while let Some((frame, used)) = split_frame(rest, MAX_FRAME_BYTES)? {
        let Evidence::Update(update) = Evidence::decode(frame)? else { bail!("the prover made no update") };
        seat.subscription.apply(head, &update)?;
        rest = &rest[used..];
    }
    Ok(started.elapsed())
}
