//! Quotes and movers are checked against the trades themselves, and paths by a verifier's own descent.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::prelude::*;
use tempfile::TempDir;
use tickproof_core::codec::Encoded;
use tickproof_core::codec::Reader;
use tickproof_core::proof::movers::{Fingerprint, Movers};
use tickproof_core::proof::quote::{ADDRESSES, Bar, HORIZONS, LONGEST_HORIZON, ROOT_ADDRESS, Salt, Short};
use tickproof_core::proof::stats::Stats;
use tickproof_core::*;

use super::tree::{MAX_SLOTS, SaltedTree};
use super::*;
use crate::{Batch, Body, Forest, PAGE_EPOCHS, Retention, SignedEpoch};

const EPOCH_NS: u64 = 100_000_000;

struct Exchange {
    forest: Forest,
    root: RootKey,
    signer: Signer,
    random: StdRng,
    /// Each lane's trades, as their epochs and prices. The markets' are left out.
    trades: BTreeMap<String, Vec<(u64, Price)>>,
    dir: TempDir,
}

fn signer(root: &RootKey, feed: &Feed, serial: u8) -> Signer {
    let delegation = root.delegate(feed, serial.into(), PublicKey::of(&[serial; 32]), Epoch(0), Epoch::MAX);
    Signer::new(&[serial; 32], delegation).unwrap()
}

impl Exchange {
    fn new(seed: u64) -> Self {
        let (root, dir) = (RootKey::new(&[1; 32]), TempDir::new().unwrap());
        let feed = Feed { id: Digest([2; 32]), root_key: root.public(), genesis_ns: 0, epoch_ns: EPOCH_NS };
        let (forest, signer) =
            (Forest::create(&dir, feed, Retention::FOR_EVER).unwrap(), signer(&root, &feed, 1));
        Self { forest, root, signer, random: StdRng::seed_from_u64(seed), trades: BTreeMap::new(), dir }
    }

    fn keyring(&self) -> Keyring {
        Keyring::new(*self.forest.view().feed(), 0)
    }

    /// The next epoch's body, with a trade in each of these symbols. Every ninth symbol trades odd lots as well.
    fn body(&mut self, symbols: impl IntoIterator<Item = u32>) -> Body {
        let view = self.forest.view();
        let mut batch = Batch::new(Seq(view.latest().map_or(0, |it| it.details.trade_count) + 1));
        for number in symbols {
            let is_odd = number % 9 == 8 && self.random.random();
            let kind = if is_odd { "odd".parse().unwrap() } else { TradeKind::REGULAR };
            let (symbol, tick) = (format!("S{number}"), [1, 5, 1000, 25_000][number as usize % 4]);
            let trades = self.trades.entry(kind.lane(&symbol).into()).or_default();
            let first = Price(if number % 50 == 49 { 0 } else { tick * (300 + 40 * i64::from(number % 97)) });
            let price =
                Price(trades.last().map_or(first, |it| it.1).0 + tick * self.random.random_range(-3..=3));
            trades.push((view.end().0, price));
            let (qty, side) = (Qty(self.random.random_range(1..500)), Side::ALL[0]);
            batch.push_as(
                kind,
                view.end().0 * EPOCH_NS,
                &Submission { symbol: &symbol, price, qty, side, reference: "" },
            );
        }
        batch.index(view.feed(), view.end())
    }

    /// The same for an uneven market whose busy symbols change, and which sometimes pauses for seconds.
    fn uneven_body(&mut self, symbols: u32) -> Body {
        let epoch = self.forest.view().end().0 as u32;
        let count = if (70..125).contains(&epoch) { 0 } else { self.random.random_range(0..60) };
        let draw =
            |_| (self.random.random_range(0..symbols) >> self.random.random_range(0..9)) + epoch / 20 * 7;
        let numbers = Vec::from_iter((0..count).map(draw).map(|number| number % symbols));
        self.body(numbers)
    }

    fn sign(&mut self, body: Body) -> Arc<View> {
        self.forest.extend(body, Vec::new(), &self.signer).unwrap()
    }

    /// A relay at the newest checkpoint.
    fn relay(&self) -> Forest {
        let (dir, view) = (tempfile::tempdir_in(&self.dir).unwrap().keep(), self.forest.view());
        match view.checkpoint() {
            Some(checkpoint) => Forest::restore(dir, Retention::FOR_EVER, &checkpoint, &mut self.keyring()),
            None => Forest::create(dir, *view.feed(), Retention::FOR_EVER),
        }
        .unwrap()
    }

    /// Checks the quotes and the movers at the edge of `view`.
    fn check(&self, view: &View, quotes: &Quotes) {
        let (edge, directory, names) = (quotes.edge(), &view.state.directory, &view.state.names);
        let movers = quotes.signed(false, true).statement.movers.as_ref().unwrap();
        for lane in 0..names.len() as u32 {
            let (name, leaf) = (&**names.get(lane), directory.find(lane).unwrap().1);
            let all =
                self.trades.get(name).map_or(&[][..], |all| &all[..all.partition_point(|it| it.0 < edge)]);
            let start = |horizon| all.partition_point(|(epoch, _)| epoch + horizon < edge);
            let prices = |start| all[start..].iter().map(|it: &(u64, Price)| it.1);
            let moves = prices(start(LONGEST_HORIZON).saturating_sub(1));
            if let Some((low, high)) = moves.clone().min().zip(moves.max()) {
                let is_listed = movers.listed.contains(&Fingerprint::of(name));
                assert!(is_listed || Movers::reach(low, high) <= movers.bound, "{name} at {edge}");
            }
            let Some(quote) = quotes.quote(lane) else {
                assert!(names.len() > MAX_SLOTS);
                continue;
            };
            assert_eq!((quote.name.text, quote.next), (name, &**names.get(leaf.next)), "at {edge}");
            assert_eq!((quote.totals, quote.amended_at), (leaf.totals, directory.logs.of(lane).edge));
            for (at, prices) in
                HORIZONS.map(start).map(prices).into_iter().enumerate().filter(|_| !all.is_empty())
            {
                let (high, low) = (prices.clone().max(), prices.clone().min());
                let bar =
                    prices.clone().next().map(|open| Bar { open, high: high.unwrap(), low: low.unwrap() });
                assert_eq!(quote.bar(at), Ok(bar), "{name} at {edge} over {}", HORIZONS[at]);
            }
        }
        let slotted = (0..names.len() as u32)
            .filter_map(|lane| Some((quotes.slot(lane)?, quotes.quote(lane)?.digest())));
        let (slots, digests): (Vec<_>, Vec<_>) = BTreeMap::from_iter(slotted).into_iter().unzip();
        assert_eq!(slots.len(), names.len().min(MAX_SLOTS));
        let (keyring, salt) = (&mut self.keyring(), Salt::of(&view.latest().unwrap().head.signature));
        let root = climb(&quotes.tree, &salt, &slots, &digests);
        keyring.admit(self.signer.delegation()).unwrap();
        for (has_salt, has_movers) in attestation::KINDS {
            let signed @ SignedStatement { statement, .. } = quotes.signed(has_salt, has_movers);
            assert_eq!((statement.salt, statement.movers.is_some()), (has_salt.then_some(salt), has_movers));
            assert_eq!((statement.edge(), statement.amended_at), (edge, view.amended_at().unwrap_or(0)));
            keyring.verify_statement(signed, &view.state.stint(), has_salt.then_some(&root)).unwrap();
        }
    }
}

/// The root that a verifier comes to from the paths to some `slots`, whose quotes have these `digests`.
fn climb(tree: &SaltedTree, salt: &Salt, slots: &[u32], digests: &[Digest]) -> Short {
    fn node(
        address: u32,
        salt: &Salt,
        codes: &mut impl Iterator<Item = u8>,
        nodes: &mut Reader<'_>,
    ) -> Short {
        assert!(address < ADDRESSES);
        let code = codes.next().unwrap();
        if code == 0 {
            return salt.leaf(address, &Digest(nodes.array().unwrap()));
        }
        let child = |side: u32| match code >> side & 1 {
            0 => nodes.array().unwrap(),
            _ => node(2 * address + side, salt, codes, nodes),
        };
        salt.pair(address, &[0, 1].map(child))
    }
    let (mut codes, mut nodes) = (Vec::new(), Vec::new());
    tree.put_paths(slots, [&mut codes, &mut nodes], |nth, out| out.extend(digests[nth].0));
    let mut codes = codes.iter().flat_map(|byte| [0, 2, 4, 6].map(|shift| byte >> shift & 3));
    node(ROOT_ADDRESS, salt, &mut codes, &mut Reader::new(&nodes))
}

#[test]
fn every_path_of_every_tree_leads_to_its_root() {
    let (salt, random) = (Salt::of(&[3; 64]), &mut StdRng::seed_from_u64(1));
    let all = Vec::from_iter((0..MAX_SLOTS).map(|slot| Digest::of(Tag::Quote, &slot.to_le_bytes())));
    for count in (1..70).chain([4095, 4096, 9000, MAX_SLOTS - 1, MAX_SLOTS]) {
        let tree = SaltedTree::new(&salt, &all[..count], Threads::new(count));
        for nth in 0..count.min(70) as u32 {
            let mut slots = Vec::from_iter((0..nth % 5).map(|_| random.random_range(0..count as u32)));
            slots.push(count as u32 - 1 - nth);
            slots.sort_unstable();
            slots.dedup();
            let digests = Vec::from_iter(slots.iter().map(|slot| all[*slot as usize]));
            assert_eq!(climb(&tree, &salt, &slots, &digests), tree.root, "{slots:?} of {count}");
            slots.iter().for_each(|slot| tree.fetch_path(*slot));
        }
    }
}

#[test]
fn quotes_and_movers_are_those_of_the_trades_for_as_long_as_they_are_remembered() {
    for (seed, symbols) in [(1, 3), (2, 40), (3, 400)] {
        let (mut exchange, mut views) = (Exchange::new(seed), Vec::new());
        for _ in 0..7 * PAGE_EPOCHS {
            let body = exchange.uneven_body(symbols);
            views.push(exchange.sign(body));
        }
        let newest = exchange.forest.view();
        for view in &views {
            let (edge, own) = (view.end().0, view.quotes(view.end().0).unwrap());
            exchange.check(view, own);
            let is_remembered = edge + RECENT_EDGES > newest.end().0;
            assert_eq!(newest.quotes(edge).map(std::ptr::from_ref), is_remembered.then_some(own as _));
            assert!(view.quotes(edge + 1).is_none());
        }
    }
}

#[test]
fn a_relay_derives_the_same_whenever_it_started_and_whatever_it_was_not_given() {
    let (mut exchange, mut relays) = (Exchange::new(4), Vec::new());
    for epoch in 0..7 * PAGE_EPOCHS {
        if epoch % PAGE_EPOCHS == 0 {
            relays.push((epoch, exchange.relay(), exchange.keyring()));
        }
        let mut body = exchange.uneven_body(300);
        if epoch % PAGE_EPOCHS == PAGE_EPOCHS - 1 {
            let view = exchange.forest.view();
            let busted = view.epoch(Epoch(epoch - 3)).unwrap().body.trades(view.feed(), Epoch(epoch - 3));
            let (symbol_bar, market_bar) = (Stats::EMPTY, Stats::EMPTY);
            let bust = |was| Amendment {
                was,
                epoch: Epoch(epoch - 3),
                now: None,
                id: "".into(),
                symbol_bar,
                market_bar,
            };
            body = body.amending(&Vec::from_iter(busted.into_iter().take(2).map(bust)));
        } else if epoch == 150 {
            body = body.beginning_stint(Epoch(155));
        } else if epoch == 180 {
            exchange.signer = signer(&exchange.root, exchange.forest.view().feed(), 2);
        }
        let view = exchange.sign(body);
        exchange.check(&view, view.quotes(epoch + 1).unwrap());
        assert_eq!(view.quotes(epoch).is_none(), [0, 150, 180].contains(&epoch));
        assert_eq!(view.held_quotes(epoch).is_none(), epoch == 0);
        for (nth, (start, relay, keyring)) in (0..).zip(&mut relays) {
            let (signed, is_given) = (view.latest().unwrap(), nth % 2 == 0 || epoch % 23 > 2);
            let attestation = signed.attestation.clone().filter(|_| is_given);
            if epoch % 3 == nth % 3 {
                relay.prepare(&crate::SignedBody::new(
                    view.feed(),
                    Epoch(epoch),
                    signed.body.clone(),
                    &exchange.signer,
                ));
            }
            let own =
                relay.follow(Arc::new(SignedEpoch { attestation, ..(**signed).clone() }), keyring).unwrap();
            let expected = match *start == 0 || epoch + 1 >= *start + LONGEST_HORIZON {
                _ if !is_given => Quoting::Unsigned,
                true => Quoting::Served,
                false => Quoting::Underived,
            };
            assert_eq!(
                (own.quoting(), own.quotes(epoch + 1).is_some()),
                (expected, expected == Quoting::Served)
            );
            own.quotes(epoch + 1).filter(|_| epoch % 8 == 0).inspect(|quotes| exchange.check(&own, quotes));
        }
    }
}

#[test]
fn a_feed_that_changes_its_format_has_quotes_once_no_bar_reaches_back_past_that() {
    let mut exchange = Exchange::new(5);
    for epoch in 0..3 * PAGE_EPOCHS {
        let (body, mut tip) = (exchange.uneven_body(40), exchange.forest.view().tip());
        tip.format = if epoch < PAGE_EPOCHS { Format::One } else { Format::Two };
        let draft = tip.draft(body, Vec::new(), 1).unwrap();
        let view = exchange.forest.sign(draft, &exchange.signer).unwrap();
        let quotes = view.quotes(epoch + 1).inspect(|quotes| exchange.check(&view, quotes));
        assert_eq!(quotes.is_some(), epoch + 1 >= PAGE_EPOCHS + LONGEST_HORIZON);
        assert_eq!(quotes.is_some(), view.latest().unwrap().attestation.is_some());
    }
}

#[test]
fn the_quotes_of_another_history_are_not_served_and_no_changed_byte_is_passed_on() {
    let [mut exchange, mut rolled_back] = [6, 7].map(Exchange::new);
    let [own, other] = [&mut exchange, &mut rolled_back].map(|exchange| {
        let body = exchange.body(0..20).beginning_stint(Epoch(1));
        SignedEpoch::clone(exchange.sign(body).latest().unwrap())
    });
    let follow = |attestation| {
        let signed = Arc::new(SignedEpoch { attestation, ..own.clone() });
        exchange
            .relay()
            .follow(signed, &mut exchange.keyring())
            .map(|view| (view.quoting(), view.quotes(1).is_some()))
    };
    assert_eq!(follow(own.attestation.clone()).unwrap(), (Quoting::Served, true));
    assert_eq!(follow(other.attestation.clone()).unwrap(), (Quoting::Differing, false));

    let bytes = own.attestation.as_ref().unwrap().to_bytes();
    assert_eq!(Attestation::from_bytes(&bytes).ok().map(Arc::new), own.attestation);
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1 << (at % 8);
        let Ok(attestation) = Attestation::from_bytes(&changed) else { continue };
        let signed = SignedEpoch { attestation: Some(Arc::new(attestation)), ..own.clone() };
        assert!(signed.check(&mut exchange.keyring()).is_err(), "byte {at}");
    }
}

#[test]
fn a_few_wild_lanes_are_listed_and_do_not_widen_the_bound() {
    let mut exchange = Exchange::new(8);
    for _ in 0..10 {
        let body = exchange.body(0..200);
        exchange.sign(body);
    }
    let view = exchange.forest.view();
    let movers = view.quotes(10).unwrap().signed(false, true).statement.movers.clone().unwrap();
    assert!(["S49", "S99", "S149", "S199"].iter().all(|name| movers.listed.contains(&Fingerprint::of(name))));
    assert!(movers.bound <= Movers::reach(Price(270), Price(300)), "{movers:?}");
}

#[test]
#[ignore = "long"]
fn lanes_move_in_and_out_of_the_slots_of_a_market_that_has_more() {
    let (mut exchange, listed) = (Exchange::new(9), MAX_SLOTS as u32 + 3000);
    let (mut relay, keyring) = (exchange.relay(), &mut exchange.keyring());
    for epoch in 0..4 * PAGE_EPOCHS as u32 {
        let busy = (0..300).map(|nth| (nth * 7919 + epoch / 24 * 30_011 + epoch % 4) % (listed + epoch));
        let body = if epoch == 0 { exchange.body(0..listed) } else { exchange.body(busy) };
        let view = exchange.sign(body);
        let attestation = view.latest().unwrap().attestation.clone().filter(|_| epoch % 10 > 0);
        let signed = SignedEpoch { attestation, ..(**view.latest().unwrap()).clone() };
        let followed = relay.follow(Arc::new(signed), keyring).unwrap();
        assert_eq!(followed.quoting(), if epoch % 10 > 0 { Quoting::Served } else { Quoting::Unsigned });
        if [0, 1, 18, 19].contains(&(epoch % PAGE_EPOCHS as u32)) {
            exchange.check(&view, view.quotes(view.end().0).unwrap());
        }
    }
}
