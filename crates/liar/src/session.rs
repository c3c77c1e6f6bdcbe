//! What a liar does to the frames of one connection. No I/O: it is passed frames and the time.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use rand::prelude::*;
use tickproof_core::proof::plan::Plan;
use tickproof_core::wire::{Method, Reply, Request, Update, put_frame};
use tickproof_core::{Cursor, Epoch, Feed, SignedHead};

use super::{Mode, Victim};

/// How long each subscription is served honestly, so that the lie comes in mid-stream.
const HONEST_FOR: Duration = Duration::from_secs(1);
/// How far behind [`Mode::Lag`] runs: clearly over the 2 s that results may lag.
const LAG: Duration = Duration::from_millis(2600);
/// The longest proof kept for [`Mode::Replay`], since one is kept for every query.
const MAX_REPLAYED_BYTES: usize = 256 << 10;

/// What to do with one of the honest relay's frames.
#[derive(Debug)]
pub enum Treatment {
    /// Send it.
    Pass,
    /// Send these frames instead.
    Replace(Vec<u8>),
    /// Send what a [`super::Doctor`] makes of this, or the frame itself if it has no chance.
    Doctor(Victim),
}

/// One subscriber's connection.
pub struct Session {
    feed: Feed,
    queries: HashMap<u32, Followed>,
    /// When the oldest subscription's honest spell ends.
    lies_from: Option<Duration>,
    /// The last head from the honest relay.
    head: Option<SignedHead>,
    /// What [`Mode::Any`] means here.
    drawn: Mode,
    rng: StdRng,
}

struct Followed {
    plan: Arc<Plan>,
    first: Epoch,
    lies_from: Duration,
    last: Option<Sent>,
    skipped_last: bool,
}

/// An update as it was sent.
struct Sent {
    head: SignedHead,
    method: Method,
    from: Epoch,
    to: Epoch,
    proof: Vec<u8>,
}

impl Session {
    /// A new connection.
    pub fn new(feed: Feed, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let drawn = Mode::ALL[rng.random_range(0..Mode::ALL.len() - 1)];
        Self { feed, queries: HashMap::new(), lies_from: None, head: None, drawn, rng }
    }

    /// Notes a subscriber's frame, and says whether to pass it on. Datagrams would go round the liar.
    pub fn handle_request(&mut self, frame: &[u8], now: Duration) -> bool {
        match Request::decode(frame) {
            Ok(Request::Subscribe { id, cursor, query }) => {
                if let Ok(plan) = query.parse().and_then(|query| Plan::new(&self.feed, &query)) {
                    let (plan, lies_from) = (Arc::new(plan), now + HONEST_FOR);
                    self.queries.insert(
                        id,
                        Followed { plan, first: cursor.first, lies_from, last: None, skipped_last: false },
                    );
                    self.lies_from.get_or_insert(lies_from);
                }
            }
            Ok(Request::Unsubscribe(id)) => _ = self.queries.remove(&id),
            Ok(Request::Datagrams(_)) => return false,
            _ => {}
        }
        true
    }

    /// How long frames are now kept back.
    pub fn delay(&self, orders: Option<Mode>, now: Duration) -> Duration {
        match self.resolve(orders).filter(|_| self.lies_from.is_some_and(|from| from <= now)) {
            Some(Mode::Lag) => LAG,
            Some(Mode::Stall) => Duration::MAX,
            _ => Duration::ZERO,
        }
    }

    /// Decides on one of the honest relay's frames.
    pub fn handle_reply(&mut self, frame: &[u8], orders: Option<Mode>, now: Duration) -> Treatment {
        match Reply::decode(frame) {
            Ok(Reply::Head(head)) => self.head = Some(head),
            Ok(Reply::Update(update)) => return self.falsify(update, orders, now).unwrap_or(Treatment::Pass),
            Ok(Reply::Refused { id: Some(id), .. }) => _ = self.queries.remove(&id),
            _ => {}
        }
        Treatment::Pass
    }

    /// Follows a lie with the head that the honest relay's next updates rely on.
    pub fn restore_head(&self, frames: &mut Vec<u8>) {
        self.head.into_iter().for_each(|head| Reply::Head(head).encode(frames));
    }

    fn resolve(&self, orders: Option<Mode>) -> Option<Mode> {
        orders.map(|mode| if mode == Mode::Any { self.drawn } else { mode })
    }

    fn falsify(&mut self, update: Update<'_>, orders: Option<Mode>, now: Duration) -> Option<Treatment> {
        let Update { id, method, from, to, proof } = update;
        let (mode, head, query) = (self.resolve(orders), self.head?, self.queries.get_mut(&id)?);
        let sent = (proof.len() <= MAX_REPLAYED_BYTES).then(|| Sent {
            head,
            method,
            from,
            to,
            proof: proof.to_vec(),
        });
        let last = std::mem::replace(&mut query.last, sent);
        let mut frames = Vec::new();
        match mode.filter(|_| query.lies_from <= now)? {
            mode @ (Mode::Drop | Mode::Forge | Mode::Alter | Mode::Swap) => {
                let cursor = Cursor { first: query.first, known: from };
                return Some(Treatment::Doctor(Victim { mode, id, plan: query.plan.clone(), cursor, to }));
            }
            Mode::Replay => {
                let old = last?;
                // In a quiet market the old proof can be the right one, and is then no lie under a new label.
                if old.method == method && old.proof != proof && self.rng.random() {
                    Reply::Update(Update { proof: &old.proof, ..update }).encode(&mut frames);
                } else {
                    let Sent { head, method, from, to, proof } = &old;
                    Reply::Head(*head).encode(&mut frames);
                    Reply::Update(Update { id, method: *method, from: *from, to: *to, proof })
                        .encode(&mut frames);
                }
            }
            Mode::Skip if from.next() < to => {
                Reply::Update(Update { from: from.next(), ..update }).encode(&mut frames)
            }
            Mode::Skip => {
                query.skipped_last = !query.skipped_last;
                query.skipped_last.then_some(())?;
            }
            Mode::Garbage => {
                let noise: Vec<u8> = (&mut self.rng).random_iter().take(proof.len().max(64)).collect();
                if self.rng.random() {
                    Reply::Update(Update { proof: &noise, ..update }).encode(&mut frames);
                } else {
                    put_frame(&mut frames, self.rng.random(), |out| out.extend(noise));
                }
            }
            Mode::Lag | Mode::Stall | Mode::Any => return None,
        }
        self.restore_head(&mut frames);
        Some(Treatment::Replace(frames))
    }
}
