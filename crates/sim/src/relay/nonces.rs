//! Carries a relay's nonces to the exchange, and their proofs back.

use std::collections::VecDeque;
use std::time::Duration;

use tickproof_core::evidence::Evidence;
use tickproof_core::{Digest, Nonce};
use tickproof_delivery::relay::{Asker, Source};

use super::Conduct;
use crate::Exchange;
use crate::exchange::Receipt;

/// Those that are on their way, the oldest first.
#[derive(Default)]
pub(super) struct Nonces {
    waiting: VecDeque<(Asker, Nonce, Duration)>,
    committed: VecDeque<(Asker, Nonce, Receipt)>,
}

impl Nonces {
    pub fn push(&mut self, asker: Asker, nonce: Nonce, now: Duration) {
        self.waiting.push_back((asker, nonce, now));
    }

    pub fn are_held(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Passes on those that it has held for long enough.
    pub fn commit(&mut self, conduct: &Conduct, exchange: &mut Exchange, now: Duration) {
        while let Some(&(asker, nonce, _)) =
            self.waiting.front().filter(|(.., at)| *at + conduct.holds_nonces <= now)
            && let Some(receipt) =
                exchange.commit(if conduct.swaps_nonces { Digest([9; 32]) } else { nonce }, now)
        {
            self.waiting.pop_front();
            self.committed.push_back((asker, nonce, receipt));
        }
    }

    /// The next proof whose epoch the source has. One whose key has been replaced meanwhile is asked for again.
    pub fn poll(
        &mut self,
        source: &impl Source,
        conduct: &Conduct,
        exchange: &Exchange,
    ) -> Option<(Asker, Vec<u8>)> {
        while let Some((asker, nonce, receipt)) =
            self.committed.pop_front_if(|(.., at)| at.epoch < source.end())
        {
            let (mut proof, mut evidence) = (Box::new(exchange.time_proof(receipt)), Vec::new());
            if proof.head.head.serial < source.key_serial() {
                self.waiting.push_front((asker, nonce, Duration::ZERO));
                continue;
            }
            proof.head.head.serial -= u32::from(conduct.backdates_time);
            Evidence::Time { spread: conduct.spread, proof }.encode(&mut evidence);
            return Some((asker, evidence));
        }
        None
    }
}
