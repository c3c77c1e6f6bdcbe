//! A *brink* is the feed's state where a gap may begin: a checkpoint, and the epochs of the unfinished page after it.
//!
//! No later head leads to the trades before a gap. The brink's own head does, once a member [vouches](Vouch) for it.
//! Brinks never expire, and there is about one for each recovery.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::{Digest, Epoch, Format, Head, Keyring, Rejection, Signer, Stint, Vouch};

use super::{Archive, Kind, blocks, damaged};
use crate::{Checkpoint, ForestError, PAGE_EPOCHS, SignedEpoch, View};

const SUFFIX: &str = ".brink";

/// The stored brinks by their last epochs, each with its head and stint once its file has been read.
pub(super) type Brinks = BTreeMap<Epoch, Option<(Head, Stint)>>;

fn name(last: Epoch) -> String {
    format!("{:012}{SUFFIX}", last.0)
}

/// The last epoch of the brink of this name, if it is one's.
pub(super) fn epoch_of(name: &str) -> Option<Epoch> {
    name.strip_suffix(SUFFIX)?.parse().ok().map(Epoch)
}

/// A brink's head and stint, which start its contents.
fn read_front(reader: &mut Reader<'_>) -> Result<(Head, Stint), Malformed> {
    Ok((Head::decode(reader)?, Stint::from_stamp(&Digest::decode(reader)?.0).unwrap_or_default()))
}

impl View {
    /// Its head and stint, if a proof can rest on them.
    fn front(&self) -> Option<(Head, Stint)> {
        let head = self.latest().map(|latest| latest.head.head).filter(|head| head.format == Format::Two)?;
        Some((head, self.state.stint()))
    }

    /// The key and the stint that have signed its newest epoch.
    pub fn era(&self) -> (u32, Stint) {
        (self.latest().map_or(0, |latest| latest.delegation.serial), self.state.stint())
    }

    /// This view as one whose bundles rest on a `vouch` for its head, and so count as proofs of the `present` history.
    pub fn under(&self, vouch: Vouch, present: &Self) -> Self {
        let mut view = self.clone();
        // Its own signatures would convince nobody, and nor would proofs against its earlier heads.
        (view.moments, view.memo, view.cuts) = (Default::default(), Arc::default(), present.cuts);
        view.quoted = Default::default();
        if let Some(latest) = self.latest() {
            view.moments.push(&self.state, &SignedEpoch { cut: None, ..(**latest).clone() }, None);
        }
        view.moments.vouched = Some(Arc::new((vouch, present.state.stints.clone())));
        view
    }

    /// The view that a brink's `contents` give, if they rebuild to heads that some key of the feed has signed.
    pub fn at_brink(&self, contents: &[u8]) -> Result<Self, ForestError> {
        let (reader, keyring) = (&mut Reader::new(contents), &mut Keyring::new(*self.feed(), 0));
        let (front, checkpoint) = (read_front(reader)?, reader.blob()?);
        let checkpoint = (!checkpoint.is_empty()).then(|| Checkpoint::from_bytes(checkpoint)).transpose()?;
        let mut view = self.at(checkpoint.as_ref(), keyring)?;
        for _ in 0..front.0.epoch.next().0 % PAGE_EPOCHS {
            view = view.follow(Arc::new(SignedEpoch::read_stored(reader)?), keyring)?;
        }
        reader.finish()?;
        if view.front() == Some(front) { Ok(view) } else { Err(Rejection::WrongRoot.into()) }
    }

    /// The last head before each gap in its files.
    pub fn heads_before_gaps(&self) -> Vec<Head> {
        let missing = self.archive.missing_runs(self);
        let gaps = missing.iter().filter(|run| run.start.kind == Kind::Page).flat_map(|run| {
            let trades = Kind::Trades.run(run.start.page.saturating_sub(1)..run.start.page).start;
            let page = missing.get(&trades).unwrap_or(run).start.page;
            // A replay to there stops at any earlier trades that are missing.
            let replayed = self.archive.last_milestone(page).map(|first| Kind::Trades.run(first..page));
            let stop = replayed.filter(|it| !it.is_empty()).and_then(|it| missing.overlapping(it).next());
            stop.map(|run| run.start.page).into_iter().chain([page])
        });
        let before =
            |page: u64| Some(self.epoch(Epoch((page * PAGE_EPOCHS).checked_sub(1)?)).ok()?.head.head);
        BTreeSet::from_iter(gaps).into_iter().filter_map(before).collect()
    }

    /// A member's word for the head of each brink of this view's history, for the last head before each gap in its files, and
    /// for each head that the archive has `brought` and that it knows for its own. Only the key of its newest head can give that.
    pub fn vouches(&self, signer: &Signer, brought: &[Head]) -> Option<Vec<Vouch>> {
        let (newest, stint) = self.front().filter(|(it, _)| it.serial == signer.delegation().serial)?;
        let known = brought.iter().copied().filter(|head| self.knows(head));
        let heads = self.archive.brinks(self).into_iter().chain(self.heads_before_gaps()).chain(known);
        let heads = BTreeMap::from_iter(heads.filter(|it| it.format == Format::Two).map(|it| (it.epoch, it)));
        Some(
            heads
                .into_values()
                .map(|head| Vouch::sign(self.feed(), head, (&newest, stint), signer))
                .collect(),
        )
    }

    /// Whether the key of its newest head has signed `vouch`, in that head's stint.
    pub fn confirms(&self, vouch: &Vouch) -> bool {
        let keyring = &mut Keyring::new(*self.feed(), 0);
        self.latest().is_some_and(|latest| keyring.admit(&latest.delegation).is_ok())
            && vouch.stint == self.state.stint()
            && vouch.verify(keyring).is_ok()
    }
}

impl Archive {
    /// Stores the state of `view` as a brink, durably.
    pub fn keep_brink(&self, view: &View) -> io::Result<()> {
        let (Some(front @ (head, stint)), mut contents) = (view.front(), Vec::new()) else { return Ok(()) };
        head.encode(&mut contents);
        stint.stamp().unwrap_or_default().encode(&mut contents);
        contents.put_blob(&view.checkpoint().map(|it| it.to_bytes()).unwrap_or_default());
        let open = (view.pages() * PAGE_EPOCHS..view.end().0).flat_map(|epoch| view.in_memory(epoch));
        open.for_each(|epoch| epoch.put_stored(&mut contents));
        self.write_whole(&name(head.epoch), blocks::whole(&contents))?;
        self.shelf.lock().brinks.insert(head.epoch, Some(front));
        Ok(())
    }

    /// The contents of the brink that ends with this epoch, if it has a sound copy.
    pub fn export_brink(&self, last: Epoch) -> Option<Vec<u8>> {
        let read =
            |contents: Vec<u8>| Ok((read_front(&mut Reader::new(&contents)).map_err(damaged)?, contents));
        let (front, contents) = self.read_whole(&name(last), read).ok().flatten().unzip();
        self.shelf.lock().brinks.entry(last).and_modify(|known| *known = front);
        contents
    }

    /// The heads of its sound brinks, but for those of another history than `view`'s.
    pub fn brinks(&self, view: &View) -> Vec<Head> {
        let unread = self.shelf.lock().brinks.clone().into_iter().filter(|(_, front)| front.is_none());
        unread.for_each(|(last, _)| drop(self.export_brink(last)));
        let fronts = Vec::from_iter(self.shelf.lock().brinks.values().flatten().copied());
        // Histories from before stints differ only in their heads.
        let is_shared = |(head, stint): &(Head, Stint)| {
            view.lineage().stint_at(head.epoch) == Some(*stint)
                && view.epoch(head.epoch).ok().is_none_or(|held| held.head.head == *head)
        };
        fronts.into_iter().filter(is_shared).map(|(head, _)| head).collect()
    }

    /// The view that ends with the page of `head`, if a milestone and the trades since lead to that head.
    pub fn replay_to(&self, view: &View, head: &Head) -> Option<View> {
        let mut built = self.milestone_before(view, head.epoch.0 / PAGE_EPOCHS)?;
        while built.end() <= head.epoch {
            built = self.rebuild_held(view, &built).ok()?;
        }
        (built.head() == head.digest(self.feed())).then_some(built)
    }
}
