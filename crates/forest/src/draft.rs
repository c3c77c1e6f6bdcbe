//! Epochs that are built and not yet signed, so that an exchange's nodes can compare their heads first.

use std::sync::Arc;

use tickproof_core::{Details, Digest, Epoch, Feed, Format, Head, Nonce, Stint};

use crate::Tree;
use crate::quotes::{Basis, Permit, Unsalted};
use crate::state::{Finished, State};
use crate::threads::Threads;
use crate::{Body, ForestError, MAX_BODY_BYTES, MAX_NONCE_ROOTS};

/// What the next epoch is built on: the newest view, or the newest [`Draft`] after it.
pub struct Tip {
    pub(crate) feed: Feed,
    pub(crate) state: Arc<State>,
    /// The digest of the newest head, or zeros.
    pub(crate) head: Digest,
    /// That of the epochs to come, which is the newest unless set. It can change only at a page's start.
    pub format: Format,
    /// Whether those get quotes, as they do unless set. Only who follows an epoch live needs them, and no head depends on them.
    pub has_quotes: bool,
    /// The last that were derived, which save the next epoch's most of their work.
    pub(crate) quotes: Option<Arc<Unsalted>>,
}

/// An epoch that lacks only its signature.
pub struct Draft {
    pub(crate) state: Arc<State>,
    pub(crate) finished: Option<Finished>,
    pub(crate) head: Head,
    pub(crate) details: Details,
    pub(crate) nonces: Arc<[Nonce]>,
    pub(crate) body: Body,
    pub(crate) has_cut: bool,
    pub(crate) quotes: Option<Arc<Unsalted>>,
    pub(crate) permit: Permit,
}

impl Draft {
    /// What would be signed.
    pub fn head(&self) -> &Head {
        &self.head
    }

    /// The same with this root of nonces, for the key numbered `serial`.
    pub(crate) fn stamped(mut self, nonces: Digest, serial: u32) -> Self {
        self.details.nonces = nonces;
        Self { head: Head { serial, details: self.details.digest(), ..self.head }, ..self }
    }
}

impl Tip {
    /// That of the newest epoch.
    pub fn stint(&self) -> Stint {
        self.state.stint()
    }

    /// Builds the next epoch for the key numbered `serial`, and moves on to it.
    pub fn draft(&mut self, body: Body, nonces: Vec<Nonce>, serial: u32) -> Result<Draft, ForestError> {
        if nonces.len() > MAX_NONCE_ROOTS {
            return Err(ForestError::OverLimit("too many nonces"));
        }
        let draft =
            self.rebuild(body, Threads::new)?.stamped(Tree::new(nonces.iter().copied()).root(), serial);
        (self.state, self.head) = (draft.state.clone(), draft.head.digest(&self.feed));
        self.quotes = draft.quotes.clone();
        Ok(Draft { nonces: nonces.into(), ..draft })
    }

    /// The quotes of the next epoch, if this node can derive them.
    pub(crate) fn quote(&self, basis: &Basis) -> Option<Arc<Unsalted>> {
        Unsalted::new(basis, &self.state.directory, self.quotes.as_deref()).map(Arc::new)
    }

    /// The next epoch, which is yet to be [stamped](Draft::stamped).
    pub(crate) fn rebuild(&self, body: Body, threads: fn(usize) -> Threads) -> Result<Draft, ForestError> {
        if body.bytes().len() > MAX_BODY_BYTES {
            return Err(ForestError::OverLimit("too many trades"));
        }
        let quote = |basis| self.has_quotes.then(|| self.quote(&basis))?;
        let (state, body_digest, finished, quotes) = self.state.next(&body, self.format, threads, quote)?;
        let details = Details {
            trade_count: state.trade_count,
            previous: self.head,
            body: body_digest,
            page: state.carried,
            tables: state.tables_root(),
            nonces: Digest::default(),
        };
        let (lanes, directory) = (state.lanes() as u32, state.root(&details.tables));
        let head = Head {
            epoch: Epoch(self.state.end),
            serial: 0,
            format: self.format,
            lanes,
            directory,
            details: Digest::default(),
            standing: state.word.map(|word| word.standing),
        };
        Ok(Draft {
            state: Arc::new(state),
            finished,
            head,
            details,
            nonces: Arc::default(),
            body,
            has_cut: self.format == Format::Two,
            quotes,
            permit: Permit::Any,
        })
    }
}
