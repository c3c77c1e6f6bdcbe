//! Judges a request by the feed as it stands, and makes the records of its new rows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tickproof_core::{Amendment as Record, Epoch, Format, Seq, Trade, TradeKind};
use tickproof_forest::{Restater, Unavailable, View};
use tickproof_publisher::protocol::Found;
use tickproof_publisher::{AmendAck, Amendment, Unmatched};

use super::verdicts::{Verdict, judge};
use crate::replica::page_end;
use crate::shared::Shared;

/// The feed's amendments at one place in the log, and its trades up to there at least.
pub(super) struct Basis {
    pub(super) version: u64,
    /// The epochs before this one have left for the relays.
    pub(super) open: Epoch,
    /// Those that the page of `open` ends with.
    pending: Vec<Record>,
    pub(super) view: Arc<View>,
}

impl Basis {
    pub(super) async fn of(shared: &Shared) -> Option<Self> {
        let (version, open, pending) = {
            let ledger = shared.ledger.lock();
            (ledger.pending.version, ledger.open.epoch, ledger.pending.records().to_vec())
        };
        shared.outlet.until_announced(Epoch(open.0.saturating_sub(1))).await;
        Some(Self { version, open, pending, view: shared.outlet.view().filter(|view| view.end() >= open)? })
    }

    /// The epoch from which amendments must be read to find all those of the trades from `first` on. If that trade has
    /// expired, so may its amendments have.
    fn reach(&self, first: Seq) -> Result<Epoch, Unavailable> {
        match self.view.epoch_of(first) {
            Err(Unavailable::Expired) => Ok(self.view.amendments_kept_from()),
            found => Ok(found?.unwrap_or(self.open)),
        }
    }

    /// Judges the rows, and refuses them if no node could build their records into an epoch.
    pub(super) fn round(
        &self,
        rows: &[Amendment],
        on_epoch: impl Fn(),
    ) -> Result<Result<Round, Unavailable>, String> {
        let round = Round::judge(self, rows, on_epoch);
        round.iter().try_for_each(|round| self.view.check_amendments(&round.records)).map_err(|error| {
            format!("its history files do not fit its signed history ({error}), so it applied no more rows")
        })?;
        Ok(round)
    }

    /// What has become of these trades.
    pub(super) fn present(&self, trades: &[Trade]) -> Result<Vec<Found>, Unavailable> {
        let first = trades.iter().map(|trade| trade.seq).min().unwrap_or(Seq(u64::MAX));
        let earlier = self.amendments_since(self.reach(first)?)?;
        let present = |trade: &Trade| {
            let newest = earlier.by_trade.get(&trade.seq).and_then(|own| own.last());
            let (price, qty) = newest.map_or((trade.price, trade.qty), |(_, it)| it.now.unwrap_or(it.was));
            Found { seq: trade.seq.0, time_ns: trade.time_ns, values: (price.0, qty.0) }
        };
        Ok(trades.iter().map(present).collect())
    }

    /// Every amendment that was signed with the epoch `since` or later, or waits to be.
    fn amendments_since(&self, since: Epoch) -> Result<Earlier, Unavailable> {
        let (notices, edge) = (self.view.notices_since(since)?, page_end(self.open).0);
        let signed = notices
            .iter()
            .filter(|notice| notice.edge < edge)
            .map(|notice| (notice.edge, &notice.amendments));
        let mut by_trade = BTreeMap::<_, Vec<_>>::new();
        for (edge, records) in signed.chain([(edge, &self.pending)]) {
            for Record { was, now, id, .. } in records {
                let amendment = Amendment { now: *now, id: (**id).into(), ..Amendment::bust(was) };
                by_trade.entry(was.seq).or_default().push((edge - 1, amendment));
            }
        }
        Ok(Earlier { since, by_trade })
    }
}

/// All the amendments of the trades from the epoch `since` on.
struct Earlier {
    since: Epoch,
    /// In order, each with the epoch that holds it.
    by_trade: BTreeMap<Seq, Vec<(u64, Amendment)>>,
}

/// An epoch that is open for amending, and the number of its last trade.
struct Opened {
    restater: Restater,
    last: Seq,
}

pub(super) struct Round {
    /// For each row, its acknowledgement if the log has it already.
    pub(super) acks: Vec<Option<AmendAck>>,
    /// The rows that are new, by their indices.
    pub(super) new: Vec<usize>,
    /// The records of those, in the order in which they must be signed.
    pub(super) records: Vec<Record>,
    pub(super) unmatched: Unmatched,
}

impl Round {
    /// Reads each epoch that has a trade to amend, once, and then calls `on_epoch`.
    fn judge(basis: &Basis, rows: &[Amendment], on_epoch: impl Fn()) -> Result<Self, Unavailable> {
        let mut by_trade = BTreeMap::<_, Vec<_>>::new();
        rows.iter().enumerate().for_each(|(index, row)| by_trade.entry(row.seq).or_default().push(index));
        let first = by_trade.range(Seq(1)..).next().map_or(Seq(u64::MAX), |(seq, _)| *seq);
        let (earlier, mut opened) = (basis.amendments_since(basis.reach(first)?)?, None::<Opened>);
        let chosen: BTreeSet<_> = by_trade.keys().chain(earlier.by_trade.keys()).copied().collect();
        let (new, records, unmatched) = Default::default();
        let mut round = Self { acks: vec![None; rows.len()], new, records, unmatched };
        for (&seq, indices) in &by_trade {
            let own = earlier.by_trade.get(&seq).map_or(&[][..], Vec::as_slice);
            let read = || {
                if opened.as_ref().is_none_or(|opened| opened.last < seq) {
                    match open(&basis.view, seq, &chosen, &earlier)? {
                        Ok(epoch) => opened = Some(epoch),
                        Err(reason) => return Ok(Err(reason)),
                    }
                    on_epoch();
                }
                let Some(trade) = opened.as_ref().and_then(|it| it.restater.reported(seq)) else {
                    return Ok(Err(format!("the leader's history files lack trade {}", seq.0)));
                };
                if !TradeKind::of_lane(&trade.symbol).0.is_regular() {
                    return Ok(Err(format!(
                        "trade {} has a symbol that would pass for a kind of another",
                        seq.0
                    )));
                }
                Ok(Ok(trade.clone()))
            };
            let given = Vec::from_iter(indices.iter().map(|index| &rows[*index]));
            let verdicts = judge(&given, &Vec::from_iter(own.iter().map(|(_, row)| row)), read)?;
            for (&index, verdict) in indices.iter().zip(verdicts) {
                match verdict {
                    Verdict::Repeat(place) => {
                        let is_superseded = place + 1 < own.len();
                        round.acks[index] = own.get(place).map(|&(epoch, _)| AmendAck {
                            epoch,
                            is_repeat: true,
                            is_superseded,
                        });
                    }
                    Verdict::New => {
                        let record = opened
                            .as_mut()
                            .and_then(|it| it.restater.amend(seq, rows[index].now, &rows[index].id));
                        let Some(record) = record else {
                            let reason = format!("the leader cannot restate trade {}", seq.0);
                            round.unmatched.reasons.push((index, reason));
                            continue;
                        };
                        round.records.push(record);
                        round.new.push(index);
                    }
                    Verdict::Unmatched(reason) => round.unmatched.reasons.push((index, reason)),
                }
            }
        }
        let Self { unmatched, acks, .. } = &mut round;
        (unmatched.count, unmatched.applied) = (unmatched.reasons.len(), acks.iter().flatten().count());
        unmatched.reasons.sort_unstable();
        unmatched.reasons.truncate(Unmatched::MAX_REASONS);
        Ok(round)
    }
}

/// A trade's epoch after its `earlier` amendments, or why that trade can never be amended.
fn open(
    view: &View,
    seq: Seq,
    chosen: &BTreeSet<Seq>,
    earlier: &Earlier,
) -> Result<Result<Opened, String>, Unavailable> {
    let number = seq.0;
    // An epoch is restated only after every amendment that it has had.
    let read = |epoch| if epoch < earlier.since { Err(Unavailable::Expired) } else { view.epoch(epoch) };
    let signed = match view.epoch_of(seq).and_then(|epoch| epoch.map(read).transpose()) {
        Ok(Some(signed)) if signed.head.head.format != Format::One => signed,
        Ok(Some(_)) => {
            return Ok(Err(format!("trade {number} was signed by release 0.1.0, and cannot be amended")));
        }
        Ok(None) => return Ok(Err(format!("the feed has no trade {number}"))),
        Err(Unavailable::Expired) => {
            return Ok(Err(format!("trade {number} is older than the exchange keeps trades")));
        }
        Err(missing) => return Err(missing),
    };
    let last = Seq(signed.details.trade_count);
    // Every trade takes a byte of its body at least.
    let near = Seq(last.0.saturating_sub(signed.body.bytes().len() as u64))..=last;
    let chosen = Vec::from_iter(chosen.range(near.clone()).copied());
    let mut restater =
        Restater::new(view.feed(), signed.epoch(), &signed.body, |seq| chosen.binary_search(&seq).is_ok());
    for (_, amendment) in earlier.by_trade.range(near).flat_map(|(_, own)| own) {
        restater.amend(amendment.seq, amendment.now, "");
    }
    Ok(Ok(Opened { restater, last }))
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use tickproof_core::{Digest, Feed, Keyring, Price, PublicKey, Qty, RootKey, Side, Signer, Submission};
    use tickproof_forest::{Batch, Forest, PAGE_EPOCHS, Retention};

    use super::*;

    fn feed() -> Feed {
        Feed { id: Digest([2; 32]), root_key: RootKey::new(&[1; 32]).public(), genesis_ns: 0, epoch_ns: 100 }
    }

    /// Two pages, in which each epoch has one trade.
    fn history(dir: &Path, symbol: &str) -> Arc<View> {
        let delegation =
            RootKey::new(&[1; 32]).delegate(&feed(), 1, PublicKey::of(&[3; 32]), Epoch(0), Epoch::MAX);
        let signer = Signer::new(&[3; 32], delegation).unwrap();
        let mut forest = Forest::create(dir.join(symbol), feed(), Retention::FOR_EVER).unwrap();
        let trade = Submission { symbol, price: Price(1), qty: Qty(1), side: Side::Buy, reference: "" };
        for epoch in (0..2 * PAGE_EPOCHS).map(Epoch) {
            let mut batch = Batch::new(Seq(epoch.0 + 1));
            batch.push(feed().start_ns(epoch), &trade);
            forest.extend(batch.index(&feed(), epoch), Vec::new(), &signer).unwrap();
        }
        forest.flush().unwrap();
        forest.view()
    }

    /// Once committed, such a record would stop every member at every replay.
    #[test]
    fn files_of_another_history_give_a_refusal_and_no_record() {
        let dir = tempfile::tempdir().unwrap();
        let signed = history(dir.path(), "TIN").checkpoint().unwrap();
        drop(history(dir.path(), "LEAD"));
        let records_from_files_of = |symbol: &str| {
            let (files, keyring) = (dir.path().join(symbol), &mut Keyring::new(feed(), 0));
            let view = Forest::restore(files, Retention::FOR_EVER, &signed, keyring).unwrap().view();
            let basis = Basis { version: 0, open: view.end(), pending: Vec::new(), view };
            let (symbol, id, was) = (symbol.into(), String::new(), (Price(1), Qty(1)));
            let bust = Amendment { seq: Seq(1), symbol, was, now: None, id, was_time_ns: 0 };
            basis.round(&[bust], || {}).map(|round| round.unwrap().records.len())
        };
        assert_eq!(records_from_files_of("TIN"), Ok(1));
        assert!(records_from_files_of("LEAD").unwrap_err().contains("do not fit its signed history"));
    }
}
