//! What the exchange signs of its *sources*: the publishers that its operator has told to report their progress.
//!
//! The *lag* at an edge is how far the slowest source's progress lies before it. An epoch is *behind* if the lag at either
//! of its edges is more than the operator allows, so that the epoch in which late trades land is behind too. A run of
//! such epochs is a *lapse*.
//!
//! Each epoch has a [`Word`], which lies under every later head. Every signature binds its own epoch's [`Standing`], which
//! changes only when a lapse begins or ends. So a live update needs no proof of a word.

use crate::codec::{Encoded, Malformed, Put, Reader};
use crate::{Digest, Epoch, Tag};

/// How the sources did in one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Pace {
    /// No source was named at one of its edges.
    Unwatched,
    /// The lag was allowed at both.
    KeptUp,
    /// It was not.
    Behind,
}

/// What each epoch of a run has in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Standing {
    /// That of each of them.
    pub pace: Pace,
    /// The first of them.
    pub since: Epoch,
    /// The edge at which the last lapse ended. It is 0 if there has been none, and during one.
    pub lapsed: u64,
}

/// All that is signed of the sources for one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Word {
    /// The epoch.
    pub epoch: Epoch,
    /// The feed's first epoch that has a word. Every later one has one.
    pub began: Epoch,
    /// That of the run that the epoch lies in.
    pub standing: Standing,
    /// The lag at its end, rounded up, if any source is named. `u32::MAX` stands for that or more.
    pub lag_ms: Option<u32>,
}

/// What the exchange has signed of its sources for one result's window.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Sources {
    /// They kept up from its start to its end.
    KeptUp,
    /// One was silent or lagging in its last epoch, so it may lack trades.
    Behind,
    /// They had caught up by its end, but were behind earlier in it. So trades may lie later in it than they happened, and
    /// some may be from before it.
    Late,
}

impl Sources {
    /// The word for it, in every client.
    pub fn name(self) -> &'static str {
        match self {
            Self::KeptUp => "kept_up",
            Self::Behind => "behind",
            Self::Late => "late",
        }
    }
}

impl Standing {
    /// For a window that starts at the edge `start`, and whose last epoch has this standing. `None` if the sources were
    /// never behind in it, but for some of it none was named.
    pub fn over(&self, start: u64) -> Option<Sources> {
        match self.pace {
            Pace::Behind => Some(Sources::Behind),
            _ if self.lapsed > start => Some(Sources::Late),
            Pace::KeptUp if self.since.0 <= start => Some(Sources::KeptUp),
            _ => None,
        }
    }

    /// Appends it as that of `epoch`. Whatever signs for an epoch must sign these bytes too.
    pub fn put(&self, epoch: Epoch, out: &mut Vec<u8>) {
        let form = match self.pace {
            Pace::Behind => 0,
            Pace::KeptUp if self.lapsed == self.since.0 => 1,
            Pace::KeptUp => 2,
            Pace::Unwatched => 3,
        };
        out.put_varint(epoch.0.wrapping_sub(self.since.0) << 2 | form);
        if form > 1 {
            out.put_varint(if self.lapsed == 0 {
                0
            } else {
                self.since.0.wrapping_sub(self.lapsed).wrapping_add(1)
            });
        }
    }

    /// Reads what [`Self::put`] wrote.
    pub fn read(epoch: Epoch, reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        const WRONG: Malformed = Malformed("a standing of the sources is out of order");
        let code = reader.varint()?;
        let since = Epoch(epoch.0.checked_sub(code >> 2).ok_or(WRONG)?);
        let mut lapsed_from = |least: u64| match reader.varint()? {
            0 => Ok(0),
            ago => (least..=since.0).contains(&ago).then(|| since.0 + 1 - ago).ok_or(WRONG),
        };
        let (pace, lapsed) = match code & 3 {
            0 => (Pace::Behind, 0),
            1 => (Pace::KeptUp, since.0),
            2 if since.0 == 0 => return Err(WRONG),
            2 => (Pace::KeptUp, lapsed_from(2)?),
            _ => (Pace::Unwatched, lapsed_from(1)?),
        };
        Ok(Self { pace, since, lapsed })
    }
}

impl Word {
    /// That of `epoch`, which ends with this lag. `before` is that of the epoch before, if it has one.
    pub fn after(before: Option<&Self>, epoch: Epoch, lag_ms: Option<u32>, allowed_ms: u32) -> Self {
        let edges = [before.and_then(|before| before.lag_ms), lag_ms];
        let pace = match edges {
            _ if edges.iter().any(|lag_ms| *lag_ms > Some(allowed_ms)) => Pace::Behind,
            [Some(_), Some(_)] => Pace::KeptUp,
            _ => Pace::Unwatched,
        };
        let standing = match before.map(|before| before.standing) {
            Some(same) if same.pace == pace => same,
            Some(Standing { pace: Pace::Behind, .. }) => Standing { pace, since: epoch, lapsed: epoch.0 },
            Some(Standing { lapsed, .. }) if pace != Pace::Behind => Standing { pace, since: epoch, lapsed },
            _ => Standing { pace, since: epoch, lapsed: 0 },
        };
        Self { epoch, began: before.map_or(epoch, |before| before.began), standing, lag_ms }
    }

    /// Its leaf in the tree of tables.
    pub fn digest(&self) -> Digest {
        Digest::of(Tag::Word, &self.to_bytes())
    }
}

impl Encoded for Word {
    fn encode(&self, out: &mut Vec<u8>) {
        self.epoch.encode(out);
        self.began.encode(out);
        self.standing.put(self.epoch, out);
        out.put_varint(self.lag_ms.map_or(0, |lag_ms| u64::from(lag_ms) + 1));
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (epoch, began) = (Epoch::decode(reader)?, Epoch::decode(reader)?);
        let standing = Standing::read(epoch, reader)?;
        let lag_ms = reader.varint()?.checked_sub(1).map(u32::try_from).transpose();
        Ok(Self { epoch, began, standing, lag_ms: lag_ms.map_err(|_| Malformed("a lag is out of range"))? })
    }
}

#[test]
fn the_standing_of_a_windows_last_epoch_tells_what_all_its_edges_do() {
    const EPOCHS: u32 = 7;
    for code in 0..3_u32.pow(EPOCHS) {
        // The lag at each edge is unknown, allowed, or too long. Edge 0 has none.
        let lag = |edge: u64| [None, Some(5), Some(6)][(3 * code / 3_u32.pow(edge as u32) % 3) as usize];
        let mut word = None;
        for end in 1..=u64::from(EPOCHS) {
            let word = *word.insert(Word::after(word.as_ref(), Epoch(end - 1), lag(end), 5));
            assert_eq!(Word::from_bytes(&word.to_bytes()), Ok(word));
            for start in 0..end {
                let is_late_from = |first: u64| (first..=end).any(|edge| lag(edge) == Some(6));
                let expected = match () {
                    () if is_late_from(end - 1) => Some(Sources::Behind),
                    () if is_late_from(start) => Some(Sources::Late),
                    () => (start..=end).all(|edge| lag(edge).is_some()).then_some(Sources::KeptUp),
                };
                assert_eq!(word.standing.over(start), expected, "{code} {start} {end}");
            }
        }
    }
}
