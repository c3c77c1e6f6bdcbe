//! What each stage takes between an epoch's end and a relay that has rebuilt it, with no sockets between them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tickproof_core::Epoch;
use tickproof_feed::wire::{Assembly, Parcel};
use tickproof_forest::{Forest, PAGE_EPOCHS, Retention, SignedBody};
use tickproof_lab::market::{Market, MarketSpec};

use crate::tape::Tape;

/// The epochs before any is timed. By then every lane has had its origin, from which its spans end.
const HISTORY: u64 = 9 * PAGE_EPOCHS;
/// One piece in so many is lost on the way.
const LOST_ONE_IN: usize = 200;

/// Each stage's times: in ordinary epochs, and at pages' ends.
#[derive(Default)]
struct Times(Vec<(&'static str, [Vec<Duration>; 2])>);

impl Times {
    fn of<T>(&mut self, stage: &'static str, epoch: Epoch, work: impl FnOnce() -> T) -> T {
        let (started, done) = (Instant::now(), work());
        let (took, index) = (started.elapsed(), self.0.iter().position(|(name, _)| *name == stage));
        let (_, times) = match index {
            Some(index) => &mut self.0[index],
            None => self.0.push_mut((stage, Default::default())),
        };
        times[usize::from(epoch.next().0.is_multiple_of(PAGE_EPOCHS))].push(took);
        done
    }

    fn print(self) {
        println!("ms          an epoch: p50     p99   a page's end: p50     p99");
        for (stage, times) in self.0 {
            let [[usual, slow], [end, slow_end]] = times.map(|mut times| {
                times.sort();
                [50, 99].map(|percent| times.get(times.len() * percent / 100).map_or(f64::NAN, millis))
            });
            println!("{stage:17} {usual:7.2} {slow:7.2} {end:19.2} {slow_end:7.2}");
        }
    }
}

fn millis(time: &Duration) -> f64 {
    time.as_secs_f64() * 1e3
}

pub fn run(rate: u64, symbols: u32, epochs: u64, listed: Option<u32>) -> Result<()> {
    let mut tape =
        Tape::new(Market::new(&MarketSpec { rate, symbols, listed, ..MarketSpec::default() }, 1)?, HISTORY)?;
    let (dir, keyring) = (tempfile::tempdir()?, &mut tape.keyring()?);
    let checkpoint = tape.forest.view().checkpoint().context("a page has ended")?;
    let mut relay = Forest::restore(&dir, Retention::FOR_EVER, &checkpoint, keyring)?;
    let (mut times, mut bytes) = (Times::default(), [0; 2]);
    for epoch in (HISTORY..HISTORY + epochs).map(Epoch) {
        let batch = tape.next_batch();
        let Tape { feed, forest, signer, .. } = &mut tape;
        let body = times.of("index", epoch, || batch.index(feed, epoch));
        let ahead = times.of("sign the body", epoch, || SignedBody::new(feed, epoch, body.clone(), signer));
        let packed = times.of("pack", epoch, || Parcel::new(Arc::new(ahead)).packed().clone());
        let needed = packed.needed().context("the body goes in pieces")?;
        let arriving = (0..).filter(|sent| sent % LOST_ONE_IN > 0).take(needed);
        let pieces = times.of("code", epoch, || Vec::from_iter(arriving.map(|sent| packed.piece(sent))));
        bytes = [bytes[0] + body.bytes().len(), bytes[1] + packed.bytes.len()];
        let draft = times.of("build", epoch, || forest.view().tip().draft(body, Vec::new(), 1))?;
        // Nodes free a view only after they have passed the next one on.
        let earlier = (forest.view(), relay.view());
        let view = times.of("sign", epoch, || forest.sign(draft, signer))?;
        let rest = Parcel::new(view.latest().context("an epoch was added")?.clone()).rest();
        forest.flush()?;

        let mut assembly = Assembly::default();
        let repaired = times.of("relay: repair", epoch, || {
            pieces.into_iter().try_fold(None, |_, piece| assembly.add(piece))
        })?;
        let repaired = repaired.context("enough pieces came")?.into();
        let ahead = times.of("unpack", epoch, || Parcel::<SignedBody>::read(repaired))?;
        times.of("check", epoch, || ahead.signed().check(keyring))?;
        times.of("rebuild", epoch, || relay.prepare(ahead.signed()));
        let whole = Parcel::join(ahead.signed().body.clone(), &rest.bytes)?;
        times.of("take the head", epoch, || relay.follow(whole.signed().clone(), keyring))?;
        times.of("free both views", epoch, || drop(earlier));
        relay.flush()?;
        forest.work_ahead_until(|| None::<()>);
        times.of("between epochs", epoch, || relay.work_ahead_until(|| None::<()>));
    }
    times.print();
    let [plain, packed] = bytes.map(|bytes| bytes / epochs as usize);
    println!("a body of {plain} B, {packed} packed; the last head is {:?}", relay.view().head());
    Ok(())
}
