//! What a relay's live threads spend on a workload outside the kernel: their production code, on a wire that only counts.
//!
//! Subscribers have had their first results in the second before. Each machine starts an epoch with its core's own caches
//! emptied, as a thread does that has slept.

use std::hint::black_box;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use anyhow::Result;
use rayon::prelude::*;
use tickproof_core::proof::plan::Plan;
use tickproof_core::{Cursor, Epoch, Feed, MS, Nanos};
use tickproof_delivery::relay::{self, Limits, Path, Relay, StreamId, Wire};
use tickproof_forest::{Prover, Stream, View};
use tickproof_lab::market::{Market, Random};
use tickproof_lab::workload::{Template, Workload};
use tickproof_protocol::{Cookie, Datagram, Entry, FeedPrefix, Intent, Request, Revision, Tag, Want};
use tickproof_proving::{Errand, Proving};

use crate::tape::{EPOCH_MS, EPOCHS_A_SECOND, Tape};

/// A relay's default on four cores or more.
const MACHINES: usize = 4;
/// Seconds that are not counted, in which leases open.
const WARM_UP: u64 = 2;
/// More than a core's own caches hold.
const EVICTING_BYTES: usize = 4 << 20;
const RENEWAL_EPOCHS: u64 = 20 * EPOCHS_A_SECOND;

struct Member {
    group: usize,
    queries: Vec<(String, Cursor)>,
    counter: u32,
}

#[derive(Clone, Copy, Default)]
struct Cost {
    trains: u64,
    packets: usize,
    bytes: usize,
    time: Duration,
}

/// Charges each train with the time since the one before.
struct Counter {
    members: Vec<Member>,
    costs: Vec<Cost>,
    since: Instant,
    /// Who was sent a cookie, or else a mark with this number.
    replies: Vec<(Tag, Result<Cookie, u8>)>,
}

impl Wire for Counter {
    fn datagrams(&mut self, _: &Path, bytes: &[u8], segment_bytes: usize) {
        let (time, last) = (self.since.elapsed(), bytes.chunks(segment_bytes).last().unwrap_or_default());
        match Datagram::decode(last).expect("the relay is honest") {
            (tag, Datagram::Cookie { cookie, .. }) => self.replies.push((tag, Ok(cookie))),
            (tag, Datagram::Fragment(fragment)) => {
                self.replies.extend(fragment.marked.then_some((tag, Err(fragment.train))));
                let cost = &mut self.costs[self.members[tag.0 as usize].group];
                (cost.trains, cost.time) = (cost.trains + 1, cost.time + time);
                cost.packets += bytes.len().div_ceil(segment_bytes);
                cost.bytes += bytes.len();
            }
        }
        self.since = Instant::now();
    }

    fn write(&mut self, _: StreamId, _: &[u8]) -> bool {
        unreachable!("there are no streams")
    }

    fn close(&mut self, _: StreamId) {}
}

fn path(Tag(number): Tag) -> Path {
    Path { remote: SocketAddr::from((Ipv4Addr::from_bits(number as u32), 1)), local: None }
}

impl Counter {
    fn want(&mut self, feed: &Feed, tag: Tag, cookie: Option<Cookie>) -> Vec<u8> {
        let Member { queries, counter, .. } = &mut self.members[tag.0 as usize];
        *counter += 1;
        let want = Want {
            counter: *counter,
            feed: FeedPrefix::of(feed),
            intent: Intent::Resume,
            needs: Epoch(0),
            key_serial: 1,
            has_key: true,
            is_trial: false,
            list_serial: None,
            revision: Revision::NEWEST,
            nonce: None,
            cookie,
            holes: None,
            offers: Vec::new(),
            extensions: Default::default(),
            entries: (0..)
                .zip(&*queries)
                .map(|(id, (text, cursor))| Entry { id, lacking: false, cursor: *cursor, text })
                .collect(),
        };
        Request::Want(want).to_datagram(tag)
    }

    /// Runs a machine until it has nothing to do in the epoch that began at `start`.
    fn serve(&mut self, machine: &mut Relay<Proving>, view: &View, prover: &mut Prover, start: Nanos) {
        let mut now = start;
        while now < start + EPOCH_MS as Nanos * MS {
            while machine.work(now, self, usize::MAX) {}
            for (tag, reply) in std::mem::take(&mut self.replies) {
                let request = match reply {
                    Ok(cookie) => self.want(view.feed(), tag, Some(cookie)),
                    Err(mark) => Request::Echo(mark).to_datagram(tag),
                };
                machine.handle_datagram(path(tag), &request, now);
            }
            while let Some(errand) = machine.source_mut().poll_errand() {
                if let Errand::Prove(task) = errand {
                    Proving::finish(machine, task.run(view, prover).expect("all history is there"), now);
                }
            }
            now = machine.poll_timeout().unwrap_or(Nanos::MAX).max(now + MS);
            self.since = Instant::now();
        }
    }
}

pub fn run(mut workload: Workload, subscribers: u64, seconds: u64) -> Result<()> {
    let history = workload.history.as_millis() as u64 / EPOCH_MS;
    workload.market.burst.iter_mut().for_each(|burst| burst.at += workload.history);
    let mut tape = Tape::new(Market::new(&workload.market, workload.seed)?, history)?;
    let (feed, market) = (tape.feed, &tape.market);
    let templates: Vec<Vec<_>> = workload
        .subscribers
        .iter()
        .map(|group| {
            group.interests().map(|it| Ok((Template::new(&it, market)?, it.per_connection))).collect()
        })
        .collect::<Result<_>>()?;
    let member = |prover: &mut Prover, number: u64| -> Result<Member> {
        let group = workload.group_of(number * 7919 % subscribers, subscribers);
        let random = &mut Random::keyed(workload.seed, number);
        let (start, view) = (Epoch(history - 1 - random.below(EPOCHS_A_SECOND)), tape.forest.view());
        let query = |template: &Template| {
            let text = template.draw(market, (history * EPOCH_MS) as i64, random);
            let plan = Plan::new(&feed, &text.parse()?)?;
            let schedule = plan.schedule(plan.align(start));
            let mut stream = Stream::new(plan, schedule.cursor(schedule.start_of(schedule.first), false))?;
            while prover.advance(&view, &mut stream, 0, &mut Vec::new())? {}
            Ok((text, stream.cursor()))
        };
        let asked = templates[group].iter().flat_map(|(template, count)| (0..*count).map(move |_| template));
        let queries = asked.map(query).collect::<Result<_>>()?;
        Ok(Member { group, queries, counter: 0 })
    };
    let members =
        (0..subscribers).into_par_iter().map_init(Prover::default, member).collect::<Result<_>>()?;
    let mut wire = Counter { members, costs: Vec::new(), since: Instant::now(), replies: Vec::new() };
    let start = |seed| {
        let proving = tickproof_proving::Config { feed, lowest_serial: 1, query_bytes_per_second: 2 << 20 };
        let config = relay::Config {
            feed,
            limits: Limits { admission: false, ..Limits::default() },
            census: Default::default(),
            seed,
        };
        Relay::new(config, Proving::new(proving), 0)
    };
    let (mut machines, mut prover) = ([[1; 32]; MACHINES].map(start), Prover::default());
    let mut evicting = vec![0u8; EVICTING_BYTES];

    for epoch in 0..(WARM_UP + seconds) * EPOCHS_A_SECOND {
        if epoch == 0 || epoch == WARM_UP * EPOCHS_A_SECOND {
            wire.costs = vec![Cost::default(); templates.len() + 1];
        }
        let view = tape.forest.extend(tape.next_body().0, Vec::new(), &tape.signer)?;
        name_thread("relay-shares")?;
        let began = Instant::now();
        view.share_steps();
        wire.costs[templates.len()].time += began.elapsed();
        name_thread("proofs")?;
        let now = (epoch * EPOCH_MS) as Nanos * MS;
        for (index, machine) in (0..).zip(&mut machines) {
            for tag in (index..subscribers).step_by(MACHINES).map(Tag).filter(|_| epoch % RENEWAL_EPOCHS == 1)
            {
                machine.handle_datagram(path(tag), &wire.want(&feed, tag, None), now);
            }
            black_box(&mut evicting).fill(epoch as u8);
            name_thread(if epoch < WARM_UP * EPOCHS_A_SECOND { "warm-up" } else { "relay-live" })?;
            wire.since = Instant::now();
            machine.source_mut().set_view(view.clone());
            machine.handle_age(50 * MS);
            machine.handle_epoch(now);
            wire.serve(machine, &view, &mut prover, now);
            name_thread("proofs")?;
        }
    }
    let leases: usize = machines.iter().map(|machine| machine.stats().leases).sum();
    println!("{leases} are served; an update that fits no train ends its query here");
    print(&wire.costs, (subscribers * seconds) as f64);
    Ok(())
}

/// Lets a profile tell serving from the rest.
pub fn name_thread(name: &str) -> Result<()> {
    Ok(std::fs::write("/proc/thread-self/comm", name)?)
}

fn print(costs: &[Cost], subscriber_seconds: f64) {
    println!("group  µs a train  for a subscriber of the whole mix in a second: trains  packets  bytes  µs");
    let all = costs.iter().fold(Cost::default(), |all, cost| Cost {
        trains: all.trains + cost.trains,
        packets: all.packets + cost.packets,
        bytes: all.bytes + cost.bytes,
        time: all.time + cost.time,
    });
    let names = (0..costs.len() - 1).map(|group| group.to_string()).chain(["ahead", "all"].map(String::from));
    for (group, cost) in names.zip(costs.iter().chain([&all])) {
        let micros = cost.time.as_secs_f64() * 1e6;
        let [trains, packets, bytes, each] =
            [cost.trains as f64, cost.packets as f64, cost.bytes as f64, micros]
                .map(|sum| sum / subscriber_seconds);
        println!(
            "{group:>5} {:11.2} {trains:54.2} {packets:8.2} {bytes:6.0} {each:5.2}",
            micros / cost.trains as f64
        );
    }
}
