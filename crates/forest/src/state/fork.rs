//! Other pasts than the one that was signed, from which lying relays prove.

use std::sync::Arc;

use super::State;
use super::gathered::Scratch;
use crate::View;

impl View {
    /// A copy to [extend](Self::extend) by other epochs than the real ones.
    ///
    /// Extending a view a second time reads its whole open page again. A fork does that only if it reaches the page's end.
    pub fn fork(&self) -> Self {
        let (mut fork, scratch) = (self.clone(), Scratch { is_partial: true, ..Scratch::default() });
        fork.state = Arc::new(State { scratch: scratch.into(), ..State::clone(&self.state) });
        fork
    }
}

#[cfg(test)]
mod tests {
    use tickproof_core::proof::node::PAGE_EPOCHS;
    use tickproof_core::{
        Digest, Epoch, Feed, Price, PublicKey, Qty, RootKey, Seq, Side, Signer, Submission,
    };

    use crate::{Batch, Forest, Retention};

    #[test]
    fn a_fork_of_the_same_trades_has_the_same_heads_past_the_end_of_its_page() {
        let (root, secret, dir) = (RootKey::new(&[1; 32]), [2; 32], tempfile::tempdir().unwrap());
        let feed = Feed { id: Digest::default(), root_key: root.public(), genesis_ns: 0, epoch_ns: 1000 };
        let delegation = root.delegate(&feed, 1, PublicKey::of(&secret), Epoch(0), Epoch::MAX);
        let signer = Signer::new(&secret, delegation).unwrap();
        let body = |epoch: u64| {
            let mut batch = Batch::new(Seq(1 + 100 * epoch));
            for n in 0..100 {
                let (symbol, price) = (["A", "B", "A"][n as usize % 3], Price((epoch + n % 7) as i64));
                let trade = Submission { symbol, price, qty: Qty(1 + n), side: Side::ALL[0], reference: "" };
                batch.push(feed.start_ns(Epoch(epoch)), &trade);
            }
            batch.index(&feed, Epoch(epoch))
        };
        let mut forest = Forest::create(&dir, feed, Retention::FOR_EVER).unwrap();
        let views = Vec::from_iter((0..PAGE_EPOCHS + 2).map(|epoch| {
            forest.extend(body(epoch), Vec::new(), &signer).unwrap();
            forest.view()
        }));
        for (start, base) in views.iter().enumerate() {
            views[start + 1..].iter().fold(base.fork(), |fork, real| {
                let fork = fork.extend(body(fork.end().0), Vec::new(), &signer).unwrap();
                assert_eq!(fork.head(), real.head());
                fork
            });
        }
    }
}
