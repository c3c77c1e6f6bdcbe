//! Epochs that are built and not yet signed, so that an exchange's nodes can compare their heads first.

use std::sync::Arc;

use tickproof_core::{Details, Digest, Epoch, Feed, Format, Head, Nonce, Stint};

use crate::Tree;
use crate::directory::Directory;
use crate::quotes::Unsalted;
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
    /// The directory before it, until its quotes are derived or given up.
    pub(crate) before: Option<Arc<Directory>>,
    pub(crate) quotes: Option<Arc<Unsalted>>,
}

impl Draft {
    /// What would be signed.
    pub fn head(&self) -> &Head {
        &self.head
    }

    /// Has it signed without quotes, which only those need who follow it live.
    pub fn omit_quotes(&mut self) {
        (self.before, self.quotes) = (None, None);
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
        Ok(Draft { nonces: nonces.into(), ..draft })
    }

    /// Derives the quotes of an epoch that it has built, which signing it would otherwise wait for. The head does not depend on them.
    pub fn quote(&mut self, draft: &mut Draft) {
        if let Some(before) = draft.before.take() {
            draft.quotes = Unsalted::new(&draft.state, &before, self.quotes.as_deref()).map(Arc::new);
        }
        self.quotes = draft.quotes.clone();
    }

    /// The next epoch, which is yet to be [stamped](Draft::stamped).
    pub(crate) fn rebuild(&self, body: Body, threads: fn(usize) -> Threads) -> Result<Draft, ForestError> {
        if body.bytes().len() > MAX_BODY_BYTES {
            return Err(ForestError::OverLimit("too many trades"));
        }
        let (state, body_digest, finished) = self.state.next(&body, self.format, threads)?;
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
            before: Some(self.state.directory.clone()),
            quotes: None,
        })
    }
}
