//! The troubles that a simulated relay can have or make.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tickproof_core::proof::plan::Plan;
use tickproof_core::{Epoch, Refusal};
use tickproof_delivery::relay::Declined;
use tickproof_forest::{Stream, View};
use tickproof_liar::{Liar, Mode};
use tickproof_protocol::RelayList;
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
    /// The lie that it tells.
    pub lie: Option<Mode>,
}

/// A liar that also withholds, refuses and repeats as a [`Conduct`] says.
pub(super) struct Misconduct {
    pub liar: Liar,
    pub conduct: Arc<Mutex<Conduct>>,
}

impl Misconduct {
    fn conduct(&self) -> MutexGuard<'_, Conduct> {
        self.conduct.lock().expect("one thread uses it")
    }

    fn picks(&self, plan: &Plan) -> bool {
        let conduct = self.conduct();
        conduct.withholds.into_iter().chain(conduct.refuses.map(|(pick, _)| pick)).any(|pick| pick(plan))
    }
}

impl Tamper for Misconduct {
    fn observe(&mut self, view: &Arc<View>) {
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
        self.picks(stream.plan()) || self.liar.takes(stream, opened)
    }

    fn answer(&mut self, id: u32, stream: &mut Stream, opened: Epoch, out: &mut Vec<u8>) {
        if !self.picks(stream.plan()) {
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
        let length = replies.len();
        (0..self.conduct().repeats).for_each(|_| replies.extend_from_within(..length));
    }
}
