//! A [`Verifier`], and an exchange and relay that it meets without sockets. Local time starts at 0 with the genesis.

use std::sync::Arc;

use tempfile::TempDir;
use tickproof_core::evidence::{Anchor, Bundle, Evidence};
use tickproof_core::proof::plan::Plan;
use tickproof_core::{
    Epoch, Event, Feed, Keyring, MS, Nanos, Nonce, Outcome, Price, Qty, QueryId, Rejection, Seq, Side,
    Signer, Start, TimeProof, Trade, Verifier, Word,
};
use tickproof_forest::{Batch, Body, Forest, Packing, Prover, Retention, Stream, View};

use crate::random;
use crate::world::signer;

pub const COUNT: &str = "SELECT count, close FROM trades WHERE symbol = 'A' WINDOW 1s";

/// When `epoch` ends, on a right local clock.
pub fn end(epoch: u64) -> Nanos {
    (epoch as Nanos + 1) * 100 * MS
}

/// The one trade of `epoch`, at a price in billionths.
pub fn trade(feed: &Feed, epoch: Epoch, price: i64) -> Trade {
    let (seq, time_ns, price) = (Seq(epoch.0 + 1), feed.start_ns(epoch), Price(price));
    Trade {
        seq,
        time_ns,
        symbol: "A".into(),
        price,
        qty: Qty(1),
        side: Side::Buy,
        kind: Default::default(),
        reference: "".into(),
    }
}

/// Trades `A` once in each epoch.
pub struct Exchange {
    pub feed: Feed,
    pub signer: Signer,
    /// Of the next trades, in billionths.
    pub price: i64,
    /// If the next epoch is to begin a stint, where that has resumed.
    pub resumed: Option<Epoch>,
    /// The lag of its sources, if it signs their progress. It allows a second.
    pub lag_ms: Option<u32>,
    pub views: Vec<Arc<View>>,
    forest: Forest,
    _dir: TempDir,
}

impl Exchange {
    pub fn new(epochs: u64) -> Self {
        Self::on(random::feed(), epochs)
    }

    pub fn on(feed: Feed, epochs: u64) -> Self {
        let (dir, signer) = (tempfile::tempdir().unwrap(), signer(&feed, 1, Epoch(0), Epoch::MAX));
        let forest = Forest::create(dir.path(), feed, Retention::FOR_EVER).unwrap();
        let mut exchange = Self {
            feed,
            signer,
            price: 1,
            resumed: None,
            lag_ms: None,
            views: Vec::new(),
            forest,
            _dir: dir,
        };
        exchange.run(epochs);
        exchange
    }

    pub fn run(&mut self, epochs: u64) {
        (0..epochs).for_each(|_| self.sign(Vec::new()));
    }

    pub fn rotate_key(&mut self) {
        self.signer = signer(&self.feed, self.signer.delegation().serial + 1, Epoch(0), Epoch::MAX);
    }

    /// Commits `nonce` in the next epoch, and returns the bundle that proves it.
    pub fn answer(&mut self, nonce: Nonce, spread: u8) -> Vec<u8> {
        let resumed = self.views.last().and_then(|view| Some(view.lineage().stints.last()?.resumed()));
        let recent = resumed.filter(|it| (self.views.len() as u64) < it.0 + TimeProof::leeway(&self.feed));
        self.sign(recent.map(TimeProof::marker).into_iter().chain([nonce]).collect());
        let (mut bundle, proof) = (Vec::new(), self.views.last().unwrap().time_proof(&nonce).unwrap());
        Evidence::Delegation(*self.signer.delegation()).encode(&mut bundle);
        Evidence::Time { spread, proof: Box::new(proof) }.encode(&mut bundle);
        bundle
    }

    fn sign(&mut self, nonces: Vec<Nonce>) {
        let epoch = Epoch(self.views.len() as u64);
        let trade = trade(&self.feed, epoch, self.price);
        let mut batch = Batch::new(trade.seq);
        batch.push(trade.time_ns, &trade.submission());
        let body =
            self.resumed.take().into_iter().fold(batch.index(&self.feed, epoch), Body::beginning_stint);
        let before = self.views.last().and_then(|view| Some(view.sources()?.0));
        let word = self.lag_ms.map(|_| Word::after(before.as_ref(), epoch, self.lag_ms, 1000));
        let body = word.iter().fold(body, |body, word| body.with_word(word, &[]));
        self.views.push(self.forest.extend(body, nonces, &self.signer).unwrap());
    }
}

pub struct User {
    pub verifier: Verifier,
    pub relay: Arc<str>,
    /// What its clock shows.
    pub now: Nanos,
}

impl User {
    /// It records.
    pub fn new(exchange: &Exchange) -> Self {
        Self::of(exchange.feed)
    }

    pub fn of(feed: Feed) -> Self {
        Self { verifier: Verifier::new(Keyring::new(feed, 0), [9; 32], true), relay: "relay".into(), now: 0 }
    }

    /// One whose nonce was made as the exchange's next epoch began, and answered as it ended.
    pub fn timed(exchange: &mut Exchange) -> Self {
        let mut user = Self::new(exchange);
        user.now = end(exchange.views.len() as u64) - 100 * MS;
        user.renew(exchange, 100 * MS);
        user
    }

    /// Has a nonce committed in the next epoch, and hears of it after `round_trip`.
    pub fn renew(&mut self, exchange: &mut Exchange, round_trip: Nanos) -> Outcome {
        let bundle = exchange.answer(self.verifier.nonce(self.now), 1);
        self.now += round_trip;
        self.receive(&bundle).unwrap()
    }

    pub fn subscribe(&mut self, query: &str, start: Start) -> QueryId {
        self.verifier.subscribe(Arc::new(query.parse().unwrap()), start, self.now).unwrap()
    }

    pub fn subscribe_at(&mut self, query: &str, first: u64) -> QueryId {
        self.subscribe(query, Start::At(Epoch(first)))
    }

    /// What a relay that has got to `head` sends for the query's cursor. It is empty if nothing is due.
    pub fn bundle(&self, exchange: &Exchange, query: QueryId, head: u64) -> Vec<u8> {
        self.bundle_from(&exchange.views[head as usize], query, usize::MAX)
    }

    pub fn bundle_from(&self, view: &View, query: QueryId, budget_bytes: usize) -> Vec<u8> {
        let (Some(mut stream), mut bundle) = (self.stream(query), Vec::new()) else { return Vec::new() };
        let packing = Packing { budget_bytes, delegation: true };
        Prover::default().bundle(view, [(query.0, &mut stream)], packing, &mut bundle);
        bundle
    }

    /// A bundle of one update, which its relay chooses to end at `cut`.
    pub fn piece(&self, view: &View, query: QueryId, cut: Epoch) -> Vec<u8> {
        let (latest, mut bundle) = (view.latest().unwrap(), Vec::new());
        Evidence::Delegation(latest.delegation).encode(&mut bundle);
        Anchor::Head(latest.head).encode(&mut bundle);
        Prover::default()
            .advance_to(view, &mut self.stream(query).unwrap(), query.0, cut, &mut bundle)
            .unwrap();
        bundle
    }

    pub fn stream(&self, query: QueryId) -> Option<Stream> {
        let plan = Plan::new(self.verifier.keyring().feed(), self.verifier.query(query)?).unwrap();
        Some(Stream::new(plan, self.verifier.progress(query)?.cursor).unwrap())
    }

    /// The outcome of the bundle's last claim.
    pub fn receive(&mut self, bundle: &[u8]) -> Result<Outcome, Rejection> {
        Bundle::new(bundle)
            .try_fold(Outcome::Ignored, |_, claim| self.verifier.accept(&claim?, &self.relay, self.now))
    }

    /// Takes what is due from a relay that has got to `head`.
    pub fn hear(&mut self, exchange: &Exchange, query: QueryId, head: u64) -> Outcome {
        self.receive(&self.bundle(exchange, query, head)).unwrap()
    }

    pub fn events(&mut self) -> Vec<Event> {
        std::iter::from_fn(|| self.verifier.poll_event(self.now)).collect()
    }

    /// The waiting events, with a result as its epoch and then `!` unless it is fresh.
    pub fn told(&mut self) -> String {
        let word = |event| match event {
            Event::Result { answer, fresh, .. } => {
                format!("{}{}", answer.epoch(), if fresh { "" } else { "!" })
            }
            Event::Started { first, .. } => format!("started@{first}"),
            other => format!("{other:?}").split(' ').next().unwrap().to_lowercase(),
        };
        Vec::from_iter(self.events().into_iter().map(word)).join(" ")
    }
}
