//! A feed with every view that it has had, and a subscriber to it.

use std::ops::Range;
use std::sync::Arc;

use tempfile::TempDir;
use tickproof_core::evidence::{
    Anchor, Bundle, Claim, Evidence, MAX_FRAME_BYTES, Method, Update, split_frame,
};
use tickproof_core::proof::stats::Stats;
use tickproof_core::{
    Amendment, Answer, Epoch, Feed, Format, Keyring, Price, PublicKey, Qty, Rejection, RootKey, Seq, Signer,
    Subscription, Trade, VerifiedHead, Word,
};
use tickproof_forest::{Batch, Forest, Packing, Prover, Retention, Stream, View};
use tickproof_oracle::{Lags, Oracle};

use crate::random::{self, ROOT_SECRET};

/// A key of the test feed's root, for the epochs from `first` to `last`.
pub fn signer(feed: &Feed, serial: u32, first: Epoch, last: Epoch) -> Signer {
    let secret = [serial as u8; 32];
    let delegation = RootKey::new(&ROOT_SECRET).delegate(feed, serial, PublicKey::of(&secret), first, last);
    Signer::new(&secret, delegation).unwrap()
}

/// The edge at which an amendment takes effect, the number of its trade, and any new price and quantity.
pub type Amend = (u64, Seq, Option<(Price, Qty)>);

/// The record of each amendment, with its edge.
pub fn records(feed: &Feed, trades: &[Trade], amends: &[Amend]) -> Vec<(u64, Amendment)> {
    let mut present = if amends.is_empty() { Vec::new() } else { trades.to_vec() };
    let record = |&(edge, seq, now): &Amend| {
        let at = present.binary_search_by_key(&seq, |trade| trade.seq).unwrap();
        let was = present[at].clone();
        match now {
            Some(version) => (present[at].price, present[at].qty) = version,
            None => _ = present.remove(at),
        }
        let epoch = feed.epoch_at(was.time_ns).unwrap();
        let [start, end] = [epoch, epoch.next()]
            .map(|it| present.partition_point(|trade| trade.time_ns < feed.start_ns(it)));
        let [mut symbol_bar, mut market_bar] = [Stats::EMPTY; 2];
        for trade in present[start..end].iter().filter(|trade| trade.kind == was.kind) {
            market_bar.merge(&Stats::of(trade.seq, trade.price, trade.qty));
            if trade.symbol == was.symbol {
                symbol_bar.merge(&Stats::of(trade.seq, trade.price, trade.qty));
            }
        }
        (edge, Amendment { was, epoch, now, id: "".into(), symbol_bar, market_bar })
    };
    amends.iter().map(record).collect()
}

pub struct World {
    pub feed: Feed,
    pub oracle: Oracle,
    /// By the epoch of their heads.
    pub views: Vec<Arc<View>>,
    heads: Vec<VerifiedHead>,
    _dir: TempDir,
}

impl World {
    /// `trades` are in order of time, with consecutive sequence numbers.
    pub fn new(trades: &[Trade], epochs: u64) -> Self {
        Self::on(random::feed(), trades, epochs)
    }

    pub fn on(feed: Feed, trades: &[Trade], epochs: u64) -> Self {
        Self::upgraded(feed, trades, epochs, 0)
    }

    /// A feed whose epochs before `upgrade` have format 1.
    pub fn upgraded(feed: Feed, trades: &[Trade], epochs: u64, upgrade: u64) -> Self {
        Self::signed_by(feed, trades, epochs, upgrade, &[(1, 0)], &[])
    }

    /// A feed whose signatures bear the stamp of a stint.
    pub fn stamped(trades: &[Trade], epochs: u64) -> Self {
        Self::signed_by(random::feed(), trades, epochs, 0, &[(1, 0)], std::slice::from_ref(&(0..3)))
    }

    /// `keys` has each serial and the epoch from which it signs, in order. `stints` has the epochs from the first of each
    /// stint until it resumed.
    pub fn signed_by(
        feed: Feed,
        trades: &[Trade],
        epochs: u64,
        upgrade: u64,
        keys: &[(u32, u64)],
        stints: &[Range<u64>],
    ) -> Self {
        Self::with_amendments(feed, trades, epochs, upgrade, keys, stints, &[])
    }

    /// A feed with these amendments, which are in order.
    pub fn amended(trades: &[Trade], epochs: u64, amends: &[Amend]) -> Self {
        Self::with_amendments(random::feed(), trades, epochs, 0, &[(1, 0)], &[], amends)
    }

    pub fn with_amendments(
        feed: Feed,
        trades: &[Trade],
        epochs: u64,
        upgrade: u64,
        keys: &[(u32, u64)],
        stints: &[Range<u64>],
        amends: &[Amend],
    ) -> Self {
        Self::with_lags((feed, upgrade, 0), trades, epochs, keys, stints, amends, Lags::default())
    }

    /// A feed with a stint and these amendments, at a relay that lends so much memory to older quotes.
    pub fn lending(trades: &[Trade], epochs: u64, amends: &[Amend], bytes: usize) -> Self {
        let (node, stints) = ((random::feed(), 0, bytes), std::slice::from_ref(&(0..3)));
        Self::with_lags(node, trades, epochs, &[(1, 0)], stints, amends, Lags::default())
    }

    /// A feed with a stint, which signs its sources' progress from just before they are first named.
    pub fn watched(trades: &[Trade], epochs: u64, lags: Lags) -> Self {
        Self::with_lags(
            (random::feed(), 0, 0),
            trades,
            epochs,
            &[(1, 0)],
            std::slice::from_ref(&(0..3)),
            &[],
            lags,
        )
    }

    fn with_lags(
        (feed, upgrade, lent_bytes): (Feed, u64, usize),
        trades: &[Trade],
        epochs: u64,
        keys: &[(u32, u64)],
        stints: &[Range<u64>],
        amends: &[Amend],
        lags: Lags,
    ) -> Self {
        let (named, mut word) = (lags.at_edges_ms.iter().position(Option::is_some), None);
        let records = records(&feed, trades, amends);
        let signers = keys.iter().map(|(serial, first)| signer(&feed, *serial, Epoch(*first), Epoch::MAX));
        let (dir, signers) = (tempfile::tempdir().unwrap(), Vec::from_iter(signers));
        let mut forest = Forest::create(dir.path(), feed, Retention::FOR_EVER).unwrap();
        forest.view().lend_to_quotes(lent_bytes);
        let mut rest = trades;
        let mut extend = |epoch: Epoch| {
            let count = rest.partition_point(|trade| trade.time_ns < feed.end_ns(epoch));
            let mut batch = Batch::new(rest.first().map_or(Seq(1), |trade| trade.seq));
            rest.split_off(..count)
                .unwrap()
                .iter()
                .for_each(|trade| batch.push_as(trade.kind, trade.time_ns, &trade.submission()));
            let mut tip = forest.view().tip();
            tip.format = if epoch.0 < upgrade { Format::One } else { Format::Two };
            let signer = signers.iter().rfind(|signer| signer.delegation().covers(epoch)).unwrap();
            let begun = stints.iter().filter(|stint| stint.start == epoch.0);
            let body = begun.fold(batch.index(&feed, epoch), |body, it| body.beginning_stint(Epoch(it.end)));
            let body = if named.is_some_and(|edge| edge as u64 <= epoch.0 + 2) {
                let lag_ms = lags.at_edges_ms[epoch.0 as usize + 1];
                body.with_word(word.insert(Word::after(word.as_ref(), epoch, lag_ms, lags.allowed_ms)), &[])
            } else {
                body
            };
            let due =
                records.iter().filter(|(edge, _)| *edge == epoch.0 + 1).map(|(_, record)| record.clone());
            let draft =
                tip.draft(body.amending(&Vec::from_iter(due)), Vec::new(), signer.delegation().serial);
            forest.sign(draft.unwrap(), signer).unwrap()
        };
        let views: Vec<Arc<View>> = (0..epochs).map(Epoch).map(&mut extend).collect();
        forest.flush().unwrap();
        let keyring = &mut Keyring::new(feed, 0);
        let heads = views.iter().map(|view| view.latest().unwrap().check(keyring).unwrap()).collect();
        let oracle = Oracle::new(&feed).with_lags(lags);
        oracle.record_trades(trades);
        records.iter().for_each(|(edge, record)| oracle.record_amendment(*edge, &record.was, record.now));
        Self { feed, oracle, views, heads, _dir: dir }
    }

    /// A keyring that knows its key.
    pub fn keyring(&self) -> Keyring {
        let mut keyring = Keyring::new(self.feed, 0);
        keyring.admit(&self.views[0].latest().unwrap().delegation).unwrap();
        keyring
    }

    pub fn last(&self) -> u64 {
        self.views.len() as u64 - 1
    }

    pub fn head(&self, epoch: u64) -> &VerifiedHead {
        &self.heads[epoch as usize]
    }

    /// A subscriber who asks for results from the epoch `first` on.
    pub fn subscribe<'a>(&'a self, query: &'a str, first: u64) -> Client<'a> {
        let parsed = query.parse().unwrap_or_else(|error| panic!("{error}"));
        let subscription = Subscription::new(&self.feed, &parsed, Epoch(first)).unwrap();
        let stream = Stream::new(subscription.plan().clone(), subscription.cursor()).unwrap();
        let first = subscription.due();
        Client {
            world: self,
            query,
            first,
            subscription,
            stream,
            answers: Vec::new(),
            updates: Vec::new(),
            restarts: 0,
        }
    }
}

/// A subscription and the honest relay's side of it.
#[derive(Clone)]
pub struct Client<'a> {
    pub world: &'a World,
    pub query: &'a str,
    /// The epoch of its first result.
    pub first: Epoch,
    pub subscription: Subscription,
    pub stream: Stream,
    pub answers: Vec<Answer>,
    /// The method and length of each accepted update.
    pub updates: Vec<(Method, usize)>,
    /// How often an amendment has made it ask for a new first window.
    pub restarts: usize,
}

/// The update in a frame that still has its length.
pub fn update(frame: &[u8]) -> Update<'_> {
    let (payload, _) = split_frame(frame, MAX_FRAME_BYTES).unwrap().unwrap();
    let Ok(Evidence::Update(update)) = Evidence::decode(payload) else { panic!("no update") };
    update
}

/// The bundle that a relay sends to a subscriber with these queries, numbered from 0. Their streams move on.
pub fn bundle(view: &View, clients: &mut [Client<'_>], budget_bytes: usize) -> Vec<u8> {
    let (streams, mut out) = ((0..).zip(clients.iter_mut().map(|client| &mut client.stream)), Vec::new());
    let packed =
        Prover::default().bundle(view, streams, Packing { budget_bytes, delegation: false }, &mut out);
    assert_eq!(packed.failed, []);
    out
}

/// Tries each update of a bundle, until one is rejected.
pub fn offer_bundle(
    bundle: &[u8],
    clients: &mut [Client<'_>],
    keyring: &mut Keyring,
) -> Result<(), Rejection> {
    for claim in Bundle::new(bundle) {
        let Claim::Update { anchor, update, .. } = claim? else { continue };
        if let Anchor::Quoted(frame) = &anchor {
            frame.restore(|id| Some(&clients.get(id as usize)?.subscription));
        }
        let client = clients.get_mut(update.id as usize).ok_or(Rejection::Shape("no such query"))?;
        let outcome = client.subscription.accept(keyring, &anchor, &update);
        client.note(&update, outcome)?;
    }
    Ok(())
}

/// Takes honest bundles from `view` until nothing is due, and returns their bytes.
#[track_caller]
pub fn take_bundles(view: &View, clients: &mut [Client<'_>], budget_bytes: usize) -> usize {
    let (keyring, mut bytes) = (&mut clients[0].world.keyring(), 0);
    while clients.iter().any(|client| client.subscription.due() < view.end()) {
        let bundle = bundle(view, clients, budget_bytes);
        let outcome = offer_bundle(&bundle, clients, keyring);
        for Client { stream, subscription, query, .. } in &*clients {
            assert_eq!(
                stream.cursor(),
                subscription.cursor(),
                "{outcome:?} before epoch {}: {query}",
                view.end()
            );
        }
        assert!(outcome.is_ok() && !bundle.is_empty());
        bytes += bundle.len();
    }
    bytes
}

impl Client<'_> {
    /// Moves to a relay that knows only the cursor.
    pub fn fail_over(&mut self) {
        let stream = Stream::new(self.stream.plan().clone(), self.subscription.cursor()).unwrap();
        self.stream = stream.reading_quotes(self.stream.reads_quotes());
    }

    /// Has its relay send quotes from now on, or none.
    pub fn read_quotes(&mut self, reads_quotes: bool) {
        self.stream = self.stream.clone().reading_quotes(reads_quotes);
    }

    /// Whether its next update may be by tables, which end only at a result.
    pub fn may_get_tables(&self) -> bool {
        let plan = self.stream.plan();
        plan.uses_table() || plan.board().is_some() && self.stream.cursor().by_board != Some(false)
    }

    /// The frame that `view` would send next, which is not applied.
    pub fn peek(&self, view: &View) -> Option<Vec<u8>> {
        let mut frame = Vec::new();
        Prover::default().advance(view, &mut self.stream.clone(), 0, &mut frame).unwrap().then_some(frame)
    }

    /// Tries an update against the genuine head of the epoch `head`.
    pub fn offer(&mut self, head: u64, update: &Update<'_>) -> Result<(), Rejection> {
        let outcome = self.subscription.apply(self.world.head(head), update);
        self.note(update, outcome)
    }

    fn note(
        &mut self,
        update: &Update<'_>,
        outcome: Result<Vec<Answer>, Rejection>,
    ) -> Result<(), Rejection> {
        if outcome == Err(Rejection::Disturbed) {
            self.restarts += 1;
            self.fail_over();
        } else {
            self.answers.extend(outcome?);
        }
        self.updates.push((update.method, update.proof.len()));
        Ok(())
    }

    /// Takes one honest update from `view`, if one is due. `cut` is where the relay chooses to end it.
    #[track_caller]
    pub fn take_one(&mut self, view: &View, cut: Option<Epoch>) -> bool {
        let (prover, mut frame) = (&mut Prover::default(), Vec::new());
        let sent = match cut {
            Some(cut) => prover.advance_to(view, &mut self.stream, 0, cut, &mut frame),
            None => prover.advance(view, &mut self.stream, 0, &mut frame),
        };
        if sent.unwrap() {
            let (head, update @ Update { method, from, to, .. }) = (view.end().0 - 1, update(&frame));
            if let Err(rejection) = self.offer(head, &update) {
                let (first, query) = (self.subscription.cursor().first, self.query);
                panic!(
                    "{rejection}: honest {method:?} of {from}..{to} at head {head}, first {first}: {query}"
                );
            }
            assert_eq!(self.stream.cursor(), self.subscription.cursor(), "{}", self.query);
        }
        !frame.is_empty()
    }

    /// Takes all that is due from `view`.
    #[track_caller]
    pub fn take_all(&mut self, view: &View) {
        while self.take_one(view, None) {}
        assert!(self.subscription.due() >= view.end());
    }

    /// Takes all that is due from the view of the epoch `head` alone.
    #[track_caller]
    pub fn catch_up(&mut self, head: u64) -> &mut Self {
        self.take_all(&self.world.views[head as usize]);
        self
    }

    /// Takes each result from the view of its own epoch, up to `last`.
    #[track_caller]
    pub fn follow(&mut self, last: u64) -> &mut Self {
        while self.subscription.due().0 <= last {
            self.catch_up(self.subscription.due().0);
        }
        self
    }

    /// Checks every result so far against the oracle, and that none is missing at either end.
    #[track_caller]
    pub fn assert_exact(&self) {
        self.world.oracle.assert_exact(self.query, &self.answers);
        let (first, step) = (self.first, self.world.oracle.step(self.query).unwrap());
        assert!(self.answers.first().is_none_or(|answer| answer.epoch() == first));
        assert_eq!(self.subscription.due().0, first.0 + step * self.answers.len() as u64);
    }
}
