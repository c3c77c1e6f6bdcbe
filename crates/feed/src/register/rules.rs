//! What a witness's register holds, and the one step by which it changes. Nothing here does I/O or checks a signature, so
//! the exchange's `tests/model/register.rs` runs this very code.

use tickproof_core::{Digest, Timeline};

/// One leader's spell. A later timeline outranks every term of an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Term {
    /// That of the leader's signing key.
    pub timeline: Timeline,
    /// Raft's term.
    pub number: u64,
    /// The leader's number, which orders two candidates of one term.
    pub leader: u64,
}

impl Term {
    /// The term by which a recovery ends a timeline. No leader of that timeline can outrank it.
    pub fn closing(timeline: Timeline) -> Self {
        Self { timeline, number: u64::MAX, leader: u64::MAX }
    }

    /// Whether no election in `timeline` can lead to a term above this one.
    pub fn ends(&self, timeline: Timeline) -> bool {
        // Elections and generations stay far below this number.
        (self.timeline, self.number) >= (timeline, 1 << 62)
    }
}

/// A committed entry of the exchange's log, and by its hash all before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    /// The term in which the entry was written and marked.
    pub term: Term,
    /// Where the entry is in the log.
    pub index: u64,
    /// The running hash of the entries up to it.
    pub hash: Digest,
}

/// What a leader asks of a witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer {
    /// The witness is to refuse lower terms from now on.
    pub term: Term,
    /// The serial of the key that signs this.
    pub serial: u32,
    /// A new mark in that term.
    pub change: Option<Change>,
}

/// A new mark, and the one whose place it takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change {
    /// See [`Mark::index`].
    pub index: u64,
    /// See [`Mark::hash`].
    pub hash: Digest,
    /// The mark that the leader has last seen at this witness. A copy of the leader, as when a machine is restored with its
    /// memory, has the same term and differs only in this.
    pub replaces: Option<Mark>,
}

impl Offer {
    /// The mark that it would set.
    pub fn mark(&self) -> Option<Mark> {
        self.change.map(|Change { index, hash, .. }| Mark { term: self.term, index, hash })
    }
}

impl AsRef<Self> for Offer {
    fn as_ref(&self) -> &Self {
        self
    }
}

/// A register keeps whole offers, so that it can show their signatures.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Register<O> {
    /// Drawn at random for each new register, so that one which was erased cannot pass for what it was.
    pub identity: u64,
    /// The first offer of the highest term.
    pub term: Option<O>,
    /// The offer that has set the mark.
    pub mark: Option<O>,
}

/// What a witness has shown of its register.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shown {
    /// See [`Register::identity`].
    pub identity: u64,
    /// It refuses lower terms.
    pub term: Option<Term>,
    /// The last mark that it has taken.
    pub mark: Option<Mark>,
}

impl<O: AsRef<Offer> + Clone> Register<O> {
    /// Takes as much of a genuine offer as it may. Whatever comes of that, the answer is the register as it then is.
    pub fn take(&mut self, offered: &O) {
        let (offer, Shown { term, mark, .. }) = (offered.as_ref(), self.shown());
        // A mark under a later key shows that the log has retired this one, which may have leaked.
        let is_retired = self.mark.as_ref().is_some_and(|held| held.as_ref().serial > offer.serial);
        if is_retired || term > Some(offer.term) {
            return;
        }
        if term < Some(offer.term) {
            self.term = Some(offered.clone());
        }
        if offer.change.is_some_and(|change| change.replaces == mark) {
            self.mark = Some(offered.clone());
        }
    }

    /// Its contents, without their signatures.
    pub fn shown(&self) -> Shown {
        let term = self.term.as_ref().map(|it| it.as_ref().term);
        Shown { identity: self.identity, term, mark: self.mark.as_ref().and_then(|it| it.as_ref().mark()) }
    }
}
