//! The whole feed as of one signed epoch.

use std::sync::Arc;

use tickproof_core::merkle::Tree;
use tickproof_core::proof::node::PAGE_EPOCHS;
use tickproof_core::{Details, Digest, Epoch, Feed, Head, Keyring, Nonce, Rejection, Signer, TimeProof};

use crate::state::{Finished, State};
use crate::store::PageFile;
use crate::{
    Archive, Body, Checkpoint, ForestError, MAX_BODY_BYTES, MAX_NONCE_ROOTS, SignedEpoch, Unavailable,
};

/// A finished page that is still in memory.
pub(crate) struct RecentPage {
    pub finished: Finished,
    pub epochs: Vec<Arc<SignedEpoch>>,
}

/// An immutable snapshot, cheap to keep and to share between threads.
#[derive(Clone)]
pub struct View {
    pub(crate) archive: Arc<Archive>,
    pub(crate) state: Arc<State>,
    latest: Option<Arc<SignedEpoch>>,
    /// The nonce roots of that epoch, if this node made it.
    nonces: Arc<[Nonce]>,
    /// The open page's epochs.
    open: Vec<Arc<SignedEpoch>>,
    /// The newest finished page and the one before. Older ones have reached the archive.
    pub(crate) recent: [Option<Arc<RecentPage>>; 2],
    /// The state at the newest page's end.
    page_end: Option<(Arc<State>, Arc<SignedEpoch>)>,
}

impl View {
    /// A view at the genesis, or at the page's end that `latest` signs.
    pub(crate) fn start(archive: Arc<Archive>, state: State, latest: Option<Arc<SignedEpoch>>) -> Self {
        let state = Arc::new(state);
        let page_end = latest.clone().map(|latest| (state.clone(), latest));
        Self {
            archive,
            state,
            latest,
            nonces: Arc::default(),
            open: Vec::new(),
            recent: [None, None],
            page_end,
        }
    }

    /// The feed.
    pub fn feed(&self) -> &Feed {
        self.archive.feed()
    }

    /// Where its history lies.
    pub fn archive(&self) -> &Arc<Archive> {
        &self.archive
    }

    /// The next epoch.
    pub fn end(&self) -> Epoch {
        Epoch(self.state.end)
    }

    /// Every symbol that has traded.
    pub fn symbols(&self) -> impl Iterator<Item = &str> {
        self.state.names.lanes[1..].iter().map(|(name, _)| &**name)
    }

    /// The newest epoch, unless this is the genesis.
    pub fn latest(&self) -> Option<&Arc<SignedEpoch>> {
        self.latest.as_ref()
    }

    /// The proof that the newest epoch holds the nonce root `root`. Only the node that made the epoch has one.
    pub fn time_proof(&self, root: &Nonce) -> Option<TimeProof> {
        let (latest, index) = (self.latest()?, self.nonces.iter().position(|nonce| nonce == root)?);
        let path = Tree::new(self.nonces.iter().copied()).path(index);
        Some(TimeProof { head: latest.head, details: latest.details, path })
    }

    /// The state at the end of the newest finished page, from which another node can start.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        self.page_end.as_ref().map(|(state, latest)| Checkpoint::new(state, latest.clone()))
    }

    /// Any epoch before [`Self::end`], from memory or from disk.
    pub fn epoch(&self, epoch: Epoch) -> Result<Arc<SignedEpoch>, Unavailable> {
        if let Some(signed) = self.in_memory(epoch.0) {
            return Ok(signed.clone());
        }
        let file = self.archive.trades_file(epoch.0 / PAGE_EPOCHS)?;
        self.archive.checked(file.id(), file.epoch(epoch.0)).map(Arc::new)
    }

    /// The view after the exchange signs one more epoch. This changes nothing, on disk either.
    pub fn extend(&self, body: Body, nonces: Vec<Nonce>, signer: &Signer) -> Result<Self, ForestError> {
        let delegation = *signer.delegation();
        if !delegation.covers(self.end()) {
            return Err(Rejection::KeyOutsideSpan(delegation.serial, self.end()).into());
        }
        if nonces.len() > MAX_NONCE_ROOTS {
            return Err(ForestError::OverLimit("too many nonces"));
        }
        let root = Tree::new(nonces.iter().copied()).root();
        let (state, finished, head, details) = self.rebuild(&body, root, delegation.serial)?;
        let signed = SignedEpoch { delegation, head: signer.sign(self.feed(), head), details, body };
        Ok(Self { nonces: nonces.into(), ..self.with(state, finished, Arc::new(signed)) })
    }

    /// The view after the next epoch, if rebuilding it gives the head that the exchange signed.
    pub fn follow(&self, signed: Arc<SignedEpoch>, keyring: &mut Keyring) -> Result<Self, ForestError> {
        if signed.epoch() != self.end() {
            return Err(ForestError::OutOfOrder { expected: self.end(), got: signed.epoch() });
        }
        let verified = signed.check_head(keyring)?;
        let (state, finished, head, _) =
            self.rebuild(&signed.body, signed.details.nonces, signed.delegation.serial)?;
        if head != *verified.head() {
            return Err(Rejection::WrongRoot.into());
        }
        Ok(self.with(state, finished, signed))
    }

    fn rebuild(
        &self,
        body: &Body,
        nonces: Digest,
        serial: u32,
    ) -> Result<(State, Option<Finished>, Head, Details), ForestError> {
        if body.bytes().len() > MAX_BODY_BYTES {
            return Err(ForestError::OverLimit("too many trades"));
        }
        let body_digest = body.digest();
        let (state, finished) = self.state.next(body, body_digest)?;
        let details = Details {
            trade_count: state.trade_count(),
            previous: self
                .latest
                .as_ref()
                .map_or(Digest::default(), |latest| latest.head.head.digest(self.feed())),
            body: body_digest,
            page: state.page,
            tables: state.tables.root(),
            nonces,
        };
        let (lanes, directory) = (state.lanes() as u32, state.directory.root());
        Ok((
            state,
            finished,
            Head { epoch: self.end(), serial, lanes, directory, details: details.digest() },
            details,
        ))
    }

    fn with(&self, state: State, finished: Option<Finished>, signed: Arc<SignedEpoch>) -> Self {
        let (state, latest) = (Arc::new(state), Some(signed.clone()));
        let mut next = Self { state, latest, nonces: Arc::default(), ..self.clone() };
        next.open.push(signed.clone());
        if let Some(finished) = finished {
            let page = RecentPage { finished, epochs: std::mem::take(&mut next.open) };
            next.recent = [Some(Arc::new(page)), self.recent[0].clone()];
            next.page_end = Some((next.state.clone(), signed));
        }
        next
    }

    /// How many pages are finished.
    pub(crate) fn pages(&self) -> u64 {
        self.state.end / PAGE_EPOCHS
    }

    pub(crate) fn recent_page(&self, page: u64) -> Option<&RecentPage> {
        self.recent.get(usize::try_from(self.pages().checked_sub(page + 1)?).ok()?)?.as_deref()
    }

    pub(crate) fn in_memory(&self, epoch: u64) -> Option<&Arc<SignedEpoch>> {
        let page = epoch / PAGE_EPOCHS;
        let epochs = if page == self.pages() { &self.open } else { &self.recent_page(page)?.epochs };
        epochs.get((epoch % PAGE_EPOCHS) as usize)
    }

    pub(crate) fn page(&self, page: u64) -> Result<Arc<PageFile>, Unavailable> {
        self.recent_page(page)
            .map_or_else(|| self.archive.page_file(page), |recent| Ok(recent.finished.file.clone()))
    }
}
