//! The troubles that a simulated relay can have or make.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tickproof_core::codec::Put;
use tickproof_core::evidence::{Bundle, Claim, Update, split_frame};
use tickproof_core::proof::plan::Plan;
use tickproof_core::{Epoch, Refusal};
use tickproof_delivery::relay::Declined;
use tickproof_forest::{Packing, Prover, Stream, View};
use tickproof_liar::{Liar, Mode};
use tickproof_protocol::{MAX_REPLY_BYTES, RelayList, Reply};
use tickproof_proving::Tamper;

/// Picks some queries.
pub type Pick = fn(&Plan) -> bool;

/// How a relay behaves. The default is honest and quick.
#[derive(Clone, Default)]
pub struct Conduct {
    /// Its process is stopped, while its machine takes packets.
    pub frozen: bool,
    /// How much later than usual an epoch gets here.
    pub lag: Duration,
    /// It has no epoch that was signed after this time.
    pub cut_off_at: Option<Duration>,
    /// Its disk is damaged, so whatever needs history waits for files to be fetched again.
    pub lacks_files: bool,
    /// How long it keeps a nonce before passing it on.
    pub holds_nonces: Duration,
    /// It answers each nonce with the proof for another.
    pub swaps_nonces: bool,
    /// It says that a key before the real one signed the answer to each nonce.
    pub backdates_time: bool,
    /// Over how many epochs it asks joiners to spread.
    pub spread: u8,
    /// The list of relays that it has.
    pub list: Option<RelayList>,
    /// It sends no update for these queries.
    pub withholds: Option<Pick>,
    /// It refuses these queries.
    pub refuses: Option<(Pick, Refusal)>,
    /// It repeats whatever it sends this many times more.
    pub repeats: usize,
    /// It sends what this appends in the place of each update, under the true anchor.
    pub rewrites: Option<fn(Update<'_>, &mut Vec<u8>)>,
    /// It sends a few bytes of an endless frame in the place of each reply.
    pub trickles: bool,
    /// It sends only so many epochs of a first window in each epoch.
    pub piece_epochs: Option<u64>,
    /// It sends nothing for a query until so many epochs after it was asked.
    pub starts_after: u64,
    /// Its clock is too slow to tell an epoch's age, so no result lingers.
    pub has_slow_clock: bool,
    /// The lie that it tells.
    pub lie: Option<Mode>,
}

/// A liar that also withholds, refuses and repeats as a [`Conduct`] says.
pub(super) struct Misconduct {
    pub liar: Liar,
    pub conduct: Arc<Mutex<Conduct>>,
    pub view: Option<Arc<View>>,
}

impl Misconduct {
    fn conduct(&self) -> MutexGuard<'_, Conduct> {
        self.conduct.lock().expect("one thread uses it")
    }

    /// Where the next piece of a stream's first window is to end, if that is drawn out.
    fn piece_end(&self, stream: &Stream) -> Option<Epoch> {
        let cursor = stream.cursor();
        Some(Epoch(cursor.known.0 + self.conduct().piece_epochs?)).filter(|end| *end < cursor.first)
    }

    fn is_starting(&self, opened: Epoch) -> bool {
        self.view.as_ref().is_some_and(|view| view.end().0 < opened.0 + self.conduct().starts_after)
    }

    fn picks(&self, plan: &Plan) -> bool {
        let conduct = self.conduct();
        conduct.withholds.into_iter().chain(conduct.refuses.map(|(pick, _)| pick)).any(|pick| pick(plan))
    }
}

impl Tamper for Misconduct {
    fn observe(&mut self, view: &Arc<View>) {
        self.view = Some(view.clone());
        self.liar.observe(view);
    }

    fn observe_list(&mut self, list: &RelayList) {
        self.liar.observe_list(list);
    }

    fn declines(&mut self, plan: &Plan) -> Option<Declined> {
        let refuses = self.conduct().refuses.filter(|(pick, _)| pick(plan));
        refuses
            .map(|(_, refusal)| Declined(refusal, "as it was told to".into()))
            .or_else(|| self.liar.declines(plan))
    }

    fn takes(&self, stream: &Stream, opened: Epoch) -> bool {
        self.picks(stream.plan())
            || self.is_starting(opened)
            || self.piece_end(stream).is_some()
            || self.liar.takes(stream, opened)
    }

    fn answer(&mut self, id: u32, stream: &mut Stream, opened: Epoch, out: &mut Vec<u8>) {
        if self.is_starting(opened) {
            return;
        }
        if let Some((end, view)) = self.piece_end(stream).zip(self.view.as_ref()) {
            let (mut piece, packing) =
                (stream.clone().until(end), Packing { budget_bytes: 16 << 10, delegation: false });
            Prover::default().bundle(view, [(id, &mut piece)], packing, out);
            stream.rewind(piece.cursor()).expect("a piece ends within the window");
        } else if !self.picks(stream.plan()) {
            self.liar.answer(id, stream, opened, out);
        }
    }

    fn note(&mut self, id: u32, stream: &Stream, opened: Epoch) {
        self.liar.note(id, stream, opened);
    }

    fn drops_nonce(&mut self) -> bool {
        self.liar.drops_nonce()
    }

    fn amend(&mut self, replies: &mut Vec<u8>) {
        self.liar.amend(replies);
        if let Some(rewrite) = self.conduct().rewrites {
            *replies = rewritten(replies, rewrite);
        }
        if self.conduct().trickles && !replies.is_empty() {
            replies.clear();
            replies.put_varint(MAX_REPLY_BYTES as u64 / 2);
        }
        let length = replies.len();
        (0..self.conduct().repeats).for_each(|_| replies.extend_from_within(..length));
    }
}

fn rewritten(mut replies: &[u8], rewrite: fn(Update<'_>, &mut Vec<u8>)) -> Vec<u8> {
    let mut out = Vec::new();
    while let Ok(Some((frame, length))) = split_frame(replies, usize::MAX) {
        let (mut reply, mut bundle) = (Reply::decode(frame).expect("it is the relay's own"), Vec::new());
        if let Reply::Evidence(advice, honest) = reply {
            for claim in Bundle::new(honest) {
                if let Ok(Claim::Update { anchor, update, .. }) = claim {
                    anchor.encode(&mut bundle);
                    rewrite(update, &mut bundle);
                }
            }
            reply = Reply::Evidence(advice, if bundle.is_empty() { honest } else { &bundle });
        }
        reply.encode(&mut out);
        replies = &replies[length..];
    }
    out
}
